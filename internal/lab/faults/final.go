package faults

import (
	"context"
	"fmt"
	"sync"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/wait"
)

// checkFinalState checks a healthy cluster without writers, and returns the
// offset from which the primary's log was read.
func (s *logSession) checkFinalState(ctx context.Context) (ids.Offset, error) {
	waiting, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	call := s.checker.BeginCall()
	bounds, err := s.client.GetBounds(waiting)
	if err != nil {
		return call.GetFloor(), err
	}
	s.checker.RecordSavedOffset(call, bounds.SavedOffset)
	status, err := devcluster.WaitForStatus(waiting, s.admin, s.findExcessRetention)
	s.checker.RecordCheck(history.PromiseNoHoldAfterRemoval, err)
	if status == nil || s.options.ExternalWriter {
		return call.GetFloor(), err
	}
	var reads sync.WaitGroup
	for _, member := range status.Members {
		reads.Go(func() {
			s.checker.RecordCheck(history.PromiseNoResyncAfterPause,
				describeFailure("read the whole log of "+member.Name, s.readWholeLog(ctx, member.Name, bounds.SavedOffset)))
		})
	}
	reads.Wait()
	bounds, err = s.client.GetBounds(ctx)
	return bounds.FirstOffset, err
}

// findExcessRetention finds a node that keeps log which neither the history
// window nor any member needs.
func (s *logSession) findExcessRetention(status *admin.Status) error {
	policy := status.Configuration.Policy
	// A segment ends with the batch that fills it, so it can be somewhat larger.
	limit := policy.History.Bytes + 2*policy.SegmentBytes + policy.MaxRecordBytes/4 + int64(s.options.MaxRecordBytes)
	for _, member := range status.Members {
		switch {
		case member.RetainedBytes == nil:
			return fmt.Errorf("%s does not report its log: %s", member.Name, member.Detail)
		case policy.History.Bytes > 0 && status.Configuration.FindMember(member.ID).History == nil && *member.RetainedBytes > limit:
			return fmt.Errorf("%s retains %d bytes with a history window of %d", member.Name, *member.RetainedBytes, policy.History.Bytes)
		}
	}
	return nil
}

// readWholeLog reads what node retains up to endOffset. It resumes for as long
// as it makes progress, since the node may still be catching up or releasing.
func (s *logSession) readWholeLog(ctx context.Context, node string, endOffset ids.Offset) error {
	cursor := readCursor{next: s.startOffset}
	for cursor.next < endOffset {
		attempt, cancel := context.WithTimeout(ctx, recoveryTimeout)
		var err error
		for start := cursor.next; cursor.next == start && attempt.Err() == nil; wait.Sleep(attempt, retryDelay) {
			err = s.readRecords(attempt, &cursor, client.ReadOptions{Node: node})
		}
		stalled := attempt.Err() != nil && cursor.recordCount == 0
		cancel()
		if cursor.recordCount = 0; stalled {
			return fmt.Errorf("stalled at offset %d of %d: %w", cursor.next, endOffset, err)
		}
	}
	return nil
}
