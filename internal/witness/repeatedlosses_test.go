package witness

import (
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// loseDeletionKnownToWest returns a log whose commit set goes on saving. Only west-1, which is down, has heard of its deletion.
func (c *cluster) loseDeletionKnownToWest() *topology.Configuration {
	record := c.createPlacedLog("orders", "main=2,west=1")
	require.Equal(c.t, "whether west-1 is in the commit set", slices.Contains(record.ListCommitSetNames(), "west-1"), false)
	c.blockLinks(record.ListCommitSetNames(), c.witnesses)
	c.requireDone(newDeletion("orders", ""))
	c.runFor(200 * time.Millisecond)
	applyToNames(append([]string{"west-1"}, c.witnesses...), c.killHost)
	clear(c.blocked)
	c.restoreEmptyWitnesses()
	require.Equal(c.t, "the epoch after the restore", c.findRecord("orders").Epoch, record.Epoch)
	return record
}

func TestLostDeletionWaitsForACommitSetThatReportedToAnEarlierLeader(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	record := c.loseDeletionKnownToWest()
	leader := c.findLeader()
	c.blockLinks(record.ListCommitSetNames(), c.witnesses)
	c.killHost(leader)
	c.runFor(3 * time.Second)
	c.startHost(leader)
	c.startHost("west-1")
	c.runFor(3 * time.Second)
	require.Equal(t, "whether the log exists while its commit set is cut off", c.findRecord("orders") != nil, true)
	c.requireWait(commandAllowDataLoss, "orders (a lost epoch deleted it, but it may have saved records since")
	clear(c.blocked)
	c.runFor(5 * time.Second)
	require.Equal(t, "the count of holders", len(c.listHolders(record.Log)), 3)
	c.requireWait("")
}

func TestLostDeletionSparesALogWhoseStandbyHasLostItsDisk(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	record := c.loseDeletionKnownToWest()
	primary, standby := record.ListCommitSetNames()[0], record.ListCommitSetNames()[1]
	applyToNames(c.witnesses, c.killHost)
	delete(c.hosts[standby].node.replicas, record.Log)
	c.startHost("west-1")
	c.restoreEmptyWitnesses()
	require.Equal(t, "whether the primary has the log", slices.Contains(c.listHolders(record.Log), primary), true)
}

// The images are from a time at which a node was unreported, and an operator had given up what that node knows.
func TestSecondRollbackTrustsNoReportOrOverrideOfTheFirst(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	record := c.createPlacedLog("orders", "main=3")
	c.createPlacedLog("billing", "main=3")
	c.killHost("west-1")
	c.restoreEmptyWitnesses()
	c.commitJSON("w3", allowDataLossJSON)
	term := c.requireChange("orders").Term
	restoreImages := c.saveWitnessImages()
	c.requireChange("billing")
	primary := record.ListCommitSetNames()[0]
	c.blockLinks([]string{primary}, c.witnesses)
	restoreImages()
	c.runFor(6 * time.Second)
	require.Equal(t, "the term of a log whose primary has not answered", c.findRecord("orders").Term, term)
	c.requireWait(commandAllowDataLoss, "orders", "records may have been saved in a lost epoch", primary)
}

func TestAdoptedRecordMayNameARemovedNode(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	record := c.createPlacedLog("remote", "east=1,west=1")
	applyToNames(remoteNodes, c.killHost)
	c.restoreEmptyWitnesses()
	removed, returning := record.ListCommitSetNames()[0], record.ListCommitSetNames()[1]
	c.commitJSON("w3", `{"kind": "remove_standby", "name": "`+removed+`"}`)
	c.waitUntil("the node has left", 10*time.Second, func() bool { return c.newest.FindNode(removed) == nil })
	c.startHost(returning)
	c.waitUntil("the recovery ends", 10*time.Second, c.hasRecovered)
	c.runFor(5 * time.Second)
	require.Equal(t, "the term without a report of the removed primary", c.findRecord("remote").Term, record.Term)
	c.requireDone(Request{LogName: "remote", Change: topology.Change{Kind: topology.KindTrustDisks}})
	c.waitUntil("another node takes over the removed one's replica", 10*time.Second, func() bool {
		return slices.ContainsFunc(c.findRecord("remote").Members, func(member topology.Member) bool { return member.Replaces == removed })
	})
	require.Equal(t, "the primary", c.findRecord("remote").ListCommitSetNames()[0], returning)
}

func TestOverrideThatWasPlannedToAppointNobodyAppointsNobody(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	c.killHost("west-1")
	c.restoreEmptyWitnesses()
	request := Request{Change: topology.Change{Kind: topology.KindAllowDataLoss, Value: topology.AppointNobody}, DryRun: true}
	plan, err := c.submitRequest("w3", request)
	require.NoError(t, err)
	require.Equal(t, "the appointment in the plan", plan.Evidence, nil)
	require.Equal(t, "GivesUpEpochs of the plan", plan.GivesUpEpochs, true)

	applyToNames(mainNodes, c.killHost)
	c.runFor(3 * time.Second)
	request.DryRun, request.Change.IfEpoch = false, plan.Previous.Epoch
	_, err = c.submitRequest("w3", request)
	require.ErrorContains(t, err, "planned to appoint nobody")
	require.Equal(t, "the term", c.newest.Term, plan.Previous.Term)
}

func TestPlanOfARecoverySaysWhetherItGivesUpEpochs(t *testing.T) {
	t.Parallel()
	c := newHealthyCluster(t, 1)
	restoreImages := c.saveWitnessImages()
	c.killHost("west-1")
	c.requireChange(topology.DefaultLogName)
	c.runFor(time.Second)
	restoreImages()
	c.startHost("west-1")
	c.waitUntil("the witnesses halt", 10*time.Second, func() bool { return c.findLeader() != "" && c.getLeaderState().Halt != nil })
	request := Request{Change: topology.Change{Kind: topology.KindAllowDataLoss, Value: topology.AppointNobody}, DryRun: true}
	require.Equal(t, "GivesUpEpochs while nodes with the lost epoch run", c.requirePlan(request).GivesUpEpochs, false)

	applyToNames([]string{"main-1", "main-2", "main-3", "east-1"}, c.killHost)
	require.Equal(t, "GivesUpEpochs without those nodes", c.requirePlan(request).GivesUpEpochs, true)
	request.Change.Kind, request.DryRun = topology.KindTrustDisks, false
	_, err := c.submitRequest("w3", request)
	require.ErrorContains(t, err, "no reachable data node has that epoch")
}

func (c *cluster) requirePlan(request Request) Result {
	c.t.Helper()
	plan, err := c.submitRequest("w3", request)
	require.NoError(c.t, err)
	return plan
}
