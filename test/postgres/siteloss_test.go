package postgres

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

var shellBlockPattern = regexp.MustCompile("(?ms)^```sh\n(.*?)^```$")

// TestSiteLossRunbookUnderPatroni runs the commands of both pages, from the loss of the leader's site to its return.
func TestSiteLossRunbookUnderPatroni(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for Patroni's leader lock to expire")
	}
	t.Parallel()
	functions := loadShellBlocks(t, "runbooks.md", "# Runbooks", 1)[0]
	logSteps := loadShellBlocks(t, "runbooks.md", "## Lose the main site, and return to it", 2)
	databaseSteps := loadShellBlocks(t, "postgres-failover.md", "## When the main site is lost", 2)
	description := devcluster.NewTopology([]devcluster.Site{
		{Name: "main", NodeCount: 3, WitnessCount: 1}, {Name: "east", NodeCount: 1, WitnessCount: 1}, {Name: "west", WitnessCount: 1},
	})
	description.Nodes[3].AsyncOnly = true // No stall of the host can bring east-1 into the commit set.
	r := startPatroniRun(t, 2, description)
	former := r.awaitSteadyState()
	runScript := func(script string) {
		t.Helper()
		if former.name != "db1" {
			script = strings.NewReplacer("db1", "db2", "db2", "db1").Replace(script)
		}
		command := exec.CommandContext(r.cluster.NewContext(), "bash", "-euxc", functions+script)
		command.Dir, command.WaitDelay = r.cluster.GetDirectory(), time.Second
		command.Env = append(append(os.Environ(), r.cluster.ListEnvironment()...),
			"LOG=default", "PATRONICTL_CONFIG_FILE="+r.getPath("patronictl.yml"))
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v:\n%s", err, output[max(len(output)-8000, 0):])
		}
	}
	require.NoError(t, os.WriteFile(r.getPath("patronictl.yml"), fmt.Appendf(nil, "scope: test\netcd3: {host: %q}\n", r.etcdAddress), 0o644))

	kept, keptLSN := r.transactions.listCommits(), former.getValue("SELECT pg_current_wal_flush_lsn()::text")
	r.transactions.awaitProgress()
	saved := *r.cluster.AwaitStatus("the log is writable", func(status *admin.Status) bool { return status.Writable }).SavedOffset
	r.cluster.AwaitFullStatus("the east has those commits", func(status *admin.Status) bool {
		offset, isKnown := status.GetSavedOffsetOf(status.FindMember("east-1"))
		return isKnown && offset >= saved
	})
	r.cluster.Must(r.cluster.Pause("main"))
	r.cluster.Must(r.cluster.Kill("main"))
	restartHost := r.loseHost(former)
	lostAt := time.Now()

	runScript(logSteps[0] + databaseSteps[0])
	leader := r.awaitLeader(2)
	r.transactions.awaitProgress()
	expectCommits(leader.server, kept...)
	content, err := os.ReadFile(filepath.Join(r.cluster.GetDirectory(), "plan.json"))
	require.NoError(t, err)
	var plan admin.RecoveryPlan
	require.NoError(t, json.Unmarshal(content, &plan))
	planned := plan.Logs[0].Override
	if planned.LostAfter.IsZero() || planned.LostAfter.After(lostAt) {
		t.Errorf("lost_after is %v, and the site was lost at %v", planned.LostAfter, lostAt)
	}
	// The log may end within a WAL record, which the promotion leaves out.
	const promotionLSN = `split_part(pg_read_file('pg_wal/00000002.history'), E'\t', 2)::pg_lsn`
	isKept := fmt.Sprintf("SELECT ('%s' BETWEEN '%s' AND %s + 65536)::text", planned.LostAfterLSN, keptLSN, promotionLSN)
	require.Equal(t, isKept, leader.getValue(isKept), "true")

	r.cluster.Must(r.cluster.Start("main"))
	restartHost()
	r.transactions.awaitProgress()
	runScript(logSteps[1] + databaseSteps[1])
	require.Equal(t, "the database's primary", r.awaitLeader(3).name, former.name)
	r.transactions.awaitProgress()
	expectCommits(former.server, kept...)
	former.awaitCondition(balancesAgree)
	require.Equal(t, "sync_standbys", r.cluster.GetStatus().Configuration.Policy.SyncStandbys, 2)
}

func loadShellBlocks(t *testing.T, page, heading string, expectedCount int) (blocks []string) {
	content, err := os.ReadFile(filepath.Join("../../docs/operating", page))
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(content), heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, match := range shellBlockPattern.FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, match[1])
	}
	require.Equal(t, "the count of blocks under "+heading, len(blocks), expectedCount)
	return blocks
}
