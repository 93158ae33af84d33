// Package wait has the blocking calls that end early with their context.
package wait

import (
	"context"
	"time"
)

// Sleep returns ctx.Err() after duration, or as soon as ctx ends.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		Receive(ctx, time.After(duration))
	}
	return ctx.Err()
}

// Receive waits for a value on channel, and returns false if ctx ends first.
func Receive[T any](ctx context.Context, channel <-chan T) bool {
	select {
	case <-channel:
		return true
	case <-ctx.Done():
		return false
	}
}
