package commitset

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func (m *model) describeBottleneck() string {
	found := m.selector.FindBottleneck(m.now)
	if found == nil {
		return "none"
	}
	return found.Name + " " + string(found.Resource)
}

// newModelWithStandIn has replaced b with the remote standby.
func newModelWithStandIn(settleTime time.Duration) *model {
	m := newModel()
	m.setLink("r", 60*ms)
	m.disconnect("b c")
	m.runFor(settleTime)
	return m
}

func TestNoHealthyDiskIsNamedBeforeANewMemberIsMeasured(t *testing.T) {
	m := newModelWithStandIn(20 * ms)
	require.Equal(t, "the standbys", m.formatCommitSet(), "a r")
	require.Equal(t, "the early bottleneck", m.describeBottleneck(), "none")
	m.runFor(time.Second)
	require.Equal(t, "the later bottleneck", m.describeBottleneck(), "r link")
}

func TestOneSlowFlushDoesNotMakeADiskTheBottleneck(t *testing.T) {
	m := newModelWithStandIn(2 * time.Second)
	m.setDisk("r", 70*ms)
	require.Equal(t, "the bottleneck", m.describeBottleneck(), "r link")
}

func TestDelayThatNoMeasurementExplainsNamesNoResource(t *testing.T) {
	for _, name := range []string{"p", "a"} {
		m := newModel()
		m.disconnect("c r")
		for range 40 {
			m.freeze(name, 30*ms)
			m.runFor(31 * ms)
		}
		require.Equal(t, "the bottleneck", m.describeBottleneck(), name+" "+string(wire.ResourceUnknown))
	}
}
