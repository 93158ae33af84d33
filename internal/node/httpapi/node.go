package httpapi

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/node/metrics"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// Node is the part of node.Replica that the HTTP interface uses.
type Node interface {
	Append(context.Context, wire.Append) wire.AppendResult
	Read(ctx context.Context, request wire.ReadRequest, sink wire.ReadSink) error
	GetBounds(context.Context) (wire.Bounds, error)
	GetLocation() wire.Location
	GetStatus() wire.NodeStatus
	ListReceivers() []wire.ReceiverStatus
	GetConfiguration() *topology.View
	GetCredentials() *pki.Credentials
	GetLog() *wal.Log
	VerifyArchive(ctx context.Context, from ids.Offset, duration time.Duration) (wire.ArchiveCheck, error)
	GetCollector() prometheus.Collector
}

type nodeAPI struct {
	node    Node
	cluster ids.ClusterID
	bodies  bodyBudget
}

// NewNodeHandler returns the handler of a data node's TLS port.
func NewNodeHandler(node Node, process *config.Process) http.Handler {
	return newRouter(listNodeRoutes(node, process))
}

func listNodeRoutes(node Node, process *config.Process) []route {
	api := &nodeAPI{node: node, cluster: process.Cluster, bodies: newBodyBudget()}
	routes := []route{
		{http.MethodPost, "/v1/producers", pki.RoleWriter, api.handleCreateProducer},
		{http.MethodPost, "/v1/records", pki.RoleWriter, api.handleAppend},
		{http.MethodGet, "/v1/records", pki.RoleReader, api.handleReadStream},
		{http.MethodGet, "/v1/records/{offset}", pki.RoleReader, api.handleReadRecord},
		{http.MethodGet, "/v1/bounds", pki.RoleReader, api.handleGetBounds},
	}
	routes = append(routes, listCommonRoutes(listNodeProbes(node), metrics.NewNodeRegistry(node))...)
	return append(routes, listNodeAdminRoutes(node, process)...)
}

func (a *nodeAPI) handleGetBounds(writer http.ResponseWriter, request *http.Request) error {
	if query := newQuery(request); query.err != nil {
		return query.err
	}
	bounds, err := a.getBounds(request.Context(), defaultTimeout)
	if err != nil {
		return err
	}
	return writeJSON(writer, bounds)
}

func (a *nodeAPI) getBounds(ctx context.Context, timeout time.Duration) (wire.Bounds, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	bounds, err := a.node.GetBounds(ctx)
	if failure, found := errors.AsType[*wire.Error](err); found {
		return bounds, a.newNodeError(failure.Code, failure.Message)
	}
	if err != nil && ctx.Err() != nil {
		return bounds, wire.NewError(wire.CodeUnavailable, "the primary could not confirm its term within %s", timeout)
	}
	return bounds, err
}

// newNodeError adds a pointer to the primary when the client needs one. It is
// not a redirect, because curl --fail exits with 0 on a redirect that it does
// not follow, and a script would take that for a saved append.
func (a *nodeAPI) newNodeError(code wire.Code, message string) *Error {
	failure := newError(code, message)
	if code != wire.CodeNotPrimary && code != wire.CodeDeposed {
		return failure
	}
	if location := a.node.GetLocation(); location.Term > 0 && len(location.Members) > 0 {
		if primary := location.Members[0].Endpoint; primary.Name != a.node.GetStatus().Name {
			failure.Primary = &primary
		}
	}
	return failure
}
