package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/epochlog/epochlog/client"
)

var (
	errEmptyLog       = errors.New("the log holds no WAL")
	errNoWholeSection = errors.New("the start of even the last WAL segment was released")
	errMissingWAL     = errors.New("WAL is missing")
	errReleasedWAL    = errors.New("was released or never received")
)

// Source selects the nodes from which WAL is read.
type Source struct {
	// Node or Site, if set, restricts the nodes.
	Node, Site string
	// AllowStale takes Node's word for where the log ends. Otherwise the primary
	// must confirm the end, so that a lagging standby cannot hide commits.
	AllowStale bool
	// Timeout, if positive, bounds each wait for the cluster.
	Timeout time.Duration
}

// archive is the WAL in the log at one moment.
type archive struct {
	database
	log    logReader
	source Source
	// first is the chunk at firstOffset, and last is the last one before endOffset.
	first, last            chunk
	firstOffset, endOffset client.Offset
	fence                  fence
	// lastTime is the timestamp of last's record, on the clock of the primary that appended it.
	lastTime time.Time
	// lastOffset is the offset of that record.
	lastOffset client.Offset
	// tailState is the data of the last kindSourceState after last, or empty.
	tailState string
	// isSuffix is true if the archive omits records that the log's primary would have to fetch from another node.
	isSuffix bool
	// history is that of the last chunk's timeline. The log may also hold timelines that it abandoned.
	history history
	// recoveryStart is the LSN before which the reader, if it is a recovery, replays nothing.
	recoveryStart LSN
	// isCutOff is true if the log goes on after a gap or a start-over, so that this end is no end of a recovery.
	isCutOff bool
	probes   *probeCache
	// sourceEnd is the saved offset of the source when the archive was opened. onLag, if set, is called for each later record that it supplies.
	sourceEnd client.Offset
	onLag     func()
}

// openArchive reads both ends of the log. With errEmptyLog, it also returns an
// archive whose endOffset is set, and with errNoWholeSection one that lacks only
// its history.
func openArchive(ctx context.Context, logClient *client.Client, source Source) (*archive, error) {
	return openArchiveOf(ctx, remoteLog{logClient}, source)
}

// openArchiveOf is openArchive for any way to reach the log.
func openArchiveOf(ctx context.Context, log logReader, source Source) (*archive, error) {
	a := &archive{log: log, source: source, probes: &probeCache{}}
	if err := a.findBounds(ctx); err != nil {
		return a, err
	}
	return a.readEnd(ctx)
}

// openSuffix is openArchiveOf for the records that the log's primary stores itself, if they include WAL.
// A primary that still copies its history may reach no holder of the others, and commits must not wait for one.
func openSuffix(ctx context.Context, log logReader, bounds client.Bounds, firstStoredOffset client.Offset) (_ *archive, err error) {
	if firstStoredOffset > bounds.FirstOffset {
		a := &archive{log: log, probes: &probeCache{}, endOffset: bounds.SavedOffset, isSuffix: true}
		if a.first, a.firstOffset, err = a.readNextChunk(ctx, firstStoredOffset); err == nil {
			return a.readEnd(ctx)
		} else if !errors.Is(err, errEmptyLog) {
			return nil, err
		}
	}
	return openArchiveOf(ctx, log, Source{})
}

// readEnd completes an archive whose bounds are set, with the results of openArchive.
func (a *archive) readEnd(ctx context.Context) (*archive, error) {
	end, err := a.readBackward(ctx, a.endOffset)
	if err != nil {
		return a, err
	}
	a.last, a.lastTime, a.lastOffset = end.last, end.lastTime, end.lastOffset
	if a.fence, a.tailState = end.fence, end.state; a.fence.timeline < a.last.Timeline {
		a.fence = fence{} // The receiver moved to a later timeline before the fence was saved.
	}
	for a.database = a.last.database; a.last.sectionOffset < a.firstOffset && (!a.isSuffix || a.last.Timeline > 1); {
		if a.isSuffix {
			return a, errNoWholeSection
		} else if err := a.extendStart(ctx); errors.Is(err, client.ErrReleased) {
			return a, errNoWholeSection
		} else if err != nil {
			return nil, err
		}
	}
	var section chunk
	if a.last.Timeline > 1 { // Timeline 1 has no history.
		if section, err = a.readChunk(ctx, a.last.sectionOffset); err != nil {
			return nil, err
		}
	}
	a.history, err = parseHistory(a.last.Timeline, section.data)
	return a, err
}

