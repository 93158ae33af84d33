package sim

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/producer"
	"github.com/epochlog/epochlog/internal/protocol/session"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// Every record starts with the index of its call.
	callIndexBytes  = 4
	maxPendingCalls = 48
	// deletedLogLoadTime is how long writers go on appending to a deleted log.
	deletedLogLoadTime = 3 * time.Second
)

var errCanceled = errors.New("the caller canceled")

// call is one atomic append.
type call struct {
	index          int
	log            *logSimulation
	producer       *producer.Producer
	token          ids.WriterToken
	records        [][]byte
	expectedOffset ids.Offset
	// lastSeen is the batch with the record before expectedOffset, if the writer took that offset from the saved log.
	lastSeen *batch
	// predecessor is the previous call of an ordered stream.
	predecessor *call
	// timeline was the newest one when the call began.
	timeline *timeline

	isComplete               bool
	err                      error
	submittedAt, completedAt time.Duration
}

// writer runs the Go client's session and producer.
type writer struct {
	*process
	sim      *logSimulation
	session  *session.Session
	producer *producer.Producer
	// token is that of the last takeover.
	token ids.WriterToken
	// resetTimeout is for resetSilentLink, and 0 for a writer without that fault.
	resetTimeout time.Duration
	// releaseCount counts the producers that were closed at the primary.
	releaseCount int
	stream       *producer.Stream
	lastCall     *call
	pendingCount int
	// nextOffset is where the writer believes that the log will end.
	nextOffset ids.Offset
	// staleTip, if set, is the end of the log from which the writer has its state, in place of the newest timeline's.
	staleTip *batch
	// usesCursor chooses between a cursor and a bare offset as a call's condition.
	usesCursor func(*call) bool
	// recordCounts holds the sizes from which a call draws its own.
	recordCounts []int
}

func (s *logSimulation) addWriter() *writer {
	h := s.addHost(kindClient, fmt.Sprintf("c%d", len(s.listHosts(kindClient))+1), s.random.IntN(s.siteCount))
	h.startProcess()
	w := &writer{process: h.process, sim: s, recordCounts: []int{1, 1, 1, 3}, usesCursor: func(c *call) bool { return c.index%2 == 0 }}
	w.openSession()
	s.writers = append(s.writers, w)
	if s.drawChance(0.5) {
		w.resetTimeout = s.drawScale(300*time.Millisecond, 3*time.Second)
		w.repeat(20*time.Millisecond, w.resetSilentLink)
	}
	return w
}

// openSession starts a client whose context file lists every node, in any order, and every witness.
func (w *writer) openSession() {
	s := w.sim
	var id ids.ProducerID
	s.count("producer was created")
	binary.LittleEndian.PutUint64(id[:], uint64(s.counts["producer was created"]))
	var seeds []wire.Endpoint
	for _, node := range s.listHosts(kindNode) {
		seeds = slices.Insert(seeds, s.random.IntN(len(seeds)+1), node.Endpoint)
	}
	driver := &writerDriver{writer: w}
	w.producer, w.stream, w.lastCall = producer.New(id, cmp.Or(s.writerBufferBytes, math.MaxInt)), &producer.Stream{}, nil
	w.producer.WriterToken = w.token
	cluster := session.NewCluster(seeds, s.listSeeds())
	if s.id != ids.DefaultLog { // It is bound by any record that a lagging process may still have.
		known := selectElements(s.epochs, func(e *epoch) bool { return !e.configuration.IsDeleted })
		cluster = cluster.NewLog(s.getNewest().Name)
		cluster.LearnConfiguration(w.readClock(), drawElement(s.random, known...).configuration)
	}
	w.session = session.New(cluster, w.producer, driver, s.random.Float64())
	driver.session = w.session
}

// replaceProducer closes the client, and starts another.
func (w *writer) replaceProducer() (wasReleased bool) {
	releaseCount := w.releaseCount
	w.session.Close(errCanceled)
	w.advanceProducer()
	w.openSession()
	return w.releaseCount > releaseCount
}

