package walsender

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/epochlog/epochlog/internal/wait"
)

const pollInterval = time.Second

// monitor follows the cluster's status. It needs neither a primary nor a witness.
type monitor struct {
	options   Options
	refreshes singleflight.Group
	view      atomic.Pointer[view]
}

func newMonitor(options Options) *monitor {
	m := &monitor{options: options}
	m.view.Store(&view{replaced: make(chan struct{})})
	return m
}

func (m *monitor) getView() *view { return m.view.Load() }

func (m *monitor) pollStatus(ctx context.Context) {
	for wasReachable := true; ctx.Err() == nil; wait.Sleep(ctx, pollInterval) {
		err := m.refreshStatus(ctx)
		if err != nil && wasReachable && ctx.Err() == nil {
			m.options.Logger.Warn("the cluster is unreachable; retrying", "error", err)
		}
		wasReachable = err == nil
	}
}

// refreshStatus applies the cluster's revocations, and replaces the view.
// Concurrent calls share one round of requests.
func (m *monitor) refreshStatus(ctx context.Context) error {
	_, err, _ := m.refreshes.Do("", func() (any, error) {
		// Each request has a timeout, and the other callers need the result.
		status, err := m.options.Admin.GetStatus(context.WithoutCancel(ctx))
		if err != nil {
			return nil, err
		}
		m.options.Credentials.SetRevocations(status.Configuration.Revocations)
		previous := m.getView()
		m.view.Store(buildView(status, m.options.Site, previous))
		close(previous.replaced)
		return nil, nil
	})
	return err
}
