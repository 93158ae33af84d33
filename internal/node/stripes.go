package node

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// A link uses stripes while it sends at least minStripedRate, in bytes a second, over
// rateInterval. Below that, one connection has CPU time to spare, and several would
// only take a larger share of a slow network. Only tests change the rate.
var minStripedRate float64 = 128 << 20

const rateInterval = 100 * time.Millisecond

// stripeState is the part of a linkConnection that spreads large frames over several
// connections. The link's own still orders all frames.
type stripeState struct {
	// stripeWriter is nil until the dialing end has opened the stripes.
	stripeWriter atomic.Pointer[transport.StripeWriter]
	// stripedFrames is nil at the dialing end.
	stripedFrames *wire.Reader
	// Another goroutine reads them, one frame ahead. It takes its memory from freeBuffers, which is nil until it runs.
	freeBuffers chan []byte
	// The committer owns these fields. It has yet to recycle the first of received if isStripedTaken.
	received                      []stripedMessage
	isStripedNext, isStripedTaken bool

	// The link's writer owns the remaining fields.
	dialing       sync.Once
	intervalStart time.Time
	intervalBytes int
	isFast        bool
}

// findStripes returns nil unless the next large frame should be striped.
func (c *linkConnection) findStripes() *transport.StripeWriter {
	if elapsed := time.Since(c.intervalStart); elapsed >= rateInterval {
		c.isFast = float64(c.intervalBytes) >= minStripedRate*elapsed.Seconds()
		c.intervalStart, c.intervalBytes = time.Now(), 0
	}
	if !c.isFast || c.stripedFrames != nil {
		return nil
	}
	c.dialing.Do(func() { c.replica.host.workers.start(c.dialStripes) })
	return c.stripeWriter.Load()
}

// selectOutput returns where to write the frame that starts with encoded.
func (c *linkConnection) selectOutput(encoded []byte) (io.Writer, error) {
	_, bodyLength := wire.ParseFrameHeader([wire.FrameHeaderSize]byte(encoded))
	stripes := c.findStripes()
	if c.intervalBytes += bodyLength; stripes == nil || bodyLength <= maxInlineSendBytes {
		return c, nil
	}
	return stripes, wire.WriteMessage(c, wire.Signal(wire.TypeStriped))
}

// sendPinned lets the stripes encrypt a frame straight from the log's cache. It
// does nothing unless isSent.
func (c *linkConnection) sendPinned(frame *replication.Frame) (isSent bool, err error) {
	stripes := c.findStripes()
	if stripes == nil {
		return false, nil
	}
	prefix, log := c.replica.encoder.Pin(frame, maxInlineSendBytes)
	if log == nil {
		return false, nil
	}
	h, byteCount := c.replica.host, len(prefix)+log.ByteCount
	c.intervalBytes += byteCount
	h.metrics.linkBytes.Add(float64(byteCount))
	h.bandwidth.Network.Charge(byteCount)
	if err := c.lifetime.Err(); err != nil { // As in encodeFrame.
		return true, err
	}
	if err := wire.WriteMessage(c, wire.Signal(wire.TypeStriped)); err != nil {
		return true, err
	}
	return true, stripes.WriteParts(append([][]byte{prefix}, log.Parts...), log.Release)
}

// dialStripes leaves the link with its one connection if it fails.
func (c *linkConnection) dialStripes() {
	h := c.replica.host
	stripes, err := h.dialer.DialStripes(c.lifetime, c.link.Peer, c.conn, c.fail)
	if c.stripeWriter.Store(stripes); err != nil && c.lifetime.Err() == nil {
		h.logger.Warn("the link to a standby is limited to one connection", "standby", c.link.Peer.Name, "error", err)
	}
}

// acceptStripes must precede the first read at the accepting end.
func (c *linkConnection) acceptStripes(conn *transport.Conn) error {
	stripes, err := c.replica.host.stripes.Register(c.lifetime, conn)
	c.stripedFrames = wire.NewReader(stripes)
	return err
}

type stripedMessage struct {
	message wire.Message
	err     error
	buffer  []byte
}

// takeStriped returns the link's next message, which is on its stripes, or transport.ErrWouldBlock.
func (c *linkConnection) takeStriped() (wire.Message, error) {
	if c.freeBuffers == nil {
		c.freeBuffers = make(chan []byte, 2)
		c.freeBuffers <- nil
		c.replica.host.workers.start(c.receiveStriped)
	}
	if c.isStripedNext = len(c.received) == 0; c.isStripedNext {
		return nil, transport.ErrWouldBlock
	}
	c.isStripedTaken = true
	return c.received[0].message, c.received[0].err
}

func (c *linkConnection) recycleStriped() {
	if c.isStripedTaken {
		c.freeBuffers <- c.received[0].buffer
		c.received, c.isStripedTaken = slices.Delete(c.received, 0, 1), false
	}
}

// receiveStriped decrypts and verifies the next frame while the committer appends the last.
func (c *linkConnection) receiveStriped() {
	arrival := arrivalReporter{connection: c}
	c.stripedFrames.ReportArrival = arrival.report
	for {
		message, err := arrival.readMessage(c.stripedFrames)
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
