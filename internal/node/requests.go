package node

import (
	"math"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/buffers"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// maxHeadBytes is the part of a frame that counts as its connection's memory. It
	// bounds any request but an append, and holds most appends whole.
	maxHeadBytes = 16 << 10
	// progressInterval is the period at which a client is told that its append is still
	// arriving or waiting. An upload that stalls for that long gives up its budget to any
	// append that needs it.
	progressInterval = 250 * time.Millisecond

	discardEverything = math.MaxInt
)

var clientFrameTypes = []wire.Type{
	wire.TypeAppend, wire.TypeLinkSelect, wire.TypeLocate, wire.TypeGetBounds, wire.TypeCloseProducer, wire.TypeLinkClose, wire.TypeCommit,
}

// stage is how far a request has been read.
type stage uint8

const (
	stageHeader stage = iota
	stageHead
	// stageRest reads the part of an append after its head.
	stageRest
	// stageQueued waits for a budget, before or after stageRest.
	stageQueued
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
	// uploadBytes is what the request holds of Host.uploads.
	uploadBytes   int64
	progressTimer *time.Timer
}

func (in *inbox) awaitHeader() { in.stage, in.missing = stageHeader, in.header[:] }

// endRequest frees what the current request holds, and skips discardBytes of input.
func (c *session) endRequest(discardBytes int) {
	in := &c.inbox
	if in.body != nil {
		buffers.Put(in.body)
	}
	if in.uploadBytes > 0 {
		c.host.uploads.release(in.uploadBytes)
	}
	if in.progressTimer != nil {
		in.progressTimer.Stop()
	}
	if *in = (inbox{stage: stageDiscard, discardBytes: discardBytes}); discardBytes == 0 {
		in.awaitHeader()
	}
}

func (c *session) abandonRequest() { c.endRequest(discardEverything) }

// advanceStage finishes the current stage, or returns transport.ErrWouldBlock.
func (c *session) advanceStage() error {
	in := &c.inbox
	if c.isPaused = in.stage == stageHeader && c.isFull(); c.isPaused || in.stage == stageQueued {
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
		if c.endRequest(in.discardBytes); in.discardBytes > 0 {
			in.body = buffers.Get(min(in.discardBytes, maxHeadBytes))
			in.missing, in.discardBytes = *in.body, in.discardBytes-len(*in.body)
		}
	}
	return nil
}

func (c *session) finishHeader() error {
	in := &c.inbox
	frameType, bodyLength := wire.ParseFrameHeader(in.header)
	switch {
	case frameType.IsIgnored() && bodyLength <= wire.MaxFrameBytes:
		c.endRequest(bodyLength)
		return nil
	case !slices.Contains(clientFrameTypes, frameType):
		return wire.NewError(wire.CodeMalformed, "frame type %d is not valid on a client connection", frameType)
	case frameType != wire.TypeAppend && bodyLength > maxHeadBytes:
		return wire.NewError(wire.CodeMalformed, "frame of %d bytes exceeds the limit of %d", bodyLength, maxHeadBytes)
	case bodyLength > wire.MaxFrameBytes:
		return wire.NewError(wire.CodeTooLarge, "frame of %d bytes exceeds the limit of %d", bodyLength, wire.MaxFrameBytes)
	case c.input.isFull(frameType): // So one busy writer takes only a share of maxUnsavedBytes.
		c.isPaused = true
		return transport.ErrWouldBlock
	}
	in.body = buffers.Get(min(bodyLength, maxHeadBytes))
	in.stage, in.missing, in.bodyLength = stageHead, *in.body, bodyLength
	return nil
}

func (c *session) finishHead() error {
	in := &c.inbox
	if frameType, _ := wire.ParseFrameHeader(in.header); frameType != wire.TypeAppend {
		defer c.endRequest(0)
		return c.serveQuery(frameType, *in.body)
	}
	message, err := wire.ParseAppend(*in.body)
	if err != nil {
		return err
	}
	in.payloadBytes = len(message.Payload) + in.bodyLength - len(*in.body)
	c.input.countAppend(message.Sequence, in.payloadBytes)
	switch refusal := c.checkWriter("appending"); {
	case refusal != nil:
		c.refuseAppend(refusal) // A result, because a closed connection would leave the outcome unknown.
	case in.payloadBytes > record.MaxPayloadBytes:
		c.refuseAppend(replication.NewPayloadSizeError(in.payloadBytes))
	case c.input.isWaiting:
		c.refuseAppend(wire.NewError(wire.CodeOutOfOrder, "an earlier append waits for the append buffers of %s", c.host.process.Name))
	case len(*in.body) == in.bodyLength:
		c.finishAppend()
	case c.host.uploads.tryAcquire(int64(in.bodyLength)):
		c.awaitRest()
	case c.isShared():
		c.refuseAppend(c.host.newUploadLimitError())
	default:
		c.awaitBudget(c.host.uploads, int64(in.bodyLength), c.awaitRest)
	}
	return nil
}

