package session

import (
	"time"

	"github.com/epochlog/epochlog/internal/backoff"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// gatherDelay is the silence after which new appends gather in one request.
const gatherDelay = 100 * time.Millisecond

var resendBackoff = backoff.Policy{Min: 5 * time.Millisecond, Max: 200 * time.Millisecond}

// HasRequest reports whether NextRequest may return a request for l.
func (s *Session) HasRequest(l *Link) bool { return l == s.active && s.Producer.HasNext() }

// NextRequest returns the next append request to send on l, as
// producer.Producer.Next does.
func (s *Session) NextRequest(l *Link) (wire.Append, bool) {
	if !s.HasRequest(l) {
		return wire.Append{}, false
	}
	now := s.driver.ReadClock()
	if l.unansweredCount > 0 && now.Sub(l.silenceTime) > gatherDelay {
		s.Producer.ReportStall()
	}
	request, ok := s.Producer.Next()
	if ok {
		request.Log = l.Log
		l.expectAnswer(now)
	}
	return request, ok
}

func (l *Link) expectAnswer(now time.Time) {
	if l.unansweredCount++; l.unansweredCount == 1 {
		l.silenceTime = now
	}
}

// HandleKeepalive reports that the node is still receiving an append on l, or unless isOwn on
// a link that shares its connection. The sender cannot tell by itself: its socket's buffer hides megabytes.
func (s *Session) HandleKeepalive(l *Link, isOwn bool) {
	l.silenceTime = s.driver.ReadClock()
	if isOwn && l == s.active && s.Producer.GetLastRefusal() == nil {
		s.driver.ReportUploadProgress()
	}
}

// HandleResult applies a node's answer to an append request.
func (s *Session) HandleResult(l *Link, result wire.AppendResult) {
	now := s.driver.ReadClock()
	l.unansweredCount--
	if l.silenceTime = now; l != s.active {
		return
	}
	s.Producer.HandleResult(result)
	if result.Code == wire.CodeLogDeleted {
		s.HandleDeletion()
		return
	}
	if result.Code == wire.CodeOK || result.Code == wire.CodeConflict || result.Code == wire.CodeDiverged || result.Code == wire.CodeTooLarge {
		s.recordProgress(now)
	}
	if !s.Producer.IsAwaitingResume() {
		return
	}
	cause := s.Producer.GetLastRefusal()
	if HasCode(cause, wire.CodeNotPrimary, wire.CodeDeposed, wire.CodeRemoved, wire.CodeNoReplica) {
		s.deactivateLink()
		s.search.lastErr = cause
	} else if cause != nil && !HasCode(cause, wire.CodeExpired) {
		s.scheduleResend(now, cause)
	}
	s.reconcile(now)
}

func (s *Session) recordProgress(now time.Time) {
	s.search.recordProgress(now)
	s.cluster.recordProgress(now)
	s.search.silenceTimeout, s.resendTime, s.resendDelay = minSilenceTimeout, time.Time{}, 0
}

// scheduleResend backs off from the previous resend, not from now: the time
// for which the primary held a request counts as backoff.
func (s *Session) scheduleResend(now time.Time, cause error) {
	s.resendDelay = resendBackoff.GetNextDelay(s.resendDelay)
	if s.resendTime = s.resendTime.Add(s.addJitter(s.resendDelay)); s.resendTime.Before(now) {
		s.resendTime = now
	}
	s.driver.ReportRetry(cause, s.resendTime.Sub(now))
}
