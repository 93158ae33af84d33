package archive

import (
	"context"
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// maxPassDeletions keeps expiry from delaying uploads for long.
const maxPassDeletions = 4 * maxPassSegments

// expiryLimits is all that an expiry by backups depends on, so it needs no periodic request.
type expiryLimits struct {
	offset   ids.Offset
	position ids.Position
}

// getExpiryLimits spares the last segment, from which a cluster is restored.
func (u *Uploader) getExpiryLimits(task *Task) expiryLimits {
	limits := expiryLimits{topology.UnboundedOffset, min(task.KeepFrom, u.last.Start.Position)}
	if task.ExpiresByBackups {
		limits.offset = task.KeepOffset
	} else if task.KeepsUntilTrim && !u.isStoreFull { // A full store could never take the log that justifies a later trim.
		limits.offset = max(u.storedTrim, task.Branch.TrimOffset)
	}
	return limits
}

func (u *Uploader) isExpiryDue(task *Task) bool {
	if !u.expiredAt.IsZero() && u.isDeferred(task) {
		return false
	}
	if task.ExpiresByBackups && (task.KeepOffset == 0 || u.last != nil && u.getExpiryLimits(task) == u.finishedLimits) {
		return false
	}
	return task.MaxAge > 0 && u.last != nil && task.Now.Sub(u.expiredAt).Abs() >= min(task.MaxAge/8, task.AuditInterval)
}

// expireSegments never fails, since a store that refuses deletions must still get uploads.
func (u *Uploader) expireSegments(ctx context.Context, l *Log, _ Source, task *Task) error {
	if !u.isExpiryDue(task) {
		return nil
	}
	hasMore, err := u.advanceExpiry(ctx, l, task)
	if u.expiryError, u.expiredAt = err, (time.Time{}); err != nil || !hasMore {
		u.expiredAt = task.Now
	}
	if err == nil && !hasMore {
		u.finishedLimits = u.getExpiryLimits(task)
	}
	return nil
}

// advanceExpiry records the new start before it deletes, so that nobody takes expired log for lost.
// It records another only once all before the last is deleted.
func (u *Uploader) advanceExpiry(ctx context.Context, l *Log, task *Task) (hasMore bool, err error) {
	// After an override, the claims that a deposed primary knows do not count.
	if newest, err := l.findNewestBranch(ctx); err != nil || newest.lastTerm > l.terms.LastTerm() {
		return false, err
	}
	if hasMore, err = u.deleteExpired(ctx, l, task, u.start.expired); hasMore || err != nil {
		return hasMore, err
	}
	next := u.start
	if next.expired, err = u.findExpiredEnd(ctx, l, task); err != nil || next == u.start {
		return false, err
	}
	if err = u.replaceStart(ctx, l, next); !errors.Is(err, ErrFull) {
		return true, err
	}
	// A full store takes the record only after deletions. If it still refuses, the extent carries it to the next audit.
	if _, err = u.deleteExpired(ctx, l, task, next.expired); u.replaceStart(ctx, l, next) != nil {
		u.start = next
	}
	return true, err
}

func (u *Uploader) mayExpire(segment *Segment, task *Task) bool {
	limits := u.getExpiryLimits(task)
	return segment.End.Position <= limits.position && segment.End.Offset <= limits.offset
}

// exceedsMaxAge takes a segment for no newer than its object, since the primary's clock may have been ahead.
func (t *Task) exceedsMaxAge(segment *Segment) bool {
	return t.Now.Sub(time.Unix(0, segment.UnixNano)) > t.MaxAge || !segment.StoredAt.IsZero() && t.Now.Sub(segment.StoredAt) > t.MaxAge
}

// findExpiredEnd requires that log is old by two clocks, the cluster's and the store's. So one clock
// that jumps ahead deletes nothing. A segment is as old as any after it, whatever its own times say.
func (u *Uploader) findExpiredEnd(ctx context.Context, l *Log, task *Task) (end ids.Point, err error) {
	storeTime, err := l.archive.store.ReadTime(ctx)
	if err != nil {
		return end, err
	}
	end = u.start.expired
	count := 0
	// Log that nobody has or claims needs no second clock. The record of its expiry may have been lost.
	unclaimed := task.Absent.Subtract(ids.NewSuffix(ids.Point{Position: task.KeepFrom}).Subtract(task.Unowed))
	for segment, err := range l.listAfter(ctx, end) {
		hole, isOld := ids.NewRangeSet(ids.Range{First: end, End: segment.Start}), task.exceedsMaxAge(&segment)
		if task.ExpiresByBackups {
			isOld = segment.Start.Offset <= task.KeepOffset
		}
		if err == nil && len(hole) > 0 && len(hole.Subtract(unclaimed)) == 0 && isOld {
			end = segment.Start
		}
		if count++; err != nil || !u.mayExpire(&segment, task) || count > auditSegmentCount {
			return end, err
		}
		if task.ExpiresByBackups || isOld && storeTime.Sub(segment.StoredAt) > task.MaxAge {
			end = segment.End
		}
	}
	return end, nil
}

// deleteExpired deletes from the start, in order, on every branch. It never deletes an object of an ancestor, which may be alive.
func (u *Uploader) deleteExpired(ctx context.Context, l *Log, task *Task, end ids.Point) (hasMore bool, err error) {
	deletedCount := 0
	for segment, err := range l.listObjects(ctx, l.archive.Cluster, 0) {
		if err != nil || !u.mayExpire(&segment, task) || segment.End.Position > end.Position || deletedCount == maxPassDeletions {
			return deletedCount == maxPassDeletions, err
		}
		if err := l.archive.store.Delete(ctx, segment.Key); err != nil {
			return false, err
		}
		if deletedCount++; l.isOnBranch(&segment) {
			u.listed = u.listed.Subtract(ids.RangeSet{segment.GetRange()})
		}
	}
	return false, nil
}
