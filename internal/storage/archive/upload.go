package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// maxPassSegments bounds one call of Advance, so that the archive's hold keeps moving.
	maxPassSegments = 8
	// maxPassOlderSegments bounds how long log that no node holds for the archive delays the log that all do.
	maxPassOlderSegments = 2
	// maxDamagedCopies bounds the objects that a store which damages every one gets of a segment.
	maxDamagedCopies = 3
)

var (
	// errBlocked reports a segment that this node cannot upload now, although the store works.
	errBlocked = errors.New("the segment cannot be uploaded")
	errStopped = errors.New("another node is the uploader now")
)

// listUploads returns the next local segments that the archive lacks. New ones come first, and
// leave room for one that fills a hole. Older log comes last.
func (u *Uploader) listUploads(source SegmentFinder, task *Task) []ids.Range {
	own, local := u.getReadable().Subtract(u.inherited), task.listLocalRanges(source)
	lacking := local.Subtract(own).Subtract(u.listOlderLog(source, task)).Subtract(u.blocked).Subtract(u.audit.unchecked)
	for _, bounds := range u.unfinished {
		if _, hasSuccessor := local.Find(bounds.End.Position); !hasSuccessor {
			lacking = lacking.Subtract(ids.RangeSet{bounds})
		}
	}
	split := func(ranges ids.RangeSet, maxCount int) (segments []ids.Range) {
		for _, rest := range ranges {
			for next := rest.First.Position; len(segments) < maxCount && next < rest.End.Position; {
				bounds, isFound := source.FindSegment(next) // It starts before next if a shorter object ends there.
				if !isFound {
					break
				}
				if next = bounds.End.Position; next > min(u.start.expired.Position, task.KeepFrom) {
					segments = append(segments, bounds)
				}
			}
		}
		return segments
	}
	tail := ids.NewSuffix(u.listed.GetEnd())
	added := split(lacking.Intersect(tail), maxPassSegments)
	added = append(added, split(lacking.Subtract(tail), max(1, maxPassSegments-len(added)))...)
	older := u.listOlderUploads(source, task)
	return append(added, older[:min(len(older), max(0, maxPassSegments-len(added)))]...)
}

// listOlderLog returns the local log that precedes both StartOffset and every object, as in a node's own longer window.
func (u *Uploader) listOlderLog(source SegmentFinder, task *Task) ids.RangeSet {
	end := ids.Point{Position: min(source.FindReleaseLimit(task.StartOffset), u.listed.GetFirst().Position)}
	if task.StartOffset == 0 || end.Position == 0 {
		return nil
	} else if last, isFound := source.FindSegment(end.Position - 1); isFound {
		end = last.End
	}
	return task.listLocalRanges(source).Subtract(ids.NewSuffix(end))
}

// listOlderUploads returns the next segments of listOlderLog, newest first, so that they leave no hole.
func (u *Uploader) listOlderUploads(source SegmentFinder, task *Task) (segments []ids.Range) {
	for rest := u.listOlderLog(source, task).Subtract(u.blocked).Subtract(u.unfinished); len(rest) > 0 && len(segments) < maxPassOlderSegments; {
		bounds, isFound := source.FindSegment(rest.GetEnd().Position - 1)
		if !isFound || bounds.End.Position <= min(u.start.expired.Position, task.KeepFrom) {
			break
		}
		segments, rest = append(segments, bounds), rest.Subtract(ids.RangeSet{bounds})
	}
	return segments
}

// uploadSegments reads each segment while the previous ones are still on their way, and commits them in order.
func (u *Uploader) uploadSegments(ctx context.Context, l *Log, source Source, task *Task) error {
	// Until committed has a result, the inventory belongs to the goroutines.
	committed := make(chan error, 1)
	committed <- nil
	previous, listed, damaged := u.last, u.listed, u.getUnreadable(ErrDamaged)
	send := func(bounds ids.Range) (*pendingSegment, error) {
		if staged := u.staging.claimSegment(bounds); staged != nil {
			return staged, nil
		}
		segment, err := l.describeSegment(ctx, source, bounds, task.Absent.Union(task.Unavailable))
		if _, isListed := listed.Find(bounds.First.Position); err == nil && isListed {
			err = l.chooseCopyNumber(ctx, segment, damaged)
		}
		if err != nil {
			return nil, err
		}
		return u.sendSegment(ctx, l, u.staging.newTimedSource(source, task), segment, task.KeyID)
	}
	u.staging.abortSegments(listed.GetEnd().Position) // Another node has stored them, or they were given up.
	for _, bounds := range u.listUploads(source, task) {
		pending, err := send(bounds)
		if err == nil && previous != nil && previous.End == pending.Start && previous.Checksum != pending.previousChecksum {
			pending.upload.Abort()
			err = fmt.Errorf("the local batch at offset %d does not continue the archive", pending.Start.Offset)
		}
		if errors.Is(err, errBlocked) {
			if _, hasSuccessor := task.listLocalRanges(source).Find(bounds.End.Position); hasSuccessor {
				u.blocked = u.blocked.Union(ids.RangeSet{bounds})
			} else {
				u.unfinished = u.unfinished.Union(ids.RangeSet{bounds})
			}
			continue
		} else if err != nil {
			return errors.Join(<-committed, err)
		}
		predecessor, result := committed, make(chan error, 1)
		go func() {
			err := <-predecessor
			if err == nil {
				err = u.commitSegment(ctx, l, &pending.Segment, pending.upload)
			}
			if pending.upload.Abort(); err == nil {
				u.publishExtent(source, task)
			}
			result <- err
		}()
		previous, committed = &pending.Segment, result
	}
	return <-committed
}

