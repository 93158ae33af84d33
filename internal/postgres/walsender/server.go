// Package walsender serves PostgreSQL's physical replication protocol from the
// WAL that a log has saved, so that replicas need no connection to their primary.
//
// Each connection is a session, which answers commands from a logview.Snapshot
// of one node, and streams with a reader of its own. One monitor polls the
// cluster's status, for the revocations and for the choice of that node.
// Nothing is stored, and only the lag of each replica is reported to the log's primary.
package walsender

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/network/audit"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// maxSessions limits the authenticated connections.
	maxSessions         = 256
	acceptRetryInterval = 20 * time.Millisecond
)

// Options configures Serve.
type Options struct {
	// Log and Admin are clients of one log, with at least the reader role.
	Log   *client.Client
	Admin *admin.Client
	// Credentials identify the server to replicas, and verify them.
	Credentials *pki.Credentials
	// Site is preferred for reads. Empty means the site of the log's primary.
	Site   string
	Logger *slog.Logger
}

// server is the state of one call of Serve.
type server struct {
	Options
	tlsConfig      *tls.Config
	monitor        *monitor
	audit          *audit.Trail
	sessionSlots   *semaphore.Weighted
	refusalLimiter rate.Sometimes
	// streams has each running *stream as a key.
	streams sync.Map
}

// Serve accepts replicas until ctx ends, and then returns nil. It fails if the log is unknown or deleted.
// It closes the listener, and waits for the sessions. The cluster need not be reachable yet.
func Serve(ctx context.Context, listener net.Listener, options Options) error {
	s := &server{
		Options: options, tlsConfig: options.Credentials.NewServerTLS(), monitor: newMonitor(options), audit: audit.New(options.Logger),
		sessionSlots: semaphore.NewWeighted(maxSessions), refusalLimiter: rate.Sometimes{First: 20, Interval: time.Second},
	}
	s.tlsConfig.NextProtos = []string{"postgresql"}
	defer s.audit.Flush()
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	callerCtx := ctx
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { listener.Close() })
	goroutines.Go(func() { cancel(s.monitor.pollStatus(ctx)) })
	goroutines.Go(func() { s.reportLags(ctx) })
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			goroutines.Go(func() { s.serveConnection(ctx, socket) })
		case callerCtx.Err() != nil:
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.refusalLimiter.Do(func() { s.Logger.Warn("cannot accept a connection", "error", err) })
			wait.Sleep(ctx, acceptRetryInterval)
		}
	}
}

func (s *server) serveConnection(serverCtx context.Context, socket net.Conn) {
	ctx, cancel := context.WithCancel(serverCtx)
	defer cancel()
	context.AfterFunc(ctx, func() { socket.Close() })
	defer s.Credentials.UntrackPeer(socket)
	current := &session{server: s, logger: s.Logger.With("peer_address", socket.RemoteAddr().String())}
	current.peerHost, _, _ = net.SplitHostPort(socket.RemoteAddr().String()) // It is a TCP address.
	current.setConnection(socket)

	err := current.start(ctx, socket)
	if err == nil {
		go func() {
			if refusal := current.awaitLossOfAccess(ctx); refusal != nil {
				s.Logger.Warn("disconnecting a replica", "error", refusal)
				cancel()
			}
		}()
		err = current.serveCommands(ctx)
		s.sessionSlots.Release(1)
		current.logger.Info("replica disconnected", "reason", err)
	} else if !errors.Is(err, io.EOF) && ctx.Err() == nil { // A TCP health check sends nothing.
		s.refusalLimiter.Do(func() { current.logger.Warn("rejected a connection", "error", err) })
	}
	if failure, ok := errors.AsType[*sqlError](err); ok {
		current.sendFatal(failure)
	}
}
