package witness

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

var remoteNodes = []string{"east-1", "west-1"}

const (
	trustDisksJSON    = `{"kind": "trust_disks"}`
	allowDataLossJSON = `{"kind": "allow_data_loss"}`
)

// createPlacedLog creates a log with one synchronous standby.
func (c *cluster) createPlacedLog(name, replicas string) *topology.Configuration {
	c.t.Helper()
	request := newCreation(name)
	placement, err := topology.ParseReplicas(replicas)
	require.NoError(c.t, err)
	request.Change.Placement, request.Change.Settings = placement, []topology.Setting{{Key: "sync_standbys", Value: "1"}}
	c.requireDone(request)
	c.runFor(time.Second)
	return c.findRecord(name)
}

// findRecord returns the leader's record of the log name, or nil.
func (c *cluster) findRecord(name string) *topology.Configuration {
	if found := c.hosts[c.findLeader()].core.FindLog(name); found != nil {
		return &found.Configuration
	}
	return nil
}

func (c *cluster) getLeaderStatus() Status { return c.hosts[c.findLeader()].core.GetStatus() }

func (c *cluster) hasRecovered() bool { return c.findLeader() != "" && !c.getLeaderState().hasLoss() }

func (c *cluster) requireWait(command string, texts ...string) {
	c.t.Helper()
	status := c.getLeaderStatus()
	for _, text := range texts {
		require.ErrorContains(c.t, errors.New(status.WaitingFor), text)
	}
	require.Equal(c.t, "the command for "+status.WaitingFor, status.Command, command)
	require.Equal(c.t, "Halted", status.Halted, len(texts) > 0)
}

// changeLog sets sync_timeout to a value that the log does not have.
func (c *cluster) changeLog(name string) (Result, error) {
	value := fmt.Sprintf("%dms", 100+c.now.Sub(testStart).Milliseconds()%4000)
	change := topology.Change{Kind: topology.KindSetPolicy, Key: "sync_timeout", Value: value}
	return c.submitRequest("w2", Request{LogName: name, Change: change})
}

func (c *cluster) requireChange(name string) *topology.View {
	c.t.Helper()
	result, err := c.changeLog(name)
	require.NoError(c.t, err)
	c.runFor(time.Second)
	return result.Current
}

// saveNodeImage returns a function that restarts the node with its current replicas of the logs other than ids.DefaultLog.
func (c *cluster) saveNodeImage(name string) (restore func()) {
	node, replicas := c.hosts[name].node, map[ids.LogID]*stubReplica{}
	pastRemovals := maps.Clone(node.pastRemovals)
	for log, replica := range node.replicas {
		replicas[log] = new(*replica)
	}
	return func() {
		c.killHost(name)
		node.replicas, node.pastRemovals = replicas, pastRemovals
		c.startHost(name)
	}
}

func (c *cluster) listHolders(log ids.LogID) (names []string) {
	for _, name := range c.nodes {
		if c.hosts[name].node.replicas[log] != nil {
			names = append(names, name)
		}
	}
	return names
}

func (c *cluster) restoreEmptyWitnesses() {
	c.expectsLostEpochs = true
	c.restoreWitnessesFrom(c.newest.ListCommitSetNames()[0], c.witnesses)
	c.runFor(3 * time.Second)
}

// moveToRemoteNodes commits what a move would, in one epoch.
func (c *cluster) moveToRemoteNodes(old *topology.Configuration) *topology.Configuration {
	moved := *old
	moved.Epoch++
	moved.Term, moved.Members, moved.CommitSet, moved.Tombstones = ids.Term(moved.Epoch), nil, nil, nil
	moved.Placement = topology.Placement{Replicas: map[string]int{"east": 1, "west": 1}, HomeSite: "east"}
	for _, member := range old.Members {
		moved.Tombstones = append(moved.Tombstones, topology.Tombstone{Member: member, Removed: moved.Epoch})
	}
	for _, name := range remoteNodes {
		member := *c.newest.FindMemberByName(name)
		member.ID = ids.MemberID(moved.NextID)
		moved.NextID++
		moved.Members = append(moved.Members, member)
		process := c.hosts[name].node.report.Process
		process.Member = member.ID
		moved.CommitSet = append(moved.CommitSet, process)
	}
	leader := c.hosts[c.findLeader()]
	change := topology.Change{Kind: topology.KindSwitchover, Log: old.Log, IfEpoch: old.Epoch}
	entry := topology.HistoryEntry{Epoch: moved.Epoch, Change: change}
	proposal := &batch{IfClusterEpoch: c.newest.ClusterEpoch, Transitions: []transition{{Configuration: &moved, Entry: entry}}}
	c.checkWitness(leader, leader.core.runEvent(c.now, func() { leader.core.proposeCommand(command{Batch: proposal}) }))
	c.runFor(2 * time.Second)
	require.Equal(c.t, "the holders after the move", c.listHolders(old.Log), remoteNodes)
	return &moved
}

