package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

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
	planState
	archive archiveLead
	// slowWriteStarts holds when the last two slow local writes began, newest first.
	slowWriteStarts [2]time.Time
	// failedMember led the previous term, so a replacement for it does not wait until it attaches.
	failedMember ids.MemberID

	// relays holds the relay of each site that has one.
	relays    map[string]*standby
	shortages map[string]*siteShortage
	// period numbers the latest shipInterval with newly saved log, and savedAtPeriod is the saved
	// position when that was first seen.
	period        int64
	savedAtPeriod ids.Position

	// copyStart is the result of findCopyStart after the last release of log.
	copyStart ids.Point

	writeRate rateMeter
	// sealedAt is the time of the latest batch.
	sealedAt time.Time
	// pendingLogKind, if known, is the kind that this primary enforces and proposes.
	pendingLogKind topology.LogKind
	isClassifying  bool
	// switchoverSince is when the pending switchover request was first seen.
	switchoverSince time.Time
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
	p := &primary{node: n, term: term, startedAt: now, sequencer: sequencer, relays: map[string]*standby{}, shortages: map[string]*siteShortage{}}
	p.copyStart = n.log.GetState().First
	p.markerEnd = sequencer.end.Position
	p.preferLocalUntil = now.Add(recoveryGrace)
	if wasAwaited {
		p.preferLocalUntil = now.Add(failoverGrace)
	}
	if wasAwaited && now.Sub(n.follower.echoedAt) > failoverGrace { // After a switchover it is running, and about to attach.
		p.failedMember = n.follower.primary
	}
	n.primary = p
	p.inheritOwed(now)
	n.requestFlush()
	p.handleConfiguration(now)
	closeLinks(&n.follower.idleLinks)
	p.loadProducers()
}

// handleConfiguration adapts to a new epoch of the same term.
func (p *primary) handleConfiguration(now time.Time) {
	configuration := p.node.GetConfiguration()
	p.proposal = nil // It was for an earlier epoch, so it has committed or never will.
	if configuration.SwitchoverTarget == 0 && !p.node.member.Retiring {
		p.switchoverSince = time.Time{}
	} else if p.switchoverSince.IsZero() {
		p.switchoverSince = now
	}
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
	p.node.follower.freshness = freshness{freshAt: p.getFreshTime()}
	p.node.follower.urgent = false
	refusal := p.node.newNotPrimaryError()
	p.refuseDeferred(refusal)
	p.abandonWaiters(refusal)
}

func (p *primary) tick(now time.Time) {
	p.writeRate.observe(now, p.sequencer.end.Position)
	p.discountSharedStall(now)
	p.reviewRelays(now)
	for _, s := range p.standbys {
		s.maintainLink(now)
		s.receiveRate.observe(now, s.ack.Received.Position)
		p.reviewThrottle(now, s)
	}
	p.chooseNextCandidate(now)
	p.scheduleShipping(now)
	p.reviewCommitSet(now)
	p.expireBarriers(now)
}

// isIdle reports whether there is nothing to save, ship, confirm or change.
func (p *primary) isIdle() bool {
	saved := p.node.saved
	return saved == p.sequencer.end && p.writeRate.bytesPerSecond == 0 && p.sequencer.isBatchEmpty() &&
		p.refusal == nil && p.proposal == nil && len(p.barriers) == 0 && p.switchoverSince.IsZero() &&
		!slices.ContainsFunc(p.standbys, func(s *standby) bool {
			return s.attached && s.isShippable() && (s.ack.Received.Position < saved.Position || s.announcedSaved < saved.Position)
		})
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
