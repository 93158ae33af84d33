package postgres

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/wait"
)

// pacedWriter saves its calls' numbers one after the other, from 0 on.
type pacedWriter struct {
	name       string
	savedCount atomic.Int64
	failure    atomic.Pointer[error]
}

func (w *pacedWriter) runCalls(ctx context.Context, save func(number int64) error) {
	for wait.Sleep(ctx, 20*time.Millisecond) == nil {
		if err := save(w.savedCount.Load()); err != nil {
			w.failure.Store(&err)
			return
		}
		w.savedCount.Add(1)
	}
}

// buildPair has the binaries of an upgrade, and the release and newest cluster version of the earlier one.
type buildPair struct {
	earlier, later string
	release        string
	version        version.Cluster
}

// upgradeFixture is a cluster in which a process runs the later build while its configuration file has a sibling ending in ".next".
type upgradeFixture struct {
	*fixture
	builds      buildPair
	writers     []*pacedWriter
	stopWriters func()
}

var upgradeLogNames = []string{"default", "ward", "orders"}

func newUpgradeFixture(t *testing.T, builds buildPair, start func(testing.TB, *config.Topology, string) *clustertest.Cluster) *upgradeFixture {
	installed, wrapper := newInstallation(t), filepath.Join(t.TempDir(), "epochlog")
	script := fmt.Sprintf("#!/bin/sh\n[ -e \"$3.next\" ] && exec '%s' \"$@\"\nexec '%s' \"$@\"\n", builds.later, builds.earlier)
	require.NoError(t, os.WriteFile(wrapper, []byte(script), 0o700))
	description := newLocalTopology()
	description.Policy.History = topology.HistoryWindow{UntilTrim: true}
	f := &upgradeFixture{fixture: &fixture{installation: installed, cluster: start(t, description, wrapper)}, builds: builds}
	f.installRestoreCommand(f.cluster.GetContextPath())
	f.cluster.CreateLogs(upgradeLogNames[1:]...)
	return f
}

// startWriters loads the logs of records, and the database.
func (f *upgradeFixture) startWriters(database *server) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var running sync.WaitGroup
	f.stopWriters = func() { cancel(); running.Wait() }
	startWriter := func(name string, save func(context.Context, int64) error) {
		writer := &pacedWriter{name: name}
		f.writers = append(f.writers, writer)
		running.Go(func() { writer.runCalls(ctx, func(number int64) error { return save(f.t.Context(), number) }) })
	}
	for _, name := range upgradeLogNames[:2] {
		log := f.cluster.ForLog(name).NewClient()
		startWriter(name, func(ctx context.Context, number int64) error {
			offset, err := log.Append(ctx, fmt.Append(nil, number))
			if err == nil && int64(offset) != number {
				err = fmt.Errorf("record %d has offset %d", number, offset)
			}
			return err
		})
	}
	conn, err := pgx.Connect(f.t.Context(), database.dsn)
	require.NoError(f.t, err)
	startWriter("orders", func(ctx context.Context, number int64) error {
		_, err := conn.Exec(ctx, fmt.Sprintf("INSERT INTO commits VALUES (%d)", number+1))
		return err
	})
	f.t.Cleanup(func() { f.stopWriters(); _ = conn.PgConn().Conn().Close() })
}

// waitForWrites requires that each writer completes a call that starts later, and that none has failed.
func (f *upgradeFixture) waitForWrites() {
	f.t.Helper()
	var expectedCounts []int64
	for _, writer := range f.writers {
		expectedCounts = append(expectedCounts, writer.savedCount.Load()+2)
	}
	clustertest.WaitUntil(f.t, func() error {
		for index, writer := range f.writers {
			if failure := writer.failure.Load(); failure != nil {
				f.t.Fatalf("a write to %s failed: %v", writer.name, *failure)
			} else if writer.savedCount.Load() < expectedCounts[index] {
				return errors.New("no new write was saved in " + writer.name)
			}
		}
		return nil
	})
}

func (f *upgradeFixture) selectBuild(name string, isNext bool) {
	if marker := f.cluster.GetConfigPath(name) + ".next"; isNext {
		require.NoError(f.t, os.WriteFile(marker, nil, 0o600))
	} else {
		require.NoError(f.t, os.RemoveAll(marker))
	}
}

// restartProcesses follows the runbook.
func (f *upgradeFixture) restartProcesses(isNext bool, names ...string) {
	f.t.Helper()
	for _, name := range names {
		f.cluster.MustRun("", "upgrade", "status", "--wait-for", name)
		require.NoError(f.t, f.cluster.Terminate(name))
		f.selectBuild(name, isNext)
		require.NoError(f.t, f.cluster.Start(name))
		f.waitForWrites()
	}
}

