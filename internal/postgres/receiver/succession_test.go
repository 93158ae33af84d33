package receiver

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/postgres/fence"
	"github.com/epochlog/epochlog/internal/postgres/logtest"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestFenceWithoutAReplicaAdmitsAPromotionBeforeTheNextTerm(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.NewStableTopology())
	logClient := cluster.NewClient()
	logtest.WriteWAL(cluster, logClient, &logview.Cursor{Database: logtest.Database, Next: walformat.Position{Timeline: 1, LSN: 1 << 20}}, make([]byte, 1000))
	_, err := fence.Fence(t.Context(), logClient, fence.Options{AcceptedNames: []string{logview.UnverifiedException}})
	cluster.Must(err)
	promotedAt := time.Now()

	cluster.MustRunWhenReachable("switchover", "--yes")
	var successor *wire.ReceiverStatus
	var a *logview.View
	clustertest.WaitUntil(t, func() (err error) {
		if successor, err = (logview.RemoteLog{Client: logClient}).DescribePrimary(t.Context()); err != nil {
			return err
		} else if !successor.TermStartTime.After(promotedAt) {
			return fmt.Errorf("the term started at %s, expected after %s", successor.TermStartTime, promotedAt)
		}
		a, err = logview.OpenView(t.Context(), logClient, logview.Source{})
		return err
	})
	if fencedAt := time.UnixMicro(int64(a.Fence.ConvertLogTime(successor, a.EndOffset, 0).Time)); fencedAt.After(promotedAt) {
		t.Errorf("the fence's time is %s after the promotion, expected before it", fencedAt.Sub(promotedAt))
	}
}
