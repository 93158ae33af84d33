package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const acceptRetryInterval = 20 * time.Millisecond

// Server authenticates connections and passes them to handlers.
type Server struct {
	Credentials *pki.Credentials
	Cluster     ids.ClusterID
	Logger      *slog.Logger
	// MaxConnections limits client connections, native and HTTP together. Nodes and witnesses
	// are not counted. Zero means DefaultMaxConnections.
	MaxConnections int
	// Services holds a handler for each service offered. Its context ends when the Conn is
	// closed, and the Conn is closed when it returns.
	Services map[wire.Service]func(context.Context, *Conn)
	// HTTP, if set, serves HTTP. It must check the role that pki.IdentifyPeer returns.
	HTTP http.Handler
	// Refused, if set, learns of each authenticated peer whose connection is refused.
	Refused func(peer *pki.Identity, refusal error)
	// GetConfiguration, if set, returns a configuration that has the revocations of Credentials, or nil.
	GetConfiguration func() *topology.View
}

// SetRevocations refuses the given certificates from now on and closes their connections,
// including those that a Dialer with the same Credentials opened.
func (s *Server) SetRevocations(revocations []topology.Revocation) {
	s.Credentials.SetRevocations(revocations)
}

// acceptor is the state of one call to Serve.
type acceptor struct {
	*Server
	logger       *slog.Logger
	logLimiter   rate.Sometimes
	tlsConfig    *tls.Config
	table        connectionTable
	http         *httpServer
	runQueue     *runQueueLimiter
	goroutines   sync.WaitGroup
	peerVersions peerVersions
}

// Serve accepts connections until ctx ends, and then returns nil. Before it returns, it closes
// the listener and every connection, and waits for the handlers.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A second Close would return while the first still holds the port.
	closeListener := sync.OnceFunc(func() { _ = listener.Close() })
	context.AfterFunc(ctx, closeListener)
	a, err := s.newAcceptor()
	if err != nil {
		return err
	}
	ctx = context.WithValue(ctx, peerVersionsKey{}, &a.peerVersions)
	a.http = startHTTPServer(s.HTTP, listener.Addr(), a.logger)
	releaseListener := closeFirstOnExit(listener)
	err = a.acceptConnections(ctx, listener)
	releaseListener()
	cancel()
	closeListener()
	a.table.closeSockets()
	a.goroutines.Wait()
	a.http.stop()
	return err
}

