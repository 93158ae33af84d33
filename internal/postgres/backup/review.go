package backup

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

// IsUnrestorable reports a complete backup of this cluster that a fault has made useless.
func (b *Backup) IsUnrestorable() bool { return b.isFaulty() && !b.IsInherited }

func (b *Backup) isFaulty() bool {
	return b.State != StateRestorable && b.State != StateIncomplete && !b.IsBeforeStartOver
}

// Summarize takes backups in the order of List, and the recovery window that ends now, or 0.
// It omits those that are running, or whose WAL is yet to be archived.
func Summarize(backups []*Backup, window time.Duration, now time.Time) wire.BackupStatus {
	status := wire.BackupStatus{IsKnown: true}
	var hasInherited, hasOwnAnchor bool
	for _, b := range backups {
		if b.State == StateIncomplete || b.isAheadOfArchive {
			continue
		}
		status.Count++
		if b.IsUnrestorable() {
			status.UnrestorableCount++
		}
		hasInherited = hasInherited || b.IsInherited && (len(b.reaches) > 0 || b.IsBeforeStartOver)
		hasOwnAnchor = hasOwnAnchor || !b.IsInherited && b.Reach.IsLogEnd && now.Sub(b.FinishedAt) >= window
		switch {
		case b.Reach.IsLogEnd:
			if status.OldestAt.IsZero() {
				status.OldestAt = b.FinishedAt
			}
			status.NewestAt, status.IsNewestInherited = b.FinishedAt, b.IsInherited
		case status.OldestAt.IsZero():
			isBeforeGap := b.isOfPresentWAL() && b.Reach.runEnd != b.Reach.view.Last.GetEnd()
			status.HasBreak = status.HasBreak || b.isFaulty() || isBeforeGap
		}
	}
	status.IsNewestInherited = status.IsNewestInherited || window > 0 && hasInherited && !hasOwnAnchor
	return status
}

// Review is the state of the backups in a Repository without a cluster, and the expiry that they allow.
type Review struct {
	*archive.BackupReview
	window window
	plan   expiryPlan
}

// Review changes no object. Its result is previous, which may be nil, if no backup has changed since that.
func (r *Repository) Review(ctx context.Context, now time.Time, previous *archive.BackupReview) (*Review, error) {
	backups, err := r.listObjects(ctx)
	if err != nil {
		return nil, err
	}
	digest := digestListings(backups)
	if previous != nil && previous.ListingDigest == digest {
		return &Review{BackupReview: previous}, nil
	}
	if backups, err = r.assessListed(ctx, backups); err != nil {
		return nil, err
	}
	review := &Review{BackupReview: &archive.BackupReview{Status: Summarize(backups, r.RecoveryWindow, now), ListingDigest: digest}}
	if slices.ContainsFunc(backups, func(b *Backup) bool { return b.isAheadOfArchive }) {
		review.ListingDigest = ""
	}
	if r.RecoveryWindow == 0 {
		return review, nil
	}
	if review.window, err = r.readWindow(ctx, now); err == nil {
		review.plan, err = review.window.planExpiry(ctx, backups)
	}
	if review.NextExpiryDelay = review.plan.nextDelay; err == nil && !review.IsExpiryDue() {
		review.KeepOffset = review.plan.keepOffset
	}
	return review, err
}

// IsExpiryDue reports whether Repository.Expire has work. KeepOffset is then 0.
func (r *Review) IsExpiryDue() bool { return r.plan.hasWork() }

// Expire reads in full the backups that become the oldest, and then deletes those before them. A later Review lets their WAL expire.
// confirm must fail unless RecoveryWindow and the WAL of Snapshot are still those of the log.
func (r *Repository) Expire(ctx context.Context, review *Review, confirm func(context.Context) error) error {
	return r.runExpiry(ctx, review.window, review.plan, confirm)
}

func digestListings(backups []*Backup) string {
	digest := sha256.New()
	for _, b := range backups {
		fmt.Fprintln(digest, b.directory, b.partCount, b.partBytes, b.writtenAt.UnixNano(),
			b.hasDescriptor, b.hasDescriptorCopy, b.isMarkedDamaged, b.isMarkedForDeletion, b.isCold, b.isVerified)
	}
	return string(digest.Sum(nil))
}
