package witness

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestOverrideOutranksLostEpochsThatIncludeASkip(t *testing.T) {
	c := newHealthyCluster(t, 1)
	c.expectsLostEpochs = true
	remoteNodes := []string{"east-1", "west-1"}
	applyToNames(remoteNodes, c.killHost)
	c.commitChanges(5)
	for range 2 {
		applyToNames(mainNodes, c.killHost)
		applyToNames(mainNodes, c.startHost)
		c.restoreWitnessesFrom("main-1", c.witnesses)
		c.runFor(4 * time.Second)
	}
	lost := c.newest
	require.Equal(t, "the lost forced term", lost.ForcedTerm, lost.Term)

	applyToNames(mainNodes, c.killHost)
	applyToNames(c.witnesses, c.killHost)
	c.runFor(time.Second)
	applyToNames(remoteNodes, c.startHost)
	c.restoreWitnessesFrom("east-1", c.witnesses)
	c.runFor(3 * time.Second)
	if forced := c.commitJSON("w1", `{"kind": "allow_data_loss"}`); forced.Epoch <= lost.Epoch || forced.NextID < lost.NextID {
		t.Fatalf("the override has epoch %d and next ID %d, expected more than the lost %d and %d", forced.Epoch, forced.NextID, lost.Epoch, lost.NextID)
	}
}

func TestOverrideThatAppointsTheFormerPrimaryAfterARollbackUsesNoTermAgain(t *testing.T) {
	for _, kind := range []string{"allow_data_loss", "trust_disks"} {
		c := newHealthyCluster(t, 1)
		c.runFor(time.Second)
		survivors, restoreImages := []string{"main-1", "east-1", "west-1"}, c.saveWitnessImages()
		firstTerm := c.newest.Term
		applyToNames(survivors, c.killHost)
		c.waitUntil("a new term begins", 3*time.Second, func() bool { return c.newest.Term > firstTerm })
		c.runFor(time.Second)
		lostTerm := c.newest.Term
		applyToNames(mainNodes[1:], c.killHost)
		restoreImages()
		applyToNames(survivors, c.startHost)
		c.runFor(3 * time.Second)
		if actual := c.commitJSON("w1", `{"kind": "`+kind+`"}`).Term; actual <= lostTerm {
			t.Errorf("%s began term %d, expected one above the lost term %d", kind, actual, lostTerm)
		}
	}
}
