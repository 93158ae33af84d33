package node

import (
	"context"
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	readChunkBytes = 256 << 10
	// minOffsetTimeout bounds the wait for a read's MinOffset.
	minOffsetTimeout = 3 * time.Second
)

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

// Read streams saved records to sink. A refusal is a *wire.Error, and follows
// whole messages.
func (s *Server) Read(ctx context.Context, request wire.ReadRequest, sink wire.ReadSink) error {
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
	stream := &readStream{server: s, cursor: cursor, output: readOutput{sink: sink}, chunkBytes: readChunkBytes}
	return stream.run(ctx, view)
}

// awaitReadable returns the view at which a read starts.
func (s *Server) awaitReadable(ctx context.Context, request *wire.ReadRequest) (replication.ReadView, error) {
	if !request.Follow && !request.AllowUnconfirmed && s.getView(0).IsPrimary {
		if _, err := s.GetBounds(ctx); err != nil {
			return replication.ReadView{}, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, minOffsetTimeout)
	defer cancel()
	for maxAge := time.Duration(0); ; maxAge = maxViewAge {
		changed := s.viewChanged.subscribe()
		view := s.getView(maxAge)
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
	server *Server
	cursor *replication.Cursor
	output readOutput
	// message is the current message. It has batches only during a lease.
	message wire.ReadData
	// chunkBytes is the memory for the next message, if that much log is pending.
	chunkBytes int
	pace       replication.ReadPace
	// dueAt is the earliest time for the next message.
	dueAt time.Time
}

func (r *readStream) run(ctx context.Context, view replication.ReadView) error {
	heartbeat := time.NewTicker(wire.ReadHeartbeatInterval)
	defer heartbeat.Stop()
	err := r.sendHeartbeat(&view)
	for err == nil && !r.cursor.IsFinished() {
		changed := r.server.viewChanged.subscribe()
		if view = r.server.getView(maxViewAge); r.cursor.HasRecords(&view) {
			delay := time.Until(r.dueAt)
			r.cursor.IsPaced = delay > 0
			time.Sleep(delay)
			err = r.sendRecords(ctx, &view)
			continue
		}
		select {
		case <-changed:
		case <-heartbeat.C:
			view = r.server.getView(maxViewAge)
			err = r.sendHeartbeat(&view)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func (r *readStream) sendHeartbeat(view *replication.ReadView) error {
	var refusal *wire.Error
	if r.message, refusal = r.cursor.MakeHeartbeat(view); refusal != nil {
		return refusal
	}
	return r.output.finish(r.output.encode(&r.message, readLease{}))
}

// sendRecords sends one message. Whenever its lease is revoked, it waits for the
// reader without one, and then reads the same batches again.
func (r *readStream) sendRecords(ctx context.Context, view *replication.ReadView) error {
	bufferBytes := max(int(min(r.cursor.GetPendingBytes(view), int64(r.chunkBytes))), maxUnbudgetedBytes)
	var batchBytes int
	err := r.encodeLeased(ctx, bufferBytes, func(buffer []byte) (err error) {
		err = r.readMessage(ctx, buffer)
		batchBytes = len(r.message.Batches)
		return err
	})
	for errors.Is(err, errLeaseRevoked) {
		if err = r.output.awaitSend(); err == nil {
			err = r.encodeLeased(ctx, batchBytes, func(buffer []byte) error { return r.rereadMessage(ctx, buffer) })
		}
	}
	if errors.Is(err, errBufferTooSmall) {
		return nil
	}
	return r.output.finish(err)
}

// encodeLeased encodes the message that load puts in a buffer of bufferBytes.
func (r *readStream) encodeLeased(ctx context.Context, bufferBytes int, load func(buffer []byte) error) error {
	lease, err := r.server.readers.acquireLease(ctx, bufferBytes)
	if err != nil {
		return err
	}
	defer func() {
		r.message.Batches = nil
		lease.release()
	}()
	if err := load(*lease.buffer); err != nil {
		return err
	}
	return r.output.encode(&r.message, lease)
}

var (
	// errBufferTooSmall reports that chunkBytes was raised for a large batch.
	errBufferTooSmall = errors.New("the next batch exceeds the buffer")
	errOutsideTail    = errors.New("the published tail lacks the next batch")
)

// readMessage takes the next message from the published tail if it can, which
// needs no lock of the write path.
func (r *readStream) readMessage(ctx context.Context, buffer []byte) error {
	maxBytes := min(readChunkBytes, cap(buffer))
	requiredBytes, err := r.readTail(buffer, maxBytes)
	if errors.Is(err, errOutsideTail) {
		err = r.server.accessLog(ctx, func(view *replication.ReadView) (err error) {
			requiredBytes, err = r.readLog(buffer, view, maxBytes)
			return err
		})
	}
	if err != nil {
		return err
	}
	r.chunkBytes = max(readChunkBytes, requiredBytes, min(len(r.message.Batches), maxOrdinaryMessageBytes))
	if requiredBytes > 0 {
		return errBufferTooSmall
	}
	r.server.metrics.readBytes.Add(float64(len(r.message.Batches)))
	return nil
}

func (r *readStream) readTail(buffer []byte, maxBytes int) (requiredBytes int, err error) {
	views := &r.server.views
	views.mutex.RLock()
	defer views.mutex.RUnlock()
	if !views.tail.Covers(r.cursor) {
		return 0, errOutsideTail
	}
	view := views.latest.AgeTo(time.Now())
	var refusal *wire.Error
	if r.message, requiredBytes, refusal = r.cursor.ReadTail(buffer, &view, &views.tail, maxBytes); refusal != nil {
		return 0, refusal
	}
	return requiredBytes, nil
}

func (r *readStream) readLog(buffer []byte, view *replication.ReadView, maxBytes int) (requiredBytes int, err error) {
	var refusal *wire.Error
	if r.message, requiredBytes, refusal = r.cursor.Read(buffer, view, r.pace.LimitMessage(maxBytes)); refusal != nil {
		return 0, refusal
	}
	r.server.updateCore(func(now time.Time) {
		r.server.core.PaceRead(now, r.cursor, &r.pace)
		r.dueAt = r.pace.ScheduleNext(now, r.dueAt, len(r.message.Batches))
	})
	return requiredBytes, nil
}

func (r *readStream) rereadMessage(ctx context.Context, buffer []byte) error {
	r.message.Batches = buffer
	return r.server.accessLog(ctx, func(view *replication.ReadView) error { return r.cursor.Reread(buffer, view) })
}

// accessLog calls read with a view that stays true of the log until it returns.
func (s *Server) accessLog(ctx context.Context, read func(*replication.ReadView) error) error {
	if err := s.readers.reads.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.readers.reads.Release(1)
	s.truncation.RLock()
	defer s.truncation.RUnlock()
	return read(new(s.publishView(time.Now())))
}
