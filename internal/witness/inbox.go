package witness

import (
	"time"

	"github.com/epochlog/epochlog/internal/fastjson"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxInboxMessages bounds the messages that wait for the Core, and so those of one event. A full inbox blocks the connections.
const maxInboxMessages = 1024

// delivery is a message from an authenticated data node or witness.
type delivery struct {
	from    wire.Peer
	control *wire.Control
	// content is control.Witness, unless decoding that has failed with err.
	content message
	err     error
}

// decodeDelivery needs no Core, so each connection's goroutine runs it.
func decodeDelivery(from wire.Peer, control *wire.Control) *delivery {
	decoded := &delivery{from: from, control: control}
	if from.IsWitness && control.Witness != nil {
		decoded.err = fastjson.Unmarshal(control.Witness, &decoded.content)
	}
	return decoded
}

// isMergeable reports whether the message changes neither Raft's state nor the witness's part in the group.
// Its consequences can then wait for the end of an event that has other such messages.
func (d *delivery) isMergeable() bool {
	if !d.from.IsWitness {
		return d.control.Announce == nil && d.control.SurveyPage == nil
	}
	content := &d.content
	return content.Suspicion != nil || content.VoteRequest != nil || content.VoteReply != nil || content.Forward != nil
}

// Step handles a message from an authenticated data node or witness. It
// ignores a message that is malformed or that the sender may not send.
func (c *Core) Step(now time.Time, from wire.Peer, control *wire.Control) error {
	return c.stepAll(now, decodeDelivery(from, control))
}

// stepAll is Step for the messages that have waited. The mergeable ones are one event, so a round is evaluated once for all its
// replies, and a backlog lowers the cost of each message. With an event for each, Raft's messages would wait behind all of them.
func (c *Core) stepAll(now time.Time, deliveries ...*delivery) error {
	var merged, separate []*delivery
	for _, received := range deliveries {
		if received.isMergeable() {
			merged = append(merged, received)
		} else {
			separate = append(separate, received)
		}
	}
	if len(merged) > 0 {
		c.runDeliveries(now, merged...)
	}
	for _, received := range separate {
		c.runDeliveries(now, received)
	}
	return c.fatalError
}

func (c *Core) runDeliveries(now time.Time, deliveries ...*delivery) {
	_ = c.runEvent(now, func() { // Its error is fatalError.
		for _, received := range deliveries {
			switch {
			case received.from.IsWitness:
				c.handleWitnessControl(received)
			case c.group != nil:
				c.handleNodeMessage(received.from, received.control)
			case received.control.Announce != nil:
				c.handleNodeAnswer(received.from.Name, received.control.Announce)
			}
		}
	})
}

func (s *Server) handleControl(from wire.Peer, control *wire.Control) {
	select {
	case s.inbox <- decodeDelivery(from, control):
	case <-s.lifetime.Done():
	}
}

// runInbox gives the Core all waiting messages at once, until the server stops.
func (s *Server) runInbox() {
	for {
		select {
		case first := <-s.inbox:
			_ = s.runEvent(func(now time.Time) error { // An error ends the lifetime.
				deliveries := []*delivery{first}
				for range len(s.inbox) {
					deliveries = append(deliveries, <-s.inbox)
				}
				return s.core.stepAll(now, deliveries...)
			})
		case <-s.lifetime.Done():
			return
		}
	}
}
