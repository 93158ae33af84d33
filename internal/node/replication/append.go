package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/admission"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Request is an append whose checksum and encoding have been validated.
type Request struct {
	wire.Append
	// LogKind is the kind of log that the writer declared, if any.
	LogKind topology.LogKind
	// RefuseFenceChange is set for a writer of WAL that lacks topology.RightFence. It audits and returns the refusal, without blocking.
	RefuseFenceChange func() *wire.Error
	// MayKeepPayload lets Submit take the payload's memory instead of copying it.
	MayKeepPayload bool
	// HasFlowControl marks a writer that bounds its unanswered appends and cannot retry one. Limits and overload only delay it.
	HasFlowControl     bool
	caller             Caller
	recordCount        int
	largestRecordBytes int
}

// NewRequest validates an append. It needs no Node, so that the cost of
// walking the payload is paid in parallel, by the connections.
func NewRequest(message wire.Append, caller Caller) (Request, *wire.Error) {
	checksum := message.Payload.ComputeChecksum()
	recordCount, largestRecordBytes, err := message.Payload.Measure()
	switch {
	case len(message.Payload) > record.MaxPayloadBytes:
		return Request{}, NewPayloadSizeError(len(message.Payload))
	case checksum != message.Checksum:
		return Request{}, wire.NewError(wire.CodeChecksumMismatch, "the payload of %d bytes has CRC32C %08x, but its writer computed %08x",
			len(message.Payload), checksum, message.Checksum)
	case err != nil:
		return Request{}, wire.NewError(wire.CodeMalformed, "malformed append: %v", err)
	case recordCount == 0:
		return Request{}, wire.NewError(wire.CodeMalformed, "an append needs at least one record")
	case message.UnresolvedCount >= wire.MaxUnresolvedAppends:
		return Request{}, wire.NewError(wire.CodeMalformed, "append has %d unresolved predecessors, the limit is %d",
			message.UnresolvedCount, wire.MaxUnresolvedAppends-1)
	}
	return Request{Append: message, caller: caller, recordCount: recordCount, largestRecordBytes: largestRecordBytes}, nil
}

// retainPayload returns a copy of the request that stays valid after Submit has returned.
func (r *Request) retainPayload() Request {
	retained := *r
	if !r.MayKeepPayload {
		retained.Payload, retained.MayKeepPayload = slices.Clone(r.Payload), true
	}
	return retained
}

// NewPayloadSizeError is the refusal of an append above record.MaxPayloadBytes.
func NewPayloadSizeError(payloadBytes int) *wire.Error {
	return wire.NewError(wire.CodeTooLarge, "append of %d bytes exceeds the limit of %d bytes for one atomic append",
		payloadBytes, record.MaxPayloadBytes)
}

func (n *Node) refuseAppend(request *Request, refusal *wire.Error) {
	n.resolveAppend(request.caller, request.NewResult(refusal.Code, refusal.Message), len(request.Payload))
}

// Submit starts an append, which gets exactly one Result. Unless isPayloadKept, the caller may reuse the payload.
func (n *Node) Submit(now time.Time, request *Request) (isPayloadKept bool) {
	if n.primary != nil {
		n.Wake(now)
	}
	switch p := n.primary; {
	case p == nil:
		n.refuseAppend(request, n.newNotPrimaryError())
	case int64(request.largestRecordBytes) > n.getPolicy().MaxRecordBytes && !p.mayBeDuplicate(request):
		n.refuseOversizedAppend(request)
	case p.maySequence:
		isPayloadKept = p.admitAppend(now, request)
	case now.Sub(p.blockedSince) < maxDeferral:
		p.deferred, isPayloadKept = append(p.deferred, request.retainPayload()), request.MayKeepPayload
	default:
		n.refuseAppend(request, p.refusal)
	}
	return isPayloadKept
}

func (n *Node) refuseOversizedAppend(request *Request) {
	n.refuseAppend(request, wire.NewError(wire.CodeTooLarge, "record of %d bytes exceeds max_record_bytes, which is %d",
		request.largestRecordBytes, n.getPolicy().MaxRecordBytes))
}

