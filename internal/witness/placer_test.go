package witness

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/placement"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// placerCluster proposes what the primaries would in a move, and checks that every member of a log is a node.
type placerCluster struct {
	*cluster
	// isJoinHeld keeps every joining member of the other logs from becoming active.
	isJoinHeld bool
}

func newPlacerCluster(t *testing.T, seed uint64) *placerCluster {
	c := &placerCluster{cluster: newHealthyCluster(t, seed)}
	c.schedule(0, c.tickPrimaries)
	return c
}

func (c *placerCluster) listLeaderLogs() []*topology.View {
	if leader := c.findLeader(); leader != "" {
		return c.hosts[leader].core.ListLogs()
	}
	return nil
}

func (c *placerCluster) tickPrimaries() {
	c.schedule(TickInterval, c.tickPrimaries)
	for _, view := range c.listLeaderLogs() {
		for _, member := range view.Members {
			if view.FindNode(member.Name) == nil {
				c.t.Fatalf("%s is a member of log %s, and has left the cluster", member.Name, view.GetName())
			}
		}
		primary := c.hosts[getPrimaryMember(&view.Configuration).Name]
		if change := c.findMoveChange(view); change.Kind != "" && primary.running {
			change.Log, change.IfEpoch, change.Proposer = view.Log, view.Epoch, view.Primary()
			c.sendControl(primary, c.hosts[c.findLeader()].Endpoint, &wire.Control{Propose: []topology.Change{change}})
		}
	}
}

func (c *placerCluster) findMoveChange(view *topology.View) topology.Change {
	members, size := view.ListMembersInOrder(), len(view.CommitSet)
	for index, member := range members {
		isTarget := member.ID == view.SwitchoverTarget
		switch {
		case view.IsRemovalDue(member):
			return topology.Change{Kind: topology.KindFinishRemoval, Name: member.Name}
		case member.State == topology.StateJoining && (view.Log == ids.DefaultLog || !c.isJoinHeld):
			return topology.Change{Kind: topology.KindFinishJoin, Name: member.Name}
		case view.Log == ids.DefaultLog || index == 0:
		case index < size && (isTarget || members[0].Retiring && !member.Retiring):
			return topology.Change{Kind: topology.KindSwitchover, Successor: view.CommitSet[index]}
		case index >= size && member.CanEnterCommitSet():
			replaced := slices.IndexFunc(members[1:size], func(standby *topology.Member) bool { return standby.Retiring || isTarget })
			if replaced >= 0 {
				commitSet, process := slices.Clone(view.CommitSet), c.hosts[member.Name].node.report.Process
				process.Member = member.ID
				commitSet[replaced+1] = process
				return topology.Change{Kind: topology.KindSetCommitSet, CommitSet: commitSet}
			}
		}
	}
	return topology.Change{}
}

func (c *placerCluster) commitChange(change topology.Change) {
	c.t.Helper()
	_, err := c.submitRequest("w3", Request{Change: change})
	require.NoError(c.t, err)
}

func (c *placerCluster) addMainNode(name string) {
	added := c.addHost(name, "main", false)
	c.startHost(name)
	c.commitChange(topology.Change{
		Kind: topology.KindAddStandby, Member: topology.Member{Name: name, Site: "main", Address: added.Address, SyncEligible: true},
	})
	c.runFor(time.Second)
}

func newCreationInMain(index, replicaCount int) Request {
	return Request{Change: topology.Change{
		Kind: topology.KindCreateLog, Name: fmt.Sprint("log-", index),
		Placement: topology.Placement{Replicas: map[string]int{"main": replicaCount}},
	}}
}

func (c *placerCluster) createLogsInMain(logCount, replicaCount int) {
	doneCount := 0
	for index := range logCount {
		c.startRequest("w3", newCreationInMain(index, replicaCount), func(_ Result, err error) {
			require.NoError(c.t, err)
			doneCount++
		})
	}
	c.waitUntil("the logs exist", submitTimeout, func() bool { return doneCount == logCount })
}

// countMembers counts by node, in the logs other than ids.DefaultLog.
func (c *placerCluster) countMembers(isCounted func(*topology.View, topology.Member) bool) map[string]int {
	counts := map[string]int{}
	for _, view := range c.listLeaderLogs() {
		for _, member := range view.Members {
			if view.Log != ids.DefaultLog && isCounted(view, member) {
				counts[member.Name]++
			}
		}
	}
	return counts
}

func isAnyMember(*topology.View, topology.Member) bool { return true }

func isJoiningMember(_ *topology.View, member topology.Member) bool {
	return member.State == topology.StateJoining
}

func requireEvenCounts(t *testing.T, counts map[string]int, expectedNodeCount, maxDifference int) {
	t.Helper()
	values := slices.Collect(maps.Values(counts))
	if len(values) != expectedNodeCount || slices.Max(values)-slices.Min(values) > maxDifference {
		t.Fatalf("the counts are %v, expected %d that differ by at most %d", counts, expectedNodeCount, maxDifference)
	}
}

