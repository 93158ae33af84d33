package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/client"
)

// maxWithheldBytes bounds the memory of a Decoder. Only a logical message or a huge commit is a larger WAL record,
// whose rest is read twice: first to find its end, and then to return it.
const maxWithheldBytes = 32 << 20

// Snapshot describes the saved WAL that one node holds at one moment. It needs
// no primary, so its end may be behind the log's.
type Snapshot struct{ archive *archive }

// OpenSnapshot reads both ends of a node's log. timeout bounds each wait for the node.
func OpenSnapshot(ctx context.Context, logClient *client.Client, node string, timeout time.Duration) (*Snapshot, error) {
	a, err := openArchive(ctx, logClient, Source{Node: node, AllowStale: true, Timeout: timeout})
	if err != nil {
		return nil, err
	}
	return &Snapshot{archive: a}, nil
}

// GetSystemID returns the ID of the database that wrote the WAL.
func (s *Snapshot) GetSystemID() SystemID { return s.archive.systemID }

// GetSegmentBytes returns that database's wal_segment_size.
func (s *Snapshot) GetSegmentBytes() LSN { return s.archive.segmentBytes }

// GetEnd returns the position after the last byte of WAL.
func (s *Snapshot) GetEnd() Position { return s.archive.last.getEnd() }

// GetHistoryFile returns the history file of a timeline from 2 up to the newest.
func (s *Snapshot) GetHistoryFile(ctx context.Context, timeline Timeline) ([]byte, error) {
	if timeline <= 1 || timeline > s.GetEnd().Timeline {
		return nil, fmt.Errorf("timeline %d has no history file; the newest timeline is %d", timeline, s.GetEnd().Timeline)
	}
	return s.archive.getHistoryFile(ctx, timeline)
}

// Seek returns a Decoder of the WAL from start to the end of its timeline, and
// the offset of the first record to pass to it.
func (s *Snapshot) Seek(ctx context.Context, start Position) (*Decoder, client.Offset, error) {
	a := s.archive
	decoder, err := newDecoder(a.database, a.history, start)
	if err != nil || decoder.IsFinished() {
		return decoder, 0, err
	}
	if end := s.GetEnd(); start.LSN > end.LSN {
		return nil, 0, fmt.Errorf("requested starting point %s is ahead of the saved WAL, which ends at %s", start.LSN, end)
	}
	decoder.sectionOffsets = map[Timeline]client.Offset{}
	for _, part := range a.history.listSpans(start.LSN, decoder.history[decoder.index].end) {
		position := Position{Timeline: part.timeline, LSN: part.begin}
		offset, isFound, err := a.findSection(ctx, position)
		if err == nil && !isFound && offset < a.endOffset {
			err = newMissingWALError(position)
		}
		if err != nil {
			return nil, 0, err
		}
		decoder.sectionOffsets[part.timeline] = offset
	}
	return decoder, decoder.GetNeededOffset(), nil
}

// Decoder extracts from consecutive records the WAL that one timeline sees: that
// of each ancestor up to where it was left, and then its own.
//
// It withholds a WAL record until the log has all of it, since a promotion would abandon the part.
// A replica that has read that part waits for the rest, until the new timeline has grown as far.
type Decoder struct {
	// pageBytes is 0 until the start of a segment was decoded.
	walFormat
	// history includes the timeline at index. It grows when the log leaves that timeline.
	history history
	index   int
	// next is the end of the decoded WAL, of which withheld is the last part.
	next     LSN
	withheld []byte
	// skippedBytes of WAL follow withheld, from the record at skippedOffset on. mustRewind is true once they are needed.
	skippedBytes  LSN
	skippedOffset client.Offset
	mustRewind    bool
	// No WAL record before completeEnd is incomplete in the log.
	completeEnd LSN
	// sectionOffsets has the first record that is needed of each timeline that Seek knew.
	sectionOffsets map[Timeline]client.Offset
}

func newDecoder(source database, known history, start Position) (*Decoder, error) {
	index := known.find(start.Timeline)
	if index < 0 {
		return nil, fmt.Errorf("requested timeline %d is not in the history of the log's timeline %d", start.Timeline, known.getTimeline())
	}
	if end := known[index].end; start.LSN > end {
		return nil, fmt.Errorf("requested starting point %s is not in the log's history, which left that timeline at %s", start, end)
	}
	return &Decoder{walFormat: walFormat{database: source}, history: known, index: index, next: start.LSN}, nil
}

