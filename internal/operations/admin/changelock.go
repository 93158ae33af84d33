package admin

import (
	"context"
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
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
	ctx, cancel := context.WithTimeout(ctx, maxQueueWait)
	defer cancel()
	// Trims pass a queue of their own first, so that writers can put at most one ahead of an operator's change.
	unlockTrims := func() {}
	if request.Kind == topology.KindTrim {
		if unlockTrims, err = c.enterQueue(ctx, changeQueue{c.getLogID(), true}); err != nil {
			return nil, err
		}
	}
	unlockChanges, err := c.enterQueue(ctx, changeQueue{c.getLogID(), false})
	if err != nil {
		unlockTrims()
		return nil, err
	}
	return func() {
		if request.Kind == topology.KindDeleteLog {
			c.GetClusterClient().changeLocks.Delete(changeQueue{c.getLogID(), false})
			c.GetClusterClient().changeLocks.Delete(changeQueue{c.getLogID(), true})
		}
		unlockChanges()
		unlockTrims()
	}, nil
}

// changeQueue is a key of Client.changeLocks.
type changeQueue struct {
	log        ids.LogID
	isForTrims bool
}

func (c *Client) enterQueue(ctx context.Context, queue changeQueue) (unlock func(), err error) {
	stored, _ := c.GetClusterClient().changeLocks.LoadOrStore(queue, make(chan struct{}, 1))
	lock := stored.(chan struct{})
	select {
	case lock <- struct{}{}:
		return func() { <-lock }, nil
	case <-ctx.Done():
		return nil, ErrQueued
	}
}
