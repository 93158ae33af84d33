package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/consumers"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// This file serves the requests of named consumers. No quota or overload delays them, since the release of log depends on them.

// maxConsumerWaiters bounds the requests that wait for the log to be saved.
const maxConsumerWaiters = 2 * consumers.MaxCount

// The first segment cannot end without a record. Until then, a log may have maxEmptyLogBytes, and bytesPerConsumer for each consumer.
const (
	maxEmptyLogBytes = 1 << 20
	bytesPerConsumer = 1 << 10
)

// ErrEnablingConsumers refuses the creation of a log's first consumer, until topology.KindEnableConsumers has committed.
var ErrEnablingConsumers = wire.NewError(wire.CodeUnavailable, "the log's first consumer waits for a majority of the witnesses")

// ConsumerOperation is the kind of a ConsumerRequest.
type ConsumerOperation uint8

// The values of ConsumerOperation.
const (
	ConsumerList ConsumerOperation = iota
	ConsumerCreate
	ConsumerResume
	ConsumerCommit
	ConsumerDelete
)

// ConsumerRequest has valid names and cursors of this log, and its sender has the right for Operation.
type ConsumerRequest struct {
	Operation ConsumerOperation
	Name      string
	// Certificate names the sender. Unless IsAdmin, it must be the owner to resume or commit.
	Certificate string
	IsAdmin     bool
	// ForeignRefusal, if set, answers a reset or a deletion of a consumer that another certificate owns.
	ForeignRefusal *wire.Error
	// Revision, if set, is the condition of a creation, a reset or a deletion.
	Revision *wire.ConsumerRevision
	Settings wire.ConsumerSettings
	Commit   wire.ConsumerCommit
}

// ConsumerResult answers a ConsumerRequest, unless Refusal is set. List is in no order.
type ConsumerResult struct {
	wire.ConsumerReply
	List    []wire.ConsumerStatus
	Refusal *wire.Error
	// Revision is the current one.
	Revision wire.ConsumerRevision
}

type consumerState struct {
	// consumerWaiters are in order of arrival.
	consumerWaiters []consumerWaiter
	// isEnablingConsumers is true once a creation has met ErrEnablingConsumers.
	isEnablingConsumers bool
	// isRestoringHolds is true while a creation waits for topology.KindRestoreConsumerHolds.
	isRestoringHolds bool
	deletions        consumerDeletions
}

// consumerWaiter is a result that depends on the log before end.
type consumerWaiter struct {
	end ids.Position
	// previousHold is the hold that the request has replaced. It lasts until the request is saved, since a failover may undo that.
	previousHold ids.Offset
	done         func(*wire.Error)
}

// SubmitConsumerRequest calls done exactly once, in this event or a later one, with a linearizable result. done must not block or use n.
func (n *Node) SubmitConsumerRequest(now time.Time, request *ConsumerRequest, done func(ConsumerResult)) {
	p := n.primary
	if p == nil {
		done(ConsumerResult{Refusal: n.newNotPrimaryError()})
		return
	}
	n.Wake(now)
	if refusal := p.checkConsumerService(request); refusal != nil {
		done(ConsumerResult{Refusal: refusal})
		return
	}
	previous, isFound := p.sequencer.producers.Consumers.Find(request.Name)
	waiter := consumerWaiter{previousHold: ids.UnboundedOffset}
	next, result := p.decideConsumerRequest(now, request, previous, isFound)
	if result.IsChanged {
		if next.IsDeleted {
			p.deletions.add(next.Name, p.getNextEntryPosition())
		}
		if p.sequencer.addConsumer(next); isFound {
			waiter.previousHold = consumers.GetHold(&previous, n.GetConfiguration())
		}
	}
	// A saved entry proves the term. Any other result also needs a barrier, or a deposed primary could give it.
	pendingCount := 1
	waiter.end, waiter.done = p.sequencer.getConsumersEnd(), func(failure *wire.Error) {
		if failure != nil {
			result = ConsumerResult{Refusal: failure}
		}
		if pendingCount--; pendingCount == 0 {
			result.Revision = wire.ConsumerRevision{Term: p.term, Position: n.saved.Position}
			done(result)
		}
	}
	if p.consumerWaiters = append(p.consumerWaiters, waiter); !result.IsChanged {
		pendingCount++
		p.resolveConsumerWaiters()
		p.addBarrier(now, 0, waiter.done)
	} else if p.sequencer.isBatchFull(n.getPolicy().SegmentBytes) {
		p.flushConsumerEntries(now)
	}
}

