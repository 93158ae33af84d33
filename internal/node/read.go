package node

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochlog/epochlog/internal/replication"
	"github.com/epochlog/epochlog/internal/transport"
	"github.com/epochlog/epochlog/internal/wait"
	"github.com/epochlog/epochlog/internal/wire"
)

const (
	// maxReadBytes bounds the log that all readers together have in memory.
	maxReadBytes   = 64 << 20
	readChunkBytes = 256 << 10
	sendPieceBytes = 64 << 10
	// maxConcurrentReads bounds the readers that compete with flushes for the disk.
	maxConcurrentReads = 8
	// deliveryTimeout is when a reader that takes no data loses its connection,
	// and with it its share of maxReadBytes. A client resumes where it was.
	deliveryTimeout = 10 * time.Second
	// minOffsetTimeout bounds the wait for a read's MinOffset.
	minOffsetTimeout = 3 * time.Second
	// Following readers are woken at most once in wakeupCost for each of them, up
	// to maxWakeupInterval, so that many get fewer and larger messages.
	wakeupCost        = 20 * time.Microsecond
	maxWakeupInterval = replication.TickInterval / 2
)

// readerLimits bounds what readers can cost the node.
type readerLimits struct {
	bytes       *semaphore.Weighted
	reads       *semaphore.Weighted
	streamCount atomic.Int64
}

func newReaderLimits() readerLimits {
	return readerLimits{bytes: semaphore.NewWeighted(maxReadBytes), reads: semaphore.NewWeighted(maxConcurrentReads)}
}

// runViewBroadcasts wakes the readers, off the write path.
func (s *Server) runViewBroadcasts() {
	for wait.Receive(s.lifetime, s.savedChanges) {
		s.viewChanged.wakeAll()
		time.Sleep(min(time.Duration(s.readers.streamCount.Load()-1)*wakeupCost, maxWakeupInterval))
	}
}

// GetBounds returns the first offset and a linearizable saved offset. Only the
// primary can; a refusal is a *wire.Error.
func (s *Server) GetBounds(ctx context.Context) (wire.Bounds, error) {
	var bounds wire.Bounds
	var refusal *wire.Error
	done := make(chan struct{})
	s.updateCore(func(now time.Time) {
		s.core.ConfirmBounds(now, func(result wire.Bounds, failure *wire.Error) {
			bounds, refusal = result, failure
			close(done)
		})
	})
	if !wait.Receive(ctx, done) {
		return wire.Bounds{}, ctx.Err()
	}
	if refusal != nil {
		return wire.Bounds{}, refusal
	}
	return bounds, nil
}

// sendInPieces bounds the ciphertext that a reader holds while it takes no data.
func sendInPieces(conn *transport.Conn, prefix, batches []byte) (err error) {
	for ; err == nil && len(prefix)+len(batches) > 0; prefix = nil {
		piece := batches[:min(len(batches), sendPieceBytes)]
		batches, err = batches[len(piece):], conn.Send(prefix, piece)
	}
	return err
}

// Read streams saved records to deliver, which must not keep the batches and
// should fail rather than block for long. A refusal is a *wire.Error.
func (s *Server) Read(ctx context.Context, request wire.ReadRequest, deliver func(*wire.ReadData) error) error {
	s.readers.streamCount.Add(1)
	defer s.readers.streamCount.Add(-1)
	s.metrics.readerCount.Inc()
	defer s.metrics.readerCount.Dec()
	view, err := s.awaitReadable(ctx, &request)
	if err != nil {
		return err
	}
	cursor, refusal := replication.NewCursor(s.log, &view, request)
	if refusal != nil {
		return refusal
	}
	stream := &readStream{server: s, cursor: cursor, deliver: deliver, reservedBytes: readChunkBytes}
	return stream.run(ctx, view)
}

