package pgserver

import (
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
