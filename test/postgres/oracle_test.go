package postgres

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

var (
	oracleSeeds     = flag.String("oracle-seeds", "1", "comma-separated seeds of TestPostgresAgreesWithAStockArchive")
	oracleStepCount = flag.Int("oracle-steps", 12, "number of actions for each of those seeds")
	oracleActions   = flag.String("oracle-actions", "", "comma-separated actions to choose from, instead of all")
)

// oracleSettings makes a server cheap to start. Its WAL writer flushes nothing by itself, so a crash can cut a record short.
const oracleSettings = `
shared_buffers = 2MB
max_connections = 10
autovacuum = off
min_wal_size = 2MB
wal_writer_delay = 10s
wal_retrieve_retry_interval = 100ms
`

// oracleServer is a server that archives its WAL into a directory of its own.
type oracleServer struct {
	*server
	name     string
	timeline int
}

// oracleBackup is a base backup. A timeline descends from it if it has the row that was inserted next.
type oracleBackup struct {
	name      string
	nextRowID int64
}

// recoveryTarget is the end of a timeline, or the restore point after a row.
type recoveryTarget struct {
	timeline int
	rowID    int64
}

// oracleRun is the database of TestPostgresAgreesWithAStockArchive, and all that has happened to it.
type oracleRun struct {
	*fixture
	random   *rand.Rand
	database *oracleServer
	// At most one of receiver and isAttached is set.
	receiver   *process
	isAttached bool
	feed       *feed
	// follower is a replica of the feed. It is rebuilt only when a fork abandons WAL.
	follower *server
	// timelineRows has the IDs of each attached timeline's rows, at index timeline-1.
	timelineRows [][]int64
	lastRowID    int64
	// keptBackups, oldest first, must be restorable. The log may refuse releasedBackups.
	keptBackups, releasedBackups []oracleBackup
	nameCount                    int
}

// TestPostgresAgreesWithAStockArchive takes an operator's actions in a random order. After each, it restores
// every backup from the log and from the files of a stock archive_command, and compares the rows.
func TestPostgresAgreesWithAStockArchive(t *testing.T) {
	if testing.Short() {
		t.Skip("restores the database a hundred times")
	}
	t.Parallel()
	for text := range strings.SplitSeq(*oracleSeeds, ",") {
		seed, err := strconv.ParseUint(text, 10, 64)
		require.NoError(t, err)
		t.Run(text, func(t *testing.T) {
			if text != *oracleSeeds { // A parallel subtest starts after every other test, and a single one would then run alone.
				t.Parallel()
			}
			r := startOracleRun(t, seed)
			actions := r.listActions()
			for step := range *oracleStepCount {
				// Each pass takes every action once.
				if step%len(actions) == 0 {
					r.random.Shuffle(len(actions), func(i, j int) { actions[i], actions[j] = actions[j], actions[i] })
				}
				action := actions[step%len(actions)]
				t.Logf("step %d, on timeline %d: %s", step+1, r.database.timeline, action.name)
				action.take()
				r.insertRows()
				r.checkRestores()
			}
		})
	}
}

func startOracleRun(t *testing.T, seed uint64) *oracleRun {
	installed, description := newInstallation(t), clustertest.NewStableTopology()
	description.Policy.SegmentBytes = clustertest.SegmentBytes
	description.Policy.Archive.URL, description.Policy.Archive.Interval = "file://"+installed.getPath("objects"), 200*time.Millisecond
	r := &oracleRun{fixture: &fixture{installation: installed, cluster: clustertest.Start(t, description)}, random: rand.New(rand.NewPCG(seed, 0))}
	r.installRestoreCommand(r.cluster.GetContextPath())
	r.makeDirectory("stock")
	r.initDatabase("primary", smallSegments)
	defaults, err := os.ReadFile(r.getPath("primary", "postgresql.conf"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(r.getPath("primary", "postgresql.conf"), append(defaults, oracleSettings...), 0o600))
	r.database, r.timelineRows = r.startArchivingServer("primary"), [][]int64{nil}
	r.database.timeline = 1
	r.database.awaitWritable()
	r.startReceiving()
	// Without the templates, a backup has a third of the files.
	r.database.execute("CREATE TABLE commits (id bigint PRIMARY KEY)", "UPDATE pg_database SET datistemplate = false", "DROP DATABASE template0", "DROP DATABASE template1")
	r.feed = r.startFeed(r.cluster.GetContextPath(), "127.0.0.1:0")
	r.takeBackup()
	r.insertRows()
	return r
}

func chooseElement[T any](r *oracleRun, elements ...T) T {
	return elements[r.random.IntN(len(elements))]
}

func (r *oracleRun) newName(prefix string) string {
	r.nameCount++
	return fmt.Sprint(prefix, "-", r.nameCount)
}

func (r *oracleRun) makeDirectory(name string) {
	require.NoError(r.t, os.MkdirAll(r.getPath(name), 0o700))
	r.grantAccess(r.getPath(name))
}

func (r *oracleRun) startArchivingServer(name string, settings ...string) *oracleServer {
	r.makeDirectory(name + "-archive")
	archiveCommand := fmt.Sprintf("archive_command=cp %%p '%s.partial' && mv '%[1]s.partial' '%[1]s/%%f'", r.getPath(name+"-archive"))
	return &oracleServer{server: r.startServer(name, append([]string{synchronousSetting, keepWALSetting, "archive_mode=on", archiveCommand}, settings...)...), name: name}
}

// collectArchive adds the database's archived files to the stock archive, and its segments that are not archived yet.
func (r *oracleRun) collectArchive() {
	archived := r.getPath(r.database.name + "-archive")
	for _, directory := range []string{r.getPath(r.database.name, "pg_wal"), archived} {
		paths, err := filepath.Glob(filepath.Join(directory, fmt.Sprintf("%08X*", r.database.timeline)))
		require.NoError(r.t, err)
		for _, path := range paths {
			target := r.getPath("stock", filepath.Base(path))
			if _, err := os.Stat(filepath.Join(archived, filepath.Base(path))); err == nil && directory != archived {
				continue
			}
			require.NoError(r.t, os.RemoveAll(target))
			if directory == archived {
				require.NoError(r.t, os.Link(path, target))
			} else if content, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) { // A checkpoint may have removed it.
				require.NoError(r.t, errors.Join(err, os.WriteFile(target, content, 0o600)))
			}
		}
	}
	r.grantAccess(r.getPath("stock"))
}

