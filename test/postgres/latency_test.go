package postgres

import (
	"fmt"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

// awaitMinimum waits until the log's primary exports series with at least that value.
func (f *fixture) awaitMinimum(series string, minimum float64) {
	f.t.Helper()
	pattern := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (\S+)$`)
	clustertest.WaitUntil(f.t, func() error {
		match := pattern.FindStringSubmatch(f.scrapeMetrics(f.cluster.GetStatus().Primary))
		if match != nil {
			if value, err := strconv.ParseFloat(match[1], 64); err == nil && value >= minimum {
				return nil
			}
		}
		return fmt.Errorf("the metrics have %q, expected %s with at least %g", match, series, minimum)
	})
}

func (f *fixture) awaitStatusText(pattern string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		if result := f.cluster.Run("", "status"); !regexp.MustCompile(pattern).MatchString(result.Stdout) {
			return fmt.Errorf("status gave %v, expected a match of %s", result, pattern)
		}
		return nil
	})
}

func TestPostgresStatusShowsTheLinksLatencyAndEachReplicasLag(t *testing.T) {
	t.Parallel()
	const delay = 50 * time.Millisecond
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary", synchronousSetting).awaitWritable()
	link := startProxy(t, primary.getAddress())
	f.cluster.MustRun("", "postgres", "attach", "--host", link.address, "--user", "postgres", "--wait")
	primary.execute("CREATE TABLE commits (id bigint PRIMARY KEY)")
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (1)")

	link.readDelay.Store(int64(delay))
	f.awaitDatabase("slow", func(database *admin.DatabaseStatus) bool {
		return database.CommitSeconds != nil && *database.RoundTripSeconds >= 2*delay.Seconds() && *database.CommitSeconds > *database.RoundTripSeconds
	})
	f.awaitStatusText(`(?m)^Latency: .*(\d{3}ms|\ds) for the database's commits`)
	f.awaitMinimum(`epochlog_postgres_commit_latency_seconds{log="default"}`, 2*delay.Seconds())
	link.readDelay.Store(0)

	f.issueBundle("reader", "serve", "--host", "127.0.0.1")
	feed := f.startFeed(f.getPath("serve", "context.toml"), "127.0.0.1:0")
	current := feed.startReplica("backup", "current", "cluster_name=current")
	paused := feed.startReplica("backup", "paused", `cluster_name=paused "1"`)
	paused.awaitCondition("count(*) = 1 FROM commits")
	paused.getWALReceiverID()
	paused.execute("SELECT pg_wal_replay_pause()")
	paused.awaitCondition("pg_get_wal_replay_pause_state() = 'paused'")
	primary.execute("INSERT INTO commits SELECT generate_series(2, 1000)")
	isCurrent := func(replica admin.ReportingReplica) bool { return replica.LagBytes == 0 && replica.LagSeconds < 1 }
	f.awaitDatabase("with one replica behind", func(database *admin.DatabaseStatus) bool {
		replicas := database.Replicas
		return len(replicas) == 2 && replicas[0].Name == "current" && isCurrent(replicas[0]) && replicas[0].ReplayLSN == database.SavedLSN &&
			replicas[1].LagBytes > 50_000 && replicas[1].LagSeconds >= 1
	})
	f.awaitStatusText(`(?m)^Replica: +paused "1" at 127.0.0.1 has replayed 0/\w+, \S+s and [\d.]+ KiB behind$`)
	f.awaitMinimum(`epochlog_postgres_replica_lag_seconds{address="127.0.0.1",log="default",replica="paused \"1\""}`, 1)

	paused.execute("SELECT pg_wal_replay_resume()")
	current.stop(syscall.SIGQUIT)
	f.awaitDatabase("with one current replica", func(database *admin.DatabaseStatus) bool {
		return len(database.Replicas) == 1 && database.Replicas[0].Name != "current" && isCurrent(database.Replicas[0])
	})
	feed.stop(syscall.SIGKILL)
	f.awaitDatabase("without replicas", func(database *admin.DatabaseStatus) bool { return database.Attached && database.Replicas == nil })
}
