package node

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const (
	// segmentFrameBytes is the log in one frame of a transfer, and so in one read and one write.
	segmentFrameBytes = 512 << 10
	maxFetchBytes     = 16 << 10
	// fetchTimeout ends the answer to a peer that is gone. One that runs gives up much sooner.
	fetchTimeout = 10 * time.Minute
)

// runTransfer copies one stripe of history to the disk.
func (r *replica) runTransfer(transfer *replication.Transfer) {
	ctx, cancel := context.WithCancel(r.host.lifetime)
	defer cancel()
	go func() {
		select {
		case <-transfer.Canceled:
			cancel()
		case <-ctx.Done():
		}
	}()
	sink := &replication.SegmentSink{Log: r.disk.Log, Transfer: transfer, Deliver: func(segment *wal.Import) {
		r.post(func(now time.Time) { r.core.HandleSegment(now, transfer, segment) })
	}}
	defer sink.Close()
	err := r.host.fetchSegments(ctx, transfer, func(data *wire.SegmentData) error {
		if err := r.host.bandwidth.Disk.Acquire(ctx, traffic.ClassBackfill, len(data.Batches)); err != nil {
			return err
		}
		return sink.Write(data)
	})
	r.post(func(now time.Time) { r.core.HandleTransferEnd(now, transfer, err) })
}

// fetchSegments passes the answer to transfer.Request to write, which waits for the disk.
func (h *Host) fetchSegments(ctx context.Context, transfer *replication.Transfer, write func(*wire.SegmentData) error) error {
	if transfer.Archive != nil {
		return transfer.Archive.SendSegments(ctx, &transfer.Request, h.readLimits.ArchiveBudget, write)
	}
	return h.fetchFrames(ctx, transfer.Source, &transfer.Request, wire.TypeSegmentData, func(body []byte) error {
		data, err := wire.ParseSegmentData(body)
		if err != nil {
			return err
		}
		return write(&data)
	})
}

// FetchRecords implements reads.Replica.
func (r *replica) FetchRecords(ctx context.Context, forward replication.Forward, request wire.ReadRequest, handle func(*wire.ReadData) error) error {
	return r.host.fetchFrames(ctx, forward.Holder, &wire.Fetch{Log: request.Log, Member: forward.Member, Read: &request}, wire.TypeReadData, func(body []byte) error {
		data, err := wire.ParseReadData(body)
		if err != nil {
			return err
		}
		return handle(&data)
	})
}

// fetchFrames sends request to a member, and passes the body of each frame of its answer to handle.
func (h *Host) fetchFrames(ctx context.Context, peer wire.Endpoint, request *wire.Fetch, expected wire.Type, handle func(body []byte) error) error {
	conn, err := h.dialer.Dial(ctx, peer, wire.ServiceHistory)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	conn.BufferInput()
	for err = wire.WriteMessage(conn, request); err == nil; {
		frameType, body, readError := conn.Frames.ReadFrame(wire.MaxFrameBytes)
		switch {
		case readError != nil:
			return readError
		case frameType == wire.TypeReadEnd:
			return nil
		case frameType != expected:
			return wire.NewError(wire.CodeMalformed, "%s sent frame type %d, expected %d", peer.Name, frameType, expected)
		}
		err = handle(body)
	}
	return err
}

// serveHistory answers one Fetch.
func (h *Host) serveHistory(ctx context.Context, conn *transport.Conn) {
	err := h.answerFetch(ctx, conn)
	if refusal, isRefusal := errors.AsType[*wire.Error](err); isRefusal {
		conn.Refuse(refusal)
	} else if err == nil {
		_ = wire.WriteMessage(conn, wire.Signal(wire.TypeReadEnd)) // Without it the peer asks again.
	}
}

func (h *Host) answerFetch(ctx context.Context, conn *transport.Conn) error {
	if err := conn.SetReadDeadline(time.Now().Add(fetchTimeout)); err != nil {
		return err
	}
	frameType, body, err := conn.Frames.ReadFrame(maxFetchBytes)
	if err != nil {
		return err
	}
	if frameType != wire.TypeFetch {
		return wire.NewError(wire.CodeMalformed, "frame type %d is not a fetch", frameType)
	}
	request, err := wire.ParseJSON[wire.Fetch](body)
	if err != nil {
		return err
	}
	r, refusal := h.findReplica(request.Log)
	if refusal != nil {
		return refusal
	}
	if request.Read == nil {
		return r.sendSegments(ctx, conn, request)
	}
	if refusal := r.GetReadView().CheckPeer(conn.Peer.Name, request.Member); refusal != nil {
		return refusal
	}
	request.Read.Follow = false // Membership is checked only now.
	return r.reader.ServeForwarded(ctx, conn, *request.Read)
}

func (r *replica) sendSegments(ctx context.Context, conn *transport.Conn, request *wire.Fetch) error {
	cursor := replication.NewSegmentCursor(r.disk.Log, r.GetReadView(), conn.Peer.Name, *request)
	output := r.host.bandwidth.Network.NewWriter(ctx, traffic.ClassBackfill, conn)
	var deadline transport.RollingDeadline
	for buffer := []byte(nil); ; {
		if err := r.host.bandwidth.Disk.Acquire(ctx, traffic.ClassBackfill, segmentFrameBytes); err != nil {
			return err
		}
		frame, err := cursor.Next(buffer, r.GetReadView(), segmentFrameBytes)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := errors.Join(cursor.CheckUnchanged(r.GetReadView()), deadline.Extend(fetchTimeout, conn.SetWriteDeadline)); err != nil {
			return err
		}
		if _, err := output.Write(frame); err != nil {
			return err
		}
		r.host.metrics.historyBytes.Add(float64(len(frame)))
		if cap(frame) <= maxRetainedBufferBytes {
			buffer = frame
		}
	}
}
