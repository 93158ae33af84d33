package node

import (
	"math"
	"time"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// maxHeadBytes is the part of a frame that is read before it is admitted. It
	// bounds any request but an append, and holds most appends whole.
	maxHeadBytes = 16 << 10
	// While others wait for budget, an admitted append is refused if none of its
	// body has arrived for bodyStallTimeout, or it is incomplete after bodyTimeout.
	bodyStallTimeout = 250 * time.Millisecond
	bodyTimeout      = 10 * time.Second

	discardEverything = math.MaxInt
)

// stage is how far a request has been read. The stages follow in this order.
type stage uint8

const (
	stageHeader stage = iota
	stageHead
	// stageQueued: a goroutine waits for admission.
	stageQueued
	// stageRest holds budget, and reads the part of an append after its head.
	stageRest
	// stageDiscard skips the rest of a refused request.
	stageDiscard
)

// inbox is the request that a session is reading.
type inbox struct {
	stage stage
	// missing is the part of header or body that the stage still has to read.
	missing      []byte
	header       [wire.FrameHeaderSize]byte
	body         *[]byte
	bodyLength   int
	payloadBytes int
	discardBytes int
	bodyTimer    *time.Timer
}

func (in *inbox) awaitHeader() {
	in.releaseBody()
	in.stage, in.missing = stageHeader, in.header[:]
}

func (in *inbox) awaitDiscard(byteCount int) {
	in.releaseBody()
	in.stage, in.missing, in.discardBytes = stageDiscard, nil, byteCount
}

func (in *inbox) releaseBody() {
	if in.body != nil {
		putBuffer(in.body)
	}
	if in.bodyTimer != nil {
		in.bodyTimer.Stop()
	}
	in.body, in.bodyTimer = nil, nil
}

// advanceStage finishes the current stage, or returns transport.ErrWouldBlock.
func (c *session) advanceStage() error {
	in := &c.inbox
	if in.stage == stageQueued || (in.stage == stageHeader && c.pauseIfFull()) {
		return transport.ErrWouldBlock
	}
	for len(in.missing) > 0 {
		byteCount, err := c.conn.Read(in.missing)
		if in.missing = in.missing[byteCount:]; err != nil && len(in.missing) > 0 {
			return err
		}
	}
	switch in.stage {
	case stageHeader:
		return c.finishHeader()
	case stageHead:
		return c.finishHead()
	case stageRest:
		c.finishAppend()
	case stageQueued, stageDiscard:
		c.discardInput()
	}
	return nil
}

func (c *session) finishHeader() error {
	in := &c.inbox
	frameType, bodyLength := wire.ParseFrameHeader(in.header)
	switch {
	case frameType.IsIgnored() && bodyLength <= wire.MaxFrameBytes:
		in.awaitDiscard(bodyLength)
		return nil
	case frameType != wire.TypeAppend && frameType != wire.TypeLocate && frameType != wire.TypeGetBounds && frameType != wire.TypeCloseProducer:
		return wire.NewError(wire.CodeMalformed, "frame type %d is not valid on a client connection", frameType)
	case frameType != wire.TypeAppend && bodyLength > maxHeadBytes:
		return wire.NewError(wire.CodeMalformed, "frame of %d bytes exceeds the limit of %d", bodyLength, maxHeadBytes)
	case bodyLength > wire.MaxFrameBytes:
		return wire.NewError(wire.CodeTooLarge, "frame of %d bytes exceeds the limit of %d", bodyLength, wire.MaxFrameBytes)
	}
	in.body = getBuffer(min(bodyLength, maxHeadBytes))
	in.stage, in.missing, in.bodyLength = stageHead, *in.body, bodyLength
	return nil
}

