package httpapi

import (
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/epochlog/epochlog/internal/network/access"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// rightDiscovery as the right of a route is access.AnyRight, except that every client may call it for `default`, whose record
// names the cluster's processes. The handler must then pass that record through filterConfiguration.
const rightDiscovery topology.Rights = 0

// logLabel names the log of a metric. A metric without it describes the process or `default`.
const logLabel = "log"

// getCaller returns the client of a request that the router has admitted, under the grants at the request's start.
func getCaller(request *http.Request) access.Caller {
	caller, _ := access.FindCaller(request.Context())
	return caller
}

// checkAccess precedes any lookup of the log, so that its refusal is the same for a name that does not exist.
func (a *clusterAPI) checkAccess(request *http.Request, selector logSelector, right topology.Rights) error {
	if right == rightDiscovery && selector.isDefault() {
		return nil
	} else if right == rightDiscovery {
		right = access.AnyRight
	}
	requirement := access.FindRequirement(request.Context())
	requirement.LogName, requirement.Right = selector.name, right
	if getCaller(request).Check(selector.name, right) == nil {
		return nil
	}
	// Clients take a refusal as final, so one from grants that are missing or may be outdated is CodeUnavailable.
	_, isWitness := a.logs.(*witnessAdminAPI)
	isLinearizable := parseQuery(request).getBool("linearizable") || isWitness && request.Method != http.MethodGet
	configuration, err := a.logs.findConfiguration(request.Context(), logSelector{name: topology.DefaultLogName}, isLinearizable)
	if err != nil {
		return err
	} else if configuration == nil {
		return wire.NewError(wire.CodeUnavailable, "%s knows no configuration yet", a.name)
	}
	return requirement.Check(&configuration.Cluster)
}

// checkAccessAgain precedes the effect of a request on a node, since the grants may have changed while its body arrived.
// The witnesses check a change when they commit it.
func (a *clusterAPI) checkAccessAgain(request *http.Request) error {
	if configuration := a.self.GetConfiguration(); configuration != nil {
		return access.FindRequirement(request.Context()).Check(&configuration.Cluster)
	}
	return nil
}

// filterConfiguration returns what the client of request gets of configuration, which may be nil.
// The grants can outweigh the rest a hundred times, so only a witness gets them, to restore the cluster's record from a node.
func filterConfiguration(request *http.Request, configuration *topology.View) *topology.View {
	if configuration == nil {
		return nil
	}
	filtered, caller := *configuration, getCaller(request)
	if configuration.Log != ids.DefaultLog || caller.Role != pki.RoleWitness {
		filtered.Grants = nil
	}
	if configuration.Log == ids.DefaultLog && !caller.CanSee(topology.DefaultLogName) {
		filtered.Configuration = configuration.ExtractMembership()
	}
	return &filtered
}

// filterMetrics returns the metrics of gatherer that describe the logs which caller may see.
func filterMetrics(gatherer prometheus.Gatherer, caller access.Caller) prometheus.Gatherer {
	return prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		families, err := gatherer.Gather()
		for _, family := range families {
			family.Metric = slices.DeleteFunc(family.Metric, func(metric *dto.Metric) bool {
				return !caller.CanSee(getMetricLogName(metric))
			})
		}
		return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool { return len(family.Metric) == 0 }), err
	})
}

func getMetricLogName(metric *dto.Metric) string {
	for _, label := range metric.GetLabel() {
		if label.GetName() == logLabel {
			return label.GetValue()
		}
	}
	return topology.DefaultLogName
}

// handleGetRights lets `postgres serve`, which passes a log's records on, apply the grants of its own clients.
func (a *clusterAPI) handleGetRights(selector logSelector, writer http.ResponseWriter, request *http.Request) error {
	query := newQuery(request, "certificate")
	if err := topology.ValidateName("query parameter certificate", query.getString("certificate")); err != nil {
		query.recordError("%v", err)
	}
	if query.err != nil {
		return query.err
	}
	configuration := a.self.GetConfiguration()
	if configuration == nil {
		return wire.NewError(wire.CodeUnavailable, "%s knows no configuration yet", a.name)
	}
	rights := configuration.Grants.FindRights(query.getString("certificate"), selector.name)
	return writeJSON(writer, admin.GrantedRights{Epoch: configuration.Epoch, Rights: rights})
}

func (a *clusterAPI) handleListGrants(writer http.ResponseWriter, request *http.Request) error {
	query := newQuery(request, "linearizable")
	isLinearizable := query.getBool("linearizable")
	if query.err != nil {
		return query.err
	}
	configuration, err := a.logs.findConfiguration(request.Context(), logSelector{name: topology.DefaultLogName}, isLinearizable)
	if err != nil {
		return err
	} else if configuration == nil {
		return wire.NewError(wire.CodeUnavailable, "%s knows no configuration yet", a.name)
	}
	return writeJSON(writer, admin.NewGrantList(configuration))
}
