package httpapi_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/testenv"
	"github.com/epochlog/epochlog/internal/portset"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

var updateReference = flag.Bool("update", false, "rewrite the metrics reference in docs/operating/monitoring.md")

func TestMetrics(t *testing.T) {
	t.Parallel()
	topology := clustertest.NewStableTopology()
	topology.Policy.Archive.URL = "file://" + t.TempDir()
	cluster := clustertest.Start(t, topology)
	cluster.MustRun("a\n", "append")
	scrape := func(name string) string { return callProcess(t, cluster, name, http.MethodGet, "/metrics", "").body }

	t.Run("reference is current", func(t *testing.T) {
		cluster.MustRun("", "consumer", "create", "billing")
		defer cluster.MustRun("", "consumer", "delete", "billing")
		// Some series need a database, even one that refuses connections.
		ports := portset.New()
		defer ports.ReleaseAll()
		database, err := ports.ReserveFree()
		require.NoError(t, err)
		cluster.Run("", "postgres", "attach", "--host", database, "--timeout", "1ms")
		defer cluster.MustRun("", "postgres", "detach", "--yes")
		// Others need a log with a problem, whose primary is that of `default`.
		cluster.CreateLogs("orders", "--replicas", "all")
		cluster.MustRun("", "switchover", "--log", "orders", "--to", "main-1", "--yes", "--wait")
		cluster.Run("", "postgres", "attach", "--log", "orders", "--host", database, "--timeout", "1ms")
		defer cluster.DeleteLogs("orders")
		defer cluster.MustRun("", "postgres", "detach", "--log", "orders", "--yes")
		var reference string
		reporter := cluster.NewClient().NewReceiverReporter()
		defer reporter.Close()
		clustertest.WaitUntil(t, func() error {
			if !strings.Contains(scrape("main-1"), "postgres") || !strings.Contains(scrape("main-2"), "postgres") {
				return errors.New("the nodes have not adopted the database")
			}
			if !strings.Contains(scrape("main-1"), `problem="database_detached",severity="critical"} 1`) {
				return errors.New("the primary has not adopted the database of the log orders")
			}
			uploader := scrape(cmp.Or(cluster.GetStatus().Archive.Uploader, "main-1"))
			if !strings.Contains(uploader, "epochlog_backup_newest") {
				return errors.New("the uploader has not reviewed the backups")
			}
			feed := wire.ReceiverStatus{State: wire.ReceiverFeed, Replicas: []wire.ReplicaLag{{Name: "reports"}}}
			_, err := reporter.ReportReceiver(cluster.NewContext(), feed)
			primary := scrape("main-1")
			if !strings.Contains(primary, `replica="reports"`) {
				return errors.Join(errors.New("the primary does not list the reporting replica"), err)
			}
			reference = formatReference(t, primary, scrape("main-2"), scrape("witness-1"), uploader)
			return nil
		})
		checkReference(t, reference)
		suffix := regexp.MustCompile(`_bucket$`)
		for _, match := range regexp.MustCompile(`[^:](epochlog_\w+)`).FindAllStringSubmatch(readRepositoryFile(t, "packaging/prometheus/alerts.yml"), -1) {
			if !strings.Contains(reference, "`"+suffix.ReplaceAllString(match[1], "")+"`") {
				t.Errorf("alerts.yml uses %s, which no process exports", match[1])
			}
		}
	})
	t.Run("promtool accepts the names", func(t *testing.T) {
		for _, name := range []string{"main-1", "witness-1"} {
			command := newProgram(t.Context(), t, testenv.FindProgram(t, "promtool"), "check", "metrics")
			command.Stdin = strings.NewReader(scrape(name))
			require.NoError(t, command.Run())
		}
	})
	t.Run("a stopped standby holds log until its removal ends its series", func(t *testing.T) {
		// The archive would take over the hold with its first upload.
		cluster.MustRun("", "policy", "set", "archive_url", "none", "--allow-history-loss", "--yes", "--wait")
		cluster.Must(cluster.Kill("east-1"))
		cluster.MustRun(strings.Repeat(strings.Repeat("a", 1<<10)+"\n", 3<<10), "append")
		clustertest.WaitUntil(t, func() error {
			if held, text := regexp.MustCompile(`epochlog_standby_held_bytes\{member="east-1"\} \d\.\d+e\+06`), scrape("main-1"); !held.MatchString(text) {
				return fmt.Errorf("metrics do not match %s:\n%s", held, text)
			}
			return nil
		})
		removeStandby(t, cluster, "east-1")
		for _, name := range []string{"main-1", "main-2", "witness-1"} {
			clustertest.WaitUntil(t, func() error {
				if text := scrape(name); strings.Contains(text, "east-1") {
					return fmt.Errorf("%s still exports a series of east-1:\n%s", name, text)
				}
				return nil
			})
		}
	})
}