func TestRestoreBringsBackEveryLogInPagesWhileLeadersChange(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 3*maxBatchedAdoptions)
	expected := c.getLeaderState().listEpochs()
	c.restoreWitnessesFrom("main-1", c.witnesses)
	c.waitUntil("some logs are back", 5*time.Second, func() bool { return len(c.hosts["w3"].core.ListLogs()) > 1 })
	_, err := c.hosts["w3"].core.ResolveLog("other", 0)
	require.ErrorIs(t, err, ErrUnknownLog)
	require.ErrorIs(t, c.hosts["w3"].core.checkLogList(), ErrUnavailable)
	c.killHost(c.findLeader())
	c.waitUntil("the recovery ends", 10*time.Second, c.hasRecovered)
	require.Equal(t, "epochs", c.getLeaderState().listEpochs(), expected)
	c.requireWait("")
}

func BenchmarkRestoreOfTheMostLogs(b *testing.B) {
	c, _ := newClusterWithCreatedLogs(b, topology.MaxLogCount-1)
	for b.Loop() {
		c.restoreWitnessesFrom("main-1", c.witnesses)
		elapsed := c.waitUntil("the recovery ends", time.Minute, c.hasRecovered)
		require.Equal(b, "the count of logs", len(c.getLeaderState().Logs), topology.MaxLogCount)
		b.ReportMetric(elapsed.Seconds(), "simulated_s")
	}
}

func TestOldDisksHaltOnlyTheLogsWhoseEpochsTheyLack(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 2)
	restoreImages := c.saveWitnessImages()
	lost, created := c.requireChange("log-0"), c.createPlacedLog("orders", "main=2")
	restoreImages()
	c.runFor(3 * time.Second)
	c.requireWait(commandTrustDisks, "log-0 (changed in", "orders (created in")
	_, err := c.changeLog("log-0")
	require.ErrorContains(t, err, "failover --log default --trust-disks")
	_, err = c.submitRequest("w2", newCreation("orders"))
	require.ErrorIs(t, err, ErrUnavailable)
	c.requireChange("log-1")

	plan, err := c.submitRequest("w3", Request{Change: topology.Change{Kind: topology.KindTrustDisks}, DryRun: true})
	require.NoError(t, err)
	require.ErrorContains(t, errors.New(plan.Summary), "orders (created in")
	require.Equal(t, "the lost log before the override", c.findRecord("orders"), nil)
	c.commitJSON("w3", trustDisksJSON)
	c.runFor(time.Second)
	require.Equal(t, "the changed log", string(encodeJSON(c.findRecord("log-0"))), string(encodeJSON(lost.Configuration)))
	require.Equal(t, "the created log", string(encodeJSON(c.findRecord("orders"))), string(encodeJSON(created)))
	c.requireWait("")
	require.Equal(t, "the next epoch", c.requireChange("log-0").Epoch, lost.Epoch+1)
}

func TestLostEpochOfOneLogHoldsTheOthersWhileANodeIsUnreported(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 2)
	restoreImages := c.saveWitnessImages()
	c.requireChange("log-0")
	c.killHost("west-1")
	restoreImages()
	c.runFor(3 * time.Second)
	c.requireWait(commandTrustDisks, "default, log-1 (the witnesses have lost epochs of other logs; start or reconnect west-1)")
	_, err := c.changeLog("log-1")
	require.ErrorContains(t, err, "west-1")
	c.commitJSON("w3", trustDisksJSON)
	skipped := c.requireChange("log-1")
	require.Equal(t, "the forced term", skipped.ForcedTerm, ids.Term(skipped.Epoch))
	require.Equal(t, "the epoch after the skip", c.requireChange("log-1").Epoch, skipped.Epoch+1)
}

