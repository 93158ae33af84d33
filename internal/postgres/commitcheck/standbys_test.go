package commitcheck

import (
	"strings"
	"testing"
)

func TestFindDuplicateStandbys(t *testing.T) {
	for _, test := range []struct{ standbyNames, connected, expected string }{
		{"epochlog", "other other", ""},
		{"epochlog", "EpochLog", "epochlog"},
		{"FIRST 2 (epochlog, a)", "a", ""},
		{"FIRST 2 (epochlog, a)", "epochlog", ""},
		{"FIRST 2 (epochlog, a)", "a A", "a"},
		{"ANY 3 (epochlog, a, b)", "a a", ""},
		{"ANY 3 (epochlog, a, b)", "b a a", "a"},
	} {
		actual := strings.Join(findDuplicateStandbys(test.standbyNames, "epochlog", strings.Fields(test.connected)), " ")
		if actual != test.expected {
			t.Errorf("%+v: the duplicates are %q", test, actual)
		}
	}
}
