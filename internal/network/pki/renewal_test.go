package pki

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestLoadWaitsForTheCertificateOfARenewedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := NewAuthority("cluster")
		require.NoError(t, err)
		previous, previousErr := authority.Issue(Request{Role: RoleReader, Name: "reports"})
		renewed, err := authority.Issue(Request{Role: RoleReader, Name: "reports"})
		require.NoError(t, errors.Join(previousErr, err))
		directory := t.TempDir()
		files := Files{Authority: filepath.Join(directory, "a"), Certificate: filepath.Join(directory, "c"), Key: filepath.Join(directory, "k")}
		require.NoError(t, errors.Join(os.WriteFile(files.Authority, renewed.Authority, 0o600),
			os.WriteFile(files.Certificate, previous.Certificate, 0o600), os.WriteFile(files.Key, renewed.Key, 0o600)))
		_, err = Load(files)
		require.ErrorContains(t, err, "does not match")

		time.AfterFunc(keyMismatchTimeout/2+time.Millisecond, func() { _ = os.WriteFile(files.Certificate, renewed.Certificate, 0o600) })
		_, err = Load(files)
		require.NoError(t, err)
	})
}
