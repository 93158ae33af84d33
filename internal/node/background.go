package node

import (
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// Log maintenance pauses between steps, so that deleting or preparing
	// segments never keeps the disk from a flush for long.
	busyMaintenancePause = 10 * time.Millisecond
	idleMaintenancePause = 100 * time.Millisecond
	// unchangedMaintenancePause is the further pause while the log stays the same.
	unchangedMaintenancePause = time.Second
	// stateStorageInterval is the period at which the identity and the saved
	// point are stored, if they have changed.
	stateStorageInterval = time.Second
)

// runTicks skips ticks while the state machine is idle. Those that follow keep
// their phase, so a record after a pause is shipped as soon as any other.
func (s *Server) runTicks() {
	startedAt, interval := time.Now(), replication.TickInterval
	timer := time.NewTimer(0)
	defer timer.Stop()
	var previous wal.State
	tick := func(now time.Time) {
		s.core.Tick(now)
		if state := s.log.GetState(); state.First != previous.First || state.Durable != previous.Durable {
			previous = state
			s.logChanges.raise()
		}
		interval = s.core.GetTickInterval()
		s.tickInterval = interval
	}
	for {
		interval = replication.TickInterval
		select {
		case <-timer.C:
			s.updateCore(tick)
			s.clientLoop.pollIfStalled()
			s.linkLoop.pollIfStalled()
		case <-s.idleEnded:
		case <-s.lifetime.Done():
			return
		}
		timer.Reset(interval - time.Since(startedAt)%replication.TickInterval)
	}
}

// runConfigurationUpdates passes each configuration on to the listener, and a
// new or coming primary on to the writers.
func (s *Server) runConfigurationUpdates() {
	previous := s.GetLocation()
	for {
		changed := s.configurationChanged.subscribe()
		if configuration := s.GetConfiguration(); configuration != nil {
			s.listener.SetRevocations(configuration.Revocations)
		}
		location := s.GetLocation()
		s.announceLocation(&previous, &location)
		previous = location
		if !wait.Receive(s.lifetime, changed) {
			return
		}
	}
}

func (s *Server) runLogMaintenance() {
	for pause := time.Duration(0); wait.Sleep(s.lifetime, pause) == nil; {
		if pause == idleMaintenancePause {
			select {
			case <-s.logChanges:
			case <-time.After(unchangedMaintenancePause):
			case <-s.lifetime.Done():
				return
			}
		}
		more, err := s.log.Maintain()
		switch {
		case err != nil:
			s.logger.Error("log maintenance failed", "error", err)
			pause = time.Second
		case more:
			pause = busyMaintenancePause
		default:
			pause = idleMaintenancePause
		}
	}
}

// runStateStorage stores what helps the next start but is not needed for
// safety. A failure, such as a full disk, is therefore only retried.
func (s *Server) runStateStorage() {
	var stored replication.Identity
	for isRunning := true; isRunning; {
		isRunning = wait.Sleep(s.lifetime, stateStorageInterval) == nil
		if err := s.storeSavedPoint(); err != nil {
			s.logger.Error("cannot store the saved offset", "error", err)
		}
		identity := queryCore(s, func(time.Time) replication.Identity { return s.core.GetIdentity() })
		if identity == stored {
			continue
		}
		if err := replication.StoreIdentity(vfs.OS, s.process.DataDirectory, identity); err != nil {
			s.logger.Error("cannot store the configuration", "error", err)
		} else {
			stored = identity
		}
	}
}

func (s *Server) storeSavedPoint() error {
	s.truncation.RLock()
	defer s.truncation.RUnlock()
	if saved := queryCore(s, s.core.GetReadView).Saved; saved != s.log.GetSaved() {
		return s.log.RecordSaved(saved)
	}
	return nil
}
