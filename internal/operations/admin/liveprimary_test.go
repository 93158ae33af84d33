package admin

import (
	"cmp"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
)

func TestOverrideWarnsUnlessThePrimaryHasStopped(t *testing.T) {
	answerAs := func(boot ids.BootID) func(*Status) {
		return func(status *Status) {
			status.Members[0].Reachable = true
			status.Members[0].node = &wire.NodeStatus{Report: topology.Report{Process: topology.Process{Boot: boot}}}
		}
	}
	for name, testCase := range map[string]struct {
		modify   func(*Status)
		expected string
	}{
		"silent":            {func(*Status) {}, "main-1 is silent, but not known to have stopped"},
		"witness reaches":   {func(status *Status) { status.Witnesses[0].report.PrimaryUnreachable = "" }, "MAY STILL ACCEPT WRITES: w1 reaches it"},
		"standby heard":     {func(status *Status) { status.Members[1].LagSeconds = new(3.0) }, "east-1 heard from it"},
		"answers":           {answerAs("appointed"), "it answers status requests"},
		"writable":          {func(status *Status) { status.Writable, status.SavedOffset = true, new(ids.Offset(7)) }, "STILL ACCEPTS WRITES, at offset 7"},
		"restarted":         {answerAs("later"), ""},
		"refuses to accept": {func(status *Status) { status.Members[0].Detail = syscall.ECONNREFUSED.Error() }, ""},
	} {
		status := &Status{
			Primary: "main-1", Configuration: &topology.View{Configuration: topology.Configuration{CommitSet: []topology.Process{{Boot: "appointed"}}}},
			Members:   []MemberStatus{{Name: "main-1"}, {Name: "east-1", node: &wire.NodeStatus{}, LagSeconds: new(600.0)}},
			Witnesses: []WitnessStatus{{Name: "w1", Voting: true, report: &witness.Status{PrimaryUnreachable: "no reply"}}},
		}
		testCase.modify(status)
		actual := cmp.Or(describeLivePrimary(status), describeSilentPrimary(status))
		if !strings.Contains(actual, testCase.expected) || (actual == "") != (testCase.expected == "") {
			t.Errorf("%s: the warning is %q, expected %q", name, actual, testCase.expected)
		}
	}
}
