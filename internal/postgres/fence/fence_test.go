package fence

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/lineage"
	"github.com/epochlog/epochlog/internal/postgres/logtest"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/receiver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// A promoted server that had streamed beyond the log's end sends the rest of the
// old timeline. If its receiver stops there, the old primary must stay refused.
func TestFenceOutlastsWALFromThePromotedServer(t *testing.T) {
	const startLSN, branchLSN = 1 << 20, 3 << 20
	cluster := clustertest.Start(t, nil)
	logClient := cluster.NewClient()
	logtest.WriteWAL(cluster, logClient, &logview.Cursor{Database: logtest.Database, Next: walformat.Position{Timeline: 1, LSN: startLSN}}, make([]byte, 1000))
	resume := func(timeline walformat.Timeline, historyFile []byte) (logview.Cursor, error) {
		a, err := logview.OpenView(t.Context(), logClient, logview.Source{})
		cluster.Must(err)
		source := &pgserver.Server{Format: walformat.Format{Database: logtest.Database, PageBytes: 8192}, Flushed: walformat.Position{Timeline: timeline, LSN: 2 * branchLSN}}
		source.History, err = walformat.ParseHistory(timeline, historyFile)
		cluster.Must(err)
		shared, err := lineage.FindSharedEnd(t.Context(), a, source)
		cluster.Must(err)
		return lineage.ContinueAt(a, source, shared), lineage.CheckDatabase(a, source)
	}
	_, err := Fence(t.Context(), logClient, Options{AcceptedNames: []string{logview.UnverifiedException}})
	cluster.Must(err)
	for _, byteCount := range []int{1000, 1 << 20, 0} {
		if _, err := resume(1, nil); err == nil || receiver.IsPermanent(err) || !strings.Contains(err.Error(), "fenced") {
			t.Fatalf("the old primary's receiver got error %v, expected a fence that it retries", err)
		}
		promoted, err := resume(2, fmt.Appendf(nil, "1\t%s\n", walformat.LSN(branchLSN)))
		cluster.Must(err)
		logtest.WriteWAL(cluster, logClient, &promoted, make([]byte, byteCount))
	}
}

func TestFenceWithoutAReplicaStoresNoClockOfItsHost(t *testing.T) {
	cluster := clustertest.Start(t, nil)
	logClient := cluster.NewClient()
	logtest.WriteWAL(cluster, logClient, &logview.Cursor{Database: logtest.Database, Next: walformat.Position{Timeline: 1, LSN: 1 << 20}}, make([]byte, 1000))
	requestedAt := time.Now()
	_, err := Fence(t.Context(), logClient, Options{AcceptedNames: []string{logview.UnverifiedException}})
	cluster.Must(err)
	a, err := logview.OpenView(t.Context(), logClient, logview.Source{})
	cluster.Must(err)
	primary, err := logview.RemoteLog{Client: logClient}.DescribePrimary(t.Context())
	cluster.Must(err)
	if a.Fence.Time != 0 || a.Fence.LogTime == 0 || int64(a.Fence.LogTime) > primary.NodeTime.UnixMicro() {
		t.Fatalf("the fence is %+v, expected only a time of the log before %s", a.Fence, primary.NodeTime)
	}
	if actual, expected := a.Fence.ConvertLogTime(new(wire.ReceiverStatus), a.EndOffset, -time.Second), (logview.Fence{Timeline: 1, Time: a.Fence.LogTime - 1e6}); actual != expected {
		t.Errorf("for a server whose clock is 1 s behind, the fence is %+v, expected %+v", actual, expected)
	}

	cluster.MustRunWhenReachable("switchover", "--yes")
	clustertest.WaitUntil(t, func() error {
		successor, err := logview.RemoteLog{Client: logClient}.DescribePrimary(t.Context())
		cluster.Must(err)
		for _, skew := range []time.Duration{-time.Hour, time.Hour} {
			skewed := logview.Fence{Timeline: 1, LogTime: walformat.UnixMicroseconds(int64(a.Fence.LogTime) + skew.Microseconds())}
			actual := time.UnixMicro(int64(skewed.ConvertLogTime(successor, a.EndOffset, 0).Time))
			if actual.Before(requestedAt) || actual.After(successor.NodeTime) && a.EndOffset <= successor.TermStartOffset {
				return fmt.Errorf("with a previous primary whose clock was off by %s, the fence's time is %s, expected %s to %s", skew, actual, requestedAt, successor.NodeTime)
			}
		}
		return nil
	})
}

func TestRightToAppendNeitherEndsNorStartsAFence(t *testing.T) {
	cluster := clustertest.Start(t, nil)
	bundle := filepath.Join(t.TempDir(), "appender")
	cluster.MustRun("", "cert", "issue", "--role", "writer", "--output", bundle, "appender")
	cluster.MustRun("", "access", "grant", "appender", "--log", "default", "--rights", "read,append", "--wait")
	connect := func(contextPath string) *client.Client {
		options, err := client.LoadOptions(contextPath)
		cluster.Must(err)
		options.LogKind = client.LogKindPostgres
		connected, err := client.New(options)
		cluster.Must(err)
		t.Cleanup(func() { connected.Close() })
		return connected
	}
	appender := connect(filepath.Join(bundle, "context.toml"))
	appendWAL := func(timeline, fencedTimeline walformat.Timeline) error {
		cursor := logview.Cursor{Database: logtest.Database, Next: walformat.Position{Timeline: timeline, LSN: 1 << 20}, Fence: logview.Fence{Timeline: fencedTimeline}}
		records, _ := cursor.Advance(new([]byte), make([]byte, 1000))
		_, err := appender.Append(cluster.NewContext(), records...)
		return err
	}
	cluster.Must(appendWAL(1, 0))
	require.ErrorIs(t, appendWAL(1, 1), client.ErrForbidden)

	_, err := Fence(t.Context(), connect(cluster.GetContextPath()), Options{AcceptedNames: []string{logview.UnverifiedException}})
	cluster.Must(err)
	require.ErrorIs(t, appendWAL(1, 0), client.ErrForbidden)
	cluster.MustRunWhenReachable("switchover", "--yes", "--wait")
	require.ErrorIs(t, appendWAL(1, 0), client.ErrForbidden)

	// A promoted server sends the rest of the fenced timeline, and then its own.
	cluster.Must(appendWAL(1, 1))
	cluster.Must(appendWAL(2, 0))
	require.ErrorIs(t, appendWAL(1, 0), client.ErrForbidden)
}
