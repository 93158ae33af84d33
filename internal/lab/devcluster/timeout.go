package devcluster

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/affinity"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// tickDuration is the unit in which /proc counts.
	tickDuration       = 10 * time.Millisecond
	coreSampleInterval = 25 * tickDuration
)

// WithAvailableTimeout is context.WithTimeout on a clock that omits the share of the cores which other
// processes, or the host of a virtual machine, take from this process and the cluster. Without those it is the wall clock.
func (c *Cluster) WithAvailableTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	cores := affinity.ListCores()
	previous := c.sampleCores(cores)
	go func() {
		for elapsed := time.Duration(0); elapsed < timeout; {
			if wait.Sleep(ctx, coreSampleInterval) != nil {
				return
			}
			current := c.sampleCores(cores)
			elapsed, previous = elapsed+current.measureAvailableTime(previous), current
		}
		cancel(fmt.Errorf("not done within %s of the cores' available time: %w", timeout, context.DeadlineExceeded))
	}()
	return ctx, func() { cancel(nil) }
}

// coreSample holds counters of /proc, in ticks.
type coreSample struct {
	takenAt               time.Time
	totalTicks, idleTicks int64
	ticksByPID            map[int]int64
}

func (c *Cluster) sampleCores(cores []int) coreSample {
	sample := coreSample{takenAt: time.Now(), ticksByPID: map[int]int64{os.Getpid(): readProcessTicks(os.Getpid())}}
	for _, process := range c.ListProcesses() {
		sample.ticksByPID[process.PID] = readProcessTicks(process.PID)
	}
	for _, core := range readCoreTicks(cores) {
		sample.totalTicks += core.total
		sample.idleTicks += core.idle
	}
	return sample
}

type coreTicks struct{ total, idle, stolen int64 }

// readCoreTicks returns zeros without /proc/stat.
func readCoreTicks(cores []int) (ticks []coreTicks) {
	stat, _ := os.ReadFile("/proc/stat")
	for _, core := range cores {
		var user, nice, system, idle, ioWait, interrupt, softInterrupt, steal int64
		_, counters, _ := strings.Cut(string(stat), fmt.Sprintf("\ncpu%d ", core))
		_, _ = fmt.Sscan(counters, &user, &nice, &system, &idle, &ioWait, &interrupt, &softInterrupt, &steal)
		total := user + nice + system + idle + ioWait + interrupt + softInterrupt + steal
		ticks = append(ticks, coreTicks{total: total, idle: idle + ioWait, stolen: steal})
	}
	return ticks
}

// readProcessTicks returns utime plus stime, or 0 if the process does not exist.
func readProcessTicks(processID int) (total int64) {
	const userTimeIndex = 11 // It counts from the field after the command's name.
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
	if fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:])); len(fields) > userTimeIndex+1 {
		var user, system int64
		_, _ = fmt.Sscan(fields[userTimeIndex]+" "+fields[userTimeIndex+1], &user, &system)
		total = user + system
	}
	return total
}

func (s coreSample) measureAvailableTime(previous coreSample) time.Duration {
	elapsed, totalTicks, availableTicks := s.takenAt.Sub(previous.takenAt), s.totalTicks-previous.totalTicks, s.idleTicks-previous.idleTicks
	for processID, ticks := range s.ticksByPID {
		availableTicks += max(0, ticks-previous.ticksByPID[processID])
	}
	if availableTicks >= totalTicks {
		return elapsed
	}
	return time.Duration(float64(elapsed) * float64(max(0, availableTicks)) / float64(totalTicks))
}
