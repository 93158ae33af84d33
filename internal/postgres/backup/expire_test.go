package backup_test

import (
	"errors"
	"flag"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/backup"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/units"
)

var errInjected = errors.New("injected failure of the store")

// newSeries has the backups a, b and c, which precede the window, and d. Its 5 segments are one before a, and one for each backup.
func newSeries(t *testing.T) (*fixture, map[string]*backup.Backup) {
	f, backups := newFixture(t), map[string]*backup.Backup{}
	for index, dayCount := range []int{30, 20, 12, 5} {
		name := string(rune('a' + index))
		backups[name] = f.addBackup(name, dayCount)
	}
	f.setAge(0)
	return f, backups
}

func TestExpiryKeepsTheNewestBackupBeforeTheWindow(t *testing.T) {
	f, backups := newSeries(t)
	review := f.mustExpire()
	f.requireState("c d", 2)
	f.requireWindowRestorable(1)
	require.Equal(t, "the days until the next expiry", review.NextExpiryDelay.Round(units.Day), 5*units.Day)
	require.Equal(t, "the range", [2]time.Time{review.Status.OldestAt, review.Status.NewestAt},
		[2]time.Time{backups["c"].FinishedAt, backups["d"].FinishedAt})

	f.setAge(-1000)
	require.Equal(t, "the delay with one old backup", f.mustExpire().NextExpiryDelay, 0)
	f.requireState("d", 1)
}

func TestNothingExpiresWithoutAGoodBackupBeforeTheWindow(t *testing.T) {
	f := newFixture(t)
	f.appendWALSegment()
	f.setAge(0)
	require.Equal(t, "the count of backups", f.mustExpire().Status.Count, 0)
	f.requireState("", 2)

	damaged := f.addBackup("damaged", 20)
	f.addBackup("recent", 5)
	f.damageObject(damaged.ID + "/0")
	f.setAge(0)
	_, err := f.expire()
	require.ErrorIs(t, err, backup.ErrNotRestorable)
	status := f.mustExpire().Status
	f.requireState("damaged:damaged recent", 4)
	require.Equal(t, "whether the window is broken", status.IsWindowBroken(recoveryWindow, time.Now()), true)
	require.Equal(t, "whether it is broken 6 days later", status.IsWindowBroken(recoveryWindow, time.Now().Add(6*units.Day)), false)
}

func TestHiddenDamageMakesAnOlderBackupStay(t *testing.T) {
	f, backups := newSeries(t)
	f.damageObject(backups["c"].ID + "/0")
	_, err := f.expire()
	require.ErrorIs(t, err, backup.ErrNotRestorable)
	f.requireState("a b c:damaged d", 5)
	status := f.mustExpire().Status
	f.requireState("b c:damaged d", 3)
	f.requireWindowRestorable(1)
	require.Equal(t, "whether the window is broken", status.IsWindowBroken(recoveryWindow, time.Now()), false)
}

func TestGapInTheWindowStopsExpiry(t *testing.T) {
	f, _ := newSeries(t)
	f.appendWALSegment()
	f.addBackup("e", 0)
	require.NoError(t, f.store.Delete(t.Context(), f.listEntries("/segments/")[5].Key))
	review, err := f.openRepository().Review(t.Context(), f.hostTime, nil)
	require.NoError(t, err)
	require.Equal(t, "whether anything may expire", review.IsExpiryDue() || review.KeepOffset > 0, false)
	require.Equal(t, "whether the window is broken", review.Status.IsWindowBroken(recoveryWindow, time.Now()), true)
}

func TestOneWrongClockExpiresNothingThatTheWindowNeeds(t *testing.T) {
	original, _ := newSeries(t)
	for _, offset := range []time.Duration{-1000 * units.Day, 1000 * units.Day} {
		host, store := original.clone(), original.clone()
		host.hostTime, store.storeTime = host.hostTime.Add(offset), store.storeTime.Add(offset)
		for _, f := range []*fixture{host, store} {
			f.mustExpire()
			f.requireWindowRestorable(1)
		}
	}
	// The host of a backup dates it before the window.
	late := original.startBackup("late", 0)
	require.NoError(t, original.openRepository().FinishTestBackup(t.Context(), late, time.Now().Add(-11*units.Day)))
	original.mustExpire()
	original.requireState("c d late", 3)
}

