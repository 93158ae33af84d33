package admin

import (
	"context"
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// maxQueueWait leaves a change that gets the lock half of its request's timeout.
	maxQueueWait = 4 * time.Second
	// queueRetryPeriod is how long a client repeats a change that ErrQueued refuses.
	queueRetryPeriod = time.Minute
)

// ErrQueued means that a change has waited for earlier ones for too long, and was not proposed.
var ErrQueued = errors.New("earlier changes of the log are still in progress; repeat the request")

// lockChanges queues the changes of the client's log in this process. Only one change can follow an epoch, so n concurrent ones
// would otherwise collect n²/2 statuses. The condition on the epoch stays, for the changes that other processes make.
func (c *Client) lockChanges(ctx context.Context, request ChangeRequest) (unlock func(), err error) {
	if request.DryRun || request.Kind.IsOverride() { // A plan takes no epoch, and an override must not wait.
		return func() {}, nil
	}
	locks := &c.GetClusterClient().changeLocks
	stored, _ := locks.LoadOrStore(c.getLogID(), make(chan struct{}, 1))
	lock := stored.(chan struct{})
	select {
	case lock <- struct{}{}:
	case <-time.After(maxQueueWait):
		return nil, ErrQueued
	case <-ctx.Done():
		return nil, ErrQueued
	}
	return func() {
		if request.Kind == topology.KindDeleteLog {
			locks.Delete(c.getLogID())
		}
		<-lock
	}, nil
}
