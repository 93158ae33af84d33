package replication

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/ids"
	"github.com/epochlog/epochlog/internal/record"
	"github.com/epochlog/epochlog/internal/topology"
	"github.com/epochlog/epochlog/internal/wal"
	"github.com/epochlog/epochlog/internal/wire"
)

// maxDeferral is how long a blocked primary keeps new appends, unsequenced,
// before it refuses them. Most blocks end sooner, and the appends then proceed
// at once instead of after a client's backoff.
const maxDeferral = time.Second

// primary is the state of the process that leads a term.
type primary struct {
	node      *Node
	term      ids.Term
	sequencer *sequencer
	// standbys has one entry for every other member.
	standbys []*standby
	// relays holds the relay of each site that has one.
	relays map[string]*standby
	chunks chunkCache
	// savedAtPeriod is the saved position when the shipInterval numbered period began.
	period        int64
	savedAtPeriod ids.Position
	commitState
	swapState

	// refusal is why appends cannot be sequenced, or nil.
	refusal      *wire.Error
	blockedSince time.Time
	deferred     []Request

	// copyStart is the result of findCopyStart after the last release of log.
	copyStart ids.Point

	writeRate rateMeter
	pacer     catchUpPacer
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
	p := &primary{node: n, term: term, sequencer: sequencer, relays: map[string]*standby{}}
	p.copyStart = n.log.GetState().First
	p.pacer.bytesPerSecond = catchUpBytesPerSecond
	p.markerEnd = sequencer.end.Position
	p.preferLocalUntil = now.Add(recoveryGrace)
	if wasAwaited {
		p.preferLocalUntil = now.Add(failoverGrace)
	}
	n.primary = p
	n.effects.RequestFlush()
	p.handleConfiguration(now)
	p.loadProducers(now)
}