// crashPrimary kills the primary of the database's log, and starts it again after the failover.
func (f *upgradeFixture) crashPrimary() {
	f.t.Helper()
	name := f.forLog("orders").cluster.AwaitHealthy().Primary
	f.cluster.MustRun("", "upgrade", "status", "--wait-for", name)
	require.NoError(f.t, f.cluster.Kill(name))
	require.NoError(f.t, f.cluster.Start(name))
	f.waitForWrites()
}

// waitForStage requires an answer from every process.
func (f *upgradeFixture) waitForStage(stage admin.UpgradeStage, active, common version.Cluster) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		var status admin.UpgradeStatus
		result := f.cluster.Run("", "upgrade", "status", "--json")
		if json.Unmarshal([]byte(result.Stdout), &status) != nil || status.Stage != stage || status.ActiveVersion != active ||
			status.CommonVersion != common ||
			slices.ContainsFunc(status.Processes, func(p admin.ProcessBuild) bool { return p.Build == nil }) {
			return fmt.Errorf("expected the stage %s, with version %d active and %d common: %v", stage, active, common, result)
		}
		return nil
	})
}

// waitForOutput repeats a command, since a process may be slow to answer.
func (f *upgradeFixture) waitForOutput(status int, text string, arguments ...string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		if result := f.cluster.Run("", arguments...); result.Status != status || !strings.Contains(result.Stdout+result.Stderr, text) {
			return fmt.Errorf("%q gave %v, expected status %d and the text %q", arguments, result, status, text)
		}
		return nil
	})
}

