package logview

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// Reasons for which a log cannot supply WAL.
var (
	ErrEmptyLog       = errors.New("the log holds no WAL")
	ErrNoWholeSection = errors.New("the start of even the last WAL segment was released")
	ErrMissingWAL     = errors.New("WAL is missing")
	ErrReleasedWAL    = errors.New("was released or never received")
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

// View is the WAL in the log at one moment.
type View struct {
	walformat.Database
	Log    LogReader
	source Source
	// First is the chunk at FirstOffset, and last is the last one before EndOffset.
	First, Last            Chunk
	FirstOffset, EndOffset client.Offset
	// RetainedOffset is FirstOffset at the opening, or the primary's first offset if the source stores less than that.
	RetainedOffset client.Offset
	// EndCursor identifies the record before EndOffset. It is zero if the view has read no such record.
	EndCursor client.Cursor
	Fence     Fence
	// TailState is the data of the last KindSourceState after last, or empty.
	TailState string
	// IsSuffix is true if the archive omits records that the log's primary would have to fetch from another node.
	IsSuffix bool
	// History is that of the last chunk's timeline. The log may also hold timelines that it abandoned.
	History walformat.History
	// RecoveryStart is the LSN before which the reader, if it is a recovery, replays nothing.
	RecoveryStart walformat.LSN
	// IsCutOff is true if the log goes on after a gap or a start-over, so that this end is no end of a recovery.
	IsCutOff bool
	probes   *probeCache
	// prefersStored is that of the reads without a start.
	prefersStored bool
	// sourceEnd is the saved offset of the source when the archive was opened. OnLag, if set, is called for each later record that it supplies.
	sourceEnd client.Offset
	OnLag     func()
}

// OpenView reads both ends of the log. With ErrEmptyLog, it also returns an
// archive whose EndOffset is set, and with ErrNoWholeSection one that lacks only
// its history.
func OpenView(ctx context.Context, logClient *client.Client, source Source) (*View, error) {
	return OpenViewOf(ctx, RemoteLog{logClient}, source)
}

// OpenViewOf is OpenView for any way to reach the log.
func OpenViewOf(ctx context.Context, log LogReader, source Source) (*View, error) {
	a := &View{Log: log, source: source, probes: &probeCache{}}
	if err := a.findBounds(ctx); err != nil {
		return a, err
	}
	return a.readEnd(ctx)
}

// OpenSuffix is OpenViewOf for the records that the log's primary stores itself, if they include WAL.
// A primary that still copies its history may reach no holder of the others, and commits must not wait for one.
func OpenSuffix(ctx context.Context, log LogReader, bounds client.Bounds, firstStoredOffset client.Offset) (_ *View, err error) {
	if firstStoredOffset > bounds.FirstOffset {
		a := &View{Log: log, probes: &probeCache{}, EndOffset: bounds.SavedOffset, IsSuffix: true}
		if a.First, a.FirstOffset, err = a.readNextChunk(ctx, firstStoredOffset); err == nil {
			a.RetainedOffset = a.FirstOffset
			return a.readEnd(ctx)
		} else if !errors.Is(err, ErrEmptyLog) {
			return nil, err
		}
	}
	return OpenViewOf(ctx, log, Source{})
}

// readEnd completes an archive whose bounds are set, with the results of OpenView.
func (a *View) readEnd(ctx context.Context) (*View, error) {
	end, err := a.readBackward(ctx, a.EndOffset)
	if err != nil {
		return a, err
	}
	a.Last, a.EndCursor = end.last, end.endCursor
	if a.Fence, a.TailState = end.fence, end.state; a.Fence.Timeline < a.Last.Timeline {
		a.Fence = Fence{} // The receiver moved to a later timeline before the fence was saved.
	}
	if a.Database = a.Last.Database; a.IsSuffix {
		if a.Last.SectionOffset < a.FirstOffset && a.Last.Timeline > 1 {
			return a, ErrNoWholeSection
		}
	} else if err := a.includeOffset(ctx, a.Last.SectionOffset); errors.Is(err, client.ErrReleased) {
		return a, ErrNoWholeSection
	} else if err != nil {
		return nil, err
	}
	var section Chunk
	if a.Last.Timeline > 1 { // Timeline 1 has no history.
		if section, err = a.readChunk(ctx, a.Last.SectionOffset); err != nil {
			return nil, err
		}
	}
	a.History, err = walformat.ParseHistory(a.Last.Timeline, section.data)
	return a, err
}

// findBounds starts the view at the records that a node stores itself, since it may reach no holder of the others.
// A search extends the view once it needs them.
func (a *View) findBounds(ctx context.Context) error {
	var bounds client.Bounds
	var err error
	if !a.source.AllowStale {
		if bounds, err = a.GetBounds(ctx); err != nil {
			return fmt.Errorf("ask the primary where the log ends: %w", err)
		}
		if a.FirstOffset, a.EndOffset = bounds.FirstOffset, bounds.SavedOffset; bounds.FirstOffset >= bounds.SavedOffset {
			return ErrEmptyLog
		}
	}
	start, err := a.findStart(ctx, bounds, true)
	if errors.Is(err, ErrEmptyLog) && start > bounds.FirstOffset {
		a.FirstOffset = bounds.FirstOffset
		start, err = a.findStart(ctx, bounds, false)
	}
	if a.RetainedOffset = a.FirstOffset; !a.source.AllowStale && start > bounds.FirstOffset {
		a.RetainedOffset = bounds.FirstOffset
	}
	return err
}

// findStart sets the view's first chunk, and returns the offset of the source's first record, or 0 if that cannot be read.
// The node, not the primary, knows that offset: it may keep more.
func (a *View) findStart(ctx context.Context, bounds client.Bounds, prefersStored bool) (client.Offset, error) {
	a.prefersStored = prefersStored
	reader := a.newReader(nil, 1)
	defer reader.Close()
	record, err := reader.Next(ctx)
	if errors.Is(err, io.EOF) {
		return 0, ErrEmptyLog
	} else if a.sourceEnd = reader.GetSavedOffset(); a.source.AllowStale {
		a.EndOffset = a.sourceEnd
	}
	if err != nil {
		return 0, a.findFirstChunk(ctx, record, err)
	} else if prefersStored && record.Offset >= a.EndOffset {
		return record.Offset, ErrEmptyLog
	}
	// A log of other records is refused at once, instead of being searched for WAL. A stray record after its start tells nothing.
	isFirst := record.Offset == bounds.FirstOffset || record.Offset > bounds.FirstOffset && !prefersStored
	if _, err := ParseChunk(record); err != nil && !a.source.AllowStale && isFirst {
		return record.Offset, err
	}
	return record.Offset, a.findFirstChunk(ctx, record, nil)
}

// findFirstChunk starts the archive at the first chunk of a section from the result of a read on.
func (a *View) findFirstChunk(ctx context.Context, record client.Record, err error) error {
	next := FindGapEnd(err)
	if err != nil && (next == 0 || next >= a.EndOffset) {
		return err
	} else if err == nil {
		first, err := ParseChunk(record)
		if first.Kind.isWAL() || err != nil && !errors.Is(err, errStrayRecord) {
			first.data = bytes.Clone(first.data)
			a.First, a.FirstOffset = first, record.Offset
			return err
		}
		next = record.Offset + 1
	}
	a.First, a.FirstOffset, err = a.readNextChunk(ctx, next)
	return err
}

// GetBounds returns the offsets that the view's source can serve.
func (a *View) GetBounds(ctx context.Context) (client.Bounds, error) {
	if a.source.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, a.source.Timeout)
		defer cancel()
	}
	return a.Log.GetBounds(ctx)
}

