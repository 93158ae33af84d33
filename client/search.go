package client

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// firstContactDelay is how long a seed may stay silent before the next one
	// is dialed too.
	firstContactDelay = 250 * time.Millisecond
	// switchoverSpread spreads the handshakes of a switchover's clients over
	// most of the second until the primary hands over.
	switchoverSpread = 800 * time.Millisecond
	// maxWatchers bounds the nodes at which a Client waits for the next term.
	maxWatchers = 3
	// minSilenceTimeout is how long a connection may owe an answer before it
	// is replaced. It doubles whenever that does not help.
	minSilenceTimeout = 5 * time.Second
	minRedialDelay    = 50 * time.Millisecond
	maxRedialDelay    = time.Second
)

var errSilent = errors.New("the node did not answer")

// search is a Client's state for finding the primary and its successor.
//
// A primary that makes no progress is never abandoned on suspicion, since a
// slow disk looks the same as a frozen process. The Client instead waits for
// the next term on a second link, a watcher.
type search struct {
	links []*link
	// failures holds the nodes whose last link failed.
	failures map[string]failure
	// jitter, in [0, 1), spreads the handshakes of many Clients over time.
	jitter float64
	// progressTime is when demand began, or the primary last resolved a request.
	progressTime time.Time
	// awaitsProgress is true if no request was resolved since demand began.
	awaitsProgress bool
	// switchoverTime is when to connect to the switchover target, or zero.
	switchoverTime time.Time
	// lastSearchTime is when the Client last needed a watcher.
	lastSearchTime time.Time
	silenceTimeout time.Duration
	lastErr        error
	// rejectionCount counts the times that the cluster rejected the Client.
	rejectionCount int
}

type failure struct {
	err         error
	redialDelay time.Duration
	redialTime  time.Time
}

func newSearch() search {
	return search{jitter: rand.Float64(), silenceTimeout: minSilenceTimeout} //nolint:gosec // Jitter needs no secrecy.
}

// getStallTimeout returns how long the primary may make no progress before the
// Client opens a watcher: between 1/4 and 3/4 of the failure timeout.
func (s *search) getStallTimeout(current *view) time.Duration {
	if len(current.Members) == 0 {
		return firstContactDelay
	}
	return time.Duration((0.25 + s.jitter/2) * float64(current.getFailureTimeout()))
}

func (s *search) findLink(name string) *link {
	if index := slices.IndexFunc(s.links, func(l *link) bool { return l.endpoint.Name == name }); index >= 0 {
		return s.links[index]
	}
	return nil
}

func (s *search) recordFailure(name string, err error) {
	if s.failures == nil {
		s.failures = make(map[string]failure)
	}
	delay := min(max(2*s.failures[name].redialDelay, minRedialDelay), maxRedialDelay)
	redialTime := time.Now().Add(time.Duration((0.5 + s.jitter) * float64(delay)))
	s.failures[name] = failure{err: err, redialDelay: delay, redialTime: redialTime}
	s.lastErr = err
}

// beginDemand starts the stall clock. A canceled call leaves it running, or
// calls with short timeouts would never notice a frozen primary.
func (s *search) beginDemand() {
	if !s.awaitsProgress {
		s.progressTime, s.awaitsProgress = time.Now(), true
	}
}

func (s *search) recordProgress(now time.Time) { s.progressTime, s.awaitsProgress = now, false }

// reconcileLinks opens, uses and closes links as the Client's state requires, and
// sets the timer for the next deadline. It may run at any time.
func (c *Client) reconcileLinks() {
	if c.isClosed() {
		return
	}
	now, current := time.Now(), c.cluster.view.Load()
	if c.active != nil && c.active.term < current.Term && !current.isPrimary(c.active.endpoint.Name) {
		c.deactivateLink()
	}
	c.resumeProducer(now)
	c.expireLinks(now)
	if watcherCount := c.getWatcherCount(now, current); watcherCount > 0 {
		c.search.lastSearchTime = now
		c.extendSearch(now, current, watcherCount)
	} else {
		c.maintainLinks(now, current)
	}
}

