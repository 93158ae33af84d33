package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// suspectNameFormat has the offset and position of the start and the end of a range.
const suspectNameFormat = "%016x-%016x-%016x-%016x.json"

// inventory is which log a store has. Its size grows with the holes, not with the objects.
type inventory struct {
	// listed has every object. The others are parts of it.
	listed, inherited, cold, wrongSize ids.RangeSet
	// encrypted has the log under each key, as of the last refresh alone.
	encrypted map[topology.ArchiveKeyID]encryptedLog
	// last is the last object, or nil.
	last *Segment
	// failures holds the error of each suspect that did not pass its check.
	failures map[ids.Range]error
	// servedRanges holds, by its whole range, each object whose start another one replaces.
	servedRanges map[ids.Range]ids.Range
}

// encryptedLog is the log under one key, and the name of one of its objects.
type encryptedLog struct {
	ranges    ids.RangeSet
	objectKey string
}

// refresh replaces what is known from the segment boundary from on with a listing of up to
// maxCount segments. It returns the end of that part, which is unbounded at the archive's end.
func (v *inventory) refresh(ctx context.Context, l *Log, from ids.Point, maxCount int) (end ids.Point, err error) {
	var found inventory
	end, servedRanges := ids.UnboundedPoint, map[ids.Range]ids.Range{}
	v.encrypted = map[topology.ArchiveKeyID]encryptedLog{}
	for segment, err := range l.listAfter(ctx, from) {
		if err != nil {
			return from, err
		} else if segment.KeyID != "" {
			v.encrypted[segment.KeyID] = encryptedLog{v.encrypted[segment.KeyID].ranges.Union(ids.RangeSet{segment.GetServedRange()}), segment.Key}
		}
		if found.add(l, &segment); segment.GetServedRange() != segment.GetRange() {
			servedRanges[segment.GetRange()] = segment.GetServedRange()
		}
		if maxCount--; maxCount == 0 {
			end = segment.End
			break
		}
	}
	covered := ids.NewRangeSet(ids.Range{First: from, End: end})
	replace := func(known, listed ids.RangeSet) ids.RangeSet { return known.Subtract(covered).Union(listed) }
	v.listed, v.inherited = replace(v.listed, found.listed), replace(v.inherited, found.inherited)
	v.cold, v.wrongSize = replace(v.cold, found.cold), replace(v.wrongSize, found.wrongSize)
	for whole, served := range v.servedRanges {
		if whole.End.Position <= from.Position || whole.End.Position > end.Position {
			servedRanges[whole] = served
		}
	}
	if v.servedRanges = servedRanges; found.last != nil && found.last.End == v.listed.GetEnd() {
		v.last = found.last
	} else if v.last != nil && v.last.End != v.listed.GetEnd() {
		v.last, err = l.FindLast(ctx)
	}
	return end, err
}

// add takes a segment that is the preferred copy of its range.
func (v *inventory) add(l *Log, segment *Segment) {
	added := ids.RangeSet{segment.GetServedRange()}
	delete(v.servedRanges, segment.GetRange())
	addIf := func(set ids.RangeSet, isMember bool) ids.RangeSet {
		if isMember {
			return set.Union(added)
		}
		return set.Subtract(added)
	}
	v.listed, v.inherited = v.listed.Union(added), addIf(v.inherited, l.isInherited(segment))
	v.cold, v.wrongSize = addIf(v.cold, segment.IsCold), addIf(v.wrongSize, segment.HasWrongSize)
	if v.last == nil || segment.End.Position >= v.last.End.Position {
		v.last = segment
	}
}

// getUnreadable returns the listed log whose objects are cold, if kind is ErrCold, and otherwise that of those with any other fault.
func (v *inventory) getUnreadable(kind error) ids.RangeSet {
	unreadable, isCold := v.wrongSize, errors.Is(kind, ErrCold)
	if isCold {
		unreadable = v.cold
	}
	for suspect, err := range v.failures {
		if errors.Is(err, ErrCold) == isCold {
			unreadable = unreadable.Union(ids.RangeSet{cmp.Or(v.servedRanges[suspect], suspect)})
		}
	}
	return unreadable.Intersect(v.listed)
}

