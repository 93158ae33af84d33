// Package producer decides what a writer sends, what it resends, and how each
// append ends: saved, refused or unknown. It is a deterministic state machine
// without sockets or clocks, shared by the Go client and the simulator.
//
// A driver calls Connect when it has a connection to the primary, sends what
// Next returns, passes results to HandleResult, calls Disconnect when it
// abandons the connection, and runs what TakeCompletions returns. After a
// retryable refusal the producer sends nothing until the outstanding results
// have arrived (IsAwaitingResume) and the driver has called Resume.
package producer

import (
	"container/list"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxPartialRequests is the number of requests in flight above which only full
// requests are sent, so that small ones cannot occupy the whole window.
const maxPartialRequests = wire.MaxUnresolvedAppends / 2

// maxStalledRequests replaces maxPartialRequests during a stall.
const maxStalledRequests = 2

// Producer is the state of one writer. It is not safe for concurrent use.
type Producer struct {
	// WriterToken goes with every append. It must not change after the first.
	WriterToken ids.WriterToken

	id           ids.ProducerID
	lastSequence ids.Sequence
	// savedOffset is the newest saved offset that the primary has shown.
	savedOffset    ids.Offset
	maxRecordBytes int
	// afterLastSaved is the condition that directly follows the last acknowledged append, if there is one.
	afterLastSaved wire.Condition
	// requests holds the uncompleted requests, oldest first.
	requests []*request
	// requestCount is the number of requests ever opened.
	requestCount uint64
	// lastUnsettledSequence is the highest sequence whose payload may be stored
	// without its callers' knowledge: its result was lost, or it is frozen.
	lastUnsettledSequence ids.Sequence
	// waiting holds a *waitingAppend for each append that awaits buffer space.
	waiting       list.List
	bufferLimit   int
	inFlightCount int
	// unansweredCount includes the transmissions of canceled requests and of
	// abandoned connections, which a primary may yet receive.
	unansweredCount int
	bufferedBytes   int
	isConnected     bool
	isPaused        bool
	isStalled       bool
	lastRefusal     error
	congestion      congestionWindow
	// stopping holds the streams to cancel once no result is outstanding.
	stopping    []stop
	completions []Completion
}

type stop struct {
	stream *Stream
	cause  error
}

// New returns a disconnected Producer that admits appends up to bufferLimit bytes.
func New(id ids.ProducerID, bufferLimit int) *Producer {
	return &Producer{id: id, bufferLimit: bufferLimit}
}

// IsIdle reports whether every append has completed.
func (p *Producer) IsIdle() bool { return len(p.requests) == 0 }

// GetBufferedBytes returns the memory that uncompleted appends occupy.
func (p *Producer) GetBufferedBytes() int { return p.bufferedBytes }

// GetInFlightCount returns the number of results that the connection owes.
func (p *Producer) GetInFlightCount() int { return p.inFlightCount }

// GetLastRefusal returns the latest retryable failure, or nil if a resolved
// request or a new connection followed it.
func (p *Producer) GetLastRefusal() error { return p.lastRefusal }

// IsAwaitingResume reports whether only Resume is needed to resend.
func (p *Producer) IsAwaitingResume() bool { return p.isPaused && p.inFlightCount == 0 }

// IsStopping reports whether a stopped stream awaits outstanding results.
func (p *Producer) IsStopping() bool { return len(p.stopping) > 0 }

// Resume lets Next resend from the oldest unresolved request.
func (p *Producer) Resume() { p.isPaused = false }

// ReportStall says that the primary has long been silent. Until the next result,
// from any primary, new appends gather in one request instead of many small ones,
// all of which a successor would have to take before the oldest of other writers.
func (p *Producer) ReportStall() { p.isStalled = true }

// Connect starts sending on a new connection, from the oldest unresolved
// request. The arguments come from the primary's wire.Location.
func (p *Producer) Connect(savedOffset ids.Offset, maxRecordBytes int64) {
	p.Disconnect()
	p.isConnected, p.savedOffset, p.maxRecordBytes, p.lastRefusal = true, savedOffset, int(maxRecordBytes), nil
	p.admitWaiting()
}

// Disconnect abandons the connection. The driver must pass no more of its
// results to HandleResult.
func (p *Producer) Disconnect() {
	for _, request := range p.requests {
		p.abandonTransmission(request)
	}
	p.isConnected, p.isPaused = false, false
	p.completeRequests()
}

// abandonTransmission stops expecting a result for request, if one is owed.
func (p *Producer) abandonTransmission(request *request) {
	if request.isInFlight {
		request.isInFlight, request.mayBeStored = false, true
		p.inFlightCount--
		p.lastUnsettledSequence = max(p.lastUnsettledSequence, request.sequence)
	}
}

// Close fails every uncompleted append with cause, and disconnects for good. If
// isReleasable, the driver should send release before it closes the connection.
func (p *Producer) Close(cause error) (release wire.CloseProducer, isReleasable bool) {
	isReleasable = p.isConnected && p.lastSequence > 0 && p.unansweredCount == 0
	p.Cancel(nil, cause)
	p.Disconnect()
	return wire.CloseProducer{Producer: p.id}, isReleasable
}

// HasNext reports whether Next would return a request.
func (p *Producer) HasNext() bool { return p.findSendable() != nil }

// Next returns the next request to transmit, and counts it as transmitted. The
// payload is valid until the next call of any other method, or for good if it
// is longer than MaxSharedBytes.
func (p *Producer) Next() (wire.Append, bool) {
	next := p.findSendable()
	if next == nil {
		return wire.Append{}, false
	}
	if next.sequence == 0 {
		p.lastSequence++
		next.sequence = p.lastSequence
	}
	if next.hasWithdrawnCall {
		p.bufferedBytes -= next.getBufferedBytes()
		next.removeWithdrawnCalls()
		p.bufferedBytes += next.getBufferedBytes()
	}
	if !next.mayBeStored {
		next.notBefore = p.savedOffset
	}
	next.isClosed, next.isInFlight = true, true
	p.inFlightCount++
	p.unansweredCount++
	message := wire.Append{
		Producer:        p.id,
		Sequence:        next.sequence,
		UnresolvedCount: int(next.sequence - p.requests[0].sequence),
		NotBefore:       next.notBefore,
		WriterToken:     p.WriterToken,
		Checksum:        next.checksum,
		Payload:         next.payload,
	}
	// A bare offset that directly follows an own append identifies that record, even once the primary has forgotten the producer.
	// The stream's comes first: after an override, another stream may have appended a new record at that offset.
	switch {
	case next.followsOwnerCursor():
		message.SetCondition(next.owner.afterLastSaved)
	case next.condition == wire.RequireOffset(p.afterLastSaved.ExpectedOffset):
		message.SetCondition(p.afterLastSaved)
	default:
		message.SetCondition(next.condition)
	}
	next.hasSentTerm = message.PreviousTerm != 0
	return message, true
}

func (p *Producer) findSendable() *request {
	if !p.isConnected || p.isPaused || p.congestion.isFull(p.inFlightCount) {
		return nil
	}
	for index, request := range p.requests {
		if request.isInFlight || request.isResolved {
			continue
		}
		if request.sequence == 0 && index > 0 && !p.canExtendWindow(request, p.requests[:index]) {
			return nil
		}
		return request
	}
	return nil
}

// canExtendWindow reports whether next may get a sequence after those of window.
func (p *Producer) canExtendWindow(next *request, window []*request) bool {
	hasRoomForPartial := p.inFlightCount < maxStalledRequests || !p.isStalled && p.inFlightCount < maxPartialRequests
	if p.lastSequence+1-window[0].sequence >= wire.MaxUnresolvedAppends || !next.isClosed && !hasRoomForPartial {
		return false
	}
	// A failure of an ordered request can take the window with it (see
	// abandonWindow), so no other stream follows one that is likely to fail.
	return !slices.ContainsFunc(window, func(earlier *request) bool {
		return earlier.isExclusive && earlier.isOrdered && earlier.owner != next.owner
	})
}

// HandleResult applies a result from the current connection.
func (p *Producer) HandleResult(result wire.AppendResult) {
	p.unansweredCount--
	index := slices.IndexFunc(p.requests, func(request *request) bool { return request.sequence == result.Sequence })
	if index < 0 || !p.requests[index].isInFlight {
		return // Every call of the request was canceled.
	}
	answered := p.requests[index]
	answered.isInFlight = false
	p.inFlightCount--
	p.isStalled = false
	if !p.isPaused {
		p.congestion.observeResult(result.Code, p.inFlightCount+1)
	}

	isRetryable := false
	switch result.Code { //nolint:exhaustive // Every other code is final.
	case wire.CodeOK:
		p.afterLastSaved = wire.Condition{ExpectedOffset: result.Offset + ids.Offset(answered.recordCount), PreviousTerm: result.Term}
		p.savedOffset = max(p.savedOffset, p.afterLastSaved.ExpectedOffset)
		if answered.isOrdered && answered.owner != nil && answered.condition != wire.NoCondition() {
			answered.owner.afterLastSaved = p.afterLastSaved
		}
	case wire.CodeDiverged:
		// A new primary may not know who appended the predecessor, whose acknowledgement has supplied its term since.
		isRetryable = !answered.hasSentTerm && answered.followsOwnerCursor()
		p.afterLastSaved = wire.Condition{}
	case wire.CodeDeposed:
		answered.mayBeStored, isRetryable = true, true
		p.lastUnsettledSequence = max(p.lastUnsettledSequence, answered.sequence)
	case wire.CodeNotPrimary, wire.CodeUnavailable, wire.CodeOverloaded, wire.CodeDiskFull, wire.CodeRemoved, wire.CodeOutOfOrder,
		wire.CodeNoReplica:
		isRetryable = true
	case wire.CodeExpired:
		p.savedOffset = result.Offset // It is lower after an override that has appointed the same process again.
		isRetryable = !answered.mayBeStored
	case wire.CodeConflict:
		answered.mayBeStored = answered.mayBeStored && result.Offset <= answered.condition.ExpectedOffset
	case wire.CodeWriterFenced:
		// No transmission is stored, and the token stays invalid. One without a token could still arrive after the fence is lifted.
		answered.mayBeStored = answered.mayBeStored && p.WriterToken.IsZero()
	}
	if !isRetryable {
		answered.isResolved, answered.result, p.lastRefusal = true, result, nil
	} else if result.Code != wire.CodeOutOfOrder {
		p.lastRefusal = newResultError(result)
	}
	p.isPaused = p.isPaused || result.Code != wire.CodeOK
	p.completeRequests()
}

// completeRequests completes resolved requests in order. A failure waits for
// the outstanding results, which prove that the requests behind it were refused.
func (p *Producer) completeRequests() {
	for !p.IsIdle() && p.requests[0].isResolved && (p.requests[0].result.Code == wire.CodeOK || p.inFlightCount == 0) {
		oldest := p.requests[0]
		if oldest.result.Code == wire.CodeTooLarge && p.isolateOversizedCall() {
			break
		}
		cause := oldest.getCause()
		failed := p.completeCalls(oldest, nil, nil, nil)
		p.requests = slices.Delete(p.requests, 0, 1)
		if cause != nil && oldest.isOrdered && oldest.sequence < p.lastUnsettledSequence {
			p.abandonWindow(cause, failed)
		}
		p.bufferedBytes -= oldest.getBufferedBytes()
		oldest.recycle()
		for _, stream := range failed {
			p.cancelCalls(stream, cause)
		}
		if cause != nil {
			p.dropRequests()
		}
	}
	if p.inFlightCount == 0 && len(p.stopping) > 0 {
		stopping := p.stopping
		p.stopping = nil
		for _, due := range stopping {
			p.Cancel(due.stream, due.cause)
		}
	}
	p.admitWaiting()
}

// completeCalls completes the request's calls of one stream, or of all if stream
// is nil: with the request's result if it has one, else with cause. It adds to
// failed the ordered streams that have their first failure, and returns it.
func (p *Producer) completeCalls(request *request, stream *Stream, cause error, failed []*Stream) []*Stream {
	if request.isResolved {
		cause = request.getCause()
	}
	var err error
	offset := request.result.Offset
	for index := range request.calls {
		call := &request.calls[index]
		if call.stream != nil && (stream == nil || call.stream == stream) {
			completion := Completion{call.done, Outcome{Offset: offset, EndOffset: offset + ids.Offset(call.recordCount), Term: request.result.Term}}
			if cause != nil {
				mayBeStored := request.mayBeStored || request.isInFlight || stream != nil && request.isFrozenFor(stream)
				if err == nil {
					err = classify(cause, mayBeStored)
				}
				completion.Outcome = Outcome{Err: err}
				if request.isResolved && request.result.Code == wire.CodeTooLarge && len(request.calls) > 1 && call.payloadBytes <= p.maxRecordBytes {
					completion.Err = classify(errOtherAppend, mayBeStored)
				}
				call.isWithdrawn = !mayBeStored && !request.isResolved
				request.hasWithdrawnCall = request.hasWithdrawnCall || call.isWithdrawn
				if call.stream.Ordered && call.stream.failure == nil {
					failed = append(failed, call.stream)
				}
			}
			p.completions = call.stream.complete(append(p.completions, completion), completion.Err)
			call.stream, call.done = nil, nil
			request.pendingCount--
		}
		offset += ids.Offset(call.recordCount)
	}
	return failed
}

// Flush queues done as a completion once stream has no uncompleted append.
func (p *Producer) Flush(stream *Stream, done Callback) {
	stream.flushes = append(stream.flushes, Completion{Done: done})
	p.completions = stream.takeFlushes(p.completions)
}

// TakeCompletions returns the pending completions in order. The producer
// reuses the memory of spare, which may be nil.
func (p *Producer) TakeCompletions(spare []Completion) []Completion {
	completions := p.completions
	p.completions = spare[:0]
	return completions
}

// HasCompletions reports whether TakeCompletions would return any.
func (p *Producer) HasCompletions() bool { return len(p.completions) > 0 }
