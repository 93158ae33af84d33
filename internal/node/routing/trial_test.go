package routing

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestTargetReturnsToItsRelayAfterATrial(t *testing.T) {
	c := newTestSite(topology.Policy{SiteRelay: true})
	c.standbys[2].IsWarm = true
	c.runFor(2 * timeout)
	c.standbys[2].IsWarm = false
	c.runFor(testTick)
	require.Equal(t, "routes", c.describeRoutes(), "-00")
}

func TestUnsavedLogOfAWarmRelayIsNoLagOfItsTargets(t *testing.T) {
	const unsavedBytes = ids.Position(2*timeout/testTick) * testBytesPerTick
	c := newTestSite(topology.Policy{SiteRelay: true})
	relay := c.standbys[0]
	relay.IsWarm, relay.isStopped = true, true
	for range 2 * timeout / testTick {
		relay.Ack.Received.Position = c.primary.Saved + unsavedBytes
		relay.Cursor = relay.Ack.Received.Position
		c.runFor(testTick)
		require.Equal(t, "routes", c.describeRoutes(), "-00")
	}
}
