package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
)

func TestPlacementGivesEachSiteItsReplicas(t *testing.T) {
	for _, test := range []struct{ nodes, replicas, homeSite, expectedSites, expectedHomeSite string }{
		{"main=6,east=2,west=2", "", "", "east=1,main=4,west=1", "main"},
		{"main=6,east=2,west=2", "", "east", "east=2,main=1,west=1", "east"},
		{"main=6,east=1", "", "east", "east=1,main=3", "east"},
		{"main=3", "", "", "main=3", "main"},
		{"main=6,east=2,west=2", "main=1,east=2", "", "east=2,main=1", "east"},
		{"main=6,east=2,west=2", "main=4,east=1", "east", "east=1,main=4", "east"},
		{"main=6,east=2,west=2", "all", "", "east=2,main=6,west=2", "main"},
	} {
		m := newModel(t, test.nodes)
		m.createLogs(5, test.replicas, test.homeSite)
		m.requireSettled()
		for _, created := range m.logs {
			require.Equal(t, fmt.Sprintf("the sites, home site and primary's site for %+v", test),
				[]string{formatSites(created), created.Placement.HomeSite, created.ListMembersInOrder()[0].Site},
				[]string{test.expectedSites, test.expectedHomeSite, test.expectedHomeSite})
		}
	}
}

func TestEstateIsSpreadEvenly(t *testing.T) {
	m := newModel(t, "main=4,east=4,west=4")
	m.createLogs(3000, "", "")
	m.requireEven(m.countByNode(isReplica), "", 6)
	m.requireEven(m.countByNode(isPrimary), "", 2) // The primary of `default` counts too.
	for _, created := range m.logs {
		for _, member := range created.ListMembersInOrder()[:3] {
			require.Equal(t, "the site of a commit set member", member.Site, created.Placement.HomeSite)
		}
	}
}

func TestLogsOfOneNodeFailOverToAllOthers(t *testing.T) {
	m := newModel(t, "main=10")
	m.createLogs(900, "", "")
	m.requireEven(m.countByNode(isReplica), "", 2)
	successors := m.countByNode(func(c *topology.Configuration, member topology.Member) bool {
		return c.ListCommitSetNames()[0] == "main-5" && c.CommitSet[1].Member == member.ID
	})
	if counts := slices.Collect(maps.Values(successors)); len(counts) != 9 || slices.Max(counts) > 14 {
		t.Fatalf("the 90 logs of main-5 fail over to %v, expected about 10 for each other node", successors)
	}
}

func TestNewLogsAvoidTheNodesOfALargeOne(t *testing.T) {
	m := newModel(t, "main=8")
	m.createLogs(40, "", "")
	large := m.logs[0]
	m.load.SetBytes(large.Log, 1<<40)
	m.logs = nil
	m.createLogs(10, "", "")
	for name, count := range m.countByNode(func(c *topology.Configuration, member topology.Member) bool { return !isPrimary(c, member) }) {
		if large.FindMemberByName(name) != nil {
			t.Errorf("%s has the large log, and got %d new standbys", name, count)
		}
	}
}

func TestUnreachableNodeIsInNoFirstCommitSet(t *testing.T) {
	m := newModel(t, "main=4")
	delete(m.hosts, "main-2")
	m.createLogs(12, "", "")
	for _, created := range m.logs {
		require.Equal(t, "the role of main-2", created.GetRole(created.FindMemberByName("main-2")), topology.RoleAsync)
	}
}

func TestNewLogAvoidsTheLargestSiteWhileThatIsLost(t *testing.T) {
	m := newModel(t, "main=3,east=2,west=2")
	maps.DeleteFunc(m.hosts, func(name string, _ Host) bool { return strings.HasPrefix(name, "main") })
	m.createLogs(6, "", "")
	for _, created := range m.logs {
		require.Equal(t, "whether the commit set has a lost node", strings.Contains(fmt.Sprint(created.ListCommitSetNames()), "main"), false)
	}
}

