package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Writer receives the results of its appends.
type Writer interface {
	// Resolve is called exactly once for each submitted Request, with the size
	// of its payload. It must not block or call back into the Node.
	Resolve(result wire.AppendResult, payloadBytes int)
}

// Request is an append whose checksum and encoding have been validated.
type Request struct {
	wire.Append
	// LogKind is the kind of log that the writer declared, if any.
	LogKind            topology.LogKind
	writer             Writer
	recordCount        int
	largestRecordBytes int
}

// NewRequest validates an append. It needs no Node, so that the cost of
// walking the payload is paid in parallel, by the connections.
func NewRequest(message wire.Append, writer Writer) (Request, *wire.Error) {
	if refusal := wire.CheckLog(message.Log); refusal != nil {
		return Request{}, refusal
	}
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
	return Request{Append: message, writer: writer, recordCount: recordCount, largestRecordBytes: largestRecordBytes}, nil
}

// NewPayloadSizeError is the refusal of an append above record.MaxPayloadBytes.
func NewPayloadSizeError(payloadBytes int) *wire.Error {
	return wire.NewError(wire.CodeTooLarge, "append of %d bytes exceeds the limit of %d bytes for one atomic append",
		payloadBytes, record.MaxPayloadBytes)
}

func (r *Request) refuse(refusal *wire.Error) {
	r.writer.Resolve(r.NewResult(refusal.Code, refusal.Message), len(r.Payload))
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
		p.sequenceAppend(now, request)
	case now.Sub(p.blockedSince) < maxDeferral:
		deferred := *request
		deferred.Payload = slices.Clone(request.Payload)
		p.deferred = append(p.deferred, deferred)
	default:
		request.refuse(p.refusal)
	}
}

// EndSubmissions reports that no further append is waiting. If the open batch is
// worth a message, it is shipped now, and the standbys' flushes need not wait for
// the end of the local one.
func (n *Node) EndSubmissions(now time.Time) {
	if n.primary != nil && len(n.primary.sequencer.open) > earlyBatchBytes {
		n.primary.sealBatch(now)
	}
}

// sequenceAppend gives an append its offsets, unless it is a retry or its condition
// fails.
func (p *primary) sequenceAppend(now time.Time, request *Request) {
	nextOffset := p.sequencer.getNextOffset()
	code, storedOffset, isDuplicate := p.sequencer.producers.classifyAppend(&request.Append)
	switch kindRefusal := p.checkWriterKind(request); {
	case isDuplicate:
		p.awaitSaved(request, storedOffset)
		p.resolveWaiters()
	case code == wire.CodeExpired, request.NotBefore != wire.AnyOffset && request.NotBefore > nextOffset:
		// A NotBefore beyond the log dates from before a failover with data loss.
		p.refuseWhenConfirmed(now, request, wire.NewError(wire.CodeExpired, "the producer's deduplication state has expired"))
	case code != wire.CodeOK:
		request.refuse(wire.NewError(code, "sequence %d cannot be stored: %s", request.Sequence, code))
	case kindRefusal != nil:
		request.refuse(kindRefusal)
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
		}, request.Checksum)
		p.awaitSaved(request, nextOffset)
		if p.sequencer.isBatchFull() {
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
