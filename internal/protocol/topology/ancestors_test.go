package topology

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestInheritedCursorsOutliveChangesOfTheArchive(t *testing.T) {
	current := newRunningConfiguration(t)
	current.Archive.Ancestors = []Ancestor{{Cluster: "old", End: makePoint(10)}}
	for _, url := range []string{"file:///second", "file:///third"} {
		var err error
		current, err = Apply(current, completeChange(current, Change{Kind: KindSetPolicy, Key: "archive_url", Value: url, AllowHistoryLoss: true}))
		require.NoError(t, err)
		require.Equal(t, "SharesLog up to offsets 10 and 11", []bool{current.SharesLog("old", 10), current.SharesLog("old", 11)}, []bool{true, false})
	}
}
