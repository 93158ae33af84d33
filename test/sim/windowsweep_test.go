package sim

import (
	"flag"
	"slices"
	"testing"
	"time"
)

var windowSeedCountFlag = flag.Uint64("window-seeds", 40, "number of seeds of TestRandomChangesOfWindows")

// historyFaults are the faults that make a member silent, or take its log.
var historyFaults = []string{
	"kill", "power cut", "total power cut", "pause", "partition", "isolated primary", "stalled connection", "slow link",
	"empty node disk", "old node disk", "destroyed node", "bit flip", "outage beyond max_hold_bytes",
}

var historyActions = []string{"add standby", "remove member", "switchover", "change member with its own window", "trim"}

// An ordinary seed seldom changes a window while a member is silent.
func TestRandomChangesOfWindows(t *testing.T) {
	if testing.Short() {
		t.Skip("short mode is for the race detector")
	}
	t.Parallel()
	seedCount := *windowSeedCountFlag
	if newFlagTracer().output != nil {
		seedCount = 1
	}
	t.Log(runSweep(t, *firstSeedFlag, seedCount, (*simulation).runSeedWithWindowChanges).formatReport())
}

func (s *simulation) runSeedWithWindowChanges() {
	chosen, stream := drawParameters(s.seed), deriveStream(s.seed, "window changes")
	selectNamed := func(actions []action, names []string, share float64) []action {
		return selectElements(actions, func(named action) bool { return slices.Contains(names, named.name) && stream.drawChance(share) })
	}
	chosen.faults = selectNamed(faultActions, historyFaults, 0.4)
	chosen.operatorActions = append(selectNamed(operatorActions, historyActions, 0.7), windowActions...)
	chosen.operatorGap = stream.drawScale(200*time.Millisecond, 2*time.Second)
	chosen.faultGap = stream.drawScale(300*time.Millisecond, 3*time.Second)
	chosen.witnessFaultShare, chosen.scrubInterval = 0, stream.drawScale(100*time.Millisecond, 10*time.Second)
	if chosen.maxRecordBytes <= 1000 { // Otherwise the disks are sized for large segments.
		chosen.policy.SegmentBytes, chosen.appendInterval, chosen.maxRecordBytes = 1<<10, 60*time.Millisecond, 200
	}
	if len(chosen.ownWindows) == 0 {
		chosen.ownWindows = append(chosen.ownWindows, drawOwnWindow(stream.random))
	}
	if stream.drawChance(0.2) {
		chosen.drawArchive(s.seed)
	}
	s.runPlan(drawPlan(s.seed, chosen))
}
