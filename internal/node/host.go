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

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/reads"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// Host is the process of a data node: its listener, connections, budgets and
// disk, and the replicas that share them.
type Host struct {
	process     *config.Process
	logger      *slog.Logger
	credentials *pki.Credentials
	dialer      *transport.Dialer
	listener    *transport.Server
	mesh        *transport.Mesh
	metrics     *metrics

	replicas map[ids.LogID]*replica
	// replica is that of the log `default`.
	*replica

	receivers receiverRegistry

	clientLoops []*clientLoop
	// The first of the pollers is the committer, which owns writeQueue. That is nil if the kernel has refused one.
	pollers    *poller.Group
	writeQueue *vfs.WriteQueue
	// committerDone is closed once no event will run.
	committerDone chan struct{}
	// sessions holds each open *session as a key.
	sessions sync.Map
	// uploads covers the appends that are arriving, and unsaved those that a replica has.
	uploads, unsaved *budget
	readLimits       *reads.Limits
	stripes          transport.StripeRegistry
	// bandwidth is asked by all traffic that no write waits for.
	bandwidth traffic.Limiters

	// lifetime ends, with the cause, when the host must stop.
	lifetime context.Context
	stop     context.CancelCauseFunc
	workers  workerGroup
}

// New opens the node's data directory on fileSystem and recovers its log.
func New(process *config.Process, logger *slog.Logger) (*Host, error) {
	return openHost(process, logger, vfs.OS)
}

func openHost(process *config.Process, logger *slog.Logger, fileSystem vfs.FS) (*Host, error) {
	credentials, err := pki.Load(process.TLS)
	if err != nil {
		return nil, err
	}
	h := &Host{
		process:       process,
		logger:        logger,
		credentials:   credentials,
		dialer:        &transport.Dialer{Credentials: credentials, Cluster: process.Cluster, Address: process.Address, Proxy: process.Proxy},
		metrics:       newMetrics(),
		committerDone: make(chan struct{}),
		uploads:       newBudget(maxUploadBytes),
		unsaved:       newBudget(maxUnsavedBytes),
		bandwidth:     traffic.NewLimiters(),
	}
	h.readLimits, h.metrics.bandwidth = reads.NewLimits(h.bandwidth), h.bandwidth
	h.lifetime, h.stop = context.WithCancelCause(context.Background())
	if h.replica, err = h.openReplica(fileSystem, process.DataDirectory); err != nil {
		return nil, err
	}
	h.disk.Archive = h.newArchiveAccess(h.disk.Log)
	h.replicas = map[ids.LogID]*replica{ids.DefaultLog: h.replica}
	if err := h.openPollers(); err != nil {
		return nil, errors.Join(err, h.close())
	}
	return h, nil
}

// errStopped is the cause of an orderly stop.
var errStopped = errors.New("the node is stopping")

// Serve runs the node until ctx ends or a replica halts, and closes the logs.
func (h *Host) Serve(ctx context.Context, handler http.Handler) error {
	socket, err := new(net.ListenConfig).Listen(ctx, "tcp", h.process.ListenAddress)
	if err != nil {
		h.pollers.Stop()
		h.runPollers()
		return errors.Join(err, h.closeStorage())
	}
	defer context.AfterFunc(ctx, func() { h.stop(errStopped) })()
	h.mesh = transport.NewMesh(h.dialer, transport.MeshHandlers{Receive: h.handleControl, Logger: h.logger})
	h.listener = &transport.Server{
		Credentials:    h.credentials,
		Cluster:        h.process.Cluster,
		Logger:         h.logger,
		MaxConnections: h.process.MaxConnections,
		HTTP:           handler,
		Services: map[wire.Service]func(context.Context, *transport.Conn){
			wire.ServiceControl:     h.mesh.ServeConn,
			wire.ServiceReplication: h.serveLink,
			wire.ServiceStripe:      h.stripes.ServeConn,
			wire.ServiceHistory:     h.serveHistory,
			wire.ServiceClient:      h.serveSession,
			wire.ServiceReceiver:    h.serveReceiver,
			wire.ServiceRead:        h.reader.ServeConn,
		},
	}
	if configuration := h.GetConfiguration(); configuration != nil {
		h.listener.SetRevocations(configuration.Revocations) // Before the first handshake.
	}
	for _, r := range h.replicas {
		r.start()
	}
	h.workers.start(h.runPollers)
	h.stop(h.listener.Serve(h.lifetime, socket))
	h.pollers.Stop()
	<-h.committerDone
	h.mesh.Close()
	if cause := context.Cause(h.lifetime); !errors.Is(cause, errStopped) {
		return cause // The disk may hang, so the workers are not waited for.
	}
	h.workers.stop()
	return h.closeStorage()
}

func (h *Host) runPollers() {
	defer close(h.committerDone)
	h.pollers.Run()
}

func (h *Host) closeStorage() (err error) {
	if h.writeQueue != nil {
		err = h.writeQueue.Close()
	}
	for _, r := range h.replicas {
		err = errors.Join(err, r.close())
	}
	return err
}

// findReplica returns a refusal if the host has no replica of log.
func (h *Host) findReplica(log ids.LogID) (*replica, *wire.Error) {
	if r := h.replicas[log]; r != nil {
		return r, nil
	}
	return nil, wire.CheckLog(log)
}

func (h *Host) handleControl(from wire.Peer, message *wire.Control) {
	for _, r := range h.replicas {
		r.post(func(now time.Time) { r.core.HandleControl(now, from, message) })
	}
}

// GetCredentials returns the node's certificate.
func (h *Host) GetCredentials() *pki.Credentials { return h.credentials }

// GetCollector returns the metrics of the write and read paths.
func (h *Host) GetCollector() prometheus.Collector { return h.metrics }

// workerGroup is a sync.WaitGroup that events may still add to while it is waited for.
type workerGroup struct {
	mutex     sync.RWMutex
	isStopped bool
	running   sync.WaitGroup
}

// enter reports false after stop. Otherwise the caller must call running.Done.
func (g *workerGroup) enter() bool {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if !g.isStopped {
		g.running.Add(1)
	}
	return !g.isStopped
}

// start runs work on a new goroutine, unless the group is stopped.
func (g *workerGroup) start(work func()) {
	if g.enter() {
		go func() {
			defer g.running.Done()
			work()
		}()
	}
}

func (g *workerGroup) stop() {
	g.mutex.Lock()
	g.isStopped = true
	g.mutex.Unlock()
	g.running.Wait()
}
