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
	r := &receiver{reports: newReporter(nil)}
	r.noteObserved(source, serverException)
	require.Equal(t, "count of unconditional exceptions", len(r.reports.status.Exceptions), 0)
	expected := []wire.UnconfirmedServer{{Host: "db.example:5432", SystemID: 7, Timeline: 2, Exceptions: []wire.AsyncException{newObservedException(serverException)}}}
	if actual := r.reports.status.UnconfirmedServers; !reflect.DeepEqual(actual, expected) {
		t.Fatalf("UnconfirmedServers is %+v, expected %+v", actual, expected)
	}
	r.clearObserved()
	require.Equal(t, "count of unconfirmed servers after clearObserved", len(r.reports.status.UnconfirmedServers), 0)
}
