package postgres

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// A promoted server that had streamed beyond the log's end sends the rest of the
// old timeline. If its receiver stops there, the old primary must stay refused.
func TestFenceOutlastsWALFromThePromotedServer(t *testing.T) {
	const startLSN, branchLSN = 1 << 20, 3 << 20
	cluster := clustertest.Start(t, nil)
	logClient := cluster.NewClient()
	writeWAL(cluster, logClient, &cursor{database: testDatabase, next: Position{Timeline: 1, LSN: startLSN}}, make([]byte, 1000))
	resume := func(timeline Timeline, historyFile []byte) (cursor, error) {
		a, err := openArchive(t.Context(), logClient, Source{})
		cluster.Must(err)
		source := &server{walFormat: walFormat{testDatabase, 8192}, flushed: Position{Timeline: timeline, LSN: 2 * branchLSN}}
		source.history, err = parseHistory(timeline, historyFile)
		cluster.Must(err)
		shared, err := a.findSharedEnd(t.Context(), source)
		cluster.Must(err)
		return a.continueAt(source, shared), a.checkDatabase(source)
	}
	_, err := Fence(t.Context(), logClient, FenceOptions{})
	cluster.Must(err)
	for _, byteCount := range []int{1000, 1 << 20, 0} {
		if _, err := resume(1, nil); err == nil || isPermanent(err) || !strings.Contains(err.Error(), "fenced") {
			t.Fatalf("the old primary's receiver got error %v, expected a fence that it retries", err)
		}
		promoted, err := resume(2, fmt.Appendf(nil, "1\t%s\n", LSN(branchLSN)))
		cluster.Must(err)
		writeWAL(cluster, logClient, &promoted, make([]byte, byteCount))
	}
}

func TestFenceWithoutAReplicaStoresNoClockOfItsHost(t *testing.T) {
	cluster := clustertest.Start(t, nil)
	logClient := cluster.NewClient()
	writeWAL(cluster, logClient, &cursor{database: testDatabase, next: Position{Timeline: 1, LSN: 1 << 20}}, make([]byte, 1000))
	requestedAt := time.Now()
	_, err := Fence(t.Context(), logClient, FenceOptions{})
	cluster.Must(err)
	a, err := openArchive(t.Context(), logClient, Source{})
	cluster.Must(err)
	primary, err := remoteLog{logClient}.describePrimary(t.Context())
	cluster.Must(err)
	if a.fence.time != 0 || a.fence.logTime == 0 || int64(a.fence.logTime) > primary.NodeTime.UnixMicro() {
		t.Fatalf("the fence is %+v, expected only a time of the log before %s", a.fence, primary.NodeTime)
	}
	if actual, expected := a.fence.convertLogTime(new(wire.ReceiverStatus), a.endOffset, -time.Second), (fence{timeline: 1, time: a.fence.logTime - 1e6}); actual != expected {
		t.Errorf("for a server whose clock is 1 s behind, the fence is %+v, expected %+v", actual, expected)
	}

	cluster.MustRunWhenReachable("switchover", "--yes")
	clustertest.WaitUntil(t, func() error {
		successor, err := remoteLog{logClient}.describePrimary(t.Context())
		cluster.Must(err)
		for _, skew := range []time.Duration{-time.Hour, time.Hour} {
			skewed := fence{timeline: 1, logTime: unixMicroseconds(int64(a.fence.logTime) + skew.Microseconds())}
			actual := time.UnixMicro(int64(skewed.convertLogTime(successor, a.endOffset, 0).time))
			if actual.Before(requestedAt) || actual.After(successor.NodeTime) && a.endOffset <= successor.TermStartOffset {
				return fmt.Errorf("with a previous primary whose clock was off by %s, the fence's time is %s, expected %s to %s", skew, actual, requestedAt, successor.NodeTime)
			}
		}
		return nil
	})
}
