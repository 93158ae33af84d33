// Package wait has waits that end early with their context, and the wake-up
// that never blocks.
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

// Notify wakes the receiver of channel, which must have a capacity of 1. It has
// no effect while an earlier wake-up is pending.
func Notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