// queryBounds requires that the answer covers what was saved before the call,
// although concurrent queries share requests.
func (w *writer) queryBounds() {
	s := w.sim
	lowest := s.getNewestTimeline().getSavedOffset()
	w.session.StartQuery(&session.Query{Kind: session.QueryBounds, Done: func(bounds wire.Bounds, err error) {
		if err != nil || len(s.timelines) > 1 {
			return
		}
		if s.count("linearizable answer: client bounds"); bounds.SavedOffset < lowest {
			s.fail(checkLinearizable, "%s got the saved offset %d, which was %d before it asked", w.host, bounds.SavedOffset, lowest)
		}
	}})
}

// generateLoad appends in bursts for as long as the simulation requires load.
func (w *writer) generateLoad() {
	s := w.sim
	w.schedule(s.drawDuration(0, 2*s.appendInterval), w.generateLoad)
	if !s.isLoadEnabled || s.isInIdlePeriod() || s.isDeleted() && s.now > s.epochs[len(s.epochs)-1].committedAt+deletedLogLoadTime {
		return
	}
	if s.drawChance(s.cancelRate) {
		w.cancelStream()
	}
	if s.drawChance(s.closeRate) || w.session.GetCloseCause() != nil { // A session closes when its log is deleted.
		w.replaceProducer()
	}
	if s.drawChance(0.1) {
		w.queryBounds()
	}
	isConditional := s.drawChance(s.conditionalRate)
	for count := drawElement(s.random, 1, 1, 1, 2, 5); count > 0 && w.pendingCount < maxPendingCalls; count-- {
		w.submitCall(isConditional)
	}
}

func (w *writer) cancelStream() {
	if w.sim.drawChance(0.5) {
		w.session.Cancel(w.stream, errCanceled)
	} else {
		w.session.Stop(w.stream, errCanceled)
	}
	w.advanceProducer()
}

func (w *writer) submitCall(isConditional bool) *call {
	s := w.sim
	if w.stream.Err != nil || !w.stream.Ordered && s.drawChance(s.cancelRate) {
		w.stream, w.lastCall = &producer.Stream{Ordered: s.drawChance(0.5)}, nil
	}
	added := &call{
		index: len(s.calls), log: s, producer: w.producer, expectedOffset: wire.AnyOffset, timeline: s.getNewestTimeline(), submittedAt: s.now,
		token: w.token,
	}
	for count := drawElement(s.random, w.recordCounts...); count > 0; count-- {
		added.records = append(added.records, s.drawRecord(added.index))
	}
	if w.pendingCount == 0 {
		w.nextOffset = cmp.Or(w.staleTip, added.timeline.getTip()).getEnd().Offset
	}
	condition := wire.NoCondition()
	if isConditional {
		added.expectedOffset, condition = w.nextOffset, wire.RequireOffset(w.nextOffset)
	}
	if isConditional && w.pendingCount == 0 {
		added.lastSeen = cmp.Or(w.staleTip, added.timeline.getTip()).findLastRecords()
	}
	if added.lastSeen != nil && w.usesCursor(added) {
		condition = wire.RequireLast(wire.Cursor{Offset: added.expectedOffset - 1, Term: added.lastSeen.Term})
	}
	if w.stream.Ordered {
		added.predecessor, w.lastCall = w.lastCall, added
	}
	s.calls = append(s.calls, added)
	w.pendingCount++
	w.nextOffset += ids.Offset(len(added.records))
	done := producer.OutcomeCallback(func(outcome producer.Outcome) {
		w.pendingCount--
		s.trace(w.host, "call %d ends: offset %d, error %v", added.index, outcome.Offset, outcome.Err)
		s.checkCompletion(added, outcome.Offset, outcome.Err)
		s.checkCursor(added, outcome)
	})
	wasIdle := w.producer.IsIdle()
	w.producer.Enqueue(w.stream, condition, added.records, done, func(err error) {
		if err != nil {
			done(producer.Outcome{Err: err})
		}
	})
	if wasIdle {
		w.session.BeginDemand()
	}
	w.advanceProducer()
	return added
}

