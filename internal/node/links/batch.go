package links

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/clock"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// The committer itself sends a frame with up to maxInlineSendBytes of log. With more, the work takes longer than
	// waking a thread for it. Log that no write waits for has the lower limit, since many standbys may get it.
	maxInlineSendBytes    = 64 << 10
	maxInlineGrantedBytes = 16 << 10
	// A batch is written before the end of the round once it has maxBatchBytes.
	maxBatchBytes = 64 << 10
	// maxQueuedCloses bounds the memory for a peer that opens links and reads nothing.
	maxQueuedCloses = 4096
)

// batch collects the small frames of one round, of all links of a connection, for one write. See journal/estate-throughput.md.
type batch struct {
	bytes []byte
	// selected is the link of its last frame, or nil. A bulk frame may precede any batch, so each selects its first link.
	selected *channel
	// grantedBytes is the part of it that the network's scheduler has counted already.
	grantedBytes int
	// isListed is true while the connection is in Hub.unflushed.
	isListed bool
	// isBlocked is true while a goroutine writes what the socket did not take. The channels in blocked wait for that.
	isBlocked bool
	blocked   []*channel
}

// Flush writes the batch of each connection. It must end each round.
func (h *Hub) Flush() {
	for _, c := range h.unflushed {
		c.batch.isListed = false
		c.flushBatch()
	}
	h.unflushed = slices.Delete(h.unflushed, 0, len(h.unflushed))
}

// submit sends ch.frame.
func (c *connection) submit(ch *channel) {
	switch {
	case ch.lifetime.Err() != nil:
	case !ch.isCheap():
		c.submitBulk(ch)
	case c.batch.isBlocked:
		c.batch.blocked = append(c.batch.blocked, ch)
	default:
		c.addToBatch(ch)
	}
}

func (c *connection) sendClose(id wire.LinkSelect) {
	if len(c.batch.blocked) > len(c.channels)+maxQueuedCloses {
		c.fail(errUnread)
	}
	c.submit(&channel{connection: c, id: id, isNumbered: true, lifetime: c.lifetime})
}

func (ch *channel) isCheap() bool {
	switch {
	case ch.frame == nil:
		return true
	case ch.hasGrant():
		return ch.replica.Encoder.IsCheap(ch.frame, maxInlineGrantedBytes)
	default:
		return ch.replica.Encoder.IsCheap(ch.frame, maxInlineSendBytes)
	}
}

// addToBatch also numbers a link, whose first frame has no log.
func (c *connection) addToBatch(ch *channel) {
	b, h := &c.batch, c.hub
	if !ch.isNumbered {
		ch.setSerial(c.nextSerial)
	}
	switch {
	case ch == c.heartbeat:
		b.bytes = c.session.TakeHeartbeat(clock.Now()).AppendFrame(b.bytes)
	case ch.frame == nil:
		b.addFrame(ch, wire.Signal(wire.TypeLinkClose).AppendFrame(nil))
	default:
		encoded, err := ch.replica.Encoder.Encode(ch.frame, h.frameBuffer)
		if err != nil {
			h.Post(func(now time.Time) { ch.fail(now, err) })
			return
		}
		h.frameBuffer, b.grantedBytes = encoded.Bytes, b.grantedBytes+ch.frame.GrantedBytes
		b.addFrame(ch, encoded.Bytes)
		ch.replica.HandleSent(ch.frame)
	}
	if len(b.bytes) >= maxBatchBytes {
		c.flushBatch()
	} else if !b.isListed {
		b.isListed, h.unflushed = true, append(h.unflushed, c)
	}
}

func (b *batch) addFrame(ch *channel, frame []byte) {
	if b.selected != ch {
		b.selected, b.bytes = ch, ch.id.AppendFrame(b.bytes)
	}
	b.bytes = append(b.bytes, frame...)
}

// flushBatch never blocks. Whatever is written to the connection afterward follows the batch.
func (c *connection) flushBatch() {
	b := &c.batch
	if len(b.bytes) == 0 {
		return
	}
	isSent, err := c.conn.TrySend(b.bytes)
	c.hub.CountSentBytes(float64(len(b.bytes)))
	c.hub.Bandwidth.Network.Charge(len(b.bytes) - b.grantedBytes)
	b.bytes, b.selected, b.grantedBytes = b.bytes[:0], nil, 0
	if err != nil {
		c.fail(err)
	} else if !isSent {
		b.isBlocked = true
		c.hub.Start(func() {
			_ = c.checkWrite(c.conn.FinishSend())
			c.hub.Post(c.unblockBatch)
		})
	}
}

func (c *connection) unblockBatch(time.Time) {
	blocked := c.batch.blocked
	c.batch.isBlocked, c.batch.blocked = false, nil
	for _, ch := range blocked {
		c.submit(ch)
	}
}
