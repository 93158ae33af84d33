package devcluster

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/lab/linkemulator"
)

// Limits slows one process, or shrinks its disk. A zero field sets no limit.
type Limits struct {
	// EgressBytesPerSecond limits all that it sends to other processes, in one
	// first-in, first-out queue. Its traffic with clients is not emulated.
	EgressBytesPerSecond int64 `json:"egress_bytes_per_second,omitempty"`
	// FlushDelay is added to each flush of a file or directory.
	FlushDelay time.Duration `json:"flush_delay_ns,omitempty"`
	// DiskBytesPerSecond limits its reads and writes together, in one queue.
	DiskBytesPerSecond int64 `json:"disk_bytes_per_second,omitempty"`
	// DiskCapacityBytes is the size of the volume that holds its data directory.
	DiskCapacityBytes int64 `json:"disk_capacity_bytes,omitempty"`
}

// SetLimits replaces the limits of each selected process. They outlast its
// restarts, and end with Close.
func (c *Cluster) SetLimits(limits Limits, names ...string) error {
	if limits.EgressBytesPerSecond < 0 || limits.FlushDelay < 0 || limits.DiskBytesPerSecond < 0 {
		return fmt.Errorf("egress %d, flush delay %v and disk bandwidth %d must not be negative",
			limits.EgressBytesPerSecond, limits.FlushDelay, limits.DiskBytesPerSecond)
	}
	if err := c.checkEmulated(names, func(source, _ linkemulator.Host) bool {
		return limits.EgressBytesPerSecond > 0 && linkemulator.Selector(names).Matches(source)
	}); err != nil {
		return err
	}
	return c.updateProcesses(names, func(process *managedProcess) error {
		c.setProcessLimits(process, limits)
		return nil
	})
}

// ResetLimits lifts the limits of every process.
func (c *Cluster) ResetLimits() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, process := range c.processes {
		c.setProcessLimits(process, Limits{})
	}
}

func (c *Cluster) setProcessLimits(process *managedProcess, limits Limits) {
	if process.limits != limits {
		process.limits = limits
		c.emulator.SetEgress(process.Name, limits.EgressBytesPerSecond)
		process.sendLimits()
	}
}

// sendLimits writes to the pipe that ApplyDiskLimits reads.
func (p *managedProcess) sendLimits() {
	if !p.isStopped() {
		_ = json.NewEncoder(p.limitsPipe).Encode(p.limits) // fails only if the process has exited
	}
}
