package provision

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/topology"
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

func TestExternalRenewalReplacesTheKeyOfARevokedSerial(t *testing.T) {
	_, issuer := initSample(t)
	bundle, err := issuer.AddClient(pki.RoleReader, "app", issuer.GetBundleDirectory("app"))
	require.NoError(t, err)
	issuer.authority, issuer.Revocations = nil, []topology.Revocation{{Serial: bundle.Serial}}
	request, _, err := pki.CreateSigningRequest(issuer.context.Cluster, pki.Request{Role: pki.RoleReader, Name: "app", Supersedes: bundle.supersedes})
	require.NoError(t, err)
	require.NoError(t, writeFile(filepath.Join(bundle.Directory, tlsDirectoryName, signingRequestFileName), request))
	var keys []string
	for range 3 {
		key, err := os.ReadFile(getTLSFiles(bundle.Directory).Key)
		require.NoError(t, err)
		keys = append(keys, string(key))
		_, err = issuer.Renew(bundle.Directory, nil)
		require.NoError(t, err)
	}
	require.Equal(t, "whether the renewal and its repetition keep the key", []bool{keys[1] == keys[0], keys[2] == keys[1]}, []bool{false, true})
}
