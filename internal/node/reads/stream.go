package reads

import (
	"context"
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const readChunkBytes = 256 << 10

// readStream delivers the messages of one read.
type readStream struct {
	// view is that of the last access to the log.
	view    readview.View
	service *Service
	cursor  *Cursor
	sink    *scheduledSink
	output  readOutput
	disk    diskProgress
	// isNative is set if sink takes frames of the native protocol.
	isNative bool
	// hasStarted is true once a message has been sent.
	hasStarted bool
	// message is the current message. It has batches only during a lease.
	message wire.ReadData
	// chunkBytes is the memory for the next message, if that much log is pending.
	chunkBytes int
}

func (r *readStream) run(ctx context.Context, view readview.View) error {
	heartbeat := time.NewTicker(wire.ReadHeartbeatInterval)
	defer heartbeat.Stop()
	viewChanged := &r.service.viewChanged[r.service.startedCount.Add(1)%wakeupGroupCount]
	err := r.sendHeartbeat(&view)
	for err == nil && !r.cursor.IsFinished() {
		changed := viewChanged.Subscribe()
		if latest := r.service.replica.GetReadView(); r.cursor.HasRecords(latest) {
			err = r.sendRecords(ctx, latest)
			continue
		}
		select {
		case <-changed:
		case <-heartbeat.C:
			view = r.service.getView()
			if err = r.sendHeartbeat(&view); err == nil {
				err = r.service.checkIdleRead(ctx, &r.cursor.request, &view)
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func (r *readStream) sendHeartbeat(view *readview.View) error {
	var refusal *wire.Error
	if r.message, refusal = r.cursor.MakeHeartbeat(view); refusal != nil {
		return refusal
	}
	r.hasStarted = true
	return r.output.finish(r.output.encode(&r.message, readLease{}))
}

// sendRecords sends one message. Whenever its lease is revoked, it waits for the
// reader without one, and then reads the same batches again.
func (r *readStream) sendRecords(ctx context.Context, view *readview.View) error {
	if !r.cursor.IsPositioned() {
		if err := r.seek(ctx); err != nil {
			return err
		}
	}
	pendingBytes := r.cursor.GetPendingBytes(view)
	r.sink.isRecent.Store(r.service.credit.isRecent(view.Saved.Position - ids.Position(pendingBytes)))
	bufferBytes := max(int(min(pendingBytes, int64(r.chunkBytes))), maxUnbudgetedBytes)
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
	if !errors.Is(err, errBufferTooSmall) {
		return r.output.finish(err)
	}
	if r.isNative && r.chunkBytes > maxOrdinaryMessageBytes {
		batchBytes, r.chunkBytes = r.chunkBytes, readChunkBytes
		return r.streamLargeBatch(ctx, batchBytes)
	}
	return nil
}

// seek reads too little to wait for a grant, which a reader of cached log never needs.
func (r *readStream) seek(ctx context.Context) error {
	return r.accessLog(ctx, false, 0, func(view *readview.View) error {
		if refusal := r.cursor.Seek(view); refusal != nil {
			return refusal
		}
		return nil
	})
}

// encodeLeased encodes the message that load puts in a buffer of bufferBytes.
func (r *readStream) encodeLeased(ctx context.Context, bufferBytes int, load func(buffer []byte) error) error {
	lease, err := r.service.limits.acquireLease(ctx, bufferBytes)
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

// errBufferTooSmall reports that chunkBytes was raised for a large batch.
var errBufferTooSmall = errors.New("the next batch exceeds the buffer")

func (r *readStream) readMessage(ctx context.Context, buffer []byte) error {
	var requiredBytes int
	bandwidth, isCached := r.service.limits.bandwidth, r.cursor.IsCached()
	if r.cursor.Throttle = nil; !isCached && !r.sink.isRecent.Load() && bandwidth.Disk.IsContended() {
		r.cursor.Throttle = watchedThrottle{bandwidth.NewReadThrottle(ctx, traffic.ClassRead), &r.disk}
	}
	err := r.accessLog(ctx, isCached || r.cursor.Throttle != nil, r.chunkBytes, func(view *readview.View) error {
		var refusal *wire.Error
		if r.message, requiredBytes, refusal = r.cursor.Read(buffer, view, min(readChunkBytes, cap(buffer))); refusal != nil {
			return refusal
		}
		return nil
	})
	if err != nil {
		return err
	}
	r.chunkBytes = max(readChunkBytes, requiredBytes, min(len(r.message.Batches), maxOrdinaryMessageBytes))
	if requiredBytes > 0 {
		return errBufferTooSmall
	}
	r.service.metrics.Bytes.Add(float64(len(r.message.Batches)))
	return nil
}

func (r *readStream) rereadMessage(ctx context.Context, buffer []byte) error {
	r.message.Batches = buffer
	return r.accessLog(ctx, false, len(buffer), func(*readview.View) error { return r.cursor.Reread(buffer) })
}

// accessLog calls read, and fails if the log lost saved records before it returned.
func (r *readStream) accessLog(ctx context.Context, needsNoGrant bool, byteCount int, read func(*readview.View) error) error {
	if !needsNoGrant {
		if disk := r.service.limits.bandwidth.Disk; r.sink.isRecent.Load() {
			disk.Charge(byteCount)
		} else if err := disk.Acquire(ctx, traffic.ClassRead, byteCount); err != nil {
			return err
		}
	}
	err := r.disk.runOperation(ctx, !needsNoGrant, func() error {
		r.view = r.service.getView()
		return read(&r.view)
	})
	if refusal := r.cursor.CheckUnchanged(r.service.replica.GetReadView()); refusal != nil {
		return refusal
	}
	return err
}
