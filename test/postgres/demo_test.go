package postgres

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/pgdemo"
	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestPostgresDemoFindsEveryCommitAndCleansUp(t *testing.T) {
	if testing.Short() {
		t.Skip("starts ten processes and three servers")
	}
	t.Parallel()
	directory := newInstallation(t).directory
	result := clustertest.RunBinary(t, directory, "", "postgres", "demo", "--json", "--directory", ".", "--phase", "100ms")
	var report pgdemo.Report
	if err := json.Unmarshal([]byte(result.Stdout), &report); err != nil || result.Status != 0 ||
		report.CommitCount < 10 || report.PromotedCount != report.CommitCount || report.RestoredCount != report.CommitCount {
		t.Fatalf("expected every commit on the replica and in the backup, but: %v", result)
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Equal(t, "the number of remaining files", len(entries), 0)
}
