package session

import (
	"errors"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/backoff"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// firstContactDelay is how long a seed may stay silent before the next one
	// is dialed too.
	firstContactDelay = 250 * time.Millisecond
	// switchoverSpread spreads the handshakes of a switchover's clients over
	// most of the second until the primary hands over.
	switchoverSpread = 800 * time.Millisecond
	// maxWatchers bounds the nodes at which a Session waits for the next term.
	maxWatchers = 3
	// rejectionGrace is how long a silent node or a witness has to lead to a primary after other nodes have rejected the Session.
	rejectionGrace = 1500 * time.Millisecond
)

var (
	redialBackoff = backoff.Policy{Min: 50 * time.Millisecond, Max: time.Second}
	// nonMemberBackoff is for a node that has no replica and is not expected to. It gets one only if the log moves.
	nonMemberBackoff = backoff.Policy{Min: 500 * time.Millisecond, Max: 5 * time.Second}
)

// search is a Session's state for finding the primary and its successor.
//
// A primary that makes no progress is never abandoned on suspicion, since a
// slow disk looks the same as a frozen process. The Session instead waits for
// the next term on a second link, a watcher.
type search struct {
	// failures holds the nodes whose last link failed.
	failures map[string]failure
	// progressTime is when demand began, or the primary last resolved a request.
	progressTime time.Time
	// awaitsProgress is true if no request was resolved since demand began.
	awaitsProgress bool
	// switchoverTime is when to connect to the switchover target, or zero.
	switchoverTime time.Time
	// lastSearchTime is when the Session last needed a watcher.
	lastSearchTime time.Time
	// rejectionTime is when the rejectionGrace began, or zero.
	rejectionTime  time.Time
	silenceTimeout time.Duration
	lastErr        error
}

type failure struct {
	err         error
	isRejection bool
	// lacksLog is true if the node had no replica, and isNonMember if the view listed none there either.
	lacksLog, isNonMember bool
	redialDelay           time.Duration
	redialTime            time.Time
}

// getStallTimeout returns how long the primary may make no progress before the
// Session opens a watcher: between 1/4 and 3/4 of the failure timeout.
func (s *Session) getStallTimeout(view *View) time.Duration {
	if len(view.Members) == 0 {
		return firstContactDelay
	}
	return s.addJitter(view.getFailureTimeout() / 2)
}

func (s *Session) recordFailure(name string, now time.Time, err error, isRejection bool) {
	if s.search.failures == nil {
		s.search.failures = make(map[string]failure)
	}
	policy, lacksLog := redialBackoff, HasCode(err, wire.CodeNoReplica)
	isNonMember := lacksLog && !s.cluster.GetView().HasMember(name)
	if isNonMember {
		policy = nonMemberBackoff
	}
	delay := policy.GetNextDelay(s.search.failures[name].redialDelay)
	s.search.failures[name] = failure{
		err: err, isRejection: isRejection, lacksLog: lacksLog, isNonMember: isNonMember,
		redialDelay: delay, redialTime: now.Add(s.addJitter(delay)),
	}
	if !isNonMember || s.search.lastErr == nil { // The failure of a member explains the delay better.
		s.search.lastErr = err
	}
}

func (s *search) recordProgress(now time.Time) { s.progressTime, s.awaitsProgress = now, false }

// getWatcherCount returns the number of nodes at which to wait for a new term.
// It grows while the stall lasts, since a watcher may itself be cut off.
func (s *Session) getWatcherCount(now time.Time, view *View) (watcherCount int, isStalled bool) {
	search, progressTime := &s.search, s.search.progressTime
	// A primary that answers other Sessions is only busy, and thousands of handshakes would make that worse.
	if shared := s.cluster.progressTime.Load(); s.active != nil && shared != nil && shared.After(progressTime) {
		progressTime = *shared
	}
	if s.hasDemand() && (s.active == nil || s.hasPassed(now, progressTime.Add(s.getStallTimeout(view)))) {
		period := 2 * view.getFailureTimeout()
		if s.armTimer(now.Add(period)); s.hasPassed(now, progressTime.Add(period)) {
			s.askWitness(now)
		}
		return min(1+int(now.Sub(progressTime)/period), maxWatchers), true
	}
	if s.active == nil || view.SwitchoverTarget == "" {
		search.switchoverTime = time.Time{}
		return 0, false
	}
	if search.switchoverTime.IsZero() {
		search.switchoverTime = now.Add(s.getJitterShare(switchoverSpread))
	}
	if s.hasPassed(now, search.switchoverTime) {
		return 1, false
	}
	return 0, false
}

