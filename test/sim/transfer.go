package sim

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/epochlog/epochlog/internal/node/backfill"
	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/node/transfer"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// fetcher is the receiving end of a transfer.
type fetcher struct {
	node   *nodeShell
	socket *socket
	sink   transfer.Sink
	// isRequested is true once the request is sent.
	isRequested, hasEnded bool
}

// supplier is the sending end of a transfer.
type supplier struct {
	node   *nodeShell
	socket *socket
	// cursor is nil before the request and after the answer.
	cursor *transfer.Cursor
	// grant is nil unless a frame waits for it, or is being sent.
	grant *traffic.Request
}

// endOfAnswer stands for the frame that ends an answer.
type endOfAnswer struct{ err error }

func (n *nodeShell) startTransfer(started replication.Transfer) {
	f := &fetcher{node: n, sink: transfer.Sink{Log: n.log, Transfer: started.Transfer, Deliver: func(piece *backfill.Piece) {
		n.core.HandlePiece(n.readClock(), started.Transfer, piece)
	}}}
	if started.Archive != nil {
		n.startArchiveTransfer(started, &f.sink)
		return
	}
	select {
	case <-started.Canceled: // A later event of the same Ready has ended it.
		return
	default:
	}
	if member := n.configuration.FindMemberByName(started.Source.Name); member == nil || member.Address != started.Source.Address {
		n.sim.fail(checkNonMembers, "%s fetches history from %s, which is not a member in its epoch", n.boot, started.Source.Name)
	}
	durable := n.log.GetState().Durable.Position
	if request := &started.Request; request.Priority == wire.PriorityCatchUp && durable > 0 && int64(request.From)-int64(durable) >= n.sim.creditBytes {
		n.sim.fail(checkFlowControl, "%s fetches log from position %d, and has flushed only up to %d", n.boot, request.From, durable)
	}
	f.socket = n.dial(started.Source.Endpoint, f, n.sim.acceptAtReplica(func(remote *nodeShell, accepted *socket) socketHandler {
		return &supplier{node: remote, socket: accepted}
	}))
	f.socket.node = n
	n.fetchers = append(n.fetchers, f)
}

// closeCanceledTransfers runs after each step.
func (n *nodeShell) closeCanceledTransfers() {
	n.fetchers = slices.DeleteFunc(n.fetchers, func(f *fetcher) bool {
		select {
		case <-f.sink.Transfer.Canceled:
			f.close()
		default:
		}
		return f.hasEnded
	})
}

func (f *fetcher) close() {
	f.hasEnded = true
	f.socket.close()
	f.sink.Close()
}

func (f *fetcher) finish(err error) {
	if err != nil {
		f.node.sim.count("transfer of history failed")
	}
	f.close()
	f.node.core.HandleTransferEnd(f.node.readClock(), f.sink.Transfer, err)
}

func (f *fetcher) handleWritable() {
	if !f.isRequested {
		f.isRequested = true
		f.socket.send(f.sink.Transfer.Request, 1)
	}
}

func (f *fetcher) handleClosed() { f.finish(io.ErrUnexpectedEOF) }

func (f *fetcher) handleMessage(message any) bool {
	if f.node.host.disk.hungUntil > f.node.sim.now {
		return false
	}
	if end, isEnd := message.(endOfAnswer); isEnd {
		f.finish(end.err)
		return true
	}
	if s := f.node.sim; s.now < s.backfillBlockedUntil && f.sink.Transfer.Request.Priority == wire.PriorityBackfill {
		f.finish(errBackfillBlocked)
		return true
	}
	data, err := wire.ParseSegmentData(message.([]byte)[wire.FrameHeaderSize:])
	if source := f.socket.peer.process.host; err == nil && f.sink.Transfer.Request.Priority == wire.PriorityBackfill {
		f.node.host.fetchedBytes[source] += len(data.Batches)
		err = f.sink.Write(f.node.sim.corruptSegmentData(data))
	} else if err == nil {
		err = f.sink.Write(&data)
	}
	if err != nil {
		f.finish(err)
	}
	return true
}

// corruptSegmentData sometimes plays a faulty source, which changes a record and seals the batch again.
// It does so only at the end of a segment, so that nothing but the successor's checksum reveals it.
func (s *simulation) corruptSegmentData(data wire.SegmentData) *wire.SegmentData {
	if !data.IsLast || s.isHealed || !s.drawChance(s.forgedSegmentRate) {
		return &data
	}
	data.Batches = slices.Clone(data.Batches)
	var last record.Batch
	for sent, err := range record.Batches(data.Batches) {
		if err == nil {
			last = sent
		}
	}
	last.Bytes[len(last.Bytes)-1] ^= 1
	record.Seal(last.Bytes, last.Header)
	s.count("source sent a forged segment")
	return &data
}