func (s *simulation) drawRecord(callIndex int) []byte {
	data := make([]byte, callIndexBytes+s.minRecordBytes+s.random.IntN(s.maxRecordBytes))
	binary.LittleEndian.PutUint32(data, uint32(callIndex))
	for rest, filler := data[callIndexBytes:], s.random.Uint64(); len(rest) >= 8; rest, filler = rest[8:], filler*31+7 {
		binary.LittleEndian.PutUint64(rest, filler)
	}
	return data
}

// nodeSession is the node's end of a writer's connection.
type nodeSession struct {
	shell     *hostShell
	sim       *logSimulation
	socket    *socket
	announced wire.Location
}

func (c *nodeSession) handleWritable() {}

func (c *nodeSession) handleClosed() {}

func (c *nodeSession) handleMessage(message any) bool {
	log := c.sim
	if appended, isAppend := message.(wire.Append); isAppend { // A node goes by the frame alone.
		log = log.findLog(appended.Log)
	}
	n := log.getNode(c.shell.host)
	if n == nil {
		c.refuseRequest(message)
		return true
	}
	switch message := message.(type) {
	case *wire.CloseProducer:
		n.sim.count("producer was released")
		n.core.ReleaseProducer(message.Producer)
	case *wire.Locate:
		c.serveLocate(message.MinTerm, n.sim.now+wire.MaxLocateWait)
	case *wire.GetBounds:
		n.core.ConfirmBounds(n.readClock(), c)
	case wire.Append:
		c.announceLocation(n)
		c.serveAppend(n, message)
	}
	return true
}

func (c *nodeSession) serveAppend(n *nodeShell, appended wire.Append) {
	pending := &nodeAppend{nodeSession: c, node: n, query: n.startOffsetQuery(), expectedOffset: appended.ExpectedOffset}
	pending.hasCursor, pending.token = appended.PreviousTerm != 0, appended.WriterToken
	if n.sim.replacesWriterTokens && n.configuration != nil {
		appended.WriterToken = n.configuration.WriterFence.Token
	}
	request, refusal := replication.NewRequest(appended, pending)
	if refusal != nil {
		n.sim.fail(checkAppends, "the producer sent a malformed append: %v", refusal)
	}
	n.unansweredCount++
	n.core.Submit(n.readClock(), &request)
}

// nodeAppend is one transmission of an append, until the node resolves it.
type nodeAppend struct {
	*nodeSession
	node           *nodeShell
	query          offsetQuery
	expectedOffset ids.Offset
	token          ids.WriterToken
	hasCursor      bool
	isResolved     bool
}

func (a *nodeAppend) resolve(result wire.AppendResult) {
	n := a.node
	if a.isResolved {
		n.sim.fail(checkAppends, "%s resolved sequence %d twice", n.boot, result.Sequence)
	}
	a.isResolved = true
	n.unansweredCount--
	if result.Code == wire.CodeWriterFenced {
		n.sim.checkFencedRefusal(n, a.token)
	}
	switch {
	case result.Code == wire.CodeConflict && result.Offset == a.expectedOffset:
		n.sim.fail(checkLinearizable, "%s reports a conflict at the expected offset, %d", n.boot, result.Offset)
	case result.Code == wire.CodeConflict:
		n.checkOffsetAnswer(a.query, "conflict", result.Offset)
	// A primary cannot know that an override was lossless, so only a bare offset may then be refused.
	case result.Code == wire.CodeDiverged && len(n.sim.timelines) == 1 && (a.hasCursor || n.sim.getNewest().ForcedTerm == 0):
		n.sim.fail(checkAppends, "%s refuses an append as diverged, although no override has lost a record: %s", n.boot, result.Message)
	case result.Code == wire.CodeOK && result.Offset < a.query.lowest:
		n.sim.count("retry was deduplicated")
	case result.Code != wire.CodeOK:
		n.sim.count("append result: " + result.Code.String())
	}
	a.socket.send(result, 0)
}
