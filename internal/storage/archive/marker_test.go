package archive

import (
	"errors"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// The nodes hold such a hole for the archive, so it must be reported and filled.
func TestHoleWithoutARecordIsFilled(t *testing.T) {
	f, uploader := newFixture(t, new(MemoryStore)), new(Uploader)
	f.appendSegments(1, 2, 10)
	entry := record.Entry{RecordCount: 1, Payload: record.Payload{}.AppendRecord(makeContent(10))}
	f.appendBatch(record.KindRecords, 1, entry.AppendTo(make([]byte, record.HeaderSize)))
	marker := ids.Range{First: f.log.GetState().End}
	f.term++
	f.appendBatch(record.KindTermStart, 0, make([]byte, record.HeaderSize))
	marker.End = f.log.GetState().End
	f.appendCheckpoint()
	f.appendSegments(2, 2, 10)
	require.NoError(t, f.log.Flush())
	whole, partial := f.log, openLog(t)
	batches, err := whole.Read(nil, 0, whole.GetState().End.Position, 1<<20)
	require.NoError(t, err)
	require.NoError(t, errors.Join(
		partial.Append(batches[:marker.First.Position]), partial.Detach(), partial.Append(batches[marker.End.Position:]),
	))

	f.log, f.task.Absent = partial, ids.RangeSet{marker}
	f.audit(uploader)
	require.Equal(t, "missing log", uploader.GetExtent().Missing, ids.RangeSet{marker})

	f.log, f.task.Absent = whole, nil
	f.audit(uploader)
	require.Equal(t, "number of missing ranges", len(uploader.GetExtent().Missing), 0)
	f.requireRead(f.getArchivedLog(), 0, 7)
}
