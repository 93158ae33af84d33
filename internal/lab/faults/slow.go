package faults

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// slowDuration exceeds the default failure_timeout.
	slowDuration = 2500 * time.Millisecond
	flapCount    = 3
)

// pickLimits returns a slow disk, a saturated disk or a full interface. None
// makes a flush or a probe outlast failure_timeout, so none justifies a failover.
func (e *episode) pickLimits() devcluster.Limits {
	return pickElement(e.random, []devcluster.Limits{
		{FlushDelay: 20*time.Millisecond + time.Duration(e.random.Int64N(int64(e.configuration.FailureTimeout/5)))},
		{DiskBytesPerSecond: 50e6 + e.random.Int64N(50e6)},
		{EgressBytesPerSecond: 20e6 + e.random.Int64N(50e6)},
	})
}

func (e *episode) limitProcesses(context.Context) error {
	names, limits := e.pickGroup(), e.pickLimits()
	e.Log("  limit %s to %+v", strings.Join(names, " "), limits)
	return e.Limit(limits, names...)
}

func (e *episode) dropPackets(context.Context) error {
	link := linkemulator.Link{A: e.pickProcess(), B: e.cluster.FindProcess(e.pickProcess()).Site}
	link.Loss = 0.1 * e.random.Float64()
	e.Log("  lose %.1f%% of the packets between %s and %s", 100*link.Loss, link.A, link.B)
	return e.DegradeLink(link)
}

// slowCommitSetMember expects appends to be saved throughout. The checker finds
// any failover, since a slow primary is not unreachable.
func (e *episode) slowCommitSetMember(ctx context.Context) error {
	name := pickElement(e.random, e.configuration.ListCommitSetNames())
	limits := e.pickLimits()
	e.Log("  limit %s to %+v", name, limits)
	if err := errors.Join(e.Limit(limits, name), wait.Sleep(ctx, slowDuration), e.target.waitForProgress(ctx)); err != nil {
		return err
	}
	return e.RestoreAll()
}

// flapSyncStandby cuts a standby off again and again, each time for long enough to be replaced.
func (e *episode) flapSyncStandby(ctx context.Context) error {
	names := e.configuration.ListCommitSetNames()[1:]
	if len(names) == 0 {
		return nil
	}
	name, timeout := pickElement(e.random, names), e.configuration.Policy.SyncTimeout
	e.Log("  cut %s off %d times", name, flapCount)
	for range flapCount {
		if err := e.AddPartition(linkemulator.Partition{From: linkemulator.Selector{name}}); err != nil {
			return err
		}
		wait.Sleep(ctx, timeout+time.Duration(e.random.Int64N(int64(timeout))))
		e.Heal()
		wait.Sleep(ctx, time.Duration(e.random.Int64N(int64(4*timeout))))
	}
	return ctx.Err()
}

// slowAsyncStandbys gives every async standby flushes that outlast the longest
// acceptable pause, so that any commit which waits for one is a violation.
func (e *episode) slowAsyncStandbys(ctx context.Context) error {
	defer e.target.suspendLargeRecords()()
	names, err := e.listLastingAsyncStandbys(ctx)
	if err != nil || len(names) == 0 {
		return err
	}
	limits := devcluster.Limits{FlushDelay: e.target.options.MaxPause + PromisedMaxPause, EgressBytesPerSecond: 100e3}
	e.Log("  limit %s to %+v", strings.Join(names, " "), limits)
	start := time.Now()
	err = errors.Join(e.cluster.SetLimits(limits, names...), wait.Sleep(ctx, slowDuration), e.target.waitForProgress(ctx))
	e.target.checker.RecordAsyncSlowdown("slow disks and links of "+strings.Join(names, " "), history.Interval{Start: start, End: time.Now()})
	return errors.Join(err, e.RestoreAll())
}

// listLastingAsyncStandbys leaves out those in the primary's site while a remote standby stands in
// for them. One may be entering the commit set at this moment, and commits then rightly wait for it.
func (e *episode) listLastingAsyncStandbys(ctx context.Context) ([]string, error) {
	names, err := e.listAsyncStandbys(ctx)
	if err != nil {
		return nil, err
	}
	configuration, err := e.cluster.GetAdmin().GetConfiguration(ctx)
	if err != nil {
		return nil, err
	}
	site := configuration.FindMember(configuration.Primary().Member).Site
	hasStandIn := slices.ContainsFunc(configuration.CommitSet, func(process topology.Process) bool {
		return configuration.FindMember(process.Member).Site != site
	})
	return slices.DeleteFunc(names, func(name string) bool {
		member := configuration.FindMemberByName(name)
		return configuration.IsInCommitSet(member.ID) || hasStandIn && member.Site == site && member.SyncEligible
	}), nil
}
