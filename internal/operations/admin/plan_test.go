package admin

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestShorterArchiveAgeIsARiskWithoutAPrimary(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "archive_url", Value: "s3://bucket"})
	cluster.killProcesses("main-1")
	outcome, _, err := executeChange(t, cluster, ChangeRequest{Change: topology.Change{Kind: topology.KindSetPolicy, Key: "archive_age", Value: "35m"}, DryRun: true})
	require.NoError(t, err)
	expectContains(t, outcome.Risks, "archived log that is older than 35m")
}
