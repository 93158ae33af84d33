package devcluster

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/affinity"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	hostSampleInterval = 100 * time.Millisecond
	// maxNormalDelay is the delay of one sample that a healthy timer, flush or host still causes.
	maxNormalDelay = 20 * time.Millisecond
	// minIdlePercent is the idle share of the cores below which every process waits for one.
	minIdlePercent = 10
)

// HostMeter measures for how long the host has denied this process's cores or its disk to any program.
// It reads nothing of the cluster, so a fault of the product cannot pass for a slow host.
type HostMeter struct {
	mutex     sync.Mutex
	sampled   *sync.Cond
	sampledAt time.Time
	delay     time.Duration
	isStopped bool
}

// StartHostMeter measures until ctx ends. It times the flushes of an unlinked file in directory.
func StartHostMeter(ctx context.Context, directory string) (*HostMeter, error) {
	probe, err := os.CreateTemp(directory, "flush-probe-")
	if err != nil {
		return nil, err
	}
	meter := &HostMeter{sampledAt: time.Now()}
	meter.sampled = sync.NewCond(&meter.mutex)
	go meter.sampleUntilDone(ctx, probe)
	return meter, os.Remove(probe.Name())
}

func (m *HostMeter) sampleUntilDone(ctx context.Context, probe *os.File) {
	defer probe.Close()
	cores := affinity.ListCores()
	previous, previousTime := readCoreTicks(cores), time.Now()
	for isStopped := false; !isStopped; {
		isStopped = wait.Sleep(ctx, hostSampleInterval) != nil
		_, _ = probe.WriteAt([]byte{1}, 0) // Only the duration matters.
		_ = probe.Sync()
		current, now := readCoreTicks(cores), time.Now()
		m.mutex.Lock()
		m.delay += measureSampleDelay(previous, current, now.Sub(previousTime))
		m.sampledAt, m.isStopped = now, isStopped
		m.mutex.Unlock()
		m.sampled.Broadcast()
		previous, previousTime = current, now
	}
}

// measureSampleDelay returns all of elapsed if the cores were saturated. Otherwise it is the longer
// of the sampler's own lateness, which includes its flush, and the time stolen from one core.
func measureSampleDelay(previous, current []coreTicks, elapsed time.Duration) time.Duration {
	var totalTicks, idleTicks int64
	delay := elapsed - hostSampleInterval
	for index, core := range current {
		totalTicks += core.total - previous[index].total
		idleTicks += core.idle - previous[index].idle
		delay = max(delay, time.Duration(core.stolen-previous[index].stolen)*tickDuration)
	}
	switch {
	case idleTicks*100 < totalTicks*minIdlePercent:
		return elapsed
	case delay <= maxNormalDelay:
		return 0
	}
	return min(delay, elapsed)
}

// HostInterval is the time since a call of BeginInterval.
type HostInterval struct {
	meter      *HostMeter
	startedAt  time.Time
	startDelay time.Duration
}

// BeginInterval does not block.
func (m *HostMeter) BeginInterval() HostInterval {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return HostInterval{meter: m, startedAt: m.sampledAt, startDelay: m.delay}
}

// MeasureDelay returns how much of the interval the host has taken, and the interval's length.
// It waits for the next sample, so that a stall in progress counts.
func (i HostInterval) MeasureDelay() (delay, elapsed time.Duration) {
	calledAt := time.Now()
	i.meter.mutex.Lock()
	defer i.meter.mutex.Unlock()
	for i.meter.sampledAt.Before(calledAt) && !i.meter.isStopped {
		i.meter.sampled.Wait()
	}
	return i.meter.delay - i.startDelay, i.meter.sampledAt.Sub(i.startedAt)
}
