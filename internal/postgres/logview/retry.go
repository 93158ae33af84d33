package logview

import (
	"context"
	"errors"
	"time"

	"github.com/epochlog/epochlog/client"

	"github.com/epochlog/epochlog/internal/backoff"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	minRetryDelay = 5 * time.Millisecond
	// MaxRetryDelay bounds how long the commits of a promoted server wait for the next attempt.
	MaxRetryDelay = 250 * time.Millisecond
)

// RetryTimer backs off after each attempt, and starts over after one that lasted.
type RetryTimer struct {
	delay, MaxDelay time.Duration
	StartedAt       time.Time
}

// Sleep waits until the next attempt is due, or ctx ends.
func (b *RetryTimer) Sleep(ctx context.Context) {
	if time.Since(b.StartedAt) > b.MaxDelay {
		b.delay = 0
	}
	b.delay = backoff.Policy{Min: minRetryDelay, Max: b.MaxDelay}.GetNextDelay(b.delay)
	wait.Sleep(ctx, b.delay)
}

// IsPermanentLogError reports whether the log would refuse a repetition of the request too.
func IsPermanentLogError(err error) bool {
	return errors.Is(err, client.ErrForbidden) || errors.Is(err, client.ErrWrongKind) ||
		errors.Is(err, client.ErrUnknownLog) || errors.Is(err, client.ErrLogDeleted)
}
