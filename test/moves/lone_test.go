package moves

import "testing"

func TestLogWithoutASynchronousStandbyLeavesARemovedNode(t *testing.T) {
	cluster := startCluster(t)
	cluster.CreateLogs("single", "--set", "sync_standbys=0")
	log := cluster.ForLog("single")
	log.MustRun("first\n", "append")
	removed := log.GetStatus().Primary
	cluster.MustRun("", "standby", "remove", removed, "--yes", "--wait")
	log.MustRun("second\n", "append")
	if output := log.MustRun("", "read"); output != "first\nsecond\n" || log.GetStatus().Primary == removed {
		t.Errorf("after the removal of %s, the primary is %s and the log is %q", removed, log.GetStatus().Primary, output)
	}
}