// readFiles returns the content of each file below directory.
func readFiles(t testing.TB, directory string) map[string][]byte {
	files := map[string][]byte{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}

// listNextEncodings names the stored forms of the next version that node, witness and the database's log have.
func (f *upgradeFixture) listNextEncodings(node, witness string) (found []string) {
	metadata, err := os.ReadFile(filepath.Join(f.cluster.GetDataDirectory(node), wal.MetadataName))
	require.NoError(f.t, err)
	raftLog, err := os.ReadFile(filepath.Join(f.cluster.GetDataDirectory(witness), "raft.log"))
	require.NoError(f.t, err)
	var hasNextFormat bool
	for offset := 0; offset+envelope.HeaderSize <= len(metadata); offset += 4096 {
		if _, err := envelope.Parse(metadata[offset:], wal.MetadataFormatVersion); err != nil && !errors.Is(err, envelope.ErrCorrupt) {
			hasNextFormat = true
		}
	}
	for name, isFound := range map[string]bool{
		"stored format":       hasNextFormat,
		"configuration field": bytes.Contains(metadata, []byte("rehearsal_epoch")),
		"witness command":     bytes.Contains(raftLog, []byte("rehearsal_term")),
		"PostgreSQL record":   strings.Contains(strings.Join(f.readRecords("orders"), ""), "rehearsal_version"),
	} {
		if isFound {
			found = append(found, name)
		}
	}
	return found
}

func (f *upgradeFixture) runEarlierBuild(arguments ...string) clustertest.Result {
	return clustertest.RunExecutable(f.t, f.builds.earlier, f.directory, arguments...)
}

// readRecords uses the earlier build, whose clients the upgrade does not count.
func (f *upgradeFixture) readRecords(logName string) (records []string) {
	result := f.runEarlierBuild("--context", f.cluster.GetContextPath(), "--log", logName, "read", "--format", "base64", "--timeout", "60s")
	if result.Status != 0 {
		f.t.Fatalf("read %s: %v", logName, result)
	}
	for line := range strings.Lines(result.Stdout) {
		data, err := base64.StdEncoding.DecodeString(line)
		require.NoError(f.t, err)
		records = append(records, string(data))
	}
	return records
}

// expectRefusedStart requires that the earlier build exits on the directory of a stopped process, and changes nothing.
func (f *upgradeFixture) expectRefusedStart(kind, name string) {
	f.t.Helper()
	before := readFiles(f.t, f.cluster.GetDataDirectory(name))
	result := f.runEarlierBuild(kind, "--config", f.cluster.GetConfigPath(name))
	expected := fmt.Sprintf("requires version %d, but this build (release %s) supports up to cluster version %d",
		f.builds.version+1, f.builds.release, f.builds.version)
	if result.Status != 1 || !strings.Contains(result.Stderr, expected) {
		f.t.Fatalf("the earlier build of %s gave %v, expected status 1 and the text %q", name, result, expected)
	}
	after := readFiles(f.t, f.cluster.GetDataDirectory(name))
	require.Equal(f.t, "the files of "+name+" are unchanged", maps.EqualFunc(after, before, bytes.Equal), true)
}

func TestClusterRollsForwardBackAndThroughFinalizeUnderLoad(t *testing.T) {
	t.Parallel()
	builds := buildPair{clustertest.GetBinary(t), clustertest.GetNextBinary(t), version.GetBuild().Release, version.Newest}
	newUpgradeFixture(t, builds, clustertest.StartWithExecutable).runUpgrade(4)
}

func TestPreviousReleaseRollsForwardBackAndThroughFinalizeUnderLoad(t *testing.T) {
	t.Parallel()
	builds := buildPair{clustertest.GetPreviousBinary(t), clustertest.GetBinary(t), clustertest.PreviousRelease, version.LastFrozen}
	newUpgradeFixture(t, builds, clustertest.StartPreviousRelease).runUpgrade(0)
}

// runUpgrade expects that listNextEncodings has rehearsedCount results in the end.
func (f *upgradeFixture) runUpgrade(rehearsedCount int) {
	t, current, next := f.t, f.builds.version, f.builds.version+1
	database := f.startNamedDatabase("orders")
	var witnesses, nodes []string
	for _, process := range f.cluster.ListProcesses() {
		if process.IsWitness {
			witnesses = append(witnesses, process.Name)
		} else {
			nodes = append(nodes, process.Name)
		}
	}
	f.startWriters(database)

	f.restartProcesses(true, witnesses[0], witnesses[1], nodes[0], nodes[1])
	f.waitForStage(admin.StageMixed, current, current)
	f.waitForOutput(1, "the processes run different releases", "check")
	f.waitForOutput(3, "does not support cluster version", "upgrade", "finalize", "--dry-run")
	f.crashPrimary()
	f.restartProcesses(true, slices.Concat(witnesses[2:], nodes[2:])...)
	f.waitForStage(admin.StageUnfinalized, current, next)
	require.Equal(t, "the next encodings before the finalization", f.listNextEncodings(nodes[0], witnesses[0]), nil)

	f.restartProcesses(false, slices.Concat(nodes, witnesses)...)
	f.waitForStage(admin.StageNone, current, current)
	f.restartProcesses(true, slices.Concat(witnesses, nodes)...)

	absent := witnesses[0]
	f.cluster.MustRun("", "upgrade", "status", "--wait-for", absent)
	require.NoError(t, f.cluster.Terminate(absent))
	f.waitForOutput(3, "skip it with --skip "+absent, "upgrade", "finalize", "--dry-run")
	f.waitForOutput(0, fmt.Sprintf("cluster version %d is active", next), "upgrade", "finalize", "--yes", "--wait", "--skip", absent)
	f.expectRefusedReturn(absent)
	require.NoError(t, f.cluster.Start(absent))
	f.waitForStage(admin.StageNone, next, next)

	for kind, name := range map[string]string{"node": nodes[0], "witness": witnesses[1]} {
		f.cluster.MustRun("", "upgrade", "status", "--wait-for", name)
		require.NoError(t, f.cluster.Terminate(name))
		f.expectRefusedStart(kind, name)
		require.NoError(t, f.cluster.Start(name))
	}
	f.crashPrimary() // The new receiver writes the next record.
	clustertest.WaitUntil(t, func() error {
		if found := f.listNextEncodings(nodes[1], witnesses[2]); len(found) != rehearsedCount {
			return fmt.Errorf("the next encodings in use are %q, expected %d", found, rehearsedCount)
		}
		return nil
	})

	f.stopWriters()
	f.expectNoLoss(database)
}

// expectRefusedReturn starts the earlier build on the directory of a skipped witness. It learns of the next version from the others.
func (f *upgradeFixture) expectRefusedReturn(name string) {
	f.t.Helper()
	result := f.runEarlierBuild("witness", "--config", f.cluster.GetConfigPath(name))
	if expected := fmt.Sprintf("requires version %d", f.builds.version+1); result.Status != 1 || !strings.Contains(result.Stderr, expected) {
		f.t.Fatalf("the earlier build of %s gave %v, expected status 1 and the text %q", name, result, expected)
	}
}

func (f *upgradeFixture) expectNoLoss(database *server) {
	lossKinds := []topology.Kind{topology.KindDropHold, topology.KindResyncStandby, topology.KindRecordLoss}
	for _, writer := range f.writers {
		require.Equal(f.t, "the failure of the writer of "+writer.name, writer.failure.Load(), nil)
		var expected []string
		for number := range writer.savedCount.Load() {
			expected = append(expected, fmt.Sprint(number))
		}
		if writer.name != "orders" {
			require.Equal(f.t, "the records of "+writer.name, f.readRecords(writer.name), expected)
		}
		history, err := f.cluster.ForLog(writer.name).GetAdmin().GetHistory(f.cluster.NewContext())
		require.NoError(f.t, err)
		for _, entry := range history {
			if slices.Contains(lossKinds, entry.Change.Kind) {
				f.t.Errorf("epoch %d of %s: %s", entry.Epoch, writer.name, entry.Summary)
			}
		}
	}
	database.stop(syscall.SIGQUIT)
	restored, _ := f.restoreBackup("orders-backup", "orders-restored", "--log", "orders")
	commitCount := f.writers[len(f.writers)-1].savedCount.Load()
	restored.expectValue("SELECT count(*) || ' ' || max(id) FROM commits", fmt.Sprint(commitCount+1, " ", commitCount))
}
