// Package datacommands tests append, read and bench as a user runs them. Each
// script in testdata gets a cluster of its own.
package datacommands

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/epochlog/epochlog/internal/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txtar")
	if err != nil || len(paths) == 0 {
		t.Fatalf("no scripts in testdata (error: %v)", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, clustertest.NewStableTopology())
			testscript.Run(t, testscript.Params{
				Files: []string{path},
				Setup: func(environment *testscript.Env) error {
					environment.Setenv("EPOCHLOG_CONTEXT", cluster.GetContextPath())
					environment.Setenv("PRIMARY_PID", strconv.Itoa(cluster.FindProcess("main-1").PID))
					environment.Setenv("PATH", filepath.Dir(clustertest.GetBinary(t))+":"+os.Getenv("PATH"))
					return nil
				},
				Cmds: map[string]func(*testscript.TestScript, bool, []string){
					"expect-status": clustertest.ExpectStatus,
					"kill-node":     func(script *testscript.TestScript, _ bool, names []string) { script.Check(cluster.Kill(names...)) },
					"await-refusal": func(*testscript.TestScript, bool, []string) { awaitRefusal(t, cluster) },
				},
			})
		})
	}
}

func awaitRefusal(t *testing.T, cluster *clustertest.Cluster) {
	clustertest.WaitUntil(t, func() error {
		if cluster.GetStatus().Writable {
			return errors.New("the cluster still accepts writes")
		}
		return nil
	})
}
