package witness

import (
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// restoredEpochShift derives a restored log's Raft term and index from its epoch. They are
// then above those of any disk that returns later with an older configuration, so Raft
// replaces that disk's log, and witnesses that restore one epoch hold identical logs.
// Skipped epochs do not count, since they would overflow the result.
const restoredEpochShift = 32

// hasOnlyEmptyReports reports whether this disk and every disk that has reported are empty.
func (c *Core) hasOnlyEmptyReports() bool {
	return c.restart != nil && len(c.getNewestReport().Witnesses) == 0
}

func (c *Core) needsConfiguration() bool {
	return c.hasOnlyEmptyReports() && c.getNewestKnown() == nil && c.hasElapsed(c.restart.since, reportTimeout)
}

// RestoreConfiguration lets a witness with an empty disk continue from restored, a data
// node's configuration, unless another witness reports a log. Earlier history is lost.
func (c *Core) RestoreConfiguration(now time.Time, restored *topology.View, actor string) (wasWaiting bool, err error) {
	if !c.hasOnlyEmptyReports() {
		// Another witness was restored a moment ago, and this one copies its log.
		wasWaiting = c.restart != nil && c.replica == nil
		return wasWaiting, c.runEvent(now, func() {
			if wasWaiting {
				c.restart.trusted = true
			}
		})
	}
	if err := c.checkRestored(restored); err != nil {
		return false, err
	}
	position := uint64(restored.Epoch-restored.SkippedEpochCount) << restoredEpochShift
	first := newState(restored, topology.HistoryEntry{
		Epoch: restored.Epoch, Term: restored.Term, Change: topology.Change{Kind: topology.KindAdopt, Actor: actor},
		Summary: fmt.Sprintf("restored epoch %d from a data node; the witnesses had lost their disks and the earlier history", restored.Epoch),
	})
	first.MayLackEpochs, first.NeedsRestoreID, first.index, first.term = true, true, position, position
	first.beginLoss()
	return true, c.runEvent(now, func() {
		c.logger.Warn("an operator restored the configuration from a data node", "epoch", restored.Epoch, "actor", actor)
		c.recordFailure(c.joinGroup(&image{Term: new(position), Commit: new(position), Snapshot: first.encodeSnapshot()}))
	})
}

func (c *Core) checkRestored(restored *topology.View) error {
	self := restored.FindWitnessByName(c.options.Self.Name)
	switch {
	case restored.Log != ids.DefaultLog:
		return topology.Refuse("the configuration is that of log %d, not of the log `default`", restored.Log)
	case restored.ClusterID != c.options.Cluster:
		return topology.Refuse("the configuration belongs to cluster %.64q, not %s", restored.ClusterID, c.options.Cluster)
	case restored.Epoch <= restored.SkippedEpochCount || restored.Epoch > maxPlausibleEpoch || restored.Epoch-restored.SkippedEpochCount >= 1<<(restoredEpochShift-1):
		return topology.Refuse("epoch %d is outside the range that can be restored, %d to %d",
			restored.Epoch, restored.SkippedEpochCount+1, min(restored.SkippedEpochCount+1<<(restoredEpochShift-1)-1, maxPlausibleEpoch))
	case self == nil || getWitnessEndpoint(*self) != c.options.Self:
		return topology.Refuse("%s at %s is not a witness in epoch %d", c.options.Self.Name, c.options.Self.Address, restored.Epoch)
	}
	if err := restored.Validate(); err != nil {
		return topology.Refuse("epoch %d is invalid: %v", restored.Epoch, err)
	}
	return nil
}

// proposeRestoreID separates this Raft history from that of an earlier restore of the same epoch, whose terms can be higher.
// Raft chooses the ID, so concurrent restores get the same one. No change is proposed before it is applied.
func (c *Core) proposeRestoreID() {
	if c.replica.NeedsRestoreID {
		c.proposeCommand(command{RestoreID: c.options.Boot})
	}
}

// followsEarlierRestore reports whether more disks with the epoch of report have another RestoreID. The later restore emptied a majority.
func (c *Core) followsEarlierRestore(report *diskReport) bool {
	diskCounts := map[ids.BootID]int{}
	for _, other := range c.restart.reports {
		if other.RestoreID != "" && other.Epoch == report.Epoch && !c.followsAbandonedOverride(other) {
			diskCounts[other.RestoreID]++
		}
	}
	for _, count := range diskCounts {
		if report.RestoreID != "" && count > diskCounts[report.RestoreID] {
			return true
		}
	}
	return false
}