func (c *session) finishHead() error {
	in := &c.inbox
	if frameType, _ := wire.ParseFrameHeader(in.header); frameType != wire.TypeAppend {
		defer in.awaitHeader()
		return c.serveQuery(frameType, *in.body)
	}
	message, err := wire.ParseAppend(*in.body)
	if err != nil {
		return err
	}
	payloadBytes := len(message.Payload) + in.bodyLength - len(*in.body)
	in.payloadBytes = payloadBytes
	c.countRequest(message.Sequence, payloadBytes)
	switch peer := &c.conn.Peer; {
	case !peer.Role.Permits(pki.RoleWriter):
		// A result, because a closed connection would leave the outcome unknown.
		c.refuseAppend(message, wire.NewError(wire.CodeForbidden, "certificate %s has role %s, and appending needs role %s",
			peer.Name, peer.Role, pki.RoleWriter))
	case c.server.tryAdmit(payloadBytes):
		c.awaitRest()
	default:
		in.stage = stageQueued
		go c.awaitAdmission(message, payloadBytes)
	}
	return nil
}

func (c *session) awaitAdmission(message wire.Append, payloadBytes int) {
	refusal := c.server.admitAppend(c.lifetime, payloadBytes)
	defer c.server.submitQueued()
	c.reading.Lock()
	defer c.reading.Unlock()
	switch {
	case c.inbox.stage != stageQueued && refusal == nil: // The session has ended.
		c.server.returnBudget(1, payloadBytes)
	case c.inbox.stage != stageQueued:
	case refusal != nil:
		c.refuseAppend(message, refusal)
	default:
		c.awaitRest()
	}
	c.conn.RequestPoll()
}

func (c *session) refuseAppend(message wire.Append, refusal *wire.Error) {
	in := &c.inbox
	if c.queueResult(time.Now(), new(makeRefusal(message, refusal)), in.payloadBytes) {
		c.writeReplies()
	}
	in.awaitDiscard(in.bodyLength - len(*in.body) + len(in.missing))
}

// awaitRest continues an append that has been admitted. Its budget must not
// depend on another poll, which a client that neither reads nor writes never gets.
func (c *session) awaitRest() {
	in := &c.inbox
	head := in.body
	if len(*head) == in.bodyLength {
		c.finishAppend()
		return
	}
	in.stage, in.body = stageRest, getBuffer(in.bodyLength)
	in.missing = (*in.body)[copy(*in.body, *head):]
	putBuffer(head)
	c.watchBody(time.Now().Add(bodyTimeout))
}

// watchBody keeps a sender that has stopped in the middle of an append from
// holding budget that other writers need.
func (c *session) watchBody(deadline time.Time) {
	in := &c.inbox
	missingBytes := len(in.missing)
	var timer *time.Timer
	timer = time.AfterFunc(bodyStallTimeout, func() {
		c.reading.Lock()
		defer c.reading.Unlock()
		if in.bodyTimer != timer {
			return
		}
		if len(in.missing) < missingBytes {
			c.postMessage(wire.Signal(wire.TypeKeepalive), 0) // The client cannot see past its socket's buffer.
		}
		if isProgressing := len(in.missing) < missingBytes && time.Now().Before(deadline); isProgressing || !c.server.isBudgetAwaited() {
			c.watchBody(deadline)
			return
		}
		message, _ := wire.ParseAppend(*in.body) // finishHead has parsed it once.
		c.server.returnBudget(1, in.payloadBytes)
		c.refuseAppend(message, wire.NewError(wire.CodeOverloaded, "%s is overloaded, and the last %d bytes of this append were slow to arrive",
			c.server.process.Name, len(in.missing)))
	})
	in.bodyTimer = timer
}

func (c *session) finishAppend() {
	message, _ := wire.ParseAppend(*c.inbox.body) // finishHead has parsed it once.
	request, refusal := c.server.validateAppend(message, c)
	if refusal != nil {
		c.refuseAppend(message, refusal)
		return
	}
	request.LogKind = c.conn.Hello.LogKind
	c.server.submissions.push(&request, c.inbox.body)
	c.inbox.body = nil
	c.inbox.awaitHeader()
}

func (c *session) discardInput() {
	in := &c.inbox
	if in.discardBytes == 0 {
		in.awaitHeader()
		return
	}
	in.releaseBody()
	in.body = getBuffer(min(in.discardBytes, maxHeadBytes))
	in.missing, in.discardBytes = *in.body, in.discardBytes-len(*in.body)
}

// abandonRequest gives up the request that is being read.
func (c *session) abandonRequest() {
	in := &c.inbox
	if in.stage == stageRest {
		c.server.returnBudget(1, in.payloadBytes)
	}
	in.awaitDiscard(discardEverything)
}
