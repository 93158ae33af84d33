package admin

import (
	"context"
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/witness"
)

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
	case <-ctx.Done():
		return nil, &queueTimeoutError{c.GetLogName()}
	}
	return func() {
		if request.Kind == topology.KindDeleteLog {
			locks.Delete(c.getLogID())
		}
		<-lock
	}, nil
}

// queueTimeoutError is a witness.ErrUnavailable, since nothing was proposed and a retry can succeed, that blames no witness.
type queueTimeoutError struct{ logName string }

func (e *queueTimeoutError) Error() string {
	return fmt.Sprintf("earlier changes of the log %s have used up this request's timeout; repeat it", e.logName)
}

func (e *queueTimeoutError) Unwrap() error { return witness.ErrUnavailable }
