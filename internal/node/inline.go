package node

import "time"

// inlineWork is what an event on the commit path leaves for its own goroutine to
// do. Waking another thread for it would take longer than doing it.
type inlineWork struct {
	isCollecting    bool
	links           [4]*linkConnection
	linkCount       int
	hasFlushRequest bool
}

// addLink reports whether the event's goroutine will send on link.
func (w *inlineWork) addLink(link *linkConnection) bool {
	if !w.isCollecting || w.linkCount == len(w.links) {
		return false
	}
	w.links[w.linkCount] = link
	w.linkCount++
	return true
}

// updateAndSend runs one event, and then sends what it produced: a sealed batch
// on a primary, an acknowledgement on a standby. If loop, which may be nil, is in a
// round, a flush is left to the end of that. The caller must not hold truncation.
func (s *Server) updateAndSend(loop *eventLoop, event func(now time.Time)) {
	var work inlineWork
	s.updateCore(func(now time.Time) {
		s.inline.isCollecting = true
		event(now)
		work, s.inline = s.inline, inlineWork{}
	})
	for _, link := range work.links[:work.linkCount] {
		link.sendInline()
	}
	if work.hasFlushRequest && !loop.deferFlush() {
		s.flusher.requests.raise()
	}
}
