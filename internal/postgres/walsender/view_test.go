package walsender

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestRankMember(t *testing.T) {
	current, lagging := admin.MemberStatus{Readable: true, LagSeconds: new(0.1)}, admin.MemberStatus{Readable: true, LagSeconds: new(60.0)}
	primary := admin.MemberStatus{Readable: true, LagSeconds: new(0.0), Role: topology.RolePrimary}
	require.Equal(t, "an idle local node", rankMember(&current, true, time.Hour), rankLocal)
	require.Equal(t, "a remote primary", rankMember(&primary, false, 0), rankRemotePrimary)
	require.Equal(t, "a local node behind a slow link", rankMember(&lagging, true, time.Second), rankLocalLagging)
	require.Equal(t, "a local node that is cut off", rankMember(&lagging, true, time.Minute), rankStalled)
	require.Equal(t, "a node that restarted", rankMember(&admin.MemberStatus{}, true, 0), rankStalled)
}

func TestChooseSource(t *testing.T) {
	local, otherLocal, remote := source{name: "east-1", rank: rankLocal}, source{name: "east-2", rank: rankLocal}, source{name: "west-1", rank: rankRemote}
	lagging, stalled := source{name: "east-1", rank: rankLocalLagging}, source{name: "east-1", rank: rankStalled, isLocal: true, savedOffset: 5}
	for name, test := range map[string]struct {
		sources           []source
		current, expected string
		failures          nodeFailures
	}{
		"stays among equals":                 {sources: []source{local, otherLocal}, current: "east-2", expected: "east-2"},
		"returns to the site":                {sources: []source{local, remote}, current: "west-1", expected: "east-1"},
		"avoids a node that failed":          {sources: []source{local, remote}, current: "east-1", expected: "west-1", failures: nodeFailures{"east-1": time.Now()}},
		"retries that node later":            {sources: []source{local, remote}, current: "west-1", expected: "east-1", failures: nodeFailures{"east-1": time.Now().Add(-time.Hour)}},
		"stays behind a slow link":           {sources: []source{lagging, remote}, current: "east-1", expected: "east-1"},
		"does not return to a lagging node":  {sources: []source{lagging, remote}, current: "west-1", expected: "west-1"},
		"leaves a node that is cut off":      {sources: []source{stalled, remote}, current: "east-1", expected: "west-1"},
		"takes the longest log that is left": {sources: []source{stalled, {name: "west-1", rank: rankStalled, savedOffset: 6}}, current: "east-1", expected: "west-1"},
		"prefers the site among those":       {sources: []source{stalled, {name: "west-1", rank: rankStalled, savedOffset: 5}}, current: "west-1", expected: "east-1"},
	} {
		for range 20 { // Equal sources are shuffled.
			actual, isFound := (&view{sources: test.sources}).chooseSource(test.current, test.failures)
			if !isFound || actual != test.expected {
				t.Fatalf("%s: chose %s (found: %t), expected %s", name, actual, isFound, test.expected)
			}
		}
	}
}