// extendSearch goes through the candidates until watcherCount of them, besides
// the primary, are answering. It dials one at a time, and passes over a silent
// one without abandoning it, so that an overloaded node's work is not wasted.
func (s *Session) extendSearch(now time.Time, view *View, watcherCount int, isStalled bool) {
	// A removed node may still answer at the address that its name used to have.
	s.closeLinks(func(l *Link) bool {
		endpoint, isKnown := view.FindEndpoint(l.Endpoint.Name)
		return isKnown && endpoint != l.Endpoint && l != s.active
	})
	// When a new term is known, a watcher at its primary is about to report it.
	// Any other work now, by thousands of Sessions, would delay that report.
	if appointee := s.findLink(view.Candidates[0].Name); appointee != nil && appointee != s.active && appointee.term < view.Term {
		s.requestNextTerm(appointee, now)
		if !s.hasPassed(now, view.termTime.Add(s.getStallTimeout(view))) {
			return
		}
	}
	// A switchover is reported by its target, and each further answer would delay that.
	isWatched := func(endpoint wire.Endpoint) bool { return isStalled || endpoint.Name == view.SwitchoverTarget }
	for _, l := range s.links {
		if l != s.active && isWatched(l.Endpoint) {
			s.requestNextTerm(l, now)
		}
	}
	// The earlier successors may be silent with the primary's whole site, and passing over each would outlast the failover.
	remote, hasRemote := view.FindRemoteSuccessor()
	if hasRemote && isStalled && s.isPrimarySilent(now, view) && s.findLink(remote.Name) == nil && s.mayDial(now, view, remote.Name) {
		s.openLink(remote, now, view)
	}
	for _, candidate := range view.Candidates {
		existing := s.findLink(candidate.Name)
		switch {
		case !isWatched(candidate):
		case existing == nil:
			if !s.mayDial(now, view, candidate.Name) {
				continue
			}
			if s.openLink(candidate, now, view) {
				s.armTimer(now.Add(s.getStallTimeout(view)))
				return
			}
			s.armTimer(now.Add(linkRetryDelay))
		case existing == s.active:
		case !existing.hasAnswered:
			if !s.hasPassed(now, existing.locateTime.Add(s.getStallTimeout(view))) {
				return
			}
		case s.hasPassed(now, existing.locateTime.Add(wire.MaxLocateWait+s.getStallTimeout(view))):
			// The watcher has fallen silent too.
		case !view.HasPrimary(candidate.Name):
			if watcherCount--; watcherCount == 0 {
				return
			}
		}
	}
}

// isPrimarySilent is false while a first dial of the primary may yet succeed, so that connecting costs one handshake.
func (s *Session) isPrimarySilent(now time.Time, view *View) bool {
	return s.hasPassed(now, s.search.progressTime.Add(s.getStallTimeout(view)))
}

// mayDial is false during the backoff after a node's failure.
func (s *Session) mayDial(now time.Time, view *View, name string) bool {
	failed := s.search.failures[name]
	return failed.isNonMember && view.HasMember(name) || s.hasPassed(now, failed.redialTime)
}

// NodeCertificateError is a rejection of one node's certificate, which says nothing about the nodes that are down.
type NodeCertificateError struct{ Cause error }

func (e NodeCertificateError) Error() string { return e.Cause.Error() }

func (e NodeCertificateError) Unwrap() error { return e.Cause }

// checkExhaustion turns to the witnesses if no node is left to ask. It fails all waiting calls if one
// of the nodes then rejected the Session's certificate, cluster or protocol, or if most have and no other answers.
// A NodeCertificateError counts only toward such a majority.
func (s *Session) checkExhaustion(now time.Time) {
	view, search := s.cluster.GetView(), &s.search
	var rejection, certificateRejection error
	var failedCount, rejectionCount int
	// A node that lacks the log has accepted the Session, so only the rejection of a member says anything then.
	isAccepted := slices.ContainsFunc(view.Candidates, func(candidate wire.Endpoint) bool { return search.failures[candidate.Name].lacksLog })
	for _, candidate := range view.Candidates {
		failed, hasFailed := search.failures[candidate.Name]
		if hasFailed {
			failedCount++
		}
		if !failed.isRejection || isAccepted && !view.HasMember(candidate.Name) {
			continue
		}
		if rejectionCount++; errors.As(failed.err, new(NodeCertificateError)) {
			certificateRejection = failed.err
		} else {
			rejection = failed.err
		}
	}
	if rejection == nil && 2*rejectionCount > len(view.Candidates) {
		rejection = certificateRejection
	}
	isExhausted := failedCount == len(view.Candidates)
	if isExhausted {
		s.askWitness(now)
	}
	if rejection == nil || !isExhausted && (2*rejectionCount <= len(view.Candidates) || slices.ContainsFunc(s.links, func(l *Link) bool { return l.hasAnswered })) {
		search.rejectionTime = time.Time{}
		return
	}
	if search.rejectionTime.IsZero() {
		search.rejectionTime = now
	}
	// Another cluster may have taken over the address of a retired node.
	mayHaveMoved := len(view.Witnesses) > 0 && HasCode(rejection, wire.CodeWrongCluster)
	if search.lastErr = rejection; isExhausted && !mayHaveMoved || s.hasPassed(now, search.rejectionTime.Add(rejectionGrace)) {
		search.failures, search.rejectionTime = nil, time.Time{}
		s.Producer.Cancel(nil, rejection)
		s.queries.failAll(rejection)
	}
}
