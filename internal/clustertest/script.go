package clustertest

import (
	"errors"
	"os/exec"
	"strconv"

	"github.com/rogpeppe/go-internal/testscript"
)

// ExpectStatus is the testscript command "expect-status STATUS PROGRAM ARGUMENT...".
func ExpectStatus(script *testscript.TestScript, _ bool, arguments []string) {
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
