package clustertest

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// ScriptCommand is a command of a test script.
type ScriptCommand = func(script *testscript.TestScript, isNegated bool, arguments []string)

// RunScripts runs each testdata/*.txtar in parallel, on its own cluster of
// NewStableTopology. prepare returns the script's further environment variables
// and commands.
func RunScripts(t *testing.T, prepare func(*testing.T, *Cluster) (variables []string, commands map[string]ScriptCommand)) {
	paths, err := filepath.Glob("testdata/*.txtar")
	if err != nil || len(paths) == 0 {
		t.Fatalf("no scripts in testdata (error: %v)", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			cluster := Start(t, NewStableTopology())
			variables, commands := prepare(t, cluster)
			commands["expect-status"] = expectStatus
			testscript.Run(t, testscript.Params{
				Files: []string{path},
				Cmds:  commands,
				Setup: func(environment *testscript.Env) error {
					environment.Vars = slices.Concat(environment.Vars, cluster.ListEnvironment(), variables)
					return nil
				},
			})
		})
	}
}

// ListEnvironment returns the variables with which a shell finds the binary and the cluster.
func (c *Cluster) ListEnvironment() []string {
	c.t.Helper()
	return []string{
		"EPOCHLOG_CONTEXT=" + c.GetContextPath(),
		"EPOCHLOG_LOG=" + c.logName,
		"PATH=" + filepath.Dir(GetBinary(c.t)) + ":" + os.Getenv("PATH"),
		"GORACE=" + os.Getenv("GORACE"),
	}
}

// expectStatus is the command "expect-status STATUS PROGRAM ARGUMENT...".
func expectStatus(script *testscript.TestScript, _ bool, arguments []string) {
	actual, err := 0, script.Exec(arguments[1], arguments[2:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		actual = exit.ExitCode()
	} else {
		script.Check(err)
	}
	if strconv.Itoa(actual) != arguments[0] {
		script.Fatalf("exit status is %d, expected %s", actual, arguments[0])
	}
}
