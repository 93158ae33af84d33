package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/producer"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// Every record starts with the index of its call.
	callIndexBytes  = 4
	maxPendingCalls = 48
)

var errCanceled = errors.New("the caller canceled")

// call is one atomic append.
type call struct {
	index          int
	producer       *producer.Producer
	records        [][]byte
	expectedOffset ids.Offset
	// predecessor is the previous call of an ordered stream.
	predecessor *call
	// timeline was the newest one when the call began.
	timeline *timeline

	isComplete               bool
	err                      error
	submittedAt, completedAt time.Duration
}

// writer drives a producer.Producer, and finds the primary for it.
type writer struct {
	*process
	producer *producer.Producer
	// session is nil between connections.
	session *writerSession
	// timeout is the silence after which it tries another node.
	timeout      time.Duration
	stream       *producer.Stream
	lastCall     *call
	pendingCount int
	// nextOffset is where the writer believes that the log will end.
	nextOffset ids.Offset
}

func (s *simulation) addWriter() *writer {
	h := s.addHost(kindClient, fmt.Sprintf("c%d", len(s.writers)+1), s.random.IntN(s.siteCount))
	h.startProcess()
	w := &writer{
		process:  h.process,
		producer: s.newProducer(),
		timeout:  s.drawScale(300*time.Millisecond, 3*time.Second),
		stream:   &producer.Stream{},
	}
	s.writers = append(s.writers, w)
	w.repeat(20*time.Millisecond, w.maintainSession)
	return w
}

func (s *simulation) newProducer() *producer.Producer {
	var id ids.ProducerID
	s.count("producer was created")
	binary.LittleEndian.PutUint64(id[:], uint64(s.counts["producer was created"]))
	return producer.New(id, math.MaxInt)
}

// replaceProducer closes the client, and starts another.
func (w *writer) replaceProducer() (wasReleased bool) {
	release, isReleasable := w.producer.Close(errCanceled)
	if isReleasable {
		w.session.socket.send(release, 0)
	}
	if w.advanceProducer(); w.session != nil {
		w.disconnect()
	}
	w.producer, w.stream, w.lastCall = w.sim.newProducer(), &producer.Stream{}, nil
	return isReleasable
}

// generateLoad appends in bursts for as long as the simulation requires load.
func (w *writer) generateLoad() {
	s := w.sim
	w.schedule(s.drawDuration(0, 2*s.appendInterval), w.generateLoad)
	if !s.isLoadEnabled {
		return
	}
	if s.drawChance(s.cancelRate) {
		w.cancelStream()
	}
	if s.drawChance(s.closeRate) {
		w.replaceProducer()
	}
	isConditional := s.drawChance(s.conditionalRate)
	for count := drawElement(s.random, 1, 1, 1, 2, 5); count > 0 && w.pendingCount < maxPendingCalls; count-- {
		w.submitCall(isConditional)
	}
}

func (w *writer) cancelStream() {
	if w.sim.drawChance(0.5) {
		w.producer.Cancel(w.stream, errCanceled)
	} else {
		w.producer.Stop(w.stream, errCanceled)
	}
	w.advanceProducer()
}

func (w *writer) submitCall(isConditional bool) *call {
	s := w.sim
	if w.stream.Err != nil || !w.stream.Ordered && s.drawChance(s.cancelRate) {
		w.stream, w.lastCall = &producer.Stream{Ordered: s.drawChance(0.5)}, nil
	}
	added := &call{index: len(s.calls), producer: w.producer, expectedOffset: wire.AnyOffset, timeline: s.getNewestTimeline(), submittedAt: s.now}
	for count := drawElement(s.random, 1, 1, 1, 3); count > 0; count-- {
		added.records = append(added.records, s.drawRecord(added.index))
	}
	if w.pendingCount == 0 {
		w.nextOffset = added.timeline.getSavedOffset()
	}
	if isConditional {
		added.expectedOffset = w.nextOffset
	}
	if w.stream.Ordered {
		added.predecessor, w.lastCall = w.lastCall, added
	}
	s.calls = append(s.calls, added)
	w.pendingCount++
	w.nextOffset += ids.Offset(len(added.records))
	done := func(offset ids.Offset, err error) {
		w.pendingCount--
		s.trace(w.host, "call %d ends: offset %d, error %v", added.index, offset, err)
		s.checkCompletion(added, offset, err)
	}
	if err := w.producer.Submit(w.stream, added.expectedOffset, added.records, done); err != nil {
		done(0, err)
	}
	w.advanceProducer()
	return added
}

func (s *simulation) drawRecord(callIndex int) []byte {
	data := make([]byte, callIndexBytes+s.random.IntN(s.maxRecordBytes))
	binary.LittleEndian.PutUint32(data, uint32(callIndex))
	for rest, filler := data[callIndexBytes:], s.random.Uint64(); len(rest) >= 8; rest, filler = rest[8:], filler*31+7 {
		binary.LittleEndian.PutUint64(rest, filler)
	}
	return data
}

