package postgres

import (
	"reflect"
	"testing"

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