// checkConsumerService returns why the primary cannot decide request now, or nil.
func (p *primary) checkConsumerService(request *ConsumerRequest) *wire.Error {
	configuration := p.node.GetConfiguration()
	isQuery := request.Operation == ConsumerList || request.Operation == ConsumerResume
	switch {
	case cmp.Or(p.kindGuard.GetPendingKind(), configuration.LogKind) == topology.LogKindPostgres && !isQuery && request.Operation != ConsumerDelete:
		return wire.NewError(wire.CodeWrongKind, "a log of PostgreSQL's WAL has no consumers; its backups and recovery_window decide what is kept")
	case !p.hasSavedConsumers():
		return cmp.Or(p.refusal, wire.NewError(wire.CodeUnavailable, "the start of term %d is not saved yet", p.term))
	case p.refusal != nil && !isQuery:
		return p.refusal
	case len(p.consumerWaiters) >= maxConsumerWaiters:
		return wire.NewError(wire.CodeOverloaded, "%d requests of consumers wait for the log, which is the limit", maxConsumerWaiters)
	case request.Operation == ConsumerCreate && !configuration.HasConsumers:
		p.isEnablingConsumers, p.hasMaintenanceChange = true, true
		return ErrEnablingConsumers
	}
	return nil
}

// hasSavedConsumers reports whether the consumers that the term has inherited are known, and saved.
func (p *primary) hasSavedConsumers() bool { return p.sequencer.producers != nil && p.isSavedKnown() }

// decideConsumerRequest returns the state to log, if the result has IsChanged.
func (p *primary) decideConsumerRequest(now time.Time, request *ConsumerRequest, current record.Consumer, isFound bool) (next record.Consumer, result ConsumerResult) {
	switch next = current; {
	case request.Operation == ConsumerList:
		result.List = p.listConsumers(now)
		return next, result
	case request.ForeignRefusal != nil && isFound && current.Owner != request.Certificate &&
		(request.Operation == ConsumerDelete || request.Settings.Reset):
		result.Refusal = request.ForeignRefusal
	case request.Operation == ConsumerDelete:
		if isFound {
			result.IsChanged, result.Refusal = p.checkRevision(request, &current)
		}
		return record.Consumer{Name: request.Name, IsDeleted: true}, result
	case request.Operation == ConsumerCreate && isFound && !request.Settings.Reset:
	case request.Operation == ConsumerCreate:
		next, result.Refusal = p.createConsumer(now, request, current, isFound)
		result.IsChanged = true
	case !isFound:
		result.Refusal = wire.NewError(wire.CodeUnknownConsumer, "the log has no consumer %q; create it with `epochlog consumer create %[1]s`", request.Name)
	default:
		result.Refusal = p.checkConsumerUse(request, &current)
		if end := request.Commit.Cursor.Offset + 1; result.Refusal == nil && request.Operation == ConsumerCommit && end > current.NextOffset {
			hadHold := consumers.GetHold(&current, p.node.GetConfiguration()) != ids.UnboundedOffset
			next.NextOffset, next.IsHoldDropped, result.IsChanged = end, !hadHold && end < p.findFirstHoldable(now), true
		}
	}
	if result.Refusal != nil {
		return next, ConsumerResult{Refusal: result.Refusal}
	}
	if result.IsChanged {
		next.Term = p.term
	}
	result.Consumer = p.newConsumerDescriber(now).describe(&next)
	return next, result
}