// describeSegment takes the checksum and the time from the checkpoint after bounds. It requires
// that this is on the branch, since the local log may be replaced meanwhile.
func (l *Log) describeSegment(ctx context.Context, source Source, bounds ids.Range, absent ids.RangeSet) (*Segment, error) {
	end := bounds.End
	buffer, err := source.Read(nil, end.Position, end.Position+record.MaxBatchBytes, 0)
	if err != nil || len(buffer) == 0 {
		// A detached range may end inside a segment, unless an object starts there.
		next, err := l.findAfter(ctx, end)
		if err != nil {
			return nil, err
		}
		if next == nil || next.Start != end {
			if _, isAbsent := absent.Find(end.Position); !isAbsent {
				return nil, errBlocked
			}
			return l.describeOpenSegment(source, bounds)
		}
		buffer = make([]byte, record.HeaderSize)
		if _, err := l.archive.readObject(ctx, next, 0, buffer); isUnreadable(err) {
			return l.describeOpenSegment(source, bounds)
		} else if err != nil {
			return nil, err
		}
	}
	next, err := record.ParseHeader(buffer)
	if err != nil || next.Start != end || next.Kind != record.KindCheckpoint || next.Term != l.terms.FindTermBefore(end.Position+1) {
		return nil, errBlocked
	}
	return &Segment{Start: bounds.First, End: end, Term: l.terms.FindTermBefore(end.Position), Checksum: next.PreviousChecksum, UnixNano: next.UnixNano}, nil
}

// describeOpenSegment reads all of bounds, to take the checksum and the time from its last batch.
func (l *Log) describeOpenSegment(source Source, bounds ids.Range) (*Segment, error) {
	segment := &Segment{Start: bounds.First, End: bounds.First, IsOpen: true}
	var buffer []byte
	for segment.End.Position < bounds.End.Position {
		var err error
		if buffer, err = source.Read(buffer[:0], segment.End.Position, bounds.End.Position, indexInterval); err != nil || len(buffer) == 0 {
			return nil, errBlocked
		}
		for batch := range record.CheckedBatches(buffer) {
			segment.End, segment.Term, segment.Checksum, segment.UnixNano = batch.End(), batch.Term, batch.Checksum, batch.UnixNano
		}
	}
	if segment.End != bounds.End || !l.isOnBranch(segment) {
		return nil, errBlocked
	}
	return segment, nil
}

// chooseCopyNumber makes segment supersede, or replace the start of, each object that starts with it, since none is overwritten.
func (l *Log) chooseCopyNumber(ctx context.Context, segment *Segment, damaged ids.RangeSet) error {
	for stored, err := range l.listAfter(ctx, segment.Start) {
		if err != nil {
			return err
		} else if stored.Start != segment.Start {
			break
		}
		if stored.End == segment.End && l.isInherited(&stored) {
			continue // Any object of this cluster is preferred.
		} else if stored.End == segment.End {
			segment.UnixNano, segment.IsOpen = stored.UnixNano, stored.IsOpen // Copies sort by number only if their names agree.
		}
		if stored.End.Position >= segment.End.Position {
			stored.CopyNumber++
		}
		segment.CopyNumber = max(segment.CopyNumber, stored.CopyNumber)
	}
	if _, isDamaged := damaged.Find(segment.Start.Position); segment.CopyNumber > maxCopyNumber || isDamaged && segment.CopyNumber > maxDamagedCopies {
		return errBlocked
	}
	return nil
}

// pendingSegment has been written to upload, which awaits its commit.
type pendingSegment struct {
	verifiedSegment
	upload Upload
}

func (u *Uploader) sendSegment(ctx context.Context, l *Log, source Source, segment *Segment, keyID topology.ArchiveKeyID) (*pendingSegment, error) {
	segment.KeyID = keyID
	segment.Key = segment.formatKey(l.getDirectory())
	upload := l.archive.store.Create(ctx, segment.Key)
	previous, err := (&segmentIndex{Segment: *segment, plaintextEnd: l.archive.plaintextEnd.Load()}).copyBatches(source, stoppableWriter{upload, u})
	if err != nil {
		upload.Abort()
		return nil, err
	}
	return &pendingSegment{verifiedSegment{*segment, previous}, upload}, nil
}

type stoppableWriter struct {
	output   io.Writer
	uploader *Uploader
}

func (w stoppableWriter) Write(data []byte) (int, error) {
	if w.uploader.isStopped.Load() {
		return 0, errStopped
	}
	return w.output.Write(data)
}

