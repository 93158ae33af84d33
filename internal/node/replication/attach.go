package replication

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

func (f *follower) handleAttach(now time.Time, link *Link, attach *wire.Attach) {
	node := f.node
	if !node.learnConfiguration(now, attach.Configuration) {
		link.close()
		return
	}
	configuration := node.GetConfiguration()
	if configuration.Term != attach.Configuration.Term {
		link.send(&wire.Announce{Configuration: configuration}) // The sender steps down on it.
		return
	}
	primary := configuration.FindMember(configuration.Primary().Member)
	isSuperseded := configuration.Term == f.term && attach.Stamp < f.echo
	if node.member == nil || node.member.ID != attach.Standby || node.primary != nil ||
		primary == nil || primary.Name != link.Peer.Name || isSuperseded {
		link.close()
		return
	}
	f.detach()
	f.primaryFirst = attach.First.Position
	node.replay = producerReplay{} // It may cover log that is about to be truncated.
	err := f.reconcileLog(attach)
	if errors.Is(err, wal.ErrDamaged) && !slices.Contains(configuration.CommitSet, node.getProcess()) {
		// Damage hides the point to truncate at. A process of the commit set may
		// not give up saved log, so it halts, and its successor does this.
		err = f.discardLog(ids.Point{}, "damaged")
	}
	node.dropForeignAges()
	if err != nil {
		link.close()
		if errors.Is(err, wal.ErrNoSpace) {
			node.logger.Error("cannot follow the primary until there is space to quarantine diverged log", "error", err)
		} else {
			node.halt(now, err)
		}
		return
	}
	f.link, f.term, f.member, f.echo = link, configuration.Term, attach.Standby, attach.Stamp
	node.primaryAges, node.logCopy = decodeAges(now, attach.Ages), node.describeCopy(now)
	link.send(&wire.Attached{Process: node.getProcess(), Ack: *f.makeAck(now)})
	node.logger.Info("following the primary", "primary", primary.Name, "term", f.term,
		"end_offset", node.log.GetState().End.Offset)
}

// reconcileLog makes the local log a prefix of the primary's that shipping can
// extend.
func (f *follower) reconcileLog(attach *wire.Attach) error {
	node := f.node
	state := node.log.GetState()
	// The primary's own term has no end yet: it never takes back a batch.
	common := record.FindCommonEnd(state.Terms, state.End, attach.Terms, ids.Point{Position: math.MaxUint64})
	isJoining := node.member.State == topology.StateJoining
	isCopied := common.Position < attach.First.Position && node.mayDiscardLog(node.member)
	switch {
	case state.End.Position == 0:
		return nil
	case f.diverged:
		f.diverged = false
		return f.discardLog(ids.Point{}, "checksum-mismatch")
	case common != state.End && node.log.HasUncertainTerms() && !slices.Contains(node.GetConfiguration().CommitSet, node.getProcess()):
		return f.discardLog(ids.Point{}, "damaged") // What seems to diverge may be saved log.
	case common != state.End && node.predatesOverride():
		if err := f.discardLog(common, "diverged"); err != nil {
			return err
		}
		return f.reconcileLog(attach)
	case common.Position < node.saved.Position:
		return fmt.Errorf("the primary of term %d shares this log only up to offset %d, but offsets before %d are saved; "+
			"halting rather than truncating them", attach.Configuration.Term, common.Offset, node.saved.Offset)
	case isJoining && node.isDamaged():
		return f.discardLog(ids.Point{}, "damaged")
	case isCopied && node.member.History != nil && !node.member.MayDiscardHistory:
		// Writes wait for this member of the commit set, and no other node may have that log.
		return f.discardLog(ids.Point{}, "extended-history")
	case isCopied:
		return f.discardLog(ids.Point{}, "")
	case common != state.End:
		node.logger.Info("truncating an unsaved tail", "from_offset", common.Offset, "to_offset", state.End.Offset)
		err := node.log.Truncate(common)
		// If all that precedes common was released, the log is now empty.
		node.saved = findEarliestPoint(node.saved, node.log.GetState().End)
		return err
	default:
		return nil
	}
}

// discardLog removes log that may have been read. With a quarantineLabel it is
// kept for an operator to inspect.
func (f *follower) discardLog(from ids.Point, quarantineLabel string) error {
	node := f.node
	node.generation++
	node.minRetainedPosition = 0
	node.requireCatchUp()
	f.freshness = freshness{}
	var directory string
	var err error
	if quarantineLabel == "" {
		err = node.log.Truncate(from)
	} else {
		directory, err = node.log.Quarantine(from, quarantineLabel)
	}
	if err != nil {
		return fmt.Errorf("discard the log from offset %d: %w", from.Offset, err)
	}
	node.saved = findEarliestPoint(node.saved, node.log.GetState().End)
	node.logger.Warn("discarded log that the primary cannot extend", "from_offset", from.Offset, "quarantine", directory)
	return nil
}

// fence detaches from a primary that the configuration no longer names. This
// alone stops a deposed primary from saving anything, whatever its clock says.
func (f *follower) fence() {
	member := f.node.member
	if member == nil || member.ID != f.member || f.node.GetConfiguration().Term != f.term {
		f.detach()
	}
	f.fenceRelayLinks()
}

func (f *follower) detach() {
	if f.link != nil {
		f.link.close()
		f.link = nil
		f.fenceRelayLinks()
	}
}
