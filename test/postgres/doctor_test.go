package postgres

import (
	"syscall"
	"testing"
)

func TestPostgresSetupCorrectsANoinheritRoleAndDoctorAgreesWithTheFence(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary", synchronousSetting, keepWALSetting, "track_activities=off").awaitWritable()
	primary.executeLocally("CREATE ROLE epochlog LOGIN REPLICATION NOINHERIT IN ROLE pg_read_all_stats")
	// Without track_activities, only its slot tells the receiver from a second standby of that name.
	f.expectMissing(0, "", "setup", primary, "--apply", "--timeout", "80s")

	f.startStandby(primary, "standby", "").stop(syscall.SIGINT)
	standby := f.restartStandby("standby", "", "synchronous_commit=local")
	standby.awaitCondition("pg_is_in_recovery()")
	f.expectMissing(1, "synchronous_commit", "doctor", standby)
}
