package node

import (
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/wait"
)

// The scrub asks the disk scheduler for 2.5 MiB/s, which covers a terabyte in five days, and pauses
// between passes.
const (
	scrubStepBytes     = 256 << 10
	scrubStepPause     = 100 * time.Millisecond
	scrubPassPause     = time.Hour
	scrubStateInterval = time.Second
)

// runScrub rereads the log, so that damage is found and repaired while the
// other replicas still have that range.
func (r *replica) runScrub() {
	// A node with known damage is not appointed, so damage in old history that
	// is found any earlier could leave a restarted cluster without a primary.
	for !r.isServing() {
		if wait.Sleep(r.host.lifetime, scrubStepPause) != nil {
			return
		}
	}
	r.logScrubError(r.disk.Log.RecheckDamage())
	var nextPassAt, storedAt time.Time
	for pause := scrubStepPause; wait.Sleep(r.host.lifetime, pause) == nil; {
		// Between passes the state is still stored, because repairs change it too.
		if pause = scrubStateInterval; time.Now().After(nextPassAt) {
			if r.host.bandwidth.Disk.Acquire(r.host.lifetime, traffic.ClassScrub, scrubStepBytes) != nil {
				break
			}
			passComplete, err := r.disk.Log.Scrub(scrubStepBytes)
			r.logScrubError(err)
			if pause = scrubStepPause; passComplete {
				nextPassAt = time.Now().Add(scrubPassPause)
			}
		}
		if time.Since(storedAt) >= scrubStateInterval {
			r.logScrubError(r.disk.Log.StoreScrubState())
			storedAt = time.Now()
		}
	}
	r.logScrubError(r.disk.Log.StoreScrubState())
}

func (r *replica) isServing() bool {
	return r.GetReadView().CheckRequest(&wire.ReadRequest{}) == nil
}

// logScrubError omits a full disk, which status reports.
func (r *replica) logScrubError(err error) {
	if err != nil && !errors.Is(err, wal.ErrNoSpace) {
		r.host.logger.Error("scrub failed", "error", err)
	}
}
