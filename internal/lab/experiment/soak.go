package experiment

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/units"
	"github.com/epochlog/epochlog/internal/wait"
)

// A resource is flat if its peak in the last quarter of a run is at most
// maxGrowthFactor times its peak in the first half, plus a constant.
const (
	maxGrowthFactor     = 1.25
	memorySlackBytes    = 16 << 20
	descriptorSlack     = 16
	minSoakChangeCount  = 4
	diskSlackInSegments = 2
)

// SoakSample is the usage of every process after one replacement of a standby.
type SoakSample struct {
	Seconds float64                     `json:"seconds"`
	Usage   map[string]devcluster.Usage `json:"usage"`
	// ChangeWaitMs is the longest wait of any append during the replacement, and
	// SteadyWaitMs from then until the next one.
	ChangeWaitMs float64 `json:"change_wait_ms"`
	SteadyWaitMs float64 `json:"steady_wait_ms"`
}

// SoakReport is the result of RunSoak.
type SoakReport struct {
	Load    *bench.Report `json:"load"`
	Samples []SoakSample  `json:"samples"`
}

// RunSoak replaces an async standby by an empty one changeCount times, spread
// over duration. Growth of any process's memory, descriptors or disk use is an
// error, as is a new term.
func (e *Experiment) RunSoak(ctx context.Context, changeCount int, duration time.Duration) (*SoakReport, error) {
	report := &SoakReport{}
	if changeCount < minSoakChangeCount {
		return report, fmt.Errorf("a trend needs at least %d changes, not %d", minSoakChangeCount, changeCount)
	}
	before, name, err := e.selectMember(ctx, topology.RoleAsync)
	if err != nil {
		return report, err
	}
	report.Load, err = e.RunUnderLoad(ctx, func(ctx context.Context) error {
		for start := time.Now(); len(report.Samples) < changeCount; {
			due := start.Add(duration * time.Duration(len(report.Samples)+1) / time.Duration(changeCount))
			sample, err := e.measureReplacement(ctx, name, due)
			if err != nil {
				return err
			}
			sample.Seconds = time.Since(start).Seconds()
			report.Samples = append(report.Samples, sample)
			usage := sample.Usage[before.Primary]
			e.Log("change %d at %.0f s: longest wait %.0f ms, then %.0f ms; the primary has %s of memory, %d descriptors and %s on disk",
				len(report.Samples), sample.Seconds, sample.ChangeWaitMs, sample.SteadyWaitMs,
				units.FormatBytes(usage.ResidentBytes), usage.DescriptorCount, units.FormatBytes(usage.DiskBytes))
		}
		return nil
	})
	if err != nil {
		return report, err
	}
	if term := e.Cluster.GetAdmin().LearnConfiguration(nil).Term; term != before.Term {
		return report, fmt.Errorf("a false failover began term %d", term)
	}
	return report, report.findGrowth(before.Configuration.Policy.SegmentBytes)
}

// measureReplacement replaces the named standby, and samples the usage at due.
func (e *Experiment) measureReplacement(ctx context.Context, name string, due time.Time) (sample SoakSample, err error) {
	sample.ChangeWaitMs, _, err = e.measureWindow(ctx, func(ctx context.Context) error {
		return e.runSteps(ctx, name, removeMember, wipeProcess, addMember)
	})
	if err == nil {
		err = wait.Sleep(ctx, time.Until(due))
	}
	if err != nil {
		return sample, err
	}
	for _, interval := range e.takeWindow() {
		sample.SteadyWaitMs = max(sample.SteadyWaitMs, interval.MaxMs)
	}
	sample.Usage = map[string]devcluster.Usage{}
	for _, process := range e.Cluster.ListProcesses() {
		if sample.Usage[process.Name], err = e.Cluster.MeasureUsage(process.Name); err != nil {
			break
		}
	}
	return sample, err
}

// GetPeaks returns a process's peak usage in the first half of the samples and
// in the last quarter.
func (r *SoakReport) GetPeaks(name string) (early, late devcluster.Usage) {
	findPeak := func(samples []SoakSample) (peak devcluster.Usage) {
		for _, sample := range samples {
			usage := sample.Usage[name]
			peak.ResidentBytes, peak.DiskBytes = max(peak.ResidentBytes, usage.ResidentBytes), max(peak.DiskBytes, usage.DiskBytes)
			peak.DescriptorCount = max(peak.DescriptorCount, usage.DescriptorCount)
		}
		return peak
	}
	return findPeak(r.Samples[:len(r.Samples)/2]), findPeak(r.Samples[len(r.Samples)*3/4:])
}

func (r *SoakReport) findGrowth(segmentBytes int64) (err error) {
	for name := range r.Samples[0].Usage {
		checkFlat := func(resource string, early, late, slack int64) {
			if float64(late) > maxGrowthFactor*float64(early)+float64(slack) {
				err = errors.Join(err, fmt.Errorf("the %s of %s grew from %d to %d", resource, name, early, late))
			}
		}
		early, late := r.GetPeaks(name)
		checkFlat("resident bytes", early.ResidentBytes, late.ResidentBytes, memorySlackBytes)
		checkFlat("descriptors", int64(early.DescriptorCount), int64(late.DescriptorCount), descriptorSlack)
		checkFlat("disk bytes", early.DiskBytes, late.DiskBytes, diskSlackInSegments*segmentBytes)
	}
	return err
}
