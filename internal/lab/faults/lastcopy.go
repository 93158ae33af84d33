package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

// longWindow covers every record of a run.
const longWindow = "30d"

// testLastCopy gives a standby a longer window, and waits until it has the last
// copy of a record. An operator then tries each routine change that would discard
// that copy, and the standby passes the hold limit. A member must still serve the record.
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
		if err := e.target.waitForProgress(ctx); err != nil {
			return err
		}
		if !e.checkRecordIsServed(ctx, offset, fmt.Sprint(changes[index].Kind, " ", holder)) {
			return nil
		}
	}
	if err := e.exceedHoldLimit(ctx, holder); err != nil {
		return err
	}
	e.checkRecordIsServed(ctx, offset, "the hold of "+holder+" was dropped")
	endWindow.AllowHistoryLoss = true
	return errors.Join(e.restoreRetention(ctx), e.cluster.ApplyChange(ctx, endWindow))
}

// exceedHoldLimit pauses a standby until its hold is dropped, and then gives it
// time for the automatic resync that must not happen.
func (e *episode) exceedHoldLimit(ctx context.Context, name string) error {
	e.Log("  pause %s until its hold is dropped", name)
	limit := max(e.initialPolicy.SegmentBytes, 1<<20)
	return runSteps(
		func() error { return e.Pause(name) },
		func() error { return e.cluster.ApplyChange(ctx, newPolicyChange("max_hold_bytes", limit)) },
		func() error { return e.appendFiller(ctx, limit+3*e.initialPolicy.SegmentBytes) },
		func() error {
			_, err := e.cluster.GetAdmin().WaitUntil(ctx, func(status *admin.Status) bool { return status.FindMember(name).Role == topology.RoleNeedsResync })
			return err
		},
		func() error { return wait.Sleep(ctx, time.Second) }, // The others release the log that it lacks.
		e.RestoreAll,
		func() error { return wait.Sleep(ctx, slowDuration) },
	)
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
	offset := e.target.checker.GetFloor()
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

// checkRecordIsServed asks every member in turn, since any one may be busy or resyncing.
func (e *episode) checkRecordIsServed(ctx context.Context, offset ids.Offset, event string) (isServed bool) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout/8)
	defer cancel()
	var failure error
	for !isServed && wait.Sleep(ctx, retryDelay) == nil {
		isServed = slices.ContainsFunc(e.target.admin.LearnConfiguration(nil).Members, func(member topology.Member) bool {
			cursor := readCursor{next: offset}
			_ = e.target.readRecords(ctx, &cursor, client.ReadOptions{Node: member.Name, Count: 1, Timeout: probeTimeout})
			return cursor.recordCount == 1
		})
	}
	if !isServed {
		failure = fmt.Errorf("after %s, no member serves offset %d, which a window of %s covers", event, offset, longWindow)
	}
	e.target.checker.RecordCheck(history.PromiseHistoryKept, failure)
	return isServed
}
