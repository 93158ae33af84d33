package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Log is one branch of an archived log, with the part that it inherits from the
// cluster's ancestors. It is safe for concurrent use.
type Log struct {
	archive *Archive
	terms   record.TermHistory
	// release is the log that Verify takes for given up without a record in the store.
	release topology.ArchiveRelease
}

// GetLog returns the branch that has the given terms.
func (a *Archive) GetLog(terms record.TermHistory) *Log {
	return &Log{archive: a, terms: terms}
}

// WithRelease returns a Log whose Verify knows release.
func (l *Log) WithRelease(release topology.ArchiveRelease) *Log {
	return &Log{archive: l.archive, terms: l.terms, release: release}
}

func (l *Log) getDirectory() string { return getLogDirectory(l.archive.Cluster, l.archive.Log) }

// listOwners returns the clusters that archived the log, each with the end of its part.
func (l *Log) listOwners() []topology.Ancestor {
	own := topology.Ancestor{Cluster: l.archive.Cluster, End: ids.Point{Position: math.MaxUint64, Offset: math.MaxUint64}}
	return append(slices.Clip(l.archive.Ancestors), own)
}

// isOnBranch needs only the last batch's term, since one process writes each term.
func (l *Log) isOnBranch(s *Segment) bool { return l.terms.FindTermBefore(s.End.Position) == s.Term }

// listObjects iterates over one cluster's segments, of every branch, that end at minEnd or later.
func (l *Log) listObjects(ctx context.Context, cluster ids.ClusterID, minEnd ids.Offset) iter.Seq2[Segment, error] {
	return func(yield func(Segment, error) bool) {
		directory := getLogDirectory(cluster, l.archive.Log)
		for entry, err := range listEntries(ctx, l.archive.store, directory+"/segments", formatSegmentPrefix(directory, minEnd)) {
			var segment Segment
			if err == nil {
				segment, err = ParseSegment(directory, entry)
			}
			if err == nil {
				err = l.checkEncryption(&segment)
			}
			if !errors.Is(err, errForeignKey) && (!yield(segment, err) || err != nil) {
				return
			}
		}
	}
}

// ListSegments iterates, in order, over the segments that end after offset. Of several objects
// with one segment it gives the newest copy of the latest owner. It stops after an error.
func (l *Log) ListSegments(ctx context.Context, offset ids.Offset) iter.Seq2[Segment, error] {
	return l.listSegments(ctx, offset+1, 0)
}

// listAfter is ListSegments for a boundary. It includes a segment without records that starts
// there, as one may after a change of term.
func (l *Log) listAfter(ctx context.Context, boundary ids.Point) iter.Seq2[Segment, error] {
	return l.listSegments(ctx, boundary.Offset, boundary.Position)
}

// findAfter returns the first result of listAfter, or nil.
func (l *Log) findAfter(ctx context.Context, boundary ids.Point) (*Segment, error) {
	for segment, err := range l.listAfter(ctx, boundary) {
		return &segment, err
	}
	return nil, nil //nolint:nilnil // The end of the archive is no error.
}

func (l *Log) listSegments(ctx context.Context, minEnd ids.Offset, after ids.Position) iter.Seq2[Segment, error] {
	var merged iter.Seq2[Segment, error] = func(func(Segment, error) bool) {}
	for _, owner := range l.listOwners() {
		if owner.End.Offset >= minEnd && owner.End.Position > after {
			merged = mergeSegments(l.listOwnedSegments(ctx, owner, minEnd), merged)
		}
	}
	return l.skipSuperseded(merged, after)
}

// mayBeExtended reports whether the branch may lack the checkpoint after s: that was lost, or an override has forked there.
func (l *Log) mayBeExtended(s *Segment) bool {
	return s.IsOpen || l.terms.FindTermBefore(s.End.Position+1) != s.Term
}

