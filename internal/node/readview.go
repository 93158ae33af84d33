package node

import (
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// maxViewAge bounds how late a running read learns of a change that wakes nobody.
	maxViewAge = replication.TickInterval
	// Following readers are woken at most once in wakeupCost for each of them, up
	// to maxWakeupInterval, so that many get fewer and larger messages. That is less
	// than the 5 ms at which an asynchronous standby is fed, which it would add to.
	wakeupCost        = 20 * time.Microsecond
	maxWakeupInterval = 3 * time.Millisecond
)

// viewPublisher holds what all readers share, so that their number does not
// change how often the write path's mutexes are taken. See journal/tail-readers.md.
type viewPublisher struct {
	// mutex is locked after truncation, and before the state machine's.
	mutex  sync.RWMutex
	latest replication.ReadView
	// tail ends at latest.Saved.
	tail replication.SavedTail
}

// runViewBroadcasts wakes the readers, off the write path.
func (s *Server) runViewBroadcasts() {
	for wait.Receive(s.lifetime, s.savedChanges) {
		s.getView(0)
		s.viewChanged.wakeAll()
		time.Sleep(min(time.Duration(s.readers.streamCount.Load()-1)*wakeupCost, maxWakeupInterval))
	}
}

// getView returns the node's state of at most maxAge ago, with its present
// staleness. No result is older than an earlier one.
func (s *Server) getView(maxAge time.Duration) replication.ReadView {
	now := time.Now()
	s.views.mutex.RLock()
	view := s.views.latest
	s.views.mutex.RUnlock()
	if now.Sub(view.GetTime()) >= maxAge {
		s.truncation.RLock()
		defer s.truncation.RUnlock()
		view = s.publishView(now.Add(-maxAge))
	}
	return view.AgeTo(time.Now())
}

// publishView returns a view that was taken later than earliest. The caller
// holds truncation.
func (s *Server) publishView(earliest time.Time) replication.ReadView {
	views := &s.views
	views.mutex.Lock()
	defer views.mutex.Unlock()
	if !views.latest.GetTime().After(earliest) {
		views.latest = queryCore(s, s.core.GetReadView)
		views.tail.Extend(s.log, &views.latest)
	}
	return views.latest
}
