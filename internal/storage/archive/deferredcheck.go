package archive

import (
	"context"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// A suspect within Task.Stalled has, as a rule, only lost its reporter. Its objects are probably intact but slow, and
// the nodes keep their log meanwhile. So their checks are deferred: one object after the uploads of each pass.

func (t *Task) isDeferred(ordered wire.ArchiveSuspect) bool {
	ranges := ids.NewRangeSet(ordered.Range)
	return len(ranges) > 0 && len(ranges.Subtract(t.Stalled)) == 0
}

// findDueDeferredCheck skips the ranges that have failed, which checkSuspects takes over.
func (u *Uploader) findDueDeferredCheck(task *Task) (ordered wire.ArchiveSuspect, isFound bool) {
	a := &u.audit
	index := slices.IndexFunc(a.ordered, func(ordered wire.ArchiveSuspect) bool {
		ranges, isSplit := a.remaining[ordered]
		return task.isDeferred(ordered) && !slices.Contains(a.checked, ordered) && (!isSplit || slices.ContainsFunc(ranges, u.hasNoFailure))
	})
	if index < 0 || task.Now.Sub(a.deferredErrorAt).Abs() < task.AuditInterval {
		return ordered, false
	}
	return a.ordered[index], true
}

func (u *Uploader) hasNoFailure(suspect ids.Range) bool { return u.failures[suspect] == nil }

// runDeferredCheck never fails, since an error would end the assignment and delay the uploads.
func (u *Uploader) runDeferredCheck(ctx context.Context, l *Log, source Source, task *Task) error {
	if ordered, isFound := u.findDueDeferredCheck(task); isFound && u.checkNextObject(ctx, l, source, task, ordered) != nil {
		u.audit.deferredErrorAt = task.Now
	}
	return nil
}

func (u *Uploader) checkNextObject(ctx context.Context, l *Log, source Source, task *Task, ordered wire.ArchiveSuspect) (err error) {
	a := &u.audit
	ranges, isSplit := a.remaining[ordered]
	if !isSplit {
		if ranges, err = l.splitSuspect(ctx, ordered.Range); err != nil {
			return err
		}
		a.remaining[ordered] = ranges
	}
	index := slices.IndexFunc(ranges, u.hasNoFailure)
	if index < 0 {
		return nil
	}
	if err := u.checkSuspect(ctx, l, source, ranges[index]); err != nil {
		return err
	}
	if !u.hasNoFailure(ranges[index]) {
		a.checks[ranges[index]] = suspectCheck{at: task.Now, delay: task.AuditInterval}
		u.publishExtent(source, task)
	} else if a.remaining[ordered] = slices.Delete(ranges, index, index+1); len(ranges) == 1 {
		a.checked = append(slices.Clip(a.checked), ordered)
	}
	return nil
}

// splitSuspect returns suspect, and each other object that overlaps it, since the primary merges adjacent ranges.
func (l *Log) splitSuspect(ctx context.Context, suspect ids.Range) ([]ids.Range, error) {
	ranges := []ids.Range{suspect}
	for segment, err := range l.listAfter(ctx, suspect.First) {
		if err != nil {
			return nil, err
		} else if segment.GetServedRange().First.Position >= suspect.End.Position {
			break
		}
		if segment.GetRange() != suspect {
			ranges = append(ranges, segment.GetRange())
		}
	}
	return ranges, nil
}