func TestFormerPlacementKeepsTheReplicasThatStillRetire(t *testing.T) {
	m := newModel(t, "main=3,east=3")
	m.defaultView.ActiveVersion = version.Newest
	m.createLogs(1, "main=3", "")
	place := func(site string) {
		require.NoError(t, m.tryChangeLog(0, topology.Change{Kind: topology.KindSetPlacement, Placement: topology.Placement{Replicas: map[string]int{site: 3}}}))
	}
	place("east")
	for !slices.ContainsFunc(m.logs[0].Members, func(member topology.Member) bool { return m.logs[0].IsRemovalDue(&member) }) {
		require.Equal(t, "whether the move goes on", m.takeStep(0), true)
	}
	additionCount := m.changeCounts[topology.KindAddStandby]
	place("main")
	m.runSteps()
	m.requireSettled()
	require.Equal(t, "the sites", formatSites(m.logs[0]), "main=3")
	require.Equal(t, "the count of additions", m.changeCounts[topology.KindAddStandby], additionCount)
}

func BenchmarkPlanner(b *testing.B) {
	for _, logCount := range []int{100, 10_000} {
		m := newModel(b, "main=4,east=4,west=4")
		m.createLogs(logCount, "", "")
		m.addNode("main-5")
		for name, plan := range map[string]func(){
			"Place": func() {
				_, _ = m.newPlanner().Place(&m.defaultView.Configuration, topology.Change{Log: 1, Name: "new"})
			},
			"PlanLog":       func() { m.newPlanner().PlanLog(m.logs[0]) },
			"PlanRebalance": func() { m.newPlanner().PlanRebalance(m.logs) },
		} {
			b.Run(fmt.Sprintf("%s/logs=%d", name, logCount), func(b *testing.B) {
				for b.Loop() {
					plan()
				}
			})
		}
	}
}

func TestWeakPlacementIsNamed(t *testing.T) {
	m := newModel(t, "main=5")
	m.createLogs(1, "", "")
	m.createLogs(1, "main=3", "")
	require.NoError(t, m.tryCreateLog("main=2", "", topology.Setting{Key: "sync_standbys", Value: "0"}))
	for index, expected := range []string{"", "the loss of one node stops writes", "sync_standbys is 0"} {
		weakness := FindWeakness(topology.NewView(&m.defaultView.Cluster, m.logs[index]))
		if !strings.HasPrefix(weakness, expected) || (weakness == "") != (expected == "") {
			t.Errorf("the weakness of log %d is %q, expected %q", index, weakness, expected)
		}
	}
}

func TestAddedNodeServesOnlyTheLogsThatNeedIt(t *testing.T) {
	m := newModel(t, "main=3")
	for _, replicas := range []string{"all", "", "main=3"} {
		m.createLogs(1, replicas, "")
	}
	m.addNode("main-4")
	m.addNode("main-5")
	m.runSteps()
	m.requireSettled()
	require.Equal(t, "the sites", []string{formatSites(m.logs[0]), formatSites(m.logs[1]), formatSites(m.logs[2])},
		[]string{"main=5", "main=4", "main=3"})
	require.Equal(t, "the changes", m.changeCounts, map[topology.Kind]int{topology.KindAddStandby: 3, topology.KindFinishJoin: 3})
}

func TestRemovalMovesOnlyTheReplicasOfThatNode(t *testing.T) {
	m := newModel(t, "main=7,east=2")
	m.createLogs(140, "", "")
	replicaCount, primaryCount := m.countByNode(isReplica)["main-3"], m.countByNode(isPrimary)["main-3"]
	m.removeNode("main-3")
	m.runSteps()
	m.requireSettled()
	require.Equal(t, "the additions, removals, switchovers and remaining replicas",
		[]int{m.changeCounts[topology.KindAddStandby], m.changeCounts[topology.KindRemoveStandby],
			m.changeCounts[topology.KindSwitchover], m.countByNode(isReplica)["main-3"]},
		[]int{replicaCount, replicaCount, primaryCount, 0})
	m.requireEven(m.countByNode(isReplica), "main", 4)
}

