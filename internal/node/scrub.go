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

// runScrub rereads the logs, a step of each in turn, so that damage is found and repaired while the
// other members still have that range.
func (h *Host) runScrub() {
	storeStates := func() {
		for _, r := range h.ListReplicas() {
			r.runScrubStep(r.disk.Log.StoreScrubState)
		}
	}
	defer storeStates()
	var storedAt time.Time
	for pause := scrubStepPause; wait.Sleep(h.lifetime, pause) == nil; {
		due, hasUnstarted := selectScrubbedReplica(h.ListReplicas(), time.Now())
		if pause = scrubStepPause; due != nil {
			if h.bandwidth.Disk.Acquire(h.lifetime, traffic.ClassScrub, scrubStepBytes) != nil {
				return
			}
			var passComplete bool
			due.runScrubStep(func() (err error) {
				passComplete, err = due.disk.Log.Scrub(scrubStepBytes)
				return err
			})
			due.scheduleScrubStep(time.Now(), passComplete)
		} else if !hasUnstarted {
			pause = scrubStateInterval // Between passes the state is still stored, because repairs change it too.
		}
		if time.Since(storedAt) >= scrubStateInterval {
			storeStates()
			storedAt = time.Now()
		}
	}
}

// selectScrubbedReplica returns the replica whose step has been due for longest, or nil.
func selectScrubbedReplica(replicas []*Replica, now time.Time) (due *Replica, hasUnstarted bool) {
	for _, r := range replicas {
		switch {
		case !r.nextScrubAt.IsZero():
			if now.After(r.nextScrubAt) && (due == nil || r.nextScrubAt.Before(due.nextScrubAt)) {
				due = r
			}
		// A node with known damage is not appointed, so damage in old history that is
		// found before it serves could leave a restarted cluster without a primary.
		case r.isServing():
			r.runScrubStep(r.disk.Log.RecheckDamage)
			r.nextScrubAt, hasUnstarted = now, true
		default:
			hasUnstarted = true
		}
	}
	return due, hasUnstarted
}

// scheduleScrubStep puts the replica behind all that are due, so that no long or failing pass delays theirs.
func (r *Replica) scheduleScrubStep(now time.Time, passComplete bool) {
	if r.nextScrubAt = now; passComplete {
		r.nextScrubAt = now.Add(scrubPassPause)
	}
}

func (r *Replica) isServing() bool {
	return r.GetReadView().CheckRequest(&wire.ReadRequest{}) == nil
}

// runScrubStep logs no full disk, which status reports.
func (r *Replica) runScrubStep(step func() error) {
	r.useFiles(func() {
		if err := step(); err != nil && !errors.Is(err, wal.ErrNoSpace) {
			r.host.logger.Error("scrub failed", "log_id", r.GetLogID(), "error", err)
		}
	})
}
