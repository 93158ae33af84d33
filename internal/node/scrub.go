package node

import (
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/wait"
)

// The scrub reads 2.5 MiB/s, which covers a terabyte in five days, and pauses
// between passes.
const (
	scrubStepBytes = 256 << 10
	scrubStepPause = 100 * time.Millisecond
	scrubPassPause = time.Hour
)

// runScrub rereads the log, so that damage is found and repaired while the
// other replicas still have that range.
func (s *Server) runScrub() {
	// A node with known damage is not appointed, so damage in old history that
	// is found any earlier could leave a restarted cluster without a primary.
	for !s.isServing() {
		if wait.Sleep(s.lifetime, scrubStepPause) != nil {
			return
		}
	}
	s.logScrubError(s.log.ResumeScrub())
	var nextPassAt, storedAt time.Time
	for pause := scrubStepPause; wait.Sleep(s.lifetime, pause) == nil; {
		// Between passes the state is still stored, because reads find damage too.
		if pause = stateStorageInterval; time.Now().After(nextPassAt) {
			passComplete, err := s.log.Scrub(scrubStepBytes)
			s.logScrubError(err)
			if pause = scrubStepPause; passComplete {
				nextPassAt = time.Now().Add(scrubPassPause)
			}
		}
		if time.Since(storedAt) >= stateStorageInterval {
			s.logScrubError(s.log.StoreScrubState())
			storedAt = time.Now()
		}
	}
	s.logScrubError(s.log.StoreScrubState())
}

func (s *Server) isServing() bool {
	view := queryCore(s, s.core.GetReadView)
	return view.CheckRequest(&wire.ReadRequest{}) == nil
}

// logScrubError omits a full disk, which status reports.
func (s *Server) logScrubError(err error) {
	if err != nil && !errors.Is(err, wal.ErrNoSpace) {
		s.logger.Error("scrub failed", "error", err)
	}
}