func (c *placerCluster) waitForRemoval(name string) {
	c.t.Helper()
	c.waitUntil(name+" has left", time.Minute, func() bool { return c.newest.FindNode(name) == nil })
}

func TestNextLeaderContinuesTheRemovalOfANode(t *testing.T) {
	c := newPlacerCluster(t, 1)
	for _, name := range []string{"main-4", "main-5", "main-6"} {
		c.addMainNode(name)
	}
	c.createLogsInMain(240, 4)
	c.isJoinHeld = true
	c.commitChange(topology.Change{Kind: topology.KindRemoveStandby, Name: "main-4"})
	intentEpoch := c.newest.ClusterEpoch
	c.runFor(3 * time.Second)
	joinCount := 0
	for _, count := range c.countMembers(isJoiningMember) {
		joinCount += count
	}
	require.Equal(t, "the count of moves in progress", joinCount, 2*activeMovesPerStep)
	require.Equal(t, "the replicas that remain meanwhile", c.countMembers(isAnyMember)["main-4"], 160)

	c.killHost(c.findLeader())
	c.isJoinHeld = false
	c.waitUntil("the next cluster epoch", time.Minute, func() bool { return c.newest.ClusterEpoch != intentEpoch })
	require.Equal(t, "the node in that epoch", c.newest.FindNode("main-4"), nil)
	requireEvenCounts(t, c.countMembers(isAnyMember), 5, 4)
}

func TestUnreachableNodeLeavesWithoutWaitingForReplacements(t *testing.T) {
	c := newPlacerCluster(t, 1)
	c.addMainNode("main-4")
	c.addMainNode("main-5")
	c.createLogsInMain(2, 4)
	name := ""
	for _, view := range c.listLeaderLogs()[1:] {
		for _, member := range view.Members {
			isPrimary := func(view *topology.View, member topology.Member) bool { return view.Primary().Member == member.ID }
			if !c.newest.IsInCommitSet(c.newest.FindMemberByName(member.Name).ID) && c.countMembers(isPrimary)[member.Name] == 0 {
				name = member.Name
			}
		}
	}
	c.killHost(name)
	c.isJoinHeld = true
	c.commitChange(topology.Change{Kind: topology.KindRemoveStandby, Name: name})
	c.waitForRemoval(name)
	c.isJoinHeld = false
	c.runFor(time.Second)
	requireEvenCounts(t, c.countMembers(isAnyMember), 4, 0)
}

// The creation may be placed on the node before its removal is known, and the removal decided before any other log exists.
func TestLogThatIsCreatedDuringARemovalKeepsNoReplicaThere(t *testing.T) {
	for delay := -60 * time.Millisecond; delay <= 60*time.Millisecond; delay += 10 * time.Millisecond {
		c := newPlacerCluster(t, 1)
		isCreated := false
		c.schedule(60*time.Millisecond+delay, func() {
			c.startRequest("w3", Request{Change: topology.Change{Kind: topology.KindCreateLog, Name: "orders"}}, func(_ Result, err error) {
				require.NoError(t, err)
				isCreated = true
			})
		})
		c.runFor(60 * time.Millisecond)
		c.commitChange(topology.Change{Kind: topology.KindRemoveStandby, Name: "west-1"})
		c.waitForRemoval("west-1")
		c.runFor(time.Second)
		require.Equal(t, "whether the log exists, and its replicas on west-1",
			[]any{isCreated, c.countMembers(isAnyMember)["west-1"]}, []any{true, 0})
	}
}

func TestNodeThatAnotherLogNeedsCannotGo(t *testing.T) {
	for syncStandbys, expected := range map[string]string{"4": "sync_standbys = 4 of log orders need 5", "0": "no synchronous standby"} {
		c := newPlacerCluster(t, 1)
		c.commitChange(topology.Change{
			Kind: topology.KindCreateLog, Name: "orders", Placement: topology.Placement{HomeSite: "west"},
			Settings: []topology.Setting{{Key: "sync_standbys", Value: syncStandbys}},
		})
		if syncStandbys == "0" { // A reachable primary hands over.
			c.killHost("west-1")
			c.runFor(15 * time.Second)
		}
		for _, change := range []topology.Change{
			{Kind: topology.KindRemoveStandby, Name: "west-1"},
			{Kind: topology.KindSetMember, Name: "west-1", Key: "sync_eligible", Value: "false"},
		} {
			_, err := c.submitRequest("w3", Request{Change: change})
			require.ErrorContains(t, err, expected)
		}
	}
}

func TestRemovalNeedsOneEpochWhileDefaultIsTheOnlyLog(t *testing.T) {
	c := newPlacerCluster(t, 1)
	result, err := c.submitRequest("w3", Request{Change: topology.Change{Kind: topology.KindRemoveStandby, Name: "west-1"}})
	require.NoError(t, err)
	require.Equal(t, "the node", result.Current.FindNode("west-1"), nil)
}

