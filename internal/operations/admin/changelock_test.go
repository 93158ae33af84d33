package admin

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Each trim holds the lock for ReplyTimeout while the primary is frozen.
func TestOperatorChangeWaitsForAtMostOneTrim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newFakeCluster(t).newClient()
		var trims sync.WaitGroup
		defer trims.Wait()
		for range 50 {
			trims.Go(func() {
				if unlock, err := server.lockChanges(t.Context(), ChangeRequest{Change: topology.Change{Kind: topology.KindTrim}}); err == nil {
					time.Sleep(DefaultReplyTimeout)
					unlock()
				}
			})
		}
		synctest.Wait()
		startedAt := time.Now()
		unlock, err := server.lockChanges(t.Context(), ChangeRequest{Change: newRemoval("east-2")})
		require.NoError(t, err)
		defer unlock()
		require.Equal(t, "wait", time.Since(startedAt), DefaultReplyTimeout)
	})
}
