package logview

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// MaxWithheldBytes bounds the memory of a Decoder. Only a logical message or a huge commit is a larger WAL record,
// whose rest is read twice: first to find its end, and then to return it.
const MaxWithheldBytes = 32 << 20

// Snapshot describes the saved WAL that one node holds at one moment. It needs
// no primary, so its end may be behind the log's.
type Snapshot struct{ archive *View }

// OpenSnapshot reads both ends of a node's log. timeout bounds each wait for the node.
func OpenSnapshot(ctx context.Context, logClient *client.Client, node string, timeout time.Duration) (*Snapshot, error) {
	a, err := OpenView(ctx, logClient, Source{Node: node, AllowStale: true, Timeout: timeout})
	if err != nil {
		return nil, err
	}
	return &Snapshot{archive: a}, nil
}

// GetSystemID returns the ID of the database that wrote the WAL.
func (s *Snapshot) GetSystemID() walformat.SystemID { return s.archive.SystemID }

// GetSegmentBytes returns that database's wal_segment_size.
func (s *Snapshot) GetSegmentBytes() walformat.LSN { return s.archive.SegmentBytes }

// GetEnd returns the position after the last byte of WAL.
func (s *Snapshot) GetEnd() walformat.Position { return s.archive.Last.GetEnd() }

// GetHistoryFile returns the history file of a timeline from 2 up to the newest.
func (s *Snapshot) GetHistoryFile(ctx context.Context, timeline walformat.Timeline) ([]byte, error) {
	if timeline <= 1 || timeline > s.GetEnd().Timeline {
		return nil, fmt.Errorf("timeline %d has no history file; the newest timeline is %d", timeline, s.GetEnd().Timeline)
	}
	return s.archive.GetHistoryFile(ctx, timeline)
}

// Seek returns a Decoder of the WAL from start to the end of its timeline, and
// the offset of the first record to pass to it.
func (s *Snapshot) Seek(ctx context.Context, start walformat.Position) (*Decoder, client.Offset, error) {
	a := s.archive
	decoder, err := NewDecoder(a.Database, a.History, start)
	if err != nil || decoder.IsFinished() {
		return decoder, 0, err
	}
	if end := s.GetEnd(); start.LSN > end.LSN {
		return nil, 0, fmt.Errorf("requested starting point %s is ahead of the saved WAL, which ends at %s", start.LSN, end)
	}
	decoder.sectionOffsets = map[walformat.Timeline]client.Offset{}
	for _, part := range a.History.ListSpans(start.LSN, decoder.history[decoder.index].End) {
		position := walformat.Position{Timeline: part.Timeline, LSN: part.Begin}
		offset, isFound, err := a.FindSection(ctx, position)
		if err == nil && !isFound && offset < a.EndOffset {
			err = newMissingWALError(position)
		}
		if err != nil {
			return nil, 0, err
		}
		decoder.sectionOffsets[part.Timeline] = offset
	}
	return decoder, decoder.GetNeededOffset(), nil
}

// Decoder extracts from consecutive records the WAL that one timeline sees: that
// of each ancestor up to where it was left, and then its own.
//
// It withholds a WAL record until the log has all of it, since a promotion would abandon the part.
// A replica that has read that part waits for the rest, until the new timeline has grown as far.
type Decoder struct {
	// PageBytes is 0 until the start of a segment was decoded.
	walformat.Format
	// history includes the timeline at index. It grows when the log leaves that timeline.
	history walformat.History
	index   int
	// next is the end of the decoded WAL, of which withheld is the last part.
	next     walformat.LSN
	Withheld []byte
	// skippedBytes of WAL follow withheld, from the record at skippedOffset on. mustRewind is true once they are needed.
	skippedBytes  walformat.LSN
	skippedOffset client.Offset
	mustRewind    bool
	// No WAL record before completeEnd is incomplete in the log.
	completeEnd walformat.LSN
	// sectionOffsets has the first record that is needed of each timeline that Seek knew.
	sectionOffsets map[walformat.Timeline]client.Offset
}

// NewDecoder returns a Decoder for the WAL from start on.
func NewDecoder(source walformat.Database, known walformat.History, start walformat.Position) (*Decoder, error) {
	index := known.Find(start.Timeline)
	if index < 0 {
		return nil, fmt.Errorf("requested timeline %d is not in the history of the log's timeline %d", start.Timeline, known.GetTimeline())
	}
	if end := known[index].End; start.LSN > end {
		return nil, fmt.Errorf("requested starting point %s is not in the log's history, which left that timeline at %s", start, end)
	}
	return &Decoder{Format: walformat.Format{Database: source}, history: known, index: index, next: start.LSN}, nil
}

// GetNextLSN returns the LSN of the next byte that Decode returns.
func (d *Decoder) GetNextLSN() walformat.LSN {
	return d.next - d.skippedBytes - walformat.LSN(len(d.Withheld))
}

