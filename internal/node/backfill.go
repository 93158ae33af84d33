package node

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/backfill"
	"github.com/epochlog/epochlog/internal/node/history"
	"github.com/epochlog/epochlog/internal/node/links"
	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/node/transfer"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// segmentFrameBytes is the log in one frame of a transfer, and so in one read and one write.
	segmentFrameBytes = 512 << 10
	maxFetchBytes     = 16 << 10
	// fetchTimeout ends the answer to a peer that is gone. One that runs gives up much sooner.
	fetchTimeout     = 10 * time.Minute
	idleFetchTimeout = time.Second
	// maxYieldTime is the lag from which history yields to new log, and for how long each frame does.
	maxYieldTime = 500 * time.Millisecond
)

// runTransfer copies one stripe.
func (r *Replica) runTransfer(started replication.Transfer) {
	select {
	case <-started.Canceled: // A later event of the same Ready has ended it, and may have removed its source.
		return
	default:
	}
	h := r.host
	ctx, cancel := context.WithCancel(r.lifetime)
	defer cancel()
	go func() {
		select {
		case <-started.Canceled:
			cancel()
		case <-ctx.Done():
		}
	}()
	sink := &transfer.Sink{Log: r.disk.Log, Transfer: started.Transfer, Deliver: func(piece *backfill.Piece) {
		r.post(func(now time.Time) { r.core.HandlePiece(now, started.Transfer, piece) })
	}}
	sink.Throttle = h.bandwidth.NewWriteThrottle(ctx, traffic.ClassBackfill)
	defer sink.Close()
	write := func(data *wire.SegmentData) error {
		if started.Request.Priority == wire.PriorityBackfill && !started.Source.IsLocal {
			r.yieldToShipping(ctx)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		return sink.Write(data)
	}
	var err error
	if started.Archive != nil {
		err = started.Archive.SendSegments(ctx, &started.Request, h.readLimits.ArchiveBudget, write)
	} else {
		err = r.fetchFrames(ctx, started.Source.Endpoint, started.Request, started.Transfer, wire.TypeSegmentData, func(body []byte) error {
			data, err := wire.ParseSegmentData(body)
			if err != nil {
				return err
			}
			return write(&data)
		})
	}
	r.post(func(now time.Time) { r.core.HandleTransferEnd(now, started.Transfer, err) })
}

// yieldToShipping delays the next frame of history while the node lags. New log shares the link into the site with
// history, but has another sender, so no scheduler sees both. The wait is bounded, since the lag may have another cause.
func (r *Replica) yieldToShipping(ctx context.Context) {
	for deadline := time.Now().Add(maxYieldTime); time.Now().Before(deadline); {
		if lag := r.GetReadView().Lag; lag.Bytes == 0 || lag.Staleness < maxYieldTime || wait.Sleep(ctx, replication.TickInterval) != nil {
			return
		}
	}
}

// FetchRecords implements reads.Replica.
func (r *Replica) FetchRecords(ctx context.Context, forward history.Forward, request wire.ReadRequest, handle func(*wire.ReadData) error) error {
	request.Log = r.GetLogID()
	return r.fetchFrames(ctx, forward.Holder, wire.Fetch{Member: forward.Member, Read: &request}, nil, wire.TypeReadData, func(body []byte) error {
		if len(body) == 0 {
			return handle(nil) // It is a keepalive.
		}
		data, err := wire.ParseReadData(body)
		if err != nil {
			return err
		}
		return handle(&data)
	})
}

// idleConnections keeps the connection of a finished transfer for the next, which then needs no handshake and no slow start.
type idleConnections struct {
	mutex   sync.Mutex
	entries []*idleConnection
}

type idleConnection struct {
	peer wire.Endpoint
	conn *transport.Conn
}

func (c *idleConnections) put(peer wire.Endpoint, conn *transport.Conn) {
	entry := &idleConnection{peer, conn}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = append(c.entries, entry)
	time.AfterFunc(idleFetchTimeout, func() {
		if c.take(func(other *idleConnection) bool { return other == entry }) != nil {
			_ = conn.Close()
		}
	})
}

// take returns nil if no entry matches.
func (c *idleConnections) take(matches func(*idleConnection) bool) (conn *transport.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.entries, matches); index >= 0 {
		conn = c.entries[index].conn
		c.entries = slices.Delete(c.entries, index, index+1)
	}
	return conn
}

