package node

import (
	"context"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// maxAppendBytes bounds the appends that are admitted and not yet resolved.
	// Writers beyond it wait in order of arrival.
	maxAppendBytes = 64 << 20
	// appendOverheadBytes is charged for each append beside its payload.
	appendOverheadBytes = 128
	// admissionTimeout is when backpressure turns into refusal.
	admissionTimeout = 2 * time.Second
)

// tryAdmit takes budget for an append, if that needs no wait. returnBudget gives
// it back.
func (s *Server) tryAdmit(payloadBytes int) bool {
	return payloadBytes <= record.MaxPayloadBytes && s.appendBudget.TryAcquire(int64(payloadBytes+appendOverheadBytes))
}

// isBudgetAwaited reports whether an append waits in admitAppend. The semaphore serves
// in order, so it then refuses even a request for 0 bytes.
func (s *Server) isBudgetAwaited() bool { return !s.appendBudget.TryAcquire(0) }

// admitAppend waits for budget for an append.
func (s *Server) admitAppend(ctx context.Context, payloadBytes int) *wire.Error {
	if payloadBytes > record.MaxPayloadBytes {
		return replication.NewPayloadSizeError(payloadBytes)
	}
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	if s.appendBudget.Acquire(ctx, int64(payloadBytes+appendOverheadBytes)) != nil {
		return wire.NewError(wire.CodeOverloaded, "%s is overloaded: no room among %d MiB of unsaved appends for %s",
			s.process.Name, maxAppendBytes>>20, admissionTimeout)
	}
	return nil
}

// validateAppend returns the budget of an admitted append if it is malformed.
func (s *Server) validateAppend(message wire.Append, writer replication.Writer) (replication.Request, *wire.Error) {
	request, refusal := replication.NewRequest(message, writer)
	if refusal != nil {
		s.returnBudget(1, len(message.Payload))
	}
	return request, refusal
}

func (s *Server) returnBudget(appendCount, payloadBytes int) {
	s.appendBudget.Release(int64(payloadBytes + appendCount*appendOverheadBytes))
}

func makeRefusal(message wire.Append, refusal *wire.Error) wire.AppendResult {
	return message.NewResult(refusal.Code, refusal.Message)
}

// Append stores an append and waits for its result. If ctx ends after it was
// submitted, the outcome is unknown, and the code is wire.CodeDeposed.
func (s *Server) Append(ctx context.Context, message wire.Append) wire.AppendResult {
	startedAt := time.Now()
	result := s.awaitAppend(ctx, message)
	s.metrics.observeAppend(result.Code, len(message.Payload), time.Since(startedAt))
	return result
}

func (s *Server) awaitAppend(ctx context.Context, message wire.Append) wire.AppendResult {
	if refusal := s.admitAppend(ctx, len(message.Payload)); refusal != nil {
		return makeRefusal(message, refusal)
	}
	call := &appendCall{server: s, results: make(chan wire.AppendResult, 1)}
	request, refusal := s.validateAppend(message, call)
	if refusal != nil {
		return makeRefusal(message, refusal)
	}
	s.updateAndSend(nil, func(now time.Time) { s.core.Submit(now, &request) })
	select {
	case result := <-call.results:
		return result
	case <-ctx.Done():
		return message.NewResult(wire.CodeDeposed, "the request ended before the append was saved")
	}
}

// appendCall is the replication.Writer of one call of Append.
type appendCall struct {
	server  *Server
	results chan wire.AppendResult
}

func (c *appendCall) Resolve(result wire.AppendResult, payloadBytes int) {
	c.server.returnBudget(1, payloadBytes)
	c.results <- result
}
