package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const (
	// maxPassSegments bounds one call of Advance, so that the archive's hold keeps moving.
	maxPassSegments = 8
	// abandonedUploadAge is when an unfinished upload is taken for that of a dead process.
	abandonedUploadAge = 24 * time.Hour
	// ReadBytes is the most that an Uploader asks of its Source at once.
	ReadBytes = 256 << 10
)

// ErrLogMissing reports that the local log begins after the archive's end.
var ErrLogMissing = errors.New("the log after the archive's end is not on this node")

// SegmentFinder is the part of a Source that does no I/O.
type SegmentFinder interface {
	GetState() wal.State
	FindSegmentAfter(position ids.Position) (start ids.Point, isFound bool)
}

// Source is the local log.
type Source interface {
	SegmentFinder
	// Read is wal.Log.Read.
	Read(buffer []byte, from, to ids.Position, maxBytes int) ([]byte, error)
}

// Task is what an Uploader knows of the cluster during one call.
type Task struct {
	Log    ids.LogID
	Branch Branch
	// Saved is the end of the local log that is saved, and so is on Branch.
	Saved ids.Position
	// StartOffset permits a gap before it, if the local log lacks those records.
	StartOffset ids.Offset
	// ForcedTerm is the last term that an override began, or 0.
	ForcedTerm ids.Term
	// MaxAge, if positive, expires the segments that are older and end by KeepFrom.
	MaxAge   time.Duration
	KeepFrom ids.Position
	Now      time.Time
}

// Uploader extends one branch of one log. Its zero value is ready, and it reads the
// archive's state anew after any error. It is not safe for concurrent use.
type Uploader struct {
	// Extent is valid if the last call of Advance has set IsSurveyed.
	Extent     wire.ArchiveExtent
	IsSurveyed bool
	// last is the archive's last segment, or nil.
	last      *Segment
	branchKey string
	expiredAt time.Time
}

// HasWork reports whether Advance would do more than check the store.
func (u *Uploader) HasWork(source SegmentFinder, task *Task) bool {
	return !u.IsSurveyed || u.branchKey != task.Branch.getKey("") || u.hasFinishedSegment(source, task) || u.isExpiryDue(task)
}

func (u *Uploader) hasFinishedSegment(source SegmentFinder, task *Task) bool {
	end, isFound := source.FindSegmentAfter(max(source.GetState().First.Position, u.Extent.End.Position))
	return isFound && end.Position < task.Saved
}

// Advance publishes the branch, uploads some finished segments and deletes some expired ones.
func (u *Uploader) Advance(ctx context.Context, a *Archive, source Source, task *Task) (err error) {
	defer func() { u.IsSurveyed = err == nil }()
	l := a.GetLog(task.Log, task.Branch.Terms)
	if err := a.CheckIdentity(ctx); err != nil {
		return err
	}
	if key := task.Branch.getKey(""); u.branchKey != key {
		if err := ignoreExisting(writeDocument(ctx, a.store, task.Branch.getKey(l.getDirectory()), task.Branch)); err != nil {
			return err
		}
		u.branchKey = key
	}
	if !u.IsSurveyed {
		if err := u.surveyArchive(ctx, l, task); err != nil {
			return err
		}
	}
	if err := u.uploadSegments(ctx, l, source, task); err != nil {
		return err
	}
	if err := u.expireSegments(ctx, l, task); err != nil {
		return err
	}
	return a.CheckIdentity(ctx) // A volume that was unmounted meanwhile has taken nothing.
}

// surveyArchive reads the last segment whole, because its uploader may have died
// between finding it damaged and saying so.
func (u *Uploader) surveyArchive(ctx context.Context, l *Log, task *Task) (err error) {
	u.Extent = wire.ArchiveExtent{DuplicateCount: u.Extent.DuplicateCount}
	if u.last, err = l.FindLast(ctx); err != nil {
		return err
	}
	if u.last != nil {
		u.Extent.End, u.Extent.EndTime = u.last.End, time.Unix(0, u.last.UnixNano).UTC()
		_, err := l.verifySegment(ctx, u.last)
		if err := errors.Join(err, u.findFirst(ctx, l)); err != nil {
			return err
		}
	}
	gaps, err := l.ListGaps(ctx)
	if err != nil {
		return err
	}
	for _, gap := range gaps {
		u.noteGap(gap)
	}
	// Leftovers cost only space, and the credentials may not permit this.
	_ = l.archive.store.AbortUploads(ctx, l.getDirectory(), task.Now.Add(-abandonedUploadAge))
	u.Extent.Fork, err = l.findFork(ctx, task.ForcedTerm)
	return err
}

func (u *Uploader) findFirst(ctx context.Context, l *Log) error {
	for first, err := range l.ListSegments(ctx, 0) {
		u.Extent.First = first.Start
		return err
	}
	return nil
}

func (u *Uploader) noteGap(gap Gap) {
	if u.Extent.Gap == nil || gap.To.Offset >= u.Extent.Gap.End.Offset {
		u.Extent.Gap = &wire.ArchiveRange{First: gap.From, End: gap.To, Time: gap.RecordedAt}
	}
}

// findFork returns the archived log that the override of forcedTerm gave up, or nil.
func (l *Log) findFork(ctx context.Context, forcedTerm ids.Term) (fork *wire.ArchiveRange, err error) {
	for _, term := range l.terms {
		if forcedTerm == 0 || term.Term < forcedTerm {
			continue
		}
		keptCount := 0
		for segment, err := range l.listObjects(ctx, l.archive.Cluster, term.Start.Offset) {
			if err != nil {
				return nil, err
			}
			if segment.Term < forcedTerm && !l.isOnBranch(&segment) {
				fork, keptCount = &wire.ArchiveRange{First: term.Start, End: segment.End, Time: time.Unix(0, segment.UnixNano).UTC()}, 0
			} else if keptCount++; keptCount == maxPageEntries {
				break
			}
		}
		break
	}
	return fork, nil
}

