package receiver

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

// scanInterval is how often a node looks for replicas whose log was attached. It delays no failover, since runReplica is running by then.
const scanInterval = 250 * time.Millisecond

// RunEmbedded runs a receiver for each replica of the node with the given name whose log has an attached database, until ctx ends.
// It also records each outage of a log of WAL, wherever its receiver runs. The other replicas cost no goroutine.
func RunEmbedded[R Replica](ctx context.Context, listReplicas func() []R, name string, logger *slog.Logger) {
	var workers sync.WaitGroup
	defer workers.Wait()
	var receiving, recording sync.Map // Their keys are the replicas.
	startOnce := func(running *sync.Map, replica R, run func(context.Context)) {
		if _, isRunning := running.LoadOrStore(replica, nil); isRunning {
			return
		}
		workers.Go(func() {
			defer running.Delete(replica)
			replicaCtx, cancel := context.WithCancel(ctx)
			defer cancel()
			defer context.AfterFunc(replica.GetLifetime(), cancel)()
			run(replicaCtx)
		})
	}
	for scannedAt := time.Now(); ctx.Err() == nil; wait.Sleep(ctx, scanInterval) {
		pause := time.Now().Round(0).Sub(scannedAt) // The monotonic clock stops while a machine is suspended.
		scannedAt = time.Now()
		for _, replica := range listReplicas() {
			configuration := replica.GetConfiguration()
			if configuration == nil {
				continue
			} else if configuration.LogKind == topology.LogKindPostgres {
				replica.NotePause(pause)
			}
			if replica.HasUnrecordedOutage() {
				startOnce(&recording, replica, func(ctx context.Context) { recordOutage(ctx, replica) })
			}
			if configuration.Database != nil {
				startOnce(&receiving, replica, func(ctx context.Context) { runReplica(ctx, replica, name, logger.With("log", configuration.GetName())) })
			}
		}
	}
}

// recordOutage marks the log's source as unobserved, and retries until the replica needs that no more.
func recordOutage(ctx context.Context, replica Replica) {
	log := embeddedLog{replica}
	for retry := (logview.RetryTimer{MaxDelay: logview.MaxRetryDelay}); ctx.Err() == nil && replica.HasUnrecordedOutage(); retry.Sleep(ctx) {
		retry.StartedAt = time.Now()
		attemptCtx, cancel := context.WithTimeout(ctx, logview.SetupTimeout)
		if bounds, err := log.GetBounds(attemptCtx); err == nil {
			_ = replica.RecordOutage(func(firstStoredOffset ids.Offset) error { // The loop repeats it.
				return markUnobserved(attemptCtx, log, bounds, firstStoredOffset, func(string) bool { return true })
			})
		}
		cancel()
	}
}
