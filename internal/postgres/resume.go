package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/client"
)

const adviceToRestore = "stop this server and restore a base backup from the log"

var (
	errFenced        = errors.New("fenced for a promotion")
	errFenceBypassed = errors.New("the server's settings now let its commits return without the log")
	errUnchecked     = errors.New("its settings could not be checked")
)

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
	// limit is where the session must end, because the WAL continues on another timeline or in another file.
	limit LSN
	// hasPrefix is true if the log holds the WAL just before next.
	hasPrefix bool
	// lastTime is the timestamp of the log's last WAL at the start of the session, or that start if the log had none.
	lastTime time.Time
	// fence, if in force, is repeated after each append. A promoted
	// server may send more WAL of the old timeline, which must stay fenced.
	fence fence
	// isCompressing stores WAL as kindCompressedWAL.
	isCompressing bool
	// maxWALBytes, if positive, bounds the WAL of one record. It is split only between pages of pageBytes, as a walsender does.
	maxWALBytes, pageBytes LSN
	// state is the encoded sourceState, storedState that at the log's end, and sectionState that of the last section.
	state, storedState, sectionState string
}

// newCursor returns a cursor for the server's WAL from lsn on, which starts a section at offset.
func newCursor(source *server, lsn LSN, offset client.Offset) cursor {
	owner := source.history.findOwner(lsn)
	created := cursor{database: source.database, next: Position{Timeline: owner.timeline, LSN: lsn}, offset: offset, historyFile: owner.file, limit: owner.end}
	// A walsender would go on to its history file's switch point, which may be later than the timeline's end.
	if lastSegment := source.getSegmentStart(owner.end); lsn < lastSegment {
		created.limit = lastSegment
	}
	return created
}

// planStart returns the cursor for an empty log: the first byte of the oldest
// segment that the slot retains.
func planStart(endOffset client.Offset, source *server) cursor {
	return newCursor(source, source.getSegmentStart(cmp.Or(source.slotStart, source.flushed.LSN)), endOffset)
}

// planResume returns the cursor after the log's last record, or an error if
// the server may not continue the log. last is the log's sourceState.
func (r *receiver) planResume(ctx context.Context, a *archive, source *server, last sourceState) (cursor, error) {
	if err := a.checkDatabase(source); err != nil {
		return cursor{}, err
	}
	shared, err := a.findSharedEnd(ctx, source)
	if err == nil && !r.options.AllowFork {
		err = a.checkAbandonedWAL(ctx, shared, source.pageBytes)
	}
	if err == nil {
		err = source.readSlot(ctx, quoteSlot(r.options.Slot))
	}
	var found evidence
	if err == nil {
		found, err = a.compareWAL(ctx, source, shared)
	}
	if err == nil && (found < evidenceCheckpoint || found < evidenceUnique && source.slotStart > shared.LSN) {
		err = a.checkContinuation(ctx, source, shared)
	}
	if err == nil {
		err = r.checkSuccession(ctx, a, source, last.Host)
	}
	if err == nil {
		err = a.checkIdentity(ctx, r.log, source, shared, found, last)
	}
	if err != nil {
		return cursor{}, err
	}
	return a.continueAt(source, shared), nil
}

// continueAt returns the cursor that appends the server's WAL after shared.
func (a *archive) continueAt(source *server, shared Position) cursor {
	resumed := newCursor(source, shared.LSN, a.endOffset)
	resumed.hasPrefix, resumed.lastTime = true, a.lastTime
	if resumed.next.Timeline == a.last.Timeline {
		resumed.sectionOffset, resumed.isInSection = a.last.sectionOffset, shared.LSN%a.segmentBytes != 0
	}
	if a.fence.timeline != 0 && resumed.next.Timeline < source.flushed.Timeline {
		resumed.fence = fence{timeline: max(a.fence.timeline, resumed.next.Timeline), time: a.fence.time}
	}
	return resumed
}

// checkDatabase refuses a server of another database, or on a fenced timeline.
func (a *archive) checkDatabase(source *server) error {
	if err := a.checkSystemID(source.systemID); err != nil {
		return err
	}
	if a.segmentBytes != source.segmentBytes {
		return fmt.Errorf("%w: its WAL segments have %d bytes, and the server's %d", ErrMismatch, a.segmentBytes, source.segmentBytes)
	}
	if source.flushed.Timeline <= a.fence.timeline {
		return fmt.Errorf("timeline %d is %w, and the server is on timeline %d; connect the receiver to the promoted server, "+
			"or if the promotion was aborted, run `epochlog postgres fence --lift`", a.fence.timeline, errFenced, source.flushed.Timeline)
	}
	return nil
}