// listRows returns the rows at a target, or nil if its timeline does not have its row.
func (r *oracleRun) listRows(target recoveryTarget) []int64 {
	rows := r.timelineRows[target.timeline-1]
	if target.rowID == 0 {
		return rows
	}
	return rows[:slices.Index(rows, target.rowID)+1]
}

func (r *oracleRun) getLatestTarget() recoveryTarget {
	return recoveryTarget{timeline: len(r.timelineRows)}
}

func (r *oracleRun) leadsTo(backup oracleBackup, target recoveryTarget) bool {
	return slices.Contains(r.listRows(target), backup.nextRowID)
}

// chooseCurrentBackup returns a backup that the database descends from.
func (r *oracleRun) chooseCurrentBackup() oracleBackup {
	return chooseElement(r, slices.DeleteFunc(slices.Clone(r.keptBackups), func(backup oracleBackup) bool { return !r.leadsTo(backup, r.getLatestTarget()) })...)
}

// chooseTarget returns any point on any timeline that a backup leads to.
func (r *oracleRun) chooseTarget(backup oracleBackup) recoveryTarget {
	var timelines []int
	for timeline := 1; timeline <= len(r.timelineRows); timeline++ {
		if r.leadsTo(backup, recoveryTarget{timeline: timeline}) {
			timelines = append(timelines, timeline)
		}
	}
	// The latest is PostgreSQL's default, with which an early target makes the switch points descend.
	target := recoveryTarget{timeline: chooseElement(r, chooseElement(r, timelines...), slices.Max(timelines))}
	if rows := r.listRows(target); r.random.IntN(4) > 0 {
		target.rowID = chooseElement(r, rows[slices.Index(rows, backup.nextRowID):]...)
	}
	return target
}

func (r *oracleRun) listTargetSettings(target recoveryTarget) (settings []string) {
	if target.timeline != len(r.timelineRows) {
		settings = append(settings, fmt.Sprint("recovery_target_timeline=", target.timeline))
	}
	if target.rowID != 0 {
		settings = append(settings, fmt.Sprint("recovery_target_name=row-", target.rowID), "recovery_target_action=promote")
	}
	return settings
}

// runRestoreCommand recovers a backup with `postgres restore`, and returns its messages if it fails.
func (r *oracleRun) runRestoreCommand(backup oracleBackup, target recoveryTarget, name string) error {
	arguments := []string{backup.name, name}
	if target.timeline != len(r.timelineRows) {
		arguments = append(arguments, fmt.Sprint("--target-timeline=", target.timeline))
	}
	if target.rowID != 0 {
		arguments = append(arguments, fmt.Sprint("--target-name=row-", target.rowID))
	}
	if status, _, stderr := r.runRestore(arguments...); status != 0 {
		return fmt.Errorf("postgres restore %q exited with %d: %s", arguments, status, stderr)
	}
	return nil
}

// restoreCase is one recovery, from both sources of WAL.
type restoreCase struct {
	backup             oracleBackup
	target             recoveryTarget
	fromStock, fromLog *oracleServer
}

// checkRestores restores each kept backup to the end of the latest timeline, and one backup to a random target.
// It repeats one of those with `postgres restore`.
func (r *oracleRun) checkRestores() {
	r.collectArchive()
	var cases []restoreCase
	for _, backup := range r.keptBackups {
		cases = append(cases, restoreCase{backup: backup, target: r.getLatestTarget()})
	}
	backup := chooseElement(r, slices.Concat(r.keptBackups, r.releasedBackups)...)
	cases = append(cases, restoreCase{backup: backup, target: r.chooseTarget(backup)})
	for index := range cases {
		current := &cases[index]
		current.fromStock = r.startCheck(current, fmt.Sprintf("cp '%s/%%f' %%p", r.getPath("stock")))
		current.fromLog = r.startCheck(current, r.formatRestoreCommand(""))
	}
	replicaName := r.newName("replica")
	replica := r.feed.startReplica(r.chooseCurrentBackup().name, replicaName)
	if r.follower == nil {
		r.follower = r.feed.startReplica(r.chooseCurrentBackup().name, r.newName("follower"))
	}
	r.checkRestoreCommand(chooseElement(r, cases...))
	for _, current := range cases {
		r.compareRestores(current)
	}
	r.awaitRows(r.follower)
	r.awaitRows(replica)
	r.discardServer(&oracleServer{server: replica, name: replicaName})
}