// newModelWithLeavingStandby returns a cluster with one log, and the name of its asynchronous standby.
func newModelWithLeavingStandby(t *testing.T, replicas, history string) (*model, string) {
	m := newModel(t, "main=5")
	m.createLogs(1, replicas, "")
	name := m.logs[0].ListMembersInOrder()[3].Name
	if history != "" {
		require.NoError(t, m.tryChangeLog(0, topology.Change{Kind: topology.KindSetMember, Name: name, Key: "history", Value: history}))
	}
	m.removeNode(name)
	return m, name
}

func TestReachableReplicaLeavesOnlyOnceItsReplacementIsActive(t *testing.T) {
	m, name := newModelWithLeavingStandby(t, "", "7d")
	m.takeStep(0)
	added := m.logs[0].Members[4]
	require.Equal(t, "the new member's window", added.History, m.logs[0].FindMemberByName(name).History)
	require.Equal(t, "the step", m.newPlanner().PlanLog(m.logs[0]), Step{WaitingFor: added.Name + " to join, and to take over from " + name})
	delete(m.hosts, added.Name)
	require.Equal(t, "whether an unreachable replacement blocks the move", m.newPlanner().PlanLog(m.logs[0]).IsBlocked, true)
	m.startNode(added.Name)
	m.runSteps()
	m.requireSettled()
}

func TestReplacementGetsAWindowThatIsSetDuringTheMove(t *testing.T) {
	for _, history := range []string{"7d", "3GiB", "until_trim"} {
		m, name := newModelWithLeavingStandby(t, "", "")
		m.takeStep(0)
		require.NoError(t, m.tryChangeLog(0, topology.Change{Kind: topology.KindSetMember, Name: name, Key: "history", Value: history}))
		expected := m.logs[0].FindMemberByName(name).History
		m.runSteps()
		m.requireSettled()
		require.Equal(t, "the new member's window", m.logs[0].Members[3].History, expected)
	}
}

func TestUnreachableReplicaIsDroppedFirst(t *testing.T) {
	m, name := newModelWithLeavingStandby(t, "", "")
	delete(m.hosts, name)
	m.takeStep(0)
	require.Equal(t, "the count of members, and whether it retires",
		[]any{len(m.logs[0].Members), m.logs[0].FindMemberByName(name).Retiring}, []any{4, true})
	m.runSteps()
	m.requireSettled()
	require.Equal(t, "the sites", formatSites(m.logs[0]), "main=4")
}

func TestDrainingNodeStillLeadsAndSuppliesAMove(t *testing.T) {
	m, name := newModelWithLeavingStandby(t, "", "")
	for _, draining := range []string{name, m.logs[0].ListMembersInOrder()[0].Name} {
		m.hosts[draining] = Host{IsDraining: true}
		require.Equal(t, "the next change once "+draining+" drains", m.newPlanner().PlanLog(m.logs[0]).Change.Kind, topology.KindAddStandby)
	}
}

func TestRetiringReplicaStaysIfItsSuccessorLeavesTheCluster(t *testing.T) {
	m := newModel(t, "main=4")
	m.createLogs(1, "", "")
	members := m.logs[0].ListMembersInOrder()
	require.NoError(t, m.tryChangeLog(0, topology.Change{Kind: topology.KindRemoveStandby, Name: members[1].Name}))
	delete(m.hosts, members[3].Name)
	m.removeNode(members[3].Name)
	m.runSteps()
	m.requireSettled()
	require.Equal(t, "the sites", formatSites(m.logs[0]), "main=3")
}

func TestWindowWithoutASuccessorBlocksTheRemovalUntilItsLossIsAllowed(t *testing.T) {
	m, name := newModelWithLeavingStandby(t, "all", "7d")
	m.runSteps()
	if step := m.newPlanner().PlanLog(m.logs[0]); !step.IsBlocked || !strings.Contains(step.WaitingFor, "--log log-0 --allow-history-loss") {
		t.Fatalf("the step waits for %q, expected a blocked one that names the permission", step.WaitingFor)
	}
	require.NoError(t, m.tryChangeCluster(topology.Change{Kind: topology.KindRemoveStandby, Name: name, AllowHistoryLoss: true}))
	m.runSteps()
	m.requireSettled()
}

