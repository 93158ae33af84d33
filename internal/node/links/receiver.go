package links

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/epochlog/epochlog/internal/clock"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// receiver is the committer's state as it reads a connection.
type receiver struct {
	// announced names the link of the next frames. receiving is its channel, or nil until that is looked up.
	announced wire.LinkSelect
	receiving *channel
	arrival   arrivalReporter
	decoder   wire.LinkDecoder
}

// startReading hands conn to the committer. Any goroutine may call it.
func (c *connection) startReading(conn *transport.Conn) (err error) {
	c.conn, c.arrival.connection, conn.Frames.ReportArrival = conn, c, c.arrival.report
	c.socket, err = c.hub.Pollers.AdoptPinned(conn, c.receiveFrames)
	if context.AfterFunc(c.lifetime, func() { _ = conn.Close() }); err == nil {
		c.socket.Start()
	}
	return err
}

// receiveFrames delivers the messages that have arrived.
func (c *connection) receiveFrames() {
	var now time.Time
	for turnBytes := -1; c.lifetime.Err() == nil; {
		message, err := c.readMessage()
		if errors.Is(err, transport.ErrWouldBlock) {
			return
		} else if err != nil {
			c.fail(err)
			return
		}
		if c.socket.GetTurnBytes() != turnBytes { // The time must not precede the message's arrival.
			now, turnBytes = clock.Now(), c.socket.GetTurnBytes()
		}
		c.unansweredSince = time.Time{}
		if selected, isSelect := message.(*wire.LinkSelect); isSelect {
			c.announced, c.receiving = *selected, nil
		} else if heartbeat, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat {
			c.getSession().HandleHeartbeat(now, heartbeat)
		} else if ch := c.findReceiver(); ch == nil {
			continue // The link is closed at this end.
		} else if message == wire.Signal(wire.TypeLinkClose) {
			ch.isNumbered = false // The peer needs no answer.
			ch.fail(now, io.EOF)
		} else if part, isPart := message.(wire.LinkPart); isPart {
			c.receivePart(now, ch, part)
		} else {
			ch.replica.HandleMessage(now, ch.link, message)
		}
	}
}

// receivePart delivers the frame that part completes, or else reports the progress.
func (c *connection) receivePart(now time.Time, ch *channel, part wire.LinkPart) {
	switch message, err := c.decoder.AddPart(&ch.partial, part); {
	case err != nil:
		c.fail(err)
	case message == nil:
		ch.replica.HandleArrival(ch.link, int64(len(ch.partial)))
	default:
		ch.replica.HandleMessage(now, ch.link, message)
	}
}

// findReceiver returns the channel of the announced link, which its first frame opens, or nil.
func (c *connection) findReceiver() *channel {
	if c.receiving != nil {
		return c.receiving
	}
	id := c.announced
	if c.receiving = c.numbered[id]; c.receiving == nil && c.isAccepted && id.Serial >= c.nextSerial {
		c.nextSerial = id.Serial + 1
		if replica := c.hub.FindReplica(id.Log); replica != nil {
			ch := c.addChannel(replica)
			c.receiving = ch
			ch.setSerial(id.Serial)
			ch.setLink(replica.Accept(c.peer.Name, ch))
		} else {
			c.sendClose(id)
		}
	}
	return c.receiving
}

// readMessage returns a message that is valid until the next call.
func (c *connection) readMessage() (wire.Message, error) {
	if c.recycleStriped(); !c.isStripedNext {
		message, err := c.arrival.readMessage(c.conn.Frames, &c.decoder)
		if message != wire.Signal(wire.TypeStriped) || c.stripedFrames == nil {
			return message, err
		}
	}
	return c.takeStriped()
}

// arrivalReporter belongs to the reader of one stream of frames.
type arrivalReporter struct {
	connection *connection
	// reportedAt is zero between frames.
	reportedAt time.Time
}

// report tells the replica, once a tick, of a frame that takes longer than that to arrive.
func (a *arrivalReporter) report(byteCount int) {
	if c, now := a.connection, time.Now(); a.reportedAt.IsZero() {
		a.reportedAt = now
	} else if now.Sub(a.reportedAt) >= replication.TickInterval {
		a.reportedAt = now
		c.hub.Post(func(time.Time) {
			if ch := c.receiving; ch != nil {
				ch.replica.HandleArrival(ch.link, int64(len(ch.partial)+byteCount))
			}
		})
	}
}

func (a *arrivalReporter) readMessage(frames *wire.Reader, decoder *wire.LinkDecoder) (wire.Message, error) {
	frameType, body, err := frames.ReadFrame(wire.MaxFrameBytes)
	if err != nil {
		return nil, err
	}
	switch a.reportedAt = (time.Time{}); frameType {
	case wire.TypeStriped, wire.TypeLinkClose:
		return wire.Signal(frameType), nil
	case wire.TypeLinkSelect:
		return wire.ParseLinkSelect(body)
	case wire.TypeLinkPart:
		return wire.LinkPart(body), nil
	case wire.TypeHeartbeat:
		return wire.ParseHeartbeat(body)
	default:
		return decoder.Parse(frameType, body)
	}
}