func (r *oracleRun) startCheck(current *restoreCase, restoreCommand string) *oracleServer {
	name := r.newName("check")
	r.copyDirectory(current.backup.name, name, "recovery.signal")
	return &oracleServer{server: r.startServer(name, append(r.listTargetSettings(current.target), keepWALSetting, "restore_command="+restoreCommand)...), name: name}
}

// getCommittedOutcome returns what a restore must give, according to the rows that were committed.
func (r *oracleRun) getCommittedOutcome(current restoreCase) string {
	if !r.leadsTo(current.backup, current.target) {
		return outcomeFailed
	}
	return fmt.Sprint(r.listRows(current.target))
}

// mayRefuse reports whether output gives a cause for which the log need not restore a backup.
func (r *oracleRun) mayRefuse(backup oracleBackup, output string) bool {
	return slices.Contains(r.releasedBackups, backup) && refusalPattern.MatchString(output)
}

func (r *oracleRun) checkRestoreCommand(current restoreCase) {
	name, expected := r.newName("check"), r.getCommittedOutcome(current)
	if err := r.runRestoreCommand(current.backup, current.target, name); err == nil {
		restored := &oracleServer{server: r.startServer(name), name: name}
		require.Equal(r.t, fmt.Sprintf("the result of postgres restore for %s and %+v", current.backup.name, current.target), restored.awaitOutcome(), expected)
		r.discardServer(restored)
	} else if expected != outcomeFailed && !r.mayRefuse(current.backup, err.Error()) {
		r.t.Fatalf("expected the rows %s, but %v", expected, err)
	}
	require.NoError(r.t, os.RemoveAll(r.getPath(name)))
}

// compareRestores also holds the stock archive to the rows that were committed, so that no two failures count as equal.
func (r *oracleRun) compareRestores(current restoreCase) {
	committed, expected, actual := r.getCommittedOutcome(current), current.fromStock.awaitOutcome(), current.fromLog.awaitOutcome()
	description := fmt.Sprintf("the restore of %s to %+v", current.backup.name, current.target)
	if expected != committed {
		r.t.Fatalf("%s from the stock archive gave %s, expected %s:\n%s", description, expected, committed, current.fromStock.readLog())
	}
	if actual != expected && (actual != outcomeFailed || !r.mayRefuse(current.backup, current.fromLog.readLog())) {
		r.t.Fatalf("%s gave %s from the log, and %s from the stock archive:\n%s", description, actual, expected, current.fromLog.readLog())
	}
	r.discardServer(current.fromStock)
	r.discardServer(current.fromLog)
}

const outcomeFailed = "a failure"

// refusalPattern matches the causes for which WAL that was trimmed, or given up by a start-over, cannot be read.
var refusalPattern = regexp.MustCompile(`released|archive.* (lacks|missing|lost)|WAL is missing`)

// awaitOutcome returns the rows with which a recovery opens, or outcomeFailed.
func (s *server) awaitOutcome() (outcome string) {
	clustertest.WaitUntil(s.t, func() error {
		if outcome = outcomeFailed; s.hasExited() {
			return nil
		}
		if isRecovering, err := query[bool](s, "SELECT pg_is_in_recovery()"); err != nil || isRecovering[0] {
			return errors.Join(errors.New("the recovery has not ended"), err)
		}
		rows, err := query[int64](s, "SELECT id FROM commits ORDER BY id")
		outcome = fmt.Sprint(rows)
		return err
	})
	return outcome
}

// awaitRows waits until a replica has exactly the database's rows.
func (r *oracleRun) awaitRows(replica *server) {
	expected := r.listRows(r.getLatestTarget())
	clustertest.WaitUntil(r.t, func() error {
		rows, err := query[int64](replica, "SELECT id FROM commits ORDER BY id")
		if replica.hasExited() || len(rows) > len(expected) || !slices.Equal(rows, expected[:len(rows)]) {
			r.t.Fatalf("a replica has the rows %v (error: %v), expected %v:\n%s", rows, err, expected, replica.readLog())
		} else if len(rows) < len(expected) {
			return errors.Join(fmt.Errorf("a replica has the rows %v, expected %v:\n%s", rows, expected, replica.readLog()), err)
		}
		return nil
	})
}

// discardServer also empties its output, which would bury that of a later failure.
func (r *oracleRun) discardServer(discarded *oracleServer) {
	discarded.stop(syscall.SIGQUIT)
	require.NoError(r.t, errors.Join(os.RemoveAll(r.getPath(discarded.name)), os.Truncate(discarded.logPath, 0)))
}
