package fault

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestPrimaryThatRestartsFromOldImageDoesNotResumeItsTerm(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, newTwoSiteTopology())
	c.Must(c.inject.SaveImage("main-1"))
	c.awaitRecords(windowRecords / 2)
	before := c.AwaitHealthy()
	c.Must(errors.Join(c.inject.RollBack("main-1"), c.inject.Restore("main-1")))
	c.awaitRecords(windowRecords / 2)

	if after := c.AwaitHealthy(); after.Term == before.Term || after.Primary == "main-1" {
		t.Fatalf("%s leads term %d, expected another node and a term after %d", after.Primary, after.Term, before.Term)
	}
}

func TestOnlyALongFreezeOfThePrimaryCausesFailover(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, newTwoSiteTopology())
	var before *admin.Status
	var earlierFailoverCount int
	clustertest.WaitUntil(t, func() error {
		before, earlierFailoverCount = c.AwaitHealthy(), countChanges(c.Cluster, topology.KindFailover)
		pausedAt := time.Now()
		c.Must(c.inject.Pause(before.Primary))
		time.Sleep(1500 * time.Millisecond)
		interval := c.Host.BeginInterval()
		c.Must(c.inject.Restore(before.Primary))
		freezeDuration := time.Since(pausedAt)
		fetchBody(c.Cluster, http.MethodGet, "https://"+c.FindProcess(before.Primary).Address+"/livez", "")
		c.awaitRecords(1)
		hostDelay, _ := interval.MeasureDelay() // The primary's own recovery is no part of the freeze.
		freezeDuration += hostDelay
		c.awaitRecords(recordRate)
		term := c.AwaitHealthy().Term
		if term != before.Term && freezeDuration >= before.Configuration.FailureTimeout {
			return fmt.Errorf("a stall of the host extended the short freeze to %v, which exceeds failure_timeout", freezeDuration)
		}
		expectEqual(t, "the term after a short freeze", term, before.Term)
		return nil
	})

	c.Must(c.inject.Pause(before.Primary))
	time.Sleep(5 * time.Second)
	c.awaitReplacement(before.Primary)
	// The woken primary hears of its successor neither from it nor from a witness.
	c.isolate(before.Primary)
	c.Must(c.inject.Restore(before.Primary))
	c.awaitRecords(recordRate)
	expectEqual(t, "the number of failovers", countChanges(c.Cluster, topology.KindFailover), earlierFailoverCount+1)
}

func TestFrozenWitnessMajorityCausesNoFailover(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, newTopology(newSite("main", 3, 2), newSite("east", 1, 3)))
	before := c.GetStatus()
	c.Must(c.inject.Pause("witness-1", "witness-2", "witness-3"))
	time.Sleep(5 * time.Second)
	c.awaitRecords(10)
	c.Must(c.inject.RestoreAll())
	c.AwaitHealthy()
	c.awaitRecords(recordRate)
	expectEqual(t, "the term", c.GetStatus().Term, before.Term)
}

func TestWithoutWitnessMajorityWritesContinueAndFailoverWaits(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, newTopology(newSite("main", 3, 2), newSite("east", 2, 3)))
	before := c.GetStatus()
	c.Must(c.inject.Kill("witness-1", "witness-2", "witness-3"))
	c.awaitRecords(windowRecords)
	awaitFinding(c.Cluster, "no_witness_majority", "witness-1")
	if result := c.Run("", "standby", "remove", "east-2", "--yes"); result.Status != 3 {
		t.Fatalf("the removal gave %v, expected a refusal", result)
	}

	c.Must(c.inject.Kill("main-1"))
	awaitFinding(c.Cluster, "no_primary", "witness majority")
	time.Sleep(before.Configuration.FailureTimeout)
	expectEqual(t, "the term without a majority", c.GetStatus().Term, before.Term)
	c.Must(c.inject.Restore("witness-1", "witness-2", "witness-3"))
	if c.awaitReplacement("main-1").FindMember("east-2") == nil {
		t.Fatal("the refused removal of east-2 took effect")
	}
}

