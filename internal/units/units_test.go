package units

import (
	"math"
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestParseBytes(t *testing.T) {
	for text, expected := range map[string]int64{
		"0": 0, "4096": 4096, "12 B": 12, "1gb": 1e9, "1 GiB": GiB, "1\u00a0GiB": GiB, " 1.5gib ": 3 * GiB / 2, "64M": 64 * MiB,
		"2Ti": 2 * TiB, ".5k": 512, "0.3 kB": 300, "1.0001KiB": 1024, "9223372036854775807": math.MaxInt64,
	} {
		if actual, err := ParseBytes(text); actual != expected || err != nil {
			t.Errorf("ParseBytes(%q) = %d, %v; expected %d", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "GiB", "-1", "1,5GiB", "1 000", "1e3", "1 gigs", "9223372036854775808", "9000000TiB"} {
		if actual, err := ParseBytes(text); err == nil || !strings.Contains(err.Error(), strconv.Quote(text)) {
			t.Errorf("ParseBytes(%q) = %d, %v; expected an error that quotes the text", text, actual, err)
		}
	}
}

func TestFormatBytes(t *testing.T) {
	for size, expected := range map[int64]string{0: "0 B", 1023: "1023 B", KiB: "1 KiB", MiB - 1: "1 MiB", 3 * GiB / 2: "1.5 GiB", -2 * MiB: "-2 MiB", 2048 * TiB: "2048 TiB"} {
		if actual := FormatBytes(size); actual != expected {
			t.Errorf("FormatBytes(%d) = %q, expected %q", size, actual, expected)
		}
	}
}

func TestParseDuration(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"0": 0, "250ms": 250 * time.Millisecond, "2 S": 2 * time.Second, "1h 30m": 90 * time.Minute,
		"7d": 7 * Day, "30 days": 30 * Day, "1.5d": 36 * time.Hour, "1d12h": 36 * time.Hour,
	} {
		if actual, err := ParseDuration(text); actual != expected || err != nil {
			t.Errorf("ParseDuration(%q) = %v, %v; expected %v", text, actual, err, expected)
		}
	}
	// "1M" and "6M" could mean months; reading them as minutes would discard history.
	for _, text := range []string{"", "5", "d", "-1s", "1d-1h", "1w", "200000d", "106751d24h", "6M", "1 5s", "1 000ms"} {
		if actual, err := ParseDuration(text); err == nil || !strings.Contains(err.Error(), strconv.Quote(text)) {
			t.Errorf("ParseDuration(%q) = %v, %v; expected an error that quotes the text", text, actual, err)
		}
	}
}

func TestDurationsOfOperatorsMayHaveWords(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"48 hours": 2 * Day, "5min": 5 * time.Minute, "5w": 35 * Day, "1.5 Weeks": 252 * time.Hour, "1 hr 30 mins": 90 * time.Minute,
		"250 milliseconds": 250 * time.Millisecond, "3 months": 0, "6M": 0, "1 5 hours": 0,
	} {
		var actual Duration
		if err := actual.Set(text); time.Duration(actual) != expected || (err != nil) != (expected == 0) {
			t.Errorf("%q gives %v, %v; expected %v", text, actual, err, expected)
		}
	}
}

func FuzzTextRoundTrip(f *testing.F) {
	for _, seed := range []string{"1.5 GiB", "1gb", "1025", "7d", "1d1ns", "0"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var size, reparsedSize Bytes
		if size.Set(text) == nil && (size < 0 || reparsedSize.Set(size.String()) != nil || reparsedSize != size) {
			t.Errorf("size %q became %s, then %s", text, size, reparsedSize)
		}
		var duration, reparsedDuration Duration
		if duration.Set(text) == nil && (duration < 0 || reparsedDuration.Set(duration.String()) != nil || reparsedDuration != duration) {
			t.Errorf("duration %q became %s, then %s", text, duration, reparsedDuration)
		}
	})
}
