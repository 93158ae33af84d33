package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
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
	// hedgeInterval starts another TCP dial beside one that hangs. A short timeout would never
	// connect over a slow link, and a long one would outlast a partition. Handshakes are not
	// hedged: one that is slow for lack of CPU would only get slower.
	hedgeInterval = time.Second

	// A keepalive follows every message within twice keepaliveInterval, mostly in the same write
	// as one. A connection that has nothing to retransmit needs one only to stay open.
	keepaliveInterval     = 500 * time.Millisecond
	idleKeepaliveInterval = inboundTimeout / 4
	// minSilenceTimeout, plus three times the handshake's duration, is how long keepalives may go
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
	connection net.Conn
	err        error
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
		if _, isRefusal := errors.AsType[*wire.Error](err); (isRefusal || IsAlert(err)) && err.Error() != lastFailure {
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
	conn, handshakeDuration, err := l.dialEndpoint(ctx)
	if err != nil {
		for range staleCount {
			l.dropFrame()
		}
		if errors.Is(err, syscall.ECONNREFUSED) && l.mesh.handlers.Refused != nil {
			l.mesh.handlers.Refused(l.endpoint)
		}
		return false, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	replies := &replyMonitor{conn: conn, timeout: minSilenceTimeout + 3*handshakeDuration}
	l.mesh.goroutines.Go(func() { l.writeFrames(ctx, conn, replies) })
	// A failed write needs no handling of its own: it also stops the replies to keepalives.
	for ; ; wasAnswered = true {
		if _, _, err := conn.Frames.ReadFrame(maxHelloBytes); err != nil {
			return wasAnswered, err
		}
		replies.adjustOwedCount(-1)
	}
}

func (l *link) dialEndpoint(ctx context.Context) (conn *Conn, handshakeDuration time.Duration, err error) {
	plain, err := l.connectHedged(ctx)
	if err != nil {
		return nil, 0, err
	}
	start := time.Now()
	conn, err = l.mesh.dialer.openService(ctx, plain, l.endpoint, wire.ServiceControl)
	return conn, time.Since(start), err
}

// connectHedged returns the result of whichever TCP dial finishes first.
func (l *link) connectHedged(ctx context.Context) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan dialResult)
	for {
		l.mesh.goroutines.Go(func() {
			connection, err := l.mesh.dialer.dialTCP(ctx, l.endpoint.Address)
			select {
			case results <- dialResult{connection: connection, err: err}:
			case <-ctx.Done():
				if err == nil {
					_ = connection.Close()
				}
			}
		})
		select {
		case result := <-results:
			return result.connection, result.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(hedgeInterval):
		case <-l.wake:
		}
	}
}

// replyMonitor keeps a read deadline on a connection while keepalives are unanswered.
type replyMonitor struct {
	conn    *Conn
	timeout time.Duration

	mutex     sync.Mutex
	owedCount int
}

func (m *replyMonitor) adjustOwedCount(change int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch m.owedCount += change; {
	case m.owedCount == 0:
		_ = m.conn.SetReadDeadline(time.Time{})
	case m.owedCount == 1 || change < 0:
		_ = m.conn.SetReadDeadline(time.Now().Add(m.timeout))
	}
}

func (l *link) writeFrames(ctx context.Context, conn *Conn, replies *replyMonitor) {
	timer := time.NewTimer(idleKeepaliveInterval)
	defer timer.Stop()
	var frame []byte
	var keepaliveAt time.Time
	// needsKeepalive is true if a message was written after the last keepalive.
	for needsKeepalive := false; ; {
		if !needsKeepalive {
			replies.adjustOwedCount(1) // Before the write, which may block.
		}
		sinceKeepalive := time.Since(keepaliveAt)
		if needsKeepalive = sinceKeepalive < keepaliveInterval; needsKeepalive {
			timer.Reset(2*keepaliveInterval - sinceKeepalive)
		} else {
			frame, keepaliveAt = wire.Signal(wire.TypeKeepalive).AppendFrame(frame), time.Now()
			timer.Reset(idleKeepaliveInterval)
		}
		if _, err := conn.Write(frame); err != nil {
			return
		}
		frame = nil
		select {
		case queued := <-l.queue:
			if time.Since(queued.queuedAt) < maxQueuedAge {
				frame = queued.frame
			}
		case <-timer.C:
		case <-ctx.Done():
			return
		}
	}
}