func (a *View) newReader(from *client.Offset, count uint64) RecordReader {
	if a.source.MayLag() && (from == nil || a.isAheadOfSource(*from+client.Offset(count))) {
		return a.newLaggingReader(from, count)
	}
	return a.Log.NewReader(a.getReadOptions(from, count))
}

func (a *View) getReadOptions(from *client.Offset, count uint64) client.ReadOptions {
	options := client.ReadOptions{
		From: from, Count: count, Node: a.source.Node, Site: a.source.Site,
		AllowUnconfirmed: a.source.AllowStale, Timeout: a.source.Timeout, PrefersStored: a.prefersStored,
	}
	if a.EndOffset > 0 {
		// The records are known to exist, and following spares confirming that again.
		options.Follow, options.MinOffset = true, new(a.EndOffset-1)
	}
	if a.source.MayLag() {
		options.MinOffset = new(*cmp.Or(from, &a.FirstOffset) + client.Offset(count) - 1)
	}
	return options
}

// readChunk returns the last chunk of a section that is at or before offset.
func (a *View) readChunk(ctx context.Context, offset client.Offset) (Chunk, error) {
	found, err := a.readBackward(ctx, offset+1)
	return found.last, err
}

// readBackward returns the last chunk of a section before end, and the fence and state
// that the records between them leave in force. Each read is twice as long as the
// previous one, so the cost is linear in the number of those records.
func (a *View) readBackward(ctx context.Context, end client.Offset) (tail, error) {
	var later tail
	for count := client.Offset(1); end > a.FirstOffset; count *= 2 {
		start := end - min(count, end-a.FirstOffset)
		current, err := a.readTail(ctx, start, end)
		if err != nil {
			return tail{}, err
		}
		if !later.isLifted {
			later.fence, later.isLifted = later.fence.Merge(current.fence), current.isLifted
		}
		later.last, later.endCursor = current.last, cmp.Or(later.endCursor, current.endCursor)
		if later.state = cmp.Or(later.state, current.state); current.last.Kind.isWAL() {
			return later, nil
		}
		end = start
	}
	return tail{}, ErrEmptyLog
}

