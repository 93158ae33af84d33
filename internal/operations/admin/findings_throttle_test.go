package admin

import (
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

func TestStandbysThatAreHeldBackShareOneFinding(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "automatic_relay", Value: "false"})
	for _, name := range []string{"east-1", "east-2"} {
		view := cluster.getView(name)
		view.Throttle, view.Lag.Bytes, view.HeldBytes, view.ReceiveBytesPerSecond = wire.ThrottleNetwork, units.GiB, units.GiB, 10*units.MiB
	}
	status := cluster.getStatus()
	expectEqual(t, "throttle", wire.ThrottleNetwork, status.FindMember("east-1").Throttle)
	finding := requireFinding(t, status.Findings, "held_back")
	expectContains(t, finding.Message, "log for east-1, east-2 is held back")
	expectContains(t, finding.Message, "a full network, jitter or busy processors can cause that")
	expectEqual(t, "command", "epochlog policy set automatic_relay true", finding.Command)
}

func TestNoStandbyIsRetiredForACopyThatItsRelaySends(t *testing.T) {
	cluster := newFakeCluster(t)
	for name, relay := range map[string]string{"east-1": "", "east-2": "east-1"} {
		view := cluster.getView(name)
		view.Throttle, view.Relay, view.Lag.Bytes, view.HeldBytes, view.ReceiveBytesPerSecond = wire.ThrottleNetwork, relay, units.GiB, units.GiB, 10*units.MiB
	}
	status := cluster.getStatus()
	finding := requireFinding(t, status.Findings, "held_back")
	expectContains(t, finding.Message, "are "+units.FormatBytes(*status.WriteBytesPerSecond-10*units.MiB)+"/s of log short")
	expectEqual(t, "command", "", finding.Command)
}