func TestLogThatALostEpochMovedGetsNoPrimaryOnItsFormerNodes(t *testing.T) {
	t.Parallel()
	for _, isLost := range []bool{false, true} {
		c, _ := newClusterWithCreatedLogs(t, 0)
		old := c.createPlacedLog("orders", "main=2")
		restoreImages := c.saveWitnessImages()
		moved := c.moveToRemoteNodes(old)
		c.blockLinks(remoteNodes, c.witnesses)
		applyToNames(mainNodes, c.killHost)
		applyToNames(mainNodes, c.startHost)
		restoreImages()
		c.runFor(3 * time.Second)
		c.commitJSON("w3", trustDisksJSON)
		c.runFor(3 * time.Second)
		c.requireWait(commandAllowDataLoss, "orders (no reachable data node has that epoch; start or reconnect east-1, west-1)")
		require.Equal(t, "the epoch while it waits", c.findRecord("orders").Epoch, old.Epoch)
		if isLost {
			c.commitJSON("w3", allowDataLossJSON)
			c.runFor(3 * time.Second)
			require.Equal(t, "whether a forced term outranks the move", c.findRecord("orders").ForcedTerm > moved.Term, true)
		}
		clear(c.blocked)
		c.runFor(3 * time.Second)
		c.requireWait("")
		require.Equal(t, "whether the move is adopted", c.findRecord("orders").Epoch == moved.Epoch, !isLost)
		require.Equal(t, "whether east-1 keeps its records", c.hosts["east-1"].node.replicas[old.Log] != nil, true)
	}
}

func TestQuorumOfNodesWithoutALogsReplicasProvesNothingAboutIt(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 1)
	c.createPlacedLog("remote", "east=1,west=1")
	restoreImages := c.saveWitnessImages()
	lost := c.requireChange("remote")
	c.blockLinks(remoteNodes, c.witnesses)
	restoreImages()
	c.runFor(3 * time.Second)
	c.requireWait(commandTrustDisks, "remote (too few replicas have answered", "start or reconnect east-1, west-1)")
	_, err := c.changeLog("remote")
	require.ErrorContains(t, err, "too few replicas")
	require.Equal(t, "the forced term of a log with a quorum", c.requireChange("log-0").ForcedTerm, 0)

	c.commitJSON("w3", trustDisksJSON)
	c.runFor(2 * time.Second)
	c.requireWait(commandAllowDataLoss, "remote (records may have been saved in a lost epoch")
	clear(c.blocked)
	c.runFor(2 * time.Second)
	require.Equal(t, "the adopted epoch", c.findRecord("remote").Epoch, lost.Epoch)
}

func TestLogWhosePrimaryIsUnreportedWaitsAndTheOthersGoOn(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 3)
	before, led := c.listTerms(), c.listLogsLedBy("main-3")
	name := c.getLeaderState().findConfiguration(led[0]).Name
	applyToNames(append([]string{"main-3"}, c.witnesses...), c.killHost)
	c.restoreEmptyWitnesses()
	c.requireWait(commandAllowDataLoss, "wait: "+name+" (records may have been saved in a lost epoch; start or reconnect main-3)")
	for id, log := range c.getLeaderState().Logs {
		record := log.Configuration
		hasSwapped := !record.IsInCommitSet(record.FindMemberByName("main-3").ID) && record.ForcedTerm > before[id]
		require.Equal(t, "whether "+record.GetName()+" has replaced main-3 in a forced term", hasSwapped, id != led[0])
	}
	_, err := c.submitRequest("w2", Request{LogName: name, Change: topology.Change{Kind: topology.KindTrustDisks}})
	require.ErrorContains(t, err, "records may have been saved")
	c.commitJSON("w3", allowDataLossJSON)
	c.waitUntilLogsAreHealthy(5 * time.Second)
	require.Equal(t, "whether the offsets are marked as reused", c.findRecord(name).ReusedOffset != nil, true)
}

func TestChangeSkipsEpochsForAnUnreportedNodeThatIsNoMember(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	c.createPlacedLog("orders", "main=2")
	c.killHost("west-1")
	c.restoreEmptyWitnesses()
	changed := c.requireChange("orders")
	require.Equal(t, "the forced term", changed.ForcedTerm, ids.Term(changed.Epoch))
}

