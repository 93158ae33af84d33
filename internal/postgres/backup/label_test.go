package backup

import (
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

func TestOnlyAWholeLabelOfAPrimaryIsParsed(t *testing.T) {
	const text = "START WAL LOCATION: 1/2000028 (file 000000030000000100000002)\nCHECKPOINT LOCATION: 1/2000060\nBACKUP METHOD: streamed\n" +
		"BACKUP FROM: primary\nSTART TIME: 2027-01-10 02:00:03 GMT\nLABEL: weekly: full\nSTART TIMELINE: 3\n"
	label, err := ParseLabel(text)
	require.NoError(t, err)
	start := walformat.Position{Timeline: 3, LSN: 0x102000028}
	require.Equal(t, "the label", label, Label{Name: "weekly: full", Start: start, CheckpointLSN: 0x102000060})
	for _, invalid := range []string{
		"", "\x1f\x8b\x08", text[:len(text)-10], strings.Replace(text, "primary", "standby", 1),
		strings.Replace(text, "1/2000060", "0/60", 1), strings.Replace(text, "1/2000028", "x", 1), strings.Replace(text, ": 3", ": -3", 1),
	} {
		_, err := ParseLabel(invalid)
		require.ErrorIs(t, err, ErrInvalidLabel)
	}
}
