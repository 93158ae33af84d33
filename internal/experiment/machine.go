package experiment

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/devcluster"
	"github.com/epochlog/epochlog/internal/units"
)

const (
	// FullRate and FullConnections are Birchmoor's load, in records of RecordBytes.
	FullRate        = 40_000
	FullConnections = 3000
	RecordBytes     = 1024

	// recordsPerCore is the demo's rate for each core, with room to spare for the
	// copy to a new standby.
	recordsPerCore = 3400
	// demoWriteAmplification is the nine replicas and the copy, with the same room.
	demoWriteAmplification = 14
	// demoSecondsOnDisk bounds each replica's log: the history window, and what is
	// held during the failover and the copy.
	demoSecondsOnDisk = 15
)

// Machine is what limits a cluster on this machine.
type Machine struct {
	Cores              int     `json:"cores"`
	MemoryBacked       bool    `json:"memory_backed"`
	FlushMs            float64 `json:"flush_ms"`
	DiskBytesPerSecond int64   `json:"disk_bytes_per_second"`
	FreeBytes          int64   `json:"free_bytes"`
	MaxDescriptors     uint64  `json:"max_descriptors"`
}

func (m Machine) String() string {
	if m.MemoryBacked {
		return fmt.Sprintf("%d cores and a memory-backed disk, so the timings say nothing about a real one", m.Cores)
	}
	return fmt.Sprintf("%d cores; the disk flushes 64 KiB in %.2f ms and writes %s/s", m.Cores, m.FlushMs, units.FormatBytes(m.DiskBytesPerSecond))
}

// MeasureMachine measures the disk of directory, in about a second.
func MeasureMachine(directory string) (machine Machine, err error) {
	var stat unix.Statfs_t
	var limit unix.Rlimit
	file, err := os.CreateTemp(directory, "epochlog-probe-")
	if err != nil {
		return machine, err
	}
	defer func() { _ = file.Close() }()
	if err := errors.Join(os.Remove(file.Name()), unix.Statfs(directory, &stat), unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)); err != nil {
		return machine, err
	}
	const bulkBytes = 16 << 20
	bulk, bulkErr := measureFlushes(file, bulkBytes, 16)
	small, smallErr := measureFlushes(file, 64<<10, 200)
	return Machine{
		Cores: runtime.GOMAXPROCS(0), MemoryBacked: devcluster.IsMemoryBacked(directory),
		FlushMs: small.Seconds() * 1000, DiskBytesPerSecond: int64(bulkBytes / bulk.Seconds()),
		FreeBytes: int64(stat.Bavail) * stat.Bsize, MaxDescriptors: limit.Cur,
	}, errors.Join(bulkErr, smallErr)
}

// measureFlushes returns the median time to write and flush a block.
func measureFlushes(file *os.File, blockBytes, maxCount int) (time.Duration, error) {
	block := make([]byte, blockBytes)
	rand.Read(block)
	var durations []time.Duration
	for deadline := time.Now().Add(time.Second / 2); len(durations) == 0 || len(durations) < maxCount && time.Now().Before(deadline); {
		start := time.Now()
		_, err := file.WriteAt(block, int64(len(durations)*blockBytes))
		if err = errors.Join(err, unix.Fdatasync(int(file.Fd()))); err != nil {
			return time.Second, fmt.Errorf("measure the disk: %w", err)
		}
		durations = append(durations, time.Since(start))
	}
	slices.Sort(durations)
	return durations[len(durations)/2], nil
}

// ScaleDemoLoad returns the load that the machine can carry, at most
// Birchmoor's, and the resource that limits it if it is less.
func (m Machine) ScaleDemoLoad() (rate, connections int, limitedBy string) {
	rate = FullRate
	for _, limit := range []struct {
		resource string
		rate     int64
	}{
		{"cores", int64(m.Cores) * recordsPerCore},
		{"disk bandwidth", m.DiskBytesPerSecond / RecordBytes / demoWriteAmplification},
		{"free disk space", m.FreeBytes / 2 / RecordBytes / demoWriteAmplification / demoSecondsOnDisk},
		// A client has a few connections open while it looks for a new primary.
		{"limit on open files", int64(min(m.MaxDescriptors, 1<<20)) / 4 * FullRate / FullConnections},
	} {
		if limit.rate < int64(rate) {
			rate, limitedBy = max(100, int(limit.rate)/100*100), limit.resource
		}
	}
	return rate, rate * FullConnections / FullRate, limitedBy
}