func formatReference(t *testing.T, primary, standby, witness, uploader string) string {
	parseFamilies := func(text string) map[string]*dto.MetricFamily {
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(strings.NewReader(text))
		require.NoError(t, err)
		maps.DeleteFunc(families, func(name string, _ *dto.MetricFamily) bool { return !strings.HasPrefix(name, "epochlog_") })
		return families
	}
	families, onStandby, onWitness := parseFamilies(primary), parseFamilies(standby), parseFamilies(witness)
	maps.Copy(families, onWitness)
	// Which processes have these depends on who leads the witnesses, and on who sees a problem.
	sources := map[string]string{}
	for _, name := range []string{"epochlog_log_problem", "epochlog_log_problems", "epochlog_log_problems_omitted", "epochlog_logs"} {
		sources[name] = "data nodes, the witnesses' leader"
	}
	for name, family := range parseFamilies(uploader) {
		if strings.HasPrefix(name, "epochlog_backup_") {
			families[name], sources[name] = family, "the archive's uploader"
		}
	}
	table := "| Metric | Type | Labels | Exported by | Meaning |\n|---|---|---|---|---|\n"
	for _, name := range slices.Sorted(maps.Keys(families)) {
		family := families[name]
		var labels []string
		for _, label := range family.GetMetric()[0].GetLabel() {
			labels = append(labels, label.GetName())
		}
		source := map[[2]bool]string{
			{true, true}: "all", {true, false}: "data nodes", {false, true}: "witnesses", {false, false}: "primary",
		}[[2]bool{onStandby[name] != nil, onWitness[name] != nil}]
		table += fmt.Sprintf("| `%s` | %s | %s | %s | %s |\n",
			name, strings.ToLower(family.GetType().String()), strings.Join(labels, ", "), cmp.Or(sources[name], source), family.GetHelp())
	}
	return table
}

// checkReference compares the table that ends the page.
func checkReference(t *testing.T, expected string) {
	const path, heading = "docs/operating/monitoring.md", "## Metrics reference\n\n"
	before, actual, _ := strings.Cut(readRepositoryFile(t, path), heading)
	if *updateReference {
		require.NoError(t, os.WriteFile(repositoryRoot+"/"+path, []byte(before+heading+expected), 0o600))
	} else if actual != expected {
		t.Errorf("%s is out of date; run: go test ./test/httpapi -run TestMetrics -update", path)
	}
}

func TestAlertRules(t *testing.T) {
	t.Parallel()
	for _, arguments := range [][]string{{"test", "rules", "alerts_test.yml"}, {"check", "config", "--syntax-only", "prometheus.yml"}} {
		command := newProgram(t.Context(), t, testenv.FindProgram(t, "promtool"), arguments...)
		command.Dir = repositoryRoot + "/packaging/prometheus"
		require.NoError(t, command.Run())
	}
	scenarios, manual := readRepositoryFile(t, "packaging/prometheus/alerts_test.yml"), readRepositoryFile(t, "docs/operating/monitoring.md")
	for _, match := range regexp.MustCompile(`- alert: (\w+)`).FindAllStringSubmatch(readRepositoryFile(t, "packaging/prometheus/alerts.yml"), -1) {
		if !strings.Contains(scenarios, "alertname: "+match[1]+"\n        exp_alerts:") || !strings.Contains(manual, match[1]) {
			t.Errorf("alert %s needs a scenario in which it fires, and an entry in docs/operating/monitoring.md", match[1])
		}
	}
}
