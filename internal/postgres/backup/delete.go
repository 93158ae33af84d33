package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/storage/archive"
)

// abandonedAge is the time without a new object after which an incomplete backup is not running.
const abandonedAge = 24 * time.Hour

// ErrLastBackup refuses a deletion.
var ErrLastBackup = errors.New("no other backup can be restored to the end of the log")

// DeleteUnlessLast deletes b, but fails with ErrLastBackup if no other backup replaces it and allowsLast is false.
// It marks b before it looks for another, so of two concurrent calls at least one sees the other's mark.
func (r *Repository) DeleteUnlessLast(ctx context.Context, b *Backup, allowsLast bool) error {
	if allowsLast || !b.Reach.IsLogEnd || b.IsInherited {
		return r.deleteObjects(ctx, b)
	}
	markKey := b.directory + "/" + deletionPrefix + generateSuffix()
	if err := r.createObject(ctx, markKey, []byte("\n")); err != nil {
		return err
	}
	backups, err := r.List(ctx)
	if err == nil {
		err = ErrLastBackup
	}
	for _, other := range backups {
		if !other.Reach.IsLogEnd || other.isMarkedForDeletion {
			continue
		}
		if err = r.checkReplacement(ctx, other); err == nil {
			return r.deleteObjects(ctx, b)
		}
	}
	return errors.Join(err, r.getStore().Delete(context.WithoutCancel(ctx), markKey))
}

// checkReplacement fails unless b outlasts the loss of the cluster, and the removal of an ancestor's objects.
func (r *Repository) checkReplacement(ctx context.Context, b *Backup) error {
	if b.IsInherited {
		return fmt.Errorf("%w, except for %s of the cluster from which this one was restored", ErrLastBackup, b.ID)
	} else if !r.HasCluster {
		return nil
	}
	_, err := r.findArchivedReach(ctx, b)
	if isLackOfWAL(err) || err != nil && !r.Snapshot.HasSegment() {
		return fmt.Errorf("%w without the cluster, until the archive has the WAL of %s, about archive_interval after its end",
			ErrLastBackup, b.ID)
	}
	return err
}

// DeleteAbandoned deletes the incomplete ones of backups to which nothing was added for a day before now.
func (r *Repository) DeleteAbandoned(ctx context.Context, backups []*Backup, now time.Time) error {
	for _, b := range backups {
		if b.State == StateIncomplete && !b.IsInherited && now.Sub(b.writtenAt) > abandonedAge {
			if err := r.deleteObjects(ctx, b); err != nil {
				return err
			}
		}
	}
	return nil
}

// deleteObjects removes a backup in any state. An interruption leaves an incomplete one.
func (r *Repository) deleteObjects(ctx context.Context, b *Backup) error {
	if b.IsInherited {
		return fmt.Errorf("backup %s belongs to the cluster from which this one was restored, whose objects it never deletes", b.ID)
	}
	if err := r.getStore().Delete(ctx, b.directory+"/"+descriptorName); err != nil {
		return err
	}
	group, groupCtx := newWorkerGroup(ctx, DefaultJobCount())
	for entry, err := range archive.ListEntries(groupCtx, r.getStore(), b.directory) {
		if err != nil {
			return cmp.Or(group.Wait(), err)
		} else if keyPattern.MatchString(entry.Key) {
			group.Go(func() error { return r.getStore().Delete(groupCtx, entry.Key) })
		}
	}
	return group.Wait()
}
