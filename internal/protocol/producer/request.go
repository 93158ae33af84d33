package producer

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// coalesceBytes bounds a request that holds several appends. A full window
	// of them is what the primary reads ahead on one connection.
	coalesceBytes = 256 << 10
	// callOverheadBytes is the memory of a call, so that empty records count
	// against a buffer limit too.
	callOverheadBytes = 32
)

// call is one submitted append inside a request.
type call struct {
	stream       *Stream // Nil once the call has completed.
	done         Callback
	recordCount  int
	payloadBytes int
}

// request is one sequence number and the calls that share it. Its payload may
// change only while no transmission of it can be stored.
type request struct {
	sequence       ids.Sequence // Zero until the first transmission.
	expectedOffset ids.Offset
	notBefore      ids.Offset
	payload        record.Payload
	checksum       record.Checksum // Of payload, extended as each call is copied.
	calls          []call
	recordCount    int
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
	if cap(r.payload) > 4*coalesceBytes {
		return
	}
	clear(r.calls)
	*r = request{payload: r.payload[:0], calls: r.calls[:0]}
	requestPool.Put(r)
}

func (r *request) getBufferedBytes() int { return len(r.payload) + len(r.calls)*callOverheadBytes }

// canCoalesce reports whether an append may join the request. Appends share
// the request's outcome, so they must be able to fail only together.
func (r *request) canCoalesce(stream *Stream, expectedOffset ids.Offset, recordBytes int) bool {
	if r.isClosed || r.getBufferedBytes()+recordBytes > coalesceBytes {
		return false
	}
	first := r.calls[0].stream
	if first != stream && (first.Ordered || stream.Ordered) {
		return false
	}
	if r.expectedOffset == wire.AnyOffset || expectedOffset == wire.AnyOffset {
		return r.expectedOffset == expectedOffset
	}
	return stream.Ordered && expectedOffset == r.expectedOffset+ids.Offset(r.recordCount)
}

func (r *request) addCall(stream *Stream, done Callback, records [][]byte, recordBytes int) {
	start := len(r.payload)
	r.payload = slices.Grow(r.payload, recordBytes+len(records)*binary.MaxVarintLen32)
	for _, data := range records {
		r.payload = r.payload.AppendRecord(data)
	}
	r.checksum = r.checksum.Extend(r.payload[start:])
	r.recordCount += len(records)
	r.calls = append(r.calls, call{stream: stream, done: done, recordCount: len(records), payloadBytes: len(r.payload) - start})
}

// removeCompletedCalls takes the records of completed calls out of the payload.
func (r *request) removeCompletedCalls() {
	payload, calls, start := r.payload[:0], r.calls[:0], 0
	for _, call := range r.calls {
		if call.stream == nil {
			r.recordCount -= call.recordCount
		} else {
			payload = append(payload, r.payload[start:start+call.payloadBytes]...)
			calls = append(calls, call)
		}
		start += call.payloadBytes
	}
	clear(r.calls[len(calls):])
	r.payload, r.checksum, r.calls = payload, payload.ComputeChecksum(), calls
}

func (r *request) hasPendingCall() bool {
	return slices.ContainsFunc(r.calls, func(call call) bool { return call.stream != nil })
}
