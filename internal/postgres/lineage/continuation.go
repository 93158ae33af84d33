package lineage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

var errServerBehind = fmt.Errorf("%w: the log is ahead of the server", walformat.ErrMismatch)

var (
	// ErrFenced marks a server whose timeline a fence has ended.
	ErrFenced = errors.New("fenced for a promotion")
)

// NewCursor returns a cursor for the server's WAL from lsn on, which starts a section at offset.
func NewCursor(source *pgserver.Server, lsn walformat.LSN, offset client.Offset) logview.Cursor {
	owner := source.History.FindOwner(lsn)
	created := logview.Cursor{Database: source.Database, Next: walformat.Position{Timeline: owner.Timeline, LSN: lsn}, Offset: offset, HistoryFile: owner.File, Limit: owner.End}
	// A walsender would go on to its history file's switch point, which may be later than the timeline's end.
	if lastSegment := source.GetSegmentStart(owner.End); lsn < lastSegment {
		created.Limit = lastSegment
	}
	return created
}

// ContinueAt returns the cursor that appends the server's WAL after shared.
func ContinueAt(a *logview.View, source *pgserver.Server, shared walformat.Position) logview.Cursor {
	resumed := NewCursor(source, shared.LSN, a.EndOffset)
	resumed.HasPrefix, resumed.StartAfter = true, a.EndCursor
	if resumed.Next.Timeline == a.Last.Timeline {
		resumed.SectionOffset, resumed.IsInSection = a.Last.SectionOffset, shared.LSN%a.SegmentBytes != 0
	}
	if a.Fence.Timeline != 0 && resumed.Next.Timeline < source.Flushed.Timeline {
		resumed.Fence = logview.Fence{Timeline: max(a.Fence.Timeline, resumed.Next.Timeline), Time: a.Fence.Time}
	}
	return resumed
}

// CheckDatabase refuses a server of another database, or on a fenced timeline.
func CheckDatabase(a *logview.View, source *pgserver.Server) error {
	if err := a.CheckSystemID(source.SystemID); err != nil {
		return err
	}
	if a.SegmentBytes != source.SegmentBytes {
		return fmt.Errorf("%w: its WAL segments have %d bytes, and the server's %d", walformat.ErrMismatch, a.SegmentBytes, source.SegmentBytes)
	}
	if source.Flushed.Timeline <= a.Fence.Timeline {
		return fmt.Errorf("timeline %d is %w, and the server is on timeline %d; connect the receiver to the promoted server, "+
			"or if the promotion was aborted, run `epochlog postgres fence --lift`", a.Fence.Timeline, ErrFenced, source.Flushed.Timeline)
	}
	return nil
}

// FindSharedEnd returns the end of the WAL that the log and the server both have, if their
// history files are right. Every later byte of the server's can be appended in the log's order.
func FindSharedEnd(ctx context.Context, a *logview.View, source *pgserver.Server) (walformat.Position, error) {
	end := a.Last.GetEnd()
	if source.Flushed.Timeline < end.Timeline {
		return walformat.Position{}, fmt.Errorf("%w: it ends at %s, from which the server's timeline %d does not descend", walformat.ErrMismatch, end, source.Flushed.Timeline)
	} else if end.Compare(source.Flushed) > 0 {
		return walformat.Position{}, fmt.Errorf("%w: it ends at %s, and the server's WAL already at %s", errServerBehind, end, source.Flushed.LSN)
	}
	for index, ancestor := range slices.Backward(source.History) {
		if ancestor.Timeline > end.Timeline {
			continue
		}
		// A history that the log has released is taken to be the server's.
		known, err := a.FindHistory(ctx, ancestor.Timeline)
		if err != nil && !errors.Is(err, logview.ErrReleasedWAL) {
			return walformat.Position{}, logview.LogError{Err: err}
		} else if known != nil && (len(known) != index+1 || !source.History.DescendsFrom(known)) {
			return walformat.Position{}, fmt.Errorf("%w: its timeline %d began at %s, and the server's timeline %d does not descend from that one, but from another with the same number, "+
				"which began at %s; %s", walformat.ErrMismatch, ancestor.Timeline, known[len(known)-1].Begin, source.Flushed.Timeline, ancestor.Begin, adviceToRestore)
		}
		if ancestor.Timeline == end.Timeline && ancestor.Begin < ancestor.End {
			return walformat.Position{Timeline: end.Timeline, LSN: min(end.LSN, ancestor.End)}, nil
		} else if ancestor.Begin < ancestor.End {
			return walformat.Position{Timeline: ancestor.Timeline, LSN: ancestor.End}, checkBranchPoint(ctx, a, ancestor)
		}
	}
	return walformat.Position{}, fmt.Errorf("%w: it ends at %s, and the server's history starts with timeline %d", walformat.ErrMismatch, end, source.History[0].Timeline)
}

// checkBranchPoint fails unless the log has all of a timeline that it has left, since it cannot add to one.
func checkBranchPoint(ctx context.Context, a *logview.View, ancestor walformat.Span) error {
	reached, err := a.FindTimelineEnd(ctx, ancestor.Timeline)
	if errors.Is(err, logview.ErrReleasedWAL) || err == nil && reached >= ancestor.End {
		return nil
	} else if err != nil {
		return logview.LogError{Err: err}
	}
	return fmt.Errorf("%w: it has moved on to timeline %d without the server's WAL before %s on timeline %d; %s",
		walformat.ErrMismatch, a.Last.Timeline, ancestor.End, ancestor.Timeline, adviceToRestore)
}

// CheckAbandonedWAL fails if the log has a whole WAL record after shared,
// since it may be a commit that the new timeline would hide from a restore. A
// partial record is normal: it is where every recovery from the log ends.
func CheckAbandonedWAL(ctx context.Context, a *logview.View, shared walformat.Position, pageBytes walformat.LSN) error {
	if shared.Timeline == a.Last.Timeline {
		if isAbandoned, err := a.HasRecordAfter(ctx, shared.LSN, pageBytes); !isAbandoned && !errors.Is(err, logview.ErrReleasedWAL) {
			return err
		}
	}
	return fmt.Errorf("%w: it ends at %s, but the server's WAL branches off at %s, and following it would LOSE the transactions that committed "+
		"in between; to keep them, %s; only to discard them, as after point-in-time recovery, pass --allow-fork to "+
		"`epochlog postgres receive`, and let that run until it streams", walformat.ErrMismatch, a.Last.GetEnd(), shared, adviceToRestore)
}
