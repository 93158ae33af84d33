package topology

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestIneligiblePrimaryKeepsASynchronousStandbyUntilItHandsOver(t *testing.T) {
	current, err := Apply(newRunningConfiguration(t), Change{Kind: KindSetMember, Name: "main-1", Key: "sync_eligible", Value: "false"})
	require.NoError(t, err)
	change := Change{Kind: KindSetPolicy, Key: "sync_standbys", Value: "0"}
	_, err = Apply(current, change)
	require.ErrorContains(t, err, "primary main-1 has sync_eligible = false")

	current.CommitSet[1].Boot, current.CommitSet[2].Boot = "", "" // As after an override that appointed the only survivor.
	_, err = Apply(current, change)
	require.NoError(t, err)
}
