package topology

import (
	"errors"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/version"
)

func TestFinalizationHasTwoPhasesAndAddsOneVersion(t *testing.T) {
	const next = version.Newest + 1
	policy := NewPolicy(HistoryWindow{UntilTrim: true})
	policy.SyncStandbys = 0
	current, err := NewGenesis("cluster", []Member{{Name: "n1", Site: "main", Address: "n1:7400", SyncEligible: true}},
		[]Witness{{Name: "w1", Site: "main", Address: "w1:7400"}}, policy)
	require.NoError(t, err)
	applyChange := func(kind Kind, target version.Cluster, skipped ...string) error {
		applied, err := Apply(current, Change{Kind: kind, IfEpoch: current.Epoch, Version: target, Skipped: skipped})
		if err == nil {
			current = applied
		}
		return err
	}
	require.ErrorContains(t, applyChange(KindActivateVersion, 0), "is active already")
	require.ErrorContains(t, applyChange(KindFinalizeUpgrade, 0), "cannot finalize cluster version 0")
	require.ErrorContains(t, applyChange(KindFinalizeUpgrade, next+1), "can follow it")
	require.ErrorContains(t, applyChange(KindFinalizeUpgrade, next, "n2"), `cannot skip "n2"`)

	require.NoError(t, applyChange(KindFinalizeUpgrade, next, "w1"))
	require.Equal(t, "the repetition is done", errors.Is(applyChange(KindFinalizeUpgrade, next), ErrAlreadyDone), true)
	require.NoError(t, applyChange(KindFinalizeUpgrade, next, "n1"))
	require.Equal(t, "the skipped processes", current.SkippedProcesses, []string{"n1", "w1"})
	require.Equal(t, "the versions",
		[]version.Cluster{current.GetActiveVersion(), current.GetMinVersion()}, []version.Cluster{next - 1, next})

	require.NoError(t, applyChange(KindActivateVersion, 0))
	require.Equal(t, "the versions", []version.Cluster{current.GetActiveVersion(), current.RecordVersion}, []version.Cluster{next, next})
	require.Equal(t, "the repetition is done", errors.Is(applyChange(KindFinalizeUpgrade, next, "n1"), ErrAlreadyDone), true)
}