func TestChangeWaitsForTheReachableNodesInsteadOfSkipping(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 1)
	c.blockLinks([]string{"west-1"}, c.witnesses)
	leader := c.hosts[c.findLeader()]
	c.checkWitness(leader, leader.core.runEvent(c.now, func() { leader.core.proposeCommand(command{WaivedTerm: 1}) }))
	c.runFor(TickInterval)
	c.schedule(roundTimeout/3, func() { clear(c.blocked) })
	require.Equal(t, "the forced term", c.requireChange("log-0").ForcedTerm, 0)
}

func TestRemovalProvesALossOnlyIfItContradictsARecord(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	record := c.createPlacedLog("orders", "main=2")
	for name, test := range map[string]struct {
		cause    halt
		expected bool
	}{
		"from an unknown log":     {halt{Log: 7, Node: "east-1", IsDeleted: true}, false},
		"of a former member":      {halt{Log: record.Log, Node: "east-1"}, false},
		"of a member":             {halt{Log: record.Log, Node: record.Members[0].Name}, true},
		"that deleted a live log": {halt{Log: record.Log, Node: "east-1", IsDeleted: true}, true},
	} {
		test.cause.Epoch, test.cause.IsRemoved = record.Epoch, true
		require.Equal(t, "lacksEpoch for a removal "+name, c.getLeaderState().lacksEpoch(test.cause), test.expected)
	}
}

func TestLostDeletionWaitsForACommitSetThatMayHaveGoneOnSaving(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	old := c.createPlacedLog("orders", "east=1,west=1")
	restoreImages := c.saveWitnessImages()
	c.hosts["main-1"].node.pastRemovals = map[ids.LogID]wire.Removal{old.Log: {Log: old.Log, Epoch: old.Epoch + 1, IsDeleted: true}}
	c.blockLinks(remoteNodes, c.witnesses)
	restoreImages()
	c.runFor(3 * time.Second)
	c.commitJSON("w3", trustDisksJSON)
	c.runFor(2 * time.Second)
	c.requireWait(commandAllowDataLoss, "orders (a lost epoch deleted it, but it may have saved records since")

	// The adoption could name the leaving node.
	c.commitJSON("w3", `{"kind": "remove_standby", "name": "main-3"}`)
	c.runFor(3 * time.Second)
	require.Equal(t, "whether the node is still draining", c.newest.FindMemberByName("main-3").IsDraining, true)
	clear(c.blocked)
	c.runFor(3 * time.Second)
	require.Equal(t, "the holders", c.listHolders(old.Log), remoteNodes)
	c.requireWait("")
}

func TestNewestRecordIsAdoptedWhicheverNodeAnswersLast(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 1)
	restoreWest := c.saveNodeImage("west-1")
	expected := c.requireChange("log-0")
	applyToNames(c.witnesses, c.killHost)
	restoreWest()
	c.restoreEmptyWitnesses()
	c.requireWait("")
	require.Equal(t, "the epoch", c.findRecord("log-0").Epoch, expected.Epoch)
}

// A renaming takes the next number, which a node that has not reported may know for another record.
func TestLostEpochWithTheNumberOfAnAdoptionGetsASuccessor(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	lost := c.createPlacedLog("orders", "main=2")
	core, own := c.hosts[c.findLeader()].core, *lost
	own.IsAdoption = true
	core.replica.Logs[lost.Log].Configuration = &own
	core.recordOffer("main-1", wire.NewSurveyEntry(lost))
	adopted, _ := core.chooseAdoption(newSurveyedHalt("main-1", wire.NewSurveyEntry(lost)))
	next, err := core.newAdoptionTransition(adopted)
	require.NoError(t, err)
	require.Equal(t, "the epoch", next.Configuration.Epoch, lost.Epoch+1)
}

