package httpapi

import (
	"context"
	"net/http"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// clusterMember is what data nodes and witnesses have in common.
type clusterMember interface {
	GetConfiguration() *topology.View
	GetCredentials() *pki.Credentials
}

// clusterAPI serves the administration routes that every process has.
type clusterAPI struct {
	self clusterMember
	name string
	// isMemoryBacked is read once, so that a status never waits for a disk.
	isMemoryBacked bool
	// client reaches the other processes under this one's certificate.
	client *admin.Client
	// describeSelf fills in the part of a ProcessStatus that depends on the kind
	// of process.
	describeSelf func(context.Context, *admin.ProcessStatus)
}

func newClusterAPI(self clusterMember, process *config.Process, describeSelf func(context.Context, *admin.ProcessStatus)) *clusterAPI {
	dialer := &transport.Dialer{Credentials: self.GetCredentials(), Cluster: process.Cluster, Proxy: process.Proxy}
	client := admin.NewClientWithHTTP(dialer.NewHTTPClient(), process.Cluster, process.Witnesses)
	return &clusterAPI{self: self, name: process.Name, isMemoryBacked: vfs.IsMemoryBacked(process.DataDirectory), client: client, describeSelf: describeSelf}
}

func (a *clusterAPI) listRoutes() []route {
	return []route{
		{http.MethodGet, admin.PathProcess, roleAny, a.handleGetProcess},
		{http.MethodGet, admin.PathStatus, pki.RoleMonitor, a.handleGetStatus},
		{http.MethodGet, admin.PathCheck, pki.RoleMonitor, a.handleCheck},
		{http.MethodGet, admin.PathConfiguration, pki.RoleMonitor, a.handleGetConfiguration},
	}
}

// refuseNonMember guards the only route that admits nodes and witnesses.
func (a *clusterAPI) refuseNonMember(peer pki.Identity) error {
	configuration := a.self.GetConfiguration()
	if peer.Role.IsServer() && configuration != nil && !configuration.HasProcess(peer.Name, peer.Role == pki.RoleWitness) {
		return wire.NewError(wire.CodeForbidden, "%s %s is not a member of the cluster in epoch %d", peer.Role, peer.Name, configuration.Epoch)
	}
	return nil
}

func (a *clusterAPI) handleGetProcess(writer http.ResponseWriter, request *http.Request) error {
	if err := a.refuseNonMember(getIdentity(request)); err != nil {
		return err
	}
	query := newQuery(request, "known_epoch", "find_serial")
	knownEpoch := ids.Epoch(query.getUint("known_epoch"))
	if query.err != nil {
		return query.err
	}
	status := &admin.ProcessStatus{Name: a.name, MemoryBacked: a.isMemoryBacked, CertificateExpiry: a.self.GetCredentials().GetIdentity().NotAfter}
	status.Protocol, status.IncompatiblePeers = wire.ProtocolVersion, transport.ListIncompatiblePeers(request.Context())
	if configuration := a.self.GetConfiguration(); query.has("find_serial") && configuration != nil {
		if getIdentity(request).Role != pki.RoleWitness {
			return wire.NewError(wire.CodeForbidden, "parameter find_serial requires role %s", pki.RoleWitness)
		}
		status.Presenter = a.client.FindPresenter(request.Context(), configuration, query.getString("find_serial"))
	}
	a.describeSelf(request.Context(), status)
	// Read last, so that it is no older than the epoch in the rest of the status.
	if configuration := a.self.GetConfiguration(); configuration != nil && configuration.Epoch > knownEpoch && (status.Node == nil || !status.Node.IsAbandoned) {
		status.Configuration = configuration
	}
	return writeJSON(writer, status)
}

func (a *clusterAPI) collectStatus(ctx context.Context) (*admin.Status, error) {
	a.client.LearnConfiguration(a.self.GetConfiguration())
	status, err := a.client.GetStatus(ctx)
	if err != nil {
		return nil, newError(wire.CodeUnavailable, err.Error())
	}
	return status, nil
}

func (a *clusterAPI) handleGetStatus(writer http.ResponseWriter, request *http.Request) error {
	if query := newQuery(request); query.err != nil {
		return query.err
	}
	status, err := a.collectStatus(request.Context())
	if err != nil {
		return err
	}
	return writeJSON(writer, status)
}

func (a *clusterAPI) handleCheck(writer http.ResponseWriter, request *http.Request) error {
	query := newQuery(request, "max_lag")
	options := admin.CheckOptions{
		MaxLag:                  query.getDuration("max_lag"),
		CertificateWarning:      admin.DefaultCertificateWarning,
		ClientCertificateExpiry: pki.FindExpiry(request.TLS.PeerCertificates, nil),
	}
	if query.err != nil {
		return query.err
	}
	status, err := a.collectStatus(request.Context())
	if err != nil {
		return err
	}
	return writeJSON(writer, admin.CheckStatus(status, options))
}

func (a *clusterAPI) handleGetConfiguration(writer http.ResponseWriter, request *http.Request) error {
	query := newQuery(request, "linearizable")
	isLinearizable := query.getBool("linearizable")
	if query.err != nil {
		return query.err
	}
	configuration := a.self.GetConfiguration()
	if isLinearizable {
		server, isWitness := a.self.(Witness)
		if !isWitness {
			return wire.NewError(wire.CodeMalformed, "parameter linearizable requires a witness, but %s is a data node", a.name)
		}
		var err error
		if configuration, err = server.ReadConfiguration(request.Context()); err != nil {
			return newError(wire.CodeUnavailable, err.Error())
		}
	}
	if configuration == nil {
		return wire.NewError(wire.CodeUnavailable, "%s knows no configuration yet", a.name)
	}
	return writeJSON(writer, configuration)
}
