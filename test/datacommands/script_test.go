// Package datacommands tests append, read and bench as a user runs them. Each
// script in testdata gets a cluster of its own.
package datacommands

import (
	"errors"
	"strconv"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestScripts(t *testing.T) {
	clustertest.RunScripts(t, func(t *testing.T, cluster *clustertest.Cluster) ([]string, map[string]clustertest.ScriptCommand) {
		return []string{"PRIMARY_PID=" + strconv.Itoa(cluster.FindProcess("main-1").PID)}, map[string]clustertest.ScriptCommand{
			"kill-node":     func(script *testscript.TestScript, _ bool, names []string) { script.Check(cluster.Kill(names...)) },
			"await-refusal": func(*testscript.TestScript, bool, []string) { awaitRefusal(t, cluster) },
		}
	})
}

func awaitRefusal(t *testing.T, cluster *clustertest.Cluster) {
	clustertest.WaitUntil(t, func() error {
		if cluster.GetStatus().Writable {
			return errors.New("the cluster still accepts writes")
		}
		return nil
	})
}
