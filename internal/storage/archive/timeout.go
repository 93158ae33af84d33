package archive

import (
	"context"
	"fmt"
	"time"
)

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

func callWithTimeout[T any](parent context.Context, timeout time.Duration, call func(context.Context) (T, error)) (zero T, _ error) {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("the archive's store has not answered for %v", timeout)) })
	defer timer.Stop()
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call(observeProgress(ctx, func() {
			if ctx.Err() == nil {
				timer.Reset(timeout)
				noteProgress(parent)
			}
		}))
		done <- err
	}()
	select {
	case err := <-done:
		if ctx.Err() == nil {
			return result, err
		}
	case <-ctx.Done():
	}
	return zero, context.Cause(ctx)
}
