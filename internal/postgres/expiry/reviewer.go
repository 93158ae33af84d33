// Package expiry reviews a database's backups in the node that uploads its log, and applies recovery_window to them.
// journal/recovery-window.md has the design.
package expiry

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochlog/epochlog/internal/postgres/backup"
	"github.com/epochlog/epochlog/internal/postgres/restore"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

const (
	// maxConcurrentReviews bounds a host's requests and memory, whatever its count of logs. Only one log at a time reads a whole backup.
	maxConcurrentReviews = 2
	// requestTimeout keeps a hung request from blocking the reviews of all logs.
	requestTimeout = time.Minute
)

var errOutdated = errors.New("the log's settings or history have changed since the review of its backups")

// Reviewer serves all logs of a host.
type Reviewer struct {
	readCommitted     ConfigurationReader
	readClock         func() time.Time
	reviews, expiries *semaphore.Weighted
}

// ConfigurationReader is a linearizable read of the configuration of the log of known.
type ConfigurationReader func(ctx context.Context, known *topology.Configuration) (*topology.Configuration, error)

// NewReviewer returns a Reviewer that deletes nothing unless readCommitted succeeds.
func NewReviewer(readCommitted ConfigurationReader, readClock func() time.Time) *Reviewer {
	return &Reviewer{readCommitted, readClock, semaphore.NewWeighted(maxConcurrentReviews), semaphore.NewWeighted(1)}
}

// ReviewBackups is an archive.BackupReviewer. Only the WAL in the archive counts, since the window must outlast the cluster.
func (r *Reviewer) ReviewBackups(
	ctx context.Context, store archive.Store, configuration *topology.Configuration, previous *archive.BackupReview,
) (*archive.BackupReview, error) {
	store = archive.WithTimeout(store, requestTimeout)
	repository, review, err := r.review(ctx, store, configuration, previous)
	if err != nil {
		return nil, err
	} else if !review.IsExpiryDue() {
		return review.BackupReview, nil
	}
	if err := r.expiries.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	err = repository.Expire(ctx, review, func(ctx context.Context) error { return r.confirm(ctx, configuration) })
	r.expiries.Release(1)
	_, next, nextErr := r.review(ctx, store, configuration, nil)
	if nextErr != nil {
		return review.BackupReview, errors.Join(err, nextErr)
	} else if next.IsExpiryDue() {
		next.ListingDigest, next.NextExpiryDelay = "", time.Nanosecond
	}
	return next.BackupReview, err
}

func (r *Reviewer) review(
	ctx context.Context, store archive.Store, configuration *topology.Configuration, previous *archive.BackupReview,
) (*backup.Repository, *backup.Review, error) {
	if err := r.reviews.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	defer r.reviews.Release(1)
	snapshot, err := archive.ReadOwnSnapshot(ctx, store, configuration)
	if err != nil {
		return nil, nil, err
	}
	repository := restore.NewArchivedBackups(snapshot, restore.Options{})
	// Until the store has the branch of an override or a start-over, it shows WAL that the log has given up.
	// A later term than the configuration's may be that of an override which has deposed this site, and its witnesses.
	lastTerm := snapshot.Branch.Terms.LastTerm()
	isCurrent := configuration.ForcedTerm <= lastTerm && lastTerm <= configuration.Term &&
		snapshot.Branch.TrimOffset == configuration.ForcedTrimOffset
	if isCurrent {
		repository.RecoveryWindow = configuration.GetRecoveryWindow()
	}
	review, err := repository.Review(ctx, r.readClock(), previous)
	if err == nil && !isCurrent && review.BackupReview != previous {
		review.ListingDigest = ""
	}
	return repository, review, err
}

// confirm keeps a node that is cut off from the cluster, but not from the store, from applying a window that has since been lengthened.
func (r *Reviewer) confirm(ctx context.Context, known *topology.Configuration) error {
	committed, err := r.readCommitted(ctx, known)
	if err != nil {
		return fmt.Errorf("confirm recovery_window with the witnesses: %w", err)
	}
	isSame := committed.Log == known.Log && committed.GetRecoveryWindow() == known.GetRecoveryWindow() &&
		committed.Archive.Generation == known.Archive.Generation &&
		committed.ForcedTerm == known.ForcedTerm && committed.ForcedTrimOffset == known.ForcedTrimOffset
	if !isSame {
		return errOutdated
	}
	return nil
}