// copyBatches returns the checksum that the first batch follows.
func (x *segmentIndex) copyBatches(source Source, output io.Writer) (previous record.Checksum, err error) {
	buffer := make([]byte, 0, indexInterval)
	copied := chain{end: x.Start}
	for copied.end.Position < x.End.Position {
		if buffer, err = source.Read(buffer[:0], copied.end.Position, x.End.Position, indexInterval); err != nil {
			return 0, err
		}
		if len(buffer) == 0 {
			break
		}
		for batch, err := range record.Batches(buffer) {
			if copied.end == x.Start {
				copied.previous, copied.last = batch.PreviousChecksum, batch.PreviousChecksum
			}
			if err != nil || batch.Verify() != nil || batch.PreviousChecksum != copied.last {
				return 0, fmt.Errorf("the local batch at offset %d does not continue the log before it", copied.end.Offset)
			}
			x.add(batch.Header)
			copied.end, copied.last = batch.End(), batch.Checksum
		}
		if _, err := output.Write(buffer); err != nil {
			return 0, err
		}
	}
	if copied.end != x.End || copied.last != x.Checksum {
		return 0, fmt.Errorf("the local log was replaced before offset %d", x.End.Offset)
	}
	_, err = output.Write(x.encode())
	return copied.previous, err
}

// commitSegment counts an existing object only if all of it verifies: its name has the
// checksum that ends the chain, so it is then identical. Of a new one it reads the index back.
func (u *Uploader) commitSegment(ctx context.Context, l *Log, segment *Segment, upload Upload) error {
	if u.isStopped.Load() {
		return errStopped
	}
	err := upload.Commit()
	if errors.Is(err, ErrExists) {
		if l.archive.store.HasOtherWriter(ctx, segment.Key) {
			u.duplicateCount++
		}
		_, err = l.archive.verifySegment(ctx, segment)
	} else if err == nil {
		_, err = l.archive.readIndex(ctx, *segment)
	}
	if err != nil {
		delete(u.audit.checks, segment.GetRange())
		return l.handleReadFailure(ctx, segment, err)
	}
	u.audit.hasNewSegment = true
	if u.add(l, segment); u.failures[segment.GetRange()] != nil {
		u.clearSuspect(ctx, l, segment.GetRange())
	}
	if segment.IsOpen { // It may replace the start of a longer object.
		_, err = u.refresh(ctx, l, segment.Start, firstPageEntries)
	}
	return err
}

// listUncopiedLog returns the readable log of the archive's window that only an ancestor's prefix has.
func (u *Uploader) listUncopiedLog() ids.RangeSet {
	return u.inherited.Intersect(u.getReadable()).Intersect(ids.NewSuffix(u.start.expired))
}

// listCopies returns the part of listUncopiedLog that can be copied now.
func (u *Uploader) listCopies() ids.RangeSet { return u.listUncopiedLog().Subtract(u.blocked) }

// copyInherited copies some objects of the ancestors, oldest first, since a live one expires those next.
func (u *Uploader) copyInherited(ctx context.Context, l *Log, _ Source, task *Task) error {
	lacking := u.listCopies()
	if len(lacking) == 0 || u.isExpiryDue(task) {
		return nil
	}
	var originals []Segment
	for original, err := range l.listAfter(ctx, lacking[0].First) {
		if err != nil {
			return err
		}
		if original.End.Position > lacking[0].End.Position || !l.isInherited(&original) || len(originals) == maxPassSegments {
			break
		}
		originals = append(originals, original)
	}
	if len(originals) == 0 {
		u.blocked = u.blocked.Union(lacking[:1]) // The next audit finds what has changed.
	}
	for _, original := range originals {
		if err := u.copySegment(ctx, l, &original, task.KeyID); isUnreadable(err) {
			u.blocked = u.blocked.Union(ids.RangeSet{original.GetServedRange()})
			_ = l.handleReadFailure(ctx, &original, err) // The next audit checks the suspect.
		} else if err != nil {
			return err
		}
	}
	return nil
}

// copySegment never decrypts an object for good: without keyID, the copy has the original's key.
func (u *Uploader) copySegment(ctx context.Context, l *Log, original *Segment, keyID topology.ArchiveKeyID) error {
	x := &segmentIndex{Segment: *original, plaintextEnd: l.archive.plaintextEnd.Load()}
	x.KeyID = cmp.Or(keyID, original.KeyID)
	x.ReplacedEnd = ids.Point{} // CopyNumber stays, since it ranks the copy against longer objects with the same start.
	x.Key = x.formatKey(l.getDirectory())
	upload := l.archive.store.Create(ctx, x.Key)
	defer upload.Abort()
	_, err := l.archive.visitBatches(ctx, original, func(batches []byte) error {
		for batch := range record.CheckedBatches(batches) {
			x.add(batch.Header)
		}
		_, err := stoppableWriter{upload, u}.Write(batches)
		return err
	})
	if err == nil {
		_, err = upload.Write(x.encode())
	}
	if err != nil {
		return err
	}
	return u.commitSegment(ctx, l, &x.Segment, upload)
}
