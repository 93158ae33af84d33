package sim

import (
	"bytes"
	"time"

	"github.com/epochlog/epochlog/internal/node/reads"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// reader follows the log from node to node, as the client's reader does. It
// calls the nodes directly: a network could only make its reads older.
type reader struct {
	sim *logSimulation
	// node and cursor are the current stream, if cursor is not nil.
	node    *nodeShell
	cursor  *reads.Cursor
	buffer  []byte
	request wire.ReadRequest
	// last holds the record before next. It is nil until the first record.
	last *batch
	next ids.Offset
}

func (r *reader) run() {
	s := r.sim
	s.schedule(s.drawDuration(0, 2*s.readInterval), r.run)
	if r.cursor == nil || r.node.hasEnded || r.node.isStopped || r.node.isPaused || s.drawChance(0.05) {
		r.cursor, r.node = nil, s.getNode(drawElement(s.random, s.listHosts(kindNode)...))
	}
	switch {
	case r.node == nil || r.node.isPaused:
	case r.cursor == nil:
		r.node.runStep(r.openStream)
	default:
		r.node.runStep(r.readMessage)
	}
}

func (r *reader) openStream() {
	s, view := r.sim, r.node.core.GetReadView(r.node.readClock())
	r.request = wire.ReadRequest{Follow: s.drawChance(0.7), AllowUnconfirmed: s.drawChance(0.2), Count: drawElement[uint64](s.random, 0, 0, 1, 10)}
	if s.drawChance(0.2) {
		r.last = nil
	}
	if r.last != nil {
		r.request.From, r.request.PreviousTerm = new(r.next), r.last.Term
	} else if s.drawChance(0.5) {
		r.request.From = new(ids.Offset(s.random.Uint64N(uint64(s.getNewestTimeline().getSavedOffset()) + 2)))
	}
	refusal := view.CheckRequest(&r.request)
	if refusal == nil {
		r.cursor, refusal = reads.NewCursor(r.node.log, &view, r.request)
	}
	if r.next = view.FirstOffset; r.request.From != nil {
		r.next = *r.request.From
	} else if refusal == nil {
		r.node.checkFirstOffset(r.next)
	}
	r.node.checkComplete()
	r.handleRefusal(refusal)
}

func (r *reader) readMessage() {
	s, n := r.sim, r.node
	view := n.core.GetReadView(n.readClock())
	if !r.cursor.HasRecords(&view) {
		_, refusal := r.cursor.MakeHeartbeat(&view)
		r.handleRefusal(refusal)
	} else if data, requiredBytes, refusal := r.cursor.Read(r.buffer, &view, drawElement(s.random, 1, 1000, 256<<10)); refusal != nil {
		r.handleRefusal(refusal)
	} else if requiredBytes > 0 {
		r.buffer = make([]byte, requiredBytes)
	} else if !n.hasEnded {
		r.checkData(&data)
	}
	if r.cursor != nil && r.cursor.IsFinished() {
		r.cursor = nil
	}
}

// checkData requires saved batches, byte for byte, that continue what the
// reader has seen, on this node or another.
func (r *reader) checkData(data *wire.ReadData) {
	s, n := r.sim, r.node
	if data.From != r.next {
		s.fail(checkReads, "%s delivered offset %d, expected %d", n.boot, data.From, r.next)
	}
	for delivered, err := range record.Batches(data.Batches) {
		known := s.batches[batchKey{delivered.End().Position, delivered.Checksum}]
		switch {
		case err != nil || known == nil || !bytes.Equal(known.Bytes, delivered.Bytes):
			s.fail(checkReads, "%s delivered bytes at %+v that no primary wrote", n.boot, delivered.Start)
		case !s.isSaved(known):
			s.fail(checkReads, "%s delivered the batch at %+v, which is not saved", n.boot, delivered.Start)
		case known.RecordCount == 0 && r.last.hasPrefix(known): // A seek may stop at a marker before the record.
		case known.Start.Offset > r.next || !known.hasPrefix(r.last):
			s.fail(checkReads, "%s delivered the batch at %+v, which does not continue the read at offset %d", n.boot, delivered.Start, r.next)
		case known.End().Offset > r.next:
			r.last, r.next = known, min(known.End().Offset, data.To)
		}
	}
	if r.next != data.To {
		s.fail(checkReads, "%s announced records up to offset %d, and delivered them up to %d", n.boot, data.To, r.next)
	}
	s.count("read delivered records")
}

func (r *reader) handleRefusal(refusal *wire.Error) {
	if refusal == nil {
		return
	}
	s, n := r.sim, r.node
	r.cursor = nil
	s.count("read refused: " + refusal.Code.String())
	_, _, isRepairDue := n.log.GetDamage() // A write may have overwritten the flipped bit since the node found it.
	mayBeDamaged := n.replica.hasUnrepairedFault() || n.replica.lostDataIn > 0 && isRepairDue
	switch code := refusal.Code; {
	case n.hasEnded || n.hasSeenFailure():
	case code == wire.CodeDiverged && len(s.timelines) == 1, code == wire.CodeDamaged && !mayBeDamaged, code == wire.CodeInternal:
		s.fail(checkReads, "%s refused a read without cause: %v", n.boot, refusal)
	}
	if refusal.Code == wire.CodeReleased {
		n.checkReleased(r.next)
	}
	if refusal.Code == wire.CodeReleased || refusal.Code == wire.CodeDiverged {
		r.last = nil
	}
}

// queryBounds asks a node, preferably one that believes that it leads, for the
// linearizable saved offset.
func (s *logSimulation) queryBounds() {
	s.schedule(s.drawScale(20*time.Millisecond, time.Second), s.queryBounds)
	leaders := selectElements(s.hosts, func(h *host) bool { return s.getNode(h) != nil && s.getNode(h).isPrimary })
	if len(leaders) == 0 || s.skipsQueries && !s.isHealed || s.isInIdlePeriod() && s.drawChance(0.9) { // A query wakes the log.
		return
	}
	n := s.getNode(drawElement(s.random, leaders...))
	n.runStep(func() {
		if n.core.IsQuiescent() {
			s.count("quiescent primary was asked for its bounds")
		}
		n.core.ConfirmBounds(n.readClock(), n.startOffsetQuery())
	})
}