// advanceProducer sends what the producer has to send, and runs its completions.
func (w *writer) advanceProducer() {
	for message, found := w.producer.Next(); found; message, found = w.producer.Next() {
		message.Payload = slices.Clone(message.Payload)
		w.session.socket.send(message, len(message.Payload))
	}
	for _, completion := range w.producer.TakeCompletions(nil) {
		completion.Done(completion.Offset, completion.Err)
	}
}

func (w *writer) maintainSession() {
	s := w.sim
	switch session := w.session; {
	case session == nil:
		w.connect(drawElement(s.random, s.listHosts(kindNode)...).Endpoint)
	case session.isLocated && w.producer.GetInFlightCount() == 0:
		session.heardAt = s.now
		if w.producer.IsAwaitingResume() {
			w.producer.Resume()
			w.advanceProducer()
		}
	case s.now-session.heardAt > w.timeout:
		w.disconnect()
	}
}

func (w *writer) connect(to wire.Endpoint) {
	w.session = &writerSession{writer: w, heardAt: w.sim.now}
	w.session.socket = w.dial(to, w.session, func(node *nodeShell, accepted *socket) socketHandler {
		return &nodeSession{node, accepted}
	})
}

func (w *writer) disconnect() {
	w.session.socket.close()
	w.session = nil
	w.producer.Disconnect()
	w.advanceProducer()
}

// writerSession is the writer's end of a connection.
type writerSession struct {
	*writer
	socket  *socket
	heardAt time.Duration
	// hasAsked and isLocated say that Locate was sent, and answered by a primary.
	hasAsked, isLocated bool
}

func (c *writerSession) handleWritable() {
	if !c.hasAsked {
		c.hasAsked = true
		c.socket.send(wire.Locate{}, 0)
	}
}

func (c *writerSession) handleClosed() { c.disconnect() }

func (c *writerSession) handleMessage(message any) bool {
	c.heardAt = c.sim.now
	switch message := message.(type) {
	case wire.Location:
		if c.isLocated = message.IsPrimary; c.isLocated {
			c.producer.Connect(message.SavedOffset, message.MaxRecordBytes)
		} else if c.disconnect(); len(message.Members) > 0 && c.sim.drawChance(0.8) {
			c.connect(message.Members[0].Endpoint)
		}
	case wire.AppendResult:
		c.producer.HandleResult(message)
		if message.Code == wire.CodeNotPrimary || message.Code == wire.CodeRemoved || message.Code == wire.CodeUnavailable && c.sim.drawChance(0.3) {
			c.disconnect()
		}
	}
	c.advanceProducer()
	return true
}

// nodeSession is the node's end of a writer's connection.
type nodeSession struct {
	node   *nodeShell
	socket *socket
}

func (c *nodeSession) handleWritable() {}

func (c *nodeSession) handleClosed() {}

func (c *nodeSession) handleMessage(message any) bool {
	n := c.node
	if release, isRelease := message.(wire.CloseProducer); isRelease {
		n.sim.count("producer was released")
		n.core.ReleaseProducer(release.Producer)
		return true
	}
	appended, isAppend := message.(wire.Append)
	if !isAppend {
		c.socket.send(n.core.GetLocation(), 0)
		return true
	}
	pending := &nodeAppend{nodeSession: c, query: n.startOffsetQuery(), expectedOffset: appended.ExpectedOffset}
	request, refusal := replication.NewRequest(appended, pending)
	if refusal != nil {
		n.sim.fail(checkAppends, "the producer sent a malformed append: %v", refusal)
	}
	n.core.Submit(n.readClock(), &request)
	return true
}

// nodeAppend is one transmission of an append, until the node resolves it.
type nodeAppend struct {
	*nodeSession
	query          offsetQuery
	expectedOffset ids.Offset
	isResolved     bool
}

func (a *nodeAppend) resolve(result wire.AppendResult) {
	n := a.node
	if a.isResolved {
		n.sim.fail(checkAppends, "%s resolved sequence %d twice", n.boot, result.Sequence)
	}
	a.isResolved = true
	switch {
	case result.Code == wire.CodeConflict && result.Offset == a.expectedOffset:
		n.sim.fail(checkLinearizable, "%s reports a conflict at the expected offset, %d", n.boot, result.Offset)
	case result.Code == wire.CodeConflict:
		n.checkOffsetAnswer(a.query, "conflict", result.Offset)
	case result.Code == wire.CodeOK && result.Offset < a.query.lowest:
		n.sim.count("retry was deduplicated")
	case result.Code != wire.CodeOK:
		n.sim.count("append result: " + result.Code.String())
	}
	a.socket.send(result, 0)
}
