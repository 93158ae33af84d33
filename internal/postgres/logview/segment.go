package logview

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// ErrNotFound means that a file is beyond the end of the WAL. After any error
// of Restore but this one and ErrRetryLater, the recovery must abort.
var ErrNotFound = errors.New("beyond the end of the WAL in the log")

// FindHistory returns the history of a timeline up to the log's last, or nil if the log does not know it.
// A timeline that a point-in-time recovery abandoned has its history in its own sections.
func (a *View) FindHistory(ctx context.Context, timeline walformat.Timeline) (walformat.History, error) {
	known := a.History
	if known.Find(timeline) < 0 {
		if known == nil {
			return nil, fmt.Errorf("the history of timeline %d %w", timeline, ErrReleasedWAL)
		}
		last, err := a.readLastChunk(ctx, timeline)
		if last.Timeline != timeline || err != nil && FindGapEnd(err) == 0 { // Any of its sections has the history.
			return nil, err
		}
		if err := a.includeOffset(ctx, last.SectionOffset); errors.Is(err, client.ErrReleased) {
			return nil, fmt.Errorf("the history of timeline %d %w", timeline, ErrReleasedWAL)
		} else if err != nil {
			return nil, err
		}
		section, err := a.readChunk(ctx, last.SectionOffset)
		if err != nil {
			return nil, err
		}
		return walformat.ParseHistory(timeline, section.data)
	}
	return known.GetAncestry(known.Find(timeline)), nil
}

// readLastChunk returns the last chunk of timeline, or else of an earlier one.
// If that may be in a gap, it fails, and returns the last chunk before the gap.
func (a *View) readLastChunk(ctx context.Context, timeline walformat.Timeline) (Chunk, error) {
	if timeline == a.Last.Timeline {
		return a.Last, nil
	}
	offset, _, err := a.FindSection(ctx, walformat.Position{Timeline: timeline + 1})
	if FindGapEnd(err) != 0 && offset > a.FirstOffset {
		last, readErr := a.readChunk(ctx, offset-1)
		return last, cmp.Or(readErr, err)
	}
	if err != nil {
		return Chunk{}, err
	} else if offset == a.FirstOffset {
		return Chunk{}, fmt.Errorf("the WAL of timeline %d %w", timeline, ErrReleasedWAL)
	}
	return a.readChunk(ctx, offset-1)
}

// FindTimelineEnd returns the end of the log's WAL on a timeline, or 0 if it has none.
func (a *View) FindTimelineEnd(ctx context.Context, timeline walformat.Timeline) (walformat.LSN, error) {
	last, err := a.readLastChunk(ctx, timeline)
	if err != nil || last.Timeline != timeline {
		return 0, err
	}
	return last.GetEnd().LSN, nil
}

// GetHistoryFile returns the content of the history file of timeline.
func (a *View) GetHistoryFile(ctx context.Context, timeline walformat.Timeline) ([]byte, error) {
	if timeline > a.Last.Timeline {
		return nil, ErrNotFound
	}
	if known, err := a.FindHistory(ctx, timeline); known != nil {
		return known[len(known)-1].File, nil
	} else if err != nil && !errors.Is(err, ErrReleasedWAL) {
		return nil, err
	}
	// PostgreSQL finds the latest timeline by asking for consecutive numbers.
	// One that the database skipped must exist too, or recovery would stay on
	// an old timeline and miss every later commit.
	return []byte("# The database in this log did not pass through this timeline.\n"), nil
}

// FindReplayEnd returns how far a recovery that has reached position will read on that timeline. Before a branch of the
// log's last history, it is taken to follow that. The segments before the result never change.
func (a *View) FindReplayEnd(ctx context.Context, position walformat.Position) (walformat.LSN, error) {
	if index := a.History.Find(position.Timeline); index >= 0 && position.LSN < a.History[index].End {
		return min(a.History[index].End, a.Last.GetEnd().LSN), nil
	} else if position.Timeline > a.Last.Timeline {
		return 0, nil
	}
	return a.FindTimelineEnd(ctx, position.Timeline)
}

