package node

import (
	"context"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// maxUploadBytes bounds the appends that are being received or wait for maxUnsavedBytes.
	maxUploadBytes = 128 << 20
	// maxUnsavedBytes bounds the appends that a replica has not answered. It admits one
	// record of 16 MiB at a time, so a small append never waits for more than that.
	maxUnsavedBytes = 48 << 20
	// appendOverheadBytes is charged for each append beside its payload.
	appendOverheadBytes = 128
)

func getAppendCost(payloadBytes int) int64 { return int64(payloadBytes + appendOverheadBytes) }

func (h *Host) newOverloadError() *wire.Error {
	return wire.NewError(wire.CodeOverloaded, "%s is overloaded: its append buffers are full, and have not drained for %s", h.process.Name, budgetStallTimeout)
}

// deliverResults passes each result to the goroutine that writes its reply.
func (h *Host) deliverResults(results []replication.Result) {
	if len(results) == 0 {
		return
	}
	for index := range results {
		result := &results[index]
		switch caller := result.Caller.(type) {
		case *clientLink:
			caller.session.getLoop().queueResult(result)
		case appendCall:
			caller <- result.AppendResult
		case appendCallback:
			caller(&result.AppendResult)
		}
	}
	for _, loop := range h.clientLoops {
		loop.wakeForResults()
	}
}

// appendCall is the replication.Caller of one call of Append.
type appendCall chan wire.AppendResult

// Append stores an append and waits for its result. If ctx ends first, the outcome is
// unknown, and the code is wire.CodeDeposed. It calls releasePayload once, as soon as it no longer
// needs the payload, so that a stalled log holds none of the caller's memory. That call must not block.
func (r *Replica) Append(ctx context.Context, message wire.Append, releasePayload func()) wire.AppendResult {
	h, startedAt, payloadBytes := r.host, time.Now(), len(message.Payload)
	message.Log = r.linkEnd.Log
	result := h.awaitAppend(ctx, message, releasePayload)
	h.metrics.observeAppend(result.Code, payloadBytes, time.Since(startedAt))
	return result
}

func (h *Host) awaitAppend(ctx context.Context, message wire.Append, releasePayload func()) wire.AppendResult {
	call := make(appendCall, 1)
	r, request, refusal := h.validateAppend(message, call)
	if refusal == nil && !h.acquireUnsaved(ctx, getAppendCost(len(message.Payload))) {
		refusal = h.newOverloadError()
	}
	if refusal != nil {
		releasePayload()
		return message.NewResult(refusal.Code, refusal.Message)
	}
	unknown := message.NewResult(wire.CodeDeposed, "the request ended before the append was saved")
	h.postEvents(event{target: r, request: request, releasePayload: releasePayload})
	select {
	case result := <-call:
		return result
	case <-ctx.Done():
		r.GetStatus() // Events run in order, so the payload has been copied once this returns.
		return unknown
	}
}

func (h *Host) validateAppend(message wire.Append, caller replication.Caller) (*Replica, replication.Request, *wire.Error) {
	r, refusal := h.findReplica(message.Log)
	if refusal != nil {
		return nil, replication.Request{}, refusal
	}
	request, refusal := replication.NewRequest(message, caller)
	return r, request, refusal
}

func (h *Host) acquireUnsaved(ctx context.Context, cost int64) bool {
	if h.unsaved.tryAcquire(cost) {
		return true
	}
	answer := make(chan bool, 1)
	h.unsaved.enqueue(cost, func(isGranted bool) { answer <- isGranted })
	select {
	case isGranted := <-answer:
		return isGranted
	case <-ctx.Done():
		go func() {
			if <-answer {
				h.unsaved.release(cost)
			}
		}()
		return false
	}
}
