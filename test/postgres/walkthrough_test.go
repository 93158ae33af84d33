package postgres

import (
	"flag"
	"fmt"
	"net"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/pginstall"
	"github.com/epochlog/epochlog/internal/lab/require"
)

var runsWalkthrough = flag.Bool("walkthrough", false, "run the commands of docs/operating/postgres-walkthrough.md with a cluster of three sites")

// walkthroughPreamble stops at the first failure, and then ends whatever the page has started.
const walkthroughPreamble = `set -e
trap 'set +e; for name in primary replica restored; do pg_ctl stop -D $name -m immediate; done; kill $(jobs -p); epochlog dev down' EXIT
trap exit TERM
`

func TestPostgresWalkthroughFindsEveryCommit(t *testing.T) {
	if !*runsWalkthrough {
		t.Skip("starts 15 processes: pass -walkthrough to run it")
	}
	page, err := os.ReadFile("../../docs/operating/postgres-walkthrough.md")
	require.NoError(t, err)
	script := walkthroughPreamble
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(page), -1)
	for index, block := range blocks {
		script += fmt.Sprintf("%secho \"block %d has ended, after $SECONDS s\"\n", block[1], index)
	}
	var replacements []string
	for _, pagePort := range []string{"5440", "5441", "5442", "5443"} {
		_, port, _ := net.SplitHostPort(reserveAddress(t))
		replacements = append(replacements, pagePort, port)
	}
	script = strings.NewReplacer(replacements...).Replace(script)
	i := newInstallation(t)
	binary, err := os.ReadFile(clustertest.GetBinary(t))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(i.getPath("epochlog"), binary, 0o755))
	command := pginstall.Installation{BinaryDirectory: "/bin", Directory: i.directory}.NewCommand("bash", "-c", script)
	command.Env = append(command.Env, "HOME="+i.directory, "PATH="+i.directory+":"+i.binaryDirectory+":/usr/bin:/bin")
	shell := startProcess(t, command, syscall.SIGTERM)
	for index := range blocks {
		shell.awaitOutput(fmt.Sprintf("block %d has ended", index))
	}
	shell.awaitExit()
	require.Equal(t, "the exit status", shell.command.ProcessState.ExitCode(), 0)
	results := regexp.MustCompile(`(?m)^port \d+: 0 of \d{2,} commits are missing$`).FindAllString(shell.readLog(), -1)
	require.Equal(t, "the number of servers with every commit", len(results), 2)
}
