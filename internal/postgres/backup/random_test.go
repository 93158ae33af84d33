package backup_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/backup"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/units"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomBackupOperations")
	seedCount = flag.Uint64("seed-count", 6, "number of its seeds")
)

const stepCount = 24

// databaseState is a database at the start of a segment of WAL. Its rows are the times of its commits.
type databaseState struct {
	rows        string
	next        walformat.Position
	historyFile []byte
}

// sample is a target time, and the rows that the database had then.
type sample struct {
	time time.Time
	rows string
}

// scenario runs seeded operations on synthetic WAL, and compares restores with a model of the database.
type scenario struct {
	*fixture
	random *rand.Rand
	// states has those from which the database descends within this generation, and itself.
	states       []databaseState
	lastTimeline walformat.Timeline
	samples      []sample
	// formerStores are those that the log has left, and lostKey is the key that no reader has.
	formerStores []*fixture
	lostKey      topology.ArchiveKeyID
	refusedKeys  map[string]bool
	counts       map[string]int
}

func (s *scenario) getRows() string { return s.states[len(s.states)-1].rows }

// advanceClock lets 1 to 12 hours pass, and takes a sample in between.
func (s *scenario) advanceClock() {
	s.samples = append(s.samples, sample{s.hostTime.Add(time.Minute), s.getRows()})
	s.hostTime = s.hostTime.Add(time.Duration(1+s.random.IntN(12)) * time.Hour)
	s.storeTime = s.hostTime
}

func formatRow(committedAt time.Time) string { return fmt.Sprint(committedAt.Unix()/3600%10000, " ") }

func (s *scenario) commit() {
	s.advanceClock()
	s.commitTimes = []time.Time{s.hostTime}
	s.appendWALSegment()
	s.states = append(s.states, databaseState{s.getRows() + formatRow(s.hostTime), s.cursor.Next, s.cursor.HistoryFile})
}

func (s *scenario) takeBackup() {
	s.advanceClock()
	s.backupContent = s.getRows()
	b := s.startBackupNow("stored")
	require.NoError(s.t, s.openRepository().FinishTestBackup(s.t.Context(), b, s.hostTime))
	s.states = append(s.states, databaseState{s.getRows(), s.cursor.Next, s.cursor.HistoryFile})
	s.commit()
}

// rollBack drops up to maxCount of the last states, and returns the one before.
func (s *scenario) rollBack(maxCount int) databaseState {
	s.advanceClock()
	s.states = s.states[:len(s.states)-s.random.IntN(min(maxCount+1, len(s.states)))]
	return s.states[len(s.states)-1]
}

// changeTimeline is a point-in-time recovery or, without a state to drop, a failover.
func (s *scenario) changeTimeline() {
	state := s.rollBack(4)
	s.lastTimeline++
	s.cursor.Next = walformat.Position{Timeline: s.lastTimeline, LSN: state.next.LSN}
	s.cursor.HistoryFile = fmt.Appendf(slices.Clone(state.historyFile), "%d\t%s\trecovery\n", state.next.Timeline, state.next.LSN)
	s.appendWALSegment()
	s.states = append(s.states, databaseState{state.rows, s.cursor.Next, s.cursor.HistoryFile})
	s.commit()
}

// startOver goes on with an older copy of the database, or with a new one.
func (s *scenario) startOver() {
	state := s.rollBack(6)
	if s.random.IntN(2) == 0 {
		state = databaseState{next: walformat.Position{Timeline: 1, LSN: segmentBytes}}
		s.cursor.SystemID++
	}
	s.configuration.ForcedTrimOffset = s.cursor.Offset
	s.cursor.Next, s.cursor.HistoryFile, s.lastTimeline = state.next, state.historyFile, state.next.Timeline
	s.appendWALSegment()
	s.states = []databaseState{{state.rows, s.cursor.Next, state.historyFile}}
	s.takeBackup()
}