func TestRunningBackupPinsItsWALUntilItIsAbandoned(t *testing.T) {
	f := newFixture(t)
	running := f.startBackup("running", 13)
	f.addBackup("a", 12)
	f.setAge(0)
	abandoned := f.clone()
	abandoned.mustExpire()
	abandoned.requireState("running:incomplete a", 1)

	part := f.listEntries(running.ID + "/0")[0]
	content := f.readObject(part)
	require.NoError(t, errors.Join(f.store.Delete(t.Context(), part.Key), archive.CreateObject(t.Context(), f.store, part.Key, content)))
	require.Equal(t, "the hours until the pin ends", f.mustExpire().NextExpiryDelay.Round(time.Hour), units.Day)
	require.NoError(t, f.openRepository().FinishTestBackup(t.Context(), running, f.hostTime))
	f.mustExpire()
	f.requireState("running a", 2)
}

// newForkedSeries has left timeline 1 inside the window, for a timeline that descends from b, but not from c or d.
func newForkedSeries(t *testing.T) *fixture {
	f, backups := newSeries(t)
	f.setAge(3)
	f.fork(backups["b"])
	f.addBackup("e", 2)
	f.setAge(0)
	return f
}

func TestEachTimelineOfTheWindowKeepsABackup(t *testing.T) {
	f := newForkedSeries(t)
	status := f.mustExpire().Status
	f.requireState("b c d e", 5)
	f.requireWindowRestorable(1, 2)
	require.Equal(t, "whether the window is broken", status.IsWindowBroken(recoveryWindow, time.Now()), false)
	f.setAge(-7)
	f.mustExpire()
	f.requireState("b c d e", 5)
	f.setAge(-9)
	f.mustExpire()
	f.requireState("e", 1)
}

func TestRegisteredBackupReplacesOnlyItsLike(t *testing.T) {
	f := newFixture(t)
	f.addBackup("registered-1", 30)
	f.addBackup("registered-2", 25)
	onlyRegistered := f.clone()
	onlyRegistered.mustExpire()
	onlyRegistered.requireState("registered-2", 1)

	f.addBackup("stored", 20)
	f.addBackup("registered-3", 15)
	f.setAge(0)
	f.mustExpire()
	f.requireState("stored registered-3", 2)
	f.requireWindowRestorable(1)
}

func TestOutdatedNodeDeletesNothing(t *testing.T) {
	f, _ := newSeries(t)
	f.committed.Policy.Archive.RecoveryWindow *= 10
	_, err := f.expire()
	require.ErrorContains(t, err, "have changed")
	f.requireState("a b c d", 5)

	f.configuration.Term = 0 // The store has the branch of a later term, which another site's override may have begun.
	f.committed = new(f.configuration)
	f.mustExpire()
	f.requireState("a b c d", 5)

	f.configuration.Term, f.configuration.ForcedTerm = 2, 2 // The store lacks the branch of that override.
	f.committed = new(f.configuration)
	f.mustExpire()
	f.requireState("a b c d", 5)
}

// interceptRequest lets handle precede and perhaps fail the request with the given index, among those that isCounted accepts.
// Its result reports whether that request was made.
func interceptRequest(store *archive.MemoryStore, index int64, isCounted func(key string) bool, handle func() error) func() bool {
	var count atomic.Int64
	store.Intercept = func(_, key string) error {
		if isCounted(key) && count.Add(1)-1 == index {
			return handle()
		}
		return nil
	}
	return func() bool { return count.Load() > index }
}

// requireResumable checks the store of newForkedSeries after an interrupted expiry.
func (f *fixture) requireResumable() {
	f.t.Helper()
	f.store.Intercept = nil
	f.requireWindowRestorable(1, 2)
	f.mustExpire()
	f.requireState("b c d e", 5)
}