// skipSuperseded resolves the objects that have the same start, and omits those that end by after.
// Only one that may be extended makes it look ahead.
func (l *Log) skipSuperseded(segments iter.Seq2[Segment, error], after ids.Position) iter.Seq2[Segment, error] {
	return func(yield func(Segment, error) bool) {
		var group []Segment
		flush := func() bool {
			var replacedEnd ids.Point
			for _, segment := range group {
				if segment.ReplacedEnd, replacedEnd = replacedEnd, segment.End; segment.End.Position > after && !yield(segment, nil) {
					return false
				}
			}
			group = nil
			return true
		}
		for segment, err := range segments {
			if err != nil {
				yield(segment, err)
				return
			}
			if len(group) > 0 && group[0].Start != segment.Start && !flush() {
				return
			}
			// A shorter object stays only if it was stored because this one is unreadable.
			group = append(slices.DeleteFunc(group, func(shorter Segment) bool { return shorter.CopyNumber <= segment.CopyNumber }), segment)
			if !l.mayBeExtended(&segment) && !flush() {
				return
			}
		}
		flush()
	}
}

func (l *Log) listOwnedSegments(ctx context.Context, owner topology.Ancestor, minEnd ids.Offset) iter.Seq2[Segment, error] {
	return func(yield func(Segment, error) bool) {
		for segment, err := range l.listObjects(ctx, owner.Cluster, minEnd) {
			isOwned := segment.End.Position <= owner.End.Position && l.isOnBranch(&segment)
			if segment.End.Offset > owner.End.Offset || (err != nil || isOwned) && !yield(segment, err) {
				return
			}
		}
	}
}

// mergeSegments gives each end once, from preferred if that has it.
func mergeSegments(preferred, other iter.Seq2[Segment, error]) iter.Seq2[Segment, error] {
	return func(yield func(Segment, error) bool) {
		var end ids.Position
		emit := func(segment Segment, err error) bool {
			isRepeated := err == nil && segment.End.Position <= end
			end = max(end, segment.End.Position)
			return isRepeated || yield(segment, err) && err == nil
		}
		pull, stop := iter.Pull2(other)
		defer stop()
		next, nextError, hasNext := pull()
		emitOthers := func(before ids.Position) bool {
			for ; hasNext && next.End.Position < before; next, nextError, hasNext = pull() {
				if !emit(next, nextError) {
					return false
				}
			}
			return true
		}
		for segment, err := range preferred {
			if !emitOthers(segment.End.Position) || !emit(segment, err) {
				return
			}
		}
		emitOthers(math.MaxUint64)
	}
}

// isInherited reports whether segment is under an ancestor's prefix.
func (l *Log) isInherited(segment *Segment) bool {
	return !strings.HasPrefix(segment.Key, l.getDirectory()+"/")
}

