package cli

import (
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

func TestCheckReliesOnTheUploaderOnceItsTimeIsSpent(t *testing.T) {
	command, now := new(cobra.Command), time.Now()
	command.SetContext(t.Context())
	view := &topology.View{Configuration: topology.Configuration{LogKind: topology.LogKindPostgres}}
	view.Policy.Archive = topology.ArchivePolicy{URL: "file:///archive", RecoveryWindow: units.Day}
	checker := backupChecker{maxAge: units.Duration(time.Hour), getDeadline: func() time.Time { return now.Add(-time.Second) }}
	requireCodes := func(reviewed *wire.BackupStatus, expected ...string) {
		t.Helper()
		var codes []string
		for _, finding := range checker.listFindings(command, view, reviewed) {
			codes = append(codes, finding.Code)
		}
		require.Equal(t, "the codes", codes, expected)
	}
	recent := wire.BackupStatus{IsKnown: true, Count: 1, OldestAt: now, NewestAt: now}
	requireCodes(&recent, "backups_unchecked") // The store has answered for no log.

	checker.hasListedAny.Store(true)
	requireCodes(&recent)
	requireCodes(nil, "backups_unchecked")
	requireCodes(&wire.BackupStatus{IsKnown: true}, "no_backup")
	requireCodes(&wire.BackupStatus{IsKnown: true, Count: 1, NewestAt: now.Add(-2 * time.Hour)}, "backup_old")
	broken, failed := recent, recent
	broken.HasBreak, broken.UnrestorableCount, failed.Failure = true, 1, "denied"
	requireCodes(&broken, "backup_unrestorable", "backup_window_broken")
	requireCodes(&failed, "backup_expiry", "backups_unchecked")
}
