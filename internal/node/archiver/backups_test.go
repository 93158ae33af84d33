package archiver

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/units"
)

// reviewedLog is an idle log of WAL whose next backup leaves the window at expiryAt.
type reviewedLog struct {
	*idleHost
	expiryAt  time.Time
	reviewErr error
	// listingCount counts all reviews, and fullCount those that may not return the previous one.
	listingCount, fullCount int
}

func newReviewedLog(t *testing.T) *reviewedLog {
	l := &reviewedLog{idleHost: newIdleHost(t, 1)}
	l.expiryAt = l.now.Add(5 * units.Day)
	l.locals[0].Configuration.LogKind = topology.LogKindPostgres
	l.locals[0].Configuration.Policy.Archive = topology.ArchivePolicy{URL: "file:///archive", RecoveryWindow: 35 * units.Day}
	return l
}

func (l *reviewedLog) reviewBackups(
	_ context.Context, _ archive.Store, _ *topology.Configuration, previous *archive.BackupReview,
) (*archive.BackupReview, error) {
	if l.listingCount++; l.reviewErr != nil {
		return nil, l.reviewErr
	} else if previous != nil {
		return previous, nil
	}
	l.fullCount++
	status := wire.BackupStatus{IsKnown: true, Count: 2}
	return &archive.BackupReview{Status: status, KeepOffset: 9, NextExpiryDelay: l.expiryAt.Sub(l.now)}, nil
}

func (l *reviewedLog) advanceMinutes(duration time.Duration) {
	openStore := func(string) (archive.Store, error) { return l.stores[0], nil }
	access := &archive.Access{Lifetime: l.t.Context(), Source: emptySource{}, OpenStore: openStore, ReviewBackups: l.reviewBackups}
	for end := l.now.Add(duration); l.now.Before(end); l.now = l.now.Add(time.Minute) {
		for _, job := range l.workers[0].TakeJobs(l.now, l.locals[0]) {
			job.Complete(l.now, job.Run(access))
		}
	}
}

func (l *reviewedLog) getTask() *archive.Task { return l.workers[0].makeTask(l.now, l.locals[0]) }

func TestIdleLogIsReviewedOnlyForItsNextExpiry(t *testing.T) {
	l := newReviewedLog(t)
	l.advanceMinutes(5 * units.Day)
	require.Equal(t, "the listings and full reviews in 5 days", [2]int{l.listingCount, l.fullCount}, [2]int{11, 1})
	l.advanceMinutes(time.Minute)
	require.Equal(t, "the full reviews once a backup leaves the window", l.fullCount, 2)
	l.advanceMinutes(4 * units.Day)
	require.Equal(t, "the listings 4 days later", l.listingCount, 12)
}

func TestWALExpiresOnlyByAReviewOfThePresentWindow(t *testing.T) {
	l := newReviewedLog(t)
	require.Equal(t, "the offset before a review", l.getTask().KeepOffset, 0)
	require.Equal(t, "whether age alone expires nothing", l.getTask().ExpiresByBackups, true)
	l.advanceMinutes(time.Minute)
	require.Equal(t, "the offset after it", l.getTask().KeepOffset, 9)

	l.locals[0].Configuration.Policy.Archive.RecoveryWindow *= 2
	require.Equal(t, "the offset under another window", l.getTask().KeepOffset, 0)
	l.reviewErr = errors.New("denied")
	l.advanceMinutes(maxReviewSpacing)
	require.Equal(t, "the offset after a failure", l.getTask().KeepOffset, 0)
	require.Equal(t, "the report", *l.workers[0].GetReport().Backups, wire.BackupStatus{IsKnown: true, Count: 2, Failure: "denied"})
	require.Equal(t, "the reviews before the retry", l.listingCount, 2)
	l.reviewErr = nil
	l.advanceMinutes(time.Minute)
	require.Equal(t, "the failure after the retry", l.workers[0].GetReport().Backups.Failure, "")

	l.workers[0].HandleOrder(&wire.ArchiveOrder{Epoch: 1})
	require.Equal(t, "the report of a former uploader", l.workers[0].GetReport().Backups, nil)
}
