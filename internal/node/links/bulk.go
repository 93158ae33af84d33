package links

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/epochlog/epochlog/internal/node/frames"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// MaxRetainedBufferBytes is the largest frame buffer that a connection keeps.
	MaxRetainedBufferBytes = 2 << 20
	// maxFramesPerTurn bounds what the other links of a bulkSender wait for.
	maxFramesPerTurn = 4
)

// bulkSender sends, on a goroutine, the frames that would take the committer too long. Each write is complete in itself,
// so a batch or the connection's other bulkSender waits for one write at most, and never for a disk or a grant.
type bulkSender struct {
	connection *connection
	// queue starts with the channel that the goroutine has. work is nil until that runs.
	queue []*channel
	work  chan *channel
	// buffer belongs to the goroutine.
	buffer []byte
}

func (c *connection) submitBulk(ch *channel) {
	c.flushBatch() // It may have the link's previous frame.
	s := &c.awaitedSender
	if ch.hasGrant() {
		s = &c.grantedSender
	}
	if s.work == nil {
		s.connection, s.work = c, make(chan *channel, 1)
		c.hub.Start(s.run)
	}
	if s.queue = append(s.queue, ch); len(s.queue) == 1 {
		s.work <- ch
	}
}

func (s *bulkSender) run() {
	for c := s.connection; ; {
		select {
		case ch := <-s.work:
			err := s.sendBacklog(ch)
			c.hub.Post(func(now time.Time) { s.finishTurn(now, err) })
		case <-c.lifetime.Done():
			return
		}
	}
}

func (s *bulkSender) finishTurn(now time.Time, err error) {
	ch := s.queue[0]
	if s.queue[0], s.queue = nil, s.queue[1:]; len(s.queue) > 0 {
		s.work <- s.queue[0]
	}
	if err == nil {
		ch.replica.HandleSent(ch.frame)
	} else if ch.lifetime.Err() == nil {
		ch.fail(now, err)
	}
}

// sendBacklog goes on with log that commits wait for. The connection would otherwise be idle after each frame, until the committer's next round.
func (s *bulkSender) sendBacklog(ch *channel) error {
	for count := 1; ch.lifetime.Err() == nil; count++ {
		if err := s.sendFrame(ch); err != nil || ch.hasGrant() || ch.frame.Cursor >= ch.frame.Limit || count == maxFramesPerTurn {
			return err
		}
	}
	return ch.lifetime.Err()
}

// sendFrame blocks. It checks the link after each read of log, because a link is closed before its log is truncated.
func (s *bulkSender) sendFrame(ch *channel) error {
	c := s.connection
	if c.findStripes() != nil {
		if prefix, log := ch.replica.Encoder.Pin(ch.frame, maxInlineSendBytes); log != nil {
			if err := ch.lifetime.Err(); err != nil {
				log.Release()
				return err
			}
			c.hub.Bandwidth.Network.Charge(len(prefix) + log.ByteCount)
			return c.writePinned(ch, append([][]byte{prefix}, log.Parts...), log.Release)
		}
	}
	encoded, err := ch.replica.Encoder.Encode(ch.frame, s.buffer)
	if cap(encoded.Bytes) <= MaxRetainedBufferBytes {
		s.buffer = encoded.Bytes
	}
	if err = cmp.Or(ch.lifetime.Err(), err); err != nil {
		return err
	}
	first, grantedBytes := encoded.Bytes, ch.frame.GrantedBytes
	first = first[:traffic.SelectFirstPiece(len(first), grantedBytes)]
	c.hub.Bandwidth.Network.Charge(len(first) - grantedBytes)
	if _, bodyLength := wire.ParseFrameHeader([wire.FrameHeaderSize]byte(encoded.Bytes)); len(first) < wire.FrameHeaderSize+bodyLength {
		return c.writeInParts(ch, encoded, len(first))
	}
	return c.writeFrame(ch, nil, first)
}

// writeInParts sends a frame that is not all in memory, or needs further grants after its firstBytes.
func (c *connection) writeInParts(ch *channel, encoded frames.Encoded, firstBytes int) error {
	network := c.hub.Bandwidth.Network
	var output io.Writer = partWriter{ch}
	if _, err := output.Write(encoded.Bytes[:firstBytes]); err != nil {
		return err
	}
	if ch.hasGrant() {
		defer func(startedAt time.Time) { ch.frame.GrantWait = time.Since(startedAt) }(time.Now())
		output = network.NewPriorityWriter(ch.lifetime, ch.frame.Priority, output)
		if _, err := output.Write(encoded.Bytes[firstBytes:]); err != nil {
			return err
		}
	}
	return ch.replica.Encoder.SendRemainder(encoded, func(piece []byte) error {
		if !ch.hasGrant() {
			network.Charge(len(piece))
		}
		_, err := output.Write(piece)
		return err
	})
}

// partWriter sends each write as a wire.LinkPart.
type partWriter struct{ channel *channel }

func (w partWriter) Write(data []byte) (int, error) {
	ch := w.channel
	if err := ch.lifetime.Err(); err != nil {
		return 0, err
	}
	return len(data), ch.connection.writeFrame(ch, wire.AppendLinkPartPrefix(nil, len(data)), data)
}

// writeFrame sends the frame that consists of prefix and data, and blocks.
func (c *connection) writeFrame(ch *channel, prefix, data []byte) error {
	byteCount, stripes := len(prefix)+len(data), c.findStripes()
	c.bulkMutex.Lock()
	defer c.bulkMutex.Unlock()
	if stripes == nil || byteCount < minStripedBytes {
		return c.writeSelected(ch, byteCount, prefix, data)
	}
	err := c.announceStriped(ch, byteCount)
	if err == nil && len(prefix) > 0 {
		_, err = stripes.Write(prefix)
	}
	if err == nil {
		_, err = stripes.Write(data)
	}
	return c.checkWrite(err)
}

// writePinned is writeFrame for a connection that has stripes. They call release.
func (c *connection) writePinned(ch *channel, parts [][]byte, release func()) error {
	byteCount := 0
	for _, part := range parts {
		byteCount += len(part)
	}
	c.bulkMutex.Lock()
	defer c.bulkMutex.Unlock()
	err := c.announceStriped(ch, byteCount)
	return c.checkWrite(cmp.Or(err, c.stripeWriter.Load().WriteParts(parts, release)))
}

// writeSelected sends prefix and data for ch on the connection itself. They stand for a frame of byteCount. It requires bulkMutex.
func (c *connection) writeSelected(ch *channel, byteCount int, prefix, data []byte) error {
	startedAt := time.Now()
	err := c.conn.Send(append(ch.id.AppendFrame(nil), prefix...), data)
	c.load.byteCount, c.load.busyTime = c.load.byteCount+byteCount, c.load.busyTime+time.Since(startedAt)
	c.hub.CountSentBytes(float64(byteCount))
	return c.checkWrite(err)
}

// checkWrite fails the connection after an error, since no other frame can follow a partial one. It returns err.
func (c *connection) checkWrite(err error) error {
	if err != nil {
		c.fail(fmt.Errorf("send a frame: %w", err))
	}
	return err
}
