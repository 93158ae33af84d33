package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/storage/archive"
)

// abandonedAge is the time without a new object after which an incomplete backup is not running.
const abandonedAge = 24 * time.Hour

// DeleteUnlessLast deletes b. Unless allowsLast is true, it fails with ErrLastBackup or ErrNeededByWindow if no other backup replaces it.
// It marks b before it looks for another, so of two concurrent deletions or expiries at least one sees the other's mark.
// progress is that of reading the other.
func (r *Repository) DeleteUnlessLast(ctx context.Context, b *Backup, allowsLast bool, progress Progress) error {
	if allowsLast || b.State == StateIncomplete || b.IsInherited {
		return r.deleteObjects(ctx, b)
	}
	markKey := b.directory + "/" + deletionPrefix + generateSuffix()
	if err := r.createObject(ctx, markKey, []byte("\n")); err != nil {
		return err
	}
	if err := r.checkReplaced(ctx, b.ID, progress); err != nil {
		return errors.Join(err, r.getStore().Delete(context.WithoutCancel(ctx), markKey))
	}
	return r.deleteObjects(ctx, b)
}

// DeleteAbandoned deletes the incomplete ones of backups to which nothing was added for a day before now.
func (r *Repository) DeleteAbandoned(ctx context.Context, backups []*Backup, now time.Time) error {
	for _, b := range backups {
		if !b.isComplete() && !b.IsInherited && now.Sub(b.writtenAt) > abandonedAge {
			if err := r.deleteObjects(ctx, b); err != nil {
				return err
			}
		}
	}
	return nil
}

// CopyDescriptors stores the copy for each of backups that lacks it, as those of 0.4.0 do.
func (r *Repository) CopyDescriptors(ctx context.Context, backups []*Backup) (err error) {
	for _, b := range backups {
		if b.EndLSN != 0 && !b.hasDescriptorCopy && !b.IsInherited && !b.isMarkedForDeletion {
			err = errors.Join(err, r.writeDescriptor(ctx, b, descriptorCopyName))
		}
	}
	return err
}

// deleteObjects removes a backup in any state. An interruption leaves an incomplete one, with its marks.
func (r *Repository) deleteObjects(ctx context.Context, b *Backup) error {
	if b.IsInherited {
		return fmt.Errorf("backup %s belongs to the cluster from which this one was restored, whose objects it never deletes", b.ID)
	}
	for _, name := range []string{verifiedName, descriptorCopyName, descriptorName} {
		if err := r.getStore().Delete(ctx, b.directory+"/"+name); err != nil {
			return err
		}
	}
	var markKeys []string
	group, groupCtx := newWorkerGroup(ctx, DefaultJobCount())
	for entry, err := range archive.ListEntries(groupCtx, r.getStore(), b.directory) {
		if err != nil {
			return cmp.Or(group.Wait(), err)
		} else if !keyPattern.MatchString(entry.Key) {
			continue
		}
		if strings.HasPrefix(path.Base(entry.Key), deletionPrefix) {
			markKeys = append(markKeys, entry.Key)
		} else {
			group.Go(func() error { return r.getStore().Delete(groupCtx, entry.Key) })
		}
	}
	err := group.Wait()
	for _, key := range markKeys {
		if err == nil {
			err = r.getStore().Delete(ctx, key)
		}
	}
	return err
}
