package cli

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
)

// haltedWitness is an http.RoundTripper that answers the first dry run with plan, refuses any later one, and records the commit.
type haltedWitness struct {
	configuration *topology.View
	plan          admin.Outcome
	dryRunCount   int
	committed     topology.Change
}

func (w *haltedWitness) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder, body := httptest.NewRecorder(), any(w.plan)
	var change admin.ChangeRequest
	switch {
	case request.URL.Path == admin.PathProcess:
		body = admin.ProcessStatus{
			Name: "witness-1", Configuration: w.configuration,
			Witness: &witness.Status{Name: "witness-1", Epoch: w.configuration.Epoch, State: witness.StateLeader, Quorum: true},
		}
	case json.NewDecoder(request.Body).Decode(&change) != nil:
		recorder.WriteHeader(http.StatusBadRequest)
	case !change.DryRun:
		w.committed = change.Change
	default:
		if w.dryRunCount++; w.dryRunCount > 1 {
			recorder.WriteHeader(http.StatusConflict)
			body = admin.ResponseError{Outcome: "refused"}
		}
	}
	err := json.NewEncoder(recorder).Encode(body)
	response := recorder.Result()
	identity := &url.URL{Scheme: "epochlog", Host: "cluster", Path: "/witness/witness-1"}
	response.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{URIs: []*url.URL{identity}, SerialNumber: big.NewInt(1)}}}
	return response, err
}

func TestRecoveryOfWitnessesPermitsDataLossOnlyIfItsPlanDid(t *testing.T) {
	policy := topology.NewPolicy(topology.HistoryWindow{UntilTrim: true})
	policy.SyncStandbys = 0
	configuration, err := topology.NewGenesis("cluster",
		[]topology.Member{{Name: "main-1", Site: "main", Address: "main-1.invalid:7400", SyncEligible: true}},
		[]topology.Witness{{Name: "witness-1", Site: "main", Address: "witness-1.invalid:7400"}}, policy)
	require.NoError(t, err)
	for givesUpEpochs, expected := range map[bool]topology.Kind{false: topology.KindTrustDisks, true: topology.KindAllowDataLoss} {
		server := &haltedWitness{configuration: configuration, plan: admin.Outcome{PreviousEpoch: 1, Epoch: 2, GivesUpEpochs: givesUpEpochs}}
		seeds := []wire.Endpoint{{Name: "witness-1", Address: "witness-1.invalid:7400"}}
		command := newFailoverCommand()
		command.SetContext(t.Context())
		command.SetIn(strings.NewReader(""))
		command.SetErr(io.Discard)
		client := admin.NewClientWithHTTP(&http.Client{Transport: server}, "cluster", seeds)
		_, _, err = new(changeFlags).commitChange(command, client, topology.Change{Kind: topology.KindAllowDataLoss})
		require.NoError(t, err)
		require.Equal(t, "the committed kind", server.committed.Kind, expected)
		require.Equal(t, "the committed value", server.committed.Value, topology.AppointNobody)
	}
}