// A crash at a read leaves the same objects as one at the next write, so the writes stand for all requests.
func TestExpirySurvivesACrashAtEveryRequest(t *testing.T) {
	t.Parallel()
	original := newForkedSeries(t)
	for index := int64(0); ; index++ {
		f := original.clone()
		var writeCount atomic.Int64
		f.store.Intercept = func(operation, _ string) error {
			if operation == "commit" || operation == "delete" {
				writeCount.Add(1)
			}
			if writeCount.Load() > index {
				return errInjected
			}
			return nil
		}
		_, err := f.expire()
		if f.requireResumable(); writeCount.Load() <= index {
			require.NoError(t, err)
			require.Equal(t, "whether the expiry has written at least 10 times", index >= 10, true)
			return
		}
	}
}

var requestStride = flag.Int64("request-stride", 13, "fail every n-th request of an expiry; 1 takes a minute")

func TestExpirySurvivesOneFailedRequest(t *testing.T) {
	t.Parallel()
	original := newForkedSeries(t)
	for index := int64(0); ; index += *requestStride {
		f := original.clone()
		isReached := interceptRequest(f.store, index, func(string) bool { return true }, func() error { return errInjected })
		if _, err := f.expire(); !isReached() {
			require.NoError(t, err)
			return
		}
		f.requireResumable()
	}
}

func TestDeletionRefusesABackupThatTheWindowNeeds(t *testing.T) {
	f := newForkedSeries(t)
	f.mustExpire()
	var refused []string
	for _, b := range f.listBackups() {
		cloned := f.clone()
		if err := cloned.openRepository().DeleteUnlessLast(t.Context(), b, false, ignoreProgress); err != nil {
			require.ErrorIs(t, err, backup.ErrNeededByWindow)
			refused = append(refused, f.names[b.ID])
		}
		cloned.requireWindowRestorable(1, 2)
	}
	require.Equal(t, "the refused backups", refused, []string{"b"}) // Timeline 1 descends from it too, so c and d are spares.
}

// Either may remove one of b and c, which both precede the window.
func TestConcurrentDeletionAndExpiryLeaveABackup(t *testing.T) {
	for _, isExpiryInterrupted := range []bool{true, false} {
		t.Run(fmt.Sprint("expiry interrupted=", isExpiryInterrupted), func(t *testing.T) {
			t.Parallel()
			original := newFixture(t)
			original.addBackup("b", 20)
			c := original.addBackup("c", 12)
			original.addBackup("d", 5)
			isOfBackups := func(key string) bool { return strings.Contains(key, "/backups") }
			outcomes := map[string]bool{}
			for index := int64(0); ; index++ {
				f := original.clone()
				repository := f.openRepository()
				outer := func() { _, _ = f.expire() } // The window must survive any result.
				inner := func() { _ = repository.DeleteUnlessLast(t.Context(), c, false, ignoreProgress) }
				if !isExpiryInterrupted {
					outer, inner = inner, outer
				}
				isReached := interceptRequest(f.store, index, isOfBackups, func() error { inner(); return nil })
				if outer(); !isReached() {
					break
				}
				f.store.Intercept = nil
				f.requireWindowRestorable(1)
				outcomes[f.names[f.listBackups()[0].ID]] = true
			}
			require.Equal(t, "the oldest backups that have remained", outcomes, map[string]bool{"b": true, "c": true})
		})
	}
}

func TestUnchangedListingSparesTheReview(t *testing.T) {
	f, backups := newSeries(t)
	first, repository := f.mustExpire(), f.openRepository()
	var requests []string
	f.store.Intercept = func(operation, key string) error {
		requests = append(requests, operation+" "+key[strings.LastIndex(key, "/")+1:])
		return nil
	}
	second, err := repository.Review(t.Context(), f.hostTime, first)
	require.NoError(t, err)
	require.Equal(t, "the requests", requests, []string{"list backups"})
	require.Equal(t, "whether the review is the same", second.BackupReview == first, true)

	f.store.Intercept = nil
	require.NoError(t, f.store.Delete(t.Context(), f.listEntries(backups["d"].ID + "/0")[0].Key))
	second, err = repository.Review(t.Context(), f.hostTime, first)
	require.NoError(t, err)
	require.Equal(t, "the count of unrestorable backups", second.Status.UnrestorableCount, 1)
}