func (s *Server) newAcceptor() (*acceptor, error) {
	maxClients, err := computeConnectionLimit(s.MaxConnections)
	if err != nil {
		return nil, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	a := &acceptor{
		Server: s, logger: cmp.Or(s.Logger, slog.Default()), logLimiter: rate.Sometimes{First: 20, Interval: time.Second},
		runQueue:  newRunQueueLimiter(),
		tlsConfig: s.Credentials.NewServerTLS(), table: connectionTable{maxClients: maxClients, reserveDivisor: computeReserveDivisor(), entries: map[*socket]tableEntry{}},
	}
	if maxClients < cmp.Or(s.MaxConnections, DefaultMaxConnections) {
		a.logger.Info("the open file limit (ulimit -n) lowers max_connections", "max_connections", maxClients)
	}
	limiter := newHandshakeLimiter(a.runQueue)
	a.tlsConfig.NextProtos = []string{nativeProtocol, httpProtocol}
	a.tlsConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (unchanged *tls.Config, err error) {
		if !slices.Contains(hello.SupportedProtos, clusterHint) {
			err = hello.Conn.(*socket).startLimiting(limiter)
		}
		return nil, err
	}
	return a, nil
}

func (a *acceptor) acceptConnections(ctx context.Context, listener net.Listener) error {
	for {
		connection, err := listener.Accept()
		switch {
		case err == nil:
			a.startConnection(ctx, connection)
		case ctx.Err() != nil:
			return nil //nolint:nilerr // Serve closed the listener, to stop.
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			a.logLimiter.Do(func() { a.logger.Warn("cannot accept a connection", "error", err) })
			time.Sleep(acceptRetryInterval)
		}
	}
}

func (a *acceptor) startConnection(ctx context.Context, connection net.Conn) {
	accepted, err := newSocket(connection)
	if err != nil {
		a.logger.Error("cannot use an accepted connection", "error", err)
		return
	}
	ctx, cancel := context.WithCancel(context.WithValue(ctx, socketKey{}, accepted))
	accepted.ctx = ctx
	accepted.onClose = func() {
		cancel()
		a.table.removeSocket(accepted)
		a.Credentials.UntrackPeer(accepted)
	}
	a.table.addSocket(accepted)
	a.goroutines.Go(func() {
		if err := a.establishConnection(ctx, accepted); err != nil {
			_ = accepted.Close()
			a.Credentials.UntrackPeer(accepted) // An earlier Close may have preceded TrackPeer.
			a.logRefusal(accepted, err)
		}
	})
}

// establishConnection authenticates a socket and hands it to a handler.
func (a *acceptor) establishConnection(ctx context.Context, accepted *socket) error {
	_ = accepted.SetDeadline(time.Now().Add(handshakeTimeout))
	connection := tls.Server(accepted, a.tlsConfig)
	err := connection.HandshakeContext(context.WithoutCancel(ctx)) // The deadline and Close end it.
	accepted.stopLimiting()
	if err != nil {
		answerFailedHandshake(connection, err)
		return err
	}
	state := connection.ConnectionState()
	peer, err := pki.IdentifyPeer(&state)
	if err != nil {
		return err
	}
	a.Credentials.RecordClient(peer, &state, accepted.RemoteAddr())
	if state.NegotiatedProtocol == nativeProtocol {
		return a.establishNative(ctx, accepted, &Conn{tlsConn: connection, Peer: peer, Frames: wire.NewReader(connection)})
	}
	return a.establishHTTP(accepted, connection, peer)
}

func (a *acceptor) establishNative(ctx context.Context, accepted *socket, conn *Conn) error {
	err := a.readHello(conn)
	if err == nil {
		err = a.admitPeer(accepted, &conn.Peer, classClient)
	}
	if refusal, found := errors.AsType[*wire.Error](err); found {
		conn.Refuse(refusal)
	}
	if err != nil {
		return a.reportRefusal(&conn.Peer, err)
	}
	// A new goroutine, because the handshake grew the stack of this one, and a connection
	// would keep that memory.
	a.goroutines.Go(func() {
		defer conn.Close()
		a.Services[conn.Hello.Service](ctx, conn)
	})
	return nil
}

// reportRefusal returns err with the name of peer.
func (a *acceptor) reportRefusal(peer *pki.Identity, err error) error {
	if a.Refused != nil {
		a.Refused(peer, err)
	}
	return fmt.Errorf("%s %s: %w", peer.Role, peer.Name, err)
}

func (a *acceptor) establishHTTP(accepted *socket, connection *tls.Conn, peer pki.Identity) error {
	class := classClient
	if peer.Role == pki.RoleAdmin {
		class = classAdmin
	}
	err := a.admitPeer(accepted, &peer, class)
	if refusal, found := errors.AsType[*wire.Error](err); found {
		refuseHTTP(connection, refusal)
	}
	if err != nil {
		return a.reportRefusal(&peer, err)
	}
	if peer.Role.Permits(pki.RoleReader) { // Members and monitors make few requests, which report health.
		accepted.runQueue = a.runQueue
	}
	a.http.serveConnection(connection)
	return nil
}

// admitPeer applies revocations and limits, and ends the handshake's deadline.
func (a *acceptor) admitPeer(accepted *socket, peer *pki.Identity, clientClass connectionClass) error {
	if err := a.Credentials.TrackPeer(accepted, peer); err != nil {
		if refusal, found := errors.AsType[*wire.Error](err); found && peer.Role == pki.RoleNode && a.GetConfiguration != nil {
			if configuration := a.GetConfiguration(); configuration != nil {
				refusal.RevokedEpoch = configuration.Epoch // The node can learn of its removal in no other way.
			}
		}
		return err
	}
	class := clientClass
	if peer.Role.IsServer() {
		class = classCluster
	}
	if refusal := a.table.admitSocket(accepted, class); refusal != nil {
		return refusal
	}
	return accepted.SetDeadline(time.Time{})
}

func (a *acceptor) readHello(conn *Conn) error {
	frameType, body, err := conn.Frames.ReadFrame(maxHelloBytes)
	if err != nil {
		return err
	}
	if frameType != wire.TypeHello {
		return wire.NewError(wire.CodeMalformed, "the first frame has type %d, expected a hello (type %d)", frameType, wire.TypeHello)
	}
	hello, err := wire.ParseJSON[wire.Hello](body)
	if err != nil {
		return err
	}
	conn.Hello = *hello
	a.peerVersions.recordHello(conn)
	versions := selectVersions(hello.Service, a.GetConfiguration)
	switch own := a.Credentials.GetIdentity(); {
	case hello.Protocol != hello.Service.GetProtocolVersion():
		return wire.NewError(wire.CodeIncompatible, "%s speaks protocol version %d, but %s speaks version %d; upgrade the older one",
			conn.Peer.Name, hello.Protocol, own.Name, hello.Service.GetProtocolVersion())
	case !acceptsVersions(versions, hello):
		return wire.NewError(wire.CodeIncompatible, "%s accepts cluster version %v, but %s accepts version %v; upgrade the older one",
			conn.Peer.Name, hello.GetVersions(), own.Name, versions)
	case hello.Cluster != a.Cluster:
		return wire.NewError(wire.CodeWrongCluster, "%s expects cluster %.64q, but %s belongs to cluster %q", conn.Peer.Name, hello.Cluster, own.Name, a.Cluster)
	case a.Services[hello.Service] == nil:
		return wire.NewError(wire.CodeForbidden, "%s %s does not offer the %.32q service", own.Role, own.Name, hello.Service)
	case !slices.ContainsFunc(rolesByService[hello.Service], conn.Peer.Role.Permits):
		return wire.NewError(wire.CodeForbidden, "the %s service requires a role in %v, but certificate %s has role %s",
			hello.Service, rolesByService[hello.Service], conn.Peer.Name, conn.Peer.Role)
	}
	return nil
}

var rolesByService = map[wire.Service][]pki.Role{
	wire.ServiceControl:     {pki.RoleNode, pki.RoleWitness},
	wire.ServiceReplication: {pki.RoleNode},
	wire.ServiceReceiver:    {pki.RoleReader, pki.RoleWriter},
	wire.ServiceStripe:      {pki.RoleNode},
	wire.ServiceHistory:     {pki.RoleNode},
	wire.ServiceClient:      {pki.RoleReader, pki.RoleWriter, pki.RoleAdmin},
	wire.ServiceRead:        {pki.RoleReader, pki.RoleWriter, pki.RoleAdmin},
}

// logRefusal omits peers that merely disconnected, as a TCP health check does.
func (a *acceptor) logRefusal(accepted *socket, err error) {
	for _, routine := range []error{io.EOF, net.ErrClosed, context.Canceled, syscall.ECONNRESET, syscall.EPIPE} {
		if errors.Is(err, routine) {
			return
		}
	}
	if IsAlert(err) {
		err = fmt.Errorf("the peer rejected this process's certificate; it may expect another cluster, name or authority: %w", err)
	}
	a.logLimiter.Do(func() {
		a.logger.Warn("rejected an incoming connection", "peer_address", accepted.RemoteAddr().String(), "error", err)
	})
}

// IsAlert reports whether err is a TLS alert from the peer, which crypto/tls marks in this way.
func IsAlert(err error) bool {
	operation, found := errors.AsType[*net.OpError](err)
	return found && operation.Op == "remote error"
}
