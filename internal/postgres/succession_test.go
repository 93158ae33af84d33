package postgres

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestFenceWithoutAReplicaAdmitsAPromotionBeforeTheNextTerm(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.NewStableTopology())
	logClient := cluster.NewClient()
	writeWAL(cluster, logClient, &cursor{database: testDatabase, next: Position{Timeline: 1, LSN: 1 << 20}}, make([]byte, 1000))
	_, err := Fence(t.Context(), logClient, FenceOptions{})
	cluster.Must(err)
	promotedAt := time.Now()

	cluster.MustRunWhenReachable("switchover", "--yes")
	var successor *wire.ReceiverStatus
	var a *archive
	clustertest.WaitUntil(t, func() (err error) {
		if successor, err = (remoteLog{logClient}).describePrimary(t.Context()); err != nil {
			return err
		} else if !successor.TermStartTime.After(promotedAt) {
			return fmt.Errorf("the term started at %s, expected after %s", successor.TermStartTime, promotedAt)
		}
		a, err = openArchive(t.Context(), logClient, Source{})
		return err
	})
	if fencedAt := time.UnixMicro(int64(a.fence.convertLogTime(successor, a.endOffset, 0).time)); fencedAt.After(promotedAt) {
		t.Errorf("the fence's time is %s after the promotion, expected before it", fencedAt.Sub(promotedAt))
	}
}
