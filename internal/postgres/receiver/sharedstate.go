package receiver

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// maxPendingChanges bounds the size of the stored state.
	maxPendingChanges = 16
	// changeHoldTimeout bounds how long commits wait for the check of an earlier change.
	changeHoldTimeout = 2 * time.Second
)

// sharedState is the state that a session stores in the log. The stream adds each change of the catalog to it before
// it appends that change's WAL, and the settingsWatcher replaces changes with the result of a check. It is safe for concurrent use.
type sharedState struct {
	// updates is notified after each check, and checkRequests after each new change.
	updates, checkRequests chan struct{}

	mutex   sync.Mutex
	state   logview.SourceState
	encoded string
	// restartLSN, unless 0, is where the session began, after a restart or a crash of the server. hasPin is true once it has read the pin.
	restartLSN walformat.LSN
	hasPin     bool
	// heldLSN is the latest limit of getConfirmationLimit, and heldAt the time since which it has applied.
	heldLSN walformat.LSN
	heldAt  time.Time
}

func newSharedState(state logview.SourceState, checkRequests chan struct{}) *sharedState {
	shared := &sharedState{updates: make(chan struct{}, 1), checkRequests: checkRequests, state: state, encoded: state.EncodeJSON()}
	wait.Notify(shared.updates) // The log may have another state.
	return shared
}

func (s *sharedState) getEncoded() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.encoded
}

func (s *sharedState) listChanges() []walformat.CatalogChange {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.state.Changes)
}

func (s *sharedState) addChange(change walformat.CatalogChange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.state.Changes) == maxPendingChanges {
		s.state.Changes, change.IsMerged = s.state.Changes[:maxPendingChanges-1], true
	}
	s.state.Changes = append(s.state.Changes, change)
	s.encodeState()
	wait.Notify(s.checkRequests)
}

// noteRestart records that the WAL before sessionLSN has a shutdown checkpoint, which has therefore not ended the timeline.
// An earlier pin may be that of another postmaster.
func (s *sharedState) noteRestart(sessionLSN walformat.LSN) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.restartLSN = sessionLSN
	s.encodeState()
}

// encodeState needs the mutex.
func (s *sharedState) encodeState() {
	state := s.state
	if state.RunningLSN < s.restartLSN {
		state.RunningLSN, state.IsPinned = s.restartLSN, state.IsPinned && s.hasPin
	}
	s.encoded = state.EncodeJSON()
}

// storeCheck stores state, whose Changes replace those up to lastLSN. hasPin is true if its IsPinned is of this session.
func (s *sharedState) storeCheck(state logview.SourceState, lastLSN walformat.LSN, hasPin bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	later := slices.DeleteFunc(s.state.Changes, func(change walformat.CatalogChange) bool { return change.LSN <= lastLSN })
	state.Changes = slices.Concat(state.Changes, later)
	s.state, s.hasPin = state, hasPin
	s.encodeState()
	wait.Notify(s.updates)
}

// getConfirmationLimit returns the LSN up to which WAL may be reported as saved. A change applies only once its commit is confirmed,
// so holding back the second one lets a check see each state of the catalog. Without that, some connections become unverified.
func (s *sharedState) getConfirmationLimit() walformat.LSN {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.state.Changes) < 2 || s.state.IsUnverified {
		return math.MaxUint64
	}
	if lsn := s.state.Changes[1].LSN; lsn != s.heldLSN {
		s.heldLSN, s.heldAt = lsn, time.Now()
	}
	if time.Since(s.heldAt) > changeHoldTimeout {
		return math.MaxUint64
	}
	return s.heldLSN
}
