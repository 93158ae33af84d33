package logview

import (
	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// Cursor is the point at which WAL continues the log.
type Cursor struct {
	walformat.Database
	// Next is the position of the next byte to append, and offset that of the
	// next record.
	Next   walformat.Position
	Offset client.Offset
	// StartAfter is the EndCursor of the view from which the cursor was planned. Advance does not change it.
	StartAfter client.Cursor
	// SectionOffset is the start of the section that next continues, if
	// IsInSection is true.
	SectionOffset client.Offset
	IsInSection   bool
	HistoryFile   []byte
	// Limit is where the session must end, because the WAL continues on another timeline or in another file.
	Limit walformat.LSN
	// HasPrefix is true if the log holds the WAL just before next.
	HasPrefix bool
	// Scanner finds the changes of the catalog from Next on. Advance does not use it.
	Scanner walformat.ChangeScanner
	// Fence, if in force, is repeated after each append. A promoted
	// server may send more WAL of the old timeline, which must stay fenced.
	Fence Fence
	// IsCompressing stores WAL as kindCompressedWAL.
	IsCompressing bool
	// MaxWALBytes, if positive, bounds the WAL of one record. It is split only between pages of PageBytes, as a walsender does.
	MaxWALBytes, PageBytes walformat.LSN
	// State is the encoded SourceState, StoredState that at the log's end, and SectionState that of the last section.
	State, StoredState, SectionState string
}

// Advance encodes the records for the part of data within one segment. It
// returns them and the rest of data. The records alias buffer, which it grows.
func (c *Cursor) Advance(buffer *[]byte, data []byte) (records [][]byte, rest []byte) {
	encoded := Chunk{Database: c.Database, Position: c.Next}
	if !c.IsInSection {
		c.SectionOffset, c.SectionState = c.Offset, c.State
		encoded.Kind, encoded.SectionOffset, encoded.data = KindSection, c.SectionOffset, c.HistoryFile
		records = append(records, encoded.appendTo(nil))
	}
	count := min(walformat.LSN(len(data)), c.SegmentBytes-c.Next.LSN%c.SegmentBytes)
	if c.MaxWALBytes > 0 && count > c.MaxWALBytes {
		count = c.MaxWALBytes - (c.Next.LSN+c.MaxWALBytes)%c.PageBytes
	}
	encoded.Kind, encoded.SectionOffset, encoded.data = kindWAL, c.SectionOffset, data[:count]
	if c.IsCompressing {
		*buffer = encoded.appendCompressedTo((*buffer)[:0])
	} else {
		*buffer = encoded.appendTo((*buffer)[:0])
	}
	records = append(records, *buffer)
	if c.State != "" && (!c.IsInSection || c.State != c.SectionState) {
		records = append(records, c.EncodeState())
	}
	if c.StoredState, c.HasPrefix = c.State, true; c.Fence.Timeline != 0 {
		records = append(records, EncodeFence(c.Database, c.Fence))
	}
	c.Next, c.Offset = encoded.GetEnd(), c.Offset+client.Offset(len(records))
	c.IsInSection = c.Next.LSN%c.SegmentBytes != 0
	return records, data[count:]
}

// EncodeState returns the record of the cursor's state.
func (c *Cursor) EncodeState() []byte {
	return append(EncodeMarker(c.Database, KindSourceState, c.Next.Timeline), c.State...)
}
