package operations

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

var (
	// blockPattern matches the page's commands, and the comments that inject
	// faults and check results between them.
	blockPattern   = regexp.MustCompile("(?ms)^```sh\n(.*?)^```$|^<!-- test\n(.*?)^-->$")
	addressPattern = regexp.MustCompile(`[\w-]+\.example:7400`)
)

const runbookRecordCount = 500

// TestRunbooks runs docs/runbooks.md from top to bottom on one cluster.
func TestRunbooks(t *testing.T) {
	t.Parallel()
	page, prelude := readFile(t, "../../docs/runbooks.md"), readFile(t, "testdata/runbook_prelude.sh")
	cluster := startCluster(t, devcluster.NewBirchmoorTopology())
	provisionHost(cluster, "east-4", "east", false)
	provisionHost(cluster, "witness-6", "west", true)
	page = addressPattern.ReplaceAllStringFunc(page, func(address string) string {
		return cluster.FindProcess(strings.TrimSuffix(address, ".example:7400")).Address
	})

	sections := strings.Split(page, "\n## ")[1:]
	if len(sections) == 0 {
		t.Fatal("the page has no runbooks")
	}
	for _, section := range sections {
		title, _, _ := strings.Cut(section, "\n")
		var script, records strings.Builder
		for _, match := range blockPattern.FindAllStringSubmatch(section, -1) {
			script.WriteString(match[1] + match[2])
		}
		if script.Len() == 0 {
			t.Fatalf("runbook %q has no commands", title)
		}
		for index := range runbookRecordCount {
			fmt.Fprintf(&records, "%s %d\n", title, index)
		}
		firstOffset, _, _ := strings.Cut(cluster.MustRun(records.String(), "append"), "\n")
		awaitReplication(cluster)

		started := time.Now()
		runShellScript(t, cluster, prelude+script.String())
		t.Logf("%s: %s", title, time.Since(started).Round(time.Millisecond))

		cluster.AwaitHealthy()
		if actual := cluster.MustRun("", "read", "--from", firstOffset, "--count", fmt.Sprint(runbookRecordCount)); actual != records.String() {
			t.Fatalf("the records that were saved before runbook %q differ after it", title)
		}
	}
}

// awaitReplication waits until the loss of a site would lose nothing.
func awaitReplication(cluster *clustertest.Cluster) {
	cluster.AwaitFullStatus("every member has the whole log", func(status *admin.Status) bool {
		for _, member := range status.Members {
			if member.HeldBytes == nil || *member.HeldBytes > 0 {
				return false
			}
		}
		return true
	})
}

func runShellScript(t *testing.T, cluster *clustertest.Cluster, script string) {
	t.Helper()
	command := exec.CommandContext(cluster.NewContext(), "bash", "-euxc", script)
	command.Dir, command.Env, command.WaitDelay = cluster.GetDirectory(), append(os.Environ(), cluster.ListEnvironment()...), time.Second
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, output[max(len(output)-8000, 0):])
	}
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}
