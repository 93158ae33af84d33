package postgres

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
)

// findHistory returns the history of a timeline up to the log's last, or nil if the log does not know it.
// A timeline that a point-in-time recovery abandoned has its history in its own sections.
func (a *archive) findHistory(ctx context.Context, timeline Timeline) (history, error) {
	known := a.history
	if known.find(timeline) < 0 {
		if known == nil {
			return nil, fmt.Errorf("the history of timeline %d %w", timeline, errReleasedWAL)
		}
		last, err := a.readLastChunk(ctx, timeline)
		if err != nil || last.Timeline != timeline {
			return nil, err
		}
		if last.sectionOffset < a.firstOffset {
			return nil, fmt.Errorf("the history of timeline %d %w", timeline, errReleasedWAL)
		}
		section, err := a.readChunk(ctx, last.sectionOffset)
		if err != nil {
			return nil, err
		}
		return parseHistory(timeline, section.data)
	}
	return known.getAncestry(known.find(timeline)), nil
}

// readLastChunk returns the last chunk of timeline, or else of an earlier one.
func (a *archive) readLastChunk(ctx context.Context, timeline Timeline) (chunk, error) {
	if timeline == a.last.Timeline {
		return a.last, nil
	}
	offset, _, err := a.findSection(ctx, Position{Timeline: timeline + 1})
	if err != nil {
		return chunk{}, err
	} else if offset == a.firstOffset {
		return chunk{}, fmt.Errorf("the WAL of timeline %d %w", timeline, errReleasedWAL)
	}
	return a.readChunk(ctx, offset-1)
}

// findTimelineEnd returns the end of the log's WAL on a timeline, or 0 if it has none.
func (a *archive) findTimelineEnd(ctx context.Context, timeline Timeline) (LSN, error) {
	last, err := a.readLastChunk(ctx, timeline)
	if err != nil || last.Timeline != timeline {
		return 0, err
	}
	return last.getEnd().LSN, nil
}

func (a *archive) getHistoryFile(ctx context.Context, timeline Timeline) ([]byte, error) {
	if timeline > a.last.Timeline {
		return nil, ErrNotFound
	}
	if known, err := a.findHistory(ctx, timeline); known != nil {
		return known[len(known)-1].file, nil
	} else if err != nil && !errors.Is(err, errReleasedWAL) {
		return nil, err
	}
	// PostgreSQL finds the latest timeline by asking for consecutive numbers.
	// One that the database skipped must exist too, or recovery would stay on
	// an old timeline and miss every later commit.
	return []byte("# The database in this log did not pass through this timeline.\n"), nil
}

// findReplayEnd returns how far a recovery that has reached position will read on that timeline. Before a branch of the
// log's last history, it is taken to follow that. The segments before the result never change.
func (a *archive) findReplayEnd(ctx context.Context, position Position) (LSN, error) {
	if index := a.history.find(position.Timeline); index >= 0 && position.LSN < a.history[index].end {
		return min(a.history[index].end, a.last.getEnd().LSN), nil
	} else if position.Timeline > a.last.Timeline {
		return 0, nil
	}
	return a.findTimelineEnd(ctx, position.Timeline)
}

// writeSegment writes the file that the server on start's timeline had, as far as the log has it.
// After a failure, file holds the WAL before the cause.
func (a *archive) writeSegment(ctx context.Context, start Position, skipPartial bool, file *os.File) error {
	if start.Timeline > a.last.Timeline {
		return ErrNotFound
	}
	line, err := a.findHistory(ctx, start.Timeline)
	if err != nil {
		return err
	} else if line == nil {
		return fmt.Errorf("%w: it has no WAL of timeline %d, which is not an ancestor of its timeline %d", ErrMismatch, start.Timeline, a.last.Timeline)
	}
	branch, end := line[len(line)-1].begin, start.LSN+a.segmentBytes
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
	return file.Truncate(int64(a.segmentBytes))
}

// copySegment writes the WAL of the segment at start, as the timeline with the given history sees it.
// It returns the LSN that it reached, which is the end of the segment or of that timeline.
func (a *archive) copySegment(ctx context.Context, line history, start LSN, output io.Writer) (reached LSN, err error) {
	var format walFormat
	var hasFormat bool
	for _, part := range line.listSpans(start, start+a.segmentBytes) {
		// The start of each part is checked before any of it is written.
		checked := &headChecker{output: output, check: func(head []byte) error {
			if part.begin == start {
				format, hasFormat = a.parseFormat(head)
			}
			if !hasFormat || part.begin <= a.recoveryStart {
				return nil
			}
			return a.checkStoredLink(ctx, format, line, part.begin, head)
		}}
		reached, err = a.copySpan(ctx, part, checked)
		if err = errors.Join(err, checked.flush()); err != nil {
			return 0, err
		}
		if reached < part.end {
			return reached, a.checkTimelineEnd(ctx, line, Position{Timeline: part.timeline, LSN: reached})
		}
	}
	return reached, nil
}

// checkTimelineEnd fails unless the timeline with the given history has no WAL from position on.
func (a *archive) checkTimelineEnd(ctx context.Context, line history, position Position) error {
	end, err := a.findTimelineEnd(ctx, position.Timeline)
	if index := a.history.find(position.Timeline); index >= 0 && position.Timeline < a.last.Timeline {
		end = max(end, a.history[index].end)
	}
	if err == nil && (position.Timeline != line.getTimeline() || position.LSN < end) {
		err = newMissingWALError(position)
	}
	return err
}

// checkStoredLink finds the WAL of two servers on one timeline, which 9caaa5da337e could store.
// PostgreSQL would take the seam for the end of the WAL, and open without the later commits.
func (a *archive) checkStoredLink(ctx context.Context, format walFormat, line history, begin LSN, head []byte) error {
	err := a.checkLink(ctx, format, line, begin, head)
	if errors.Is(err, errBrokenLink) {
		return fmt.Errorf("%w: its WAL at %s does not continue its WAL before, so it is from a server that had diverged; "+
			"restore a backup that was taken after that point, or set a recovery target before it", ErrMismatch, Position{Timeline: line.findOwner(begin).timeline, LSN: begin})
	}
	return err
}

// headChecker passes the first linkHeadBytes to check, and everything to output if that succeeds.
type headChecker struct {
	output io.Writer
	check  func(head []byte) error
	head   []byte
}

func (c *headChecker) Write(data []byte) (int, error) {
	if c.check == nil {
		return c.output.Write(data)
	}
	if c.head = append(c.head, data...); len(c.head) >= linkHeadBytes {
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