func (a *archive) findBounds(ctx context.Context) error {
	var bounds client.Bounds
	var err error
	if !a.source.AllowStale {
		if bounds, err = a.getBounds(ctx); err != nil {
			return fmt.Errorf("ask the primary where the log ends: %w", err)
		}
		if a.firstOffset, a.endOffset = bounds.FirstOffset, bounds.SavedOffset; bounds.FirstOffset >= bounds.SavedOffset {
			return errEmptyLog
		}
	}
	// The node, not the primary, knows the first offset: it may keep more.
	reader := a.newReader(nil, 1)
	defer reader.Close()
	record, err := reader.Next(ctx)
	if errors.Is(err, io.EOF) {
		return errEmptyLog
	} else if a.sourceEnd = reader.GetSavedOffset(); a.source.AllowStale {
		a.endOffset = a.sourceEnd
	}
	if err != nil {
		return a.findFirstChunk(ctx, record, err)
	}
	// A log of other records is refused at once, instead of being searched for WAL.
	if _, err := parseChunk(record); err != nil && !a.source.AllowStale && record.Offset >= bounds.FirstOffset {
		return err
	}
	return a.findFirstChunk(ctx, record, nil)
}

// findFirstChunk starts the archive at the first chunk of a section from the result of a read on.
func (a *archive) findFirstChunk(ctx context.Context, record client.Record, err error) error {
	next := findGapEnd(err)
	if err != nil && (next == 0 || next >= a.endOffset) {
		return err
	} else if err == nil {
		first, err := parseChunk(record)
		if first.kind.isWAL() || err != nil && !errors.Is(err, errStrayRecord) {
			first.data = bytes.Clone(first.data)
			a.first, a.firstOffset = first, record.Offset
			return err
		}
		next = record.Offset + 1
	}
	a.first, a.firstOffset, err = a.readNextChunk(ctx, next)
	return err
}

func (a *archive) getBounds(ctx context.Context) (client.Bounds, error) {
	if a.source.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, a.source.Timeout)
		defer cancel()
	}
	return a.log.GetBounds(ctx)
}

func (a *archive) newReader(from *client.Offset, count uint64) recordReader {
	if a.source.mayLag() && (from == nil || a.isAheadOfSource(*from+client.Offset(count))) {
		return a.newLaggingReader(from, count)
	}
	return a.log.NewReader(a.getReadOptions(from, count))
}

func (a *archive) getReadOptions(from *client.Offset, count uint64) client.ReadOptions {
	options := client.ReadOptions{
		From: from, Count: count, Node: a.source.Node, Site: a.source.Site,
		AllowUnconfirmed: a.source.AllowStale, Timeout: a.source.Timeout,
	}
	if a.endOffset > 0 {
		// The records are known to exist, and following spares confirming that again.
		options.Follow, options.MinOffset = true, new(a.endOffset-1)
	}
	if a.source.mayLag() {
		options.MinOffset = new(*cmp.Or(from, &a.firstOffset) + client.Offset(count) - 1)
	}
	return options
}

// readChunk returns the last chunk of a section that is at or before offset.
func (a *archive) readChunk(ctx context.Context, offset client.Offset) (chunk, error) {
	found, err := a.readBackward(ctx, offset+1)
	return found.last, err
}

// readBackward returns the last chunk of a section before end, and the fence and state
// that the records between them leave in force. Each read is twice as long as the
// previous one, so the cost is linear in the number of those records.
func (a *archive) readBackward(ctx context.Context, end client.Offset) (tail, error) {
	var later tail
	for count := client.Offset(1); end > a.firstOffset; count *= 2 {
		start := end - min(count, end-a.firstOffset)
		current, err := a.readTail(ctx, start, end)
		if err != nil {
			return tail{}, err
		}
		if !later.isLifted {
			later.fence, later.isLifted = later.fence.merge(current.fence), current.isLifted
		}
		later.last, later.lastTime, later.lastOffset = current.last, current.lastTime, current.lastOffset
		if later.state = cmp.Or(later.state, current.state); current.last.kind.isWAL() {
			return later, nil
		}
		end = start
	}
	return tail{}, errEmptyLog
}

