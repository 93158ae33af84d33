package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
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
	body, held := new(checkedBody), new(reservation)
	// A chunked body has no known size. Its limit doubles whenever one more byte shows that it does not fit.
	limit := request.ContentLength
	if limit < 0 {
		limit = b[0].maxBodyBytes
	}
	for ; err == nil; limit = min(2*limit, maxAppendBodyBytes) {
		class := b[slices.IndexFunc(b, func(class sizeClass) bool { return limit <= class.maxBodyBytes })]
		if err = class.reserve(request.Context(), held, limit, copyCount); err != nil {
			break
		}
		body.data = append(make([]byte, 0, limit+1), body.data...)
		switch err = body.fillBuffer(request.Body); {
		case errors.Is(err, io.EOF):
			return body, held.release, nil
		case err != nil:
			err = convertBodyError(err)
		case limit == maxAppendBodyBytes:
			err = tooLarge()
		}
	}
	held.release()
	return nil, nil, err
}

// reservation is what one request holds of one class's memory.
type reservation struct {
	memory    *semaphore.Weighted
	byteCount int64
}

func (r *reservation) release() {
	if r.memory != nil {
		r.memory.Release(r.byteCount)
	}
}

// reserve grows held, or moves it to this class. A failure leaves it unchanged.
func (c sizeClass) reserve(ctx context.Context, held *reservation, bodyBytes, copyCount int64) error {
	weight, keptBytes := (bodyBytes+1)*copyCount, int64(0)
	if held.memory == c.memory {
		keptBytes = held.byteCount
	}
	if !c.memory.TryAcquire(weight - keptBytes) {
		ctx, cancel := context.WithTimeout(ctx, maxBudgetWait)
		defer cancel()
		if err := c.memory.Acquire(ctx, weight-keptBytes); err != nil {
			return wire.NewError(wire.CodeOverloaded, "no memory for a body of %d bytes became free within %s", bodyBytes, maxBudgetWait)
		}
	}
	held.byteCount -= keptBytes
	held.release()
	*held = reservation{c.memory, weight}
	return nil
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
