package replication

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const foreignLogHint = "check whether the log directory of this node or of the primary was copied from another cluster"

// pendingAttach is an Attach whose link is not answered yet. Its zero value is none.
type pendingAttach struct {
	link   *Link
	attach *wire.Attach
}

func (f *follower) deferAttach(link *Link, attach *wire.Attach) {
	if f.pending.link != nil {
		f.pending.link.close()
	}
	f.pending = pendingAttach{link, attach}
}

func (f *follower) handleAttach(now time.Time, link *Link, attach *wire.Attach) {
	node := f.node
	offered := node.joinRecords(attach.Cluster, attach.Configuration)
	isAccepted := node.learnConfiguration(now, offered)
	configuration := node.GetConfiguration()
	if !isAccepted && (configuration == nil || offered == nil || offered.Configuration.Cluster != configuration.Cluster) {
		link.close()
		return
	}
	if !isAccepted || configuration.Term != attach.Configuration.Term {
		link.send(wire.NewAnnounce(node.view)) // The sender steps down on it, or asks the witnesses.
		return
	}
	if !node.peers.IsConfirmed() && !node.halted { // A redial would take three round trips and a backoff.
		f.deferAttach(link, attach)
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
	node.log.DismissTornTails() // The primary has every saved record, or reports a torn tail of its own.
	if !f.isDiscarding {
		f.reconcileLog(now, attach)
	}
	if f.isDiscarding || node.halted {
		f.deferAttach(link, attach)
		return
	}
	node.keeper.DropForeignAges()
	f.sentHolding = node.describeHolding()
	f.link, f.term, f.member, f.echo = link, configuration.Term, attach.Standby, attach.Stamp
	node.archive.Follow(attach.Terms)
	f.primary, f.echoedAt = primary.ID, now
	node.keeper.SetPrimaryAges(now, attach.Ages)
	f.forwardConflict(link)
	link.send(&wire.Attached{Process: node.getProcess(), Ack: f.makeAck(now), Holding: *f.sentHolding, Ages: node.keeper.EncodeAges(now), LastChecksum: node.log.GetState().LastChecksum, DeviceID: node.deviceID})
	node.logger.Info("following the primary", "primary", primary.Name, "term", f.term,
		"end_offset", node.log.GetState().End.Offset)
}

// reconcileLog starts a discard, unless the local log is a prefix of the primary's
// that shipping can extend. It runs again after each one.
func (f *follower) reconcileLog(now time.Time, attach *wire.Attach) {
	node := f.node
	state := node.log.GetState()
	// The primary's own term has no end yet: it never takes back a batch.
	common := record.FindCommonEnd(state.Terms, state.End, attach.Terms, ids.Point{Position: math.MaxUint64})
	damageStart, _, isDamaged := node.log.GetDamageAfter(f.primaryFirst)
	exactEnd, hasUncertainTerms := node.log.FindUncertainTerms()
	switch {
	case state.End.Position == 0:
		f.reconcileDetached(attach)
	case attach.Mismatch != nil && *attach.Mismatch == getLogEnd(state):
		f.discardLog(ids.Point{}, "checksum-mismatch")
	case common != state.End && hasUncertainTerms && common.Position >= exactEnd.Position && !node.isInCommitSet():
		f.discardLog(exactEnd, "damaged") // What seems to diverge may be saved log.
	case common != state.End && node.predatesOverride():
		f.discardLog(common, wal.LabelDiverged)
	case common.Position < node.saved.Position:
		node.halt(now, fmt.Errorf("the primary of term %d shares this log only up to offset %d, but offsets before %d are saved; "+
			"halting rather than truncating them; %s", attach.Configuration.Term, common.Offset, node.saved.Offset, foreignLogHint))
	case isDamaged && f.isRepairRejected && node.member.State == topology.StateJoining:
		f.isRepairRejected = false
		f.discardLog(node.log.FindSegmentStart(damageStart), "damaged")
	case common != state.End:
		node.logger.Info("truncating an unsaved tail", "from_offset", common.Offset, "to_offset", state.End.Offset)
		unsavedEnd := max(f.unsavedEnd, state.End.Offset)
		if f.startDiscard(common, ""); f.discardedFrom == common {
			f.unsavedEnd = unsavedEnd
		}
	case state.End.Position < attach.SkipLimit && node.member.State != topology.StateNeedsResync && node.log.GetFreeBytes() > 0: // Detached log is released only after a flush.
		node.logger.Info("detaching log that is too old to continue", "first_offset", state.First.Offset, "end_offset", state.End.Offset)
		f.withdrawLog()
		f.queueDiscard(ids.Point{}, func(log *wal.Log) (string, error) { return "", log.Detach() })
		f.discardedFrom = state.End // An appointment would still get all of it.
	}
}

// reconcileDetached starts a discard, unless the detached ranges are part of the primary's log and end before the
// empty log will start. It continues one whose shared part ends later: a primary with damage may need it for a repair.
func (f *follower) reconcileDetached(attach *wire.Attach) {
	terms, start := attach.Terms, attach.Start.Position
	last, lastTerm, _ := f.findReattachable()
	minEnd := max(start+1, attach.SkipLimit) // Below that limit, it would be detached again.
	hasLastTerm := slices.ContainsFunc(terms, func(term record.TermStart) bool { return term.Term == lastTerm })
	switch hasDiverged, exceedsStart := f.node.log.CheckDetached(terms, start); {
	case last.End.Position >= minEnd && hasLastTerm && terms.FindTermBefore(minEnd) <= lastTerm:
		f.reattachLog() // reconcileLog then discards only what diverges.
	case exceedsStart || hasDiverged:
		f.withdrawLog()
		f.queueDiscard(ids.Point{}, func(log *wal.Log) (string, error) { return log.CutDetached(terms, start) })
	}
}

// reattachLog continues an empty log from its last detached range, which is what the node has reported to the witnesses.
func (f *follower) reattachLog() {
	last, _, _ := f.findReattachable()
	f.node.logger.Info("reattaching the last detached range", "first_offset", last.First.Offset, "end_offset", last.End.Offset)
	f.withdrawLog()
	f.queueDiscard(ids.Point{}, (*wal.Log).Reattach)
	f.discardedFrom = last.End
}

// discardLog removes log that may have been read. With a quarantineLabel it is
// kept for an operator to inspect.
func (f *follower) discardLog(from ids.Point, quarantineLabel string) {
	f.withdrawLog()
	f.node.logger.Warn("discarding log that the primary cannot extend", "from_offset", from.Offset)
	f.startDiscard(from, quarantineLabel)
}

// withdrawLog ends every read, and serves none until the node has caught up again.
func (f *follower) withdrawLog() {
	f.node.generation++
	f.node.keeper.DropOrders()
	f.node.requireCatchUp()
	f.freshness = readview.Freshness{}
}

func (f *follower) startDiscard(from ids.Point, quarantineLabel string) {
	if from.Position <= f.node.log.GetState().First.Position {
		from = ids.Point{} // All that precedes it was released, so the log becomes empty.
	}
	f.queueDiscard(from, func(log *wal.Log) (string, error) {
		if quarantineLabel == "" {
			return "", log.Truncate(from)
		}
		return log.Quarantine(from, quarantineLabel)
	})
}

// queueDiscard runs discard, which ends the log at from and returns any quarantine's directory.
func (f *follower) queueDiscard(from ids.Point, discard func(*wal.Log) (directory string, err error)) {
	node := f.node
	f.isDiscarding, f.discardedFrom, f.unsavedEnd = true, from, 0
	node.saved, node.replay = findEarliestPoint(node.saved, from), replayState{}
	node.maintenance.observedSaved = ids.Point{} // Other log may come to end at the same point.
	var directory string
	var intactEnd *ids.Point
	node.disk.queue = append(node.disk.queue, &DiskRequest{
		Kind: DiskDiscard, IsUrgent: true,
		run: func(disk *Disk) (err error) {
			if directory, err = discard(disk.Log); errors.Is(err, wal.ErrDamaged) {
				if end, findError := disk.Log.FindIntactEnd(from.Position); findError == nil {
					intactEnd = &end
				}
			}
			return err
		},
		complete: func(now time.Time, err error) {
			if directory != "" {
				node.logger.Warn("quarantined log", "from_offset", from.Offset, "directory", directory)
			}
			f.finishDiscard(now, intactEnd, err)
		},
	})
}

// finishDiscard gets an intactEnd if damage hides the point to truncate at.
func (f *follower) finishDiscard(now time.Time, intactEnd *ids.Point, err error) {
	node, pending := f.node, f.pending
	f.isDiscarding = false
	isAppointed := node.GetConfiguration().Primary() == node.getProcess()
	switch {
	case intactEnd != nil && !node.isInCommitSet():
		// A process of the commit set may not give up saved log, so it halts, and its successor does this.
		f.discardLog(*intactEnd, "damaged")
		return
	case errors.Is(err, wal.ErrNoSpace):
		node.logger.Error("cannot follow the primary until there is room to keep the old log", "error", err)
		if pending.link != nil {
			pending.link.close()
		}
		if isAppointed {
			f.discardRetryTime, f.stalledTerm = now.Add(discardRetryDelay), node.GetConfiguration().Term
		}
	case errors.Is(err, wal.ErrOutOfRange): // The primary's log may be the foreign one, so this one stays.
		node.halt(now, fmt.Errorf("a term of the primary starts at offset %d, where this log has no batch; %s: %w", f.discardedFrom.Offset, foreignLogHint, err))
	case err != nil:
		node.halt(now, fmt.Errorf("discard the log from offset %d: %w", f.discardedFrom.Offset, err))
	case node.getReport(now).End.Position < f.discardedFrom.Position && isAppointed:
		node.haltShortAppointee(now, f.discardedFrom.Offset)
	}
	f.pending = pendingAttach{}
	node.keeper.DropForeignAges()
	node.stopBackfill()
	node.assumeRole(now) // An appointment waits for the discard.
	if pending.link != nil {
		node.HandleMessage(now, pending.link, pending.attach)
	}
}

// isShorterThanAppointed reports whether the log lacks records with which an override chose it. An unsaved tail that a returning
// primary has had it truncate since its report does not count, unless the configuration has released log up to there.
func (n *Node) isShorterThanAppointed() bool {
	configuration, end := n.GetConfiguration(), n.log.GetState().End.Offset
	if configuration.ForcedEnd.Position > 0 || end >= configuration.ForcedEnd.Offset {
		return false
	}
	return n.follower.unsavedEnd < configuration.ForcedEnd.Offset ||
		end < max(configuration.TrimOffset, configuration.ConsumerFloor, configuration.Archive.StartOffset)
}

// haltShortAppointee follows a reattachment that has cut the log which the witnesses chose. Another node may have the rest.
func (n *Node) haltShortAppointee(now time.Time, appointedEnd ids.Offset) {
	n.halt(now, fmt.Errorf("%s was appointed with a log that ends at offset %d, but only that before offset %d is intact; restart the process, and repeat the override: %w",
		n.self.Name, appointedEnd, n.log.GetState().End.Offset, wal.ErrDamaged))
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
		f.link, f.offer = nil, wire.Offer{}
		f.node.reviewLinkedNeeds(f.node.tickedAt)
		f.fenceRelayLinks()
	}
}