func (p *primary) loadProducers(now time.Time) {
	if p.sequencer.producers != nil {
		return
	}
	if err := p.node.replay.advance(p.node.log, math.MaxInt64); err == nil {
		p.sequencer.producers, p.node.replay = p.node.replay.table, producerReplay{}
		p.updateRefusal(now)
	} else if !errors.Is(err, wal.ErrDamaged) {
		p.node.halt(now, fmt.Errorf("rebuild the deduplication table: %w", err))
	}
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
	p.updateStandbys(now, configuration)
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

// Submit starts an append. It does not keep the request's payload.
func (n *Node) Submit(now time.Time, request *Request) {
	switch p := n.primary; {
	case p == nil:
		request.refuse(n.newNotPrimaryError())
	case int64(request.largestRecordBytes) > n.getPolicy().MaxRecordBytes:
		request.refuse(wire.NewError(wire.CodeTooLarge, "record of %d bytes exceeds max_record_bytes, which is %d",
			request.largestRecordBytes, n.getPolicy().MaxRecordBytes))
	case p.refusal == nil:
		p.sequence(now, request)
	case now.Sub(p.blockedSince) < maxDeferral:
		deferred := *request
		deferred.Payload = slices.Clone(request.Payload)
		p.deferred = append(p.deferred, deferred)
	default:
		request.refuse(p.refusal)
	}
}

// sequence gives an append its offsets, unless it is a retry or its condition
// fails.
func (p *primary) sequence(now time.Time, request *Request) {
	nextOffset := p.sequencer.getNextOffset()
	code, storedOffset, isDuplicate := p.sequencer.producers.check(&request.Append)
	switch {
	case isDuplicate:
		p.awaitSaved(request, storedOffset)
		p.resolveWaiters()
	case code == wire.CodeExpired, request.NotBefore != wire.AnyOffset && request.NotBefore > nextOffset:
		// A NotBefore beyond the log dates from before a failover with data loss.
		p.refuseWhenConfirmed(now, request, wire.NewError(wire.CodeExpired, "the producer's deduplication state has expired"))
	case code != wire.CodeOK:
		request.refuse(wire.NewError(code, "sequence %d cannot be stored: %s", request.Sequence, code))
	case request.ExpectedOffset != wire.AnyOffset && request.ExpectedOffset != nextOffset:
		p.refuseWhenConfirmed(now, request, wire.NewError(wire.CodeConflict,
			"expected offset %d, but the next offset is %d", request.ExpectedOffset, nextOffset))
	default:
		if p.sequencer.isBatchEmpty() {
			p.node.effects.RequestFlush()
		}
		p.sequencer.add(now, &record.Entry{
			Producer:        request.Producer,
			Sequence:        request.Sequence,
			UnresolvedCount: request.UnresolvedCount,
			RecordCount:     request.recordCount,
			Payload:         request.Payload,
		})
		p.awaitSaved(request, nextOffset)
		if isIdle := p.node.saved == p.sequencer.end; isIdle || p.sequencer.isBatchFull() {
			p.sealBatch(now)
		}
	}
}

// sealBatch hands the open batch to the log and to the wait set at once, so
// that all their flushes run in parallel.
func (p *primary) sealBatch(now time.Time) {
	if p.sequencer.isBatchEmpty() {
		return
	}
	if err := p.sequencer.seal(now, p.node.getPolicy().SegmentBytes); err != nil {
		p.node.halt(now, fmt.Errorf("append a batch: %w", err))
		return
	}
	p.pacer.handleSealed(now, p.sequencer.end.Position)
	p.wakeWaitSet()
}

// updateRefusal decides whether appends can be sequenced, and settles the
// deferred ones accordingly.
func (p *primary) updateRefusal(now time.Time) {
	previous := p.refusal
	p.refusal = p.findRefusal(now)
	switch {
	case p.refusal == nil && previous != nil:
		p.node.logger.Info("accepting writes", "blocked_for", now.Sub(p.blockedSince))
		deferred := p.deferred
		p.deferred = nil
		for index := range deferred {
			p.node.Submit(now, &deferred[index])
		}
	case p.refusal != nil && previous == nil:
		p.node.logger.Warn("not accepting writes", "reason", p.refusal.Message)
		p.blockedSince = now
	case p.refusal != nil && now.Sub(p.blockedSince) >= maxDeferral:
		p.refuseDeferred(p.refusal)
	}
}

func (p *primary) findRefusal(now time.Time) *wire.Error {
	if refusal := p.checkSpace(); refusal != nil {
		return refusal
	}
	return p.checkReplication(now)
}

// checkReplication returns why appends could not be saved even with free space, or nil.
func (p *primary) checkReplication(now time.Time) *wire.Error {
	if refusal := p.checkWaitSet(now); refusal != nil {
		return refusal
	}
	if p.sequencer.producers == nil {
		return wire.NewError(wire.CodeUnavailable, "the primary is repairing the end of its log from a standby")
	}
	return nil
}

func (p *primary) refuseDeferred(refusal *wire.Error) {
	for index := range p.deferred {
		p.deferred[index].refuse(refusal)
	}
	p.deferred = nil
}

func (p *primary) tick(now time.Time) {
	p.writeRate.observe(now, p.sequencer.end.Position)
	p.reviewRelays(now)
	for _, s := range p.standbys {
		s.maintainLink(now)
		s.receiveRate.observe(now, s.ack.Received.Position)
	}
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

// keepHouse does the work that can wait for housekeepingInterval.
func (p *primary) keepHouse(now time.Time) {
	p.copyStart = p.findCopyStart()
	if p.node.GetUnflushedBytes() > 0 {
		p.node.effects.RequestFlush() // Repeats one that found no space.
	}
	if change, found := p.findMaintenanceChange(now); found && p.proposal == nil {
		p.propose(change)
	}
	p.loadProducers(now)
}

// propose sends a change that is valid only at the current epoch. It returns
// nil, and sends nothing, if the witnesses would refuse it.
func (p *primary) propose(change topology.Change) *topology.Change {
	configuration := p.node.GetConfiguration()
	change.IfEpoch, change.Proposer = configuration.Epoch, p.node.getProcess()
	if _, err := topology.Apply(configuration, change); err != nil {
		p.node.logger.Error("cannot propose a change", "kind", change.Kind, "error", err)
		return nil
	}
	p.node.sendToWitnesses(&wire.Control{Propose: &change})
	return &change
}

func (p *primary) handleMessage(now time.Time, s *standby, message wire.Message) {
	if ack, ok := message.(*wire.Ack); ok && s.attached {
		s.handleAck(now, ack)
		if s.isAwaited {
			p.advanceSaved(now)
			p.scheduleShipping(now)
		}
	} else if attached, ok := message.(*wire.Attached); ok && !s.attached && attached.Process.Member == s.member.ID {
		s.handleAttached(now, attached)
		p.reviewCommitSet(now)
	} else {
		p.node.HandleClosed(now, s.link, fmt.Errorf("unexpected %T", message))
	}
}