// fetchFrames sends request to a member, and passes the body of each frame of its answer to handle. stripe is nil for a read.
// It sets request.Log itself, because a caller that omitted it would get the records of `default`.
func (r *Replica) fetchFrames(
	ctx context.Context, peer wire.Endpoint, request wire.Fetch, stripe *backfill.Transfer, expected wire.Type, handle func(body []byte) error,
) (err error) {
	h := r.host
	request.Log = r.GetLogID()
	// Nearby, a new connection costs a stripe of history nothing, and gives the few transfers another path.
	isReused := stripe != nil && !stripe.IsDiskBound()
	conn := h.idleFetchConnections.take(func(idle *idleConnection) bool { return isReused && idle.peer == peer })
	if conn == nil {
		if conn, err = h.dialer.Dial(ctx, peer, wire.ServiceHistory); err != nil {
			return err
		}
		conn.BufferInput()
	}
	if stripe != nil {
		stripe.CountArrivedBytes.Store(new(conn.CountReceivedBytes))
	}
	// A transfer is canceled once the log has its last piece, which may be just before the end of the answer is read.
	isRead := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		select {
		case <-isRead:
		case <-time.After(replication.TickInterval):
			_ = conn.Close()
		}
	})
	err = receiveAnswer(conn, &request, expected, handle)
	stop()
	if close(isRead); err == nil && isReused {
		h.idleFetchConnections.put(peer, conn)
	} else {
		_ = conn.Close()
	}
	return err
}

func receiveAnswer(conn *transport.Conn, request *wire.Fetch, expected wire.Type, handle func(body []byte) error) (err error) {
	for err = wire.WriteMessage(conn, request); err == nil; {
		frameType, body, readError := readAnswerFrame(conn, request.Read != nil)
		switch {
		case readError != nil:
			return readError
		case frameType == wire.TypeReadEnd:
			return nil
		case frameType == wire.TypeKeepalive && request.Read != nil:
		case frameType != expected:
			return wire.NewError(wire.CodeMalformed, "%s sent frame type %d, expected %d", conn.Peer.Name, frameType, expected)
		}
		err = handle(body)
	}
	return err
}

// readAnswerFrame, if reportsProgress, returns a keepalive for each interval in which only a part of a frame has arrived.
func readAnswerFrame(conn *transport.Conn, reportsProgress bool) (wire.Type, []byte, error) {
	for reportsProgress {
		if err := conn.SetReadDeadline(time.Now().Add(wire.ReadHeartbeatInterval)); err != nil {
			return 0, nil, err
		}
		receivedBytes := conn.CountReceivedBytes()
		if frameType, body, err := conn.Frames.ReadFrame(wire.MaxFrameBytes); !errors.Is(err, os.ErrDeadlineExceeded) {
			return frameType, body, err
		} else if conn.CountReceivedBytes() > receivedBytes {
			return wire.TypeKeepalive, nil, nil
		}
	}
	return conn.Frames.ReadFrame(wire.MaxFrameBytes)
}

// serveHistory answers each Fetch in turn.
func (h *Host) serveHistory(ctx context.Context, conn *transport.Conn) {
	var buffer []byte
	err := h.answerFetch(ctx, conn, &buffer)
	for err == nil && wire.WriteMessage(conn, wire.Signal(wire.TypeReadEnd)) == nil {
		err = h.answerFetch(ctx, conn, &buffer)
	}
	if refusal, isRefusal := errors.AsType[*wire.Error](err); isRefusal {
		conn.Refuse(refusal)
	}
}

func (h *Host) answerFetch(ctx context.Context, conn *transport.Conn, buffer *[]byte) error {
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
		return r.sendLog(ctx, conn, request, buffer)
	}
	if refusal := r.GetReadView().CheckPeer(conn.Peer.Name, request.Member); refusal != nil {
		return refusal
	}
	request.Read.Follow = false // Membership is checked only now.
	return r.reader.ServeForwarded(ctx, conn, *request.Read)
}

func (r *Replica) sendLog(ctx context.Context, conn *transport.Conn, request *wire.Fetch, buffer *[]byte) error {
	cursor := transfer.Cursor{Log: r.disk.Log, Request: *request, Check: readview.NewFetchCheck(conn.Peer.Name, request, r.GetReadView)}
	if _, err := cursor.Check(); err != nil {
		return err
	}
	h, class, sentBytes := r.host, transfer.Classes[request.Priority], r.host.metrics.linkBytes
	if request.Priority == wire.PriorityBackfill {
		sentBytes = h.metrics.historyBytes
	}
	cursor.Throttle = h.bandwidth.NewReadThrottle(ctx, class)
	output := h.bandwidth.Network.NewWriter(ctx, class, conn)
	var deadline transport.RollingDeadline
	for {
		frame, err := cursor.Next(*buffer, segmentFrameBytes)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := deadline.Extend(fetchTimeout, conn.SetWriteDeadline); err != nil {
			return err
		}
		if _, err := output.Write(frame); err != nil {
			return err
		}
		if sentBytes.Add(float64(len(frame))); cap(frame) <= links.MaxRetainedBufferBytes {
			*buffer = frame
		}
	}
}
