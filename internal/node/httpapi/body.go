package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// maxAppendBodyBytes holds the largest payload in base64.
	maxAppendBodyBytes = 45 << 20
	maxSmallBodyBytes  = 1 << 20

	smallBudgetBytes = 48 << 20
	// largeBudgetBytes holds the largest body in its most expensive format.
	largeBudgetBytes = 3 * (maxAppendBodyBytes + 1)
	// maxBudgetWait is how long a request waits for memory before its refusal.
	maxBudgetWait = 2 * time.Second
)

// bodyBudget bounds the memory of all append bodies together. A request
// reserves its memory before it reads a byte, so waiting requests cost none.
// Small bodies have a budget of their own, so that they never queue behind a
// large one.
type bodyBudget struct {
	small, large *semaphore.Weighted
}

func newBodyBudget() *bodyBudget {
	return &bodyBudget{small: semaphore.NewWeighted(smallBudgetBytes), large: semaphore.NewWeighted(largeBudgetBytes)}
}

// readBody reads the request body under a reservation of copyCount times its
// size. Unless it fails, the caller must call release.
func (b *bodyBudget) readBody(writer http.ResponseWriter, request *http.Request, copyCount int64) (body []byte, release func(), err error) {
	tooLarge := func() error {
		return wire.NewError(wire.CodeTooLarge, "request body exceeds the limit of %d bytes", maxAppendBodyBytes)
	}
	if request.ContentLength > maxAppendBodyBytes {
		return nil, nil, tooLarge()
	}
	// A chunked body has no known size. It moves through growing limits, and
	// one byte beyond a limit shows that it does not fit.
	limits := []int64{request.ContentLength}
	if request.ContentLength < 0 {
		limits = []int64{64 << 10, maxSmallBodyBytes, maxAppendBodyBytes}
	}
	release = func() {}
	for _, limit := range limits {
		releaseNext, err := b.reserve(request.Context(), limit, copyCount)
		release()
		if err != nil {
			return nil, nil, err
		}
		release = releaseNext
		if limit > 0 {
			setReadDeadline(writer, limit)
		}
		body, err = fillBuffer(append(make([]byte, 0, limit+1), body...), request.Body)
		if errors.Is(err, io.EOF) {
			return body, release, nil
		}
		if err != nil {
			release()
			return nil, nil, convertBodyError(err)
		}
	}
	release()
	return nil, nil, tooLarge()
}

func (b *bodyBudget) reserve(ctx context.Context, bodyBytes, copyCount int64) (release func(), err error) {
	budget, weight := b.small, (bodyBytes+1)*copyCount
	if bodyBytes > maxSmallBodyBytes {
		budget = b.large
	}
	if !budget.TryAcquire(weight) {
		ctx, cancel := context.WithTimeout(ctx, maxBudgetWait)
		defer cancel()
		if err := budget.Acquire(ctx, weight); err != nil {
			return nil, wire.NewError(wire.CodeOverloaded, "no memory for a body of %d bytes became free within %s", bodyBytes, maxBudgetWait)
		}
	}
	return func() { budget.Release(weight) }, nil
}

// fillBuffer reads until buffer is at its capacity or source fails. Unlike
// io.ReadFull, it keeps a body's end (io.EOF) distinct from its truncation
// (io.ErrUnexpectedEOF), and a truncated record must never be appended.
func fillBuffer(buffer []byte, source io.Reader) ([]byte, error) {
	for len(buffer) < cap(buffer) {
		count, err := source.Read(buffer[len(buffer):cap(buffer)])
		buffer = buffer[:len(buffer)+count]
		if err != nil {
			return buffer, err
		}
	}
	return buffer, nil
}
