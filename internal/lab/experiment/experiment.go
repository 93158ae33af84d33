// Package experiment measures what events cost a local cluster that is under
// load from package bench: the demo, the recovery times and the long runs.
package experiment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// stepTimeout bounds each wait for the cluster.
	stepTimeout = 2 * time.Minute
	// settleDuration passes before and after an event, so that the waits in its
	// window are its own and none is left out.
	settleDuration = 700 * time.Millisecond
	warmupDuration = 2 * time.Second
)

// Experiment is a cluster and the load to put on it.
type Experiment struct {
	Cluster *devcluster.Cluster
	Load    bench.Options
	// Log receives progress.
	Log func(format string, values ...any)

	trialIndex int

	mutex sync.Mutex
	// window holds the intervals of the load since measureWindow began.
	window []bench.Interval
}

// RunUnderLoad calls run while the load is offered. It returns an error unless
// every record was saved and read back intact.
func (e *Experiment) RunUnderLoad(ctx context.Context, run func(context.Context) error) (*bench.Report, error) {
	clientOptions, err := client.LoadOptions(e.Cluster.GetContextPath())
	if err != nil {
		return nil, err
	}
	target, err := bench.NewLogTarget(clientOptions)
	if err != nil {
		return nil, err
	}
	defer target.Close()
	var loaded bench.Target = target
	if e.Load.ActiveLogs > 0 {
		target.ShareClients(e.Load.Connections, min(e.Load.Connections, bench.DefaultLogsClientCount))
		loaded = target.ForLogs(e.Load)
	}

	loading, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var runner sync.WaitGroup
	var runErr error
	load := e.Load
	load.Warmup = warmupDuration
	load.OnInterval = func(interval bench.Interval) {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.window = append(e.window, interval)
	}
	load.OnStart = func() {
		runner.Go(func() {
			defer stopLoad()
			if runErr = wait.Sleep(loading, warmupDuration); runErr == nil {
				runErr = run(loading)
			}
		})
	}
	report, err := bench.Run(loading, load, loaded)
	stopLoad()
	runner.Wait()
	if err = errors.Join(err, runErr); err != nil {
		return report, err
	}
	return report, e.checkOutcome(report)
}

func (e *Experiment) checkOutcome(report *bench.Report) error {
	if crashes := e.Cluster.ListCrashes(); len(crashes) > 0 {
		return errors.New(strings.Join(crashes, "\n"))
	}
	if report.Refused+report.Unknown+report.Mismatched > 0 {
		return fmt.Errorf("%d records were refused, %d have an unknown outcome and %d were read back wrong %s",
			report.Refused, report.Unknown, report.Mismatched, report.FirstError)
	}
	return nil
}

// measureWindow runs event and returns the longest wait of any append that
// completed meanwhile or just afterwards, and the longest stall of any
// connection. Both count from the time at which an append was due.
func (e *Experiment) measureWindow(ctx context.Context, event func(context.Context) error) (waitMs, stallMs float64, err error) {
	_, window, err := e.recordWindow(ctx, event)
	waitMs, stallMs = findLongestWaits(window)
	return waitMs, stallMs, err
}

func findLongestWaits(window []bench.Interval) (waitMs, stallMs float64) {
	for _, interval := range window {
		waitMs, stallMs = max(waitMs, interval.MaxMs), max(stallMs, interval.MaxStallMs)
	}
	return waitMs, stallMs
}

// recordWindow runs event, and returns the intervals of the load before it, and
// those from its start until appends are saved again.
func (e *Experiment) recordWindow(ctx context.Context, event func(context.Context) error) (before, window []bench.Interval, err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	before = e.takeWindow()
	if err := event(ctx); err != nil {
		return nil, nil, err
	}
	window = e.takeWindow()
	// A stalled append shows only once it completes.
	for isSettled := false; !isSettled; {
		if err := wait.Sleep(ctx, settleDuration); err != nil {
			return nil, nil, err
		}
		latest := e.takeWindow()
		window = append(window, latest...)
		isSettled = len(latest) > 0 && latest[len(latest)-1].Saved > 0
	}
	return before, window, nil
}

func (e *Experiment) takeWindow() []bench.Interval {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	window := e.window
	e.window = nil
	return window
}

// WaitUntilNormal waits until the cluster is healthy, has its commit set in one
// site, and every member is close behind the primary.
func (e *Experiment) WaitUntilNormal(ctx context.Context) (*admin.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if _, err := e.Cluster.WaitUntilHealthy(ctx); err != nil {
		return nil, err
	}
	return devcluster.WaitForStatus(ctx, e.Cluster.GetAdmin(), func(status *admin.Status) error {
		if err := devcluster.FindHealthProblem(status); err != nil {
			return err
		}
		for _, member := range status.Members {
			if member.Role == topology.RoleSync && member.Site != status.FindMember(status.Primary).Site {
				return fmt.Errorf("%s is a synchronous standby in another site than the primary %s", member.Name, status.Primary)
			}
			if member.LagSeconds == nil || *member.LagSeconds > 1 {
				return fmt.Errorf("%s lags by more than a second", member.Name)
			}
		}
		return nil
	})
}

// selectMember is WaitUntilNormal, and also names the last member that has role.
func (e *Experiment) selectMember(ctx context.Context, role topology.Role) (*admin.Status, string, error) {
	status, err := e.WaitUntilNormal(ctx)
	if err != nil {
		return nil, "", err
	}
	for _, member := range slices.Backward(status.Members) {
		if member.Role == role {
			return status, member.Name, nil
		}
	}
	return nil, "", fmt.Errorf("the cluster has no member with the role %s", role)
}
