package topology

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestRestoredClusterStartsOnlyFromTheInheritedLog(t *testing.T) {
	for _, kind := range []Kind{KindRecover, KindTrustDisks, KindAllowDataLoss} {
		genesis, evidence := newTestGenesis(t), &Evidence{}
		genesis.Archive.Ancestors = []Ancestor{{Cluster: "first", End: makePoint(10)}, {Cluster: "second", End: makePoint(5000)}}
		for _, member := range genesis.Members {
			evidence.Reports = append(evidence.Reports, Report{Process: Process{Member: member.ID, Boot: "boot"}, Confirmed: true, Healthy: true})
		}
		change := completeChange(genesis, Change{Kind: kind, Evidence: evidence})
		_, err := Apply(genesis, change)
		require.ErrorContains(t, err, "continues an archive that ends at offset 5000")

		evidence.Reports[1].End = makePoint(5000)
		next, err := Apply(genesis, change)
		require.NoError(t, err)
		require.Equal(t, "primary", next.Primary(), evidence.Reports[1].Process)
	}
}
