package postgres

import (
	"context"
	"flag"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/pgdemo"
	"github.com/epochlog/epochlog/internal/lab/require"
)

var (
	visibilityDuration = flag.Duration("visibility", 0, "run the visibility comparison, with this duration for each measurement")
	visibilitySites    = flag.String("visibility-sites", "east,west", "the site of each replica of the visibility comparison")
	visibilityRate     = flag.Int("visibility-rate", 40, "MB/s of WAL in the visibility comparison")
	visibilityZeroFill = flag.Bool("visibility-zero-fill", true, "wal_init_zero of the visibility comparison's replicas")
)

const (
	// bulkInsert writes bulkInsertBytes of WAL that compresses to about half.
	bulkInsert      = "INSERT INTO bulk SELECT payload FROM payloads WHERE id BETWEEN $1 AND $1 + 19"
	bulkInsertBytes = 21_700
	payloadCount    = 20_000
)

// TestVisibilityComparison measures how long after a COMMIT each replica shows it, when idle
// and under load. A native standby without a link's delay gives the floor. It asserts no speed.
func TestVisibilityComparison(t *testing.T) {
	if *visibilityDuration == 0 {
		t.Skip("a benchmark: pass -visibility 10s to run it")
	}
	t.Setenv("TMPDIR", devcluster.GetDiskTemporaryDirectory())
	f := &fixture{installation: newInstallation(t), cluster: clustertest.StartDirect(t, pgdemo.NewTopology())}
	f.installRestoreCommand(f.cluster.GetContextPath())
	f.isDurable = true
	f.initDatabase("primary")
	settings := []string{"max_wal_size=8GB", "shared_buffers=1GB", "max_standby_streaming_delay=-1"}
	primary := f.startServer("primary", append(settings, synchronousSetting)...).awaitWritable()
	f.cluster.MustRun("", "postgres", "attach", "--host", primary.getAddress(), "--user", "postgres", "--wait")
	primary.execute(pgdemo.ProbeSchema, "CREATE TABLE bulk (payload text) WITH (autovacuum_enabled = off)", fmt.Sprintf(`CREATE TABLE payloads AS SELECT id,
		(SELECT string_agg(md5(id || ' ' || part), '') FROM generate_series(1, 32) part) AS payload FROM generate_series(0, %d) id`, payloadCount+20),
		"CREATE INDEX ON payloads (id)", "VACUUM ANALYZE payloads")
	primary.takeBackup("backup")
	primary.takeBackup("native", "--wal-method=stream", "--write-recovery-conf")
	settings = append(settings, fmt.Sprint("wal_init_zero=", *visibilityZeroFill))
	names, replicas := []string{"native, no link"}, []*server{f.startServer("native", settings...)}
	for index, site := range strings.Split(*visibilitySites, ",") {
		replica := f.startFeed(f.cluster.GetContextPath(), "127.0.0.1:0", "--site", site).startReplica("backup", fmt.Sprint("replica-", index), settings...)
		names, replicas = append(names, "serve in "+site), append(replicas, replica)
	}
	var dsns []string
	for _, replica := range replicas {
		dsns = append(dsns, replica.dsn)
	}

	table := tabwriter.NewWriter(os.Stdout, 0, 0, 1, ' ', 0)
	fmt.Fprintln(table, "WAL MB/s\treplica\tp50 ms\tp99 ms\tmax ms\tflush p50 ms")
	for range *pgbenchRounds {
		for _, megabytesPerSecond := range []int{0, *visibilityRate} {
			primary.execute("TRUNCATE bulk")
			start := primary.getWALPosition()
			for _, replica := range replicas {
				replica.awaitCondition(fmt.Sprintf("pg_last_wal_replay_lsn() - '0/0' >= %d", start))
			}
			syscall.Sync()
			flushLatency := measureFlush(f.installation)
			ctx, cancel := context.WithTimeout(t.Context(), *visibilityDuration)
			writers := primary.startBulkLoad(ctx, megabytesPerSecond)
			probeCtx, cancelProbes := context.WithTimeout(t.Context(), *visibilityDuration+clustertest.Timeout)
			latencies, err := pgdemo.MeasureVisibility(probeCtx, primary.dsn, dsns, 13*time.Millisecond, ctx.Done())
			cancel()
			cancelProbes()
			require.NoError(t, err)
			require.NoError(t, writers.Wait())
			actualRate := float64(primary.getWALPosition()-start) / 1e6 / visibilityDuration.Seconds()
			for index, latency := range latencies {
				fmt.Fprintf(table, "%.1f\t%s\t%.1f\t%.1f\t%.1f\t%.2f\n", actualRate, names[index], latency.P50Ms, latency.P99Ms, latency.MaxMs, flushLatency.Seconds()*1000)
			}
		}
	}
	require.NoError(t, table.Flush())
	primary.execute("INSERT INTO probes DEFAULT VALUES")
	const checksum = "(SELECT coalesce(sum(hashtext(payload)), 0) FROM bulk)"
	expected, err := query[int64](primary, "SELECT "+checksum)
	require.NoError(t, err)
	for _, replica := range replicas {
		replica.awaitCondition(fmt.Sprintf("%s = %d", checksum, expected[0]))
	}
	primary.awaitCondition("count(*) = 2 FROM pg_stat_replication")
}

func (s *server) getWALPosition() int64 {
	positions, err := query[int64](s, "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint")
	require.NoError(s.t, err)
	return positions[0]
}

// startBulkLoad writes WAL at a fixed rate until ctx ends.
func (s *server) startBulkLoad(ctx context.Context, megabytesPerSecond int) *errgroup.Group {
	const connectionCount = 16
	writers, limiter := &errgroup.Group{}, rate.NewLimiter(rate.Limit(megabytesPerSecond)*1e6/bulkInsertBytes, connectionCount)
	for index := range min(megabytesPerSecond, connectionCount) {
		conn, err := pgx.Connect(ctx, s.dsn)
		require.NoError(s.t, err)
		writers.Go(func() error {
			defer conn.PgConn().Conn().Close()
			for firstID := index * payloadCount / connectionCount; limiter.Wait(ctx) == nil; firstID = (firstID + 20) % payloadCount {
				if _, err := conn.Exec(s.t.Context(), bulkInsert, firstID); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return writers
}
