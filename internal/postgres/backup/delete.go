package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/storage/archive"
)

// abandonedAge is the time without a new object after which an incomplete backup is not running.
const abandonedAge = 24 * time.Hour

// These refuse a deletion.
var (
	ErrLastBackup     = errors.New("no other backup can be restored to the end of the log")
	ErrNeededByWindow = errors.New("recovery_window needs this backup")
)

// DeleteUnlessLast deletes b. Unless allowsLast is true, it fails with ErrLastBackup or ErrNeededByWindow if no other backup replaces it.
// It marks b before it looks for another, so of two concurrent deletions or expiries at least one sees the other's mark.
func (r *Repository) DeleteUnlessLast(ctx context.Context, b *Backup, allowsLast bool) error {
	mayBeNeeded := b.Reach.IsLogEnd || r.RecoveryWindow > 0 && b.State == StateRestorable
	if allowsLast || !mayBeNeeded || b.IsInherited {
		return r.deleteObjects(ctx, b)
	}
	markKey := b.directory + "/" + deletionPrefix + generateSuffix()
	if err := r.createObject(ctx, markKey, []byte("\n")); err != nil {
		return err
	}
	others, err := r.List(ctx)
	others = slices.DeleteFunc(others, func(other *Backup) bool {
		return other.ID == b.ID || other.isMarkedForDeletion || other.IsRegistered() && !b.IsRegistered()
	})
	if err == nil && b.Reach.IsLogEnd {
		err = r.checkAnyReplacement(ctx, others, ErrLastBackup, func(other *Backup) bool { return other.Reach.IsLogEnd })
	}
	if err == nil && r.RecoveryWindow > 0 {
		err = r.checkWindowWithout(ctx, b, others)
	}
	if err == nil {
		return r.deleteObjects(ctx, b)
	}
	return errors.Join(err, r.getStore().Delete(context.WithoutCancel(ctx), markKey))
}

// checkAnyReplacement returns refusal if isSuitable accepts none of others.
func (r *Repository) checkAnyReplacement(ctx context.Context, others []*Backup, refusal error, isSuitable func(*Backup) bool) error {
	err := refusal
	for _, other := range others {
		if err != nil && isSuitable(other) {
			err = r.checkReplacement(ctx, other)
		}
	}
	return err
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

// deleteObjects removes a backup in any state. An interruption leaves an incomplete one, with its marks.
func (r *Repository) deleteObjects(ctx context.Context, b *Backup) error {
	if b.IsInherited {
		return fmt.Errorf("backup %s belongs to the cluster from which this one was restored, whose objects it never deletes", b.ID)
	}
	if err := r.getStore().Delete(ctx, b.directory+"/"+descriptorName); err != nil {
		return err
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
