package operations

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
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

// TestRunbooks runs docs/operating/runbooks.md from top to bottom on one cluster.
func TestRunbooks(t *testing.T) {
	t.Parallel()
	page, prelude := loadRunbooks(t)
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
		script := extractScript(section)
		if script == "" {
			t.Fatalf("runbook %q has no commands", title)
		}
		var records strings.Builder
		for index := range runbookRecordCount {
			fmt.Fprintf(&records, "%s %d\n", title, index)
		}
		firstOffset, _, _ := strings.Cut(cluster.MustRun(records.String(), "append"), "\n")
		status := cluster.AwaitHealthy()
		cluster.AwaitLocalCommitSet(status.FindMember(status.Primary).Site) // The runbooks name the roles of the nodes.
		awaitReplication(cluster)

		started := time.Now()
		runShellScript(t, cluster, prelude+script)
		t.Logf("%s: %s", title, time.Since(started).Round(time.Millisecond))

		cluster.AwaitHealthy()
		if actual := cluster.MustRun("", "read", "--from", firstOffset, "--count", fmt.Sprint(runbookRecordCount)); actual != records.String() {
			t.Fatalf("the records that were saved before runbook %q differ after it", title)
		}
	}
}

// TestSiteReturnsAfterAnOverrideForkedTheArchive runs that runbook while check warns of the fork, as it does for a day.
func TestSiteReturnsAfterAnOverrideForkedTheArchive(t *testing.T) {
	t.Parallel()
	page, prelude := loadRunbooks(t)
	_, section, _ := strings.Cut(page, "\n## Lose the main site, and return to it\n")
	section, _, _ = strings.Cut(section, "\n## ")
	topology := devcluster.NewTopology([]devcluster.Site{{Name: "main", NodeCount: 3, WitnessCount: 1}, {Name: "east", NodeCount: 3, WitnessCount: 1}, {Name: "west", WitnessCount: 1}})
	topology.Policy.Archive.URL, topology.Policy.Archive.Interval = "file://"+t.TempDir(), 200*time.Millisecond
	cluster := startCluster(t, topology)
	cluster.MustRun("replicated\n", "append")
	awaitReplication(cluster)
	runShellScript(t, cluster, prelude+"for name in east-1 east-2 east-3; do epochlog dev kill $name; done")
	cluster.MustRun("lost with the main site\n", "append")
	cluster.AwaitStatus("both records are archived", func(status *admin.Status) bool {
		return status.Archive != nil && status.Archive.EndOffset != nil && *status.Archive.EndOffset == 2
	})
	runShellScript(t, cluster, prelude+"epochlog dev kill main\nepochlog dev start east\n"+extractScript(section))
	cluster.AwaitStatus("the fork is a finding", func(status *admin.Status) bool {
		return slices.ContainsFunc(status.Findings, func(finding admin.Finding) bool { return finding.Code == "archive_fork" })
	})
}

// loadRunbooks returns the page, and the shell functions that its runbooks call.
func loadRunbooks(t *testing.T) (page, prelude string) {
	t.Helper()
	page = readFile(t, "../../docs/operating/runbooks.md")
	introduction, _, _ := strings.Cut(page, "\n## ")
	return page, readFile(t, "testdata/runbook_prelude.sh") + extractScript(introduction)
}

func extractScript(section string) string {
	var script strings.Builder
	for _, match := range blockPattern.FindAllStringSubmatch(section, -1) {
		script.WriteString(match[1] + match[2])
	}
	return script.String()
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