// hasPassed reports whether deadline has passed, and sets the timer if not.
func (c *Client) hasPassed(now, deadline time.Time) bool {
	if now.Before(deadline) {
		c.wakeAt(deadline)
		return false
	}
	return true
}

// getWatcherCount returns the number of nodes at which to wait for a new term.
// It grows while the stall lasts, since a watcher may itself be cut off.
func (c *Client) getWatcherCount(now time.Time, current *view) int {
	search := &c.search
	if c.hasDemand() && (c.active == nil || c.hasPassed(now, search.progressTime.Add(search.getStallTimeout(current)))) {
		period := 2 * current.getFailureTimeout()
		c.wakeAt(now.Add(period))
		return min(1+int(now.Sub(search.progressTime)/period), maxWatchers)
	}
	if c.active == nil || current.SwitchoverTarget == "" {
		search.switchoverTime = time.Time{}
		return 0
	}
	if search.switchoverTime.IsZero() {
		search.switchoverTime = now.Add(time.Duration(search.jitter * float64(switchoverSpread)))
	}
	if c.hasPassed(now, search.switchoverTime) {
		return 1
	}
	return 0
}

// extendSearch goes through the candidates until watcherCount of them, besides
// the primary, are answering. It dials one at a time, and passes over a silent
// one without abandoning it, so that an overloaded node's work is not wasted.
func (c *Client) extendSearch(now time.Time, current *view, watcherCount int) {
	// When a new term is known, a watcher at its primary is about to report it.
	// Any other work now, by thousands of Clients, would delay that report.
	if appointee := c.search.findLink(current.candidates[0].Name); appointee != nil && appointee != c.active && appointee.term < current.Term {
		c.requestNextTerm(appointee, now)
		if !c.hasPassed(now, current.termTime.Add(c.search.getStallTimeout(current))) {
			return
		}
	}
	for _, l := range c.search.links {
		if l != c.active {
			c.requestNextTerm(l, now)
		}
	}
	for _, candidate := range current.candidates {
		existing := c.search.findLink(candidate.Name)
		switch {
		case existing == nil:
			if !c.hasPassed(now, c.search.failures[candidate.Name].redialTime) {
				continue
			}
			if c.dialLink(candidate, now, current) {
				c.wakeAt(now.Add(c.search.getStallTimeout(current)))
				return
			}
			c.wakeAt(now.Add(linkRetryDelay))
		case existing == c.active:
		case !existing.hasAnswered:
			if !c.hasPassed(now, existing.locateTime.Add(c.search.getStallTimeout(current))) {
				return
			}
		case c.hasPassed(now, existing.locateTime.Add(wire.MaxLocateWait+c.search.getStallTimeout(current))):
			// The watcher has fallen silent too.
		case !current.isPrimary(candidate.Name):
			if watcherCount--; watcherCount == 0 {
				return
			}
		}
	}
}

// expireLinks replaces the links that have owed an answer for too long, since a
// connection can be lost without either end being told.
func (c *Client) expireLinks(now time.Time) {
	for _, l := range slices.Backward(c.search.links) { // Removing a link moves only those after it.
		since := l.locateTime
		if l == c.active && l.unansweredCount > 0 {
			since = l.silenceTime
		}
		if !since.IsZero() && c.hasPassed(now, since.Add(c.search.silenceTimeout)) {
			if l == c.active {
				c.search.silenceTimeout *= 2
			}
			c.failLink(l, errSilent)
		}
	}
}

// checkRejection fails all waiting calls if no node is left to ask and one of
// them rejected the Client's certificate, cluster or protocol.
func (c *Client) checkRejection() {
	var rejection error
	for _, candidate := range c.cluster.view.Load().candidates {
		failed, hasFailed := c.search.failures[candidate.Name]
		if !hasFailed {
			return
		}
		if isRejection(failed.err) {
			rejection = failed.err
		}
	}
	if rejection != nil {
		c.search.lastErr, c.search.failures = rejection, nil
		c.search.rejectionCount++
		c.producer.Cancel(nil, rejection)
		c.notifyWaiters()
	}
}
