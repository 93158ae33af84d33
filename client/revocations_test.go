package client

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// startReportingWitness serves a configuration of the node "second", as modify leaves it.
func (f *fakeCluster) startReportingWitness(name string, modify func(*topology.View)) Endpoint {
	members := []topology.Member{{Name: "second", Site: "main", Address: f.nodes[1].endpoint.Address, SyncEligible: true}}
	policy := topology.NewPolicy(topology.HistoryWindow{UntilTrim: true})
	policy.SyncStandbys = 0
	witnesses := []topology.Witness{{Name: "current", Site: "main", Address: "current.invalid:7400"}}
	configuration, err := topology.NewGenesis(f.authority.Cluster, members, witnesses, policy)
	require.NoError(f.t, err)
	modify(configuration)
	return f.startWitnessWith(name, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(configuration)
	}))
}

// waitForRefusal fails unless a dial of the first node ends with expectedText.
func (f *fakeCluster) waitForRefusal(options Options, expectedText string) {
	c := f.openClient(options)
	var err error
	for deadline := time.Now().Add(time.Minute); err == nil && time.Now().Before(deadline); { // A busy host can delay the answers.
		conn, dialErr := c.cluster.dialNode(f.t.Context(), f.nodes[0].endpoint, wire.ServiceRead)
		if err = dialErr; err == nil {
			_ = conn.Close()
		}
	}
	require.ErrorContains(f.t, err, expectedText)
}

func TestClientRefusesAServerThatOnlyOneWitnessKnowsToBeGone(t *testing.T) {
	for expectedText, modify := range map[string]func(*topology.View){
		"node first (serial": func(c *topology.View) {
			c.Revocations = []Revocation{{Name: "first", IssuedBefore: time.Now()}}
		},
		"first was removed": func(c *topology.View) {
			c.Tombstones = []topology.Tombstone{{Member: topology.Member{Name: "first"}, Removed: 1}}
		},
	} {
		f := newFakeCluster(t)
		options := f.newOptions(f.authority)
		for index, modify := range []func(*topology.View){func(*topology.View) {}, modify} {
			options.Witnesses = append(options.Witnesses, f.startReportingWitness(fmt.Sprint("witness-", index), modify))
		}
		f.waitForRefusal(options, expectedText)
	}
}

func TestRevokedWitnessCannotKeepTheClientFromHearingAnother(t *testing.T) {
	f := newFakeCluster(t)
	revoke := func(names ...string) func(*topology.View) {
		return func(c *topology.View) {
			for _, name := range names {
				c.Revocations = append(c.Revocations, Revocation{Name: name, IssuedBefore: time.Now()})
			}
		}
	}
	former, current := f.startReportingWitness("former", revoke("current")), f.startReportingWitness("current", revoke("former", "first"))
	c := f.openClient(f.newOptions(f.authority))
	c.fetchConfiguration(t.Context(), former)
	c.fetchConfiguration(t.Context(), current)
	_, err := c.cluster.dialNode(t.Context(), f.nodes[0].endpoint, wire.ServiceRead)
	require.ErrorContains(t, err, "is revoked")
}