// TakeRewindOffset returns the offset of an earlier record, if the last call of Decode has made that the next one to pass.
func (d *Decoder) TakeRewindOffset() (offset client.Offset, mustRewind bool) {
	mustRewind, d.mustRewind = d.mustRewind, false
	return d.skippedOffset, mustRewind
}

// IsFinished reports whether all WAL of the timeline was returned.
func (d *Decoder) IsFinished() bool { return d.next >= d.history[d.index].End }

// GetNextTimeline returns where the timeline's successor begins, if it has one yet.
func (d *Decoder) GetNextTimeline() (walformat.Position, bool) {
	end := d.history[d.index].End
	for _, later := range d.history[d.index+1:] {
		if later.Begin == end {
			return walformat.Position{Timeline: later.Timeline, LSN: end}, true
		}
	}
	return walformat.Position{}, false
}

// GetNeededOffset returns an offset before which no record continues the WAL. After
// a point-in-time recovery, days of abandoned WAL may precede it. It requires !IsFinished.
func (d *Decoder) GetNeededOffset() client.Offset {
	return d.sectionOffsets[d.history.FindOwner(d.next).Timeline]
}

// Decode returns the part of record that continues the WAL, which may be empty.
// It requires !IsFinished. The result ends where a walsender's message or a WAL
// record did, so never within a page of a WAL record, as a walreceiver requires.
func (d *Decoder) Decode(record client.Record) ([]byte, error) {
	current, err := ParseChunk(record)
	switch {
	case errors.Is(err, errStrayRecord) || err == nil && !current.Kind.isWAL():
		return nil, nil
	case err != nil:
		return nil, err
	case current.Database != d.Database:
		return nil, fmt.Errorf("%w: the record at offset %d holds the WAL of another database, with system ID %d instead of %d", walformat.ErrMismatch, record.Offset, current.SystemID, d.SystemID)
	case current.Kind == KindSection && current.Timeline > d.history.GetTimeline():
		if err := d.extendHistory(&current); err != nil {
			return nil, err
		} else if d.IsFinished() {
			d.next, d.skippedBytes = d.next-d.skippedBytes, 0
			return d.releaseWAL(nil), nil
		}
	}
	part := d.history.FindOwner(d.next)
	if current.Timeline > part.Timeline || current.Timeline == part.Timeline && current.LSN > d.next {
		return nil, fmt.Errorf("%w: the record at offset %d holds WAL at %s, expected %s", walformat.ErrMismatch, record.Offset, current.Position, walformat.Position{Timeline: part.Timeline, LSN: d.next})
	}
	begin, end := d.next, min(current.GetEnd().LSN, part.End)
	if current.Timeline < part.Timeline || end <= begin {
		return nil, nil // It is before the start, or after the point where its timeline was left.
	}
	wal := current.data[begin-current.LSN : end-current.LSN]
	if d.PageBytes == 0 && begin%d.SegmentBytes == 0 {
		if format, isValid := d.ParseFormat(wal); isValid {
			d.Format = format
		}
	}
	switch isStillIncomplete := len(d.Withheld) > 0 && end > d.completeEnd && d.FindIncompleteRecord(begin, wal) == begin; {
	case isStillIncomplete && len(d.Withheld) < MaxWithheldBytes:
		d.Withheld, d.next, d.skippedOffset = append(d.Withheld, wal...), end, record.Offset+1
	case isStillIncomplete:
		d.skippedBytes, d.next = d.skippedBytes+end-begin, end
	case d.skippedBytes > 0:
		d.completeEnd, d.next, d.skippedBytes, d.mustRewind = begin, begin-d.skippedBytes, 0, true
	default:
		return d.releaseWAL(wal), nil
	}
	return nil, nil
}

// releaseWAL adds wal to the decoded WAL, and returns the part that need not be withheld.
func (d *Decoder) releaseWAL(wal []byte) []byte {
	begin := d.GetNextLSN()
	if d.next += walformat.LSN(len(wal)); len(d.Withheld) > 0 {
		wal = append(d.Withheld, wal...)
	}
	end := d.next
	if d.IsFinished() {
		end = max(begin, d.history[d.index].End)
		wal, d.next = wal[:end-begin], end
	} else if d.PageBytes != 0 && end > d.completeEnd {
		end = d.FindIncompleteRecord(begin, wal)
	}
	if end > begin || len(d.Withheld) == 0 {
		d.Withheld = bytes.Clone(wal[end-begin:])
	} else {
		d.Withheld = wal
	}
	return wal[:end-begin]
}

// extendHistory adopts the history in the first section of a new timeline.
func (d *Decoder) extendHistory(section *Chunk) error {
	extended, err := walformat.ParseHistory(section.Timeline, bytes.Clone(section.data))
	if err != nil {
		return err
	}
	if !extended.DescendsFrom(d.history) {
		return fmt.Errorf("%w: its timeline %d does not descend from timeline %d", walformat.ErrMismatch, section.Timeline, d.history.GetTimeline())
	}
	d.history = extended
	return nil
}
