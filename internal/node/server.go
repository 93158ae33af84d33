package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// Server is one process of a data node.
type Server struct {
	process     *config.Process
	logger      *slog.Logger
	credentials *pki.Credentials
	dialer      *transport.Dialer
	listener    *transport.Server
	mesh        *transport.Mesh
	log         *wal.Log
	metrics     *metrics

	// truncation is held exclusively while the log may lose its end, and shared
	// while a position taken from the state machine is used to read the log.
	// It is locked before mutex.
	truncation sync.RWMutex
	mutex      spinMutex
	core       *replication.Node
	inline     inlineWork
	// tickInterval is that for which runTicks waits.
	tickInterval time.Duration
	// resolutions holds the results that the current event has produced, or is nil.
	resolutions *[]resolution
	// hasSavedChange is true if the event changed what may be read. Readers are woken after the writers.
	hasSavedChange bool

	// clientLoop reads the sessions, and linkLoop the replication links.
	clientLoop, linkLoop *eventLoop
	flusher              flusher

	savedChanges signal
	idleEnded    signal
	logChanges   signal
	// Each broadcast wakes everyone who waits for that event.
	flushed, viewChanged, configurationChanged broadcast

	submissions  submissionQueue
	appendBudget *semaphore.Weighted
	readers      readerLimits
	views        viewPublisher
	sessions     sessionSet

	// lifetime ends, with the cause, when the server must stop.
	lifetime context.Context
	stop     context.CancelCauseFunc
	workers  sync.WaitGroup
}

// New opens the node's data directory and recovers its log.
func New(process *config.Process, logger *slog.Logger) (*Server, error) {
	return openServer(process, logger, vfs.OS)
}

func openServer(process *config.Process, logger *slog.Logger, logFS vfs.FS) (*Server, error) {
	credentials, err := pki.Load(process.TLS)
	if err != nil {
		return nil, err
	}
	log, err := wal.Open(wal.Options{
		FS:           logFS,
		Directory:    process.DataDirectory,
		CacheBytes:   process.CacheBytes,
		ReserveBytes: process.ReserveBytes,
	})
	if err != nil {
		return nil, err
	}
	identity, err := replication.LoadIdentity(vfs.OS, process.DataDirectory, process.Cluster, process.Name)
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	s := &Server{
		process:      process,
		logger:       logger,
		credentials:  credentials,
		dialer:       &transport.Dialer{Credentials: credentials, Cluster: process.Cluster, Address: process.Address, LinkEmulator: process.LinkEmulator},
		log:          log,
		metrics:      newMetrics(),
		flusher:      flusher{requests: newSignal()},
		savedChanges: newSignal(),
		logChanges:   newSignal(),
		idleEnded:    newSignal(),
		appendBudget: semaphore.NewWeighted(maxAppendBytes),
		readers:      newReaderLimits(),
	}
	s.lifetime, s.stop = context.WithCancelCause(context.Background())
	s.core = replication.NewNode(replication.Options{
		Self:      wire.Endpoint{Name: process.Name, Address: process.Address},
		Boot:      ids.NewBootID(),
		Identity:  identity,
		Witnesses: process.Witnesses,
		Log:       log,
		Effects:   (*effects)(s),
		Logger:    logger,
	}, time.Now())
	return s, nil
}

// errStopped is the cause of an orderly stop.
var errStopped = errors.New("the node is stopping")

