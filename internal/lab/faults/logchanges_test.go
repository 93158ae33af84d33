package faults

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

func TestDirectoryOfADeletedOrMovedReplicaIsFound(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "log", "log-7"), 0o700))
	logs := []admin.LogSummary{{LogRecord: admin.LogRecord{ID: 7, Replicas: []string{"main-1"}}}}
	require.NoError(t, findStrayReplicas(directory, "main-1", logs))
	require.Equal(t, "whether a moved replica is found", findStrayReplicas(directory, "main-2", logs) != nil, true)
	require.Equal(t, "whether a deleted replica is found", findStrayReplicas(directory, "main-1", nil) != nil, true)
}
