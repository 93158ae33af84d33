package placement

import (
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

var twoSyncSites = topology.Setting{Key: "sync_sites", Value: "2"}

// listSiteCounts returns the count of members in the home site, and then those of the other sites in descending order.
func listSiteCounts(log *topology.Configuration) []int {
	counts := map[string]int{}
	for _, member := range log.Members {
		counts[member.Site]++
	}
	var others []int
	for site, count := range counts {
		if site != log.Placement.HomeSite {
			others = append(others, count)
		}
	}
	slices.SortFunc(others, func(left, right int) int { return right - left })
	return append([]int{counts[log.Placement.HomeSite]}, others...)
}

func TestAutomaticPlacementSurvivesTheLossOfAnySite(t *testing.T) {
	for _, test := range []struct {
		nodes, syncStandbys string
		expected            []int
	}{
		{"main=4,east=4,west=4", "2", []int{2, 2, 1}},
		{"main=4,east=4,west=4", "1", []int{1, 1, 1}},
		{"main=3,east=3,west=3,north=3", "2", []int{1, 1, 1, 1}},
		{"main=4,east=4", "2", []int{3, 3}},
		{"main=4,east=1", "2", []int{3, 1}},
	} {
		m := newModel(t, test.nodes)
		for range 30 {
			m.requireNoError(m.tryCreateLog("auto", "", twoSyncSites, topology.Setting{Key: "sync_standbys", Value: test.syncStandbys}))
		}
		for _, log := range m.logs {
			actual := listSiteCounts(log)
			if !slices.Equal(actual, test.expected) || log.LacksSyncSites() || !m.newPlanner().isSettled(log) {
				t.Fatalf("on %s, log %s has the replicas %v, expected %v, and the commit set %v",
					test.nodes, log.Name, actual, test.expected, log.ListCommitSetNames())
			}
		}
	}
}

func TestPlacementAcrossSitesIsEven(t *testing.T) {
	m := newModel(t, "main=4,east=4,west=4")
	for range 1200 {
		m.requireNoError(m.tryCreateLog("auto", "", twoSyncSites))
	}
	for name, node := range m.load.nodes {
		isEven := func(actual, mean int) bool { return max(actual-mean, mean-actual) <= mean/10 }
		if !isEven(node.replicaCount, 500) || !isEven(node.primaryCount, 100) || !isEven(node.commitSetCount, 300) {
			t.Errorf("%s has %d replicas, %d primaries and %d entries of commit sets",
				name, node.replicaCount, node.primaryCount, node.commitSetCount)
		}
	}
}

func TestPlacementThatCannotMeetSyncSitesIsRefused(t *testing.T) {
	m := newModel(t, "main=4,east=4,west=4")
	for replicas, expected := range map[string]string{"main=4": "allows them in 1", "main=3,east=1,west=1": "without site main"} {
		if err := m.tryCreateLog(replicas, "", twoSyncSites); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("replicas %s: the error is %v, expected one with %q", replicas, err, expected)
		}
	}
	require.NoError(t, m.tryCreateLog("main=2,east=2,west=1", "", twoSyncSites))
}

// newModelWithLostSite returns logs with sync_sites = 2, none of which has its primary in the unreachable site west.
func newModelWithLostSite(t *testing.T, replicas string) *model {
	m := newModel(t, "main=2,east=2,west=2")
	for range 12 {
		m.requireNoError(m.tryCreateLog(replicas, "main", twoSyncSites))
	}
	m.runSteps()
	delete(m.hosts, "west-1")
	delete(m.hosts, "west-2")
	return m
}

// countUsableReplicas returns one count for each log.
func countUsableReplicas(m *model) (counts []int) {
	planner := m.newPlanner()
	isUnusable := func(member *topology.Member) bool { return !planner.isUsable(member) }
	for _, log := range m.logs {
		counts = append(counts, len(slices.DeleteFunc(log.ListMembersInOrder(), isUnusable)))
	}
	return counts
}

func TestNewSiteCostsNoSpareWhileAnotherSiteIsUnreachable(t *testing.T) {
	m := newModelWithLostSite(t, "auto")
	expectedCounts := countUsableReplicas(m)
	require.Equal(t, "most reachable replicas of a log", slices.Max(expectedCounts), 4)
	m.addNode("north-1")
	m.runSteps()
	require.Equal(t, "reachable replicas of each log", countUsableReplicas(m), expectedCounts)
	m.startNode("west-1")
	m.startNode("west-2")
	m.runSteps()
	m.requireSettled()
	for _, log := range m.logs {
		require.Equal(t, "replicas after the return", formatSites(log), "east=1,main=1,north=1,west=1")
	}
}

func TestCountsThatNameARemovedSiteAreWeakOnlyIfNoOtherSiteReplacesIt(t *testing.T) {
	m := newModelWithLostSite(t, "main=2,east=1,west=2")
	m.addNode("north-1")
	m.addNode("north-2")
	m.removeNode("west-1")
	m.removeNode("west-2")
	m.runSteps()
	m.requireSettled()
	view := topology.NewView(&m.defaultView.Cluster, m.logs[0])
	require.Equal(t, "count of replicas by site", listSiteCounts(m.logs[0]), []int{2, 2, 1})
	require.Equal(t, "weaknesses", FindWeakness(view)+FindSiteWeakness(view), "")

	m.removeNode("north-1")
	m.removeNode("north-2")
	if FindSiteWeakness(topology.NewView(&m.defaultView.Cluster, m.logs[0])) == "" {
		t.Error("FindSiteWeakness reports nothing, although only two sites remain")
	}
}
