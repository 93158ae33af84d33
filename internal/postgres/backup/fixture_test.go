package backup_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/backup"
	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/expiry"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/restore"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/units"
)

const (
	segmentBytes   = 1 << 20
	pageBytes      = 8192
	recoveryWindow = 10 * units.Day
	// Each segment of WAL has a checkpoint record at checkpointIndex, with checkpointBytes of data.
	checkpointIndex, checkpointBytes = walformat.LongPageHeaderBytes, 88
	// backupBytes of WAL make a backup consistent.
	backupBytes = 4096
)

// fixture is the archive of a named log with synthetic WAL, and the clocks of its host and its store.
type fixture struct {
	t                   *testing.T
	store               *archive.MemoryStore
	configuration       topology.Configuration
	log                 *wal.Log
	cursor              logview.Cursor
	hostTime, storeTime time.Time
	// committed is what the witnesses answer.
	committed *topology.Configuration
	// names maps the ID of a backup to its name in the test.
	names map[string]string
	// commitTimes has those of the commits in the next segment of WAL, and backupContent is the file of the next backup.
	commitTimes   []time.Time
	backupContent string
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, names: map[string]string{}, backupContent: "15\n"}
	f.store = &archive.MemoryStore{ReadClock: func() time.Time { return f.storeTime }}
	f.configuration = topology.Configuration{Cluster: "cluster", Log: 7, Name: "orders", Term: 1, LogKind: topology.LogKindPostgres}
	f.configuration.Archive.ID = "id"
	f.configuration.Policy.Archive = topology.ArchivePolicy{URL: "file:///archive", RecoveryWindow: recoveryWindow}
	f.committed = new(f.configuration)
	f.cursor = logview.Cursor{
		Database: walformat.Database{SystemID: 1, SegmentBytes: segmentBytes}, Next: walformat.Position{Timeline: 1, LSN: segmentBytes},
		IsCompressing: true, MaxWALBytes: 128 << 10, PageBytes: 8192,
	}
	f.createArchive()
	f.openLog()
	f.setAge(40)
	f.finishSegment()
	f.appendWALSegment()
	return f
}

func (f *fixture) createArchive() {
	identity := archive.Identity{ID: "id", Cluster: f.configuration.Cluster, Log: 7, Ancestors: f.configuration.Archive.Ancestors}
	_, err := archive.Create(f.t.Context(), f.store, identity)
	require.NoError(f.t, err)
}

func (f *fixture) openLog() {
	log, err := wal.Open(wal.Options{FS: vfs.NewMemory(1), Directory: "/data", CacheBytes: 64 << 20})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = log.Close() })
	f.log = log
}

// continueAsNewCluster does what `init --from-archive` does.
func (f *fixture) continueAsNewCluster() {
	continuation, err := f.openRepository().Snapshot.Continue(f.t.Context(), f.hostTime)
	require.NoError(f.t, err)
	f.configuration.Cluster += "x"
	f.configuration.Term, f.configuration.Archive.Ancestors = continuation.Term, continuation.Ancestors
	f.createArchive()
	f.openLog()
	require.NoError(f.t, f.log.Append(continuation.Batches))
}

// setAge sets both clocks to dayCount days before the present.
func (f *fixture) setAge(dayCount int) {
	f.hostTime = time.Now().Add(-time.Duration(dayCount) * units.Day)
	f.storeTime = f.hostTime
}

// clone returns a fixture with a copy of the store, at the present time. It shares the log.
func (f *fixture) clone() *fixture {
	cloned := *f
	cloned.store = &archive.MemoryStore{ReadClock: func() time.Time { return cloned.storeTime }}
	for _, entry := range f.listEntries("") {
		cloned.storeTime = entry.StoredAt
		require.NoError(f.t, archive.CreateObject(f.t.Context(), cloned.store, entry.Key, f.readObject(entry)))
	}
	cloned.setAge(0)
	return &cloned
}

func (f *fixture) listEntries(keyPart string) (entries []archive.Entry) {
	all, err := f.store.List(f.t.Context(), "", "", math.MaxInt)
	require.NoError(f.t, err)
	for _, entry := range all {
		if strings.Contains(entry.Key, keyPart) {
			entries = append(entries, entry)
		}
	}
	return entries
}

func (f *fixture) readObject(entry archive.Entry) []byte {
	content := make([]byte, entry.ByteCount)
	_, err := f.store.Read(f.t.Context(), entry.Key, 0, content)
	require.NoError(f.t, err)
	return content
}

// damageObject changes one bit, and keeps the size and the time.
func (f *fixture) damageObject(keyPart string) {
	entry, storeTime := f.listEntries(keyPart)[0], f.storeTime
	content := f.readObject(entry)
	content[len(content)/2] ^= 1
	require.NoError(f.t, f.store.Delete(f.t.Context(), entry.Key))
	f.storeTime = entry.StoredAt
	require.NoError(f.t, archive.CreateObject(f.t.Context(), f.store, entry.Key, content))
	f.storeTime = storeTime
}

