package faults

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// longWindow covers every record of a run.
const longWindow = "30d"

// testLastCopy gives a standby a longer window, and waits until it has the last
// copy of a record. An operator then tries each routine change that would discard
// that copy. Whether or not it is refused, a member must still serve the record.
func (e *episode) testLastCopy(ctx context.Context) error {
	names, err := e.listAsyncStandbys(ctx)
	if err != nil || len(names) == 0 || e.initialPolicy.History.Bytes == 0 {
		return err
	}
	holder := pickElement(e.random, names)
	offset, err := e.createLastCopy(ctx, holder)
	if err != nil {
		return err
	}
	e.Log("  %s has history %s, and the last copy of offset %d", holder, longWindow, offset)
	endWindow := topology.Change{Kind: topology.KindSetMember, Name: holder, Key: "history", Value: "default"}
	changes := []topology.Change{{Kind: topology.KindRemoveStandby, Name: holder}, {Kind: topology.KindResyncStandby, Name: holder}, endWindow}
	for _, index := range e.random.Perm(len(changes)) {
		result := e.cluster.ApplyChange(ctx, changes[index])
		e.Log("  submit %s %s: %.60v", changes[index].Kind, holder, result)
		if err := e.waitForProgress(ctx); err != nil {
			return err
		}
		failure := e.readFromAnyMember(ctx, offset)
		e.session.checker.RecordCheck(history.PromiseHistoryKept,
			describeFailure(fmt.Sprintf("after %s %s, whose history %s covers offset %d", changes[index].Kind, holder, longWindow, offset), failure))
		if failure != nil {
			return nil
		}
	}
	endWindow.AllowHistoryLoss = true
	return e.cluster.ApplyChange(ctx, endWindow)
}

// createLastCopy returns an offset that every member but holder has released.
func (e *episode) createLastCopy(ctx context.Context, holder string) (ids.Offset, error) {
	if err := e.cluster.ApplyChange(ctx, topology.Change{Kind: topology.KindSetMember, Name: holder, Key: "history", Value: longWindow}); err != nil {
		return 0, err
	}
	// A short window for the others spares filling their usual one.
	segmentBytes := e.initialPolicy.SegmentBytes
	if err := e.cluster.ApplyChange(ctx, newPolicyChange("history_bytes", min(segmentBytes, e.initialPolicy.History.Bytes))); err != nil {
		return 0, err
	}
	offset := e.session.checker.GetFloor()
	if err := e.appendFiller(ctx, 2*segmentBytes+2*fillerRecordBytes); err != nil {
		return 0, err
	}
	_, err := devcluster.WaitForStatus(ctx, e.cluster.GetAdmin(), func(status *admin.Status) error {
		for _, member := range status.Members {
			if member.Name != holder && (member.FirstOffset == nil || *member.FirstOffset <= offset) {
				return fmt.Errorf("%s has not released offset %d", member.Name, offset)
			}
		}
		return nil
	})
	return offset, err
}

func (e *episode) readFromAnyMember(ctx context.Context, offset ids.Offset) error {
	status, err := e.cluster.WaitUntilHealthy(ctx)
	if err != nil {
		return err
	}
	for _, member := range status.Members {
		cursor := readCursor{next: offset}
		if err = e.session.readRecords(ctx, &cursor, client.ReadOptions{Node: member.Name, Count: 1}); errors.Is(err, io.EOF) && cursor.recordCount == 1 {
			return nil
		}
	}
	return fmt.Errorf("no member serves it: %w", err)
}