// mayBeDuplicate reports whether request may be stored already, perhaps under a higher max_record_bytes.
func (p *primary) mayBeDuplicate(request *Request) bool {
	if p.sequencer.producers == nil {
		return true
	}
	_, _, isDuplicate := p.sequencer.producers.ClassifyAppend(&request.Append)
	return isDuplicate
}

// sequenceAppend gives an append its offsets, unless it is a retry or its condition
// fails.
func (p *primary) sequenceAppend(now time.Time, request *Request) {
	nextOffset := p.sequencer.getNextOffset()
	code, storedOffset, isDuplicate := p.sequencer.producers.ClassifyAppend(&request.Append)
	switch kindRefusal := p.kindGuard.CheckWriter(p.node.GetConfiguration().LogKind, request.LogKind, p.mayBecomeWAL); {
	case isDuplicate && (request.ExpectedOffset == wire.AnyOffset || request.ExpectedOffset == storedOffset):
		p.awaitSaved(request, storedOffset, admission.Ticket{})
		p.resolveWaiters(now)
		if p.overload.IsOverloaded(now) && storedOffset < p.node.saved.Offset { // An append is saved as a whole.
			p.resolveSavedRetries(request.Producer, storedOffset)
		}
	case isDuplicate, code == wire.CodeChecksumMismatch:
		p.node.refuseAppend(request, wire.NewError(wire.CodeChecksumMismatch,
			"sequence %d of this producer belongs to the append at offset %d, whose records or expected offset differ; a new append needs a higher sequence",
			request.Sequence, storedOffset))
	case code == wire.CodeExpired, request.NotBefore != wire.AnyOffset && request.NotBefore > nextOffset:
		// A NotBefore beyond the log dates from before a failover with data loss.
		p.refuseWhenConfirmed(now, request, wire.NewError(wire.CodeExpired, "the producer's deduplication state has expired"))
	case code != wire.CodeOK:
		p.node.refuseAppend(request, wire.NewError(code, "sequence %d cannot be stored: %s", request.Sequence, code))
	case int64(request.largestRecordBytes) > p.node.getPolicy().MaxRecordBytes:
		p.node.refuseOversizedAppend(request)
	case kindRefusal != nil:
		p.node.refuseAppend(request, kindRefusal)
	default:
		refusal := p.checkWriterToken(request)
		if refusal == nil {
			refusal = p.checkCondition(request)
		}
		if refusal == nil && request.RefuseFenceChange != nil {
			refusal = p.checkKeptFence(request)
		}
		if refusal != nil {
			p.refuseWhenConfirmed(now, request, refusal)
			return
		}
		if refusal := p.checkMaxBytes(now); refusal != nil && !isExemptFromQuotas(request) {
			p.node.refuseAppend(request, refusal)
			return
		}
		p.limiter.charge(len(request.Payload))
		if request.LogKind == topology.LogKindPostgres {
			p.walTail.tail = p.walTail.tail.AddPayload(request.Payload)
		}
		if p.sequencer.isBatchEmpty() {
			p.node.requestFlush()
		}
		p.sequencer.add(now, &record.Entry{
			Producer:        request.Producer,
			Sequence:        request.Sequence,
			UnresolvedCount: request.UnresolvedCount,
			RecordCount:     request.recordCount,
			Payload:         request.Payload,
		}, request.Checksum)
		p.awaitSaved(request, nextOffset, p.window.Add(now, len(request.Payload)))
		// PostgreSQL has grouped its commits already, so WAL does not wait for the local flush in progress.
		if p.sequencer.isBatchFull(p.node.getPolicy().SegmentBytes) || request.LogKind == topology.LogKindPostgres {
			p.sealBatch(now)
		}
	}
}

// sealBatch hands the open batch to the log and to the wait set at once, so
// that all their flushes run in parallel.
func (p *primary) sealBatch(now time.Time) {
	if !p.sequencer.isBatchEmpty() {
		p.sealOpenBatch(now)
	}
}

func (p *primary) sealOpenBatch(now time.Time) {
	if err := p.sequencer.seal(now, p.node.getPolicy().SegmentBytes); err != nil {
		p.node.halt(now, fmt.Errorf("append a batch: %w", err))
		return
	}
	p.sealedAt = now
	p.selector.RecordBatch(now, p.sequencer.end.Position)
	p.wakeWaitSet()
}
