package fault

import (
	"errors"
	"flag"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/faults"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

var (
	scheduleSeed     = flag.Uint64("schedule-seed", 1, "seed of TestSeededSchedule")
	scheduleDuration = flag.Duration("schedule-duration", 15*time.Second, "duration of TestSeededSchedule")
)

func TestRemovedNodeIsRefusedUntilItsNameIsAddedAgain(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, newTwoSiteTopology())
	before := c.GetStatus()
	c.Must(c.inject.SaveImage("east-2"))
	c.Must(c.inject.ApplyAsyncChange(c.NewContext(), topology.Change{Kind: topology.KindRemoveStandby, Name: "east-2"}))
	c.awaitRecords(windowRecords)

	everyone := []string{"main-1", "main-2", "main-3", "east-1", "east-2", "witness-1", "witness-2", "witness-3"}
	c.Must(errors.Join(c.inject.Kill(everyone...), c.inject.RollBack("east-2"), c.inject.RestoreAll()))
	c.awaitRecords(6 * windowRecords)
	if c.AwaitHealthy().FindMember("east-2") != nil {
		t.Fatal("east-2 is a member again")
	}
	if result := c.RunFailingRead(2*time.Second, "--node", "east-2"); result.Status == 0 || result.Stdout != "" || !strings.Contains(result.Stderr, "removed") {
		t.Fatalf("a read of the removed node gave %v, expected a refusal that says so", result)
	}

	c.Must(c.AddStandby(c.NewContext(), "east-2", "east"))
	if id := c.AwaitHealthy().FindMember("east-2").ID; id == before.FindMember("east-2").ID {
		t.Fatalf("east-2 has its removed member ID %d again", id)
	}
}

func TestRollingRestartOfEveryProcessLosesNothing(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, shrinkPolicy(devcluster.NewBirchmoorTopology()))
	for _, process := range c.ListProcesses() {
		c.Must(errors.Join(c.inject.Terminate(process.Name), c.inject.Restore(process.Name)))
		c.AwaitFullStatus(process.Name+" is back", func(status *admin.Status) bool { return devcluster.FindHealthProblem(status) == nil })
		c.awaitRecords(30)
	}
}

func TestSeededSchedule(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, newTopology(newSite("main", 3, 2), newSite("east", 2, 2), newSite("west", 0, 1)))
	c.inject.RunSchedule(t.Context(), faults.Schedule{Seed: *scheduleSeed, Duration: *scheduleDuration, Log: t.Logf})
	if report := c.checkPromises(); report.Epochs == 0 || report.RecordsRead == 0 || report.HTTPAppends == 0 || report.HTTPRecordsRead == 0 {
		t.Fatalf("the counts are %+v, expected changes, and appends and reads through both interfaces", report.Counts)
	}
}
