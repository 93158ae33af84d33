package receiver

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/fence"
	"github.com/epochlog/epochlog/internal/postgres/logtest"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestReceiverThatHasNotStreamedReportsExceptionsWithTheirServer(t *testing.T) {
	hosts, err := pgserver.ParseHosts([]string{"host=db.example port=5432 user=epochlog"}, "epochlog")
	require.NoError(t, err)
	source := &pgserver.Server{Host: hosts[0]}
	source.SystemID, source.Flushed.Timeline = 7, 2
	source.StartedAt = "1.5"
	r := &receiver{reports: newReporter(nil)}
	r.noteObserved(source, logview.ServerException)
	require.Equal(t, "count of unconditional exceptions", len(r.reports.status.Exceptions), 0)
	expected := []wire.UnconfirmedServer{{Host: "db.example:5432", StartedAt: "1.5", SystemID: 7, Timeline: 2, Exceptions: []wire.AsyncException{newObservedException(logview.ServerException)}}}
	if actual := r.reports.status.UnconfirmedServers; !reflect.DeepEqual(actual, expected) {
		t.Fatalf("UnconfirmedServers is %+v, expected %+v", actual, expected)
	}
	r.clearObserved()
	require.Equal(t, "count of unconfirmed servers after clearObserved", len(r.reports.status.UnconfirmedServers), 0)
}

func TestUnconfirmedExceptionCountsForTheSourcesAddressOrStartTime(t *testing.T) {
	a := &logview.View{Database: walformat.Database{SystemID: 7}, Last: logview.Chunk{Position: walformat.Position{Timeline: 2}}}
	for _, test := range []struct {
		host, startedAt, storedStartedAt string
		expectedCount                    int
	}{{"source:5432", "2.5", "1.5", 1}, {"alias:5432", "1.5", "1.5", 1}, {"copy:5432", "2.5", "1.5", 0}, {"copy:5432", "", "", 0}} {
		report := &wire.ReceiverStatus{UnconfirmedServers: []wire.UnconfirmedServer{
			{Host: test.host, StartedAt: test.startedAt, SystemID: 7, Timeline: 2, Exceptions: []wire.AsyncException{newObservedException(logview.ServerException)}},
		}}
		fence.MergeUnconfirmed(a, report, logview.SourceState{Host: "source:5432", StartedAt: test.storedStartedAt})
		require.Equal(t, "count of exceptions of "+test.host, len(report.Exceptions), test.expectedCount)
	}
}

// A state without the exception can be appended before an outage of the log, and saved after storeObserved has read the previous one.
func TestObservedExceptionOutlastsAPendingCorrection(t *testing.T) {
	const name = "role:loader"
	cluster := clustertest.Start(t, nil)
	ctx, logClient := cluster.NewContext(), cluster.NewClient()
	c := &logview.Cursor{Database: logtest.Database, Next: walformat.Position{Timeline: 1, LSN: 1 << 20}, State: logview.SourceState{ExceptionNames: []string{name}}.EncodeJSON()}
	logtest.WriteWAL(cluster, logClient, c, make([]byte, 1000))
	hosts, err := pgserver.ParseHosts([]string{"host=db.example user=epochlog"}, "epochlog")
	require.NoError(t, err)
	r := &receiver{log: logview.RemoteLog{Client: logClient}, reports: newReporter(nil)}
	r.noteObserved(&pgserver.Server{Format: walformat.Format{Database: logtest.Database}, Host: hosts[0], Flushed: c.Next, IsAccepted: true}, name)
	require.NoError(t, r.storeObserved(ctx))

	c.State = logview.SourceState{}.EncodeJSON()
	if _, err := logClient.AppendAt(ctx, c.Offset, c.EncodeState()); !errors.Is(err, client.ErrConflict) { // An append of storeObserved would displace it.
		require.NoError(t, err)
	}
	a, err := fence.OpenLastSection(ctx, logClient)
	require.NoError(t, err)
	stored, _, err := a.ReadSourceState(ctx)
	require.NoError(t, err)
	if !logview.HasException(r.reports.status.Exceptions, name) && !slices.Contains(stored.ExceptionNames, name) {
		t.Fatalf("neither the report nor the stored state has the exception %s, so a fence would pass", name)
	}
}
