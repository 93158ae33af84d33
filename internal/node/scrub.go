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

// runScrub rereads the logs, one at a time, so that damage is found and repaired while the
// other members still have that range.
func (h *Host) runScrub() {
	logs, nextPassAt := h.store.ListLogs(), map[*wal.Log]time.Time{}
	storeStates := func() {
		for _, log := range logs {
			h.logScrubError(log.StoreScrubState())
		}
	}
	defer storeStates()
	var storedAt time.Time
	for pause := scrubStepPause; wait.Sleep(h.lifetime, pause) == nil; {
		var due *wal.Log
		for _, log := range logs {
			// A node with known damage is not appointed, so damage in old history that is
			// found before it serves could leave a restarted cluster without a primary.
			if passAt, hasStarted := nextPassAt[log]; !hasStarted && h.FindReplica(log.GetID()).isServing() {
				h.logScrubError(log.RecheckDamage())
				nextPassAt[log] = time.Now()
			} else if hasStarted && time.Now().After(passAt) && (due == nil || passAt.Before(nextPassAt[due])) {
				due = log
			}
		}
		if pause = scrubStepPause; due != nil {
			if h.bandwidth.Disk.Acquire(h.lifetime, traffic.ClassScrub, scrubStepBytes) != nil {
				return
			}
			passComplete, err := due.Scrub(scrubStepBytes)
			if h.logScrubError(err); passComplete {
				nextPassAt[due] = time.Now().Add(scrubPassPause)
			}
		} else if len(nextPassAt) == len(logs) {
			pause = scrubStateInterval // Between passes the state is still stored, because repairs change it too.
		}
		if time.Since(storedAt) >= scrubStateInterval {
			storeStates()
			storedAt = time.Now()
		}
	}
}

func (r *Replica) isServing() bool {
	return r.GetReadView().CheckRequest(&wire.ReadRequest{}) == nil
}

// logScrubError omits a full disk, which status reports.
func (h *Host) logScrubError(err error) {
	if err != nil && !errors.Is(err, wal.ErrNoSpace) {
		h.logger.Error("scrub failed", "error", err)
	}
}