// WriteSegment writes the file that the server on start's timeline had, as far as the log has it.
// After a failure, file holds the WAL before the cause.
func (a *View) WriteSegment(ctx context.Context, start walformat.Position, skipPartial bool, file *os.File) error {
	if start.Timeline > a.Last.Timeline {
		return ErrNotFound
	}
	line, err := a.FindHistory(ctx, start.Timeline)
	if err != nil {
		return err
	} else if line == nil {
		return fmt.Errorf("%w: it has no WAL of timeline %d, which is not an ancestor of its timeline %d", walformat.ErrMismatch, start.Timeline, a.Last.Timeline)
	}
	branch, end := line[len(line)-1].Begin, start.LSN+a.SegmentBytes
	if branch >= end {
		return ErrNotFound
	}
	output := bufio.NewWriterSize(file, 256<<10)
	reached, err := a.copySegment(ctx, line, start.LSN, output)
	switch err = errors.Join(err, output.Flush()); {
	case err != nil:
		return err
	case reached == start.LSN && start.LSN == branch:
		// PostgreSQL would take the parent's file instead, and replay what this timeline abandoned.
		return newMissingWALError(start)
	case reached == start.LSN || skipPartial && reached < end:
		return ErrNotFound
	}
	return file.Truncate(int64(a.SegmentBytes))
}

// copySegment writes the WAL of the segment at start, as the timeline with the given history sees it.
// It returns the LSN that it reached, which is the end of the segment or of that timeline.
func (a *View) copySegment(ctx context.Context, line walformat.History, start walformat.LSN, output io.Writer) (reached walformat.LSN, err error) {
	var format walformat.Format
	var hasFormat bool
	for _, part := range line.ListSpans(start, start+a.SegmentBytes) {
		// The start of each part is checked before any of it is written.
		checked := &headChecker{output: output, check: func(head []byte) error {
			if part.Begin == start {
				format, hasFormat = a.ParseFormat(head)
			}
			if !hasFormat || part.Begin <= a.RecoveryStart {
				return nil
			}
			return a.checkStoredLink(ctx, format, line, part.Begin, head)
		}}
		reached, err = a.CopySpan(ctx, part, checked)
		if err = errors.Join(err, checked.flush()); err != nil {
			return 0, err
		}
		if reached < part.End {
			return reached, a.checkTimelineEnd(ctx, line, walformat.Position{Timeline: part.Timeline, LSN: reached})
		}
	}
	return reached, nil
}

// checkTimelineEnd fails unless the timeline with the given history has no WAL from position on.
func (a *View) checkTimelineEnd(ctx context.Context, line walformat.History, position walformat.Position) error {
	end, err := a.FindTimelineEnd(ctx, position.Timeline)
	if index := a.History.Find(position.Timeline); index >= 0 && position.Timeline < a.Last.Timeline {
		end = max(end, a.History[index].End)
	}
	if err == nil && (position.Timeline != line.GetTimeline() || position.LSN < end) {
		err = newMissingWALError(position)
	}
	return err
}

// checkStoredLink finds the WAL of two servers on one timeline, which 9caaa5da337e could store.
// PostgreSQL would take the seam for the end of the WAL, and open without the later commits.
func (a *View) checkStoredLink(ctx context.Context, format walformat.Format, line walformat.History, begin walformat.LSN, head []byte) error {
	err := a.CheckLink(ctx, format, line, begin, head)
	if errors.Is(err, ErrBrokenLink) {
		return fmt.Errorf("%w: its WAL at %s does not continue its WAL before, so it is from a server that had diverged; "+
			"restore a backup that was taken after that point, or set a recovery target before it", walformat.ErrMismatch, walformat.Position{Timeline: line.FindOwner(begin).Timeline, LSN: begin})
	}
	return err
}

// headChecker passes the first LinkHeadBytes to check, and everything to output if that succeeds.
type headChecker struct {
	output io.Writer
	check  func(head []byte) error
	head   []byte
}

func (c *headChecker) Write(data []byte) (int, error) {
	if c.check == nil {
		return c.output.Write(data)
	}
	if c.head = append(c.head, data...); len(c.head) >= LinkHeadBytes {
		return len(data), c.flush()
	}
	return len(data), nil
}

func (c *headChecker) flush() error {
	check := c.check
	if c.check = nil; check == nil {
		return nil
	}
	if err := check(c.head); err != nil {
		return err
	}
	_, err := c.output.Write(c.head)
	return err
}
