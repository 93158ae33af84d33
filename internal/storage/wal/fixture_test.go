package wal

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

var writesFixture = flag.Bool("write-fixture", false, "create the fixture of a new format version")

// fixtureContent is what a fixture held when it was written. It is stored
// beside the log, so a fixture also pins the document format.
type fixtureContent struct {
	State       State    `json:"state"`
	Records     []string `json:"records"`
	Quarantined []string `json:"quarantined"`
}

func listRecords(t *testing.T, batches []byte) (records []string) {
	t.Helper()
	for batch, err := range record.Batches(batches) {
		require.NoError(t, err)
		if batch.Kind == record.KindCheckpoint {
			for reader := record.NewCheckpointReader(batch.Body()); reader.HasProducer(); {
				require.NoError(t, reader.ReadProducer(new(record.Producer)))
			}
		}
		for offset, data := range batch.Records() {
			records = append(records, fmt.Sprintf("%d:%x", offset, data))
		}
	}
	return records
}

func writeFixture(t *testing.T, directory string) {
	require.NoError(t, os.Mkdir(directory, 0o700)) // An existing fixture never changes.
	log, err := Open(Options{Directory: directory, ReserveBytes: 1, JournalBytes: 4 * pageBytes})
	require.NoError(t, err)
	source := &history{}
	for range 3 {
		appendAndFlush(t, log, source.addSegments(1, 1, 8))
		appendAndFlush(t, log, append(source.addTermStart(), source.addRecords(8)...))
	}
	log.Release(source.getPoint(4).Position)
	require.NoError(t, log.RecordSaved(source.getPoint(10)))
	require.NoError(t, os.Remove(log.getPath(log.space.unused[0].segment)))
	_, err = log.Quarantine(source.getPoint(11), "diverged")
	require.NoError(t, err)
	detached, err := log.StartImport(0, nil) // From version 3 on.
	require.NoError(t, err)
	require.NoError(t, detached.Write(source.getBytes(0, 2)))
	_, err = detached.Finish()
	require.NoError(t, errors.Join(err, log.Adopt([]*Import{detached}, true)))
	quarantined := listRecords(t, source.getBytes(11, 12))

	// From version 4 on, the last batch is in the journal alone, and a fence voids the page after it.
	source.batches = source.batches[:11]
	createJournal(t, log)
	for range 2 {
		appendAndJournal(t, log, source.addRecords(8))
	}
	require.NoError(t, log.Truncate(source.getPoint(12)))
	content := fixtureContent{log.GetState(), listRecords(t, source.getBytes(4, 12)), quarantined}
	require.NoError(t, vfs.WriteDocument(vfs.OS, filepath.Join(directory, "content.json"), 1, content))
	require.NoError(t, os.Remove(log.space.spares[0].path))
	require.NoError(t, log.store.lock.Close()) // Close would store the journal's log in the segments.
}

// zeroPatchedRange leaves the doublewrite file with the only copy of its bytes.
func zeroPatchedRange(t *testing.T, directory string) {
	t.Helper()
	stored, _, _, err := readPatch(vfs.OS, directory)
	require.NoError(t, err)
	require.Equal(t, "the fixture has a patch", len(stored.data) > 0, true)
	require.NoError(t, updateFile(vfs.OS, filepath.Join(directory, stored.segment.formatName()), func(file vfs.File) error {
		return writeZeros(file, stored.offset, stored.getEnd())
	}))
}

// Every release must open the directories that earlier ones wrote.
func TestFixturesOpen(t *testing.T) {
	t.Parallel()
	if *writesFixture {
		writeFixture(t, fmt.Sprintf("testdata/v%d", FormatVersion))
	}
	for version := 1; version <= FormatVersion; version++ {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(fmt.Sprintf("testdata/v%d", version))))
		var expected fixtureContent
		require.NoError(t, vfs.ReadDocument(vfs.OS, filepath.Join(directory, "content.json"), 1, &expected))
		expected.State.Stored = expected.State.End // Open leaves nothing in the journal alone.
		if version >= 2 {
			zeroPatchedRange(t, filepath.Join(directory, logDirectoryName))
		}

		log, err := Open(Options{Directory: directory})
		require.NoError(t, err)
		state, view := log.GetState(), log.getSnapshot()
		batches, err := readRange(log, state.First.Position, state.End.Position)
		require.NoError(t, err)
		require.Equal(t, "saved offset", log.GetSaved().Offset, 10)
		if version >= 3 {
			start, err := log.Seek(1)
			require.NoError(t, err)
			require.Equal(t, "offset in the detached range", start.Offset, 0)
		}
		storedIndex, err := log.findIndex(view.getExtent(0))
		require.NoError(t, err)
		require.Equal(t, "index is stored", storedIndex != nil, true)
		require.NoError(t, log.Close())

		var quarantined []byte
		_, err = Inspect(vfs.OS, log.getQuarantinePath("0001-diverged"), func(batch record.Batch) error {
			quarantined = append(quarantined, batch.Bytes...)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, "content", fixtureContent{state, listRecords(t, batches), listRecords(t, quarantined)}, expected)
	}
}
