package faults

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// The limit of a hold-limit episode grows with the rate, so that the background
	// load of a few seconds does not reach it.
	minHoldLimitBytes, maxHoldLimitBytes = 32 << 20, 256 << 20
	holdLimitBytesPerRate                = 64 << 10

	fillerRecordBytes = 64 << 10
	fillerConcurrency = 16
)

func newPolicyChange(key string, byteCount int64) topology.Change {
	return topology.Change{Kind: topology.KindSetPolicy, Key: key, Value: strconv.FormatInt(byteCount, 10) + "B"}
}

// varyRetention sets the history window or the hold limit to between a quarter
// and twice the initial window, until the end of the episode.
func (e *episode) varyRetention(ctx context.Context) error {
	if window := e.initialPolicy.History.Bytes; window > 0 {
		key := pickElement(e.random, []string{"history_bytes", "max_hold_bytes"})
		e.submitInBackground(ctx, e.session.defaultLog, newPolicyChange(key, window/4+e.random.Int64N(window*7/4)))
	}
	return nil
}

// restoreRetention undoes what an episode did to the history window and the hold limit.
func (s *scheduler) restoreRetention(ctx context.Context) error {
	configuration, err := s.cluster.GetAdmin().GetConfiguration(ctx)
	if err == nil && configuration.Policy.MaxHoldBytes != s.initialPolicy.MaxHoldBytes {
		err = s.cluster.ApplyChange(ctx, newPolicyChange("max_hold_bytes", s.initialPolicy.MaxHoldBytes))
	}
	if err == nil && s.initialPolicy.History.Bytes > 0 && configuration.Policy.History != s.initialPolicy.History {
		err = s.cluster.ApplyChange(ctx, newPolicyChange("history_bytes", s.initialPolicy.History.Bytes))
	}
	return err
}

func (e *episode) appendFiller(ctx context.Context, byteCount int64) error {
	return e.target.appendConcurrently(ctx, e.target.client, fillerConcurrency, int(byteCount/fillerRecordBytes), fillerRecordBytes, func() {})
}

// waitForStandby returns the position of the saved log's end as it was at the
// call, once the standby has acknowledged it.
func (e *episode) waitForStandby(ctx context.Context, name string) (end ids.Position, err error) {
	_, err = devcluster.WaitForStatus(ctx, e.cluster.GetAdmin(), func(*admin.Status) error {
		if process := e.target.observer.fetchStatus(ctx, e.target.getPrimaryAddress()); process != nil && process.Node.Primary != nil {
			if end == 0 {
				end = process.Node.Report.Saved.Position
			}
			for _, standby := range process.Node.Primary.Standbys {
				if standby.Name == name && standby.Durable.Position >= end {
					return nil
				}
			}
		}
		return fmt.Errorf("%s has not acknowledged position %d", name, end)
	})
	return end, err
}

// testHoldAcrossSwitchover has one standby hold most of the hold limit, and
// another almost nothing, when the primary changes. Each must keep its own hold.
func (e *episode) testHoldAcrossSwitchover(ctx context.Context) error {
	defer e.target.suspendLargeRecords()()
	names, err := e.listAsyncStandbys(ctx)
	if err != nil || len(names) < 2 {
		return err
	}
	e.random.Shuffle(len(names), func(left, right int) { names[left], names[right] = names[right], names[left] })
	dead, paused := names[0], names[1]
	holdLimitBytes := min(max(int64(e.target.options.Rate)*holdLimitBytesPerRate, minHoldLimitBytes), maxHoldLimitBytes)
	e.Log("  with max_hold_bytes %d: kill %s, pause %s later, switch over, and remove %s", holdLimitBytes, dead, paused, dead)
	for _, name := range names { // One that still lags by earlier large records would rightly lose its hold.
		if _, err := e.waitForStandby(ctx, name); err != nil {
			return err
		}
	}
	var acknowledged ids.Position
	err = runSteps(
		func() error { return e.cluster.ApplyChange(ctx, newPolicyChange("max_hold_bytes", holdLimitBytes)) },
		func() error { return e.Kill(dead) },
		func() error { return e.appendFiller(ctx, holdLimitBytes*3/4) },
		func() (err error) { acknowledged, err = e.waitForStandby(ctx, paused); return err },
		func() error { return e.target.waitForProgress(ctx) },
		func() error { return e.Pause(paused) },
		func() error { return e.cluster.ApplyChange(ctx, topology.Change{Kind: topology.KindRequestSwitchover}) },
		func() error { return e.cluster.RemoveStandby(ctx, dead) },
		func() error { return e.appendFiller(ctx, holdLimitBytes*3/8) },
		func() error { return e.target.waitForProgress(ctx) },
		func() error { return e.checkHoldIsKept(ctx, paused, acknowledged, holdLimitBytes) },
	)
	return errors.Join(err, e.RestoreAll())
}

func (e *episode) checkHoldIsKept(ctx context.Context, name string, acknowledged ids.Position, holdLimitBytes int64) error {
	status, err := e.cluster.GetAdmin().GetStatus(ctx)
	if err != nil {
		return err
	}
	primary := e.target.observer.fetchStatus(ctx, e.target.getPrimaryAddress())
	if primary == nil {
		return errors.New("the primary does not answer after the switchover")
	}
	lackedBytes := int64(primary.Node.Report.End.Position - acknowledged)
	if lackedBytes >= holdLimitBytes {
		e.Log("  %s lacks %d bytes, so either outcome is right", name, lackedBytes)
		return nil
	}
	if member := status.Configuration.FindMemberByName(name); member.State != topology.StateActive {
		err = fmt.Errorf("%s is %s, although it lacks at most %d bytes with max_hold_bytes %d", name, member.State, lackedBytes, holdLimitBytes)
	}
	e.target.checker.RecordCheck(history.PromiseNoResyncAfterPause, err)
	return nil
}

// runSteps stops at the first error.
func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
