package links

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/frames"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// MaxRetainedBufferBytes is the largest frame buffer that a connection keeps.
	MaxRetainedBufferBytes = 2 << 20
	// The committer itself sends a frame of up to maxInlineSendBytes. With more, the work
	// takes longer than waking a thread for it.
	maxInlineSendBytes = 64 << 10
	// maxFramesPerTurn bounds what the other links of a connection wait for.
	maxFramesPerTurn = 4
	// Frames of up to maxFollowerBytes of log follow another in its turn, for up to maxFollowerTime. With one
	// frame for each round of the committer, the time for N logs would be quadratic. See journal/cold-start.md.
	maxFollowerBytes = 1 << 10
	maxFollowerCount = 256
	maxFollowerTime  = 5 * time.Millisecond
)

// sender belongs to a goroutine of the connection while connection.sending is set, and otherwise to the committer.
type sender struct {
	// work is nil until that goroutine runs. True asks it only to finish what the committer has started.
	work chan bool
	// turn holds connection.sending and its followers, and sendErrors the result of each that the goroutine has reached.
	turn       []*channel
	sendErrors []error
	// selected is the link of the last frame.
	selected wire.LinkSelect
	buffer   []byte
}

func (c *connection) startFrame(ch *channel) {
	if ch == c.heartbeat {
		c.trySend(ch, c.encodeHeartbeat())
		return
	}
	if !ch.isNumbered {
		ch.setSerial(c.nextSerial)
	}
	if ch.frame != nil && (ch.hasGrant() || !ch.replica.Encoder.IsCheap(ch.frame, maxInlineSendBytes)) {
		c.handOver(ch, false)
		return
	}
	encoded, err := c.encodeFrame(ch)
	if err != nil {
		c.hub.Post(func(now time.Time) { ch.fail(now, err) })
		return
	}
	c.trySend(ch, slices.Insert(encoded.Bytes, 0, c.selectLink(ch)...))
}

// trySend leaves what the socket does not take to the connection's goroutine.
func (c *connection) trySend(ch *channel, data []byte) {
	switch isSent, err := c.conn.TrySend(data); {
	case err != nil:
		c.fail(err)
	case isSent:
		ch.reportSent()
	default:
		c.handOver(ch, true)
	}
}

func (c *connection) handOver(ch *channel, isStarted bool) {
	if c.sending = ch; c.work == nil {
		c.work = make(chan bool, 1)
		c.hub.Start(c.runSender)
	}
	c.turn = append(c.turn, ch)
	for len(c.queue) > 0 && len(c.turn) <= maxFollowerCount && c.queue[0].mayFollow() {
		c.turn, c.queue = append(c.turn, c.queue[0]), c.queue[1:]
	}
	c.work <- isStarted
}

// mayFollow reports whether the channel has a small frame that needs no further grant.
func (ch *channel) mayFollow() bool {
	frame := ch.frame
	return frame != nil && ch.isNumbered &&
		frame.Limit <= frame.Cursor+ids.Position(min(cmp.Or(frame.GrantedBytes, maxFollowerBytes), maxFollowerBytes))
}

func (c *connection) runSender() {
	for finishFrame := c.finishFrame; ; c.hub.Post(finishFrame) {
		select {
		case isStarted := <-c.work:
			c.sendTurn(isStarted)
		case <-c.lifetime.Done():
			return
		}
	}
}

func (c *connection) sendTurn(isStarted bool) {
	var sendError error
	if isStarted {
		_, err := c.Write(nil)
		c.checkWrite(err)
	} else {
		sendError = c.sendBacklog(c.turn[0])
	}
	c.sendErrors = append(c.sendErrors, sendError)
	for startedAt := time.Now(); len(c.sendErrors) < len(c.turn) && time.Since(startedAt) < maxFollowerTime; {
		c.sendErrors = append(c.sendErrors, c.sendBacklog(c.turn[len(c.sendErrors)]))
	}
}

// checkWrite fails the connection after any error inside a frame, since no other frame can follow a partial one.
func (c *connection) checkWrite(err error) {
	if err != nil {
		c.fail(fmt.Errorf("send a frame: %w", err))
	}
}

// selectLink returns what must precede a frame of ch.
func (c *connection) selectLink(ch *channel) []byte {
	if c.selected == ch.id {
		return nil
	}
	c.selected = ch.id
	return ch.id.AppendFrame(nil)
}

