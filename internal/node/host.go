package node

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochlog/epochlog/internal/clock"
	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/access"
	"github.com/epochlog/epochlog/internal/network/audit"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/hostcore"
	"github.com/epochlog/epochlog/internal/node/links"
	"github.com/epochlog/epochlog/internal/node/reads"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/minversion"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// Host is the process of a data node: its listener, connections, budgets and
// disk, and the replicas that share them.
type Host struct {
	process     *config.Process
	logger      *slog.Logger
	audit       *audit.Trail
	credentials *pki.Credentials
	dialer      *transport.Dialer
	listener    *transport.Server
	mesh        *transport.Mesh
	metrics     *metrics

	storage   hostcore.Storage
	archive   hostArchive
	startedAt time.Time
	replicas  replicaTable
	// urgentReplays and backgroundReplays bound the replays in progress, of primaries and of their successors.
	urgentReplays, backgroundReplays chan struct{}
	// logChanges wakes the store's maintenance, which suspends a log that has not changed for idleLogTimeout.
	logChanges     chan struct{}
	idleLogTimeout time.Duration

	committer

	clientLoops []*clientLoop
	// The first of the pollers is the committer.
	pollers *poller.Group
	// committerDone is closed once no event will run.
	committerDone chan struct{}
	announcer     announcer
	// uploads covers the appends that are arriving, and unsaved those that a replica has.
	uploads, unsaved     *budget
	readLimits           *reads.Limits
	readStreams          access.Streams
	hub                  *links.Hub
	idleFetchConnections idleConnections
	// bandwidth is asked by all traffic that no write waits for.
	bandwidth traffic.Limiters

	// lifetime ends, with the cause, when the host must stop.
	lifetime context.Context
	stop     context.CancelCauseFunc
	workers  workerGroup
}

// New opens the node's data directory and recovers its logs.
func New(process *config.Process, logger *slog.Logger) (*Host, error) {
	return openHost(process, logger, vfs.OS)
}

