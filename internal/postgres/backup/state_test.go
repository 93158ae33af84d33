package backup_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/backup"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/units"
)

func (f *fixture) deleteObjects(keyPart string) {
	for _, entry := range f.listEntries(keyPart) {
		require.NoError(f.t, f.store.Delete(f.t.Context(), entry.Key))
	}
}

// failReads returns err for each object whose key has keyPart.
func (f *fixture) failReads(keyPart string, err error) {
	f.store.Intercept = func(operation, key string) error {
		if operation == "read" && strings.Contains(key, keyPart) {
			return err
		}
		return nil
	}
}

func (f *fixture) deleteBackup(id string) error {
	b, err := backup.Find(f.listBackups(), id)
	require.NoError(f.t, err)
	return f.openRepository().DeleteUnlessLast(f.t.Context(), b, false, ignoreProgress)
}

func TestDeletionRefusesTheOnlyBackupInAnyState(t *testing.T) {
	original := newFixture(t)
	only := original.addBackup("only", 5)
	for expectedState, keyPart := range map[string]string{"damaged": only.ID + "/0", "lacks_wal": original.listEntries("/segments/")[1].Key} {
		f := original.clone()
		f.deleteObjects(keyPart)
		require.Equal(t, "the state", string(f.listBackups()[0].State), expectedState)
		require.ErrorIs(t, f.deleteBackup(only.ID), backup.ErrLastBackup)
	}
	original.addBackup("later", 2)
	original.failReads(only.ID+"/backup", syscall.EIO)
	original.setAge(0)
	require.ErrorIs(t, original.deleteBackup(only.ID), backup.ErrNeededByWindow)
}

func TestOneUnreadableObjectConcernsOnlyItsBackup(t *testing.T) {
	original := newFixture(t)
	older, newer := original.addBackup("older", 20), original.addBackup("newer", 15)

	f := original.clone()
	f.deleteObjects(older.ID + "/backup.json")
	require.NoError(t, f.openRepository().DeleteAbandoned(t.Context(), f.listBackups(), time.Now()))
	f.requireState("older newer", 3)

	f = original.clone()
	f.failReads(older.ID+"/backup", syscall.EIO)
	f.requireState("older:damaged newer", 3)

	f.failReads(newer.ID+"/0", syscall.EIO)
	require.ErrorIs(t, f.deleteBackup(older.ID), backup.ErrLastBackup)
	f.requireState("older newer:damaged", 3)

	// A store that serves nothing says nothing about a backup.
	repository := f.openRepository()
	f.failReads("", syscall.EIO)
	_, err := repository.List(t.Context())
	require.ErrorIs(t, err, syscall.EIO)
}

func TestBackupOfThePreviousReleaseGetsACopyOfItsDescriptor(t *testing.T) {
	f := newFixture(t)
	kept, deleted := f.addBackup("kept", 20), f.addBackup("deleted", 15)
	f.deleteObjects(kept.ID + "/backup-copy.json")
	for _, name := range []string{"backup.json", "0", "pin"} { // That release does not know the copy.
		f.deleteObjects(deleted.ID + "/" + name)
	}
	f.requireState("deleted:incomplete kept", 3)
	require.NoError(t, f.openRepository().CopyDescriptors(t.Context(), f.listBackups()))
	require.NoError(t, f.openRepository().DeleteAbandoned(t.Context(), f.listBackups(), time.Now()))
	f.deleteObjects(kept.ID + "/backup.json")
	f.requireState("kept", 3)
}

func TestMissingKeyConcernsOnlyItsBackups(t *testing.T) {
	f := newFixture(t)
	f.deleteObjects("/segments/")
	f.configuration.Policy.Archive.KeyID = "000000000000000a"
	f.addBackup("old", 20)
	f.configuration.Policy.Archive.KeyID = "000000000000000b"
	f.appendWALSegment()
	f.addBackup("new", 15)
	f.failReads(".000000000000000a.dare", archive.ErrNoKey)
	f.requireState("old:unreadable new", 4)
	f.requireWindowRestorable(1)

	// A backup replaces no later one across WAL that cannot be decrypted.
	for _, keyID := range []topology.ArchiveKeyID{"000000000000000c", "000000000000000b"} {
		f.store.Intercept, f.configuration.Policy.Archive.KeyID = nil, keyID
		f.appendWALSegment()
		f.appendWALSegment()
	}
	last := f.addBackup("last", 2)
	f.failReads(".000000000000000c.dare", archive.ErrNoKey)
	require.ErrorIs(t, f.deleteBackup(last.ID), backup.ErrLastBackup)
}

func TestGapInAbandonedWALSparesTheLatestTimeline(t *testing.T) {
	f := newFixture(t)
	b := f.addBackup("only", 20)
	f.appendWALSegment()
	f.appendWALSegment()
	f.appendWALSegment()
	f.fork(b)
	f.deleteObjects(f.listEntries("/segments/")[3].Key)
	_, err := backup.Choose(t.Context(), f.listBackups(), backup.Target{})
	require.NoError(t, err)
	_, err = backup.Choose(t.Context(), f.listBackups(), backup.Target{Timeline: 1})
	require.ErrorContains(t, err, "a gap or a start-over")
}

func TestInheritedBackupIsReportedWhileTheWindowNeedsIt(t *testing.T) {
	f := newFixture(t)
	inherited := f.addBackup("inherited", 20)
	f.continueAsNewCluster()
	f.addBackup("own", 5)
	now := time.Now()
	require.Equal(t, "whether it is needed", backup.Summarize(f.listBackups(), recoveryWindow, now).IsNewestInherited, true)
	require.Equal(t, "whether it is needed 6 days later",
		backup.Summarize(f.listBackups(), recoveryWindow, now.Add(6*units.Day)).IsNewestInherited, false)
	f.deleteObjects(inherited.ID + "/0")
	status := backup.Summarize(f.listBackups(), recoveryWindow, now)
	require.Equal(t, "whether its damage breaks the window", status.IsWindowBroken(recoveryWindow, now), true)
}
