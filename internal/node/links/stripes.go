package links

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// A connection that keeps up is encrypting or waiting for the network for less than maxBusyShare of a loadInterval.
const (
	maxBusyShare = 0.5
	loadInterval = 100 * time.Millisecond
)

// minStripedBytes is below a grant, so that log outside the wait set is striped too.
const minStripedBytes = 4 << 10

// linkLoad decides whether a link needs more than its own connection.
type linkLoad struct {
	// The link has sent byteCount since startedAt, and was inside its own connection's writes for busyTime.
	startedAt time.Time
	byteCount int
	busyTime  time.Duration
	// rate is that of the last interval, and singleRate the most that one connection has carried, in bytes a second.
	rate, singleRate float64
	needsStripes     bool
}

// update returns to one connection once it would be idle for half of the time, because stripes
// that are rarely used have small congestion windows.
func (l *linkLoad) update(now time.Time) {
	elapsed := now.Sub(l.startedAt)
	if elapsed < loadInterval {
		return
	}
	l.rate = float64(l.byteCount) / elapsed.Seconds()
	if !l.needsStripes {
		l.singleRate = max(l.singleRate, l.rate)
	}
	l.needsStripes = l.busyTime.Seconds() >= maxBusyShare*elapsed.Seconds() || l.needsStripes && l.rate >= maxBusyShare*l.singleRate
	l.startedAt, l.byteCount, l.busyTime = now, 0, 0
}

// stripeState is the part of a connection that spreads large frames over several
// connections. The link's own still orders all frames.
type stripeState struct {
	// stripeWriter is nil until the dialing end has opened the stripes.
	stripeWriter atomic.Pointer[transport.StripeWriter]
	// stripedFrames is nil at the dialing end.
	stripedFrames *wire.Reader
	stripeReader  *transport.StripeReader
	// Another goroutine reads them, one frame ahead. It takes its memory from freeBuffers, which is nil until it runs.
	freeBuffers chan []byte
	// The committer owns these fields. It has yet to recycle the first of received if isStripedTaken.
	received                      []stripedMessage
	isStripedNext, isStripedTaken bool

	// bulkMutex guards load and the use of stripeWriter, whose frames must be in the order of their announcements.
	bulkMutex sync.Mutex
	load      linkLoad
	dialing   sync.Once
}

// findStripes returns nil unless the next large frame should be striped.
func (c *connection) findStripes() *transport.StripeWriter {
	c.bulkMutex.Lock()
	defer c.bulkMutex.Unlock()
	if c.load.update(time.Now()); !c.load.needsStripes || c.stripedFrames != nil {
		return nil
	}
	c.dialing.Do(func() { c.hub.Start(c.dialStripes) })
	return c.stripeWriter.Load()
}

// announceStriped must precede a frame of ch with byteCount on the stripes, and requires bulkMutex.
// A piece takes about a tick, so that the peer sees progress on a slow network.
func (c *connection) announceStriped(ch *channel, byteCount int) error {
	pieceBytes := int(c.load.rate * replication.TickInterval.Seconds())
	c.stripeWriter.Load().PieceBytes = min(max(pieceBytes, minStripedBytes), wire.MaxStripePieceBytes)
	return c.writeSelected(ch, byteCount, wire.Signal(wire.TypeStriped).AppendFrame(nil), nil)
}

// dialStripes leaves the link with its one connection if it fails.
func (c *connection) dialStripes() {
	h := c.hub
	stripes, err := h.Dialer.DialStripes(c.lifetime, c.peer, c.conn, c.fail)
	if c.stripeWriter.Store(stripes); err != nil && c.lifetime.Err() == nil {
		h.Logger.Warn("the link to a standby is limited to one connection", "standby", c.peer.Name, "error", err)
	}
}

// acceptStripes must precede the first read at the accepting end.
func (c *connection) acceptStripes(conn *transport.Conn) error {
	stripes, err := c.hub.stripes.Register(c.lifetime, conn)
	c.stripeReader, c.stripedFrames = stripes, wire.NewReader(stripes)
	return err
}

type stripedMessage struct {
	message wire.Message
	err     error
	buffer  []byte
}

// takeStriped returns the link's next message, which is on its stripes, or transport.ErrWouldBlock.
func (c *connection) takeStriped() (wire.Message, error) {
	if c.freeBuffers == nil {
		c.freeBuffers = make(chan []byte, 2)
		c.freeBuffers <- nil
		c.hub.Start(c.receiveStriped)
	}
	c.isStripedNext = len(c.received) == 0
	if c.stripeReader.IsReadingAhead.Store(!c.isStripedNext); c.isStripedNext {
		return nil, transport.ErrWouldBlock
	}
	c.isStripedTaken = true
	return c.received[0].message, c.received[0].err
}

func (c *connection) recycleStriped() {
	if c.isStripedTaken {
		c.freeBuffers <- c.received[0].buffer
		c.received, c.isStripedTaken = slices.Delete(c.received, 0, 1), false
	}
}

// receiveStriped decrypts and verifies the next frame while the committer appends the last.
func (c *connection) receiveStriped() {
	arrival := arrivalReporter{connection: c}
	c.stripedFrames.ReportArrival = arrival.report
	for {
		message, err := arrival.readMessage(c.stripedFrames, new(wire.LinkDecoder))
		next := stripedMessage{message, err, c.stripedFrames.SwapBuffer(nil)}
		c.socket.Post(func() {
			c.received = append(c.received, next)
			c.socket.Schedule()
		})
		if err != nil {
			return
		}
		select {
		case buffer := <-c.freeBuffers:
			c.stripedFrames.SwapBuffer(buffer)
		case <-c.lifetime.Done():
			return
		}
	}
}
