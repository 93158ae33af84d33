package node

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/clock"
	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/require"
)

// isIdle reports whether the replica is quiescent, and has no tick in the next seconds.
func (r *Replica) isIdle() bool {
	return queryReplica(r, func(time.Time) bool { return r.core.IsQuiescent() && r.tickInterval > 10*time.Second })
}

func TestIdleLogsStayFreshWithoutTicksAndWakeForAppends(t *testing.T) {
	nodes := startCluster(t, 1, func(*config.Node) {}, "first", "second", "third")
	logs := nodes[0].createLogs(2)
	appendToEach(logs, 3, nodes...)
	for _, n := range nodes {
		n.requireLogs(logs)
		for _, r := range n.ListReplicas() {
			require.WaitUntil(t, testTimeout, "the view of an idle replica becomes fresher", func() bool {
				if !r.isIdle() {
					return false
				}
				view := r.GetReadView()
				time.Sleep(200 * time.Millisecond) // The condition is about what passes without an event.
				return new(view.AgeTo(clock.Now())).IsCurrentAt(view.TakenAt)
			})
		}
	}
	for _, n := range nodes {
		for _, r := range n.ListReplicas() {
			require.WaitUntil(t, testTimeout, "a primary confirms its bounds and stays idle", func() bool {
				if !r.GetLocation().IsPrimary {
					return true
				}
				wasIdle := r.isIdle()
				bounds, err := r.GetBoundsWithoutWaking(t.Context())
				return wasIdle && err == nil && bounds.SavedOffset == r.GetStatus().Report.Saved.Offset && r.isIdle()
			})
		}
	}
	appendToEach(logs, 3, nodes...)
	for _, n := range nodes {
		n.requireLogs(logs)
	}
}
