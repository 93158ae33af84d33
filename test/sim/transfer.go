package sim

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// fetcher is the receiving end of a transfer.
type fetcher struct {
	node   *nodeShell
	socket *socket
	sink   replication.SegmentSink
	// isRequested is true once the request is sent.
	isRequested, hasEnded bool
}

// supplier is the sending end of a transfer.
type supplier struct {
	node   *nodeShell
	socket *socket
	// cursor is nil before the request and after the answer.
	cursor *replication.SegmentCursor
}

// endOfAnswer stands for the frame that ends an answer.
type endOfAnswer struct{ err error }

func (n *nodeShell) startTransfer(transfer *replication.Transfer) {
	f := &fetcher{node: n, sink: replication.SegmentSink{Log: n.log, Transfer: transfer, Deliver: func(segment *wal.Import) {
		n.core.HandleSegment(n.readClock(), transfer, segment)
	}}}
	if transfer.Archive != nil {
		n.startArchiveTransfer(&f.sink)
		return
	}
	select {
	case <-transfer.Canceled: // A later event of the same Ready has ended it.
		return
	default:
	}
	if member := n.configuration.FindMemberByName(transfer.Source.Name); member == nil || member.Address != transfer.Source.Address {
		n.sim.fail(checkNonMembers, "%s fetches history from %s, which is not a member in its epoch", n.boot, transfer.Source.Name)
	}
	f.socket = n.dial(transfer.Source, f, func(remote *nodeShell, accepted *socket) socketHandler {
		return &supplier{node: remote, socket: accepted}
	})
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
	data, err := wire.ParseSegmentData(message.([]byte)[wire.FrameHeaderSize:])
	if err == nil {
		f.node.host.fetchedBytes[f.socket.peer.process.host] += len(data.Batches)
		err = f.sink.Write(f.node.sim.corruptSegmentData(data))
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
	view := u.node.core.GetReadView(u.node.readClock())
	u.cursor = replication.NewSegmentCursor(u.node.log, &view, u.socket.peer.process.host.Name, message.(wire.Fetch))
	u.handleWritable()
	return true
}

func (u *supplier) handleWritable() {
	n := u.node
	if u.cursor == nil || !u.socket.isWritable() {
		return
	}
	if !n.sim.isHealed && n.sim.isEnabled("broken connection") && n.sim.drawChance(0.1) {
		u.cursor = nil
		u.socket.breakConnection(n.sim.drawChance(0.8)) // A transfer is too short for faults at random times.
		return
	}
	view := n.core.GetReadView(n.readClock())
	frame, err := u.cursor.Next(nil, &view, drawElement(n.sim.random, 1, 2000, 512<<10))
	if err == nil {
		err = u.cursor.CheckUnchanged(&view)
	}
	if err != nil {
		if u.cursor = nil; errors.Is(err, io.EOF) {
			err = nil
		}
		u.socket.send(endOfAnswer{err}, 1)
		return
	}
	u.checkFrame(frame)
	u.socket.send(frame, len(frame))
	n.scheduleSoon(u.handleWritable)
}

// checkFrame requires that history is saved log, and goes to a member.
func (u *supplier) checkFrame(frame []byte) {
	n, s, peer := u.node, u.node.sim, u.socket.peer.process.host
	if n.configuration.FindMemberByName(peer.Name) == nil {
		s.fail(checkNonMembers, "%s sends history to %s, which is not a member in its epoch", n.boot, peer)
	}
	data, _ := wire.ParseSegmentData(frame[wire.FrameHeaderSize:])
	for sent, err := range record.Batches(data.Batches) {
		if known := s.batches[batchKey{sent.End().Position, sent.Checksum}]; err != nil || known == nil || !bytes.Equal(known.Bytes, sent.Bytes) || !n.saved.hasPrefix(known) {
			s.fail(checkSavedLog, "%s supplies history at %+v that is not its saved log", n.boot, sent.Start)
		}
	}
}
