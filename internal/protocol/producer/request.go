package producer

import (
	"slices"
	"sync"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// MaxSharedBytes bounds a request that holds several appends. A full window
	// of them is what the primary reads ahead on one connection.
	MaxSharedBytes = 256 << 10
	// callOverheadBytes is the memory of a call, so that empty records count
	// against a buffer limit too.
	callOverheadBytes = 48
)

// call is one submitted append inside a request.
type call struct {
	stream       *Stream // Nil once the call has completed.
	done         Callback
	recordCount  int
	payloadBytes int
	// isWithdrawn is true if the call was refused and must leave the payload.
	isWithdrawn bool
}

// request is one sequence number and the calls that share it. Its payload may
// change only while no transmission of it can be stored.
type request struct {
	number    uint64
	sequence  ids.Sequence // Zero until the first transmission.
	condition wire.Condition
	notBefore ids.Offset
	payload   record.Payload
	// checksum is that of payload, computed from the callers' memory and not from the copy.
	checksum    record.Checksum
	calls       []call
	recordCount int
	// pendingCount is the number of calls that have not completed.
	pendingCount int
	// owner is the stream of every call, or nil if there are several streams.
	owner *Stream
	// isOrdered is true if a call of an ordered stream has joined.
	isOrdered bool
	// isExclusive is true if the request can fail for a reason of its own: it is
	// conditional, or seems to exceed the record limit.
	isExclusive bool
	// isFrozen is true if the payload keeps canceled calls of an ordered stream.
	isFrozen         bool
	hasWithdrawnCall bool
	// hasSentTerm is true if the latest transmission's condition named the previous record's term.
	hasSentTerm bool
	// isClosed is true if no further call may join.
	isClosed bool
	// isInFlight is true while the current connection owes a result.
	isInFlight bool
	// mayBeStored is true once a transmission ended without a refusal.
	mayBeStored bool
	// isResolved is true once result is final.
	isResolved bool
	result     wire.AppendResult
}

// requestPool keeps payload buffers out of idle producers.
var requestPool = sync.Pool{New: func() any { return new(request) }}

func (r *request) recycle() {
	if len(r.payload) > MaxSharedBytes {
		return
	}
	clear(r.calls)
	*r = request{payload: r.payload[:0], calls: r.calls[:0]}
	requestPool.Put(r)
}

func (r *request) getBufferedBytes() int { return len(r.payload) + len(r.calls)*callOverheadBytes }

func (r *request) isFrozenFor(stream *Stream) bool { return r.number <= stream.lastFrozenRequest }

// followsOwnerCursor reports whether the condition is a bare offset that directly follows an acknowledged record of the same stream.
func (r *request) followsOwnerCursor() bool {
	return r.owner != nil && r.owner.afterLastSaved.PreviousTerm != 0 &&
		r.condition == wire.RequireOffset(r.owner.afterLastSaved.ExpectedOffset)
}

// canCoalesce reports whether an append may join the request. Appends share
// the request's outcome, so they must be able to fail only together.
func (r *request) canCoalesce(stream *Stream, condition wire.Condition, size appendSize) bool {
	if r.isClosed || r.getBufferedBytes()+size.payloadBytes > MaxSharedBytes {
		return false
	}
	if r.condition == wire.NoCondition() || condition == wire.NoCondition() {
		return r.condition == condition
	}
	return stream == r.owner && stream.Ordered && condition == wire.RequireOffset(r.condition.ExpectedOffset+ids.Offset(r.recordCount))
}

func (r *request) addCall(stream *Stream, done Callback, records [][]byte, size appendSize) {
	r.payload = slices.Grow(r.payload, size.payloadBytes)
	for _, data := range records {
		start := len(r.payload)
		r.payload = r.payload.AppendRecord(data)
		r.checksum = r.checksum.Extend(r.payload[start : len(r.payload)-len(data)]).Extend(data)
	}
	if r.owner != stream {
		r.owner = nil
	}
	r.isOrdered = r.isOrdered || stream.Ordered
	r.recordCount += len(records)
	r.pendingCount++
	r.calls = append(r.calls, call{stream: stream, done: done, recordCount: len(records), payloadBytes: size.payloadBytes})
}

// removeWithdrawnCalls takes the records of withdrawn calls out of the payload.
func (r *request) removeWithdrawnCalls() {
	// A damaged payload must not get a valid checksum, so the difference carries over.
	damage := r.checksum ^ r.payload.ComputeChecksum()
	payload, calls, start := r.payload[:0], r.calls[:0], 0
	for _, call := range r.calls {
		if call.isWithdrawn {
			r.recordCount -= call.recordCount
		} else {
			payload = append(payload, r.payload[start:start+call.payloadBytes]...)
			calls = append(calls, call)
		}
		start += call.payloadBytes
	}
	clear(r.calls[len(calls):])
	r.payload, r.checksum, r.calls, r.hasWithdrawnCall = payload, payload.ComputeChecksum()^damage, calls, false
}
