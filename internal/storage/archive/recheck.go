package archive

import (
	"context"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// recheckState is the progress in Task.Recheck. Those objects are probably intact but slow, and the
// nodes keep their log meanwhile. So one of them is read after the uploads of each pass.
type recheckState struct {
	finished wire.ArchiveRecheck
	// failedAt is when a check last ended without a result.
	failedAt time.Time
}

// listDueRechecks returns the log that is left to check, or none before the first audit and during the delay after a failure.
func (u *Uploader) listDueRechecks(task *Task) ids.RangeSet {
	if u.audit.auditedAt.IsZero() || task.Now.Sub(u.recheck.failedAt).Abs() < task.AuditInterval {
		return nil
	} else if u.recheck.finished.Round != task.Recheck.Round {
		return task.Recheck.Ranges
	}
	return task.Recheck.Ranges.Subtract(u.recheck.finished.Ranges)
}

// runRecheck never fails, since an error would end the assignment and delay the uploads.
func (u *Uploader) runRecheck(ctx context.Context, l *Log, source Source, task *Task) error {
	finished := &u.recheck.finished
	if finished.Round != task.Recheck.Round {
		*finished = wire.ArchiveRecheck{Round: task.Recheck.Round}
	}
	if due := u.listDueRechecks(task); len(due) > 0 {
		if end, err := u.recheckFirstObject(ctx, l, source, task, due[0]); err != nil {
			u.recheck.failedAt = task.Now
		} else {
			finished.Ranges = finished.Ranges.Union(ids.NewRangeSet(ids.Range{First: due[0].First, End: end}))
		}
	}
	return nil
}

// recheckFirstObject returns the end of the object or the hole at which due starts. A bad
// object counts as checked only once it has a marker, which tells the next uploader.
func (u *Uploader) recheckFirstObject(ctx context.Context, l *Log, source Source, task *Task, due ids.Range) (ids.Point, error) {
	segment, err := l.findAfter(ctx, due.First)
	if err != nil {
		return ids.Point{}, err
	}
	if segment == nil || segment.Start.Position > due.First.Position {
		_, err := u.refresh(ctx, l, due.First, 1)
		if segment == nil {
			return due.End, err
		}
		return segment.Start, err
	}
	object := segment.GetRange()
	if err := u.checkSuspect(ctx, l, source, object); err != nil || u.failures[object] == nil {
		return segment.End, err
	}
	u.audit.checks[object] = suspectCheck{at: task.Now, delay: task.AuditInterval}
	return segment.End, l.writeMarker(ctx, object)
}