func (v *inventory) getRefused() (refused ids.RangeSet) {
	for suspect, err := range v.failures {
		if errors.Is(err, ErrRefused) {
			refused = refused.Union(ids.RangeSet{suspect})
		}
	}
	return refused.Subtract(v.wrongSize)
}

func (v *inventory) getReadable() ids.RangeSet {
	return v.listed.Subtract(v.getUnreadable(ErrDamaged)).Subtract(v.getUnreadable(ErrCold))
}

// checkSuspect lists the store around a range again, and rereads its object. local may be nil.
func (v *inventory) checkSuspect(ctx context.Context, l *Log, local Source, suspect ids.Range) error {
	before, _, err := l.searchSegments(ctx, func(s *Segment) bool { return s.End.Offset >= suspect.First.Offset })
	if err != nil {
		return err
	}
	var from ids.Point
	if before != nil {
		from = before.End
	}
	if _, err := v.refresh(ctx, l, from, firstPageEntries); err != nil {
		return err
	}
	found, err := l.findAfter(ctx, cmp.Or(v.servedRanges[suspect], suspect).First)
	if err == nil && found != nil && found.GetRange() == suspect {
		_, err = l.verifyAgainstLocal(ctx, found, local)
	}
	if err != nil && !isUnreadable(err) {
		return err
	}
	v.setFailure(suspect, err)
	return nil
}

func (v *inventory) setFailure(suspect ids.Range, err error) {
	if v.failures == nil {
		v.failures = map[ids.Range]error{}
	}
	if v.failures[suspect] = err; err == nil {
		delete(v.failures, suspect)
	}
}

// A suspect is a range that some node failed to read. Its marker in the store carries that to the
// present uploader and to every later one, which check the object before they believe it.

func (l *Log) getSuspectKey(suspect ids.Range) string {
	return l.getDirectory() + "/suspects/" + fmt.Sprintf(suspectNameFormat, suspect.First.Offset, suspect.First.Position, suspect.End.Offset, suspect.End.Position)
}

func (l *Log) markSuspect(ctx context.Context, suspect ids.Range) error {
	if !l.archive.isOwn {
		return nil
	}
	l.archive.reportSuspect(suspect)
	return l.writeMarker(ctx, suspect)
}

func (a *Archive) reportSuspect(suspect ids.Range) {
	select {
	case a.Suspects <- suspect:
	default:
	}
}

func (l *Log) writeMarker(ctx context.Context, suspect ids.Range) error {
	return ignoreExisting(writeDocument(ctx, l.archive.store, l.getSuspectKey(suspect), struct{}{}))
}

// ReportAbsent tells the uploader that no object has an offset which it reports as archived.
func (l *Log) ReportAbsent(ctx context.Context, offset ids.Offset) {
	_ = l.markSuspect(ctx, ids.Range{First: ids.Point{Offset: offset}, End: ids.Point{Offset: offset}}) // Its listing also finds that, later.
}

// clearSuspect reports whether the marker is gone. One that stays costs only its checks.
func (l *Log) clearSuspect(ctx context.Context, suspect ids.Range) bool {
	return l.archive.isOwn && l.archive.store.Delete(ctx, l.getSuspectKey(suspect)) == nil
}

func (l *Log) listSuspects(ctx context.Context) (suspects []ids.Range, err error) {
	for fields, err := range listDocuments(ctx, l.archive.store, l.getDirectory()+"/suspects", suspectNameFormat) {
		if err != nil {
			return nil, err
		}
		suspects = append(suspects, ids.Range{
			First: ids.Point{Offset: ids.Offset(fields[0]), Position: ids.Position(fields[1])},
			End:   ids.Point{Offset: ids.Offset(fields[2]), Position: ids.Position(fields[3])},
		})
	}
	return suspects, nil
}