// GetNextLSN returns the LSN of the next byte that Decode returns.
func (d *Decoder) GetNextLSN() LSN { return d.next - d.skippedBytes - LSN(len(d.withheld)) }

// TakeRewindOffset returns the offset of an earlier record, if the last call of Decode has made that the next one to pass.
func (d *Decoder) TakeRewindOffset() (offset client.Offset, mustRewind bool) {
	mustRewind, d.mustRewind = d.mustRewind, false
	return d.skippedOffset, mustRewind
}

// IsFinished reports whether all WAL of the timeline was returned.
func (d *Decoder) IsFinished() bool { return d.next >= d.history[d.index].end }

// GetNextTimeline returns where the timeline's successor begins, if it has one yet.
func (d *Decoder) GetNextTimeline() (Position, bool) {
	end := d.history[d.index].end
	for _, later := range d.history[d.index+1:] {
		if later.begin == end {
			return Position{Timeline: later.timeline, LSN: end}, true
		}
	}
	return Position{}, false
}

// GetNeededOffset returns an offset before which no record continues the WAL. After
// a point-in-time recovery, days of abandoned WAL may precede it. It requires !IsFinished.
func (d *Decoder) GetNeededOffset() client.Offset {
	return d.sectionOffsets[d.history.findOwner(d.next).timeline]
}

// Decode returns the part of record that continues the WAL, which may be empty.
// It requires !IsFinished. The result ends where a walsender's message or a WAL
// record did, so never within a page of a WAL record, as a walreceiver requires.
func (d *Decoder) Decode(record client.Record) ([]byte, error) {
	current, err := parseChunk(record)
	switch {
	case errors.Is(err, errStrayRecord) || err == nil && !current.kind.isWAL():
		return nil, nil
	case err != nil:
		return nil, err
	case current.database != d.database:
		return nil, fmt.Errorf("%w: the record at offset %d holds the WAL of another database, with system ID %d instead of %d", ErrMismatch, record.Offset, current.systemID, d.systemID)
	case current.kind == kindSection && current.Timeline > d.history.getTimeline():
		if err := d.extendHistory(&current); err != nil {
			return nil, err
		} else if d.IsFinished() {
			d.next, d.skippedBytes = d.next-d.skippedBytes, 0
			return d.releaseWAL(nil), nil
		}
	}
	part := d.history.findOwner(d.next)
	if current.Timeline > part.timeline || current.Timeline == part.timeline && current.LSN > d.next {
		return nil, fmt.Errorf("%w: the record at offset %d holds WAL at %s, expected %s", ErrMismatch, record.Offset, current.Position, Position{Timeline: part.timeline, LSN: d.next})
	}
	begin, end := d.next, min(current.getEnd().LSN, part.end)
	if current.Timeline < part.timeline || end <= begin {
		return nil, nil // It is before the start, or after the point where its timeline was left.
	}
	wal := current.data[begin-current.LSN : end-current.LSN]
	if d.pageBytes == 0 && begin%d.segmentBytes == 0 {
		if format, isValid := d.parseFormat(wal); isValid {
			d.walFormat = format
		}
	}
	switch isStillIncomplete := len(d.withheld) > 0 && end > d.completeEnd && d.findIncompleteRecord(begin, wal) == begin; {
	case isStillIncomplete && len(d.withheld) < maxWithheldBytes:
		d.withheld, d.next, d.skippedOffset = append(d.withheld, wal...), end, record.Offset+1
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
	if d.next += LSN(len(wal)); len(d.withheld) > 0 {
		wal = append(d.withheld, wal...)
	}
	end := d.next
	if d.IsFinished() {
		end = max(begin, d.history[d.index].end)
		wal, d.next = wal[:end-begin], end
	} else if d.pageBytes != 0 && end > d.completeEnd {
		end = d.findIncompleteRecord(begin, wal)
	}
	if end > begin || len(d.withheld) == 0 {
		d.withheld = bytes.Clone(wal[end-begin:])
	} else {
		d.withheld = wal
	}
	return wal[:end-begin]
}

// extendHistory adopts the history in the first section of a new timeline.
func (d *Decoder) extendHistory(section *chunk) error {
	extended, err := parseHistory(section.Timeline, bytes.Clone(section.data))
	if err != nil {
		return err
	}
	if !extended.descendsFrom(d.history) {
		return fmt.Errorf("%w: its timeline %d does not descend from timeline %d", ErrMismatch, section.Timeline, d.history.getTimeline())
	}
	d.history = extended
	return nil
}
