package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/units"
)

// These refuse a deletion.
var (
	ErrLastBackup     = errors.New("no other backup can be restored to the end of the log")
	ErrNeededByWindow = errors.New("recovery_window needs this backup")
)

// replacementProof shows that other backups restore all that one does, or would after a repair.
type replacementProof struct {
	*Repository
	deleted *Backup
	// backups is a listing after the mark of the deletion.
	backups  []*Backup
	progress Progress
	// results has those of checkUsable.
	results map[*Backup]error
}

// checkReplaced fails with ErrLastBackup or ErrNeededByWindow unless the backup with the given ID, in any state, may be deleted.
func (r *Repository) checkReplaced(ctx context.Context, id string, progress Progress) error {
	backups, err := r.List(ctx)
	if err != nil {
		return err
	}
	deleted, err := Find(backups, id)
	if err != nil || deleted.State == StateIncomplete { // Another deletion was faster.
		return nil //nolint:nilerr // There is nothing left to protect.
	}
	p := replacementProof{r, deleted, backups, progress, map[*Backup]error{}}
	if err := p.requireOther(ctx, ErrLastBackup, func(other *Backup) (bool, error) { return other.Reach.IsLogEnd, nil }); err != nil {
		return err
	} else if r.RecoveryWindow == 0 {
		return nil
	}
	w, err := r.readWindow(ctx, time.Now())
	if err == nil && len(deleted.reaches) == 0 {
		err = p.checkUnknownReach(ctx, w)
	}
	for _, reach := range deleted.reaches {
		if err == nil {
			err = p.checkReach(ctx, w, &reach)
		}
	}
	return err
}

// checkReach requires another backup for each timeline of reach that the window may need.
func (p *replacementProof) checkReach(ctx context.Context, w window, reach *Reach) error {
	lines, err := reach.listLines(ctx)
	for _, line := range lines {
		if err != nil || p.hasEndedBefore(w, reach.Generation, line.GetTimeline()) {
			break
		}
		var end walformat.LSN
		if end, _, err = reach.findEnd(ctx, line); err == nil {
			err = p.requireCover(ctx, w, reach.Generation, line, end)
		}
	}
	return err
}

// checkUnknownReach assumes that a backup whose descriptor or WAL cannot be read would serve every timeline of its generation.
func (p *replacementProof) checkUnknownReach(ctx context.Context, w window) error {
	current := FindCurrent(p.backups).Reach
	if p.deleted.generation < current.Generation {
		if p.hasEndedBefore(w, current.Generation, 0) {
			return nil
		}
		return fmt.Errorf("%w, which may restore the time before a start-over of the log", ErrNeededByWindow)
	}
	lines, err := w.listTimelines(ctx, p.backups)
	for _, line := range lines {
		if err == nil {
			err = p.requireCover(ctx, w, current.Generation, line, walformat.OpenEnd)
		}
	}
	if isLackOfWAL(err) {
		return fmt.Errorf("%w, as far as the log shows: %w", ErrNeededByWindow, err)
	}
	return err
}

// hasEndedBefore reports whether a backup of a later generation or timeline finished before the window.
func (p *replacementProof) hasEndedBefore(w window, generation client.Offset, timeline walformat.Timeline) bool {
	return slices.ContainsFunc(p.backups, func(b *Backup) bool {
		return len(b.reaches) > 0 && w.isAfter(b) && cmp.Or(cmp.Compare(b.generation, generation), cmp.Compare(b.Timeline, timeline)) > 0
	})
}

// requireCover requires another backup that restores the timeline with the given history up to end, from the
// start of the window or from the first time of the deleted backup.
func (p *replacementProof) requireCover(
	ctx context.Context, w window, generation client.Offset, line walformat.History, end walformat.LSN,
) error {
	refusal := fmt.Errorf("%w, since no other restores all of its part of the last %s on timeline %d",
		ErrNeededByWindow, units.Duration(w.duration), line.GetTimeline())
	if w.duration == UnknownWindow {
		refusal = fmt.Errorf("it is the oldest of timeline %d, and only the cluster knows whether %w", line.GetTimeline(), ErrNeededByWindow)
	}
	earliest := p.deleted.FinishedAt
	if earliest.IsZero() {
		earliest, _ = time.Parse(idLayout, p.deleted.ID[:len(idLayout)]) // It has matched keyPattern, and zero is earlier still.
	}
	return p.requireOther(ctx, refusal, func(other *Backup) (bool, error) {
		index := slices.IndexFunc(other.reaches, func(reach Reach) bool { return reach.Generation == generation })
		if index < 0 || !includes(line, other.GetEnd()) || !w.isAfter(other) && other.FinishedAt.After(earliest) {
			return false, nil
		}
		otherEnd, isWhole, err := other.reaches[index].findEnd(ctx, line)
		return isWhole || otherEnd >= end, err
	})
}

// requireOther returns refusal unless isSuitable accepts a backup that can take the place of the deleted one.
func (p *replacementProof) requireOther(ctx context.Context, refusal error, isSuitable func(*Backup) (bool, error)) error {
	for _, other := range p.backups { // The oldest serves the most requirements, so it spares the reading of others.
		counts := other.State == StateRestorable || other.IsBeforeStartOver
		if other == p.deleted || !counts || other.isMarkedForDeletion || other.IsRegistered() && !p.deleted.IsRegistered() {
			continue
		}
		if isAccepted, err := isSuitable(other); err != nil {
			return err
		} else if !isAccepted {
			continue
		}
		if _, isChecked := p.results[other]; !isChecked {
			p.results[other] = p.checkUsable(ctx, other)
		}
		obstacle, isObstacle := errors.AsType[unusableError](p.results[other])
		if !isObstacle {
			return p.results[other]
		}
		refusal = fmt.Errorf("%w; %w", refusal, obstacle)
	}
	return refusal
}

// unusableError says why a backup that counts replaces no other.
type unusableError struct{ error }

// checkUsable fails unless b is intact, and outlasts the loss of the cluster and the removal of an ancestor's objects.
func (p *replacementProof) checkUsable(ctx context.Context, b *Backup) error {
	if b.IsInherited {
		return unusableError{fmt.Errorf("%s belongs to the cluster from which this one was restored", b.ID)}
	}
	if p.HasCluster() {
		archived, offline := *b, *p.Repository
		archived.State, offline.OpenClusterWAL = "", nil
		s, err := offline.newAssessor(ctx)
		if err == nil {
			err = s.assess(ctx, &archived)
		}
		switch {
		case err != nil:
			return err
		case archived.State == StateLacksWAL:
			return unusableError{fmt.Errorf("none can without the cluster until the archive has the WAL of %s, "+
				"about archive_interval after its end", b.ID)}
		case archived.State != StateRestorable:
			return unusableError{archived.CheckRestorable()}
		case b.Reach.IsLogEnd && !archived.Reach.IsLogEnd && !archived.Reach.view.IsCutOff:
			return unusableError{fmt.Errorf("the archive lacks WAL after %s, or this command lacks its key", b.ID)}
		}
	}
	err := p.ReadExtents(ctx, b, DefaultJobCount(), p.progress, func(Extent) error { return nil })
	if IsDamage(err) {
		b.SetDamaged(err)
		return unusableError{errors.Join(b.CheckRestorable(), p.markDamaged(ctx, b))}
	} else if errors.Is(err, archive.ErrNoKey) {
		return unusableError{fmt.Errorf("%s cannot be checked: %w", b.ID, err)}
	}
	return err
}
