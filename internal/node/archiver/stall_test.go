package archiver

import (
	"log/slog"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestLogIsHeldUntilItsCheckIfItsReporterIsGone(t *testing.T) {
	now, object := time.Unix(1e6, 0), ids.RangeSet{{End: newPoint(10)}}
	stall, failure := wire.ArchiveReport{Stalled: &object}, wire.ArchiveReport{Suspects: &wire.ArchiveSuspects{{Range: object[0], FoundAt: 1}}}
	logger := slog.New(slog.DiscardHandler)
	for name, test := range map[string]struct {
		report                   wire.ArchiveReport
		isDetached, isNewPrimary bool
	}{
		"stall of a detached member":    {report: stall, isDetached: true},
		"stall in an earlier term":      {report: stall, isNewPrimary: true},
		"failure of a restarted member": {report: failure},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := &Cluster{Configuration: new(topology.Configuration), Members: []Member{{Member: &topology.Member{ID: 1}, Report: test.report}}}
			coordinator, reporter := NewCoordinator(now, NewWorker(logger)), &cluster.Members[0]
			requireHeld := func(description string, expected ids.RangeSet) {
				t.Helper()
				holder := coordinator.DescribeHolder(cluster.Configuration, nil)
				require.Equal(t, "held log "+description, holder.Stalled, expected)
				require.Equal(t, "log for the ledger "+description, holder.Suspected, expected)
			}
			coordinator.Update(now, cluster)
			if reporter.IsDetached = test.isDetached; !test.isDetached {
				reporter.Report = wire.ArchiveReport{}
			}
			if test.isNewPrimary {
				successor := NewWorker(logger)
				successor.HandleOrder(new(coordinator.MakeOrder(cluster, 2)))
				coordinator = NewCoordinator(now, successor)
				requireHeld("in the first plan", object)
			}
			for _, elapsed := range []time.Duration{time.Second, time.Hour} {
				coordinator.Update(now.Add(elapsed), cluster)
				requireHeld("before the check", object)
			}

			cluster.Plan = new(retention.Plan)
			checked := coordinator.MakeOrder(cluster, coordinator.uploader).Suspects.GetList()
			coordinator.acceptExtent(now, &wire.ArchiveExtent{Checked: checked, IsPartial: true})
			coordinator.Update(now.Add(time.Hour), cluster)
			requireHeld("during the first listing", object)
			coordinator.acceptExtent(now, &wire.ArchiveExtent{Checked: checked})
			coordinator.Update(now.Add(time.Hour), cluster)
			requireHeld("after the check", nil)
		})
	}
}

// A standby that copies its hold from the archive has no Member.Stored.
func TestStallOfAnAttachedMemberEndsWithItsRead(t *testing.T) {
	now, object := time.Unix(1e6, 0), ids.RangeSet{{End: newPoint(10)}}
	cluster := &Cluster{Configuration: new(topology.Configuration), Members: []Member{{Member: &topology.Member{ID: 1}}}}
	coordinator := NewCoordinator(now, NewWorker(slog.New(slog.DiscardHandler)))
	for _, stalled := range []ids.RangeSet{object, nil} {
		cluster.Members[0].Report.Stalled = &stalled
		coordinator.Update(now, cluster)
		require.Equal(t, "held log", coordinator.DescribeHolder(cluster.Configuration, nil).Stalled, stalled)
		require.Equal(t, "count of ordered checks", len(coordinator.ordered.GetList()), 0)
	}
}

func TestArchiveReleaseEndsAnInheritedHold(t *testing.T) {
	now, object := time.Unix(1e6, 0), ids.RangeSet{{End: newPoint(10)}}
	cluster := &Cluster{Configuration: &topology.Configuration{Archive: topology.Archive{StartOffset: 20}}, Members: []Member{{Member: &topology.Member{ID: 1}}}}
	coordinator := NewCoordinator(now, NewWorker(slog.New(slog.DiscardHandler)))
	coordinator.InheritSuspects(now, object)
	for _, expected := range []ids.RangeSet{object, nil} {
		coordinator.Update(now, cluster)
		require.Equal(t, "held log", coordinator.DescribeHolder(cluster.Configuration, nil).Stalled, expected)
		cluster.Configuration.Archive.StartOffset++
	}
}

func TestArchiveReleaseInAnOutageEndsAHoldThatIsInheritedLater(t *testing.T) {
	now, object := time.Unix(1e6, 0), ids.RangeSet{{End: newPoint(10)}}
	outage := wire.ArchiveFailure{Fault: wire.ArchiveUnreachable}
	for name, test := range map[string]struct {
		releasedOffset ids.Offset
		failure        wire.ArchiveFailure
		expected       ids.RangeSet
	}{
		"release in the outage":     {0, outage, nil},
		"release before the outage": {20, outage, object},
		"working store":             {0, wire.ArchiveFailure{}, object},
	} {
		member := Member{Member: &topology.Member{ID: 1}, Report: wire.ArchiveReport{Access: test.failure}}
		cluster := &Cluster{Configuration: &topology.Configuration{Archive: topology.Archive{StartOffset: 20}}, Members: []Member{member}}
		successor := NewWorker(slog.New(slog.DiscardHandler))
		successor.HandleOrder(&wire.ArchiveOrder{Extent: &wire.ArchiveExtent{ReleasedOffset: test.releasedOffset}, Stalled: &object})
		coordinator := NewCoordinator(now, successor)
		for range 2 {
			coordinator.Update(now, cluster)
		}
		require.Equal(t, name+": held log", coordinator.DescribeHolder(cluster.Configuration, nil).Stalled, test.expected)
	}
}
