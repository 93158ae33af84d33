package fault

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/faults"
	"github.com/epochlog/epochlog/internal/lab/history"
)

const largestRecordBytes = 16 << 20

// runMixedEpisodes runs each episode once under records of every size and shared
// clients, and expects checks of the given promises. That load does not slow down with the
// cluster, and needs about two cores, so its tests are not parallel.
func runMixedEpisodes(t *testing.T, episodes []string, promises ...history.Promise) {
	description := newTwoSiteTopology()
	description.Policy.MaxRecordBytes, description.Policy.History.Bytes, description.Policy.SegmentBytes = largestRecordBytes, 2*largestRecordBytes, 1<<20
	c := startClusterWithLoad(t, description, faults.Options{SharedWriters: 4000, MaxRecordBytes: largestRecordBytes})
	c.inject.RunSchedule(t.Context(), faults.Schedule{Seed: *scheduleSeed, Episodes: episodes, Log: t.Logf})
	report := c.checkPromises()
	expectEqual(t, "the size of the largest saved record", report.MaxRecordBytes, largestRecordBytes)
	for _, promise := range append(promises, history.PromiseBytesIntact) {
		if report.Verdicts[promise-1].CheckCount == 0 {
			t.Errorf("promise %d was not exercised", promise)
		}
	}
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("TestMixedLoadUnderOverloadAndFaults has the same load")
	}
}

func TestMixedLoadUnderOverloadAndFaults(t *testing.T) {
	runMixedEpisodes(t, []string{"overload", "slow-faults", "faults"})
}

func TestMixedLoadWithSlowMembers(t *testing.T) {
	skipIfShort(t)
	runMixedEpisodes(t, []string{"slow-member", "flapping", "slow-async"}, history.PromiseAsyncLags)
}

func TestMixedLoadWithHoldLimitAndLongWindow(t *testing.T) {
	skipIfShort(t)
	runMixedEpisodes(t, []string{"hold-limit", "last-copy"}, history.PromiseHistoryKept)
}
