package vfs

import (
	"slices"
	"sync"
)

// Monitor is an FS that tracks the calls in progress that change the disk. It reads no clock.
type Monitor struct {
	FS

	mutex sync.Mutex
	// pendingIDs holds the calls in progress, oldest first.
	pendingIDs    []uint64
	lastID        uint64
	progressCount uint64
}

// GetProgressCount rises whenever another call, or none, becomes the oldest in progress. So it stays
// the same for as long as one call takes, without the time that it was queued behind others.
func (m *Monitor) GetProgressCount() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.progressCount
}

// StartCall registers a call until FinishCall gets the result. It is for a write that bypasses the Monitor.
func (m *Monitor) StartCall() (id uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lastID++; len(m.pendingIDs) == 0 {
		m.progressCount++
	}
	m.pendingIDs = append(m.pendingIDs, m.lastID)
	return m.lastID
}

// FinishCall ends the call with id.
func (m *Monitor) FinishCall(id uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if index := slices.Index(m.pendingIDs, id); index >= 0 {
		if m.pendingIDs = slices.Delete(m.pendingIDs, index, index+1); index == 0 {
			m.progressCount++
		}
	}
}

// Open implements FS.
func (m *Monitor) Open(path string, mode Mode) (File, error) {
	if mode&ReadWrite == 0 {
		return m.FS.Open(path, mode)
	}
	defer m.FinishCall(m.StartCall())
	file, err := m.FS.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return &monitoredFile{file, m}, nil
}

// Rename implements FS.
func (m *Monitor) Rename(oldPath, newPath string) error {
	defer m.FinishCall(m.StartCall())
	return m.FS.Rename(oldPath, newPath)
}

// Remove implements FS.
func (m *Monitor) Remove(path string) error {
	defer m.FinishCall(m.StartCall())
	return m.FS.Remove(path)
}

// SyncDirectory implements FS.
func (m *Monitor) SyncDirectory(directory string) error {
	defer m.FinishCall(m.StartCall())
	return m.FS.SyncDirectory(directory)
}

type monitoredFile struct {
	File
	monitor *Monitor
}

func (f *monitoredFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.monitor.FinishCall(f.monitor.StartCall())
	return f.File.WriteAt(data, offset)
}

func (f *monitoredFile) Sync() error {
	defer f.monitor.FinishCall(f.monitor.StartCall())
	return f.File.Sync()
}

func (f *monitoredFile) Truncate(size int64) error {
	defer f.monitor.FinishCall(f.monitor.StartCall())
	return f.File.Truncate(size)
}

func (f *monitoredFile) Allocate(size int64) error {
	defer f.monitor.FinishCall(f.monitor.StartCall())
	return f.File.Allocate(size)
}

// GetDescriptor implements KernelFile. The caller registers such a write with StartCall.
func (f *monitoredFile) GetDescriptor() (uintptr, bool) { return GetDescriptor(f.File) }