// findStart returns where the next segment begins, after recording a gap if there is one.
func (u *Uploader) findStart(ctx context.Context, l *Log, first ids.Point, task *Task) (ids.Point, error) {
	if u.last != nil && first.Position <= u.last.End.Position {
		return u.last.End, nil
	}
	if first.Offset > task.StartOffset {
		return first, fmt.Errorf("%w: the archive needs offset %d, and the node's first is %d", ErrLogMissing, max(u.Extent.End.Offset, task.StartOffset), first.Offset)
	}
	if u.last == nil && first.Position == 0 {
		return first, nil
	}
	gap := Gap{From: u.Extent.End, To: first, RecordedAt: task.Now.UTC(), Term: l.terms.FindTermBefore(first.Position + 1)}
	key := fmt.Sprintf("%s/gaps/%016x-%016x.json", l.getDirectory(), gap.To.Offset, gap.Term)
	if err := ignoreExisting(writeDocument(ctx, l.archive.store, key, gap)); err != nil {
		return first, err
	}
	u.noteGap(gap)
	return first, nil
}

// uploadSegments reads each segment while the previous ones are still on their way, and commits them in order.
func (u *Uploader) uploadSegments(ctx context.Context, l *Log, source Source, task *Task) error {
	if !u.hasFinishedSegment(source, task) {
		return nil
	}
	start, err := u.findStart(ctx, l, source.GetState().First, task)
	if err != nil {
		return err
	}
	var previous *Segment
	if u.last != nil && u.last.End == start {
		previous = u.last
	}
	committed := make(chan error, 1)
	committed <- nil
	for range maxPassSegments {
		end, isFound := source.FindSegmentAfter(start.Position)
		if !isFound || end.Position >= task.Saved { // Until its checkpoint is saved, a successor may extend the segment.
			break
		}
		segment, upload, err := l.writeSegment(ctx, source, previous, start, end)
		if err != nil {
			return errors.Join(<-committed, err)
		}
		predecessor, result := committed, make(chan error, 1)
		go func() {
			err := <-predecessor
			if err == nil {
				err = u.commitSegment(ctx, l, segment, upload)
			}
			upload.Abort()
			result <- err
		}()
		start, previous, committed = end, segment, result
	}
	return <-committed
}

// writeSegment requires that the batches are on the branch, since the local log may be replaced meanwhile.
func (l *Log) writeSegment(ctx context.Context, source Source, previous *Segment, start, end ids.Point) (*Segment, Upload, error) {
	buffer, err := source.Read(make([]byte, 0, ReadBytes), end.Position, end.Position+record.MaxBatchBytes, 0)
	if err != nil {
		return nil, nil, err
	}
	next, err := record.ParseHeader(buffer)
	if err != nil || next.Start != end || next.Kind != record.KindCheckpoint || next.Term != l.terms.FindTermBefore(end.Position+1) {
		return nil, nil, fmt.Errorf("the local log was replaced at offset %d", end.Offset)
	}
	x := &segmentIndex{Segment: Segment{Start: start, End: end, Term: l.terms.FindTermBefore(end.Position), Checksum: next.PreviousChecksum, UnixNano: next.UnixNano}}
	x.Key = x.formatKey(l.getDirectory())
	upload := l.archive.store.Create(ctx, x.Key)
	if err := x.copyBatches(source, previous, buffer, upload); err != nil {
		upload.Abort()
		return nil, nil, err
	}
	return &x.Segment, upload, nil
}

func (x *segmentIndex) copyBatches(source Source, previous *Segment, buffer []byte, output io.Writer) (err error) {
	copied := chain{end: x.Start}
	if previous != nil {
		copied.last = previous.Checksum
	}
	for copied.end.Position < x.End.Position {
		if buffer, err = source.Read(buffer[:0], copied.end.Position, x.End.Position, ReadBytes); err != nil {
			return err
		}
		if len(buffer) == 0 {
			break
		}
		for batch, err := range record.Batches(buffer) {
			if err != nil || batch.Verify() != nil || batch.PreviousChecksum != copied.last && (previous != nil || copied.end != x.Start) {
				return fmt.Errorf("the local batch at offset %d does not continue the archive", copied.end.Offset)
			}
			x.add(batch.Header)
			copied.end, copied.last = batch.End(), batch.Checksum
		}
		if _, err := output.Write(buffer); err != nil {
			return err
		}
	}
	if copied.end != x.End || copied.last != x.Checksum {
		return fmt.Errorf("the local log was replaced before offset %d", x.End.Offset)
	}
	_, err = output.Write(x.encode())
	return err
}

// commitSegment counts an existing object only if all of it verifies: its name has the
// checksum that ends the chain, so it is then identical. Of a new one it reads the index back.
func (u *Uploader) commitSegment(ctx context.Context, l *Log, segment *Segment, upload Upload) error {
	err := upload.Commit()
	if errors.Is(err, ErrExists) {
		u.Extent.DuplicateCount++
		_, err = l.verifySegment(ctx, segment)
	} else if err == nil {
		_, err = l.archive.readIndex(ctx, *segment)
	}
	if err != nil {
		return err
	}
	if u.last == nil {
		u.Extent.First = segment.Start
	}
	u.last, u.Extent.End, u.Extent.EndTime = segment, segment.End, time.Unix(0, segment.UnixNano).UTC()
	return nil
}
