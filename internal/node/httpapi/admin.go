package httpapi

import (
	"context"
	"net/http"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/access"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// clusterMember is what data nodes and witnesses have in common.
type clusterMember interface {
	GetConfiguration() *topology.View
	GetCredentials() *pki.Credentials
}

// logSource is what a data node or a witness knows about the logs.
type logSource interface {
	// findConfiguration returns nil if the process lacks the log, which is an error only if isLinearizable.
	findConfiguration(ctx context.Context, selector logSelector, isLinearizable bool) (*topology.View, error)
	// hasDeleted reports whether the process knows that the log was deleted.
	hasDeleted(ids.LogID) bool
	// describeSelf and describeLogs fill in the parts of a report that depend on the kind of process.
	describeSelf(context.Context, logSelector, *admin.ProcessStatus)
	describeLogs(context.Context, logsRequest, *admin.ProcessLogs)
}

// clusterAPI serves the administration routes that every process has.
type clusterAPI struct {
	self clusterMember
	name string
	// isMemoryBacked is read once, so that a status never waits for a disk.
	isMemoryBacked bool
	// client reaches the other processes under this one's certificate.
	client *admin.Client
	logs   logSource
}

func newClusterAPI(self clusterMember, logs logSource, process *config.Process) *clusterAPI {
	dialer := &transport.Dialer{Credentials: self.GetCredentials(), Cluster: process.Cluster, Proxy: process.Proxy}
	client := admin.NewClientWithHTTP(dialer.NewHTTPClient(), process.Cluster, process.Witnesses)
	return &clusterAPI{self: self, name: process.Name, isMemoryBacked: vfs.IsMemoryBacked(process.DataDirectory), client: client, logs: logs}
}

func (a *clusterAPI) listRoutes() []route {
	return append(a.expandLogRoutes([]logRoute{
		{http.MethodGet, admin.PathProcess, roleAny, rightDiscovery, a.handleGetProcess},
		{http.MethodGet, admin.PathStatus, pki.RoleMonitor, access.AnyRight, a.handleGetStatus},
		{http.MethodGet, admin.PathCheck, pki.RoleMonitor, access.AnyRight, a.handleCheck},
		{http.MethodGet, admin.PathConfiguration, pki.RoleMonitor, rightDiscovery, a.handleGetConfiguration},
		{http.MethodGet, admin.PathRights, pki.RoleReader, topology.RightRead, a.handleGetRights},
	}),
		route{http.MethodGet, admin.PathProcessLogs, roleAny, a.handleGetProcessLogs},
		route{http.MethodGet, admin.PathLogs, pki.RoleMonitor, a.handleListLogs},
		route{http.MethodGet, admin.PathAccess, pki.RoleAdmin, a.handleListGrants},
	)
}

// bindClient returns a client of the selected log that knows this process's record of the cluster.
func (a *clusterAPI) bindClient(selector logSelector) *admin.Client {
	a.client.LearnConfiguration(a.self.GetConfiguration())
	return selector.bindClient(a.client)
}

func (a *clusterAPI) handleGetProcess(selector logSelector, writer http.ResponseWriter, request *http.Request) error {
	query := newQuery(request, "known_epoch", "known_cluster_epoch", "linearizable", "find_serial", "clients")
	knownEpoch, knownClusterEpoch := ids.Epoch(query.getUint("known_epoch")), ids.ClusterEpoch(query.getUint("known_cluster_epoch"))
	isLinearizable, hasClients := query.getBool("linearizable"), query.getBool("clients")
	if query.err != nil {
		return query.err
	} else if hasClients && !getCaller(request).SeesAllLogs() {
		return wire.NewError(wire.CodeForbidden, "parameter clients requires role admin, or role monitor without grants")
	}
	found, err := a.logs.findConfiguration(request.Context(), selector, isLinearizable)
	if err != nil {
		return err
	}
	if found != nil {
		selector.id = &found.Log // The rest of the status must be about the same log.
	}
	status := &admin.ProcessStatus{Name: a.name, MemoryBacked: a.isMemoryBacked, CertificateExpiry: a.self.GetCredentials().GetIdentity().NotAfter}
	status.Build = new(version.GetBuild())
	status.Protocol, status.IncompatiblePeers = wire.ProtocolVersion, transport.ListIncompatiblePeers(request.Context())
	if configuration := a.self.GetConfiguration(); query.has("find_serial") && configuration != nil {
		if getIdentity(request).Role != pki.RoleWitness {
			return wire.NewError(wire.CodeForbidden, "parameter find_serial requires role %s", pki.RoleWitness)
		}
		status.Presenter = a.client.FindPresenter(request.Context(), configuration, query.getString("find_serial"))
	}
	if hasClients {
		status.Clients = a.self.GetCredentials().GetSeenClients().List()
	}
	a.logs.describeSelf(request.Context(), selector, status)
	if refusal := getCaller(request).Check(topology.DefaultLogName, access.AnyRight); selector.isDefault() && refusal != nil {
		if status.Witness == nil { // The client needs only the witnesses to find its own logs.
			return refusal
		}
		status.Witness.RecordedSavedOffset = 0
	}
	status.OmitHiddenLogs(request.Context())
	// Read last, so that it is no older than the epoch in the rest of the status.
	configuration, err := a.logs.findConfiguration(request.Context(), selector, false)
	if err != nil {
		return err
	}
	if configuration != nil && (status.Node == nil || !status.Node.IsAbandoned) &&
		(configuration.Epoch > knownEpoch || knownClusterEpoch != 0 && configuration.ClusterEpoch > knownClusterEpoch) {
		status.Configuration = filterConfiguration(request, configuration)
	}
	return writeJSON(writer, status)
}

// concernsAllLogs reports whether the path of request names no log.
func concernsAllLogs(request *http.Request) bool { return request.PathValue("log") == "" }

func (a *clusterAPI) handleGetStatus(selector logSelector, writer http.ResponseWriter, request *http.Request) error {
	if query := newQuery(request); query.err != nil {
		return query.err
	}
	getStatus := (*admin.Client).GetStatus
	if concernsAllLogs(request) {
		getStatus = (*admin.Client).GetOverview
	}
	status, err := getStatus(a.bindClient(selector), request.Context())
	if err != nil {
		return convertLookupError(err)
	}
	status.Configuration = filterConfiguration(request, status.Configuration)
	return writeJSON(writer, status)
}

func (a *clusterAPI) handleCheck(selector logSelector, writer http.ResponseWriter, request *http.Request) error {
	query := newQuery(request, "max_lag")
	options := admin.CheckOptions{
		MaxLag:                  query.getDuration("max_lag"),
		CertificateWarning:      admin.DefaultCertificateWarning,
		ClientCertificateExpiry: pki.FindExpiry(request.TLS.PeerCertificates, nil),
	}
	if query.err != nil {
		return query.err
	}
	if getCaller(request).SeesAllLogs() {
		options.ClientSerial = getIdentity(request).Serial
	}
	var report admin.CheckReport
	var err error
	if concernsAllLogs(request) {
		report, err = a.bindClient(selector).CheckLogs(request.Context(), "*", options)
	} else {
		report, err = a.bindClient(selector).CheckLog(request.Context(), options)
	}
	if err != nil {
		return convertLookupError(err)
	}
	return writeJSON(writer, report)
}

func (a *clusterAPI) handleGetConfiguration(selector logSelector, writer http.ResponseWriter, request *http.Request) error {
	query := newQuery(request, "linearizable")
	isLinearizable := query.getBool("linearizable")
	if query.err != nil {
		return query.err
	}
	configuration, err := a.logs.findConfiguration(request.Context(), selector, isLinearizable)
	switch {
	case err != nil:
		return err
	case configuration != nil:
		return writeJSON(writer, filterConfiguration(request, configuration))
	case selector.isDefault():
		return wire.NewError(wire.CodeUnavailable, "%s knows no configuration yet", a.name)
	case selector.id != nil && a.logs.hasDeleted(*selector.id):
		return wire.NewError(wire.CodeLogDeleted, "the log %q with ID %d was deleted", selector.name, *selector.id)
	default:
		return wire.NewError(wire.CodeNoReplica, "%s has no record of the log %q; a witness with linearizable=true knows whether it exists", a.name, selector.name)
	}
}

// parseLogPattern returns the parameter "pattern", and the first error of query.
func parseLogPattern(query *query) (string, error) {
	if !query.has("pattern") {
		return "*", query.err
	}
	if err := topology.ValidateLogPattern(query.getString("pattern")); err != nil {
		query.recordError("query parameter pattern: %v", err)
	}
	return query.getString("pattern"), query.err
}

func (a *clusterAPI) handleGetProcessLogs(writer http.ResponseWriter, request *http.Request) error {
	query := newQuery(request, "pattern", "detail", "configurations")
	hasDetail, hasConfigurations := query.getBool("detail"), query.getBool("configurations")
	pattern, err := parseLogPattern(query)
	if err != nil {
		return err
	}
	// The header goes first, so that the client can tell a process with thousands of logs from a frozen one.
	writer.Header().Set("Content-Type", mediaTypeJSON)
	sender := responseSender{writer}
	_ = sender.Send(nil) // A failure to write cannot be reported.
	report := &admin.ProcessLogs{Name: a.name, Logs: []admin.LogReport{}}
	a.logs.describeLogs(request.Context(), logsRequest{pattern, hasDetail, hasConfigurations}, report)
	report.OmitHiddenLogs(request.Context())
	_ = sender.Send(encodeLine(report))
	return nil
}

func (a *clusterAPI) handleListLogs(writer http.ResponseWriter, request *http.Request) error {
	pattern, err := parseLogPattern(newQuery(request, "pattern"))
	if err != nil {
		return err
	}
	a.client.LearnConfiguration(a.self.GetConfiguration())
	list, err := a.client.ListLogs(request.Context(), pattern)
	if err != nil {
		return convertLookupError(err)
	}
	return writeJSON(writer, list)
}