// Serve runs the node until ctx ends or the node halts, and closes the log.
func (s *Server) Serve(ctx context.Context, handler http.Handler) error {
	socket, err := new(net.ListenConfig).Listen(ctx, "tcp", s.process.ListenAddress)
	if err != nil {
		return errors.Join(err, s.log.Close())
	}
	if s.clientLoop, err = s.newEventLoop(maxClientFlushBytes, s.submitQueued); err != nil {
		return errors.Join(err, socket.Close(), s.log.Close())
	}
	if s.linkLoop, err = s.newEventLoop(maxLinkFlushBytes, func() {}); err != nil {
		s.clientLoop.poller.Close()
		return errors.Join(err, socket.Close(), s.log.Close())
	}
	defer context.AfterFunc(ctx, func() { s.stop(errStopped) })()
	s.mesh = transport.NewMesh(s.dialer, transport.MeshHandlers{Receive: s.handleControl, Refused: func(wire.Endpoint) {}})
	s.listener = &transport.Server{
		Credentials:    s.credentials,
		Cluster:        s.process.Cluster,
		Logger:         s.logger,
		MaxConnections: s.process.MaxConnections,
		HTTP:           handler,
		Services: map[wire.Service]func(context.Context, *transport.Conn){
			wire.ServiceControl:     s.mesh.ServeConn,
			wire.ServiceReplication: s.serveLink,
			wire.ServiceClient:      s.serveSession,
			wire.ServiceRead:        s.serveRead,
		},
	}
	for _, run := range []func(){
		s.clientLoop.run, s.linkLoop.run, s.runTicks, s.runFlushes, s.runViewBroadcasts, s.runConfigurationUpdates,
		s.runLogMaintenance, s.runStateStorage, s.runScrub,
	} {
		s.workers.Go(run)
	}
	state := s.log.GetState()
	s.logger.Info("node started", "address", s.process.Address, "first_offset", state.First.Offset, "end_offset", state.End.Offset)
	s.stop(s.listener.Serve(s.lifetime, socket))
	s.mesh.Close()
	s.clientLoop.poller.Stop()
	s.linkLoop.poller.Stop()
	if cause := context.Cause(s.lifetime); !errors.Is(cause, errStopped) {
		return cause // The disk may hang, so the workers are not waited for.
	}
	s.workers.Wait()
	s.clientLoop.poller.Close()
	s.linkLoop.poller.Close()
	return s.log.Close()
}

// updateCore runs one event on the state machine.
func (s *Server) updateCore(event func(now time.Time)) {
	s.mutex.Lock()
	event(time.Now())
	if s.tickInterval > replication.TickInterval && s.core.GetTickInterval() < s.tickInterval {
		s.tickInterval = replication.TickInterval
		s.idleEnded.raise()
	}
	resolutions, hasSavedChange := s.resolutions, s.hasSavedChange
	s.resolutions, s.hasSavedChange = nil, false
	s.mutex.Unlock()
	if resolutions != nil {
		s.deliverResolutions(resolutions)
	}
	if hasSavedChange {
		s.savedChanges.raise()
	}
}

// queryCore returns the result of a function of the state machine.
func queryCore[T any](s *Server, get func(now time.Time) T) (result T) {
	s.updateCore(func(now time.Time) { result = get(now) })
	return result
}

func (s *Server) handleControl(from wire.Peer, message *wire.Control) {
	s.updateCore(func(now time.Time) { s.core.HandleControl(now, from, message) })
}

// GetStatus describes the node to an operator.
func (s *Server) GetStatus() wire.NodeStatus { return queryCore(s, s.core.GetStatus) }

// GetLocation says where the primary is.
func (s *Server) GetLocation() wire.Location {
	return queryCore(s, func(time.Time) wire.Location { return s.core.GetLocation() })
}

// GetConfiguration returns the newest configuration that the node knows, or nil.
func (s *Server) GetConfiguration() *topology.Configuration {
	return queryCore(s, func(time.Time) *topology.Configuration { return s.core.GetConfiguration() })
}

// GetLog returns the node's log, for reading.
func (s *Server) GetLog() *wal.Log { return s.log }

// GetCredentials returns the node's certificate.
func (s *Server) GetCredentials() *pki.Credentials { return s.credentials }

// GetCollector returns the metrics of the write and read paths.
func (s *Server) GetCollector() prometheus.Collector { return s.metrics }
