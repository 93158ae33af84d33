package witness

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestLeaderThatReachesNoStandbyStillAppointsOne(t *testing.T) {
	for _, restarted := range [][]string{mainNodes[:1], mainNodes} {
		c := newHealthyCluster(t, 1)
		before := c.newest
		c.blockLinks([]string{c.findLeader()}, mainNodes)
		c.runFor(3 * time.Second)
		applyToNames(restarted, c.killHost)
		applyToNames(restarted, c.startHost)
		c.waitUntil("a new term begins", time.Second, func() bool { return c.newest.Term > before.Term })
		require.Equal(t, "whether the appointee was in the commit set", before.IsInCommitSet(c.newest.Primary().Member), true)
	}
}

func TestLaggingMinorityDelaysNoChange(t *testing.T) {
	for seed := range uint64(4) {
		c := newHealthyCluster(t, seed)
		c.hosts["w4"].inboundDelay, c.hosts["w5"].inboundDelay = 3*time.Second, 8*time.Second
		for index := range 100 {
			start := c.now
			_, err := c.submitRequest(c.findLeader(), newPolicyRequest(index+1))
			require.NoError(t, err)
			require.Equal(t, "whether the change took under 200 ms", c.now.Sub(start) < 200*time.Millisecond, true)
			c.runFor(200 * time.Millisecond)
		}
	}
}
