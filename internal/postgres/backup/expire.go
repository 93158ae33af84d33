package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// expiryMarkName is the same for every attempt, so that a store which denies deletions collects no marks. No expiry takes it back.
const expiryMarkName = deletionPrefix + "EXPIRY"

var errChanged = errors.New("a backup that the recovery window needs is damaged or being deleted, so the older ones stay")

// expiryPlan says what the recovery window needs of a listing.
type expiryPlan struct {
	// anchors cover the window. Nothing expires without them.
	anchors, expired []*Backup
	// unfinished holds what interrupted deletions have left.
	unfinished []*Backup
	// keepOffset is valid once the anchors are verified, and expired is deleted.
	keepOffset client.Offset
	// nextDelay is archive.BackupReview.NextExpiryDelay.
	nextDelay time.Duration
}

func (p *expiryPlan) listUnverified() []*Backup {
	return slices.DeleteFunc(slices.Clone(p.anchors), func(b *Backup) bool { return b.isVerified })
}

// hasWork reports whether keepOffset is yet to become valid, or objects are to be deleted.
func (p *expiryPlan) hasWork() bool {
	return len(p.listUnverified())+len(p.expired)+len(p.unfinished) > 0
}

// planExpiry lets a registered backup replace only its like, since nobody can verify it and the archive alone does not restore it.
func (w window) planExpiry(ctx context.Context, backups []*Backup) (plan expiryPlan, err error) {
	lines, err := w.listTimelines(ctx, backups)
	if isLackOfWAL(err) {
		lines = nil
	} else if err != nil {
		return plan, err
	}
	storedAnchors, storedErr := w.findAnchors(ctx, lines, ListStored(backups))
	anyAnchors, err := w.findAnchors(ctx, lines, backups)
	if err := errors.Join(storedErr, err); err != nil {
		return plan, err
	}
	plan.keepOffset = topology.UnboundedOffset
	for _, b := range backups {
		anchors := storedAnchors
		if b.IsRegistered() {
			anchors = anyAnchors
		}
		isNoLater := func(anchor *Backup) bool { return !anchor.FinishedAt.After(b.FinishedAt) }
		isSuperseded := len(anchors) > 0 && !slices.ContainsFunc(anchors, isNoLater)
		switch {
		case b.IsInherited:
		case b.State == StateIncomplete && b.isMarkedForDeletion:
			plan.unfinished = append(plan.unfinished, b)
		case b.State == StateIncomplete:
			if timeLeft := w.getPinTimeLeft(b); b.hasPin && timeLeft > 0 {
				plan.keepFrom(b.pinOffset, timeLeft)
			}
		case isSuperseded && w.isAfter(b):
			plan.expired = append(plan.expired, b)
		case b.State == StateRestorable:
			plan.keepFrom(b.reaches[0].FirstOffset, w.getTimeLeft(b))
		default: // It may be repaired. Without a pin, its offset is 0.
			plan.keepFrom(b.pinOffset, w.getTimeLeft(b))
		}
		if slices.Contains(storedAnchors, b) || slices.Contains(anyAnchors, b) {
			plan.anchors = append(plan.anchors, b)
		}
	}
	if len(plan.anchors) == 0 {
		plan.keepOffset = 0
	}
	return plan, nil
}

// keepFrom adds a backup that stays. After timeLeft, if that is positive, the plan may change.
func (p *expiryPlan) keepFrom(offset client.Offset, timeLeft time.Duration) {
	p.keepOffset = min(p.keepOffset, offset)
	if timeLeft > 0 && (p.nextDelay == 0 || timeLeft < p.nextDelay) {
		p.nextDelay = timeLeft
	}
}

// runExpiry carries out plan, as far as a listing after its marks agrees. confirm must succeed before an object is deleted.
//
// A deletion by command marks its backup and then lists too, so it cannot remove an anchor that this listing has seen without a mark.
func (r *Repository) runExpiry(ctx context.Context, w window, plan expiryPlan, confirm func(context.Context) error) error {
	for _, b := range plan.listUnverified() {
		markErr, err := r.Verify(ctx, b, 1, func(int64, int64) {})
		if err = errors.Join(err, markErr); err == nil {
			err = b.CheckRestorable()
		}
		if err == nil {
			err = r.createObject(ctx, b.directory+"/"+verifiedName, []byte("\n"))
		}
		if err != nil {
			return err
		}
	}
	deleted := plan.unfinished
	if len(plan.expired) > 0 {
		if err := r.markExpired(ctx, w, plan.expired, confirm); err != nil {
			return err
		}
		deleted = slices.Concat(plan.expired, deleted)
	}
	for _, b := range deleted {
		if err := r.deleteObjects(ctx, b); err != nil {
			return err
		}
	}
	return nil
}

// markExpired fails unless expired may be deleted now.
func (r *Repository) markExpired(ctx context.Context, w window, expired []*Backup, confirm func(context.Context) error) error {
	if err := confirm(ctx); err != nil { // A mark keeps its backup from ever being an anchor.
		return err
	}
	for _, b := range expired {
		if err := r.createObject(ctx, b.directory+"/"+expiryMarkName, []byte("\n")); err != nil {
			return err
		}
	}
	backups, err := r.List(ctx)
	if err != nil {
		return err
	}
	plan, err := w.planExpiry(ctx, backups)
	if err != nil {
		return err
	}
	isStaying := func(b *Backup) bool {
		_, err := Find(slices.Concat(plan.expired, plan.unfinished), b.ID)
		return err != nil
	}
	if len(plan.listUnverified()) > 0 || slices.ContainsFunc(expired, isStaying) {
		return errChanged
	}
	return confirm(ctx)
}
