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
