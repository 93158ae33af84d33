package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// maxAppendBodyBytes holds the largest payload in base64.
	maxAppendBodyBytes = 45 << 20
	// maxBudgetWait is how long a request waits for memory before its refusal.
	maxBudgetWait = 2 * time.Second
)

// bodyBudget bounds the memory of all append bodies together. A request
// reserves its memory before it reads a byte, so waiting requests cost none.
// Each size class has a budget of its own, in increasing order, so that a body
// never waits for a much larger one, however slowly that one arrives.
type bodyBudget []sizeClass

type sizeClass struct {
	maxBodyBytes int64
	memory       *semaphore.Weighted
}

func newBodyBudget() bodyBudget {
	return bodyBudget{
		{16 << 10, semaphore.NewWeighted(24 << 20)},
		{128 << 10, semaphore.NewWeighted(24 << 20)},
		{1 << 20, semaphore.NewWeighted(48 << 20)},
		// The largest body in its most expensive format.
		{maxAppendBodyBytes, semaphore.NewWeighted(3 * (maxAppendBodyBytes + 1))},
	}
}

// checkedBody is a request body whose checksum was computed piece by piece, as each left TLS.
type checkedBody struct {
	data     []byte
	checksum record.Checksum
}

// readBody reads the request body under a reservation of copyCount times its
// size. Unless it fails, the caller must call release.
func (b bodyBudget) readBody(request *http.Request, copyCount int64) (body *checkedBody, release func(), err error) {
	tooLarge := func() error {
		return wire.NewError(wire.CodeTooLarge, "request body exceeds the limit of %d bytes", maxAppendBodyBytes)
	}
	if request.ContentLength > maxAppendBodyBytes {
		return nil, nil, tooLarge()
	}
	body, release = new(checkedBody), func() {}
	for _, class := range b {
		// A chunked body has no known size. It moves through the classes, and
		// one byte beyond a limit shows that it does not fit.
		limit := request.ContentLength
		if limit < 0 {
			limit = class.maxBodyBytes
		} else if limit > class.maxBodyBytes {
			continue
		}
		releaseNext, err := class.reserve(request.Context(), limit, copyCount)
		release()
		if err != nil {
			return nil, nil, err
		}
		release = releaseNext
		body.data = append(make([]byte, 0, limit+1), body.data...)
		if err = body.fillBuffer(request.Body); errors.Is(err, io.EOF) {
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

func (c sizeClass) reserve(ctx context.Context, bodyBytes, copyCount int64) (release func(), err error) {
	budget, weight := c.memory, (bodyBytes+1)*copyCount
	if !budget.TryAcquire(weight) {
		ctx, cancel := context.WithTimeout(ctx, maxBudgetWait)
		defer cancel()
		if err := budget.Acquire(ctx, weight); err != nil {
			return nil, wire.NewError(wire.CodeOverloaded, "no memory for a body of %d bytes became free within %s", bodyBytes, maxBudgetWait)
		}
	}
	return func() { budget.Release(weight) }, nil
}

// fillBuffer reads until data is at its capacity or source fails. Unlike
// io.ReadFull, it keeps a body's end (io.EOF) distinct from its truncation
// (io.ErrUnexpectedEOF), and a truncated record must never be appended.
func (b *checkedBody) fillBuffer(source io.Reader) (err error) {
	for err == nil && len(b.data) < cap(b.data) {
		var count int
		free := b.data[len(b.data):cap(b.data)]
		count, err = source.Read(free)
		b.data, b.checksum = b.data[:len(b.data)+count], b.checksum.Extend(free[:count])
	}
	return err
}
