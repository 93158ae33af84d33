package provision

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
)

func TestEachBundleOfANameIsFoundOnce(t *testing.T) {
	directory, issuer := initSample(t)
	link, external := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "new", "app")
	require.NoError(t, os.Symlink(directory, link))
	for _, output := range []string{filepath.Join(link, "app"), external} {
		_, err := issuer.AddClient(pki.RoleReader, "app", output)
		require.NoError(t, err)
	}
	directories, err := issuer.FindBundleDirectories("app")
	require.NoError(t, err)
	require.Equal(t, "directories", directories, []string{issuer.GetBundleDirectory("app"), external})
	require.Equal(t, "bundle count", len(issuer.ListBundlesNamed("app")), 2)
}
