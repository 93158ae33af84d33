package archive

import (
	"context"
	"fmt"
	"time"
)

// objectTimeout is the silence after which a node gives up a read of one object. It is below the
// timeouts of Verify and of an uploader, which would blame the whole store.
const objectTimeout = 15 * time.Second

// objectTimeoutStore cancels a Read after objectTimeout.
type objectTimeoutStore struct{ Store }

func (s objectTimeoutStore) Read(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	return cancelOnSilence(ctx, objectTimeout, func(ctx context.Context) (int, error) { return s.Store.Read(ctx, key, offset, buffer) })
}

// timeoutStore fails a Read or List in which no byte has moved for timeout. It does not wait for
// that call, since nothing interrupts one on a hung mount.
type timeoutStore struct {
	Store
	timeout time.Duration
}

func (s timeoutStore) Read(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	return callWithTimeout(ctx, s.timeout, func(ctx context.Context) (int, error) { return s.Store.Read(ctx, key, offset, buffer) })
}

func (s timeoutStore) List(ctx context.Context, directory, after string, limit int) ([]Entry, error) {
	return callWithTimeout(ctx, s.timeout, func(ctx context.Context) ([]Entry, error) { return s.Store.List(ctx, directory, after, limit) })
}

func (s timeoutStore) ListDirectories(ctx context.Context, directory string) ([]string, error) {
	return callWithTimeout(ctx, s.timeout, func(ctx context.Context) ([]string, error) { return s.Store.ListDirectories(ctx, directory) })
}

// silenceError reports a call in which no byte has moved for that long.
type silenceError time.Duration

func (e silenceError) Error() string {
	return fmt.Sprintf("the archive's store has not answered for %v", time.Duration(e))
}

// cancelOnSilence cancels the context of call once no byte has moved for timeout, and waits for call to return.
func cancelOnSilence[T any](parent context.Context, timeout time.Duration, call func(context.Context) (T, error)) (zero T, _ error) {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(silenceError(timeout)) })
	defer timer.Stop()
	result, err := call(observeProgress(ctx, func() {
		if ctx.Err() == nil {
			timer.Reset(timeout)
			noteProgress(parent)
		}
	}))
	if ctx.Err() != nil {
		return zero, context.Cause(ctx)
	}
	return result, err
}

// callWithTimeout is cancelOnSilence, but abandons a canceled call.
func callWithTimeout[T any](parent context.Context, timeout time.Duration, call func(context.Context) (T, error)) (T, error) {
	return cancelOnSilence(parent, timeout, func(ctx context.Context) (zero T, _ error) {
		var result T
		done := make(chan error, 1)
		go func() {
			var err error
			result, err = call(ctx)
			done <- err
		}()
		select {
		case err := <-done:
			return result, err
		case <-ctx.Done():
			return zero, context.Cause(ctx)
		}
	})
}

// WithTimeout applies StoreOptions.Timeout to a store that is open.
func WithTimeout(store Store, timeout time.Duration) Store { return timeoutStore{store, timeout} }