func TestSkipNeedsProofThatNoLostEpochSavedARecord(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	record := c.createPlacedLog("orders", "main=3")
	primary, standby := record.ListCommitSetNames()[0], record.ListCommitSetNames()[1]
	for name, test := range map[string]struct {
		disks           map[string]ids.DiskID
		unreportedCount int
		expected        bool
	}{
		"the whole commit set":        {map[string]ids.DiskID{primary: "disk", standby: "disk"}, 3, false},
		"all but the standby":         {map[string]ids.DiskID{primary: "disk"}, 1, false},
		"not the standby and another": {map[string]ids.DiskID{primary: "disk"}, 2, true},
		"the primary on a new disk":   {map[string]ids.DiskID{primary: "new", standby: "disk"}, 1, true},
	} {
		s := &state{Recovery: recoveryState{Reports: map[string]nodeReport{}}}
		for node, disk := range test.disks {
			s.Recovery.Reports[node] = nodeReport{Disk: disk}
		}
		require.Equal(t, "the risk with reports of "+name, s.mayHaveSavedInLostEpoch(record, test.unreportedCount), test.expected)
	}
}

func TestNameOfALogOnUnreportedNodesIsNeitherDeniedNorReused(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	lost := c.createPlacedLog("remote", "east=1,west=1")
	c.blockLinks(remoteNodes, c.witnesses)
	c.restoreEmptyWitnesses()
	_, nameError := c.hosts["w3"].core.ResolveLog("remote", 0)
	_, idError := c.hosts["w3"].core.ResolveLog("", lost.Log)
	_, creationError := c.submitRequest("w3", newCreation("remote"))
	for _, err := range []error{nameError, idError, creationError} {
		require.ErrorIs(t, err, ErrUnavailable)
		require.ErrorContains(t, err, "start, reconnect or remove east-1, west-1")
	}

	c.commitJSON("w3", allowDataLossJSON)
	created := c.createPlacedLog("remote", "main=2")
	clear(c.blocked)
	c.runFor(3 * time.Second)
	require.Equal(t, "the log with the name", c.findRecord("remote").Log, created.Log)
	require.Equal(t, "the renamed log", c.findRecord(fmt.Sprintf("remote.old-%d", lost.Log)).Log, lost.Log)
	require.Equal(t, "its holders", c.listHolders(lost.Log), remoteNodes)
}

func TestRestartProvesNoNameUnusedWhileANodeIsUnreported(t *testing.T) {
	t.Parallel()
	for _, silent := range [][]string{remoteNodes, remoteNodes[:1]} {
		c, _ := newClusterWithCreatedLogs(t, 0)
		restoreImages := c.saveWitnessImages()
		request := newCreation("remote")
		request.Change.Placement, _ = topology.ParseReplicas(map[int]string{1: "east=1", 2: "east=1,west=1"}[len(silent)])
		request.Change.Settings = []topology.Setting{{Key: "sync_standbys", Value: fmt.Sprint(len(silent) - 1)}}
		c.requireDone(request)
		c.runFor(time.Second)
		c.blockLinks(silent, c.witnesses)
		restoreImages()
		c.runFor(3 * time.Second)
		_, err := c.submitRequest("w3", newCreation("remote"))
		require.ErrorContains(t, err, "start, reconnect or remove "+strings.Join(silent, ", "))
		c.requireWait("")
		c.commitJSON("w3", allowDataLossJSON)
		c.createPlacedLog("remote", "main=2")
	}
}

func TestOneStoppedNodeDelaysOnlyCreationsAfterAPowerCut(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 3)
	applyToNames(c.names, c.killHost)
	applyToNames(slices.Concat(c.witnesses, mainNodes, remoteNodes[:1]), c.startHost)
	c.waitUntilLogsAreHealthy(5 * time.Second)
	_, err := c.submitRequest("w3", newCreation("orders"))
	require.ErrorIs(t, err, ErrUnavailable)
	require.Equal(t, "the forced term", c.requireChange("log-0").ForcedTerm, 0)
	c.startHost(remoteNodes[1])
	c.runFor(3 * time.Second)
	c.createPlacedLog("orders", "main=2")
}

