package node

import (
	"io"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// A link uses stripes while it sends at least minStripedRate, in bytes a second, over
	// rateInterval. Below that, one connection has CPU time to spare, and several would
	// only take a larger share of a slow network.
	minStripedRate = 128 << 20
	rateInterval   = 100 * time.Millisecond
)

// stripeState is the part of a linkConnection that spreads large frames over several
// connections. The link's own still orders all frames.
type stripeState struct {
	// stripeWriter is nil until the dialing end has opened the stripes.
	stripeWriter atomic.Pointer[transport.StripeWriter]
	// stripedFrames is nil at the dialing end.
	stripedFrames *wire.Reader

	// The link's writer owns the remaining fields.
	intervalStart      time.Time
	intervalBytes      int
	isFast, hasStripes bool
}

// selectOutput returns where to write the frame that starts with encoded.
func (c *linkConnection) selectOutput(encoded []byte) (io.Writer, error) {
	if elapsed := time.Since(c.intervalStart); elapsed >= rateInterval {
		c.isFast = float64(c.intervalBytes) >= minStripedRate*elapsed.Seconds()
		c.intervalStart, c.intervalBytes = time.Now(), 0
	}
	_, bodyLength := wire.ParseFrameHeader([wire.FrameHeaderSize]byte(encoded))
	if c.intervalBytes += bodyLength; !c.isFast || bodyLength <= maxInlineSendBytes {
		return c.conn, nil
	}
	if stripes := c.stripeWriter.Load(); stripes != nil {
		return stripes, wire.WriteMessage(c.conn, wire.Signal(wire.TypeStriped))
	}
	if !c.hasStripes && c.stripedFrames == nil {
		c.hasStripes = true
		c.replica.host.workers.start(c.dialStripes)
	}
	return c.conn, nil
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
func (c *linkConnection) acceptStripes() error {
	stripes, err := c.replica.host.stripes.Register(c.lifetime, c.conn)
	c.stripedFrames = wire.NewReader(stripes)
	c.stripedFrames.ReportArrival = c.reportArrival
	return err
}
