package transport

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/epochlog/epochlog/internal/wire"
)

const (
	maxQueuedFrames = 256
	// maxQueuedAge drops messages that waited out a partition; their senders have moved on.
	maxQueuedAge = 5 * time.Second
	linkExpiry   = 30 * time.Second

	// The first redials follow within milliseconds, because repeated ECONNREFUSED is how the
	// witnesses learn that a primary was killed.
	minRedialDelay = time.Millisecond
	maxRedialDelay = 200 * time.Millisecond
	// hedgeInterval starts another dial beside one that hangs. A short timeout would never
	// connect over a slow link, and a long one would outlast a partition.
	hedgeInterval = time.Second

	keepaliveInterval = 500 * time.Millisecond
	// minSilenceTimeout, plus twice the duration of the dial, is how long keepalives may go
	// unanswered. TCP would retransmit with a growing backoff long after a partition healed.
	minSilenceTimeout = 2 * time.Second
)

// link keeps one outbound control connection open.
type link struct {
	mesh     *Mesh
	endpoint wire.Endpoint
	queue    chan queuedFrame
	wake     chan struct{}
	// lastSend is guarded by the mesh's mutex.
	lastSend time.Time
}

type queuedFrame struct {
	frame    []byte
	queuedAt time.Time
}

type dialResult struct {
	conn     *Conn
	duration time.Duration
	err      error
}

func newLink(mesh *Mesh, endpoint wire.Endpoint) *link {
	return &link{mesh: mesh, endpoint: endpoint, queue: make(chan queuedFrame, maxQueuedFrames), wake: make(chan struct{}, 1)}
}

// enqueueFrame makes room by dropping the oldest frame. The caller holds the mesh's mutex, so
// no other sender can take that room.
func (l *link) enqueueFrame(frame []byte) {
	l.lastSend = time.Now()
	if len(l.queue) == cap(l.queue) {
		l.dropFrame()
	}
	l.queue <- queuedFrame{frame: frame, queuedAt: l.lastSend}
}

func (l *link) dropFrame() {
	select {
	case <-l.queue:
	default:
	}
}

func (l *link) run(ctx context.Context) {
	var delay time.Duration
	var lastFailure string
	for ctx.Err() == nil {
		wasAnswered, err := l.runConnection(ctx)
		if wasAnswered {
			delay, lastFailure = 0, ""
		}
		if _, isRefusal := errors.AsType[*wire.Error](err); (isRefusal || isAlert(err)) && err.Error() != lastFailure {
			lastFailure = err.Error()
			l.mesh.handlers.Logger.Warn("cannot open a control connection", "peer", l.endpoint.Name, "error", err)
		}
		if l.mesh.expireLink(l) {
			return
		}
		select {
		case <-time.After(delay):
		case <-l.wake:
		case <-ctx.Done():
		}
		delay = min(max(2*delay, minRedialDelay), maxRedialDelay)
	}
}

// runConnection dials, and sends until the connection fails. It reports whether the peer
// answered a keepalive.
func (l *link) runConnection(ctx context.Context) (wasAnswered bool, err error) {
	staleCount := len(l.queue)
	dialed := l.dialHedged(ctx)
	if dialed.err != nil {
		for range staleCount {
			l.dropFrame()
		}
		if errors.Is(dialed.err, syscall.ECONNREFUSED) && l.mesh.handlers.Refused != nil {
			l.mesh.handlers.Refused(l.endpoint)
		}
		return false, dialed.err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = dialed.conn.Close() })
	l.mesh.goroutines.Go(func() { l.writeFrames(ctx, dialed.conn) })
	// A failed write needs no handling of its own: it also stops the replies to keepalives.
	for ; ; wasAnswered = true {
		_ = dialed.conn.SetReadDeadline(time.Now().Add(minSilenceTimeout + 2*dialed.duration))
		if _, _, err := dialed.conn.Frames.ReadFrame(maxHelloBytes); err != nil {
			return wasAnswered, err
		}
	}
}

// dialHedged returns the result of whichever dial finishes first.
func (l *link) dialHedged(ctx context.Context) dialResult {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan dialResult)
	for {
		l.mesh.goroutines.Go(func() {
			start := time.Now()
			conn, err := l.mesh.dialer.Dial(ctx, l.endpoint, wire.ServiceControl)
			select {
			case results <- dialResult{conn: conn, duration: time.Since(start), err: err}:
			case <-ctx.Done():
				if err == nil {
					_ = conn.Close()
				}
			}
		})
		select {
		case result := <-results:
			return result
		case <-ctx.Done():
			return dialResult{err: ctx.Err()}
		case <-time.After(hedgeInterval):
		case <-l.wake:
		}
	}
}

func (l *link) writeFrames(ctx context.Context, conn *Conn) {
	ticker := time.NewTicker(keepaliveInterval)
	defer ticker.Stop()
	keepalive := wire.Signal(wire.TypeKeepalive).AppendFrame(nil)
	for _, err := conn.Write(keepalive); err == nil; {
		select {
		case queued := <-l.queue:
			if time.Since(queued.queuedAt) < maxQueuedAge {
				_, err = conn.Write(queued.frame)
			}
		case <-ticker.C:
			_, err = conn.Write(keepalive)
		case <-ctx.Done():
			return
		}
	}
}