// FindNext returns the first segment that ends after offset, or nil.
func (l *Log) FindNext(ctx context.Context, offset ids.Offset) (*Segment, error) {
	if cached := l.archive.findCachedIndex(func(s *Segment) bool {
		return !l.mayBeExtended(s) && s.GetServedRange().First.Offset <= offset && offset < s.End.Offset && l.isOnBranch(s) && slices.ContainsFunc(l.listOwners(), func(owner topology.Ancestor) bool {
			return s.End.Offset <= owner.End.Offset && s.Key == s.formatKey(getLogDirectory(owner.Cluster, l.archive.Log))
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
	if found != nil || before == nil {
		return before, found, nil
	}
	// The last page was full, and may be followed by segments without records, which no probe by offset lists.
	for segment, err := range l.listAfter(ctx, before.End) {
		if err != nil {
			return nil, nil, err
		} else if isAfter(&segment) {
			return before, &segment, nil
		}
		before = &segment
	}
	return before, nil, nil
}

// FindLast returns the last segment, or nil.
func (l *Log) FindLast(ctx context.Context) (*Segment, error) {
	last, _, err := l.searchSegments(ctx, func(*Segment) bool { return false })
	return last, err
}

// FindTime returns the offset of the first record whose time is at least unixNano. It returns an
// *AbsentError if the archive may lack that record.
func (l *Log) FindTime(ctx context.Context, unixNano int64) (ids.Offset, error) {
	before, found, err := l.searchSegments(ctx, func(s *Segment) bool { return s.UnixNano >= unixNano })
	if err != nil {
		return 0, err
	}
	absent := new(AbsentError)
	if before != nil {
		absent.Offset = before.End.Offset
	}
	if found == nil {
		return 0, absent
	}
	x, err := l.archive.loadIndex(ctx, *found)
	if err != nil {
		return 0, l.handleReadFailure(ctx, found, err)
	}
	next := sort.Search(len(x.entries)-1, func(index int) bool { return x.entries[index].unixNano >= unixNano })
	if absent.Next = found.Start.Offset; next == 0 && absent.Offset < absent.Next {
		return 0, absent
	} else if next == 0 {
		return found.Start.Offset, nil
	}
	start, end := x.entries[next-1].Point, x.entries[next].Point
	buffer := make([]byte, end.Position-start.Position)
	if _, err := l.archive.readBatches(ctx, found, start, buffer); err != nil {
		return 0, l.handleReadFailure(ctx, found, err)
	}
	if offset, isFound := record.FindTime(buffer, unixNano); isFound {
		return offset, nil
	}
	return end.Offset, nil
}

// AbsentError reports that no object has the record at Offset. It matches ErrNotFound.
type AbsentError struct {
	// Next is the next offset that an object has, or 0 if there is none.
	Offset, Next ids.Offset
}

func (e *AbsentError) Error() string {
	if e.Next == 0 {
		return fmt.Sprintf("offset %d is %v, which ends before it", e.Offset, ErrNotFound)
	}
	return fmt.Sprintf("offset %d is %v, whose next offset is %d", e.Offset, ErrNotFound, e.Next)
}

func (e *AbsentError) Unwrap() error { return ErrNotFound }

// UnreadableError reports an object that is damaged, cold, or gone since it was listed.
type UnreadableError struct {
	Segment Segment
	Cause   error
}

func (e *UnreadableError) Error() string { return e.Cause.Error() }

func (e *UnreadableError) Unwrap() error { return e.Cause }

// MissingKeyError reports log whose key the reader lacks. It matches ErrNoKey.
type MissingKeyError struct {
	// Next ends the consecutive objects that have that key.
	Next  ids.Offset
	Cause error
}

func (e *MissingKeyError) Error() string { return e.Cause.Error() }

func (e *MissingKeyError) Unwrap() error { return e.Cause }

// describeMissingKey lets a reader step over all objects with the key of first at once.
func (l *Log) describeMissingKey(ctx context.Context, first *Segment, cause error) error {
	missing := &MissingKeyError{first.End.Offset, cause}
	for segment, err := range l.listAfter(ctx, first.End) {
		if err != nil || segment.KeyID != first.KeyID {
			break
		}
		missing.Next = segment.End.Offset
	}
	return missing
}

// handleReadFailure returns the error for a failed read of segment, and tells the uploader if the object is at fault.
func (l *Log) handleReadFailure(ctx context.Context, segment *Segment, err error) error {
	if errors.Is(err, ErrNoKey) {
		return l.describeMissingKey(ctx, segment, err)
	} else if !isUnreadable(err) {
		return err
	}
	l.archive.forgetIndex(segment)
	if !segment.IsCold {
		_ = l.markSuspect(ctx, segment.GetRange()) // The caller reports the failure, and the next one tries again.
	}
	return &UnreadableError{*segment, err}
}

// findContaining returns the segment that has the record at offset, or an *AbsentError.
func (l *Log) findContaining(ctx context.Context, offset ids.Offset) (*Segment, error) {
	segment, err := l.FindNext(ctx, offset)
	return segment, cmp.Or(err, checkContains(segment, offset))
}

// checkContains takes the first segment that ends after offset, or nil.
func checkContains(segment *Segment, offset ids.Offset) error {
	if segment == nil {
		return &AbsentError{Offset: offset}
	} else if segment.Start.Offset > offset {
		return &AbsentError{offset, segment.Start.Offset}
	}
	return nil
}

// Reread fills buffer with batches that a Reader has returned. The first starts at start, and has a record.
func (l *Log) Reread(ctx context.Context, start ids.Point, buffer []byte) error {
	segment, err := l.findContaining(ctx, start.Offset)
	if err == nil {
		_, err = l.archive.readBatches(ctx, segment, start, buffer)
	}
	return err
}

// FindFirstOffset returns the lowest offset, from minOffset on, that an object has, or an *AbsentError.
func (l *Log) FindFirstOffset(ctx context.Context, minOffset ids.Offset) (ids.Offset, error) {
	for first, err := range l.ListSegments(ctx, minOffset) {
		return max(first.Start.Offset, minOffset), err
	}
	return 0, &AbsentError{Offset: minOffset}
}
