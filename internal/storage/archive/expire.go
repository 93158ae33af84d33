package archive

import (
	"context"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const (
	// maxPassDeletions keeps expiry from delaying uploads for long.
	maxPassDeletions  = 4 * maxPassSegments
	maxExpiryInterval = time.Minute
)

func (u *Uploader) isExpiryDue(task *Task) bool {
	return task.MaxAge > 0 && u.last != nil && task.Now.Sub(u.expiredAt) >= min(task.MaxAge/8, maxExpiryInterval)
}

// expireSegments deletes from the start, in order, so it leaves no hole. It never deletes
// the last segment, or one of an ancestor, which may be alive.
//
// A segment must be old by two clocks: the cluster's, and the store's as of the last upload.
// So one clock that jumps ahead deletes nothing.
func (u *Uploader) expireSegments(ctx context.Context, l *Log, task *Task) error {
	if !u.isExpiryDue(task) {
		return nil
	}
	// After an override, the holds that a deposed primary knows do not count.
	if newest, err := l.archive.FindNewestBranch(ctx, l.id); err != nil || newest.Terms.LastTerm() > l.terms.LastTerm() {
		u.expiredAt = task.Now
		return err
	}
	var storeTime time.Time
	for last, err := range l.ListSegments(ctx, u.last.Start.Offset) {
		if err != nil {
			return err
		}
		storeTime = last.StoredAt
		break
	}
	deletedCount := 0
	for segment, err := range l.listObjects(ctx, l.archive.Cluster, ids.Offset(0)) {
		if err != nil {
			return err
		}
		isOld := storeTime.Sub(segment.StoredAt) > task.MaxAge && task.Now.Sub(time.Unix(0, segment.UnixNano)) > task.MaxAge
		if !isOld || segment.End.Position > min(task.KeepFrom, u.last.Start.Position) || deletedCount == maxPassDeletions {
			break
		}
		if err := l.archive.store.Delete(ctx, segment.Key); err != nil {
			return err
		}
		deletedCount++
	}
	if deletedCount < maxPassDeletions {
		u.expiredAt = task.Now
	}
	return u.findFirst(ctx, l)
}
