package receiver

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/wait"
)

// scanInterval is how often a node looks for replicas whose log was attached. It delays no failover, since runReplica is running by then.
const scanInterval = 250 * time.Millisecond

// RunEmbedded runs a receiver for each replica of the node with the given name whose log has an attached database, until ctx ends.
// The other replicas cost no goroutine.
func RunEmbedded[R Replica](ctx context.Context, listReplicas func() []R, name string, logger *slog.Logger) {
	var workers sync.WaitGroup
	defer workers.Wait()
	var running sync.Map // Its keys are the replicas.
	for ; ctx.Err() == nil; wait.Sleep(ctx, scanInterval) {
		for _, replica := range listReplicas() {
			configuration := replica.GetConfiguration()
			if configuration == nil || configuration.Database == nil {
				continue
			} else if _, isRunning := running.LoadOrStore(replica, nil); isRunning {
				continue
			}
			workers.Go(func() {
				defer running.Delete(replica)
				replicaCtx, cancel := context.WithCancel(ctx)
				defer cancel()
				defer context.AfterFunc(replica.GetLifetime(), cancel)()
				runReplica(replicaCtx, replica, name, logger.With("log", configuration.GetName()))
			})
		}
	}
}
