package experiment

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/faults"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	demoHistorySeconds = 6
	demoRetiredStandby = "west-3"
	demoAddedStandby   = "west-4"
)

// DemoReport is the result of RunDemo.
type DemoReport struct {
	// Changes is the load while a standby is retired and another added.
	Changes *bench.Report `json:"changes"`
	// Failover is the load while the primary is killed.
	Failover *bench.Report `json:"failover"`
	// RetirePauseMs, AddPauseMs and FailoverMs are the longest waits of any
	// append during each event.
	RetirePauseMs     float64 `json:"retire_pause_ms"`
	AddPauseMs        float64 `json:"add_pause_ms"`
	FailoverMs        float64 `json:"failover_ms"`
	OldPrimary        string  `json:"old_primary"`
	NewPrimary        string  `json:"new_primary"`
	PrimaryPeakBytes  int64   `json:"primary_peak_resident_bytes"`
	IdenticalReplicas int     `json:"identical_replicas"`
}

// NewDemoTopology returns Birchmoor's topology, with a history window of a few
// seconds at rate, which bounds the disk space that the demo takes.
func NewDemoTopology(rate int) *config.Topology {
	description := devcluster.NewBirchmoorTopology()
	description.Policy.History.Bytes = int64(rate) * RecordBytes * demoHistorySeconds
	description.Policy.SegmentBytes = min(description.Policy.SegmentBytes, description.Policy.History.Bytes/3)
	return description
}

// RunDemo replaces an async standby and then kills the primary, in a cluster of
// NewDemoTopology. phase is the time that it lets pass around each event. An
// error means that a promise was broken or the demo did not finish.
func (e *Experiment) RunDemo(ctx context.Context, phase time.Duration) (*DemoReport, error) {
	report := &DemoReport{}
	before, err := e.WaitUntilNormal(ctx)
	if err != nil {
		return report, err
	}
	report.OldPrimary = before.Primary
	e.Log("Offering %d records/s of %d bytes from %d connections, and reading each one back.", e.Load.Rate, e.Load.Size, e.Load.Connections)
	report.Changes, err = e.RunUnderLoad(ctx, func(ctx context.Context) error { return e.replaceStandby(ctx, phase, report) })
	if err != nil {
		return report, err
	}
	if after := e.Cluster.GetAdmin().LearnConfiguration(nil); after.Term != before.Term {
		return report, fmt.Errorf("the standby changes caused a failover, from term %d to %d", before.Term, after.Term)
	}
	report.Failover, err = e.RunUnderLoad(ctx, func(ctx context.Context) error { return e.killPrimary(ctx, phase, report) })
	if err != nil {
		return report, err
	}
	e.Log("Restarting %s and comparing the replicas.", report.OldPrimary)
	return report, e.compareReplicas(ctx, report)
}

// CheckPauses returns an error if a standby change delayed an append for longer
// than promised.
func (r *DemoReport) CheckPauses() error { return checkChangePause(max(r.RetirePauseMs, r.AddPauseMs)) }

func checkChangePause(pauseMs float64) error {
	if pauseMs > float64(faults.PromisedMaxPause.Milliseconds()) {
		return fmt.Errorf("an append waited %.0f ms during a standby change, and the promise is %v", pauseMs, faults.PromisedMaxPause)
	}
	return nil
}

func (e *Experiment) replaceStandby(ctx context.Context, phase time.Duration, report *DemoReport) (err error) {
	if err := wait.Sleep(ctx, 2*phase); err != nil {
		return err
	}
	e.Log("Retiring the async standby %s.", demoRetiredStandby)
	report.RetirePauseMs, _, err = e.measureWindow(ctx, func(ctx context.Context) error {
		return errors.Join(e.Cluster.RemoveStandby(ctx, demoRetiredStandby), wait.Sleep(ctx, phase))
	})
	if err != nil {
		return err
	}
	e.Log("Adding the async standby %s.", demoAddedStandby)
	report.AddPauseMs, _, err = e.measureWindow(ctx, func(ctx context.Context) error {
		return errors.Join(e.Cluster.AddStandby(ctx, demoAddedStandby, "west"), wait.Sleep(ctx, phase))
	})
	return err
}

func (e *Experiment) killPrimary(ctx context.Context, phase time.Duration, report *DemoReport) error {
	usage, err := e.Cluster.MeasureUsage(report.OldPrimary)
	if err != nil {
		return err
	}
	report.PrimaryPeakBytes = usage.PeakResidentBytes
	e.Log("Killing the primary %s.", report.OldPrimary)
	report.FailoverMs, _, err = e.measureWindow(ctx, func(ctx context.Context) error {
		return errors.Join(e.runSteps(ctx, report.OldPrimary, killProcess, waitForReplacement), wait.Sleep(ctx, phase))
	})
	return err
}

func (e *Experiment) compareReplicas(ctx context.Context, report *DemoReport) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if err := e.Cluster.Start(report.OldPrimary); err != nil {
		return err
	}
	status, err := e.Cluster.WaitUntilHealthy(ctx)
	if err != nil {
		return err
	}
	report.NewPrimary = status.Primary
	verification, err := e.Cluster.GetAdmin().Verify(ctx, admin.VerifyOptions{})
	if err != nil {
		return err
	}
	if !verification.Identical || !verification.Complete {
		return fmt.Errorf("the replicas differ or could not be read: %+v", verification)
	}
	report.IdenticalReplicas = len(verification.Replicas)
	return nil
}