func TestPermissionToLoseHistoryIsNotUsedWhereAMoveKeepsIt(t *testing.T) {
	m, name := newModelWithLeavingStandby(t, "", "7d")
	require.NoError(t, m.tryChangeCluster(topology.Change{Kind: topology.KindRemoveStandby, Name: name, AllowHistoryLoss: true}))
	for m.takeStep(0) {
		if member := m.logs[0].FindMemberByName(name); member != nil && member.MayLoseHistory {
			t.Fatalf("%s may lose history, although it is reachable and its window has a successor", name)
		}
	}
	m.requireSettled()
}

func TestSettingsOfANodeReachItsReplicas(t *testing.T) {
	m := newModel(t, "main=5")
	m.createLogs(10, "", "")
	m.createLogs(1, "all", "")
	require.NoError(t, m.tryChangeCluster(topology.Change{Kind: topology.KindSetMember, Name: "main-4", Key: "sync_eligible", Value: "false"}))
	m.runSteps()
	m.requireSettled()
	require.Equal(t, "the replicas on main-4", m.countByNode(isReplica)["main-4"], 1)
	placedOnAll := m.logs[10]
	require.Equal(t, "its role in the log on all nodes", placedOnAll.GetRole(placedOnAll.FindMemberByName("main-4")), topology.RoleAsync)

	require.NoError(t, m.tryChangeLog(10, topology.Change{Kind: topology.KindDropHold, Name: "main-4"}))
	m.requireSettled()
	require.NoError(t, m.tryChangeCluster(topology.Change{Kind: topology.KindResyncStandby, Name: "main-4"}))
	m.runSteps()
	require.Equal(t, "the state after a resync of the node", m.logs[10].FindMemberByName("main-4").State, topology.StateActive)
	require.NoError(t, m.tryChangeLog(10, topology.Change{Kind: topology.KindDropHold, Name: "main-4"}))
	m.requireSettled() // One resync of the node is one of each replica.
}

func TestNewHomeSiteGetsThePrimary(t *testing.T) {
	m := newModel(t, "main=4,east=4")
	m.createLogs(1, "", "main")
	require.NoError(t, m.tryChangeLog(0, topology.Change{Kind: topology.KindSetPlacement, Placement: topology.Placement{HomeSite: "east"}}))
	m.runSteps()
	m.requireSettled()
	require.Equal(t, "the sites, and the primary's",
		[]string{formatSites(m.logs[0]), m.logs[0].ListMembersInOrder()[0].Site}, []string{"east=4,main=1", "east"})
	require.Equal(t, "the count of switchovers", m.changeCounts[topology.KindSwitchover], 1)
}

func TestRebalanceFillsANewNodeWithFewMoves(t *testing.T) {
	m := newModel(t, "main=4,east=4,west=4")
	m.createLogs(600, "", "")
	m.runRebalance()
	clear(m.changeCounts)
	m.addNode("main-5")
	m.requireSettled()
	plan := m.runRebalance()
	m.requireSettled()
	replicas, primaries := m.countByNode(isReplica), m.countByNode(isPrimary)
	m.requireEven(replicas, "main", 1)
	m.requireEven(primaries, "main", 1)
	actual := []int{m.changeCounts[topology.KindAddStandby], m.changeCounts[topology.KindSwitchover]}
	require.Equal(t, "the counts of moved replicas and primaries", actual, []int{replicas["main-5"], primaries["main-5"]})
	require.Equal(t, "the count of planned moves", len(plan), actual[0]+actual[1])
}

func TestRebalanceEvensBytes(t *testing.T) {
	m := newModel(t, "main=8")
	m.createLogs(160, "", "")
	sizes := map[ids.LogID]int64{}
	for _, configuration := range m.logs {
		if sizes[configuration.Log] = 1; configuration.FindMemberByName("main-2") != nil {
			sizes[configuration.Log] = 100 << 30
		}
		m.load.SetBytes(configuration.Log, sizes[configuration.Log])
	}
	countLarge := func() int {
		return m.countByNode(func(c *topology.Configuration, _ topology.Member) bool { return sizes[c.Log] > 1 })["main-2"]
	}
	before := countLarge()
	m.runRebalance()
	if after := countLarge(); after > before*4/5 {
		t.Fatalf("main-2 has %d of the %d large logs, expected at most four fifths", after, before)
	}
}

