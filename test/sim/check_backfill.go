package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// observeStoredLog checks what the log has gained or lost before its end.
func (n *nodeShell) observeStoredLog(state wal.State) {
	previous, detached := n.stored, n.log.ListDetached()
	last := len(previous) - 1
	if previous[last].First == state.First && slices.Equal(previous[:last], detached) {
		if previous[last].End != state.End {
			n.stored = slices.Concat(detached, []ids.Range{{First: state.First, End: state.End}}) // A survey may share previous.
		}
		return
	}
	n.stored = slices.Concat(detached, []ids.Range{{First: state.First, End: state.End}})
	n.getDisk().detached = detached
	if previous[last].End.Position == 0 || n.tip == nil {
		return
	}
	for b := n.tip.findPrefix(previous[last].First.Position); b != nil; b = b.parent {
		switch wasStored, isStored := previous.contains(b), n.stored.contains(b); {
		case isStored && !wasStored:
			n.checkBackfilled(b)
		case wasStored && !isStored && b.RecordCount > 0:
			n.checkHistoryWindow(b)
		}
	}
	if state.First.Position < previous[last].First.Position {
		n.sim.count("history was backfilled")
		if len(detached) < last {
			n.sim.count("gap in a log was closed")
		}
		if n.isPrimary {
			n.sim.count("primary backfilled")
		}
	}
}

// checkBackfilled requires that the log has expected, byte for byte.
func (n *nodeShell) checkBackfilled(expected *batch) {
	var actual []byte
	var err error
	n.host.disk.inspect(func() { actual, err = n.log.Read(nil, expected.Start.Position, expected.End().Position, 0) })
	if !bytes.Equal(actual, expected.Bytes) && (!errors.Is(err, wal.ErrDamaged) || !n.replica.hasFlippedBit()) {
		n.sim.fail(checkSavedLog, "%s backfilled other bytes than the saved batch at %+v: %v", n.boot, expected.Start, err)
	}
}

// checkRecoveredHistory requires that a restart keeps the end of each detached range.
func (n *nodeShell) checkRecoveredHistory() {
	for _, expected := range n.getDisk().detached {
		isKept := slices.ContainsFunc(n.stored, func(stored ids.Range) bool { return stored.Contains(expected.End.Position - 1) })
		if !isKept && !n.replica.hasUnrepairedFault() && len(n.sim.timelines) == 1 && n.tip != nil {
			n.sim.fail(checkRecovery, "%s lost the detached range %+v in a restart", n.boot, expected)
		}
	}
	n.getDisk().detached = n.log.ListDetached()
}

// findMissingHistory requires that the node has every record that its windows cover, if any member has
// it in a finished segment, and that it says so.
func (n *nodeShell) findMissingHistory(member *topology.Member) string {
	s := n.sim
	if status := n.getStatus(); !status.Backfill.IsComplete {
		return fmt.Sprintf("is not complete: %+v", status.Backfill)
	}
	n.checkComplete()
	now := moment{s.now, n.saved.End().Position}
	for _, other := range s.getNewest().Members {
		holder := s.getNode(s.getMemberHost(other.ID))
		if holder == nil {
			return "has a peer that is not running"
		}
		offered := storedLog(holder.log.ListIntactRanges(now.saved))
		for b := n.tip.findPrefix(n.first); b != nil; b = b.parent {
			if b.Kind == record.KindRecords && offered.contains(b) && !n.stored.contains(b) && s.isCovered(n.configuration, member, b, now) {
				return fmt.Sprintf("lacks the batch at %+v, which its window covers and %s has", b.Start, other.Name)
			}
		}
	}
	return ""
}
