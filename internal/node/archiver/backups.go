package archiver

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

const (
	// A log that grows has its backups listed once in reviewIntervalCount times archive_interval, or in maxReviewSpacing.
	reviewIntervalCount = 10
	maxReviewSpacing    = 10 * time.Minute
	// An unchanged listing spares the reads of WAL for maxReuseCount of those periods. A new timeline changes no object of a backup.
	maxReuseCount = 6
	// A failed review may have read a whole backup, so its retry also waits for a multiple of its duration.
	retryDelayFactor    = 10
	maxReviewRetryDelay = 6 * time.Hour
)

// reviewBasis is the part of a configuration on which a review depends.
type reviewBasis struct {
	window     time.Duration
	trimOffset ids.Offset
}

func getReviewBasis(configuration *topology.Configuration) reviewBasis {
	return reviewBasis{configuration.GetRecoveryWindow(), configuration.ForcedTrimOffset}
}

// backupState schedules the uploader's reviews of the base backups, which commands store and delete without telling a node.
// A backup writes WAL, so reviews follow the archive's growth. After that their intervals double, so an idle log has no periodic one.
type backupState struct {
	// review is nil after a failure. basis, readable and reviewedAt are as of its start, and listedAt as of the last start.
	review               *archive.BackupReview
	basis                reviewBasis
	readable             ids.RangeSet
	reviewedAt, listedAt time.Time
	// expiryAt, unless it is zero, is when time alone makes a review due.
	expiryAt time.Time
	// end is the archive's, and grewAt when that last changed.
	end    ids.Position
	grewAt time.Time
}

func (s *backupState) getKeepOffset(configuration *topology.Configuration) ids.Offset {
	if s.review == nil || s.basis != getReviewBasis(configuration) {
		return 0
	}
	return s.review.KeepOffset
}

// hasSameGaps ignores both ends, which uploads and expiry move.
func hasSameGaps(left, right ids.RangeSet) bool {
	listGaps := func(set ids.RangeSet) ids.RangeSet {
		return ids.NewRangeSet(ids.Range{First: set.GetFirst(), End: set.GetEnd()}).Subtract(set)
	}
	return len(left) <= 1 && len(right) <= 1 || slices.Equal(listGaps(left), listGaps(right))
}

// isOutdated reports whether the review must be repeated even if no backup has changed.
func (s *backupState) isOutdated(now time.Time, configuration *topology.Configuration, readable ids.RangeSet) bool {
	if s.review == nil || s.basis != getReviewBasis(configuration) || !s.expiryAt.IsZero() && !now.Before(s.expiryAt) {
		return true
	}
	hasLostStart := len(s.readable) > 0 && readable.GetFirst().Offset > max(s.readable.GetFirst().Offset, s.review.KeepOffset)
	return hasLostStart || !hasSameGaps(s.readable, readable)
}

func getReviewSpacing(configuration *topology.Configuration) time.Duration {
	return min(reviewIntervalCount*configuration.Policy.Archive.GetInterval(), maxReviewSpacing)
}

func (w *Worker) isReviewDue(now time.Time, configuration *topology.Configuration) bool {
	s, extent := &w.backups, w.uploader.GetExtent()
	if !configuration.HasDatabase() {
		w.backups, w.report.Backups = backupState{}, nil
		return false
	} else if extent == nil || extent.IsPartial {
		return false
	}
	if s.end != extent.End.Position || s.grewAt.IsZero() {
		s.end, s.grewAt = extent.End.Position, now
	}
	switch elapsed := now.Sub(s.listedAt); {
	case w.isReviewing:
		return false
	case s.listedAt.IsZero() || s.basis != getReviewBasis(configuration):
		return true
	default:
		return elapsed >= getReviewSpacing(configuration) &&
			(elapsed >= s.listedAt.Sub(s.grewAt) || s.isOutdated(now, configuration, extent.Ranges))
	}
}

func (w *Worker) startReview(startedAt time.Time, configuration *topology.Configuration) Job {
	s, uploader, readable := &w.backups, w.uploader, w.uploader.GetExtent().Ranges
	previous, review := s.review, (*archive.BackupReview)(nil)
	isOld := s.grewAt.After(s.reviewedAt) && startedAt.Sub(s.reviewedAt) >= maxReuseCount*getReviewSpacing(configuration)
	if isOld || s.isOutdated(startedAt, configuration, readable) {
		previous = nil
	}
	w.isReviewing = true
	return Job{
		func(access *archive.Access) error {
			if access.ReviewBackups == nil {
				return nil
			}
			store, err := access.OpenStore(configuration.Policy.Archive.URL)
			if err == nil {
				review, err = access.ReviewBackups(access.Lifetime, store, configuration, previous)
			}
			return err
		},
		func(now time.Time, err error) {
			if w.isReviewing = false; uploader != w.uploader {
				return
			}
			if s.listedAt = startedAt; review != nil && review == previous {
				return
			}
			s.review, s.basis, s.readable, s.reviewedAt, s.expiryAt = review, getReviewBasis(configuration), readable, startedAt, time.Time{}
			w.reportBackups(review, err)
			if err != nil {
				s.review, s.listedAt = nil, now.Add(min(retryDelayFactor*now.Sub(startedAt), maxReviewRetryDelay))
			} else if review != nil && review.NextExpiryDelay > 0 {
				s.expiryAt = now.Add(review.NextExpiryDelay)
			}
		},
	}
}

// reportBackups keeps the last status if review is nil.
func (w *Worker) reportBackups(review *archive.BackupReview, err error) {
	var status wire.BackupStatus
	if review != nil {
		status = review.Status
	} else if w.report.Backups != nil {
		status = *w.report.Backups
	}
	if err != nil {
		if w.report.Backups == nil || w.report.Backups.Failure == "" {
			w.logger.Warn("cannot review or expire the backups", "error", err)
		}
		status.Failure = fmt.Sprintf("%.*s", topology.MaxTextBytes, err)
	}
	if (review != nil || err != nil) && (w.report.Backups == nil || *w.report.Backups != status) {
		w.report.Backups = &status
	}
}
