package backup

import (
	"context"
	"errors"
	"path"
	"slices"

	"github.com/epochlog/epochlog/internal/storage/archive"
)

// ListUncopied returns the directories of the complete backups that another store lacks in whole or in part. It opens that
// only if there is a backup. A log that moves leaves its ancestors behind, so an inherited one belongs in the log's own directory.
func (r *Repository) ListUncopied(ctx context.Context, openOther func() (archive.Store, error)) (directories []string, err error) {
	backups, err := r.listObjects(ctx)
	backups = slices.DeleteFunc(backups, func(b *Backup) bool { return !b.isComplete() || b.isMarkedForDeletion })
	if err != nil || len(backups) == 0 {
		return nil, err
	}
	isOfLastGeneration := func(b *Backup) bool { return b.pinOffset >= r.Snapshot.Branch.TrimOffset }
	if slices.ContainsFunc(backups, isOfLastGeneration) { // The WAL of an earlier one stays in this store too.
		backups = slices.DeleteFunc(backups, func(b *Backup) bool { return b.hasPin && !isOfLastGeneration(b) })
	}
	other, err := openOther()
	if err != nil {
		return nil, err
	}
	own := r.getOwnDirectory()
	copies, err := listDirectories(ctx, other, own)
	if err != nil && !errors.Is(err, archive.ErrWrongStore) { // The nodes create a new directory.
		return nil, err
	}
	for _, b := range backups {
		switch copied, err := Find(copies, b.ID); {
		case err == nil && copied.isComplete() && copied.hasPin == b.hasPin && copied.partCount == b.partCount && copied.partBytes == b.partBytes:
		case b.IsInherited:
			directories = append(directories, b.directory+", as "+path.Join(own, b.ID))
		default:
			directories = append(directories, b.directory)
		}
	}
	return directories, nil
}
