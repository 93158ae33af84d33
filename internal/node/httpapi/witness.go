package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/node/metrics"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/placement"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/witness"
)

// Witness is the part of witness.Server that the HTTP interface uses.
type Witness interface {
	admin.Committer
	TrustDisks() (wasWaiting bool, err error)
	RestoreConfiguration(restored *topology.View, actor string) (wasWaiting bool, err error)
	GetStatus() witness.Status
	GetLogStatus(ids.LogID) witness.Status
	ListLogStatuses([]*topology.View) []witness.Status
	GetLogHistory(ids.LogID) []topology.HistoryEntry
	PlanLog(*topology.Configuration) placement.Step
	FindLog(name string) *topology.View
	HasDeleted(ids.LogID) bool
	FindLogByID(ids.LogID) *topology.View
	GetConfiguration() *topology.View
	ReadLog(ctx context.Context, name string) (*topology.View, error)
	GetCredentials() *pki.Credentials
	GetBootstrapTicket() string
	AcceptGenesis(ticket string, genesis *topology.View) (start func(), err error)
}

// NewWitnessHandler returns the handler of a witness's TLS port.
func NewWitnessHandler(server Witness, process *config.Process) http.Handler {
	return newRouter(server, listWitnessRoutes(server, process))
}

func listWitnessRoutes(server Witness, process *config.Process) []route {
	api := &witnessAdminAPI{server: server}
	cluster := newClusterAPI(server, api, process)
	api.client = cluster.client
	return slices.Concat(
		cluster.listCommonRoutes(listWitnessProbes(server), metrics.NewWitnessRegistry(server)),
		cluster.listRoutes(),
		cluster.listWitnessOnlyRoutes(api),
		[]route{
			{http.MethodPost, admin.PathTrustDisks, pki.RoleAdmin, api.handleTrustDisks},
			{http.MethodGet, admin.PathBootstrap, pki.RoleAdmin, api.handleGetBootstrapTicket},
			{http.MethodPost, admin.PathBootstrap, pki.RoleAdmin, api.handleBootstrap},
		},
	)
}

// NewWitnessHealthHandler returns the handler of a witness's health listener.
func NewWitnessHealthHandler(server Witness) http.Handler {
	return newHealthHandler(listWitnessProbes(server))
}

func listWitnessProbes(server Witness) []probe {
	return []probe{
		{path: "/livez", check: checkLive},
		{path: "/readyz", check: func(*http.Request) error { return checkVoting(server.GetStatus()) }},
	}
}

// checkVoting makes a rolling restart wait until this witness votes again,
// before it stops the next one.
func checkVoting(status witness.Status) error {
	if !status.IsVoting() {
		return fmt.Errorf("witness does not vote: state is %s and quorum is %t", status.State, status.Quorum)
	}
	return nil
}