// tail is the last chunk of a section in a range of records, if there is one,
// and the effect of the records after it.
type tail struct {
	last       chunk
	lastTime   time.Time
	lastOffset client.Offset
	fence      fence
	state      string
	// isLifted is true if no fence before the range counts.
	isLifted bool
}

func (a *archive) readTail(ctx context.Context, start, end client.Offset) (tail, error) {
	reader := a.newProbeReader(start, end)
	defer reader.Close()
	var found tail
	for range end - start {
		record, err := reader.Next(ctx)
		if err != nil {
			return tail{}, err
		}
		switch current, err := parseChunk(record); {
		case errors.Is(err, errStrayRecord):
		case err != nil:
			return tail{}, err
		case current.kind == kindFence || current.kind == kindReplicaFence:
			found.fence = found.fence.merge(current.getFence(record.Time))
		case current.kind == kindLift:
			found.fence, found.isLifted = fence{}, true
		case current.kind == kindSourceState:
			found.state = string(current.data)
		default:
			current.data = append(found.last.data[:0], current.data...)
			found = tail{last: current, lastTime: record.Time, lastOffset: record.Offset}
		}
	}
	return found, nil
}

// copySpan writes the WAL of part, which lies within one segment, as far as the
// log has it. It returns the LSN that it reached.
func (a *archive) copySpan(ctx context.Context, part span, output io.Writer) (LSN, error) {
	next := Position{Timeline: part.timeline, LSN: part.begin}
	offset, endOffset, err := a.findSpan(ctx, part)
	if err != nil || offset >= endOffset {
		return next.LSN, err
	}
	reader := a.newReader(&offset, uint64(endOffset-offset))
	defer reader.Close()
	for next.LSN < part.end {
		record, err := reader.Next(ctx)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return 0, explainGap(next, err)
		}
		current, err := parseChunk(record)
		switch {
		case errors.Is(err, errStrayRecord) || err == nil && !current.kind.isWAL():
		case err != nil:
			return 0, err
		case current.database != a.database || current.Timeline != part.timeline || current.LSN > next.LSN:
			return 0, fmt.Errorf("%w: the record at offset %d holds WAL at %s, expected %s", ErrMismatch, record.Offset, current.Position, next)
		case current.getEnd().LSN > next.LSN:
			end := min(current.getEnd().LSN, part.end)
			if _, err := output.Write(current.data[next.LSN-current.LSN : end-current.LSN]); err != nil {
				return 0, err
			}
			next.LSN = end
		}
	}
	return next.LSN, nil
}

// copyWholeSpan is copySpan, but fails unless the log has all of part.
func (a *archive) copyWholeSpan(ctx context.Context, part span, output io.Writer) error {
	reached, err := a.copySpan(ctx, part, output)
	if err == nil && reached < part.end {
		err = newMissingWALError(Position{Timeline: part.timeline, LSN: reached})
	}
	return err
}

func newMissingWALError(position Position) error {
	return fmt.Errorf("%w: %w at %s", ErrMismatch, errMissingWAL, position)
}

// copyWAL writes all of [from, to), as the timeline with the given history sees it.
func (a *archive) copyWAL(ctx context.Context, line history, from, to LSN, output io.Writer) error {
	for from < to {
		end := min(to, a.getSegmentStart(from)+a.segmentBytes)
		for _, part := range line.listSpans(from, end) {
			if err := a.copyWholeSpan(ctx, part, output); err != nil {
				return err
			}
		}
		from = end
	}
	return nil
}

// readWAL returns what copyWAL writes.
func (a *archive) readWAL(ctx context.Context, line history, from, to LSN) ([]byte, error) {
	var wal bytes.Buffer
	err := a.copyWAL(ctx, line, from, to, &wal)
	return wal.Bytes(), err
}
