package postgres

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestReceiverThatHasNotStreamedReportsExceptionsWithTheirServer(t *testing.T) {
	hosts, err := parseHosts([]string{"host=db.example port=5432 user=epochlog"}, "epochlog")
	require.NoError(t, err)
	source := &server{host: hosts[0]}
	source.systemID, source.flushed.Timeline = 7, 2
	source.startedAt = "1.5"
	r := &receiver{reports: newReporter(nil)}
	r.noteObserved(source, serverException)
	require.Equal(t, "count of unconditional exceptions", len(r.reports.status.Exceptions), 0)
	expected := []wire.UnconfirmedServer{{Host: "db.example:5432", StartedAt: "1.5", SystemID: 7, Timeline: 2, Exceptions: []wire.AsyncException{newObservedException(serverException)}}}
	if actual := r.reports.status.UnconfirmedServers; !reflect.DeepEqual(actual, expected) {
		t.Fatalf("UnconfirmedServers is %+v, expected %+v", actual, expected)
	}
	r.clearObserved()
	require.Equal(t, "count of unconfirmed servers after clearObserved", len(r.reports.status.UnconfirmedServers), 0)
}

func TestUnconfirmedExceptionCountsForTheSourcesAddressOrStartTime(t *testing.T) {
	a := &archive{database: database{systemID: 7}, last: chunk{Position: Position{Timeline: 2}}}
	for _, test := range []struct {
		host, startedAt, storedStartedAt string
		expectedCount                    int
	}{{"source:5432", "2.5", "1.5", 1}, {"alias:5432", "1.5", "1.5", 1}, {"copy:5432", "2.5", "1.5", 0}, {"copy:5432", "", "", 0}} {
		report := &wire.ReceiverStatus{UnconfirmedServers: []wire.UnconfirmedServer{
			{Host: test.host, StartedAt: test.startedAt, SystemID: 7, Timeline: 2, Exceptions: []wire.AsyncException{newObservedException(serverException)}},
		}}
		a.mergeUnconfirmed(report, sourceState{Host: "source:5432", StartedAt: test.storedStartedAt})
		require.Equal(t, "count of exceptions of "+test.host, len(report.Exceptions), test.expectedCount)
	}
}

// A state without the exception can be appended before an outage of the log, and saved after storeObserved has read the previous one.
func TestObservedExceptionOutlastsAPendingCorrection(t *testing.T) {
	const name = "role:loader"
	cluster := clustertest.Start(t, nil)
	ctx, logClient := cluster.NewContext(), cluster.NewClient()
	c := &cursor{database: testDatabase, next: Position{Timeline: 1, LSN: 1 << 20}, state: sourceState{ExceptionNames: []string{name}}.encodeJSON()}
	writeWAL(cluster, logClient, c, make([]byte, 1000))
	hosts, err := parseHosts([]string{"host=db.example user=epochlog"}, "epochlog")
	require.NoError(t, err)
	r := &receiver{log: remoteLog{logClient}, reports: newReporter(nil)}
	r.noteObserved(&server{walFormat: walFormat{database: testDatabase}, host: hosts[0], flushed: c.next, isAccepted: true}, name)
	require.NoError(t, r.storeObserved(ctx))

	c.state = sourceState{}.encodeJSON()
	if _, err := logClient.AppendAt(ctx, c.offset, c.encodeState()); !errors.Is(err, client.ErrConflict) { // An append of storeObserved would displace it.
		require.NoError(t, err)
	}
	a, err := openLastSection(ctx, logClient)
	require.NoError(t, err)
	stored, _, err := a.readSourceState(ctx)
	require.NoError(t, err)
	if !hasException(r.reports.status.Exceptions, name) && !slices.Contains(stored.ExceptionNames, name) {
		t.Fatalf("neither the report nor the stored state has the exception %s, so a fence would pass", name)
	}
}
