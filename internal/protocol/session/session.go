// Package session is a writer's connection logic: it finds the primary, follows
// failovers, times out silent connections and schedules resends. It is a state
// machine without sockets, goroutines or a clock of its own, shared by the Go
// client and the simulator.
//
// A [Driver] carries out what a [Session] decides, and reports what happens
// through the Handle methods. After any call it sends what NextRequest returns
// on the active link, and runs the producer's completions.
package session

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/producer"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Driver is a Session's access to the world. No method may block or call the Session.
type Driver interface {
	ReadClock() time.Time
	// SetTimer replaces the time at which to call HandleTimer.
	SetTimer(deadline time.Time)
	// OpenLink dials link.Endpoint, within a timeout of its own, unless it has a connection to share.
	// It leads to HandleConnected or HandleLinkError.
	OpenLink(link *Link)
	SendMessage(link *Link, message wire.Message)
	// CloseLink closes link, after it has sent lastMessage if that is not nil.
	CloseLink(link *Link, lastMessage wire.Message)
	// FetchConfiguration asks a witness for the log's record. It leads to HandleConfiguration or HandleDeletion, unless it fails.
	FetchConfiguration(witness wire.Endpoint)

	// The Report methods are for metrics and logs; see client.Hooks.
	ReportConnect(node string)
	ReportLinkError(node string, err error)
	ReportRetry(cause error, delay time.Duration)
	ReportUploadProgress()
}

// Session is one producer and its links. It is not safe for concurrent use.
type Session struct {
	// Producer holds the appends. Call BeginDemand after it stops being idle.
	Producer *producer.Producer

	cluster *Cluster
	driver  Driver
	// jitter, in [0, 1), spreads the handshakes and resends of many Sessions.
	jitter float64
	links  []*Link
	// active is the link that carries appends, or nil.
	active  *Link
	search  search
	spare   spare
	queries queries
	// contactQuery is pending while this Session connects on behalf of its idle Cluster.
	contactQuery Query
	// timerDeadline is when the timer fires, or zero if it is not running.
	timerDeadline time.Time
	// resendTime is the earliest time to resend after a refusal.
	resendTime  time.Time
	resendDelay time.Duration
	// closeCause is nil until Close.
	closeCause error
}

// New returns a Session that connects once it has work. jitter is a random
// number in [0, 1).
func New(cluster *Cluster, appends *producer.Producer, driver Driver, jitter float64) *Session {
	return &Session{Producer: appends, cluster: cluster, driver: driver, jitter: jitter, search: search{silenceTimeout: minSilenceTimeout}}
}

// GetActiveLink returns the link to the primary, or nil.
func (s *Session) GetActiveLink() *Link { return s.active }

// CountLinks returns the number of links that are open or dialing.
func (s *Session) CountLinks() int { return len(s.links) }

// GetCloseCause returns the argument of Close, or nil before it.
func (s *Session) GetCloseCause() error { return s.closeCause }

// Close fails every append and query with cause, and closes every link.
func (s *Session) Close(cause error) {
	if s.closeCause != nil {
		return
	}
	s.closeCause = cause
	if release, isReleasable := s.Producer.Close(cause); isReleasable {
		// A release that is lost costs only space in the primary's checkpoints.
		release.Log = s.active.Log
		s.active.lastMessage = &release
	}
	s.queries.failAll(cause)
	s.closeLinks(func(*Link) bool { return true })
	s.releaseSpare()
}

// BeginDemand starts the search for a primary, if needed, and the stall clock. A
// canceled call leaves that clock running, or calls with short timeouts would
// never notice a frozen primary.
func (s *Session) BeginDemand() {
	now := s.driver.ReadClock()
	if !s.search.awaitsProgress {
		s.search.progressTime, s.search.awaitsProgress = now, true
	}
	s.reconcile(now)
}

func (s *Session) hasDemand() bool { return !s.Producer.IsIdle() || s.queries.hasPending() }

