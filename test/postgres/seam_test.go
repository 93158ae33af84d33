package postgres

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

// appendSegment stores a server's segment of 1 MiB on timeline 1 in the log, in format version 1, without any check.
func (f *fixture) appendSegment(source *server, name string, number uint64) {
	wal, err := os.ReadFile(f.getPath(name, "pg_wal", fmt.Sprintf("%08X%016X", 1, number)))
	require.NoError(f.t, err)
	systemIDs, err := query[int64](source, "SELECT system_identifier FROM pg_control_system()")
	require.NoError(f.t, err)
	sectionOffset := uint64(f.getSavedOffset())
	encodeRecord := func(kind byte, index int, data []byte) []byte {
		header := binary.LittleEndian.AppendUint64([]byte{'P', 'G', 'W', 'L', 1, kind, 20, 0}, uint64(systemIDs[0]))
		header = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(header, 1), number<<20+uint64(index))
		return slices.Concat(binary.LittleEndian.AppendUint64(header, sectionOffset), data)
	}
	records := [][]byte{encodeRecord(1, 0, nil)}
	for index := 0; index < len(wal); index += 128 << 10 {
		records = append(records, encodeRecord(2, index, wal[index:index+128<<10]))
	}
	_, err = f.newPostgresClient().Append(f.cluster.NewContext(), records...)
	require.NoError(f.t, err)
}

// 9caaa5da337e compared only padding, and so let a copy that had diverged continue the log at a segment's start.
func TestPostgresRecoveryRefusesToCrossFromOneServersWALToAnothers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	first, receiver := f.startPrimary(quietSetting)
	first.suspendBackgroundWriter()
	first.takeBackup("backup")
	first.takeBackup("second", "--wal-method=stream")
	first.execute("INSERT INTO commits VALUES (1)", "SELECT pg_create_restore_point('before')", "INSERT INTO commits VALUES (2)", "SELECT pg_switch_wal()")
	first.awaitSavedWAL()
	receiver.stop(syscall.SIGTERM)
	second := f.startServer("second", keepWALSetting).awaitWritable()
	second.execute("INSERT INTO commits SELECT generate_series(10, 20)")
	second.takeBackup("later-backup") // It starts a segment.
	seamNumbers, err := query[int64](first, "SELECT div(pg_current_wal_lsn() - '0/0', 1 << 20)::bigint")
	require.NoError(t, err)
	f.appendSegment(second, "second", uint64(seamNumbers[0]))

	f.startRecovery("backup", "across", "").expectFailure("does not continue its WAL before")
	f.startRecovery("backup", "before", "", "recovery_target_name=before", "recovery_target_action=promote").awaitWritable().expectRows("{1}")
	f.startRecovery("later-backup", "after", "").awaitWritable().awaitCondition("count(*) = 11 FROM commits")
}

// PostgreSQL takes a record with a wrong checksum for the end of the WAL, and opens.
func TestPostgresRestoreCommandRefusesToEndAtAnInvalidRecord(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary(quietSetting, keepWALSetting)
	primary.suspendBackgroundWriter()
	primary.takeBackup("backup")
	primary.awaitSavedWAL()
	receiver.stop(syscall.SIGTERM)
	numbers, err := query[int64](primary, "SELECT div(pg_current_wal_lsn() - '0/0', 1 << 20)::bigint")
	require.NoError(t, err)
	primary.execute("SELECT pg_logical_emit_message(false, '', 'intact')", "INSERT INTO commits SELECT 1"+localCommit, "SELECT pg_switch_wal()")
	withChangedFile(t, f.getPath("primary", "pg_wal", fmt.Sprintf("%08X%016X", 1, numbers[0])),
		func(wal []byte) []byte { return bytes.Replace(wal, []byte("intact"), []byte("broken"), 1) },
		func() { f.appendSegment(primary, "primary", uint64(numbers[0])) })
	f.expectRestoreFailure(3, "the recovery is incomplete", "backup", "restored")
	f.expectRestoreFailure(3, "the recovery is incomplete", "backup", "restored", "--target-timeline", "1")
}
