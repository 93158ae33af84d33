package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/archiver"
	"github.com/epochlog/epochlog/internal/node/commitset"
	"github.com/epochlog/epochlog/internal/node/history"
	"github.com/epochlog/epochlog/internal/node/logkind"
	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// primary is the state of the process that leads a term.
type primary struct {
	node      *Node
	term      ids.Term
	startedAt time.Time
	sequencer *sequencer
	// standbys has one entry for every other member.
	standbys []*standby
	commitState
	swapState
	refusalState
	faultState
	consumerState
	planner *history.Planner
	archive *archiver.Coordinator
	// slowWriteStarts holds when the last two slow local writes began, newest first.
	slowWriteStarts [2]time.Time
	// isRestart is true unless the term follows a running commit set. silentMember led that, and is not waited for.
	isRestart    bool
	silentMember ids.MemberID

	routingState

	// copyStart is the result of findCopyStart after the last release of log.
	copyStart ids.Point

	// hasMaintenanceChange is true if the last maintenance found a change to propose.
	hasMaintenanceChange bool

	// refusedOffsetCount is wire.PrimaryStatus.RefusedOffsetCount.
	refusedOffsetCount int

	writeRate        rateMeter
	averageWriteRate averageMeter
	// sealedAt is the time of the latest batch.
	sealedAt   time.Time
	kindGuard  logkind.Guard
	walTail    walTail
	switchover commitset.Switchover
}

// startTerm makes this process the primary. It keeps its whole log, because any
// of it may have been acknowledged. wasAwaited is false if it did not come from
// a running commit set.
func (n *Node) startTerm(now time.Time, wasAwaited bool) {
	term := n.GetConfiguration().Term
	sequencer, err := startSequencer(now, n.log, term)
	if err != nil {
		n.halt(now, fmt.Errorf("start term %d: %w", term, err))
		return
	}
	n.logger.Info("leading a new term", "term", term, "end_offset", sequencer.end.Offset)
	p := &primary{node: n, term: term, startedAt: now, sequencer: sequencer}
	p.copyStart = n.log.GetState().First
	p.markerEnd, p.startOffset = sequencer.end.Position, sequencer.end.Offset
	p.planner = history.NewPlanner(now, n.keeper, p.markerEnd, linkTimeout)
	p.planner.FollowsSwitchover = n.follower.wasSwitchoverTarget
	if p.isRestart = !wasAwaited; now.Sub(n.follower.echoedAt) > 2*heartbeatInterval {
		p.silentMember = n.follower.primary
	}
	n.primary = p
	n.requestFlush()
	p.handleConfiguration(now)
	closeLinks(&n.follower.idleLinks)
	p.loadProducers()
}

// handleConfiguration adapts to a new epoch of the same term.
func (p *primary) handleConfiguration(now time.Time) {
	configuration := p.node.GetConfiguration()
	p.proposal = nil // It was for an earlier epoch, so it has committed or never will.
	p.switchover.ObserveConfiguration(now, configuration)
	p.reviewLogKind()
	p.updateStandbys(now, configuration)
	p.updatePlan(now)
	p.reviewCommitSet(now)
}

// updateStandbys derives the standbys, and so their holds, from the
// configuration alone: a removal cannot leave one behind.
func (p *primary) updateStandbys(now time.Time, configuration *topology.Configuration) {
	p.standbys = slices.DeleteFunc(p.standbys, func(s *standby) bool {
		isRemoved := configuration.FindMember(s.member.ID) == nil
		if isRemoved {
			s.disconnect(now, errors.New("the member was removed"))
		}
		return isRemoved
	})
	for index := range configuration.Members {
		member := &configuration.Members[index]
		if s := p.findStandby(member.ID); s != nil {
			s.handleConfiguration(now, member)
		} else if member.ID != p.node.member.ID {
			p.standbys = append(p.standbys, newStandby(now, p.node, member))
		}
	}
}

func (p *primary) findStandby(id ids.MemberID) *standby {
	for _, s := range p.standbys {
		if s.member.ID == id {
			return s
		}
	}
	return nil
}

// stepDown ends the term for this process.
func (p *primary) stepDown() {
	p.node.logger.Info("no longer the primary", "term", p.term)
	for _, s := range p.standbys {
		if s.link != nil {
			s.link.close()
		}
	}
	p.node.follower.freshness = readview.NewFreshness(p.getFreshTime())
	p.node.follower.urgent = false
	refusal := p.node.newNotPrimaryError()
	p.deferQueued()
	p.refuseDeferred(refusal)
	p.abandonWaiters(refusal)
	p.abandonConsumerWaiters()
}

func (p *primary) tick(now time.Time) {
	p.discountSharedStall(now)
	p.measureProgress(now)
	for _, s := range p.standbys {
		s.maintainLink(now)
	}
	p.scheduleShipping(now)
	p.probeAwaitedStandbys(now)
	p.reviewCommitSet(now)
	p.barriers.RefuseExpired(now, p.node.self.Name, p.term)
	p.flushConsumerEntries(now)
}

// measureProgress samples the rates, and the routes that depend on them.
func (p *primary) measureProgress(now time.Time) {
	p.writeRate.observe(now, p.sequencer.end.Position)
	p.averageWriteRate.observe(now, p.sequencer.end.Position)
	p.reviewRoutes(now)
	for _, s := range p.standbys {
		s.receiveRate.observe(now, s.ack.Received.Position)
	}
}

// isIdle reports whether the primary has no work, and has lately had no write.
func (p *primary) isIdle() bool { return p.writeRate.bytesPerSecond == 0 && p.hasNoWork() }

// hasNoWork reports whether there is nothing to save, ship, confirm or change.
func (p *primary) hasNoWork() bool {
	saved := p.node.saved
	return saved == p.sequencer.end && p.sequencer.isBatchEmpty() && !p.sequencer.hasConsumerEntries && p.hasNoPendingChange() &&
		!slices.ContainsFunc(p.standbys, func(s *standby) bool {
			return s.attached && s.isShippable() && (s.ack.Received.Position < saved.Position || s.announcedSaved < saved.Position)
		})
}

// hasNoPendingChange reports whether nothing is throttled, refused, proposed or being confirmed.
func (p *primary) hasNoPendingChange() bool {
	return p.queue.IsEmpty() && p.refusal == nil && p.proposal == nil && p.barriers.IsEmpty() && !p.switchover.IsPending()
}

func (p *primary) handleMessage(now time.Time, s *standby, message wire.Message) {
	if ack, ok := message.(*wire.Ack); ok && s.attached {
		s.handleAck(now, ack)
		if s.isAwaited {
			p.advanceSaved(now)
			p.scheduleShipping(now)
		}
		if p.isSwapAwaiting(now, s) {
			p.reviewCommitSet(now)
		}
	} else if ok && s.link == s.uncheckedLink {
		s.unchecked.Ack = *ack
	} else if holding, ok := message.(*wire.Holding); ok && s.attached {
		s.holding = holding
	} else if report, ok := message.(*wire.ArchiveReport); ok {
		s.handleArchiveReport(report)
	} else if attached, ok := message.(*wire.Attached); ok && !s.attached && s.link != s.uncheckedLink && attached.Process.Member == s.member.ID {
		p.checkStandbyLog(now, s, attached)
	} else {
		p.node.HandleClosed(now, s.link, fmt.Errorf("unexpected %T", message))
	}
}
