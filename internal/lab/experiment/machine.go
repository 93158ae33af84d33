package experiment

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/units"
)

// Birchmoor's load, in records per second.
const (
	FullRate        = 40_000
	FullConnections = 3000
	RecordBytes     = 1024
)

const (
	// recordsPerCore is the demo's rate for each core, with room to spare for the
	// copy to a new standby.
	recordsPerCore = 2500
	// demoWriteAmplification is the nine replicas and the copy, with the same room.
	demoWriteAmplification = 14
	// demoSecondsOnDisk bounds each replica's log: the history window, and what is
	// held during the failover and the copy.
	demoSecondsOnDisk = 15

	probeDuration    = 700 * time.Millisecond
	probeWriterCount = 9
	probeBlockBytes  = 4 << 20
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
	return fmt.Sprintf("%d cores; the disk flushes 64 KiB in %.2f ms and takes bursts of %s/s", m.Cores, m.FlushMs, units.FormatBytes(m.DiskBytesPerSecond))
}

// MeasureMachine measures the disk of directory, in about two seconds.
func MeasureMachine(directory string) (machine Machine, err error) {
	var stat unix.Statfs_t
	var limit unix.Rlimit
	if err := unix.Statfs(directory, &stat); err != nil {
		return machine, fmt.Errorf("directory %s: %w", directory, err)
	}
	machine = Machine{Cores: runtime.GOMAXPROCS(0), MemoryBacked: vfs.IsMemoryBacked(directory), FreeBytes: int64(stat.Bavail) * stat.Frsize}
	flush, err := measureFlush(directory, 64<<10)
	if err = errors.Join(err, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)); err != nil {
		return machine, err
	}
	machine.FlushMs, machine.MaxDescriptors = flush.Seconds()*1000, limit.Cur
	var writers errgroup.Group
	var bytesPerSecond atomic.Int64
	for range probeWriterCount {
		writers.Go(func() error {
			duration, err := measureFlush(directory, probeBlockBytes)
			bytesPerSecond.Add(int64(probeBlockBytes / duration.Seconds()))
			return err
		})
	}
	err = writers.Wait()
	machine.DiskBytesPerSecond = bytesPerSecond.Load()
	return machine, err
}

// measureFlush returns the mean time to overwrite and flush a block, as a log
// that recycles its segments does.
func measureFlush(directory string, blockBytes int) (time.Duration, error) {
	file, err := os.CreateTemp(directory, "epochlog-probe-")
	if err != nil {
		return probeDuration, err
	}
	defer file.Close()
	block := make([]byte, blockBytes)
	rand.Read(block)
	writeBlock := func() error {
		_, err := file.WriteAt(block, 0)
		return errors.Join(err, unix.Fdatasync(int(file.Fd())))
	}
	err = errors.Join(os.Remove(file.Name()), writeBlock())
	start, count := time.Now(), 1
	for ; err == nil; count++ {
		if err = writeBlock(); time.Since(start) > probeDuration {
			break
		}
	}
	return time.Since(start) / time.Duration(count), err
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
