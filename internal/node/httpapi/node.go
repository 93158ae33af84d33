package httpapi

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/access"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/node/metrics"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// Node is the part of node.Replica that the HTTP interface uses.
type Node interface {
	GetLogID() ids.LogID
	Append(ctx context.Context, message wire.Append, releasePayload func()) wire.AppendResult
	Read(ctx context.Context, request wire.ReadRequest, sink wire.ReadSink) error
	RunRead(ctx context.Context, peer *pki.Identity, request *wire.ReadRequest, read func(context.Context) error) error
	GetBounds(context.Context) (wire.Bounds, error)
	GetBoundsWithoutWaking(context.Context) (wire.Bounds, error)
	ConfirmFence(context.Context, ids.Epoch) (wire.Cursor, error)
	RunConsumerRequest(ctx context.Context, request *replication.ConsumerRequest) replication.ConsumerResult
	GetLocation() wire.Location
	GetStatus() wire.NodeStatus
	ListReceivers() []wire.ReceiverStatus
	GetConfiguration() *topology.View
	GetCredentials() *pki.Credentials
	GetLog() *wal.Log
	VerifyArchive(ctx context.Context, from ids.Offset, duration time.Duration) (wire.ArchiveCheck, error)
	GetCollector() prometheus.Collector
}

// Host is the part of node.Host that the HTTP interface uses.
type Host[Replica any] interface {
	// FindReplicaByName returns the zero value if there is no open replica.
	FindReplicaByName(name string) Replica
	ListReplicas() []Replica
	ListFailedReplicas() []wire.ReplicaFailure
	HasDeleted(ids.LogID) bool
}

type comparableNode interface {
	comparable
	Node
}

// hostAdapter is a Host without its type of replica.
type hostAdapter[Replica comparableNode] struct{ Host[Replica] }

func (h hostAdapter[Replica]) FindReplicaByName(name string) Node {
	if replica := h.Host.FindReplicaByName(name); replica != *new(Replica) {
		return replica
	}
	return nil
}

func (h hostAdapter[Replica]) ListReplicas() (nodes []Node) {
	for _, replica := range h.Host.ListReplicas() {
		nodes = append(nodes, replica)
	}
	return nodes
}

// findReplica returns nil unless host has a replica of the selected log.
func findReplica(host Host[Node], selector logSelector) Node {
	if node := host.FindReplicaByName(selector.name); node != nil && selector.matches(node.GetLogID()) {
		return node
	}
	return nil
}

// findReplicaFailure returns why host cannot run its replica of the selected log, or "".
func findReplicaFailure(host Host[Node], selector logSelector) string {
	for _, failure := range host.ListFailedReplicas() {
		if selector.id == nil && failure.Name == selector.name || selector.id != nil && failure.Log == *selector.id {
			return failure.Reason
		}
	}
	return ""
}

// hostAPI holds what the logs of a data node share.
type hostAPI struct {
	host    Host[Node]
	process *config.Process
	cluster *clusterAPI
	bodies  bodyBudget
	pacer   *digestPacer
}

// nodeAPI serves one request from one replica.
type nodeAPI struct {
	*hostAPI
	node    Node
	logName string
}

// NewNodeHandler returns the handler of a data node's TLS port.
func NewNodeHandler[Replica comparableNode](host Host[Replica], process *config.Process) http.Handler {
	return newRouter(host.FindReplicaByName(topology.DefaultLogName), listNodeRoutes(hostAdapter[Replica]{host}, process))
}

func listNodeRoutes(host Host[Node], process *config.Process) []route {
	api := &hostAPI{host: host, process: process, bodies: newBodyBudget()}
	defaultNode := host.FindReplicaByName(topology.DefaultLogName)
	api.cluster, api.pacer = newClusterAPI(defaultNode, api, process), &digestPacer{getLogEnd: api.sumLogEnds}
	routes := api.cluster.expandLogRoutes([]logRoute{
		{http.MethodPost, "/v1/producers", pki.RoleWriter, topology.RightAppend, api.withReplica((*nodeAPI).handleCreateProducer)},
		{http.MethodPost, "/v1/records", pki.RoleWriter, topology.RightAppend, api.withReplica((*nodeAPI).handleAppend)},
		{http.MethodGet, "/v1/records", pki.RoleReader, topology.RightRead, api.withReplica((*nodeAPI).handleReadStream)},
		{http.MethodGet, "/v1/records/{offset}", pki.RoleReader, topology.RightRead, api.withReplica((*nodeAPI).handleReadRecord)},
		{http.MethodGet, "/v1/bounds", pki.RoleReader, access.AnyRight, api.withReplica((*nodeAPI).handleGetBounds)},
		{http.MethodGet, admin.PathWriterFenceCursor, pki.RoleWitness, access.AnyRight, api.withReplica((*nodeAPI).handleConfirmFence)},
		{http.MethodGet, admin.PathSegments, pki.RoleAdmin, topology.RightRead, api.withReplica((*nodeAPI).handleListSegments)},
		{http.MethodGet, admin.PathDigests, pki.RoleAdmin, topology.RightRead, api.withReplica((*nodeAPI).handleComputeDigests)},
		{http.MethodGet, admin.PathArchiveCheck, pki.RoleAdmin, topology.RightRead, api.withReplica((*nodeAPI).handleCheckArchive)},
	})
	routes = append(routes, api.cluster.expandLogRoutes(api.listConsumerRoutes())...)
	for _, entry := range api.cluster.listWitnessOnlyRoutes(nil) {
		entry.handle = api.referToWitnesses
		routes = append(routes, entry)
	}
	registry := metrics.NewNodeRegistry(defaultNode)
	registry.MustRegister(metrics.NewHostCollector[Node](host))
	return slices.Concat(routes, api.cluster.listRoutes(), api.cluster.listCommonRoutes(listNodeProbes(host), registry))
}

// withReplica adapts a handler that needs this node's replica of the log.
func (a *hostAPI) withReplica(handle func(*nodeAPI, http.ResponseWriter, *http.Request) error) logHandler {
	return func(selector logSelector, writer http.ResponseWriter, request *http.Request) error {
		node := findReplica(a.host, selector)
		if node == nil {
			return a.referToReplicas(request.Context(), selector)
		}
		setLogIDHeader(writer, node.GetLogID())
		return handle(&nodeAPI{hostAPI: a, node: node, logName: selector.name}, writer, request)
	}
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