func (f *fixture) appendBatch(kind record.Kind, recordCount int, encoded []byte) {
	state := f.log.GetState()
	require.NoError(f.t, f.log.Append(record.Seal(encoded, record.Header{
		PreviousChecksum: state.LastChecksum, RecordCount: recordCount, Term: f.configuration.Term, Start: state.End,
		Kind: kind, UnixNano: f.hostTime.UnixNano(),
	}).Bytes))
}

func (f *fixture) finishSegment() {
	checkpoint := record.Checkpoint{Terms: f.log.GetState().Terms}
	f.appendBatch(record.KindCheckpoint, 0, checkpoint.AppendTo(make([]byte, record.HeaderSize)))
	require.NoError(f.t, f.log.Flush())
}

// appendWALSegment archives a segment of WAL as one of the log, and returns the pg_control of its checkpoint.
func (f *fixture) appendWALSegment() (control []byte) {
	control = make([]byte, datadir.MinControlBytes)
	lsn := uint64(f.cursor.Next.LSN + checkpointIndex)
	binary.NativeEndian.PutUint64(control, uint64(f.cursor.SystemID))
	binary.NativeEndian.PutUint32(control[8:], 1300)
	binary.NativeEndian.PutUint64(control[datadir.ControlCheckpointLSNOffset:], lsn)
	binary.NativeEndian.PutUint64(control[datadir.ControlCheckpointOffset:], lsn)
	binary.NativeEndian.PutUint32(control[datadir.ControlCheckpointOffset+8:], uint32(f.cursor.Next.Timeline))
	binary.NativeEndian.PutUint64(control[datadir.ControlCheckpointOffset+64:], uint64(f.hostTime.Unix()))
	data := make([]byte, segmentBytes)
	for index, committedAt := range f.commitTimes {
		page := data[(index+1)*pageBytes:]
		binary.NativeEndian.PutUint64(page[walformat.PageAddressIndex:], uint64(f.cursor.Next.LSN)+uint64((index+1)*pageBytes))
		commit := page[walformat.PageHeaderBytes:]
		binary.NativeEndian.PutUint32(commit, walformat.ShortDataIndex+8)
		commit[17], commit[walformat.RecordHeaderBytes], commit[walformat.ShortLengthIndex] = 1, 255, 8 // RM_XACT_ID, and short data.
		binary.NativeEndian.PutUint64(commit[walformat.ShortDataIndex:], uint64(committedAt.UnixMicro()-walformat.PostgresEpochMicroseconds))
	}
	f.commitTimes = nil
	binary.NativeEndian.PutUint32(data[walformat.PageBytesIndex:], 8192)
	binary.NativeEndian.PutUint32(data[checkpointIndex:], walformat.ShortDataIndex+checkpointBytes)
	data[checkpointIndex+walformat.ShortLengthIndex] = checkpointBytes
	copy(data[checkpointIndex+walformat.ShortDataIndex:], control[datadir.ControlCheckpointOffset:][:checkpointBytes])
	for buffer := []byte(nil); len(data) > 0; {
		var records [][]byte
		records, data = f.cursor.Advance(&buffer, data)
		for _, content := range records {
			entry := record.Entry{RecordCount: 1, Payload: record.Payload{}.AppendRecord(content)}
			f.appendBatch(record.KindRecords, 1, entry.AppendTo(make([]byte, record.HeaderSize)))
		}
	}
	f.finishSegment()
	require.NoError(f.t, f.runUploader(new(archive.BackupReview)))
	return control
}

// runUploader lets a new uploader do all its work. No node claims any log.
func (f *fixture) runUploader(review *archive.BackupReview) error {
	a, err := archive.Open(f.t.Context(), f.store, f.configuration.Cluster, 7)
	state, uploader := f.log.GetState(), new(archive.Uploader)
	task := &archive.Task{
		Branch:      archive.Branch{Terms: state.Terms, Kind: topology.LogKindPostgres, TrimOffset: f.configuration.ForcedTrimOffset},
		Description: archive.Describe(&f.configuration), KeyID: f.configuration.Policy.Archive.KeyID,
		Saved: state.End.Position, AuditInterval: time.Second, Now: f.hostTime, ReadClock: time.Now,
		MaxAge: recoveryWindow, KeepFrom: state.End.Position, ExpiresByBackups: true, KeepOffset: review.KeepOffset,
	}
	for err == nil && uploader.HasWork(f.log, task) {
		err = uploader.Advance(f.t.Context(), a, f.log, task)
	}
	return err
}

