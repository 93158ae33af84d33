package node

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// noSpaceDelay is the pause after a flush that found the disk full.
	noSpaceDelay = 100 * time.Millisecond

	// While the mean flush is below maxSpinFlushBytes, there are few writers and they wait for
	// each commit. A node with minSpinCoreCount cores then busy-polls its sockets for up to
	// maxPollSpin. With larger flushes, that only costs CPU time.
	maxSpinFlushBytes = 6 << 10
	minSpinCoreCount  = 8
	maxPollSpin       = 600 * time.Microsecond
)

// flusher is the state of the goroutines that flush the log: runFlushes and the event loops.
type flusher struct {
	// mutex is held during flushLog.
	mutex sync.Mutex
	// requests wakes runFlushes.
	requests signal
	// meanBytes is a moving average of the size of a flush.
	meanBytes atomic.Int64
}

func (f *flusher) recordFlush(byteCount int64) {
	f.meanBytes.Add((byteCount - f.meanBytes.Load()) / 8)
}

func (f *flusher) getMaxSpin() time.Duration {
	if coreCount < minSpinCoreCount || f.meanBytes.Load() >= maxSpinFlushBytes {
		return 0
	}
	return maxPollSpin
}

// runFlushes serves the requests that no event loop takes.
func (s *Server) runFlushes() {
	for wait.Receive(s.lifetime, s.flusher.requests) {
		s.flusher.mutex.Lock()
		if isDiskFull := s.flushLog(); isDiskFull {
			_ = wait.Sleep(s.lifetime, noSpaceDelay) // With the mutex, so that no event loop tries meanwhile.
		}
		s.flusher.mutex.Unlock()
	}
}

// flushInline flushes on the calling goroutine, unless that is more than maxBytes or has to wait
// for another flush.
func (s *Server) flushInline(maxBytes int64) {
	if queryCore(s, func(time.Time) int64 { return s.core.GetPendingBytes() }) > maxBytes || !s.flusher.mutex.TryLock() {
		s.flusher.requests.raise()
		return
	}
	defer s.flusher.mutex.Unlock()
	if isDiskFull := s.flushLog(); isDiskFull {
		s.flusher.requests.raise()
	}
}

// flushLog seals, ships and flushes what is in memory.
func (s *Server) flushLog() (isDiskFull bool) {
	var hasLog bool
	s.updateAndSend(nil, func(now time.Time) {
		if hasLog = s.core.BeginFlush(now); hasLog {
			s.flusher.recordFlush(s.core.GetUnflushedBytes())
		}
	})
	if !hasLog {
		return false
	}
	startedAt := time.Now()
	err := s.log.Flush()
	if err != nil && !errors.Is(err, wal.ErrNoSpace) {
		// The kernel may have dropped the dirty pages, so a retry could succeed without having
		// written them. The log refuses every later flush.
		s.stop(fmt.Errorf("flush the log: %w", err))
		return false
	}
	s.metrics.flushSeconds.Observe(time.Since(startedAt).Seconds())
	s.updateAndSend(nil, s.core.EndFlush)
	s.flushed.wakeAll()
	return err != nil
}