// createConsumer returns the state of a new consumer, which replaces current if isFound.
func (p *primary) createConsumer(now time.Time, request *ConsumerRequest, current record.Consumer, isFound bool) (next record.Consumer, refusal *wire.Error) {
	var replaced *record.Consumer
	if isFound {
		replaced = &current
	} else if len(p.sequencer.producers.Consumers.List()) >= consumers.MaxCount {
		return next, wire.NewError(wire.CodeTooLarge, "the log has %d consumers, which is the limit; delete one first", consumers.MaxCount)
	}
	if limit := maxEmptyLogBytes + bytesPerConsumer*len(p.sequencer.producers.Consumers.List()); p.sequencer.getNextOffset() == 0 && p.getNextEntryPosition() > ids.Position(limit) {
		return next, wire.NewError(wire.CodeTooLarge, "the log has over %d bytes of changes of consumers, which nothing releases before its first record; append a record first", limit)
	}
	if _, refusal = p.checkRevision(request, replaced); refusal != nil {
		return next, refusal
	}
	next = record.Consumer{Name: request.Name, Owner: cmp.Or(request.Settings.Owner, current.Owner, request.Certificate), ID: uint64(p.getNextEntryPosition())}
	next.NextOffset, next.IsHoldDropped, refusal = p.findConsumerStart(now, &request.Settings, replaced)
	return next, refusal
}

// getNextEntryPosition returns a position that is not below the saved one, and that precedes the end of the next entry.
func (p *primary) getNextEntryPosition() ids.Position {
	return p.sequencer.end.Position + ids.Position(len(p.sequencer.open))
}

// checkConsumerUse returns why request may not resume or commit for consumer, or nil.
func (p *primary) checkConsumerUse(request *ConsumerRequest, consumer *record.Consumer) *wire.Error {
	switch configuration := p.node.GetConfiguration(); {
	case !request.IsAdmin && request.Certificate != consumer.Owner:
		return wire.NewError(wire.CodeForbidden, "consumer %s belongs to certificate %s, not to %s; `epochlog consumer create %[1]s --reset --owner %[3]s` changes that",
			consumer.Name, consumer.Owner, request.Certificate)
	case consumers.GetState(consumer, configuration) == wire.ConsumerDiverged:
		return wire.NewError(wire.CodeDiverged, "the log has diverged since consumer %s last committed: an override may have given up records "+
			"that it has read, from offset %d on; repair what it has applied, and run `epochlog consumer create %[1]s --reset --from OFFSET`", consumer.Name, consumer.NextOffset)
	case request.Operation == ConsumerResume:
		return nil
	case request.Commit.ID != consumer.ID:
		return wire.NewError(wire.CodeUnknownConsumer, "consumer %s has ID %d, not %d: it was reset, or deleted and created again; resume it again",
			consumer.Name, consumer.ID, request.Commit.ID)
	default:
		return p.checkSavedCursor(request.Commit.Cursor)
	}
}

// checkSavedCursor refuses a cursor that identifies no saved record of this log.
func (p *primary) checkSavedCursor(cursor wire.Cursor) *wire.Error {
	switch configuration := p.node.GetConfiguration(); {
	case cursor.Cluster != "" && !configuration.SharesLog(cursor.Cluster, cursor.Offset+1):
		return wire.NewError(wire.CodeDiverged, "cursor %s is from another cluster, and cluster %s did not inherit that record", cursor, configuration.Cluster)
	case cursor.Offset >= p.node.saved.Offset && cursor.Term >= p.term:
		return wire.NewError(wire.CodeOutOfRange, "cursor %s is beyond the saved offset, which is %d", cursor, p.node.saved.Offset)
	case cursor.Offset >= p.node.saved.Offset || cursor.Term != p.findTerm(cursor.Offset):
		return wire.NewError(wire.CodeDiverged, "the log has no record of term %d at offset %d: a failover with data loss replaced it", cursor.Term, cursor.Offset)
	}
	return nil
}

// flushConsumerEntries runs at each tick. Until then the entries wait for the batch of an append, and cost no flush of their own.
func (p *primary) flushConsumerEntries(now time.Time) {
	if p.sequencer.hasConsumerEntries {
		p.node.requestFlush()
		p.sealOpenBatch(now)
	}
}

// resolveConsumerWaiters compares positions, because the entries of consumers take no offset.
func (p *primary) resolveConsumerWaiters() {
	count := 0
	for ; count < len(p.consumerWaiters) && p.consumerWaiters[count].end <= p.node.saved.Position; count++ {
		p.consumerWaiters[count].done(nil)
	}
	p.consumerWaiters = slices.Delete(p.consumerWaiters, 0, count)
}

func (p *primary) abandonConsumerWaiters() {
	for _, waiter := range p.consumerWaiters {
		waiter.done(wire.NewError(wire.CodeDeposed, "the primary lost its term before the request was saved"))
	}
	p.consumerWaiters = nil
}
