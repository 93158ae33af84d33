package restore

import (
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestParseTargetTimeKnowsZoneNames(t *testing.T) {
	expected := time.Date(2027, time.July, 1, 8, 0, 0, 0, time.UTC)
	for text, uncertainty := range map[string]time.Duration{
		"2027-07-01 10:00:00 Europe/Berlin": 0, "2027-07-01 03:00 EST": 0, "2027-07-01 09:00:00 cet": 0, "2027-07-01 08:00:00 UTC": 0,
		"2027/07/01 10:00:00+2": 0, "01 Jul 2027 08:00:00+00": 0, "July 1, 2027 12:00 am": 0, "Thu Jul 01 09:00:00 2027 CET": 0, "2027-07-01 04:00 America/New_York": 0,
		"2027-07-01T08:00:00Z": 0, "2027-07-01 10:00:00 +02": 0, "2027-07-01 00:00:00": 0, "2027-07-01": 0, "2027-07-01 08:00:00 IST": maxZoneOffset,
		"Thu Jul  1 08:00:00 UTC 2027": 0, "Thu Jul  1 01:00:00 PM +05 2027": 0, "Thu 01 Jul 2027 08:00:00 AM UTC": 0, "Thu  1 Jul 09:00:00 CET 2027": 0,
		"2027-07-01 05:00:00 UTC+3": 0, "2027-07-01 13:30:00 gmt-05:30": 0, "2027-07-01 05:00:00UTC+03": 0, "2027-07-01 05:00:00 Etc/GMT+3": 0, "2027-07-01 10:00:00 +0200": 0,
	} {
		earliest, latest, err := parseTargetTime(text, time.FixedZone("", -8*3600))
		require.NoError(t, err)
		require.Equal(t, text, [2]time.Duration{expected.Sub(earliest), latest.Sub(expected)}, [2]time.Duration{uncertainty, uncertainty})
	}
}

func TestParseTargetFlagAcceptsOnlyAUniqueTime(t *testing.T) {
	chicago, err := time.LoadLocation("America/Chicago")
	require.NoError(t, err)
	for _, text := range []string{
		"2027-07-01 10:00:00.916 CEST", "2027-07-01 09:00:00.916 CET", "2027-07-01 10:00:00.916 Europe/Berlin", "2027-07-01 09:00:00.916+1",
		"Thu Jul  1 08:00:00.916 UTC 2027", "2027-07-01T08:00:00.916Z", "2027-07-01 13:30:00.916+05:30", "2027-07-01 03:00:00.916 CDT",
	} {
		parsed, err := ParseTargetFlag(text, chicago)
		require.NoError(t, err)
		require.Equal(t, text, parsed.UTC(), time.Date(2027, time.July, 1, 8, 0, 0, 916e6, time.UTC))
	}
	for text, expectedError := range map[string]string{
		"2027-07-01 08:00:00": "not a time with a zone", "2027-07-01": "not a time with a zone", "2027-07-01 08:00:00+01 CET": "not a time with a zone",
		"2027-07-01 08:00:00 IST": "no unique offset", "2027-07-01 08:00:00 CST": "no unique offset", "2027-07-01 08:00:00 UTC+3": "westward",
		"2027-10-31 02:30:00 Europe/Berlin": "no unique offset", "2027-03-28 02:30:00 Europe/Berlin": "no unique offset",
	} {
		_, err := ParseTargetFlag(text, chicago)
		require.ErrorContains(t, err, expectedError)
	}
}
