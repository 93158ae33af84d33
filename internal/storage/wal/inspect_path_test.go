package wal

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

func TestInspectionRecognizesALogsDirectoryByAnyPath(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	directory := filepath.Join(root, logDirectoryName, formatSubdirectory(7))
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, os.Symlink(directory, filepath.Join(root, "link")))
	t.Chdir(directory)
	for _, path := range []string{directory, ".", filepath.Join("..", formatSubdirectory(7)), filepath.Join(root, "link")} {
		inspection, err := OpenInspection(vfs.OS, path)
		require.NoError(t, err)
		inspection.Close()
		require.Equal(t, "the logs of "+path, inspection.Logs, []ids.LogID{7})
		require.Equal(t, "the data directory of "+path, inspection.GetDataDirectory(), root)
	}
}