// fork goes on with the next timeline from the end of the segment in which b ends, which is on timeline 1.
func (f *fixture) fork(b *backup.Backup) {
	f.cursor.Next = walformat.Position{Timeline: f.cursor.Next.Timeline + 1, LSN: f.cursor.GetSegmentStart(b.EndLSN) + segmentBytes}
	f.cursor.HistoryFile = fmt.Appendf(nil, "1\t%s\trecovery\n", f.cursor.Next.LSN)
	f.appendWALSegment()
}

func (f *fixture) openRepository() *backup.Repository {
	snapshot, err := archive.ReadOwnSnapshot(f.t.Context(), f.store, &f.configuration)
	require.NoError(f.t, err)
	repository := restore.NewArchivedBackups(snapshot, restore.Options{})
	repository.RecoveryWindow, repository.KeyID = f.configuration.GetRecoveryWindow(), f.configuration.Policy.Archive.KeyID
	return repository
}

// startBackup begins one, dayCount days ago. A name that starts with "registered" is another tool's.
func (f *fixture) startBackup(name string, dayCount int) *backup.Backup {
	f.setAge(dayCount)
	return f.startBackupNow(name)
}

func (f *fixture) startBackupNow(name string) *backup.Backup {
	start, pinOffset := f.cursor.Next, f.cursor.Offset
	descriptor := backup.Descriptor{
		Timeline: start.Timeline, StartLSN: start.LSN + checkpointIndex, EndLSN: start.LSN + backupBytes, StartedAt: f.hostTime,
	}
	if descriptor.Control = f.appendWALSegment(); strings.HasPrefix(name, "registered") {
		descriptor.Control, descriptor.Registration = nil, &backup.Registration{Name: name, SystemID: f.cursor.SystemID}
	}
	b, err := f.openRepository().StartTestBackup(f.t.Context(), descriptor, pinOffset, f.backupContent)
	require.NoError(f.t, err)
	f.names[b.ID] = name
	return b
}

func (f *fixture) addBackup(name string, dayCount int) *backup.Backup {
	b := f.startBackup(name, dayCount)
	require.NoError(f.t, f.openRepository().FinishTestBackup(f.t.Context(), b, f.hostTime))
	return b
}

// expire does what a node does for the log: it reviews the backups, and then expires WAL.
func (f *fixture) expire() (*archive.BackupReview, error) {
	readCommitted := func(context.Context, *topology.Configuration) (*topology.Configuration, error) {
		return f.committed, nil
	}
	reviewer := expiry.NewReviewer(readCommitted, func() time.Time { return f.hostTime })
	review, err := reviewer.ReviewBackups(f.t.Context(), f.store, &f.configuration, nil)
	if err != nil {
		return review, err
	}
	return review, f.runUploader(review)
}

func (f *fixture) mustExpire() *archive.BackupReview {
	f.t.Helper()
	review, err := f.expire()
	require.NoError(f.t, err)
	return review
}

func (f *fixture) listBackups() []*backup.Backup {
	backups, err := f.openRepository().List(f.t.Context())
	require.NoError(f.t, err)
	return backups
}

// requireState takes the names of the backups, each with its state unless it is restorable, and the count of archived segments.
func (f *fixture) requireState(expectedBackups string, expectedSegmentCount int) {
	f.t.Helper()
	var names []string
	for _, b := range f.listBackups() {
		names = append(names, strings.TrimSuffix(f.names[b.ID]+":"+string(b.State), ":restorable"))
	}
	require.Equal(f.t, "the backups", strings.Join(names, " "), expectedBackups)
	require.Equal(f.t, "the count of segments", len(f.listEntries("/segments/")), expectedSegmentCount)
}

// requireWindowRestorable reads all that a restore of each timeline needs, from the window's start to that timeline's end.
func (f *fixture) requireWindowRestorable(timelines ...walformat.Timeline) {
	f.t.Helper()
	ctx, repository, backups := f.t.Context(), f.openRepository(), f.listBackups()
	a, err := repository.OpenWAL(ctx)
	require.NoError(f.t, err)
	for _, timeline := range timelines {
		chosen, err := backup.Choose(ctx, backups, backup.Target{Time: time.Now().Add(-recoveryWindow), Timeline: timeline})
		require.NoError(f.t, err)
		require.NoError(f.t, repository.ReadExtents(ctx, chosen.Backup, 1, func(int64, int64) {}, func(backup.Extent) error { return nil }))
		line, err := a.FindHistory(ctx, timeline)
		require.NoError(f.t, err)
		end, err := a.FindTimelineEnd(ctx, timeline)
		require.NoError(f.t, err)
		require.NoError(f.t, a.CopyWAL(ctx, line, a.GetSegmentStart(chosen.StartLSN), end, io.Discard))
	}
}

func ignoreProgress(int64, int64) {}