func TestOnlyARebalanceFillsANewNode(t *testing.T) {
	c := newPlacerCluster(t, 1)
	c.createLogsInMain(40, 3)
	c.addMainNode("main-4")
	c.runFor(2 * time.Second)
	require.Equal(t, "the replicas on the new node", c.countMembers(isAnyMember)["main-4"], 0)

	c.commitChange(topology.Change{Kind: topology.KindRebalance})
	c.waitUntil("a move has started", 5*time.Second, func() bool { return len(c.countMembers(isJoiningMember)) > 0 })
	c.killHost(c.findLeader())
	c.waitUntil("the rebalance has ended", time.Minute, func() bool { return !c.newest.IsRebalancing })
	requireEvenCounts(t, c.countMembers(isAnyMember), 4, 0)
	primaryCounts := c.countMembers(func(view *topology.View, member topology.Member) bool { return view.Primary().Member == member.ID })
	primaryCounts[getPrimaryMember(&c.newest.Configuration).Name]++
	requireEvenCounts(t, primaryCounts, 4, 1)
	require.Equal(t, "whether a log is moving", slices.ContainsFunc(c.listLeaderLogs(), func(view *topology.View) bool {
		return placement.IsMoving(&view.Configuration)
	}), false)
}

func TestEveryWitnessPlacesNewLogsAwayFromALargeOne(t *testing.T) {
	c := newPlacerCluster(t, 1)
	for _, name := range []string{"main-4", "main-5", "main-6"} {
		c.addMainNode(name)
	}
	c.createLogsInMain(2, 3)
	large := c.listLeaderLogs()[1]
	offsets := &c.hosts[getPrimaryMember(&large.Configuration).Name].node.savedOffsets
	offsets.Set(large.Log, large.Term, ids.Point{})
	offsets.SetBytes(large.Log, 1<<40)
	c.runFor(2 * savedOffsetInterval)

	for _, name := range c.witnesses {
		for _, planner := range []*placement.Planner{c.hosts[name].core.newPlanner(), c.hosts[name].core.capturePlanner()()} {
			for log := range ids.LogID(2) {
				change := newCreationInMain(2, 3).Change
				change.Log = log + 1
				placed, err := planner.Place(&c.newest.Configuration, change)
				require.NoError(t, err)
				for _, standby := range placed.Replicas[1:] {
					require.Equal(t, "the large log's replica on "+standby.Node, large.FindMemberByName(standby.Node), nil)
				}
			}
		}
	}
}

// The replica that is to take over has stopped, so the move waits for an operator.
func TestBlockedMoveDoesNotHoldUpARebalance(t *testing.T) {
	c := newPlacerCluster(t, 1)
	c.createLogsInMain(8, 3)
	result, err := c.submitRequest("w3", Request{Change: topology.Change{
		Kind: topology.KindCreateLog, Name: "blocked", Placement: topology.Placement{Replicas: map[string]int{"west": 1}},
		Settings: []topology.Setting{{Key: "sync_standbys", Value: "0"}},
	}})
	require.NoError(t, err)
	c.isJoinHeld = true
	c.commitChange(topology.Change{
		Kind: topology.KindSetPlacement, Log: result.Current.Log, Placement: topology.Placement{Replicas: map[string]int{"east": 1}},
	})
	c.waitUntil("east-1 is joining", activeMoveTimeout/2, func() bool { return c.countMembers(isJoiningMember)["east-1"] == 1 })
	c.killHost("east-1")
	c.runFor(15 * time.Second)
	c.isJoinHeld = false
	c.addMainNode("main-4")
	c.commitChange(topology.Change{Kind: topology.KindRebalance})
	c.waitUntil("the rebalance has ended", activeMoveTimeout/2, func() bool { return !c.newest.IsRebalancing })
	require.Equal(t, "the replicas on the new node", c.countMembers(isAnyMember)["main-4"], 6)
	require.Equal(t, "whether the blocked log is moving", slices.ContainsFunc(c.listLeaderLogs(), func(view *topology.View) bool {
		return placement.IsMoving(&view.Configuration)
	}), true)
}

func TestRebalanceWaitsForTheFirstProbeOfANewNode(t *testing.T) {
	c := newPlacerCluster(t, 1)
	c.createLogsInMain(8, 3)
	added := c.addHost("main-4", "main", false)
	c.startHost(added.Name)
	added.frozen = true
	c.commitChange(topology.Change{
		Kind: topology.KindAddStandby, Member: topology.Member{Name: added.Name, Site: "main", Address: added.Address, SyncEligible: true},
	})
	c.commitChange(topology.Change{Kind: topology.KindRebalance})
	c.runFor(2 * standbyProbeInterval)
	c.resumeHost(added.Name)
	c.waitUntil("the rebalance has ended", time.Minute, func() bool { return !c.newest.IsRebalancing })
	require.Equal(t, "the replicas on the new node", c.countMembers(isAnyMember)[added.Name], 6)
}