// awaitReadable returns the view at which a read starts.
func (s *Server) awaitReadable(ctx context.Context, request *wire.ReadRequest) (replication.ReadView, error) {
	if !request.Follow && !request.AllowUnconfirmed && queryCore(s, s.core.GetReadView).IsPrimary {
		if _, err := s.GetBounds(ctx); err != nil {
			return replication.ReadView{}, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, minOffsetTimeout)
	defer cancel()
	for {
		changed := s.viewChanged.subscribe()
		view := queryCore(s, s.core.GetReadView)
		refusal := view.CheckRequest(request)
		if refusal == nil {
			return view, nil
		}
		isEarly := refusal.Code == wire.CodeLagging && request.MinOffset != nil && view.Saved.Offset <= *request.MinOffset
		if !isEarly || !wait.Receive(ctx, changed) {
			return view, refusal
		}
	}
}

// readStream delivers the messages of one read.
type readStream struct {
	server  *Server
	cursor  *replication.Cursor
	deliver func(*wire.ReadData) error
	// reservedBytes is the budget to take for the next message.
	reservedBytes int
	// dueAt is the earliest time for the next message.
	dueAt time.Time
}

func (r *readStream) run(ctx context.Context, view replication.ReadView) error {
	heartbeat := time.NewTicker(wire.ReadHeartbeatInterval)
	defer heartbeat.Stop()
	err := r.sendHeartbeat(&view)
	for err == nil && !r.cursor.IsFinished() {
		changed := r.server.viewChanged.subscribe()
		if view = queryCore(r.server, r.server.core.GetReadView); r.cursor.HasRecords(&view) {
			time.Sleep(time.Until(r.dueAt))
			err = r.sendRecords(ctx, view.IsPrimary)
			continue
		}
		select {
		case <-changed:
		case <-heartbeat.C:
			view = queryCore(r.server, r.server.core.GetReadView)
			err = r.sendHeartbeat(&view)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func (r *readStream) sendHeartbeat(view *replication.ReadView) error {
	data, refusal := r.cursor.MakeHeartbeat(view)
	if refusal != nil {
		return refusal
	}
	return r.deliver(&data)
}

func (r *readStream) sendRecords(ctx context.Context, isPrimary bool) error {
	budget, reservedBytes := r.server.readers.bytes, getBufferCapacity(r.reservedBytes)
	if err := budget.Acquire(ctx, int64(reservedBytes)); err != nil {
		return err
	}
	defer budget.Release(int64(reservedBytes))
	buffer := getBuffer(reservedBytes)
	defer putBuffer(buffer)
	data, requiredBytes, err := r.readLog(ctx, *buffer)
	r.reservedBytes = max(readChunkBytes, requiredBytes, min(len(data.Batches), maxPooledBufferBytes))
	if err != nil || requiredBytes > 0 {
		return err // A large batch is read once there is budget for it.
	}
	r.server.metrics.readBytes.Add(float64(len(data.Batches)))
	if isPrimary {
		r.scheduleNextMessage(len(data.Batches))
	}
	return r.deliver(&data)
}

func (r *readStream) scheduleNextMessage(byteCount int) {
	r.server.updateCore(func(now time.Time) {
		// One tick of credit makes up for sleeps that end late.
		if earliest := now.Add(-replication.TickInterval); r.dueAt.Before(earliest) {
			r.dueAt = earliest
		}
		// A longer silence would make the client reconnect.
		r.dueAt = r.dueAt.Add(min(r.server.core.PaceRead(r.cursor, byteCount), wire.ReadHeartbeatInterval))
	})
}

func (r *readStream) readLog(ctx context.Context, buffer []byte) (data wire.ReadData, requiredBytes int, err error) {
	server := r.server
	if err := server.readers.reads.Acquire(ctx, 1); err != nil {
		return data, 0, err
	}
	defer server.readers.reads.Release(1)
	server.truncation.RLock()
	defer server.truncation.RUnlock()
	view := queryCore(server, server.core.GetReadView)
	data, requiredBytes, refusal := r.cursor.Read(buffer, &view, readChunkBytes)
	if refusal != nil {
		return data, 0, refusal
	}
	return data, requiredBytes, nil
}
