package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/epochlog/epochlog/client"
)

var errFenced = errors.New("fenced for a promotion")

// cursor is the point at which WAL continues the log.
type cursor struct {
	database
	// next is the position of the next byte to append, and offset that of the
	// next record.
	next   Position
	offset client.Offset
	// sectionOffset is the start of the section that next continues, if
	// isInSection is true.
	sectionOffset client.Offset
	isInSection   bool
	historyFile   []byte
	// overlap is the log's last WAL, which the server must send again. That
	// exposes a copy of the database that diverged without a new timeline.
	overlap []byte
	// hasPrefix is true if the log holds the WAL just before next.
	hasPrefix bool
	// fencedTimeline, if not 0, is repeated as a fence after each append. A promoted
	// server may send more WAL of the old timeline, which must stay fenced.
	fencedTimeline Timeline
}

// planStart returns the cursor for an empty log: the first byte of the oldest
// segment that the slot retains.
func planStart(endOffset client.Offset, source *server) cursor {
	lsn := source.getSegmentStart(source.slotStart)
	part := source.history.listSpans(len(source.history)-1, lsn, lsn+1)[0]
	return cursor{database: source.database, next: Position{Timeline: part.timeline, LSN: lsn}, offset: endOffset, historyFile: part.file}
}

// planResume returns the cursor after the log's last record, or an error if
// the server's WAL does not continue it.
func planResume(ctx context.Context, a *archive, source *server, allowFork bool) (cursor, error) {
	end := a.last.getEnd()
	if a.segmentBytes != source.segmentBytes {
		return cursor{}, fmt.Errorf("%w: its WAL segments have %d bytes, and the server's %d", ErrMismatch, a.segmentBytes, source.segmentBytes)
	}
	if source.flushed.Timeline <= a.fencedTimeline {
		return cursor{}, fmt.Errorf("timeline %d is %w, and the server is on timeline %d; connect the receiver to the promoted server, "+
			"or if the promotion was aborted, run `epochlog postgres fence --lift`", a.fencedTimeline, errFenced, source.flushed.Timeline)
	}
	// A log that has released its history is taken to share the server's.
	index := source.history.find(end.Timeline)
	if index < 0 || !source.history.descendsFrom(a.history) {
		return cursor{}, fmt.Errorf("%w: it ends at %s, from which the server's timeline %d does not descend", ErrMismatch, end, source.flushed.Timeline)
	}
	if end.compare(source.flushed) > 0 {
		return cursor{}, fmt.Errorf("%w: it ends at %s, and the server's WAL already at %s", errServerBehind, end, source.flushed.LSN)
	}
	resumed := cursor{database: a.database, next: end, offset: a.endOffset, hasPrefix: true}
	if branchLSN := source.history[index].end; end.LSN >= branchLSN {
		if !allowFork {
			if err := a.checkAbandonedWAL(ctx, branchLSN, source.pageBytes); err != nil {
				return cursor{}, err
			}
		}
		// Timelines that ended where they began have no WAL to stream.
		for index++; source.history[index].end <= source.history[index].begin; {
			index++
		}
		resumed.next = Position{Timeline: source.history[index].timeline, LSN: source.history[index].begin}
		if resumed.next.LSN != branchLSN {
			return cursor{}, fmt.Errorf("%w: the server's timeline %d begins before its parent, at %s", ErrMismatch, resumed.next.Timeline, resumed.next.LSN)
		}
	} else {
		resumed.sectionOffset, resumed.isInSection = a.last.sectionOffset, end.LSN%a.segmentBytes != 0
		// The server may have removed a whole segment that the slot has passed.
		if resumed.isInSection || source.slotStart < end.LSN {
			resumed.overlap = a.last.data
		}
	}
	resumed.historyFile = source.history[index].file
	if resumed.next.Timeline <= a.fencedTimeline {
		resumed.fencedTimeline = a.fencedTimeline
	}
	return resumed, nil
}

// checkAbandonedWAL fails if the log has a whole WAL record after branchLSN,
// since it may be a commit that the new timeline would hide from a restore. A
// partial record is normal: it is where every recovery from the log ends.
func (a *archive) checkAbandonedWAL(ctx context.Context, branchLSN, pageBytes LSN) error {
	if isAbandoned, err := a.hasRecordAfter(ctx, branchLSN, pageBytes); err != nil || !isAbandoned {
		return err
	}
	end := a.last.getEnd()
	return fmt.Errorf("%w: it ends at %s, but the server left that timeline at %s, and following it would LOSE the transactions that committed "+
		"in those %d bytes of WAL; to keep them, stop this server and restore a base backup from the log; "+
		"only to discard them, as after point-in-time recovery, pass --allow-fork", ErrMismatch, end, branchLSN, end.LSN-branchLSN)
}

// getStreamStart returns the LSN from which the server must send.
func (c *cursor) getStreamStart() LSN { return c.next.LSN - LSN(len(c.overlap)) }

// skipOverlap checks that data, which the server sent for lsn, is what follows,
// and returns the part that the log lacks.
func (c *cursor) skipOverlap(lsn LSN, data []byte) ([]byte, error) {
	if expected := c.getStreamStart(); lsn != expected {
		return nil, fmt.Errorf("%w: the server sent WAL at %s, expected %s", ErrMismatch, lsn, expected)
	}
	count := min(len(data), len(c.overlap))
	if !bytes.Equal(data[:count], c.overlap[:count]) {
		return nil, fmt.Errorf("%w: the server's WAL before %s differs, so the server is a copy that diverged", ErrMismatch, c.next)
	}
	c.overlap = c.overlap[count:]
	return data[count:], nil
}

// advance encodes the records for the part of data within one segment. It
// returns them and the rest of data. The records alias buffer, which it grows.
func (c *cursor) advance(buffer *[]byte, data []byte) (records [][]byte, rest []byte) {
	encoded := chunk{database: c.database, Position: c.next}
	if !c.isInSection {
		c.sectionOffset = c.offset
		encoded.kind, encoded.sectionOffset, encoded.data = kindSection, c.sectionOffset, c.historyFile
		records = append(records, encoded.appendTo(nil))
	}
	count := min(LSN(len(data)), c.segmentBytes-c.next.LSN%c.segmentBytes)
	encoded.kind, encoded.sectionOffset, encoded.data = kindWAL, c.sectionOffset, data[:count]
	*buffer = encoded.appendTo((*buffer)[:0])
	records = append(records, *buffer)
	if c.fencedTimeline != 0 {
		records = append(records, c.encodeMarker(kindFence, c.fencedTimeline))
	}
	c.next, c.offset = encoded.getEnd(), c.offset+client.Offset(len(records))
	c.isInSection = c.next.LSN%c.segmentBytes != 0
	return records, data[count:]
}