// Cancel completes the appends of stream at once; see producer.Producer.Cancel.
func (s *Session) Cancel(stream *producer.Stream, cause error) {
	s.Producer.Cancel(stream, cause)
	s.reconcile(s.driver.ReadClock())
}

// Stop is Cancel, unless the primary is refusing writes. A request is then nearly
// always in flight, so Stop lets its result prove the refusal. If isDeferred, the
// caller bounds that wait with Cancel.
func (s *Session) Stop(stream *producer.Stream, cause error) (isDeferred bool) {
	if s.Producer.GetLastRefusal() == nil || s.Producer.GetInFlightCount() == 0 {
		s.Cancel(stream, cause)
		return false
	}
	s.Producer.Stop(stream, cause)
	return true
}

// ExplainDelay returns what keeps the Session's calls waiting.
func (s *Session) ExplainDelay() error {
	switch refusal := s.Producer.GetLastRefusal(); {
	case s.active == nil && s.search.lastErr != nil:
		return fmt.Errorf("no primary is reachable: %w", s.search.lastErr)
	case s.active == nil:
		return errors.New("no primary is reachable")
	case refusal != nil:
		return refusal
	default:
		return fmt.Errorf("no answer from primary %s", s.active.Endpoint.Name)
	}
}

// HandleTimer reports that the deadline of SetTimer has passed.
func (s *Session) HandleTimer() {
	s.timerDeadline = time.Time{}
	s.reconcile(s.driver.ReadClock())
}

// reconcile opens, uses and closes links as the state requires, and sets the
// timer for the next deadline. It may run at any time.
func (s *Session) reconcile(now time.Time) {
	if s.closeCause != nil {
		return
	}
	view := s.cluster.GetView()
	if s.cluster.isDeleted.Load() {
		s.Close(wire.NewError(wire.CodeLogDeleted, "log %q (ID %d) was deleted", s.cluster.name, view.Log))
		return
	}
	if s.active != nil && (s.active.term < view.Term && s.active.Endpoint != view.Candidates[0] || view.hasAbandoned(s.active.forcedTerms)) {
		s.deactivateLink()
	}
	if s.Producer.IsAwaitingResume() && s.hasPassed(now, s.resendTime) {
		s.Producer.Resume()
	}
	s.advanceQueries(now, view)
	if s.expireLinks(now); !s.search.rejectionTime.IsZero() {
		s.checkExhaustion(now)
	}
	if watcherCount, isStalled := s.getWatcherCount(now, view); watcherCount > 0 {
		s.search.lastSearchTime = now
		s.extendSearch(now, view, watcherCount, isStalled)
	} else {
		s.maintainLinks(now, view)
	}
}

// armTimer makes reconcile run no later than deadline. A timer that is already
// earlier stays, so a busy Session changes it about once a second.
func (s *Session) armTimer(deadline time.Time) {
	if s.timerDeadline.IsZero() || deadline.Before(s.timerDeadline) {
		s.timerDeadline = deadline
		s.driver.SetTimer(deadline)
	}
}

// hasPassed reports whether deadline has passed, and arms the timer if not.
func (s *Session) hasPassed(now, deadline time.Time) bool {
	if now.Before(deadline) {
		s.armTimer(deadline)
		return false
	}
	return true
}

// addJitter returns between a half and one and a half times duration.
func (s *Session) addJitter(duration time.Duration) time.Duration {
	return duration/2 + s.getJitterShare(duration)
}

func (s *Session) getJitterShare(duration time.Duration) time.Duration {
	return time.Duration(s.jitter * float64(duration))
}

// HasCode reports whether err matches a wire.Error with one of codes.
func HasCode(err error, codes ...wire.Code) bool {
	for _, code := range codes {
		if errors.Is(err, &wire.Error{Code: code}) {
			return true
		}
	}
	return false
}

// IsRejection reports whether err says that a node does not accept this client,
// which no retry can change.
func IsRejection(err error) bool {
	return HasCode(err, wire.CodeForbidden, wire.CodeWrongCluster, wire.CodeIncompatible)
}