func (s *scenario) rotateKey() {
	s.configuration.Policy.Archive.KeyID = topology.ArchiveKeyID(fmt.Sprintf("%016x", s.cursor.Offset))
	s.takeBackup()
}

func (s *scenario) interceptRequest(operation, key string) error {
	if _, keyID := archive.ParseEncryptedKey(key); operation == "read" && keyID != "" && keyID == s.lostKey {
		return archive.ErrNoKey
	} else if operation == "read" && s.refusedKeys[key] {
		return syscall.EIO
	}
	return nil
}

// moveArchive does what the refusal of `policy set archive_url` asks for.
func (s *scenario) moveArchive() {
	if len(s.configuration.Archive.Ancestors) > 0 {
		return // The nodes lack the inherited WAL, so the change is refused.
	}
	former, next := new(*s.fixture), &archive.MemoryStore{ReadClock: s.store.ReadClock, Intercept: s.store.Intercept}
	directories, err := s.openRepository().ListUncopied(s.t.Context(), func() (archive.Store, error) { return next, nil })
	require.NoError(s.t, err)
	s.store.Intercept = nil
	for _, directory := range directories {
		for _, entry := range s.listEntries(directory + "/") {
			require.NoError(s.t, archive.CreateObject(s.t.Context(), next, entry.Key, s.readObject(entry)))
		}
	}
	s.store.Intercept, s.store, s.formerStores = next.Intercept, next, append(s.formerStores, former)
	s.createArchive()
	s.log.Release(s.log.FindReleaseLimit(s.configuration.ForcedTrimOffset))
	s.commit()
}

func (s *scenario) restoreCluster() {
	s.continueAsNewCluster()
	s.commit()
}

// damageBackup deletes, changes or refuses one object of a backup.
func (s *scenario) damageBackup() {
	entries := s.listEntries("/backups/")
	key := entries[s.random.IntN(len(entries))].Key
	s.t.Log("the object is", key)
	switch s.random.IntN(3) {
	case 0:
		require.NoError(s.t, s.store.Delete(s.t.Context(), key))
	case 1:
		s.refusedKeys[key] = true
	default:
		s.store.Intercept = nil
		s.damageObject(key)
		s.store.Intercept = s.interceptRequest
	}
}

// withLostWAL removes an object, which the next upload stores again.
func (s *scenario) withLostWAL() {
	entries := s.listEntries(string(s.configuration.Cluster) + "/log-7/segments/")
	if len(s.configuration.Archive.Ancestors) == 0 && len(entries) > 1 {
		entry := entries[s.random.IntN(len(entries)-1)]
		s.store.Intercept = nil
		content := s.readObject(entry)
		s.store.Intercept = s.interceptRequest
		require.NoError(s.t, s.store.Delete(s.t.Context(), entry.Key))
		s.checkListedRanges()
		s.requireWindowKept(s.deleteBackup)
		require.NoError(s.t, archive.CreateObject(s.t.Context(), s.store, entry.Key, content))
	}
}

// withLostKey hides the key of some object, unless that is the present one.
func (s *scenario) withLostKey() {
	entries := s.listEntries("/segments/")
	if _, keyID := archive.ParseEncryptedKey(entries[s.random.IntN(len(entries))].Key); keyID != s.configuration.Policy.Archive.KeyID {
		s.lostKey = keyID
		s.checkListedRanges()
		s.requireWindowKept(s.deleteBackup)
		s.lostKey = ""
	}
}

func (s *scenario) deleteBackup() {
	backups := s.listBackups()
	b := backups[s.random.IntN(len(backups))]
	err := s.openRepository().DeleteUnlessLast(s.t.Context(), b, false, ignoreProgress)
	s.t.Log("deleting", b.ID, b.State, "gave", err)
	if err == nil {
		s.counts["deletion"]++
	} else if !b.IsInherited && !errors.Is(err, backup.ErrLastBackup) {
		require.ErrorIs(s.t, err, backup.ErrNeededByWindow)
	}
}

