package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/wait"
	"github.com/epochlog/epochlog/internal/wal"
)

// noSpaceDelay is the pause after a flush that found the disk full.
const noSpaceDelay = 100 * time.Millisecond

func (s *Server) runFlushes() {
	for wait.Receive(s.lifetime, s.flushRequests) {
		var hasLog bool
		s.updateAndSend(func(now time.Time) { hasLog = s.core.BeginFlush(now) })
		if !hasLog {
			continue
		}
		startedAt := time.Now()
		err := s.log.Flush()
		if err != nil && !errors.Is(err, wal.ErrNoSpace) {
			// The kernel may have dropped the dirty pages, so a retry could
			// succeed without having written them.
			s.stop(fmt.Errorf("flush the log: %w", err))
			return
		}
		s.updateAndSend(s.core.EndFlush)
		s.metrics.flushSeconds.Observe(time.Since(startedAt).Seconds())
		s.flushed.wakeAll()
		if err != nil {
			wait.Sleep(s.lifetime, noSpaceDelay)
		}
	}
}
