package session

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/producer"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// startMembersQuery returns a Session that has no append, and the results of its query.
func startMembersQuery(t *testing.T, seeds, witnesses []wire.Endpoint) (f *fixture, results *[]error) {
	f, results = &fixture{now: newFixture(t).now}, new([]error)
	f.Session = New(NewCluster(seeds, witnesses), producer.New(ids.ProducerID{1}, 1<<20), f, 0.5)
	f.StartQuery(&Query{Kind: QueryMembers, Done: func(_ wire.Bounds, err error) { *results = append(*results, err) }})
	return f, results
}

func TestIdleSessionReplacesItsOnlyLinkToAStandby(t *testing.T) {
	f, _ := startMembersQuery(t, []wire.Endpoint{{Name: "standby"}}, nil)
	f.HandleConnected(f.opened[0])
	f.announce(f.opened[0], 1, false)
	f.advanceClock(2 * watcherLifetime)
	require.Equal(t, "existence of a link to the primary", f.findLink(testEndpoint.Name) != nil, true)
}

func TestRejectionByMostNodesDoesNotWaitForASilentOne(t *testing.T) {
	rejection := wire.NewError(wire.CodeForbidden, "revoked")
	f, results := startMembersQuery(t, []wire.Endpoint{{Name: "first"}, {Name: "second"}, {Name: "silent"}}, nil)
	for index := range 2 {
		require.Equal(t, "count of results", len(*results), 0)
		f.HandleLinkError(f.opened[index], rejection, true)
		f.advanceClock(rejectionGrace)
	}
	require.Equal(t, "count of results", len(*results), 1)
	require.ErrorIs(t, (*results)[0], rejection)
}

func TestAnotherClusterAtTheOnlyAddressLeavesTimeForAWitness(t *testing.T) {
	rejection := wire.NewError(wire.CodeWrongCluster, "another cluster")
	f, results := startMembersQuery(t, []wire.Endpoint{testEndpoint}, []wire.Endpoint{{Name: "witness"}})
	f.HandleLinkError(f.opened[0], rejection, true)
	require.Equal(t, "count of results at once", len(*results), 0)
	f.advanceClock(rejectionGrace)
	require.Equal(t, "count of results without a witness's answer", len(*results), 1)
}
