package node

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// serveLocate answers at once if the term has reached minTerm. Otherwise
// announceLocation answers, or else the timer: a held Locate has no goroutine,
// so thousands cost a new primary nothing but their replies.
func (c *session) serveLocate(minTerm ids.Term) {
	c.holdLocate() // First, so that a term that begins now is not missed.
	if location := c.server.GetLocation(); location.Term >= minTerm {
		c.answerLocate(&location)
	}
}

func (c *session) holdLocate() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.locateTimer == nil {
		c.requestCount++
		c.locateTimer = time.AfterFunc(wire.MaxLocateWait, func() { c.answerLocate(new(c.server.GetLocation())) })
	}
}

func (c *session) answerLocate(location *wire.Location) {
	if c.queueLocation(location, false) {
		go c.writeReplies()
	}
}

// queueLocation is queueMessage for a Location, which answers any held Locate.
// Without one it is sent only if isUnsolicited.
func (c *session) queueLocation(location wire.Message, isUnsolicited bool) (mustWrite bool) {
	c.mutex.Lock()
	timer := c.locateTimer
	c.locateTimer = nil
	c.mutex.Unlock()
	if timer == nil {
		return isUnsolicited && c.queueMessage(location, 0)
	}
	timer.Stop()
	return c.queueMessage(location, 1)
}

// announceLocation tells the writers of a new or coming primary. The other
// standbys answer only those who wait: every writer hears from a primary, and
// further copies would compete with the new one's first appends.
func (s *Server) announceLocation(previous, location *wire.Location) {
	if location.Term == previous.Term && location.SwitchoverTarget == previous.SwitchoverTarget &&
		findSuccessor(location) == findSuccessor(previous) {
		return
	}
	frame := wire.Message(encodedFrame(location.AppendFrame(nil)))
	var writers []*session
	for _, value := range s.sessions.sessions.Range {
		if c, _ := value.(*session); c.queueLocation(frame, previous.IsPrimary || location.IsPrimary) {
			writers = append(writers, c)
		}
	}
	fanOutReplies(writers)
}

func findSuccessor(location *wire.Location) wire.Endpoint {
	if len(location.Members) < 2 {
		return wire.Endpoint{}
	}
	return location.Members[1].Endpoint
}

// encodedFrame is a message that is encoded once and sent many times.
type encodedFrame []byte

func (f encodedFrame) AppendFrame(buffer []byte) []byte { return append(buffer, f...) }
