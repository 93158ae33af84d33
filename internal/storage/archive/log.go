package archive

import (
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// firstPageEntries keeps a lookup cheap. Each further page of a listing is longer.
const firstPageEntries = 16

// Log is one branch of an archived log, with the part that it inherits from the
// cluster's ancestors. It is safe for concurrent use.
type Log struct {
	archive *Archive
	id      ids.LogID
	terms   record.TermHistory
}

// GetLog returns the branch of a log that has the given terms.
func (a *Archive) GetLog(id ids.LogID, terms record.TermHistory) *Log {
	return &Log{archive: a, id: id, terms: terms}
}

func (l *Log) getDirectory() string { return getLogDirectory(l.archive.Cluster, l.id) }

// listOwners returns the clusters that archived the log, each with the end of its part.
func (l *Log) listOwners() []topology.Ancestor {
	own := topology.Ancestor{Cluster: l.archive.Cluster, End: ids.Point{Position: math.MaxUint64, Offset: math.MaxUint64}}
	if l.id != ids.DefaultLog {
		return []topology.Ancestor{own}
	}
	return append(slices.Clip(l.archive.Ancestors), own)
}

// isOnBranch needs only the last batch's term, since one process writes each term.
func (l *Log) isOnBranch(s *Segment) bool { return l.terms.FindTermBefore(s.End.Position) == s.Term }

// listObjects iterates over one cluster's segments, of every branch, that end after offset.
func (l *Log) listObjects(ctx context.Context, cluster ids.ClusterID, offset ids.Offset) iter.Seq2[Segment, error] {
	return func(yield func(Segment, error) bool) {
		directory := getLogDirectory(cluster, l.id)
		after := formatSegmentPrefix(directory, offset+1)
		for limit := firstPageEntries; ; limit = min(8*limit, maxPageEntries) {
			entries, err := l.archive.store.List(ctx, directory+"/segments", after, limit)
			if err != nil {
				yield(Segment{}, err)
				return
			}
			for _, entry := range entries {
				segment, err := ParseSegment(directory, entry)
				if after = entry.Key; !yield(segment, err) || err != nil {
					return
				}
			}
			if len(entries) < limit {
				return
			}
		}
	}
}

// ListSegments iterates, in order, over the segments that end after offset. It stops after an error.
func (l *Log) ListSegments(ctx context.Context, offset ids.Offset) iter.Seq2[Segment, error] {
	return func(yield func(Segment, error) bool) {
		for _, owner := range l.listOwners() {
			if owner.End.Offset <= offset {
				continue
			}
			for segment, err := range l.listObjects(ctx, owner.Cluster, offset) {
				if err != nil {
					yield(Segment{}, err)
					return
				}
				if segment.End.Offset > owner.End.Offset {
					break
				}
				if l.isOnBranch(&segment) && !yield(segment, nil) {
					return
				}
			}
		}
	}
}

// FindNext returns the first segment that ends after offset, or nil.
func (l *Log) FindNext(ctx context.Context, offset ids.Offset) (*Segment, error) {
	if cached := l.archive.findCachedIndex(func(s *Segment) bool {
		return s.Start.Offset <= offset && offset < s.End.Offset && l.isOnBranch(s) && slices.ContainsFunc(l.listOwners(), func(owner topology.Ancestor) bool {
			return s.End.Offset <= owner.End.Offset && s.Key == s.formatKey(getLogDirectory(owner.Cluster, l.id))
		})
	}); cached != nil {
		return &cached.Segment, nil
	}
	for segment, err := range l.ListSegments(ctx, offset) {
		return &segment, err
	}
	return nil, nil //nolint:nilnil // The end of the archive is no error.
}

// searchSegments returns the first segment that satisfies isAfter, and the one before it.
// Either may be nil. It gallops and then bisects by offset, with one listing for each step.
func (l *Log) searchSegments(ctx context.Context, isAfter func(*Segment) bool) (before, found *Segment, err error) {
	// The segments that end by low fail isAfter. Those that end after high, if any, satisfy it.
	low, high := ids.Offset(0), topology.UnboundedOffset
	for probe := low; low < high; probe = min(2*low, low+(high-low)/2) {
		count := 0
		for segment, err := range l.ListSegments(ctx, probe) {
			if err != nil {
				return nil, nil, err
			}
			if count++; isAfter(&segment) && count > 1 {
				return before, &segment, nil
			} else if isAfter(&segment) {
				found, high, count = &segment, min(probe, segment.Start.Offset), firstPageEntries
			} else {
				before, low = &segment, segment.End.Offset
			}
			if count == firstPageEntries {
				break
			}
		}
		if count == 0 {
			high = probe
		} else if count < firstPageEntries {
			return before, nil, nil
		}
	}
	return before, found, nil
}

// FindLast returns the last segment, or nil.
func (l *Log) FindLast(ctx context.Context) (*Segment, error) {
	last, _, err := l.searchSegments(ctx, func(*Segment) bool { return false })
	return last, err
}

// FindTime returns the offset of the first record whose time is at least unixNano, or the
// archive's end. It returns ErrNotFound if such a record may be missing from the archive.
func (l *Log) FindTime(ctx context.Context, unixNano int64) (ids.Offset, error) {
	before, found, err := l.searchSegments(ctx, func(s *Segment) bool { return s.UnixNano >= unixNano })
	if err != nil {
		return 0, err
	}
	if found == nil {
		return 0, fmt.Errorf("the log of that time is %w", ErrNotFound)
	}
	x, err := l.archive.loadIndex(ctx, *found)
	if err != nil {
		return 0, err
	}
	next := sort.Search(len(x.entries)-1, func(index int) bool { return x.entries[index].unixNano >= unixNano })
	if next == 0 && found.Start.Offset > 0 && (before == nil || before.End != found.Start) {
		return 0, fmt.Errorf("the log before offset %d, of %s, is %w", found.Start.Offset, record.FormatTime(x.entries[0].unixNano), ErrNotFound)
	} else if next == 0 {
		return found.Start.Offset, nil
	}
	start, end := x.entries[next-1].Point, x.entries[next].Point
	buffer := make([]byte, end.Position-start.Position)
	if _, err := l.archive.readBatches(ctx, found, start, buffer); err != nil {
		return 0, err
	}
	if offset, isFound := record.FindTime(buffer, unixNano); isFound {
		return offset, nil
	}
	return end.Offset, nil
}

// ListGaps returns the gaps of the branch, in order.
func (l *Log) ListGaps(ctx context.Context) (gaps []Gap, err error) {
	for _, owner := range l.listOwners() {
		for after, isLast := "", false; !isLast; {
			entries, err := l.archive.store.List(ctx, getLogDirectory(owner.Cluster, l.id)+"/gaps", after, maxPageEntries)
			if err != nil {
				return nil, err
			}
			for _, entry := range entries {
				var gap Gap
				if err := readDocument(ctx, l.archive.store, entry.Key, &gap); err != nil {
					return nil, err
				}
				if after = entry.Key; gap.To.Offset < owner.End.Offset && l.terms.FindTermBefore(gap.To.Position+1) == gap.Term {
					gaps = append(gaps, gap)
				}
			}
			isLast = len(entries) < maxPageEntries
		}
	}
	return gaps, nil
}

// FindFirstOffset returns the lowest offset, from minOffset on, after which the archive has no gap.
// It returns ErrNotFound if there is none.
func (l *Log) FindFirstOffset(ctx context.Context, minOffset ids.Offset) (ids.Offset, error) {
	gaps, err := l.ListGaps(ctx)
	if err != nil {
		return 0, err
	}
	for _, gap := range slices.Backward(gaps) {
		// A gap counts once the segment after it exists: its uploader may have died before that.
		if next, err := l.FindNext(ctx, gap.To.Offset); err != nil {
			return 0, err
		} else if next != nil {
			minOffset = max(minOffset, gap.To.Offset)
			break
		}
	}
	for first, err := range l.ListSegments(ctx, minOffset) {
		return max(first.Start.Offset, minOffset), err
	}
	return 0, fmt.Errorf("offset %d is %w", minOffset, ErrNotFound)
}