func TestRandomChangesSettle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sites := []string{"main", "east", "west"}
		m := newModel(t, fmt.Sprintf("main=%d,east=%d", rapid.IntRange(3, 6).Draw(t, "mainCount"), rapid.IntRange(1, 4).Draw(t, "eastCount")))
		m.createLogs(1, "", "")
		for count := range 30 {
			name := rapid.SampledFrom(m.defaultView.Nodes).Draw(t, "node").Name
			index := rapid.IntRange(0, len(m.logs)-1).Draw(t, "log")
			requests := []string{"", "all", "main=3", "main=4,east=1", "main=1,east=2", "east=2,west=2"}
			request, _ := topology.ParseReplicas(rapid.SampledFrom(requests).Draw(t, "replicas"))
			request.HomeSite = rapid.SampledFrom(append(sites, "", "", "")).Draw(t, "homeSite")
			var err error
			switch rapid.IntRange(0, 8).Draw(t, "action") {
			case 0:
				err = m.tryCreateLog(request.String(), request.HomeSite)
			case 1:
				err = m.tryChangeLog(index, topology.Change{Kind: topology.KindSetPlacement, Placement: request})
			case 2:
				m.addNode(fmt.Sprintf("%s-%d", rapid.SampledFrom(sites).Draw(t, "site"), 10+count))
			case 3:
				err = m.tryChangeCluster(topology.Change{Kind: topology.KindRemoveStandby, Name: name})
				if err == nil && rapid.Bool().Draw(t, "isUnreachable") && len(m.hosts) == len(m.defaultView.Nodes) {
					delete(m.hosts, name)
				}
			case 4:
				value := fmt.Sprint(rapid.Bool().Draw(t, "isEligible"))
				err = m.tryChangeCluster(topology.Change{Kind: topology.KindSetMember, Name: name, Key: "sync_eligible", Value: value})
			case 5:
				m.runSteps()
				m.runRebalance()
			case 6:
				err = m.tryChangeLog(index, topology.Change{Kind: topology.KindRemoveStandby, Name: name})
			default:
				for range rapid.IntRange(1, 4).Draw(t, "stepCount") {
					m.takeStep(index)
				}
			}
			if err != nil && !isRefusal(err) {
				t.Fatalf("%v", err)
			}
		}
		m.runSteps()
		checkSettledLogs(t, m)
	})
}

func checkSettledLogs(t *rapid.T, m *model) {
	m.requireSettled()
	capacities := m.defaultView.CountNodesBySite()
	for _, configuration := range m.logs {
		counts := map[string]int{}
		for _, member := range configuration.Members {
			counts[member.Site]++
			if node := m.defaultView.FindNode(member.Name); node.IsLeaving || node.SyncEligible != member.SyncEligible {
				t.Fatalf("the replica %+v does not match its node %+v", member, node)
			}
		}
		for site, capacity := range capacities {
			expectedCount := min(capacity.NodeCount, configuration.Placement.Replicas[site])
			if configuration.Placement.IsAll {
				expectedCount = capacity.NodeCount
			} else if len(configuration.Placement.Replicas) == 0 {
				expectedCount = 1
			}
			if counts[site] < expectedCount {
				t.Fatalf("a log with replicas %s has %s", configuration.Placement, formatSites(configuration))
			}
		}
	}
	counted := m.countByNode(isReplica)
	for _, node := range m.defaultView.Nodes {
		if actual, expected := m.load.getNode(node.Name).replicaCount, counted[node.Name]+countFalse(node.IsLeaving); actual != expected {
			t.Fatalf("the load has %d replicas on %s, expected %d", actual, node.Name, expected)
		}
	}
}

