package deployment

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/operations/provision"
	"github.com/epochlog/epochlog/internal/wait"
)

// copyBundle stands for the copy to a client's host, and returns the context there.
func copyBundle(t *testing.T, contextPath string) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "bundle")
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Dir(contextPath))))
	require.NoError(t, os.Chmod(filepath.Join(directory, "tls", "key.pem"), 0o600))
	return filepath.Join(directory, "context.toml")
}

// waitForResult repeats a command, since a process reloads its files only once a second.
func waitForResult(t *testing.T, run func() clustertest.Result, status int, text string) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		if result := run(); result.Status != status || !strings.Contains(result.Stdout+result.Stderr, text) {
			return fmt.Errorf("expected exit status %d and the text %q, actual %v", status, text, result)
		}
		return nil
	})
}

func TestAuthorityIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.NewStableTopology())
	issued := strings.TrimSpace(cluster.MustRun("", "cert", "issue", "--role", "reader", "app"))
	cluster.MustRun("", "cert", "issue", "--role", "reader", "retired")
	cluster.MustRun("", "cert", "revoke", "retired", "--yes")
	writer, term := cluster.NewClient(), cluster.GetStatus().Term
	var load sync.WaitGroup
	var isFinished atomic.Bool
	defer load.Wait()
	defer isFinished.Store(true)
	load.Go(func() {
		for index := 0; !isFinished.Load() && wait.Sleep(t.Context(), 20*time.Millisecond) == nil; index++ {
			if offset, err := writer.Append(cluster.NewContext(), []byte("record")); err != nil || int(offset) != index {
				t.Errorf("append %d returned offset %d and error %v", index, offset, err)
				return
			}
		}
	})
	deployed := copyBundle(t, issued)
	oldest := deployed
	deploy := func() {
		deployed = copyBundle(t, issued)
		waitForResult(t, func() clustertest.Result { return cluster.Run("", "status", "--context", deployed) }, 0, "accepted")
	}
	rotate := func(arguments ...string) func() clustertest.Result {
		return func() clustertest.Result {
			return cluster.Run("", append([]string{"authority", "rotate"}, arguments...)...)
		}
	}
	deploy()
	waitForResult(t, func() clustertest.Result { return cluster.Run("", "cert", "renew", "--all") }, 0, "omitted: retired is revoked")
	requireResult(t, rotate("sign")(), 3, "the next step is `epochlog authority rotate trust`")
	waitForResult(t, rotate("trust"), 0, "rotate sign")
	for _, step := range []string{"sign", "finish"} {
		waitForResult(t, rotate(step), 3, ": app on 127.")
		waitForResult(t, func() clustertest.Result { return cluster.Run("", "status", "--context", deployed) }, 0, "accepted")
		deploy()
		waitForResult(t, rotate(step), 0, "Next step")
	}
	requireResult(t, rotate()(), 0, "Next step: epochlog authority rotate trust")

	// This bundle trusts the new authority, so only the servers can refuse its old certificate.
	roots, err := os.ReadFile(filepath.Join(filepath.Dir(issued), "tls", "authority.pem"))
	require.NoError(t, err)
	require.Equal(t, "count of roots", strings.Count(string(roots), "BEGIN"), 1)
	oldRoots, err := os.ReadFile(filepath.Join(filepath.Dir(oldest), "tls", "authority.pem"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(oldest), "tls", "authority.pem"), append(oldRoots, roots...), 0o600))
	waitForResult(t, func() clustertest.Result { return cluster.Run("", "status", "--context", oldest) }, 1, "bad certificate")
	issued = strings.TrimSpace(cluster.MustRun("", "cert", "issue", "--role", "reader", "later"))
	deploy()
	require.Equal(t, "term", cluster.GetStatus().Term, term)
}

func TestRotationFinishesWithoutASkippedProcessThatRuns(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.NewStableTopology())
	const skipped = "east-1"
	// The node reads a copy of its tls directory, which no step replaces.
	process, err := config.LoadProcess(cluster.GetConfigPath(skipped))
	require.NoError(t, err)
	directory := filepath.Join(filepath.Dir(copyBundle(t, filepath.Dir(process.TLS.Key))), "tls")
	for _, path := range []*string{&process.TLS.Authority, &process.TLS.Certificate, &process.TLS.Key} {
		*path = filepath.Join(directory, filepath.Base(*path))
	}
	require.NoError(t, provision.WriteProcess(cluster.GetConfigPath(skipped), process))
	cluster.Must(cluster.Kill(skipped))
	cluster.Must(cluster.Start(skipped))
	rotate := func(arguments ...string) func() clustertest.Result {
		return func() clustertest.Result {
			return cluster.Run("", append([]string{"authority", "rotate"}, arguments...)...)
		}
	}
	waitForResult(t, rotate("trust"), 0, "rotate sign")
	waitForResult(t, rotate("sign", "--skip", skipped), 0, "rotate finish")
	waitForResult(t, rotate("finish"), 3, skipped+" (remote error: tls: bad certificate)")
	waitForResult(t, rotate("finish", "--skip", skipped), 0, "Next step: none")
}

func TestCheckWarnsOfAClientsCertificateUntilItsHostHasAnother(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.NewStableTopology())
	issued := strings.TrimSpace(cluster.MustRun("", "cert", "issue", "--role", "reader", "database", "--validity", "10d"))
	deployed := copyBundle(t, issued)
	connect := func() clustertest.Result { return cluster.Run("", "status", "--context", deployed) }
	waitForResult(t, connect, 0, "accepted")
	requireResult(t, cluster.Run("", "cert", "list", "--in-use", "--context", deployed), 1, "requires role admin")
	cluster.MustRun("", "cert", "renew", "database")

	// The warning outlasts a renewal that has not reached the host, and a restart of every process.
	witness := cluster.GetStatus().Witnesses[0].Name
	clustertest.WaitUntil(t, func() error {
		connect()
		if stored, _ := os.ReadFile(filepath.Join(cluster.GetDataDirectory(witness), "clients.json")); !strings.Contains(string(stored), `"database"`) {
			return errors.New(witness + " has not stored the client")
		}
		return nil
	})
	for _, process := range cluster.ListProcesses() {
		cluster.Must(cluster.Kill(process.Name))
	}
	for _, process := range cluster.ListProcesses() {
		cluster.Must(cluster.Start(process.Name))
	}
	const finding = "client_certificate_expiring"
	waitForResult(t, func() clustertest.Result { return cluster.Run("", "check", "--json") }, 1, finding)

	deployed = copyBundle(t, issued)
	waitForResult(t, connect, 0, "accepted")
	clustertest.WaitUntil(t, func() error {
		var use admin.CertificateUse
		result := cluster.Run("", "cert", "list", "--in-use", "--json")
		if err := json.Unmarshal([]byte(result.Stdout), &use); err != nil || len(use.Failures) > 0 {
			return fmt.Errorf("the list is incomplete: %v", result)
		}
		clients := slices.DeleteFunc(use.Certificates, func(seen pki.SeenCertificate) bool { return seen.Role.IsServer() })
		require.Equal(t, "count of clients", len(clients), 2)
		require.Equal(t, "the database has the renewed certificate", time.Until(clients[1].NotAfter) > 1000*time.Hour, true)
		return nil
	})
	require.Equal(t, "check warns", strings.Contains(cluster.Run("", "check", "--json").Stdout, finding), false)
}
