package witness

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// overrideAtBothSites leaves the main nodes, w1 and w2 stopped, with an override by clocks that were an hour ahead.
// It returns that configuration, and the current one, which follows a later override that has a lower epoch.
func overrideAtBothSites(t *testing.T) (c *cluster, lost, current *topology.View) {
	c = newHealthyCluster(t, 1)
	c.expectsLostEpochs = true
	c.commitJSON("w1", `{"kind": "set_policy", "key": "sync_standbys", "value": "1"}`)
	c.runFor(time.Second)
	overrideWith := func(nodes, witnesses []string, clockOffset time.Duration) *topology.View {
		applyToNames(c.names, c.killHost)
		c.runFor(time.Second)
		c.now = c.now.Add(clockOffset)
		for index := range c.events.events {
			c.events.events[index].due = c.events.events[index].due.Add(clockOffset)
		}
		applyToNames(nodes, c.startHost)
		c.restoreWitnessesFrom(nodes[0], witnesses)
		c.runFor(3 * time.Second)
		c.commitJSON("w3", `{"kind": "allow_data_loss"}`)
		c.runFor(2 * time.Second)
		return c.hosts["w3"].core.GetConfiguration()
	}
	lost = overrideWith(mainNodes[1:], c.witnesses[:3], time.Hour)
	current = overrideWith([]string{"east-1", "west-1"}, c.witnesses[2:], -time.Hour)
	require.Equal(t, "whether the lost epoch is higher", lost.Epoch > current.Epoch, true)
	return c, lost, current
}

func TestReturningOverrideWithAHigherEpochDoesNotReplaceTheCurrentOne(t *testing.T) {
	for _, isPrimaryRunning := range []bool{true, false} {
		c, lost, current := overrideAtBothSites(t)
		applyToNames(mainNodes, c.startHost)
		c.waitUntil("the witnesses halt", 5*time.Second, func() bool { return c.hosts["w3"].core.GetStatus().Halted })
		expected := current.Primary()
		if !isPrimaryRunning {
			c.killHost("east-1")
			expected = current.CommitSet[1]
		}
		_, err := c.submitJSON("w3", `{"kind": "trust_disks"}`)
		require.ErrorContains(t, err, "separate overrides")
		c.commitJSON("w3", `{"kind": "allow_data_loss"}`)
		c.runFor(3 * time.Second)
		actual := c.hosts["w3"].core.GetConfiguration()
		require.Equal(t, "the primary", actual.Primary(), expected)
		require.Equal(t, "whether the forced term exceeds the lost terms", actual.ForcedTerm > lost.Term, true)
		require.Equal(t, "whether it follows the current override", actual.IncludesForcedTerm(current.ForcedTerm), true)
	}
}

func TestRestartPassesOverTheDisksOfAnAbandonedOverride(t *testing.T) {
	c, _, current := overrideAtBothSites(t)
	applyToNames(c.witnesses, c.killHost)
	applyToNames(c.names, c.startHost)
	c.runFor(5 * time.Second)
	for _, name := range c.witnesses {
		require.Equal(t, "the forced term of "+name, c.hosts[name].core.GetConfiguration().ForcedTerm, current.ForcedTerm)
		require.Equal(t, "whether "+name+" votes", c.hosts[name].core.GetStatus().IsVoting(), true)
	}
}

// restoreWithoutEast leaves east-1 stopped, with lostCount epochs that no other process knows.
func restoreWithoutEast(t *testing.T, lostCount int) *cluster {
	c := newHealthyCluster(t, 1)
	c.expectsLostEpochs = true
	c.blockLinks(c.witnesses, append([]string{"west-1"}, mainNodes...))
	c.commitChanges(lostCount)
	c.runFor(100 * time.Millisecond)
	applyToNames(append([]string{"east-1"}, c.witnesses...), c.killHost)
	clear(c.blocked)
	c.restoreWitnessesFrom("main-1", c.witnesses)
	c.runFor(3 * time.Second)
	return c
}

func TestChangeAfterARestoreOutranksTheEpochsOfAnUnreportedMember(t *testing.T) {
	for _, lostCount := range []int{1, 2} {
		c := restoreWithoutEast(t, lostCount)
		expected := c.commitJSON("w1", `{"kind": "revoke", "revocation": {"name": "reports"}}`)
		require.Equal(t, "the forced term", expected.ForcedTerm, ids.Term(expected.Epoch))
		c.startHost("east-1")
		c.runFor(2 * time.Second)
		require.Equal(t, "the revocations on east-1", c.hosts["east-1"].node.configuration.Revocations, expected.Revocations)
	}
}

func TestChangeThatALostEpochCouldUndoIsRefusedWithoutAPrimary(t *testing.T) {
	c := restoreWithoutEast(t, 2)
	applyToNames(mainNodes, c.killHost)
	c.runFor(time.Second)
	_, err := c.submitJSON("w1", `{"kind": "revoke", "revocation": {"name": "reports"}}`)
	require.ErrorContains(t, err, "could undo this change")
}

