package witness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

// A commit set saves appends without the witnesses, so a committed deletion is pending until one of its members has acknowledged
// it. Until then no caller learns that the log is gone, and no log gets its name. See journal/bugs/bug-deleted-log-acknowledges.md.
const (
	deletionPollInterval = 10 * time.Millisecond
	// readDeletionTimeout lets a read name the cause before its caller gives up.
	readDeletionTimeout = 500 * time.Millisecond
)

// checkPendingDeletion returns an error that matches ErrUnavailable if the commit set of deleted, which may be nil, can still save an append.
// A node that has left the cluster cannot acknowledge, and so does not count.
func (s *state) checkPendingDeletion(deleted *deletedLog) error {
	if deleted == nil || len(deleted.CommitSet) == 0 {
		return nil
	}
	return &pendingDeletionError{outcome: ErrUnavailable, message: fmt.Sprintf(
		"the deletion of log %s is committed, but none of %s has confirmed it, so they may still acknowledge appends; "+
			"start or reconnect one of them, or remove them all from the cluster", deleted.Name, strings.Join(deleted.CommitSet, ", "))}
}

// migrateCommitSet follows the decoding of a snapshot. 0.4.0 kept the whole commit set, and showed a confirmation only by a missing tombstone.
func (s *state) migrateCommitSet(deleted *deletedLog) {
	deleted.CommitSet = slices.DeleteFunc(deleted.CommitSet, s.isFormerNode)
	if slices.ContainsFunc(deleted.CommitSet, func(name string) bool { return s.Removals[name][deleted.Log] == wire.Removal{} }) {
		deleted.CommitSet = nil
	}
}

// mayBeForgotten reports whether a node's replica of log may be of a deletion that the state no longer has, and so shows no lost epoch.
func (s *state) mayBeForgotten(log ids.LogID) bool {
	return s.Logs[log] == nil && len(s.DeletedLogs) >= maxDeletedLogs && !s.hasLoss()
}

// isForgotten is true if the log of entry also precedes a deletion that the state has, so that no rollback can have lost its creation.
// It takes the median deletion, which leaves the clocks the time of thousands of others to differ by.
func (s *state) isForgotten(node string, entry wire.SurveyEntry) bool {
	if !s.mayBeForgotten(entry.Log) {
		return false
	}
	median := s.DeletedLogs[len(s.DeletedLogs)/2].Entry.Change
	return s.Removals[node][entry.Log].IsDeleted ||
		median.Kind == topology.KindDeleteLog && !entry.CreatedAt.IsZero() && entry.CreatedAt.Before(median.Time)
}

// HasDeleted reports whether this witness, which may have no quorum, knows that log was deleted and takes no append.
func (s *Server) HasDeleted(log ids.LogID) bool {
	return queryCore(s, func() bool {
		current := s.core.replica
		return current != nil && current.deleted[log] != nil && current.checkPendingDeletion(current.deleted[log]) == nil
	})
}

// waitForDeletion returns the error of checkPendingDeletion if ctx ends first.
func (s *Server) waitForDeletion(ctx context.Context, find func(*state) *deletedLog) error {
	for {
		err := queryCore(s, func() error {
			if s.core.replica == nil {
				return nil
			}
			return s.core.replica.checkPendingDeletion(find(s.core.replica.state))
		})
		if err == nil || s.lifetime.Err() != nil || wait.Sleep(ctx, deletionPollInterval) != nil {
			return err
		}
	}
}

func (s *Server) waitForName(ctx context.Context, name string) error {
	return s.waitForDeletion(ctx, func(current *state) *deletedLog { return current.deletedByName[name] })
}

// delayOutcome returns outcome once it reveals no pending deletion, or a failure if ctx ends first.
func (s *Server) delayOutcome(ctx context.Context, request *Request, outcome Outcome) Outcome {
	var err error
	switch kind := request.Change.Kind; {
	case kind == topology.KindCreateLog:
		if outcome.Err == nil {
			err = s.waitForName(ctx, request.Change.Name)
		}
	case kind != topology.KindDeleteLog && !errors.Is(outcome.Err, ErrLogDeleted):
	case request.LogName != "":
		err = s.waitForName(ctx, request.LogName)
	default:
		err = s.waitForDeletion(ctx, func(current *state) *deletedLog { return current.deleted[request.Change.Log] })
	}
	switch {
	case err == nil:
		return outcome
	case request.DryRun || outcome.Err != nil && !errors.Is(outcome.Err, ErrOutcomeUnknown):
		return Outcome{Err: err}
	default:
		return Outcome{Err: &pendingDeletionError{outcome: ErrOutcomeUnknown, message: err.Error()}}
	}
}

// pendingDeletionError is ErrUnavailable or ErrOutcomeUnknown with another text.
type pendingDeletionError struct {
	outcome error
	message string
}

func (e *pendingDeletionError) Error() string { return e.message }
func (e *pendingDeletionError) Unwrap() error { return e.outcome }
