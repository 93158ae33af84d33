package sim

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxUnchargedSamples is how many samples in a row a report and the limits that follow from it may be in flight.
const maxUnchargedSamples = 25

type chargeObservation struct {
	chargeTickCount, unchargedSampleCount int
	keptBytes, chargedBytes               int64
}

// checkChargedLog requires that the primary's status charges a standby or the archive with
// all log that the node's limits make it keep outside its windows.
func (n *nodeShell) checkChargedLog() {
	if n.chargeTickCount++; n.hasEnded || n.chargeTickCount%holdSampleTicks != 0 {
		return
	}
	keptBytes, chargedBytes := n.measureChargedLog()
	// The status is from a plan that may be almost as old as the previous sample.
	keptBytes, n.keptBytes = min(keptBytes, n.keptBytes), keptBytes
	// So may the node's limits be, while the status follows the acknowledgements of a standby that catches up.
	chargedBytes, n.chargedBytes = max(chargedBytes, n.chargedBytes), chargedBytes
	if n.unchargedSampleCount++; keptBytes <= chargedBytes {
		n.unchargedSampleCount = 0
	} else if n.unchargedSampleCount > maxUnchargedSamples {
		n.sim.fail(checkHolds, "%s must keep %d bytes outside its windows, but the status charges no holder with more than %d", n.boot, keptBytes, chargedBytes)
	}
}

// measureChargedLog returns zeros unless the node follows the current primary.
func (n *nodeShell) measureChargedLog() (keptBytes, chargedBytes int64) {
	newest := n.sim.getNewest()
	if newest.Term == 0 || n.getEpoch() != newest.Epoch || n.core.GetReadView(n.readClock()).Lag.Staleness > 500*time.Millisecond {
		return 0, 0
	}
	primary := n.sim.getNode(n.sim.getPrimaryHost())
	if primary == nil || !primary.isPrimary || primary.getEpoch() != newest.Epoch {
		return 0, 0
	}
	own := n.getStatus().Copy
	windowStart := min(own.PolicyStart.Position, own.OwnStart.Position, own.Saved.Position)
	keptBytes = own.Held.Subtract(ids.NewSuffix(ids.Point{Position: windowStart})).CountBytes()
	// Only whole segments are released, and that of the window's start may be from before segment_bytes was lowered.
	if keptBytes <= newest.Policy.SegmentBytes || own.Held.GetFirst().Position >= n.log.FindSegmentStart(windowStart).Position {
		return 0, 0
	}
	return keptBytes, findLargestCharge(primary.getStatus().Primary)
}

func findLargestCharge(status *wire.PrimaryStatus) (chargedBytes int64) {
	if status == nil {
		return 0
	} else if status.Archive != nil {
		chargedBytes = status.Archive.HeldBytes
	}
	for _, standby := range status.Standbys {
		chargedBytes = max(chargedBytes, standby.HeldBytes)
	}
	if status.Consumers != nil {
		chargedBytes = max(chargedBytes, status.Consumers.HeldBytes)
	}
	return max(chargedBytes, status.HandoverBytes)
}
