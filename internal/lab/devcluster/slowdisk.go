package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// limitsVariable tells a process that its supervisor writes Limits to its stdin. Its value is the data directory.
const limitsVariable = "EPOCHLOG_DEV_LIMITS_ON_STDIN"

// ApplyDiskLimits makes vfs.OS follow the limits that the supervisor sets. A node
// or witness calls it before it opens a file. Outside a Cluster it does nothing.
func ApplyDiskLimits() error {
	if os.Getenv(limitsVariable) == "" {
		return nil
	}
	// A goroutine that enters a blocking read while the runtime stops the world can stall the
	// process for minutes. See journal/bugs/bug-node-stalls-at-its-start.md.
	if err := unix.SetNonblock(unix.Stdin, true); err != nil {
		return fmt.Errorf("make stdin nonblocking: %w", err)
	}
	volume := &smallVolume{FS: vfs.OS, directory: os.Getenv(limitsVariable)}
	disk, decoder := &slowDisk{FS: volume, volume: volume}, json.NewDecoder(os.NewFile(uintptr(unix.Stdin), "stdin"))
	var limits Limits
	if err := decoder.Decode(&limits); err != nil {
		return fmt.Errorf("%s is set, but stdin has no limits: %w", limitsVariable, err)
	}
	disk.setLimits(limits)
	vfs.OS = disk
	go func() {
		for limits := (Limits{}); decoder.Decode(&limits) == nil; limits = (Limits{}) {
			disk.setLimits(limits)
		}
	}()
	return nil
}

// slowDisk delays the calls of a file system.
type slowDisk struct {
	vfs.FS
	volume     *smallVolume
	flushDelay atomic.Int64
	queue      atomic.Pointer[linkemulator.Queue]
}

func (d *slowDisk) setLimits(limits Limits) {
	d.volume.capacityBytes.Store(limits.DiskCapacityBytes)
	d.flushDelay.Store(int64(limits.FlushDelay))
	d.queue.Store(&linkemulator.Queue{BytesPerSecond: limits.DiskBytesPerSecond})
}

// waitForTransfer returns once byteCount bytes have passed the disk's queue.
func (d *slowDisk) waitForTransfer(byteCount int) {
	if queue := d.queue.Load(); queue.BytesPerSecond > 0 {
		blockThread(time.Until(queue.Reserve(time.Now(), byteCount)))
	}
}

// waitForFlush also waits for the transfers that are queued already, as a device does.
func (d *slowDisk) waitForFlush() {
	d.waitForTransfer(0)
	blockThread(time.Duration(d.flushDelay.Load()))
}

// blockThread waits in a system call, as disk I/O does. Go's timers would add up to a millisecond.
func blockThread(duration time.Duration) {
	remaining := unix.NsecToTimespec(int64(duration))
	for duration > 0 && errors.Is(unix.Nanosleep(&remaining, &remaining), unix.EINTR) {
		continue
	}
}

func (d *slowDisk) Open(path string, mode vfs.Mode) (vfs.File, error) {
	file, err := d.FS.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return &slowFile{File: file, disk: d}, nil
}

func (d *slowDisk) SyncDirectory(directory string) error {
	d.waitForFlush()
	return d.FS.SyncDirectory(directory)
}

type slowFile struct {
	vfs.File
	disk *slowDisk
}

func (f *slowFile) ReadAt(data []byte, offset int64) (int, error) {
	byteCount, err := f.File.ReadAt(data, offset)
	f.disk.waitForTransfer(byteCount)
	return byteCount, err
}

func (f *slowFile) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.waitForTransfer(len(data))
	return f.File.WriteAt(data, offset)
}

func (f *slowFile) Sync() error {
	f.disk.waitForFlush()
	return f.File.Sync()
}

// GetDescriptor implements vfs.KernelFile, for as long as the disk has no limit.
func (f *slowFile) GetDescriptor() (uintptr, bool) {
	if f.disk.flushDelay.Load() > 0 || f.disk.queue.Load().BytesPerSecond > 0 {
		return 0, false
	}
	return vfs.GetDescriptor(f.File)
}
