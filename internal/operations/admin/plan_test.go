package admin

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestShorterArchiveAgeIsARiskWithoutAPrimary(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "archive_url", Value: "s3://bucket"})
	cluster.killProcesses("main-1")
	outcome, _, err := executeChange(t, cluster, ChangeRequest{Change: topology.Change{Kind: topology.KindSetPolicy, Key: "archive_age", Value: "35m"}, DryRun: true})
	require.NoError(t, err)
	expectContains(t, outcome.Risks, "archived log that is older than 35m")
}

func TestPlansNameTheConsumersThatKeepOrLoseRecords(t *testing.T) {
	previous := &topology.View{Configuration: topology.Configuration{HasConsumers: true}}
	summary := &wire.ConsumerSummary{Count: 2, Slowest: []wire.ConsumerStatus{{Name: "billing", NextOffset: 10, HeldBytes: 4 << 20}, {Name: "audit", NextOffset: 90}}}
	trim := topology.Change{Kind: topology.KindTrim, Offset: 50}
	for expected, test := range map[string]struct {
		change topology.Change
		next   topology.Configuration
	}{
		"held for consumer billing stay on the nodes":     {trim, topology.Configuration{TrimOffset: 50}},
		"drops the hold of consumer billing, and deletes": {trim, topology.Configuration{TrimOffset: 50, ForcedTrimOffset: 50}},
		"drops the hold of consumer billing at once":      {topology.Change{Kind: topology.KindSetPolicy}, topology.Configuration{Policy: topology.Policy{MaxHoldBytes: 1 << 20}}},
		"consumers are deleted too":                       {topology.Change{Kind: topology.KindDeleteLog}, topology.Configuration{}},
	} {
		plan := planner{
			Outcome: &Outcome{}, status: &Status{Consumers: summary, primary: &wire.NodeStatus{}},
			change: test.change, previous: previous, next: &topology.View{Configuration: test.next},
		}
		plan.describeConsumers()
		expectContains(t, plan.Risks, expected)
	}
}