// encodeFrame checks the link afterward: it is closed before its log is truncated.
func (c *connection) encodeFrame(ch *channel) (frames.Encoded, error) {
	if ch.frame == nil {
		return frames.Encoded{Bytes: wire.Signal(wire.TypeLinkClose).AppendFrame(nil)}, nil
	}
	encoded, err := ch.replica.Encoder.Encode(ch.frame, c.buffer)
	if c.hub.CountSentBytes(float64(len(encoded.Bytes))); !ch.hasGrant() {
		c.hub.Bandwidth.Network.Charge(len(encoded.Bytes))
	}
	if cap(encoded.Bytes) <= MaxRetainedBufferBytes {
		c.buffer = encoded.Bytes
	}
	return encoded, cmp.Or(ch.lifetime.Err(), err)
}

// sendBacklog goes on with log that commits wait for. The connection would otherwise be idle after each frame, until the committer's next round.
func (c *connection) sendBacklog(ch *channel) error {
	for count := 1; ; count++ {
		if err := c.sendFrame(ch); err != nil || ch.hasGrant() || ch.frame.Cursor >= ch.frame.Limit || count == maxFramesPerTurn {
			return err
		}
	}
}

// sendFrame blocks. It returns an error that concerns only the link.
func (c *connection) sendFrame(ch *channel) error {
	if stripes := c.findStripes(); stripes != nil {
		if prefix, log := ch.replica.Encoder.Pin(ch.frame, maxInlineSendBytes); log != nil {
			if err := ch.lifetime.Err(); err != nil { // As in encodeFrame.
				log.Release()
				return err
			}
			byteCount := len(prefix) + log.ByteCount
			c.hub.CountSentBytes(float64(byteCount))
			c.hub.Bandwidth.Network.Charge(byteCount)
			err := c.announceFrame(ch, byteCount, true)
			c.checkWrite(cmp.Or(err, stripes.WriteParts(append([][]byte{prefix}, log.Parts...), log.Release)))
			return nil
		}
	}
	encoded, err := c.encodeFrame(ch)
	if err == nil {
		c.checkWrite(c.writeEncoded(ch, encoded))
	}
	return err
}

func (c *connection) writeEncoded(ch *channel, encoded frames.Encoded) error {
	network, first := c.hub.Bandwidth.Network, encoded.Bytes
	_, bodyLength := wire.ParseFrameHeader([wire.FrameHeaderSize]byte(first))
	var output io.Writer = c
	if stripes := c.findStripes(); stripes != nil && bodyLength >= minStripedBytes {
		output = stripes
	}
	if err := c.announceFrame(ch, bodyLength, output != c); err != nil {
		return err
	}
	if grantedBytes := ch.frame.GrantedBytes; grantedBytes > 0 {
		first = first[:traffic.SelectFirstPiece(len(first), grantedBytes)]
		network.Charge(len(first) - grantedBytes)
	}
	if _, err := output.Write(first); err != nil || len(first) == wire.FrameHeaderSize+bodyLength {
		return err
	}
	return c.writeRemainder(ch, encoded, len(first), output)
}

// writeRemainder sends the frame from its byte at sentBytes, in granted pieces if it has a grant.
func (c *connection) writeRemainder(ch *channel, encoded frames.Encoded, sentBytes int, output io.Writer) error {
	network := c.hub.Bandwidth.Network
	if ch.hasGrant() {
		defer func(startedAt time.Time) { ch.frame.GrantWait = time.Since(startedAt) }(time.Now())
		output = network.NewPriorityWriter(ch.lifetime, ch.frame.Priority, output)
		if _, err := output.Write(encoded.Bytes[sentBytes:]); err != nil {
			return err
		}
	}
	return ch.replica.Encoder.SendRemainder(encoded, func(piece []byte) error {
		if c.hub.CountSentBytes(float64(len(piece))); !ch.hasGrant() {
			network.Charge(len(piece))
		}
		_, err := output.Write(piece)
		return cmp.Or(ch.lifetime.Err(), err)
	})
}

// Write implements io.Writer on the connection itself. It blocks.
func (c *connection) Write(data []byte) (int, error) {
	startedAt := time.Now()
	err := c.conn.Send(data)
	if c.load.busyTime += time.Since(startedAt); err != nil {
		return 0, err
	}
	return len(data), nil
}