func TestPrimaryThatOnlyWitnessesReachWaitsForASwitchover(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, newTwoSiteTopology())
	before := c.GetStatus()
	c.Must(c.inject.AddPartition(linkemulator.Partition{From: []string{"main-1"}, To: []string{"main-2", "main-3", "east-1", "east-2"}}))
	awaitFinding(c.Cluster, "primary_isolated", "epochlog switchover")
	expectEqual(t, "the term before the switchover", c.GetStatus().Term, before.Term)
	isolated := c.AwaitFullStatus("the primary has lost every link", func(status *admin.Status) bool {
		return !slices.ContainsFunc(status.Members, func(member admin.MemberStatus) bool {
			return !member.Reachable || member.Connected && member.Name != "main-1"
		})
	})
	index := slices.IndexFunc(isolated.Members, func(member admin.MemberStatus) bool { return member.Role == topology.RoleAsync })
	clustertest.WaitUntil(t, func() error { // If a status request times out, the refusal has another reason.
		switch result := c.Run("", "switchover", "--to", isolated.Members[index].Name); {
		case result.Status != 3:
			t.Fatalf("a switchover to an asynchronous standby gave %v, expected a refusal", result)
		case !strings.Contains(result.Stderr, "is not synchronous"):
			return fmt.Errorf("a switchover to an asynchronous standby gave %v, expected a refusal that says so", result)
		}
		return nil
	})
	c.MustRunWhenReachable("switchover", "--wait")
	c.awaitReplacement("main-1")
	c.awaitRecords(windowRecords)
}

func TestAnotherCandidateReplacesOneThatIsLost(t *testing.T) {
	t.Parallel()
	// The primary prefers main-4, because it is in the same site.
	for _, scenario := range []struct {
		name                 string
		isProposed, isKilled bool
	}{
		{"killed before the proposal", false, true}, {"removed before the proposal", false, false},
		{"killed after the proposal", true, true}, {"removed after the proposal", true, false},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			description := stabilizeCommitSet(newTopology(newSite("main", 4, 0), newSite("east", 2, 0), newSite("quorum", 0, 3)))
			description.FailureTimeout = time.Minute // A failover would end the proposal, if the host prolongs the partition.
			c := startLoadedCluster(t, description)
			if scenario.isProposed { // The proposal stays in the network.
				c.Must(c.inject.AddPartition(linkemulator.Partition{From: []string{"main-1"}, To: []string{"quorum"}, OneWay: true}))
			} else { // The candidate cannot complete its catch-up.
				c.Must(c.inject.AddPartition(linkemulator.Partition{From: []string{"main-4"}, To: []string{"main-1"}, OneWay: true}))
			}
			c.Must(c.inject.Kill("main-2"))
			time.Sleep(50 * time.Millisecond)
			if scenario.isKilled {
				c.Must(c.inject.Kill("main-4"))
			} else {
				// The guard rightly refuses while the commit set is too slow to answer it, and the other standbys lag.
				var err error
				clustertest.WaitUntil(t, func() error {
					_, err = c.GetAdmin().Submit(c.NewContext(), topology.Change{Kind: topology.KindRemoveStandby, Name: "main-4"})
					if errors.Is(err, admin.ErrRefused) && strings.Contains(err.Error(), "may remove the last copy") {
						return err
					}
					return nil
				})
				c.Must(err)
			}
			c.inject.Heal()
			c.awaitReplacement("main-2")
			c.awaitReplacement("main-4")
			c.awaitRecords(windowRecords)
		})
	}
}

func TestEmptyStandbyDoesNotLeadAfterPowerCut(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, newTopology(newSite("main", 3, 0), newSite("quorum", 0, 3)))
	// Without the pause, a failover between two of the kills could appoint main-2 while it still has its log.
	c.Must(c.inject.Pause("main-1", "main-2", "main-3"))
	c.Must(c.inject.Kill("main-1", "main-2", "main-3"))
	c.Must(c.inject.Wipe("main-2"))
	before := c.GetStatus()
	// The appointee can pass nothing on before it dies.
	c.Must(c.inject.AddPartition(linkemulator.Partition{From: []string{"main-2"}, To: []string{"main-1", "main-3"}}))
	c.Must(c.inject.Restore("main-1", "main-2", "main-3"))
	appointed := c.AwaitStatus("a primary is appointed", func(status *admin.Status) bool { return status.Term > before.Term })
	c.Must(c.inject.Kill(appointed.Primary))
	time.Sleep(before.Configuration.FailureTimeout + time.Second)
	if primary := c.GetStatus().Primary; appointed.Primary == "main-2" || primary == "main-2" {
		t.Fatalf("the primaries were %s and %s, expected neither to be the empty main-2", appointed.Primary, primary)
	}
	c.Must(c.inject.RestoreAll())
	c.awaitRecords(windowRecords)
}
