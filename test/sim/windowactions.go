package sim

import "github.com/epochlog/epochlog/internal/protocol/topology"

// windowActions change a history window more often than operatorActions do.
var windowActions = []action{
	{"set a member's window", func(s *logSimulation) {
		window := drawElement(s.random, "default", "8KiB", "64KiB", "until_trim", "2s", "5s", "1h")
		s.submitAnywhere(topology.Change{Kind: topology.KindSetMember, Name: s.drawNode().Name, Key: "history", Value: window})
	}},
	{"set the policy's window", func(s *logSimulation) {
		setting := drawElement(s.random, [][2]string{
			{"history_bytes", "1B"}, {"history_bytes", "16KiB"}, {"history_age", "1s"}, {"history_until_trim", "true"},
		}...)
		s.submitAnywhere(topology.Change{Kind: topology.KindSetPolicy, Key: setting[0], Value: setting[1]})
	}},
}