func (u *supplier) handleClosed() {}

func (u *supplier) handleMessage(message any) bool {
	n, request := u.node, message.(wire.Fetch)
	u.cursor = &transfer.Cursor{Log: n.log, Request: request, Check: readview.NewFetchCheck(u.socket.peer.process.host.Name, &request, func() *readview.View {
		return new(n.core.GetReadView(n.readClock()))
	})}
	u.handleWritable()
	return true
}

func (u *supplier) handleWritable() {
	n := u.node
	if u.cursor == nil || u.grant != nil || !u.socket.isWritable() {
		return
	}
	u.grant = &traffic.Request{Class: transfer.Classes[u.cursor.Request.Priority], ByteCount: drawElement(n.sim.random, 1, 2000, 512<<10), OnGrant: u.sendFrame}
	n.scheduler.Submit(n.readClock(), u.grant)
}

func (u *supplier) sendFrame() {
	n, grantedBytes := u.node, u.grant.ByteCount
	if u.socket.isClosed {
		return
	}
	if !n.sim.isHealed && n.sim.isEnabled("broken connection") && n.sim.drawChance(0.1) {
		u.cursor = nil
		u.socket.breakConnection(n.sim.drawChance(0.8)) // A transfer is too short for faults at random times.
		return
	}
	frame, err := u.cursor.Next(nil, grantedBytes)
	if err != nil {
		if u.cursor = nil; errors.Is(err, io.EOF) {
			err = nil
		}
		u.grant = nil
		u.socket.send(endOfAnswer{err}, 1)
		return
	}
	u.checkFrame(frame)
	n.sendCharged(u.socket, frame, grantedBytes, traffic.NewPriority(u.grant.Class), func() {
		u.grant = nil
		u.handleWritable()
	})
}

// isInheritedBeforeDamage reports whether an override appointed the primary of term with b in its log, and with a flipped bit after b
// or in its segment. That primary cannot ship b, so its standbys fetch b from each other.
func (s *logSimulation) isInheritedBeforeDamage(b *batch, term ids.Term) bool {
	appointment := s.getConfiguration(ids.Epoch(term))
	primary := s.findOpening(appointment.Primary())
	segmentStart := primary.log.FindSegmentStart(b.Start.Position).Position
	return appointment.ForcedTerm == term && b.Term < term && primary.tip.hasPrefix(b) && segmentStart < primary.replica.flippedSegmentLimit
}

// checkFrame requires that log goes to a member, and is saved unless it is for a repair or the primary cannot ship it.
func (u *supplier) checkFrame(frame []byte) {
	n, s, peer := u.node, u.node.sim, u.socket.peer.process.host
	if n.configuration.FindMemberByName(peer.Name) == nil {
		s.fail(checkNonMembers, "%s sends history to %s, which is not a member in its epoch", n.boot, peer)
	}
	data, _ := wire.ParseSegmentData(frame[wire.FrameHeaderSize:])
	for sent, err := range record.Batches(data.Batches) {
		known, allowed := s.batches[batchKey{sent.End().Position, sent.Checksum}], n.saved
		switch u.cursor.Request.Priority {
		case wire.PriorityRepair:
			allowed = n.tip
			s.count("log was fetched for a repair")
		case wire.PriorityCatchUp: // The primary knows that it is saved, which this node may not have heard.
			if slices.ContainsFunc(s.timelines, func(t *timeline) bool { return t.contains(known) }) {
				allowed = n.tip
			} else if known != nil && s.isInheritedBeforeDamage(known, u.cursor.Request.Term) {
				allowed = n.tip
				s.count("inherited log was fetched before it was saved")
			}
			s.count("log was fetched to catch up")
			s.counts["byte was fetched to catch up"] += sent.Length
		}
		if known != nil && storedLog(n.log.ListDetached()).contains(known) && slices.ContainsFunc(s.timelines, func(t *timeline) bool { return t.contains(known) }) {
			allowed = known // A log that has just been detached has no saved point.
		}
		if err != nil || known == nil || !bytes.Equal(known.Bytes, sent.Bytes) || !allowed.hasPrefix(known) {
			s.fail(checkSavedLog, "%s supplies log at %+v that is not its saved log", n.boot, sent.Start)
		}
	}
}