func TestSwapAfterARestoreOutranksALostOverrideOfAnAsyncStandby(t *testing.T) {
	c := restoreWithoutEast(t, 1)
	c.killHost("main-3")
	c.runFor(time.Second)
	require.Equal(t, "the forced term", c.newest.ForcedTerm, ids.Term(c.newest.Epoch))
}

func TestForcedTermOfTheSamePrimaryKeepsTheSavedOffset(t *testing.T) {
	for _, source := range []string{"main-1", "west-1"} {
		c := restoreWithoutEast(t, 0)
		c.hosts[source].node.setLog(c.newest.Term, 100, 100)
		c.runFor(2 * time.Second)
		previous := c.newest
		forced := c.commitJSON("w1", `{"kind": "revoke", "revocation": {"name": "reports"}}`)
		require.Equal(t, "whether the nodes must stop their reads", forced.AbandonsLogOf(&previous.Configuration), false)
		applyToNames(mainNodes, c.killHost)
		c.hosts["main-1"].node.setLog(0, 0, 0)
		applyToNames(mainNodes, c.startHost)
		c.runFor(3 * time.Second)
		require.Equal(t, "the term after the commit set lost its disks", c.newest.Term, forced.Term)
	}
}

func TestAdoptionWithoutThePrimaryOutranksTheAbandonedLog(t *testing.T) {
	c, lost, current := overrideAtBothSites(t)
	c.hosts["main-2"].node.setLog(lost.Term, 1, 1)
	c.hosts["west-1"].node.setLog(current.Term, 50, 50)
	c.startHost("main-2")
	c.waitUntil("the witnesses halt", 5*time.Second, func() bool { return c.hosts["w3"].core.GetStatus().Halted })
	applyToNames([]string{"east-1", "west-1"}, c.killHost)
	c.startHost("west-1")
	require.Equal(t, "whether the forced term exceeds the lost terms", c.commitJSON("w3", `{"kind": "allow_data_loss"}`).ForcedTerm > lost.Term, true)
	c.runFor(2 * time.Second)
	require.Equal(t, "the primary", c.commitJSON("w3", `{"kind": "allow_data_loss"}`).ListCommitSetNames()[0], "west-1")
}

func TestTrustDisksAdoptsAnOverrideWithoutAListOfForcedTermsOnlyIfThePrimaryFollowsIt(t *testing.T) {
	c, lost, current := overrideAtBothSites(t)
	unlisted := *lost
	unlisted.EarlierForcedTerms = nil
	c.hosts["main-2"].node.configuration = &unlisted
	c.startHost("main-2")
	c.waitUntil("the witnesses halt", 5*time.Second, func() bool { return c.hosts["w3"].core.GetStatus().Halted })
	_, err := c.submitJSON("w3", `{"kind": "trust_disks"}`)
	require.ErrorContains(t, err, "separate overrides")
	primary := c.hosts[current.ListCommitSetNames()[0]].node
	primary.handleAnnounce(wire.NewAnnounce(&unlisted))
	require.Equal(t, "the adopted forced term", c.commitJSON("w3", `{"kind": "trust_disks"}`).ForcedTerm, lost.ForcedTerm)
}

func TestConfirmedAppointmentDoesNotBecomeAnAdoption(t *testing.T) {
	c, _, _ := overrideAtBothSites(t)
	applyToNames(mainNodes, c.startHost)
	c.waitUntil("the witnesses halt", 5*time.Second, func() bool { return c.hosts["w3"].core.GetStatus().Halted })
	_, err := c.submitJSON("w3", `{"kind": "allow_data_loss", "name": "west-1"}`)
	require.ErrorContains(t, err, "appoints nobody")
}

func TestOverrideKeepsTheSavedOffsetUpToTheEndOfItsAppointee(t *testing.T) {
	for kind, appointee := range map[string]struct {
		name string
		end  ids.Offset
	}{"trust_disks": {"main-1", 100}, "allow_data_loss": {"east-1", 60}} {
		c := newHealthyCluster(t, 1)
		c.hosts["main-1"].node.setLog(c.newest.Term, 100, 100)
		c.hosts["east-1"].node.setLog(c.newest.Term, 60, 60)
		c.runFor(2 * time.Second)
		applyToNames(c.nodes, c.killHost)
		c.startHost(appointee.name)
		c.runFor(3 * time.Second)
		forced := c.commitJSON("w1", `{"kind": "`+kind+`"}`)
		require.Equal(t, "the recorded saved offset after "+kind, c.hosts["w1"].core.replica.getDefaultLog().RecordedSaved, appointee.end)
		c.killHost(appointee.name)
		applyToNames(c.nodes, func(name string) { c.hosts[name].node.setLog(0, 0, 0) })
		applyToNames(c.nodes, c.startHost)
		c.runFor(3 * time.Second)
		require.Equal(t, "the term after the appointee lost its disk", c.newest.Term, forced.Term)
	}
}
