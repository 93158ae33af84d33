package vfs

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

// The limit applies to the whole process, so this test is not parallel.
func TestOpenWaitsForAFreeDescriptor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, WriteFileAtomic(OS, path, nil)) // The runtime opens its poller's descriptors.
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	restoreErrors := make(chan error, 1)
	time.AfterFunc(5*descriptorRetryDelay, func() { restoreErrors <- syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit) })
	err := WriteFileAtomic(OS, path, nil)
	require.NoError(t, <-restoreErrors)
	require.NoError(t, err)
}