func openHost(process *config.Process, logger *slog.Logger, fileSystem vfs.FS) (*Host, error) {
	credentials, err := pki.Load(process.TLS)
	if err != nil {
		return nil, err
	}
	if err := minversion.CheckDirectory(fileSystem, process.DataDirectory, version.GetSupported()); err != nil {
		return nil, err
	}
	h := &Host{
		process:           process,
		logger:            logger,
		audit:             audit.New(logger),
		credentials:       credentials,
		dialer:            &transport.Dialer{Credentials: credentials, Cluster: process.Cluster, Address: process.Address, Proxy: process.Proxy},
		metrics:           newMetrics(),
		urgentReplays:     make(chan struct{}, maxConcurrentReplays),
		backgroundReplays: make(chan struct{}, maxConcurrentReplays),
		logChanges:        make(chan struct{}, 1),
		idleLogTimeout:    defaultIdleLogTimeout,
		committerDone:     make(chan struct{}),
		uploads:           newUploadBudget(maxUploadBytes),
		unsaved:           newBudget(maxUnsavedBytes),
		bandwidth:         traffic.NewLimiters(clock.Now),
	}
	h.readLimits, h.metrics.bandwidth = reads.NewLimits(h.bandwidth), h.bandwidth
	h.lifetime, h.stop = context.WithCancelCause(context.Background())
	store, err := wal.OpenStore(wal.Options{
		FS: fileSystem, Directory: process.DataDirectory, CacheBytes: process.CacheBytes, ReserveBytes: process.ReserveBytes, RunTasks: wal.RunConcurrently,
	})
	if err != nil {
		return nil, err
	}
	h.storage.Store = store
	boot, newDisk := ids.NewBootID(), ids.NewDiskID()
	err = store.ListLogs()[0].RunEssentialWrite(func() (err error) {
		h.storage.Identities, err = replication.LoadIdentity(store, process.Cluster, process.Name, newDisk)
		return err
	})
	var logs []hostcore.StoredLog
	if err == nil {
		logs, err = h.storage.LoadLogs(boot)
	}
	if err == nil {
		err = h.openPollers()
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	h.startCore(clock.Now(), boot, logs)
	h.dialer.GetConfiguration = h.GetDefaultReplica().GetConfiguration
	h.hub = h.newLinkHub()
	return h, nil
}

func (h *Host) newLinkHub() *links.Hub {
	return &links.Hub{
		Lifetime: h.lifetime, Dialer: h.dialer, Pollers: h.pollers, Bandwidth: h.bandwidth, CreditBytes: replication.DefaultCreditBytes, Logger: h.logger,
		Monitor: h.hostCore.GetMonitor(), Post: h.post, Start: h.workers.start, CountSentBytes: h.metrics.linkBytes.Add,
		FindReplica: func(log ids.LogID) *links.Replica {
			if r := h.FindReplica(log); r != nil {
				return &r.linkEnd
			}
			return nil
		},
	}
}

// errStopped is the cause of an orderly stop.
var errStopped = errors.New("the node is stopping")

// Serve runs the node until ctx ends or the replica of `default` halts, and closes the logs.
func (h *Host) Serve(ctx context.Context, handler http.Handler) error {
	if h.GetDefaultReplica().GetConfiguration() == nil {
		h.dialer.RefuseFormerSeeds(ctx, h.process.Witnesses)
	}
	socket, err := h.process.Listen(ctx)
	if err != nil {
		h.pollers.Stop()
		h.runPollers()
		return errors.Join(err, h.closeStorage())
	}
	defer context.AfterFunc(ctx, func() { h.stop(errStopped) })()
	h.mesh = transport.NewMesh(h.dialer, transport.MeshHandlers{
		Receive: h.handleControl, Refused: h.handleRefused, Rejected: h.handleRejection, Logger: h.logger,
	})
	h.listener = &transport.Server{
		Credentials:    h.credentials,
		Cluster:        h.process.Cluster,
		Logger:         h.logger,
		Refused:        h.audit.RecordConnectionRefusal,
		MaxConnections: h.process.MaxConnections,
		HTTP:           handler,
		Services: map[wire.Service]func(context.Context, *transport.Conn){
			wire.ServiceControl:     h.mesh.ServeConn,
			wire.ServiceReplication: h.hub.ServeConn,
			wire.ServiceStripe:      h.hub.ServeStripe,
			wire.ServiceHistory:     h.serveHistory,
			wire.ServiceClient:      h.serveSession,
			wire.ServiceReceiver:    h.serveReceiver,
			wire.ServiceRead:        reads.NewConnHandler(h.runNativeRead),
		},
		GetConfiguration: h.GetDefaultReplica().GetConfiguration,
	}
	if configuration := h.GetDefaultReplica().GetConfiguration(); configuration != nil {
		h.listener.SetRevocations(configuration.Revocations) // Before the first handshake.
	}
	state := h.GetDefaultReplica().disk.Log.GetState()
	h.logger.Info("node started", "address", h.process.Address,
		"first_offset", state.First.Offset, "end_offset", state.End.Offset, "log_count", len(h.ListReplicas()))
	h.startTicker()
	for _, run := range []func(){h.runAnnouncements, h.runMaintenance, h.runScrub, h.runPollers, h.runArchiveDeletions} {
		h.workers.start(run)
	}
	h.stop(h.listener.Serve(audit.WithTrail(h.lifetime, h.audit), socket))
	h.audit.Flush()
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
	replicas := h.ListReplicas()
	h.storage.Store.RunForEach(len(replicas), func(index int) { replicas[index].storeSavedPoint() })
	return errors.Join(err, h.storage.Store.Close())
}

func (h *Host) runNativeRead(ctx context.Context, client *pki.Identity, request *wire.ReadRequest, read reads.ReadFunc) error {
	r, refusal := h.resolveLog(client, request.Log, topology.RightRead)
	if refusal != nil {
		return refusal
	}
	return r.RunRead(ctx, client, request, func(ctx context.Context) error { return read(ctx, r.reader) })
}

// GetCredentials returns the node's certificate.
func (r *Replica) GetCredentials() *pki.Credentials { return r.host.credentials }

// GetCredentials returns the node's certificate.
func (h *Host) GetCredentials() *pki.Credentials { return h.credentials }

// GetCollector returns the metrics of the write and read paths.
func (r *Replica) GetCollector() prometheus.Collector { return r.host.metrics }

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
