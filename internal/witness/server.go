package witness

import (
	"context"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/access"
	"github.com/epochlog/epochlog/internal/network/audit"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/wait"
)

// Server is a witness process. Its events run under one mutex: messages on the goroutine
// of the inbox, and the others on the one that caused them. A Server is safe for concurrent use.
type Server struct {
	process     *config.Process
	logger      *slog.Logger
	credentials *pki.Credentials
	dialer      *transport.Dialer
	mesh        *transport.Mesh
	inbox       chan *delivery

	mutex sync.Mutex
	core  *Core
	// configuration is readable while an event waits for the disk.
	configuration atomic.Pointer[topology.View]

	// genesis is set once AcceptGenesis has accepted it with bootstrapTicket.
	genesis         atomic.Pointer[topology.View]
	bootstrapTicket string

	// lifetime ends, with the cause, when the server must stop.
	lifetime context.Context
	stop     context.CancelCauseFunc
}

// New locks and reads the witness's data directory. Serve releases it.
func New(process *config.Process, logger *slog.Logger) (*Server, error) {
	credentials, err := pki.Load(process.TLS)
	if err != nil {
		return nil, err
	}
	s := &Server{process: process, logger: logger, credentials: credentials, bootstrapTicket: cryptorand.Text()}
	s.inbox = make(chan *delivery, maxInboxMessages)
	s.dialer = &transport.Dialer{Credentials: credentials, Cluster: process.Cluster, Address: process.Address, Proxy: process.Proxy}
	s.mesh = transport.NewMesh(s.dialer, transport.MeshHandlers{Receive: s.handleControl, Refused: s.handleRefused, Logger: logger})
	var keySeed [ed25519.SeedSize]byte
	_, _ = cryptorand.Read(keySeed[:]) // It never returns an error.
	s.core, err = NewCore(CoreOptions{
		FS:        vfs.OS,
		Directory: process.DataDirectory,
		Cluster:   process.Cluster,
		Self:      wire.Endpoint{Name: process.Name, Address: process.Address},
		Seeds:     process.Witnesses,
		Boot:      ids.NewBootID(),
		Random:    rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		KeySeed:   keySeed,
		Logger:    logger,
		Send:      s.sendControl,

		RunInBackground: s.runInBackground,
	}, time.Now())
	if err != nil {
		s.mesh.Close()
		return nil, err
	}
	s.lifetime, s.stop = context.WithCancelCause(context.Background())
	s.publishConfiguration()
	return s, nil
}

// Serve runs the witness until ctx ends, or returns the error of a failed disk.
func (s *Server) Serve(ctx context.Context, handler http.Handler) error {
	defer context.AfterFunc(ctx, func() { s.stop(nil) })()
	if s.GetConfiguration() == nil {
		s.dialer.RefuseFormerSeeds(ctx, s.process.Witnesses)
	}
	var loops sync.WaitGroup
	socket, err := s.process.Listen(ctx)
	if err == nil {
		s.logger.Info("witness started", "address", s.process.Address)
		loops.Go(s.runTicks)
		loops.Go(s.runInbox)
		trail := audit.New(s.logger)
		defer trail.Flush()
		listener := &transport.Server{
			Credentials:    s.credentials,
			Cluster:        s.process.Cluster,
			Logger:         s.logger,
			Refused:        trail.RecordConnectionRefusal,
			MaxConnections: s.process.MaxConnections,
			HTTP:           handler,
			Services:       map[wire.Service]func(context.Context, *transport.Conn){wire.ServiceControl: s.mesh.ServeConn},

			GetConfiguration: s.GetConfiguration,
		}
		err = listener.Serve(audit.WithTrail(s.lifetime, trail), socket)
	}
	s.stop(err)
	loops.Wait()
	s.mesh.Close()
	if err = context.Cause(s.lifetime); errors.Is(err, context.Canceled) {
		err = nil
	}
	if err := errors.Join(err, queryCore(s, s.core.Close)); err != nil {
		return err
	}
	return s.storeGenesis()
}

func (s *Server) runTicks() {
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	for s.runEvent(s.core.Tick) == nil {
		s.mutex.Lock()
		delay, isBeforeTick := s.core.GetDetectorDelay()
		s.mutex.Unlock()
		if isBeforeTick && wait.Sleep(s.lifetime, delay) == nil {
			_ = s.runEvent(s.core.TickDetector) // The next tick returns the same error.
		}
		select {
		case <-ticker.C:
		case <-s.lifetime.Done():
			return
		}
	}
}

// sendControl encodes an announcement of many records on another goroutine, so that no event waits for that. Records are immutable.
func (s *Server) sendControl(to wire.Endpoint, control *wire.Control) {
	if control.Announce != nil && len(control.Announce.Logs) > maxSmallBatchLogs {
		go s.mesh.Send(to, control)
	} else {
		s.mesh.Send(to, control)
	}
}

