package wait

import (
	"context"
	"fmt"
	"time"
)

// WithProgressTimeout returns a context that ends once reportProgress, which is safe for concurrent use, has not been called for timeout.
func WithProgressTimeout(ctx context.Context, timeout time.Duration) (_ context.Context, reportProgress func(), _ context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no progress for %s: %w", timeout, context.DeadlineExceeded)) })
	return ctx, func() { timer.Reset(timeout) }, func() {
		timer.Stop()
		cancel(nil)
	}
}