// findSharedEnd returns the end of the WAL that the log and the server both have, if their
// history files are right. Every later byte of the server's can be appended in the log's order.
func (a *archive) findSharedEnd(ctx context.Context, source *server) (Position, error) {
	end := a.last.getEnd()
	if source.flushed.Timeline < end.Timeline {
		return Position{}, fmt.Errorf("%w: it ends at %s, from which the server's timeline %d does not descend", ErrMismatch, end, source.flushed.Timeline)
	} else if end.compare(source.flushed) > 0 {
		return Position{}, fmt.Errorf("%w: it ends at %s, and the server's WAL already at %s", errServerBehind, end, source.flushed.LSN)
	}
	for index, ancestor := range slices.Backward(source.history) {
		if ancestor.timeline > end.Timeline {
			continue
		}
		// A history that the log has released is taken to be the server's.
		known, err := a.findHistory(ctx, ancestor.timeline)
		if err != nil && !errors.Is(err, errReleasedWAL) {
			return Position{}, logError{err}
		} else if known != nil && (len(known) != index+1 || !source.history.descendsFrom(known)) {
			return Position{}, fmt.Errorf("%w: its timeline %d began at %s, and the server's timeline %d does not descend from that one, but from another with the same number, "+
				"which began at %s; %s", ErrMismatch, ancestor.timeline, known[len(known)-1].begin, source.flushed.Timeline, ancestor.begin, adviceToRestore)
		}
		if ancestor.timeline == end.Timeline && ancestor.begin < ancestor.end {
			return Position{Timeline: end.Timeline, LSN: min(end.LSN, ancestor.end)}, nil
		} else if ancestor.begin < ancestor.end {
			return Position{Timeline: ancestor.timeline, LSN: ancestor.end}, a.checkBranchPoint(ctx, ancestor)
		}
	}
	return Position{}, fmt.Errorf("%w: it ends at %s, and the server's history starts with timeline %d", ErrMismatch, end, source.history[0].timeline)
}

// checkBranchPoint fails unless the log has all of a timeline that it has left, since it cannot add to one.
func (a *archive) checkBranchPoint(ctx context.Context, ancestor span) error {
	reached, err := a.findTimelineEnd(ctx, ancestor.timeline)
	if errors.Is(err, errReleasedWAL) || err == nil && reached >= ancestor.end {
		return nil
	} else if err != nil {
		return logError{err}
	}
	return fmt.Errorf("%w: it has moved on to timeline %d without the server's WAL before %s on timeline %d; %s",
		ErrMismatch, a.last.Timeline, ancestor.end, ancestor.timeline, adviceToRestore)
}

// checkAbandonedWAL fails if the log has a whole WAL record after shared,
// since it may be a commit that the new timeline would hide from a restore. A
// partial record is normal: it is where every recovery from the log ends.
func (a *archive) checkAbandonedWAL(ctx context.Context, shared Position, pageBytes LSN) error {
	if shared.Timeline == a.last.Timeline {
		if isAbandoned, err := a.hasRecordAfter(ctx, shared.LSN, pageBytes); !isAbandoned && !errors.Is(err, errReleasedWAL) {
			return err
		}
	}
	return fmt.Errorf("%w: it ends at %s, but the server's WAL branches off at %s, and following it would LOSE the transactions that committed "+
		"in between; to keep them, %s; only to discard them, as after point-in-time recovery, pass --allow-fork", ErrMismatch, a.last.getEnd(), shared, adviceToRestore)
}

// advance encodes the records for the part of data within one segment. It
// returns them and the rest of data. The records alias buffer, which it grows.
func (c *cursor) advance(buffer *[]byte, data []byte) (records [][]byte, rest []byte) {
	encoded := chunk{database: c.database, Position: c.next}
	if !c.isInSection {
		c.sectionOffset, c.sectionState = c.offset, c.state
		encoded.kind, encoded.sectionOffset, encoded.data = kindSection, c.sectionOffset, c.historyFile
		records = append(records, encoded.appendTo(nil))
	}
	count := min(LSN(len(data)), c.segmentBytes-c.next.LSN%c.segmentBytes)
	if c.maxWALBytes > 0 && count > c.maxWALBytes {
		count = c.maxWALBytes - (c.next.LSN+c.maxWALBytes)%c.pageBytes
	}
	encoded.kind, encoded.sectionOffset, encoded.data = kindWAL, c.sectionOffset, data[:count]
	if c.isCompressing {
		*buffer = encoded.appendCompressedTo((*buffer)[:0])
	} else {
		*buffer = encoded.appendTo((*buffer)[:0])
	}
	records = append(records, *buffer)
	if c.state != "" && (!c.isInSection || c.state != c.sectionState) {
		records = append(records, c.encodeState())
	}
	if c.storedState, c.hasPrefix = c.state, true; c.fence.timeline != 0 {
		records = append(records, c.encodeFence(c.fence))
	}
	c.next, c.offset = encoded.getEnd(), c.offset+client.Offset(len(records))
	c.isInSection = c.next.LSN%c.segmentBytes != 0
	return records, data[count:]
}