func TestRetiringMemberThatCannotLeaveTheCommitSetBlocksItsLog(t *testing.T) {
	for expected, prepare := range map[string]func(m *model, name string){
		"--allow-history-loss": func(m *model, name string) {
			require.NoError(t, m.tryChangeLog(0, topology.Change{Kind: topology.KindSetMember, Name: name, Key: "history", Value: "7d"}))
		},
		"add or start a standby": func(m *model, _ string) { delete(m.hosts, m.logs[0].ListMembersInOrder()[3].Name) },
	} {
		m := newModel(t, "main=4")
		m.createLogs(1, "all", "")
		name := m.logs[0].ListMembersInOrder()[1].Name
		require.NoError(t, m.tryChangeLog(0, topology.Change{Kind: topology.KindRemoveStandby, Name: name}))
		prepare(m, name)
		if step := m.newPlanner().PlanLog(m.logs[0]); !step.IsBlocked || !strings.Contains(step.WaitingFor, expected) {
			t.Errorf("the step waits for %q, expected a blocked one with %q", step.WaitingFor, expected)
		}
	}
}

// Of four logs on three nodes, one node leads two. If the other two logs move first, it has no standby replica left to give up.
func TestRebalanceEvensReplicasWhicheverNodesHaveThePrimaries(t *testing.T) {
	for seed := range uint64(100) {
		m := newModel(t, "main=3")
		m.random = rand.New(rand.NewPCG(seed, seed))
		for range 4 {
			m.requireNoError(m.tryCreateLog("main=3", "", topology.Setting{Key: "sync_standbys", Value: "1"}))
		}
		m.addNode("main-4")
		m.runRebalance()
		m.requireSettled()
		m.requireEven(m.countByNode(isReplica), "main", 0)
	}
}

func TestRebalanceKeepsAPrimaryThatHasNoSuccessor(t *testing.T) {
	m := newModel(t, "main=3")
	for range 12 {
		m.requireNoError(m.tryCreateLog("main=1", "", topology.Setting{Key: "sync_standbys", Value: "0"}))
	}
	m.addNode("main-4")
	require.Equal(t, "the count of planned moves", len(m.runRebalance()), 0)
}

func TestUnreachableReplicaHasItsSuccessorBeforeItMayLoseHistory(t *testing.T) {
	m, name := newModelWithLeavingStandby(t, "", "7d")
	require.NoError(t, m.tryChangeCluster(topology.Change{Kind: topology.KindRemoveStandby, Name: name, AllowHistoryLoss: true}))
	delete(m.hosts, name)
	for !m.logs[0].FindMemberByName(name).MayLoseHistory {
		require.Equal(t, "whether a step is due", m.takeStep(0), true)
	}
	require.Equal(t, "whether the window has a successor", m.logs[0].HasWindowSuccessor(m.logs[0].FindMemberByName(name)), true)
}

func TestTemporarySyncStandbysKeepsTheLostReplicas(t *testing.T) {
	m := newModel(t, "main=4,east=1")
	m.createLogs(1, "", "main")
	for _, name := range []string{"main-1", "main-2", "main-3", "main-4"} {
		if name != m.logs[0].FindMember(m.logs[0].Primary().Member).Name {
			delete(m.hosts, name)
		}
	}
	change := topology.Change{Kind: topology.KindSetPolicy, Key: "sync_standbys", IsTemporary: true}
	for _, change.Value = range []string{"1", "0"} {
		m.requireNoError(m.tryChangeLog(0, change))
		commitSet := m.logs[0].CommitSet[:m.logs[0].Policy.SyncStandbys+1]
		m.requireNoError(m.tryChangeLog(0, topology.Change{Kind: topology.KindSetCommitSet, CommitSet: commitSet}))
		m.runSteps()
		require.Equal(t, "the sites with a temporary sync_standbys of "+change.Value, formatSites(m.logs[0]), "east=1,main=4")
	}
	change.IsTemporary = false
	m.requireNoError(m.tryChangeLog(0, change))
	m.runSteps()
	require.Equal(t, "the sites once an operator has chosen that value", formatSites(m.logs[0]), "east=1,main=2")
}
