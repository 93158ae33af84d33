package topology

import (
	"strings"
	"testing"
)

func TestQuotasThatWouldStopALogForGoodAreRefused(t *testing.T) {
	defaults := &Configuration{Policy: NewPolicy(HistoryWindow{Bytes: 1 << 30})}
	for _, test := range []struct {
		settings        []Setting
		expectedRefusal string
	}{
		{[]Setting{{"max_write_rate", "10MiB/s"}, {"max_bytes", "2GiB"}}, ""},
		{[]Setting{{"max_write_rate", "0"}, {"max_bytes", "0"}}, ""},
		{[]Setting{{"max_bytes", "128MiB"}, {"history_until_trim", "true"}}, ""},
		{[]Setting{{"max_bytes", "127MiB"}, {"history_until_trim", "true"}}, "twice segment_bytes"},
		{[]Setting{{"max_bytes", "1GiB"}}, "history_bytes (1GiB) plus segment_bytes"},
		{[]Setting{{"max_bytes", "-1GiB"}}, "max_bytes"},
		{[]Setting{{"max_write_rate", "100"}}, "has no unit"},
		{[]Setting{{"max_write_rate", "100B"}}, "at least 1KiB"},
		{[]Setting{{"max_write_rate", "fast"}}, "max_write_rate"},
	} {
		_, err := NewLogPolicy(defaults, test.settings)
		if (err == nil) != (test.expectedRefusal == "") || err != nil && !strings.Contains(err.Error(), test.expectedRefusal) {
			t.Errorf("%v: the error is %v, expected %q", test.settings, err, test.expectedRefusal)
		}
	}
}