// awaitRest continues an append that has its share of Host.uploads.
func (c *session) awaitRest() {
	in, head := &c.inbox, c.inbox.body
	in.stage, in.body, in.uploadBytes = stageRest, buffers.Get(in.bodyLength), int64(in.bodyLength)
	in.missing = (*in.body)[copy(*in.body, *head):]
	buffers.Put(head)
	c.watchProgress()
}

func (c *session) finishAppend() {
	message, _ := wire.ParseAppend(*c.inbox.body) // finishHead has parsed it once.
	var request replication.Request
	r, refusal := c.input.resolveAppend(message.Log)
	if refusal == nil {
		request, refusal = replication.NewRequest(message, c.input)
	}
	request.LogKind = c.conn.Hello.LogKind
	if refusal == nil && request.LogKind == topology.LogKindPostgres { // A log of WAL refuses the writers of any other kind.
		refusal = r.checkFenceChange(&c.conn.Peer, message.Payload)
		request.RefuseFenceChange = r.prepareFenceRefusal(&c.conn.Peer)
	}
	switch cost := getAppendCost(len(message.Payload)); {
	case refusal != nil:
		c.refuseAppend(refusal)
	case c.host.unsaved.tryAcquire(cost):
		c.submitAppend(r, &request)
	case c.isShared():
		c.deferAppend(r, request, cost)
	default:
		queued := request
		c.awaitBudget(c.host.unsaved, cost, func() { c.submitAppend(r, &queued) })
	}
}

func (c *session) submitAppend(r *Replica, request *replication.Request) {
	request.MayKeepPayload = true
	c.getLoop().addEvent(r, event{request: *request, body: c.inbox.body})
	c.inbox.body = nil
	c.endRequest(0)
}

// deferAppend lets an append wait for its cost of Host.unsaved while the other links are read.
// The later appends of its link are refused meanwhile, and so take no memory.
func (c *session) deferAppend(r *Replica, request replication.Request, cost int64) {
	h, in, l := c.host, &c.inbox, c.input
	if in.uploadBytes == 0 && !h.uploads.tryAcquire(int64(in.bodyLength)) {
		c.refuseAppend(h.newUploadLimitError())
		return
	}
	body, uploadBytes := in.body, int64(in.bodyLength)
	in.body, in.uploadBytes, l.isWaiting, request.MayKeepPayload = nil, 0, true, true
	c.endRequest(0)
	var keepalives *time.Timer
	keepalives = c.startTimer(progressInterval, func() {
		if keepalives != nil {
			l.addReply(wire.Signal(wire.TypeKeepalive))
			keepalives.Reset(progressInterval)
		}
	})
	h.unsaved.enqueue(cost, func(isGranted bool) {
		c.socket.Post(func() {
			keepalives.Stop()
			keepalives, l.isWaiting = nil, false
			h.uploads.release(uploadBytes)
			if isGranted {
				c.getLoop().addEvent(r, event{request: request, body: body})
				return
			}
			refusal := h.newOverloadError()
			l.answerAppend(time.Now(), new(request.NewResult(refusal.Code, refusal.Message)), len(request.Payload))
			buffers.Put(body)
		})
	})
}

func (h *Host) newUploadLimitError() *wire.Error {
	return wire.NewError(wire.CodeOverloaded, "%s is overloaded: its buffers for arriving appends are full", h.process.Name)
}

// awaitBudget stops reading until the append has byteCount of source, and then calls proceed.
func (c *session) awaitBudget(source *budget, byteCount int64, proceed func()) {
	c.inbox.stage = stageQueued
	c.watchProgress()
	source.enqueue(byteCount, func(isGranted bool) {
		c.socket.Post(func() {
			switch {
			case c.isClosed && isGranted:
				source.release(byteCount)
			case c.isClosed:
			case isGranted:
				proceed()
			default:
				c.refuseAppend(c.host.newOverloadError())
			}
			c.socket.Schedule()
		})
	})
}

func (c *session) refuseAppend(refusal *wire.Error) {
	in := &c.inbox
	message, _ := wire.ParseAppend(*in.body) // finishHead has parsed it once.
	c.input.answerAppend(time.Now(), new(message.NewResult(refusal.Code, refusal.Message)), in.payloadBytes)
	c.endRequest(in.bodyLength - len(*in.body) + len(in.missing))
}

// watchProgress runs at each progressInterval of an append that is not complete at once.
func (c *session) watchProgress() {
	in := &c.inbox
	if in.progressTimer != nil {
		in.progressTimer.Stop()
	}
	var timer *time.Timer
	missingBytes := len(in.missing)
	timer = c.startTimer(progressInterval, func() {
		switch uploads := c.host.uploads; {
		case in.progressTimer != timer:
			return
		case in.stage == stageQueued:
			c.input.addReply(wire.Signal(wire.TypeKeepalive))
		case len(in.missing) < missingBytes:
			uploads.hasProgress.Store(true)
			c.input.addReply(wire.Signal(wire.TypeKeepalive))
		case uploads.isAwaited():
			c.refuseAppend(wire.NewError(wire.CodeOverloaded, "%s is overloaded, and none of the last %d bytes of this append arrived for %s",
				c.host.process.Name, len(in.missing), progressInterval))
			return
		}
		c.watchProgress()
	})
	in.progressTimer = timer
}
