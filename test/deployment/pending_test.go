package deployment

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
)

func TestChangeThatNoPrimaryHasAdoptedIsNotASuccess(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.NewStableTopology())
	cluster.MustRun("", "failover", "pause", "--yes")
	cluster.Must(cluster.Kill("east-1"))
	cluster.Must(cluster.Kill(cluster.GetStatus().Primary))
	removal := []string{"standby", "remove", "east-1", "--yes", "--allow-history-loss"}
	requireResult(t, cluster.Run("", append(removal, "--timeout", "1s")...), 4, "is committed and the change continues")
}