// tail is the last chunk of a section in a range of records, if there is one,
// and the effect of the records after it.
type tail struct {
	last  Chunk
	fence Fence
	state string
	// isLifted is true if no fence before the range counts.
	isLifted bool
	// endCursor identifies the last record of the range, of any kind.
	endCursor client.Cursor
}

func (a *View) readTail(ctx context.Context, start, end client.Offset) (tail, error) {
	reader := a.newProbeReader(start, end)
	defer reader.Close()
	var found tail
	for range end - start {
		record, err := reader.Next(ctx)
		if err != nil {
			return tail{}, err
		}
		switch current, err := ParseChunk(record); {
		case errors.Is(err, errStrayRecord):
		case err != nil:
			return tail{}, err
		case current.Kind == KindFence || current.Kind == kindReplicaFence:
			found.fence = found.fence.Merge(current.getFence(record.Time))
		case current.Kind == KindLift:
			found.fence, found.isLifted = Fence{}, true
		case current.Kind == KindSourceState:
			found.state = string(current.data)
		default:
			current.data = append(found.last.data[:0], current.data...)
			found = tail{last: current}
		}
		found.endCursor = record.GetCursor()
	}
	return found, nil
}

// CopySpan writes the WAL of part, which lies within one segment, as far as the
// log has it. It returns the LSN that it reached.
func (a *View) CopySpan(ctx context.Context, part walformat.Span, output io.Writer) (walformat.LSN, error) {
	next := walformat.Position{Timeline: part.Timeline, LSN: part.Begin}
	offset, endOffset, err := a.findSpan(ctx, part)
	if err != nil || offset >= endOffset {
		return next.LSN, err
	}
	reader := a.newReader(&offset, uint64(endOffset-offset))
	defer reader.Close()
	for next.LSN < part.End {
		record, err := reader.Next(ctx)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return 0, explainGap(next, err)
		}
		current, err := ParseChunk(record)
		switch {
		case errors.Is(err, errStrayRecord) || err == nil && !current.Kind.isWAL():
		case err != nil:
			return 0, err
		case current.Database != a.Database || current.Timeline != part.Timeline || current.LSN > next.LSN:
			return 0, fmt.Errorf("%w: the record at offset %d holds WAL at %s, expected %s", walformat.ErrMismatch, record.Offset, current.Position, next)
		case current.GetEnd().LSN > next.LSN:
			end := min(current.GetEnd().LSN, part.End)
			if _, err := output.Write(current.data[next.LSN-current.LSN : end-current.LSN]); err != nil {
				return 0, err
			}
			next.LSN = end
		}
	}
	return next.LSN, nil
}

// copyWholeSpan is CopySpan, but fails unless the log has all of part.
func (a *View) copyWholeSpan(ctx context.Context, part walformat.Span, output io.Writer) error {
	reached, err := a.CopySpan(ctx, part, output)
	if err == nil && reached < part.End {
		err = newMissingWALError(walformat.Position{Timeline: part.Timeline, LSN: reached})
	}
	return err
}

func newMissingWALError(position walformat.Position) error {
	return fmt.Errorf("%w: %w at %s", walformat.ErrMismatch, ErrMissingWAL, position)
}

// CopyWAL writes all of [from, to), as the timeline with the given history sees it.
func (a *View) CopyWAL(ctx context.Context, line walformat.History, from, to walformat.LSN, output io.Writer) error {
	for from < to {
		end := min(to, a.GetSegmentStart(from)+a.SegmentBytes)
		for _, part := range line.ListSpans(from, end) {
			if err := a.copyWholeSpan(ctx, part, output); err != nil {
				return err
			}
		}
		from = end
	}
	return nil
}

// ReadWAL returns what CopyWAL writes.
func (a *View) ReadWAL(ctx context.Context, line walformat.History, from, to walformat.LSN) ([]byte, error) {
	var wal bytes.Buffer
	err := a.CopyWAL(ctx, line, from, to, &wal)
	return wal.Bytes(), err
}
