package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// maxAppendBodyBytes holds the largest payload in base64.
	maxAppendBodyBytes = 45 << 20
	// maxBudgetWait is how long a request waits for memory before its refusal.
	maxBudgetWait = 2 * time.Second
	// growthRetryDelay is the period at which a chunked body asks for more memory. It does not queue, so it blocks no other.
	growthRetryDelay = 5 * time.Millisecond
)

// bodyBudget bounds the memory of all append bodies together. A request
// reserves its memory before it reads a byte, so waiting requests cost none.
// Each size class has a budget of its own, in increasing order, so that a body
// never waits for a much larger one, however slowly that one arrives.
type bodyBudget []*sizeClass

type sizeClass struct {
	maxBodyBytes int64
	memory       *semaphore.Weighted
	// isOverdrawn is true while one chunked body grows beyond memory. Without that, bodies
	// that each hold a part of it would wait for each other.
	isOverdrawn atomic.Bool
}

func newSizeClass(maxBodyBytes, memoryBytes int64) *sizeClass {
	return &sizeClass{maxBodyBytes: maxBodyBytes, memory: semaphore.NewWeighted(memoryBytes)}
}

func newBodyBudget() bodyBudget {
	return bodyBudget{
		newSizeClass(16<<10, 24<<20),
		newSizeClass(128<<10, 24<<20),
		newSizeClass(1<<20, 48<<20),
		// The largest body in its most expensive format.
		newSizeClass(maxAppendBodyBytes, 3*(maxAppendBodyBytes+1)),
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
		class := b[slices.IndexFunc(b, func(class *sizeClass) bool { return limit <= class.maxBodyBytes })]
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
	class        *sizeClass
	byteCount    int64
	hasOverdraft bool
}

func (r *reservation) release() {
	if r.class != nil {
		r.class.memory.Release(r.byteCount)
	}
	if r.hasOverdraft {
		r.class.isOverdrawn.Store(false)
	}
}

func (r *reservation) tryGrow(byteCount int64) bool {
	if r.class.memory.TryAcquire(byteCount - r.byteCount) {
		r.byteCount = byteCount
		return true
	}
	r.hasOverdraft = r.hasOverdraft || r.class.isOverdrawn.CompareAndSwap(false, true)
	return r.hasOverdraft
}

// reserve grows held, or moves it to this class. A failure leaves it unchanged.
func (c *sizeClass) reserve(ctx context.Context, held *reservation, bodyBytes, copyCount int64) (err error) {
	weight := (bodyBytes + 1) * copyCount
	if held.class == c || !c.memory.TryAcquire(weight) {
		ctx, cancel := context.WithTimeout(ctx, maxBudgetWait)
		defer cancel()
		if held.class != c {
			err = c.memory.Acquire(ctx, weight)
		}
		for err == nil && held.class == c && !held.tryGrow(weight) {
			err = wait.Sleep(ctx, growthRetryDelay)
		}
	}
	if err != nil {
		return wire.NewError(wire.CodeOverloaded, "no memory for a body of %d bytes became free within %s", bodyBytes, maxBudgetWait)
	}
	if held.class != c {
		held.release()
		*held = reservation{class: c, byteCount: weight}
	}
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
