package transport

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// maxControlBytes bounds a frame, and a Control message from a data node.
	maxControlBytes = wire.MaxFrameBytes
	// maxWitnessControlBytes bounds a message from a witness. It is far above the largest snapshot that the bounds of the histories allow.
	maxWitnessControlBytes = 1 << 30
	// inboundTimeout closes a connection whose dialer has stopped sending keepalives.
	inboundTimeout = time.Minute
)

// MeshHandlers receive a Mesh's events. They are called concurrently, on its goroutines. One
// that blocks delays only its own connection, and must return for Close to return.
type MeshHandlers struct {
	Receive func(wire.Peer, *wire.Control)
	// Refused, if set, reports each dial that failed with ECONNREFUSED, and a time before it began.
	Refused func(endpoint wire.Endpoint, dialedAt time.Time)
	// Rejected, if set, reports each connection that ended with a *wire.Error after the peer was authenticated.
	Rejected func(by wire.Peer, refusal *wire.Error)
	// Logger is slog.Default() if nil.
	Logger *slog.Logger
}

// Mesh carries Control messages, at most once each. It sends on connections that it dials, one
// for each endpoint, and receives on those that its peers dial.
type Mesh struct {
	dialer   *Dialer
	handlers MeshHandlers
	ctx      context.Context
	cancel   context.CancelFunc

	mutex      sync.Mutex
	links      map[wire.Endpoint]*link
	goroutines sync.WaitGroup
}

// NewMesh returns a Mesh without connections.
func NewMesh(dialer *Dialer, handlers MeshHandlers) *Mesh {
	handlers.Logger = cmp.Or(handlers.Logger, slog.Default())
	ctx, cancel := context.WithCancel(context.Background())
	return &Mesh{dialer: dialer, handlers: handlers, ctx: ctx, cancel: cancel, links: map[wire.Endpoint]*link{}}
}

// Send queues message, which it does not retain. It never blocks or calls a handler. The
// message is dropped if the queue is full or the endpoint cannot be reached. One above
// maxWholeBytes lets later ones pass it, and is dropped while another is in transit.
// Probes and their replies have a queue of their own, which is served first.
func (m *Mesh) Send(endpoint wire.Endpoint, message *wire.Control) {
	frame := message.AppendFrame(nil)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.ctx.Err() != nil {
		return
	}
	outbound := m.links[endpoint]
	if outbound == nil {
		outbound = newLink(m, endpoint)
		m.links[endpoint] = outbound
		m.goroutines.Go(func() { outbound.run(m.ctx) })
	}
	outbound.enqueueFrame(frame, message.Probe != nil || message.ProbeReply != nil)
}

// ServeConn is the handler of wire.ServiceControl.
func (m *Mesh) ServeConn(_ context.Context, conn *Conn) {
	defer context.AfterFunc(m.ctx, func() { _ = conn.Close() })()
	peer := wire.Peer{
		Endpoint:  wire.Endpoint{Name: conn.Peer.Name, Address: conn.Hello.Address},
		IsWitness: conn.Peer.Role == pki.RoleWitness, Certificate: conn.Peer.Serial, IssuedAt: conn.Peer.IssuedAt,
	}
	if peer.IsWitness {
		defer closeFirstOnExit(conn.tlsConn.NetConn().(*socket).Conn)()
	}
	m.wakeLink(peer.Endpoint)
	var parts []byte
	for {
		err := m.receiveFrame(conn, peer, &parts)
		if refusal, found := errors.AsType[*wire.Error](err); found {
			m.handlers.Logger.Warn("invalid control message", "peer", peer.Name, "error", err)
			conn.Refuse(refusal)
		}
		if err != nil {
			return
		}
	}
}

// receiveFrame collects the parts of a large message in parts.
func (m *Mesh) receiveFrame(conn *Conn, peer wire.Peer, parts *[]byte) error {
	_ = conn.SetDeadline(time.Now().Add(inboundTimeout))
	frameType, body, err := conn.Frames.ReadFrame(maxControlBytes)
	maxMessageBytes := maxControlBytes
	if peer.IsWitness {
		maxMessageBytes = maxWitnessControlBytes
	}
	switch {
	case err != nil:
		return err
	case frameType == wire.TypeKeepalive:
		return wire.WriteMessage(conn, wire.Signal(wire.TypeKeepalive))
	case frameType == wire.TypeControlPart && len(*parts)+len(body) > maxMessageBytes:
		return wire.NewError(wire.CodeMalformed, "the parts of a control message exceed the limit of %d bytes", maxMessageBytes)
	case frameType == wire.TypeControlPart && len(body) > 0:
		*parts = append(*parts, body...)
		return nil
	case frameType == wire.TypeControlPart:
		body, *parts = *parts, nil
	case frameType != wire.TypeControl:
		return wire.NewError(wire.CodeMalformed, "unexpected frame type %d on a control connection", frameType)
	}
	message, err := wire.ParseJSON[wire.Control](body)
	if err == nil {
		m.handlers.Receive(peer, message)
	}
	return err
}

// wakeLink ends the backoff of the link to a peer that has just shown that it is running.
func (m *Mesh) wakeLink(endpoint wire.Endpoint) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if outbound := m.links[endpoint]; outbound != nil {
		wait.Notify(outbound.wake)
	}
}

// expireLink forgets a disconnected link that nobody has used lately, such as one to a removed
// member, and reports whether it did.
func (m *Mesh) expireLink(outbound *link) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(outbound.lastSend) < linkExpiry {
		return false
	}
	delete(m.links, outbound.endpoint)
	return true
}

// Close closes every connection, and waits for the goroutines that the Mesh started.
func (m *Mesh) Close() {
	m.mutex.Lock()
	m.cancel()
	m.mutex.Unlock()
	m.goroutines.Wait()
}