func (s *scenario) runExpiry() {
	s.committed = new(s.configuration)
	if _, err := s.expire(); err != nil {
		require.ErrorIs(s.t, err, backup.ErrNotRestorable) // The backup that was to become the oldest is damaged.
	}
}

// restoreRows does what `postgres restore` does, and replays the commits itself. It marks the backups that prove damaged.
func (f *fixture) restoreRows(repository *backup.Repository, backups []*backup.Backup, target backup.Target) (rows string, err error) {
	ctx := f.t.Context()
	chosen, err := backup.Choose(ctx, backups, target)
	if err != nil {
		require.ErrorIs(f.t, err, backup.ErrNotRestorable)
		return "", err
	}
	err = repository.ReadExtents(ctx, chosen.Backup, 1, ignoreProgress, func(extent backup.Extent) error {
		rows = string(extent.Data)
		return nil
	})
	if backup.IsDamage(err) {
		chosen.SetDamaged(err)
		return f.restoreRows(repository, backups, chosen.Target)
	}
	require.NoError(f.t, err)
	a, err := repository.OpenGeneration(ctx, chosen.Generation)
	require.NoError(f.t, err)
	line, err := a.FindHistory(ctx, chosen.Target.Timeline)
	require.NoError(f.t, err)
	lastIncluded, firstExcluded, err := backup.FindTimeTarget(ctx, a, line, chosen.StartLSN, target.Time)
	if require.NoError(f.t, err); firstExcluded == 0 {
		return "", errors.New("the recovery ends before its target")
	}
	format := walformat.Format{Database: a.Database, PageBytes: pageBytes}
	for from := a.GetSegmentStart(chosen.StartLSN); from <= lastIncluded; from += segmentBytes {
		wal, err := a.ReadWAL(ctx, line, from, from+2*pageBytes)
		require.NoError(f.t, err)
		for transaction := range format.ListTransactions(from, wal) {
			rows += formatRow(transaction.Time)
		}
	}
	return rows, nil
}

// checkListedRanges restores times that the list offers, and others without a timeline, which must give the right rows or a refusal.
func (s *scenario) checkListedRanges() {
	repository, backups := s.openRepository(), s.listBackups()
	for _, b := range backups {
		if b.State == backup.StateRestorable { // Only this finds a changed part.
			if err := repository.ReadExtents(s.t.Context(), b, 1, ignoreProgress, func(backup.Extent) error { return nil }); err != nil {
				require.Equal(s.t, fmt.Sprint("whether the failure is damage: ", err), backup.IsDamage(err), true)
				b.SetDamaged(err)
			}
		}
	}
	ranges, err := backup.ListRanges(s.t.Context(), backups)
	require.NoError(s.t, err)
	for _, index := range s.random.Perm(len(s.samples))[:min(len(s.samples), 8)] {
		expected, isListed := s.samples[index], false
		for _, span := range ranges {
			if !expected.time.Before(span.From) && expected.time.Before(span.Until) {
				rows, err := s.restoreRows(repository, backups, backup.Target{Time: expected.time, Timeline: span.Timeline})
				require.NoError(s.t, err)
				require.Equal(s.t, fmt.Sprint("the rows at ", expected.time, " in ", span), rows, expected.rows)
				isListed, s.counts["listed time"] = true, s.counts["listed time"]+1
			}
		}
		if rows, err := s.restoreRows(repository, backups, backup.Target{Time: expected.time}); err == nil {
			require.Equal(s.t, fmt.Sprint("the rows at ", expected.time, " on the latest timeline"), rows, expected.rows)
			require.Equal(s.t, fmt.Sprint("whether ", ranges, " include ", expected.time), isListed, true)
		}
	}
}

