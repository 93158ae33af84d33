package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/epochlog/epochlog/internal/backoff"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	maxQueuedFrames = 256
	// maxQueuedAge drops messages that waited out a partition; their senders have moved on.
	maxQueuedAge = 5 * time.Second
	linkExpiry   = 30 * time.Second

	// A message above maxWholeBytes goes in parts, each followed by a keepalive. Its timeout
	// then counts progress, and other messages wait behind at most maxOwedParts of them.
	maxWholeBytes = 256 << 10
	partBytes     = 16 << 10
	maxOwedParts  = 16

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

// The first redials follow within milliseconds, because repeated ECONNREFUSED is how the
// witnesses learn that a primary was killed.
var redialBackoff = backoff.Policy{Min: time.Millisecond, Max: 200 * time.Millisecond}

// link keeps one outbound control connection open.
type link struct {
	mesh     *Mesh
	endpoint wire.Endpoint
	queue    chan queuedFrame
	// urgent holds the probes and their replies. They pass the others, and no other displaces one.
	urgent chan queuedFrame
	// large holds the next message that is sent in parts.
	large chan queuedFrame
	wake  chan struct{}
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
	return &link{
		mesh: mesh, endpoint: endpoint,
		queue: make(chan queuedFrame, maxQueuedFrames), urgent: make(chan queuedFrame, maxQueuedFrames),
		large: make(chan queuedFrame, 1), wake: make(chan struct{}, 1),
	}
}

// enqueueFrame makes room by dropping the oldest frame. The caller holds the mesh's mutex, so
// no other sender can take that room.
func (l *link) enqueueFrame(frame []byte, isUrgent bool) {
	l.lastSend = time.Now()
	queue := l.queue
	if len(frame) > maxWholeBytes {
		queue = l.large
	} else if isUrgent {
		queue = l.urgent
	}
	if len(queue) == cap(queue) {
		dropFrame(queue)
	}
	queue <- queuedFrame{frame: frame, queuedAt: l.lastSend}
}

func dropFrame(queue chan queuedFrame) {
	select {
	case <-queue:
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
			l.mesh.goroutines.Go(func() { l.probeListener(ctx) })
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
		delay = redialBackoff.GetNextDelay(delay)
	}
}

// probeListener makes the second dial after a lost connection without waiting for the result of
// the first. A remote witness then has its two refusals after one round trip instead of two.
func (l *link) probeListener(ctx context.Context) {
	if l.mesh.handlers.Refused == nil || wait.Sleep(ctx, redialBackoff.Min) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, hedgeInterval)
	defer cancel()
	dialedAt := time.Now()
	if connection, err := l.mesh.dialer.dialTCP(ctx, l.endpoint.Address); err == nil {
		_ = connection.Close()
	} else {
		l.reportRefusal(err, dialedAt)
	}
}

func (l *link) reportRefusal(err error, dialedAt time.Time) {
	if errors.Is(err, syscall.ECONNREFUSED) && l.mesh.handlers.Refused != nil {
		l.mesh.handlers.Refused(l.endpoint, dialedAt)
	}
}

// runConnection dials, and sends until the connection fails. It reports whether the peer
// answered a keepalive.
func (l *link) runConnection(ctx context.Context) (wasAnswered bool, err error) {
	staleCount, staleUrgentCount, dialedAt := len(l.queue), len(l.urgent), time.Now()
	conn, handshakeDuration, err := l.dialEndpoint(ctx)
	if err != nil {
		for range staleCount {
			dropFrame(l.queue)
		}
		for range staleUrgentCount {
			dropFrame(l.urgent)
		}
		l.reportRefusal(err, dialedAt)
		return false, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	replies := &replyMonitor{conn: conn, timeout: minSilenceTimeout + 3*handshakeDuration, answered: make(chan struct{}, 1)}
	l.mesh.goroutines.Go(func() { l.writeFrames(ctx, conn, replies) })
	// A failed write needs no handling of its own: it also stops the replies to keepalives.
	for ; ; wasAnswered = true {
		if _, _, err := conn.Frames.ReadFrame(maxHelloBytes); err != nil {
			if refusal, found := errors.AsType[*wire.Error](err); found && l.mesh.handlers.Rejected != nil {
				l.mesh.handlers.Rejected(wire.Peer{Endpoint: l.endpoint, IsWitness: conn.Peer.Role == pki.RoleWitness}, refusal)
			}
			return wasAnswered, err
		}
		replies.adjustOwedCount(-1)
		wait.Notify(replies.answered)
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
	conn     *Conn
	timeout  time.Duration
	answered chan struct{}

	mutex     sync.Mutex
	owedCount int
}

func (m *replyMonitor) getOwedCount() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.owedCount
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
	// unsent is the rest of the body of the message that is being sent in parts.
	var frame, unsent []byte
	var keepaliveAt time.Time
	// needsKeepalive is true if a message was written after the last keepalive.
	for needsKeepalive := false; ; {
		if !needsKeepalive {
			replies.adjustOwedCount(1) // Before the write, which may block.
		}
		sinceKeepalive := time.Since(keepaliveAt)
		if needsKeepalive = sinceKeepalive < keepaliveInterval && len(frame) < partBytes; needsKeepalive {
			timer.Reset(2*keepaliveInterval - sinceKeepalive)
		} else {
			frame, keepaliveAt = wire.Signal(wire.TypeKeepalive).AppendFrame(frame), time.Now()
			timer.Reset(idleKeepaliveInterval)
		}
		if _, err := conn.Write(frame); err != nil {
			return
		}
		var isOpen bool
		if frame, isOpen = l.waitForFrame(ctx, timer, replies, &unsent); !isOpen {
			return
		}
	}
}

// waitForFrame returns the next frame to write, which is nil if only a keepalive is due.
func (l *link) waitForFrame(ctx context.Context, timer *time.Timer, replies *replyMonitor, unsent *[]byte) (frame []byte, isOpen bool) {
	for {
		queue, large, answered := l.queue, l.large, replies.answered
		if len(l.urgent) > 0 {
			queue = l.urgent
		}
		if *unsent == nil {
			answered = nil
		} else if large = nil; len(queue) == 0 && replies.getOwedCount() < maxOwedParts {
			return l.takePart(unsent), true
		}
		select {
		case queued := <-queue:
			if time.Since(queued.queuedAt) < maxQueuedAge {
				return queued.frame, true
			}
		case queued := <-l.urgent:
			if time.Since(queued.queuedAt) < maxQueuedAge {
				return queued.frame, true
			}
		case queued := <-large:
			if time.Since(queued.queuedAt) < maxQueuedAge {
				*unsent = queued.frame[wire.FrameHeaderSize:]
			}
		case <-answered:
		case <-timer.C:
			return nil, true
		case <-ctx.Done():
			return nil, false
		}
	}
}

func (l *link) takePart(unsent *[]byte) []byte {
	part := (*unsent)[:min(len(*unsent), partBytes)]
	if *unsent = (*unsent)[len(part):]; len(part) == 0 {
		*unsent = nil
		dropFrame(l.large) // It repeats the message that has just been sent, or its sender will repeat it.
	}
	return wire.ControlPart(part).AppendFrame(nil)
}
