package walsender

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/epochlog/epochlog/internal/operations/admin"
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

// pollStatus logs each change of what is unreachable. It returns nil when ctx ends, and fails if the log is unknown, deleted or forbidden.
func (m *monitor) pollStatus(ctx context.Context) error {
	for wasReachable, hadLocal := true, true; ctx.Err() == nil; wait.Sleep(ctx, pollInterval) {
		err := m.refreshStatus(ctx)
		hasLocal := slices.ContainsFunc(m.getView().sources, func(candidate source) bool { return candidate.isLocal })
		switch {
		case admin.IsUnknownLog(err), admin.IsForbidden(err):
			return err
		case err != nil && wasReachable:
			m.options.Logger.Warn("the cluster is unreachable; retrying", "error", err)
		case err == nil && hadLocal && !hasLocal:
			m.options.Logger.Warn("the site has no reachable node; reading from other sites", "site", m.options.Site)
		}
		wasReachable, hadLocal = err == nil, hasLocal || err != nil
	}
	return nil
}

// refreshStatus applies the cluster's revocations, and replaces the view.
// It fails unless some node can be read. Concurrent calls share one round of requests.
func (m *monitor) refreshStatus(ctx context.Context) error {
	_, err, _ := m.refreshes.Do("", func() (any, error) {
		// Each request has a timeout, and the other callers need the result.
		status, err := m.options.Admin.GetStatus(context.WithoutCancel(ctx))
		if err != nil {
			return nil, err
		}
		m.options.Credentials.SetRevocations(status.Configuration.Revocations)
		previous := m.getView()
		next := buildView(status, m.options.Site, previous)
		next.status = status
		m.view.Store(next)
		close(previous.replaced)
		if len(next.sources) == 0 {
			return nil, errNoSource
		}
		return nil, nil
	})
	return err
}