// listRestorable returns the indexes of the samples from windowStart on that some store restores on some timeline.
func (s *scenario) listRestorable(windowStart time.Time) map[int]bool {
	restorable := map[int]bool{}
	for _, f := range append(slices.Clone(s.formerStores), s.fixture) {
		repository, backups := f.openRepository(), f.listBackups()
		ranges, err := backup.ListRanges(s.t.Context(), backups)
		require.NoError(s.t, err)
		for index, expected := range s.samples {
			for _, span := range ranges {
				if !restorable[index] && !expected.time.Before(windowStart) && !expected.time.Before(span.From) && expected.time.Before(span.Until) {
					if rows, err := f.restoreRows(repository, backups, backup.Target{Time: expected.time, Timeline: span.Timeline}); err == nil {
						require.Equal(s.t, fmt.Sprint("the rows at ", expected.time), rows, expected.rows)
						restorable[index] = true
					}
				}
			}
		}
	}
	return restorable
}

// requireWindowKept fails if run ends the last way to restore a time in the window.
func (s *scenario) requireWindowKept(run func()) {
	before := s.listRestorable(s.hostTime.Add(-s.configuration.GetRecoveryWindow()))
	run()
	windowStart := s.hostTime.Add(-s.configuration.GetRecoveryWindow())
	after := s.listRestorable(windowStart)
	for _, index := range slices.Sorted(maps.Keys(before)) {
		if at := s.samples[index].time; !after[index] && !at.Before(windowStart) {
			s.t.Fatalf("%s is in the window, and can no longer be restored", at)
		}
	}
}

func runScenario(t *testing.T, seed uint64) map[string]int {
	s := &scenario{fixture: newFixture(t), random: rand.New(rand.NewPCG(seed, 0)), lastTimeline: 1}
	s.states, s.refusedKeys, s.counts = []databaseState{{next: s.cursor.Next}}, map[string]bool{}, map[string]int{}
	s.configuration.Policy.Archive.RecoveryWindow, s.store.Intercept = 4*units.Day, s.interceptRequest
	s.hostTime = time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)
	s.rotateKey()
	type operation struct {
		name   string
		weight int
		run    func()
	}
	keepWindow := func(run func()) func() { return func() { s.requireWindowKept(run) } }
	var operations []operation
	for _, listed := range []operation{
		{"commit", 2, s.commit}, {"backup", 4, s.takeBackup}, {"timeline", 3, s.changeTimeline}, {"start-over", 1, keepWindow(s.startOver)},
		{"key", 1, s.rotateKey}, {"move", 1, keepWindow(s.moveArchive)}, {"cluster", 1, keepWindow(s.restoreCluster)},
		{"damage", 2, s.damageBackup}, {"lost WAL", 3, keepWindow(s.withLostWAL)}, {"lost key", 1, keepWindow(s.withLostKey)},
		{"delete", 3, keepWindow(s.deleteBackup)}, {"expire", 3, keepWindow(s.runExpiry)},
	} {
		operations = append(operations, slices.Repeat([]operation{listed}, listed.weight)...)
	}
	for step := range stepCount {
		next := operations[s.random.IntN(len(operations))]
		t.Log(step, next.name, "at", s.hostTime, s.cursor.Next)
		next.run()
		s.counts[next.name]++
		if slices.Contains([]string{"timeline", "start-over", "move", "cluster", "damage"}, next.name) || step == stepCount-1 {
			s.checkListedRanges()
		}
	}
	return s.counts
}

// Each time that the list offers restores the rows of that time, and no operation ends the last way to restore a time in the window.
func TestRandomBackupOperations(t *testing.T) {
	if testing.Short() {
		t.Skip("decompresses gigabytes of WAL, which takes minutes under the race detector")
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			counts := runScenario(t, seed)
			t.Log(counts)
			require.Equal(t, "whether anything was restored or refused", cmp.Or(counts["listed time"], counts["damage"]) > 0, true)
		})
	}
}