// runInBackground needs no wait at the end: work touches no file, and a closed Core runs no event.
func (s *Server) runInBackground(work func(), finish func(now time.Time) error) {
	go func() {
		work()
		_ = s.runEvent(finish)
	}()
}

// runEvent stops the server if the event fails.
func (s *Server) runEvent(event func(now time.Time) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := event(time.Now())
	if err != nil {
		s.stop(err)
	}
	s.publishConfiguration()
	return err
}

func (s *Server) publishConfiguration() {
	if current := s.core.GetConfiguration(); s.configuration.Swap(current) != current {
		s.credentials.SetRevocations(current.Revocations)
	}
}

func queryCore[T any](s *Server, get func() T) T {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return get()
}

func (s *Server) handleRefused(endpoint wire.Endpoint, dialedAt time.Time) {
	_ = s.runEvent(func(now time.Time) error { return s.core.HandleRefused(now, endpoint, dialedAt) })
}

type outcome[T any] struct {
	value T
	err   error
}

// Submit decides an operator's request, and blocks until its change is committed. The error matches
// ErrOutcomeUnknown if the change may yet be committed. With any other that Outcome lists, it never will be.
func (s *Server) Submit(ctx context.Context, request Request) (Result, error) {
	finished := s.SubmitAll(ctx, []Request{request})[0]
	return finished.Result, finished.Err
}

// SubmitAll is Submit for many requests, which share Raft entries. Each succeeds or fails by itself.
// A creation must follow its dry run, which waits for a pending deletion of that name.
// No change is committed once the access.Requirement of ctx has ceased to hold.
func (s *Server) SubmitAll(ctx context.Context, requests []Request) []Outcome {
	for index := range requests {
		requests[index].requirement = access.FindRequirement(ctx)
	}
	outcomes := s.decideRequests(ctx, requests)
	for index := range outcomes {
		outcomes[index] = s.delayOutcome(ctx, &requests[index], outcomes[index])
	}
	return outcomes
}

func (s *Server) decideRequests(ctx context.Context, requests []Request) []Outcome {
	outcomes := make(chan []Outcome, 1)
	var cancel func()
	// If the disk fails, the server's lifetime ends and cancel reports the outcome.
	_ = s.runEvent(func(now time.Time) (err error) {
		cancel, err = s.core.SubmitAll(now, requests, func(finished []Outcome) { outcomes <- finished })
		return err
	})
	select {
	case finished := <-outcomes:
		// The event that finished it may not have published its configuration yet.
		return queryCore(s, func() []Outcome { return finished })
	case <-ctx.Done():
	case <-s.lifetime.Done():
	}
	return queryCore(s, func() []Outcome { cancel(); return <-outcomes })
}

// ReadConfiguration returns the newest committed configuration, by a
// linearizable read. Every error matches ErrUnavailable.
func (s *Server) ReadConfiguration(ctx context.Context) (*topology.View, error) {
	return readCore(ctx, s, func() (*topology.View, error) { return s.core.getConfiguration(), nil })
}

// readCore calls get after a linearizable read.
func readCore[T any](ctx context.Context, s *Server, get func() (T, error)) (value T, err error) {
	outcomes := make(chan outcome[T], 1)
	_ = s.runEvent(func(now time.Time) error {
		return s.core.Read(now, func(err error) {
			finished := outcome[T]{err: err}
			if err == nil {
				finished.value, finished.err = get()
			}
			outcomes <- finished
		})
	})
	select {
	case finished := <-outcomes:
		return finished.value, finished.err
	case <-ctx.Done():
	case <-s.lifetime.Done():
	}
	return value, queryCore(s, s.core.newUnavailableError)
}

// TrustDisks calls Core.TrustDisks. It affects this witness only.
func (s *Server) TrustDisks() (wasWaiting bool, err error) {
	err = s.runEvent(func(now time.Time) (err error) {
		wasWaiting, err = s.core.TrustDisks(now)
		return err
	})
	return wasWaiting, err
}

// RestoreConfiguration calls Core.RestoreConfiguration. It affects this witness only.
func (s *Server) RestoreConfiguration(restored *topology.View, actor string) (wasWaiting bool, err error) {
	// A refusal must not stop the server, and the next tick returns a disk's error again.
	_ = s.runEvent(func(now time.Time) error {
		wasWaiting, err = s.core.RestoreConfiguration(now, restored, actor)
		return nil
	})
	return wasWaiting, err
}

// GetConfiguration returns the newest configuration that this witness has
// applied, or nil if its disk is empty.
func (s *Server) GetConfiguration() *topology.View { return s.configuration.Load() }

// GetHistory returns the applied changes, oldest first. The caller must not modify it.
func (s *Server) GetHistory() []topology.HistoryEntry { return queryCore(s, s.core.GetHistory) }

// GetStatus returns this witness's view of the cluster.
func (s *Server) GetStatus() Status { return queryCore(s, s.core.GetStatus) }

// GetCredentials returns the witness's certificate.
func (s *Server) GetCredentials() *pki.Credentials { return s.credentials }
