package sim

import (
	"flag"
	"testing"
)

var logSeedCountFlag = flag.Uint64("log-seeds", 0, "number of seeds of TestRandomFaultsWithManyLogs, instead of its quick set")

const quickLogSeedCount = 70

// requiredLogStates must each be reached by the quick set.
var requiredLogStates = []string{
	"heartbeat covered a quiescent log",
	"epoch: create_log", "epoch: delete_log", "epoch: set_placement", "epoch: rebalance", "epoch: finish_drain",
	"name of a deleted log was reused", "files of a replica were deleted",
	"witnesses moved a log: add_standby", "witnesses moved a log: remove_standby",
	"two logs shared a journal write", "replica halted", "crash during a creation or deletion", "client reached a node without a replica",
	"moved replica forged a configuration", "segment was archived", "witness with a lost or old disk was admitted",
	"bit of the journal was flipped", "bit of the metadata was flipped",
}

func TestRandomFaultsWithManyLogs(t *testing.T) {
	if testing.Short() {
		t.Skip("short mode is for the race detector")
	}
	t.Parallel()
	switch {
	case newFlagTracer().output != nil:
		runSweep(t, *firstSeedFlag, 1, (*simulation).runSeedWithManyLogs)
	case *logSeedCountFlag > 0:
		t.Log(runSweep(t, *firstSeedFlag, *logSeedCountFlag, (*simulation).runSeedWithManyLogs).formatReport())
	default:
		runSweep(t, *firstSeedFlag, quickLogSeedCount, (*simulation).runSeedWithManyLogs).requireStates(t, requiredLogStates)
	}
}

// runSeedWithManyLogs gives a quarter of the seeds an archive.
func (s *simulation) runSeedWithManyLogs() {
	chosen := drawParameters(s.seed)
	chosen.drawLogs(s.seed)
	if deriveStream(s.seed, "archive of logs").drawChance(0.25) {
		chosen.drawArchive(s.seed)
	}
	s.runPlan(drawPlan(s.seed, chosen))
}