func TestLostDeletionIsRepeatedUnlessTheLogHasGoneOnSaving(t *testing.T) {
	t.Parallel()
	for _, isEmpty := range []bool{false, true} {
		for deafCount, isKept := range map[int]bool{0: false, 1: false, 2: true} {
			c, _ := newClusterWithCreatedLogs(t, 0)
			old := c.createPlacedLog("orders", "main=3")
			restoreImages, deafNodes := c.saveWitnessImages(), old.ListCommitSetNames()[:deafCount]
			c.blockLinks(deafNodes, c.witnesses)
			c.requireDone(newDeletion("orders", ""))
			c.runFor(100 * time.Millisecond)
			applyToNames(c.witnesses, c.killHost)
			clear(c.blocked)
			if isEmpty {
				c.restoreEmptyWitnesses()
			} else {
				restoreImages()
				c.runFor(3 * time.Second)
				c.requireWait(commandTrustDisks, "orders (deleted in")
				c.commitJSON("w3", trustDisksJSON)
			}
			c.runFor(3 * time.Second)
			c.requireWait("")
			description := fmt.Sprintf(" with %d deaf nodes, and empty disks: %v", deafCount, isEmpty)
			require.Equal(t, "whether the log exists"+description, c.findRecord("orders") != nil, isKept)
			require.Equal(t, "the count of holders"+description, len(c.listHolders(old.Log)), map[bool]int{true: 3}[isKept])
		}
	}
}

func TestOldDiskOfAHostNeitherRollsALogBackNorUndoesItsDeletion(t *testing.T) {
	t.Parallel()
	c, logs := newClusterWithCreatedLogs(t, 2)
	restoreEast, restoreWest := c.saveNodeImage("east-1"), c.saveNodeImage("west-1")
	expected := c.requireChange("log-0")
	c.requireDone(newDeletion("log-1", ""))
	c.runFor(time.Second)
	applyToNames(c.witnesses, c.killHost)
	restoreEast()
	c.restoreEmptyWitnesses()
	restoreWest()
	c.runFor(3 * time.Second)
	require.Equal(t, "the epoch", c.findRecord("log-0").Epoch, expected.Epoch)
	require.Equal(t, "the deleted log", c.findRecord("log-1"), nil)
	require.Equal(t, "its holders", c.listHolders(logs[1]), nil)
	c.requireWait("")
}

func TestDeletionThatNoNodeHasAReplicaOfIsRememberedAfterARestore(t *testing.T) {
	t.Parallel()
	c, logs := newClusterWithCreatedLogs(t, 1)
	restoreWest := c.saveNodeImage("west-1")
	c.requireDone(newDeletion("log-0", ""))
	c.runFor(time.Second)
	c.restoreEmptyWitnesses()
	restoreWest()
	c.runFor(3 * time.Second)
	require.Equal(t, "the holders", c.listHolders(logs[0]), nil)
	c.requireWait("")
}

func TestLaterOfTwoLogsWithOneNameKeepsIt(t *testing.T) {
	t.Parallel()
	for _, isEmpty := range []bool{false, true} {
		c, _ := newClusterWithCreatedLogs(t, 0)
		earlier := c.createPlacedLog("orders", "east=1,west=1")
		restoreImages := c.saveWitnessImages()
		c.blockLinks(remoteNodes, c.witnesses)
		c.requireDone(newDeletion("orders", ""))
		later := c.createPlacedLog("orders", "main=2")
		applyToNames(c.witnesses, c.killHost)
		clear(c.blocked)
		if isEmpty {
			c.restoreEmptyWitnesses()
		} else {
			restoreImages()
			c.runFor(3 * time.Second)
			_, err := c.hosts["w3"].core.ResolveLog("orders", 0)
			require.ErrorIs(t, err, ErrUnavailable)
			c.commitJSON("w3", trustDisksJSON)
			c.runFor(3 * time.Second)
		}
		require.Equal(t, "the log with the name", c.findRecord("orders").Log, later.Log)
		renamed := c.hosts["east-1"].node.replicas[earlier.Log].configuration
		require.Equal(t, "the name of the earlier log on its node", renamed.Name, fmt.Sprintf("orders.old-%d", earlier.Log))
		require.Equal(t, "whether it admits its writers", renamed.WriterFence.Admits(ids.WriterToken{}), false)
		c.requireWait("")
	}
	longest := &adoption{record: topology.Configuration{Name: strings.Repeat("a", 63), Log: 1 << 53}}
	require.NoError(t, topology.ValidateLogName(longest.rename().record.Name))
}

func TestSkippedEpochThatAddedANodeAgainDeletesNoReplica(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	record := *c.createPlacedLog("orders", "main=2")
	record.Epoch, record.ForcedTerm = 1000, 1000
	record.Tombstones = []topology.Tombstone{{Member: topology.Member{ID: 9, Name: "east-1"}, Removed: 5}}
	core := c.hosts["w3"].core
	core.replica.Logs[record.Log].Configuration = &record
	for knownEpoch, expected := range map[ids.Epoch]bool{4: true, 7: false, 1000: true} {
		_, isFound := core.findRemoval("east-1", record.Log, knownEpoch)
		require.Equal(t, fmt.Sprintf("whether a replica in epoch %d is removed", knownEpoch), isFound, expected)
	}
}

