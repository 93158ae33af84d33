package session

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// minSilenceTimeout is how long a link may owe an answer, and show no progress,
// before it is replaced. It doubles whenever that does not help.
const minSilenceTimeout = 5 * time.Second

// Link is a Session's exchange with one data node. The Handle methods ignore a closed one,
// and no other Link may be given the answers that it was owed.
type Link struct {
	Endpoint wire.Endpoint
	Log      ids.LogID
	// Connection belongs to the Driver.
	Connection any

	// term is the newest that the node has reported, and forcedTerms came with it.
	term        ids.Term
	forcedTerms []ids.Term
	isConnected bool
	hasAnswered bool
	isClosed    bool
	hasExpired  bool
	// locateTime is when the unanswered dial or Locate began, or zero.
	locateTime time.Time
	// unansweredCount includes the requests of canceled calls. While it is
	// positive, the node has been silent since silenceTime.
	unansweredCount int
	silenceTime     time.Time
	// boundsQueryNumber is the newest query that the link's unanswered GetBounds
	// serves, or 0 if there is none.
	boundsQueryNumber uint64
	lastMessage       wire.Message
}

// CountUnanswered returns the number of requests that the node has yet to answer.
func (l *Link) CountUnanswered() int { return l.unansweredCount }

// GetSilenceTime returns since when the node has sent nothing on l, if the Session has closed l for that.
func (l *Link) GetSilenceTime() (since time.Time, hasExpired bool) {
	return l.silenceTime, l.hasExpired
}

// openLink reports whether the limit on links allowed the dial.
func (s *Session) openLink(endpoint wire.Endpoint, now time.Time, view *View) bool {
	if !s.admitLink(endpoint, view) {
		return false
	}
	l := &Link{Endpoint: endpoint, Log: view.Log, locateTime: now}
	s.links = append(s.links, l)
	s.driver.OpenLink(l)
	return true
}

func (s *Session) findLink(name string) *Link {
	if index := slices.IndexFunc(s.links, func(l *Link) bool { return l.Endpoint.Name == name }); index >= 0 {
		return s.links[index]
	}
	return nil
}

// HandleConnected reports that the dial of l has succeeded.
func (s *Session) HandleConnected(l *Link) {
	if !l.isClosed {
		l.isConnected, l.silenceTime = true, s.driver.ReadClock()
		s.armTimer(l.silenceTime.Add(s.search.silenceTimeout))
		s.driver.SendMessage(l, &wire.Locate{Log: l.Log})
	}
}

// HandleLocation applies a node's answer to Locate, or its announcement.
func (s *Session) HandleLocation(l *Link, location *wire.Location) {
	now := s.driver.ReadClock()
	s.cluster.learnLocation(now, location)
	switch {
	case l.isClosed || location.Log != l.Log:
		return
	case location.Refusal != nil:
		s.handleRefusal(l, now, location.Refusal)
		return
	case location.Term < l.term: // An answer can follow a newer announcement.
		return
	}
	if !l.hasAnswered {
		s.cluster.answeredLinkCount.Add(1)
	}
	l.term, l.forcedTerms, l.hasAnswered, l.locateTime, l.silenceTime = location.Term, location.ForcedTerms, true, time.Time{}, now
	delete(s.search.failures, l.Endpoint.Name)
	view := s.cluster.GetView()
	isLeading := location.IsPrimary && location.Term >= view.Term && !view.hasAbandoned(location.ForcedTerms)
	switch {
	case l == s.active && !isLeading:
		s.deactivateLink()
	case l != s.active && isLeading && l.unansweredCount > 0:
		// A result for an earlier transmission could be taken for a new one's.
		s.closeLink(l)
	case l != s.active && isLeading:
		s.activateLink(l, now, location)
	}
	s.reconcile(now)
}

// activateLink moves appends to l. Other open links are closed later, when that
// no longer delays the appends that waited.
func (s *Session) activateLink(l *Link, now time.Time, location *wire.Location) {
	s.closeLinks(func(other *Link) bool { return !other.hasAnswered })
	s.active = l
	s.acquireSpare()
	s.search.failures, s.search.lastErr = nil, nil
	s.search.recordProgress(now)
	s.Producer.Connect(location.SavedOffset, location.MaxRecordBytes)
	s.driver.ReportConnect(l.Endpoint.Name)
}

// deactivateLink stops appending on the active link, which remains as a watcher.
func (s *Session) deactivateLink() {
	s.active = nil
	s.Producer.Disconnect()
}

// requestNextTerm makes l wait for a term after the one that its node has reported.
func (s *Session) requestNextTerm(l *Link, now time.Time) {
	if l.locateTime.IsZero() {
		l.locateTime, l.silenceTime = now, now
		s.armTimer(now.Add(s.search.silenceTimeout))
		s.driver.SendMessage(l, &wire.Locate{Log: l.Log, MinTerm: l.term + 1})
	}
}

// expireLinks replaces the links that have owed an answer for too long, since a
// connection can be lost without either end being told.
func (s *Session) expireLinks(now time.Time) {
	for _, l := range slices.Backward(s.links) { // Removing a link moves only those after it.
		owesAnswer := l.isConnected && !l.locateTime.IsZero() || l == s.active && l.unansweredCount > 0
		if timeout := s.search.silenceTimeout; owesAnswer && s.hasPassed(now, l.silenceTime.Add(timeout)) {
			if l.hasExpired = true; l == s.active {
				s.search.silenceTimeout *= 2
			}
			s.failLink(l, now, fmt.Errorf("no answer and no upload progress for %s", timeout), false)
		}
	}
}

// HandleLinkError reports a failed dial or a broken connection. isRejection
// says that the node and this client do not accept each other.
func (s *Session) HandleLinkError(l *Link, err error, isRejection bool) {
	if !l.isClosed {
		now := s.driver.ReadClock()
		if s.failLink(l, now, err, isRejection); l.hasAnswered && !isRejection {
			s.RestoreContact()
		}
		s.reconcile(now)
	}
}

func (s *Session) failLink(l *Link, now time.Time, err error, isRejection bool) {
	name, wasActive := l.Endpoint.Name, l == s.active
	s.closeLink(l)
	s.driver.ReportLinkError(name, err)
	s.recordFailure(name, now, fmt.Errorf("node %s at %s: %w", name, l.Endpoint.Address, err), isRejection)
	if wasActive && !s.hasDemand() {
		delete(s.search.failures, name) // An idle connection's end says little about the node.
	}
	s.checkExhaustion(now)
}

func (s *Session) closeLink(l *Link) { s.closeLinks(func(other *Link) bool { return other == l }) }

func (s *Session) closeLinks(matches func(*Link) bool) {
	defer s.releaseExtraLinks(len(s.links))
	s.links = slices.DeleteFunc(s.links, func(l *Link) bool {
		if !matches(l) {
			return false
		}
		if l == s.active {
			s.deactivateLink()
		}
		if l.isClosed = true; l.hasAnswered {
			s.cluster.answeredLinkCount.Add(-1)
		}
		s.driver.CloseLink(l, l.lastMessage)
		return true
	})
}
