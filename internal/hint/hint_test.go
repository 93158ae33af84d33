package hint

import "testing"

func TestAddLogFlagNamesTheLogOnlyWhereItApplies(t *testing.T) {
	for text, expected := range map[string]string{
		"epochlog failover --allow-data-loss":              "epochlog failover --log lab --allow-data-loss",
		"run `epochlog trim` or 'epochlog policy set x 1'": "run `epochlog trim --log lab` or 'epochlog policy set --log lab x 1'",
		"which epochlog status names":                      "which epochlog status --log lab names",
		"epochlog postgres restore-wal FILE":               "epochlog postgres restore-wal --log lab FILE",
		"epochlog failover resume":                         "epochlog failover resume",
		"epochlog standby remove east-1":                   "epochlog standby remove east-1",
		"epochlog standby set a sync_eligible true":        "epochlog standby set a sync_eligible true",
		"epochlog policy set failure_timeout 3s":           "epochlog policy set failure_timeout 3s",
		"epochlog verify --log other":                      "epochlog verify --log other",
		"epochlog standby set a history 1d --log other":    "epochlog standby set a history 1d --log other",
		"epochlog: refused":                                "epochlog: refused",
	} {
		if actual := AddLogFlag(text, "lab"); actual != expected || AddLogFlag(actual, "lab") != expected || AddLogFlag(text, "") != text {
			t.Errorf("AddLogFlag(%q): expected %q once and for all, actual %q", text, expected, actual)
		}
	}
}
