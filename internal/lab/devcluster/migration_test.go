package devcluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestConfigOfTheReleasedCommitIsMigrated(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.toml")
	require.NoError(t, os.WriteFile(path, []byte("data_directory = 'data'\nlink_emulator = '127.0.0.1:7401'\n\n[tls]\n"), 0o600))
	for range 2 {
		require.NoError(t, migrateConfig(path))
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, "content", string(content), "data_directory = 'data'\nproxy = 'linkemulator://127.0.0.1:7401'\n\n[tls]\n")
	}
}
