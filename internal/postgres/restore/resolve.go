package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/epochlog/epochlog/internal/postgres/backup"
	"github.com/epochlog/epochlog/internal/postgres/basebackup"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

func listTargetSettings(target backup.Target) (settings []string) {
	switch {
	case !target.Time.IsZero():
		settings = append(settings, targetTimeName+"="+target.Time.UTC().Format(timestampLayout))
	case target.Name != "":
		settings = append(settings, "recovery_target_name="+target.Name)
	case target.LSN != 0:
		settings = append(settings, "recovery_target_lsn="+target.LSN.String())
	}
	if target.Timeline != 0 {
		settings = append(settings, fmt.Sprint(targetTimelineName, "=", target.Timeline))
	}
	return settings
}

// resolveTarget returns the settings that end the recovery of b. A time becomes the last transaction up to it. PostgreSQL
// would replay on to the next commit, and so the removal of files by a DROP DATABASE or DROP TABLESPACE that commits there.
func (o *RecoveryOptions) resolveTarget(ctx context.Context, a *logview.View, b *basebackup.Backup) ([]string, error) {
	target := o.Target
	if o.stored != nil {
		target = o.stored.Target
	}
	if target.Time.IsZero() || b.GetEnd().Compare(a.Last.GetEnd()) > 0 {
		return listTargetSettings(target), nil
	}
	timeline := cmp.Or(target.Timeline, a.Last.Timeline)
	line, err := a.FindHistory(ctx, timeline)
	if err != nil {
		return nil, err
	}
	if target.Timeline == 0 {
		err := backup.CheckTargetTime(ctx, a, line, b.GetEnd().LSN, walformat.OpenEnd, target.Time)
		if err != nil && !errors.Is(err, logview.ErrReleasedWAL) { // A gap before the target fails the recovery.
			return nil, err
		}
	}
	o.Report("Searching the WAL for the last commit up to %s.", target.Time.UTC().Format(timestampLayout))
	lastIncluded, firstExcluded, err := backup.FindTimeTarget(ctx, a, line, b.Start.LSN, target.Time)
	switch {
	case err != nil:
		return nil, err
	case firstExcluded < b.GetEnd().LSN: // PostgreSQL refuses a time within the backup, and one that the WAL does not reach.
		return listTargetSettings(target), nil
	case lastIncluded < b.GetEnd().LSN:
		return append(listTargetSettings(backup.Target{Timeline: timeline}), "recovery_target=immediate"), nil
	}
	// It stops before the next record, since PostgreSQL does not report the time of a commit that is the target itself.
	return append(listTargetSettings(backup.Target{LSN: lastIncluded + 1, Timeline: timeline}), "recovery_target_inclusive=off"), nil
}