func TestSeparateOverrideOfAnotherLogIsAbandonedOnlyByAnOperator(t *testing.T) {
	t.Parallel()
	c, logs := newClusterWithCreatedLogs(t, 1)
	c.killHost("west-1")
	c.restoreEmptyWitnesses()
	current := c.requireChange("log-0")
	returning := c.hosts["west-1"].node
	separate := *returning.replicas[logs[0]].configuration
	separate.Epoch, separate.EarlierForcedTerms = current.Epoch+1000, []ids.Term{0}
	separate.Term, separate.ForcedTerm = ids.Term(separate.Epoch), ids.Term(separate.Epoch)
	returning.updateReplica(&separate, 0, false)
	c.startHost("west-1")
	c.runFor(3 * time.Second)
	c.requireWait(commandAllowDataLoss, "log-0 (separate overrides")
	c.commitJSON("w3", allowDataLossJSON)
	c.runFor(time.Second)
	adopted := c.findRecord("log-0")
	require.Equal(t, "whether it outranks the separate override", adopted.ForcedTerm > separate.Term, true)
	require.Equal(t, "whether it follows the witnesses' override", adopted.ProvesForcedTerm(current.ForcedTerm), true)
}

func TestUnreportedNodeCanBeRemovedAfterARestore(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	c.createPlacedLog("orders", "main=2")
	c.killHost("west-1")
	c.restoreEmptyWitnesses()
	c.commitJSON("w3", `{"kind": "remove_standby", "name": "west-1"}`)
	c.waitUntil("the node is drained", 5*time.Second, func() bool {
		member := c.newest.FindMemberByName("west-1")
		return member == nil || !member.IsDraining
	})
}

func TestRestartPassesOverADiskThatLacksAWaiverAndItsChanges(t *testing.T) {
	t.Parallel()
	waived := &diskReport{Epoch: 3, LastEpoch: 3, LastTerm: 5, Waivers: []uint64{5}, ChangedWaivedTerm: 5}
	c := &Core{restart: &restart{reports: map[string]*diskReport{"w1": {Epoch: 3, LastEpoch: 3, LastTerm: 9}, "w2": waived, "w3": waived}}}
	c.options.Self.Name = "w1"
	require.Equal(t, "the newest disk", c.findNewestReport(), "w2")
}

func TestWitnessesWithOtherChangesOfALogDiverge(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 1)
	s := c.getLeaderState()
	other := s.summarizeApplied()
	other.Index--
	require.Equal(t, "whether a prefix diverges", s.divergesFrom(other), false)
	other.TransitionCount++
	require.Equal(t, "whether a shorter log with more transitions diverges", s.divergesFrom(other), true)
}

func TestHaltedLogConfirmsNoReplica(t *testing.T) {
	t.Parallel()
	c, logs := newClusterWithCreatedLogs(t, 1)
	restoreImages, restoreWest := c.saveWitnessImages(), c.saveNodeImage("west-1")
	c.requireChange("log-0")
	restoreImages()
	c.runFor(3 * time.Second)
	restoreWest()
	c.runFor(time.Second)
	require.Equal(t, "whether the old record is confirmed", c.hosts["west-1"].node.replicas[logs[0]].report.Confirmed, false)
}

func TestMalformedSurveyPagesAreIgnored(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	c.killHost("west-1")
	c.restoreEmptyWitnesses()
	leader := c.hosts[c.findLeader()]
	request := leader.core.leadership.survey.cursors["west-1"].Survey
	for _, page := range []wire.SurveyPage{{}, {Survey: request, Entries: make([]wire.SurveyEntry, wire.MaxSurveyEntries+1)}} {
		c.sendFromNode("west-1", leader, &wire.Control{SurveyPage: &page})
	}
	c.sendFromNode("east-1", leader, &wire.Control{SurveyPage: &wire.SurveyPage{Survey: request}})
	s := c.getLeaderState()
	require.Equal(t, "the unreported nodes", s.listUnreportedNodes(s.Recovery.LossIndex), []string{"west-1"})
}
