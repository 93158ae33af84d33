package witness

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func (c *cluster) countMessagesDuring(duration time.Duration) int {
	before := c.messageCount
	c.runFor(duration)
	return c.messageCount - before
}

func TestConcurrentReadsShareTheirMessages(t *testing.T) {
	const readCount = 100
	c := newHealthyCluster(t, 1)
	for _, name := range c.witnesses {
		before, doneCount := c.messageCount, 0
		for range readCount {
			require.NoError(t, c.hosts[name].core.ReadConfiguration(c.now, func(_ *topology.View, err error) {
				require.NoError(t, err)
				doneCount++
			}))
		}
		c.waitUntil("every read is done", 150*time.Millisecond, func() bool { return doneCount == readCount })
		if count := c.messageCount - before; count >= readCount {
			t.Errorf("%d reads on %s took %d messages, expected less than one each", readCount, name, count)
		}
	}
}

func TestWaitForSilentMembersBacksOff(t *testing.T) {
	c := newHealthyCluster(t, 1)
	healthyCount := c.countMessagesDuring(4 * time.Second)
	applyToNames(c.nodes, func(name string) { c.hosts[name].frozen = true })
	c.runFor(5 * time.Second)
	if count := c.countMessagesDuring(4 * time.Second); count > 2*healthyCount {
		t.Errorf("%d messages were sent without a primary, expected at most twice the %d of a healthy cluster", count, healthyCount)
	}
}

func TestOverrideWaitsForLateReportsBeforeARefusal(t *testing.T) {
	c := newHealthyCluster(t, 1)
	applyToNames(mainNodes, c.killHost)
	c.startHost("main-2")
	c.runFor(2 * time.Second)
	c.hosts["main-2"].inboundDelay = time.Second
	require.Equal(t, "the primary", c.commitJSON("w1", `{"kind": "trust_disks"}`).ListCommitSetNames()[0], "main-2")
}
