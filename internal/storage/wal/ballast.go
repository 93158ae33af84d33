package wal

import (
	"errors"
	"path/filepath"
	"sync"

	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	ballastName = "ballast"
	// The ballast is a part of the reserve, at most 1/ballastDivisor.
	ballastDivisor = 8
	// It is freed in up to ballastStepCount steps, since another program may take what a write leaves.
	ballastStepCount = 32
)

// ballast is a file that holds space which no other program can take. It is for the writes without
// which a node on a full volume could not start, follow a new term or remember damage.
type ballast struct {
	mutex          sync.Mutex
	allocatedBytes int64
	// isUnsupported is true if the file system cannot allocate without writing.
	isUnsupported bool
}

func (s *Store) getMaxBallastBytes() int64 {
	return min(s.reserveBytes/ballastDivisor, DefaultJournalBytes)
}

func (b *ballast) getAllocatedBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.allocatedBytes
}

// recoverBallast leaves any error to resizeBallast.
func (s *Store) recoverBallast() {
	if file, err := s.fs.Open(filepath.Join(s.directory, ballastName), vfs.ReadOnly); err == nil {
		s.ballast.allocatedBytes, _ = file.GetSize()
		_ = file.Close() // Nothing was written.
	}
}

// resizeBallast follows a lower reserve, and restores the ballast while the volume has at least half of its reserve.
func (l *Log) resizeBallast(*snapshot) (bool, error) {
	s, b := l.store, &l.store.ballast
	b.mutex.Lock()
	defer b.mutex.Unlock()
	size := s.getMaxBallastBytes()
	if size == b.allocatedBytes || size > b.allocatedBytes && (b.isUnsupported || l.getSpace().volumeFreeBytes < s.reserveBytes/2) {
		return false, nil
	}
	file, err := s.fs.Open(filepath.Join(s.directory, ballastName), vfs.ReadWrite|vfs.Create)
	if err != nil {
		return false, markNoSpace(err)
	}
	resize := file.Allocate
	if size < b.allocatedBytes {
		resize = file.Truncate
	}
	if err = resize(size); err == nil {
		b.allocatedBytes = size
	}
	b.isUnsupported = errors.Is(err, errors.ErrUnsupported)
	return false, errors.Join(markNoSpace(ignoreError(err, errors.ErrUnsupported)), file.Close())
}

// shrinkBallast reports whether it has freed any space.
func (s *Store) shrinkBallast() bool {
	file, err := s.fs.Open(filepath.Join(s.directory, ballastName), vfs.ReadWrite)
	if err != nil {
		return false
	}
	defer file.Close()
	s.ballast.mutex.Lock()
	size, err := file.GetSize()
	if s.ballast.allocatedBytes = max(0, size-roundUp(s.getMaxBallastBytes()/ballastStepCount+1, vfs.MinBlockSize)); err == nil && size > 0 {
		err = file.Truncate(s.ballast.allocatedBytes)
	}
	s.ballast.mutex.Unlock()
	return err == nil && size > 0 && file.Sync() == nil // A file system may reuse the blocks only after that.
}

// RunEssentialWrite is runWithBallast for a file outside the log directory, which may be on another volume.
func (l *Log) RunEssentialWrite(write func() error) error {
	return l.store.runWithBallast(func() error {
		err := write()
		if !vfs.IsNoSpace(err) {
			return err
		}
		if freeBytes, _ := l.fs.GetFreeBytes(l.directory); freeBytes > l.store.getMaxBallastBytes() {
			return err // The ballast would not help.
		}
		return markNoSpace(err)
	})
}

// runWithBallast repeats write while the volume is full and the ballast can make space.
func (s *Store) runWithBallast(write func() error) error {
	for {
		if err := write(); !errors.Is(err, ErrNoSpace) || !s.shrinkBallast() {
			return err
		}
	}
}
