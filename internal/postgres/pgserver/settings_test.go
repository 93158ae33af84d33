package pgserver

import (
	"strings"
	"testing"
)

func TestIsStandbyRequired(t *testing.T) {
	for standbyNames, expected := range map[string]bool{
		``: false, `other`: false, `*`: false, `epochlog2`: false, `"epochlog,"`: false, `2 (other)`: false,
		`epochlog, other`: false, `ANY 1 (epochlog, other)`: false, `FIRST 2 (epochlog, a, b)`: false, `2 (epochlog, "*")`: false,
		`epochlog`: true, ` "EpochLog" `: true, `1(epochlog)`: true, `ANY 1 (epochlog, epochlog)`: true,
		`first 2 (other,epochlog)`: true, `ANY 2 ("a ""(b, c", epochlog)`: true,
	} {
		if actual := IsStandbyRequired(standbyNames, "epochlog"); actual != expected {
			t.Errorf("synchronous_standby_names = '%s': required is %t, expected %t", standbyNames, actual, expected)
		}
	}
}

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
		if actual := strings.Join(FindDuplicateStandbys(test.standbyNames, "epochlog", strings.Fields(test.connected)), " "); actual != test.expected {
			t.Errorf("%+v: the duplicates are %q", test, actual)
		}
	}
}
