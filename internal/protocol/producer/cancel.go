package producer

import "slices"

// The appends of all streams share requests, and the primary checks only that a
// sequence follows the last stored one. An ordered stream's stored appends must
// still be a prefix. Suppose that requests 1 and 3 hold appends of such a stream,
// and that a transmission of 3 may still arrive. If 1 were dropped or rewritten,
// and 2 then stored, 3 could be stored without 1. So:
//
//   - A cancellation freezes the stream's requests up to the last that may be
//     stored. They are resent unchanged for as long as a later request is.
//   - If such a request fails for good, abandonWindow retires every sequence
//     that could lead up to an unsettled one.

// Cancel completes the appends of stream at once, or those of every stream if
// it is nil. Those without a result fail with cause.
func (p *Producer) Cancel(stream *Stream, cause error) {
	if stream == nil {
		p.cancelAllCalls(cause)
	} else {
		p.cancelCalls(stream, cause)
	}
	p.dropRequests()
	p.completeRequests()
}

// Stop cancels stream as soon as no result is outstanding, so that an append
// in flight gets a definite outcome.
func (p *Producer) Stop(stream *Stream, cause error) {
	p.closeStream(stream, cause)
	p.stopping = append(p.stopping, stop{stream: stream, cause: cause})
	p.completeRequests()
}

func (p *Producer) cancelAllCalls(cause error) {
	var failed []*Stream
	for _, request := range p.requests {
		failed = p.completeCalls(request, nil, cause, failed)
	}
	for _, stream := range failed {
		stream.close(cause)
	}
	for p.waiting.Len() > 0 {
		first, _ := p.waiting.Front().Value.(*waitingAppend)
		p.closeStream(first.stream, cause)
	}
}

func (p *Producer) cancelCalls(stream *Stream, cause error) {
	p.closeStream(stream, cause)
	if stream.pendingCount == 0 {
		return
	}
	mayHoldCalls := func(r *request) bool { return stream.firstRequest <= r.number && r.number <= stream.lastRequest }
	for _, request := range slices.Backward(p.requests) {
		if !stream.Ordered || !mayHoldCalls(request) || !slices.ContainsFunc(request.calls, func(c call) bool { return c.stream == stream }) {
			continue
		}
		if request.isInFlight || request.mayBeStored {
			stream.lastFrozenRequest = max(stream.lastFrozenRequest, request.number)
		}
		if request.isFrozenFor(stream) {
			request.isFrozen = true
			p.lastUnsettledSequence = max(p.lastUnsettledSequence, request.sequence)
		}
	}
	for _, request := range p.requests {
		if mayHoldCalls(request) {
			p.completeCalls(request, stream, cause, nil)
		}
	}
}

// abandonWindow fails the requests that must keep their sequence, and gives the
// others a new one. No result may be outstanding. Only the streams in failed
// get cause, which is not true of the others.
func (p *Producer) abandonWindow(cause error, failed []*Stream) {
	isAbandoned := func(r *request) bool { return r.mayBeStored || r.isFrozen || r.isResolved }
	// An ordered stream that loses one call loses all, which must complete in order.
	streams := slices.Clone(failed)
	for _, request := range p.requests {
		for _, call := range request.calls {
			if isAbandoned(request) && call.stream != nil && call.stream.Ordered && !slices.Contains(streams, call.stream) {
				streams = append(streams, call.stream)
			}
		}
	}
	for _, request := range p.requests {
		for index, stream := range streams {
			streamCause := cause
			if index >= len(failed) {
				streamCause = errOtherAppend
			}
			p.closeStream(stream, streamCause)
			p.completeCalls(request, stream, streamCause, nil)
		}
		if isAbandoned(request) {
			p.completeCalls(request, nil, errOtherAppend, nil)
			request.isFrozen = false
		} else {
			request.sequence = 0
		}
	}
}

// dropRequests removes the requests that have no pending call, except for
// frozen ones that a remaining sequence follows.
func (p *Producer) dropRequests() {
	isFollowed := false
	for index, candidate := range slices.Backward(p.requests) {
		if candidate.pendingCount > 0 || candidate.isFrozen && isFollowed {
			isFollowed = isFollowed || candidate.sequence != 0
			continue
		}
		p.abandonTransmission(candidate)
		p.bufferedBytes -= candidate.getBufferedBytes()
		p.requests[index] = nil
	}
	p.requests = slices.DeleteFunc(p.requests, func(r *request) bool { return r == nil })
}
