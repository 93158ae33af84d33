package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/epochlog/epochlog/internal/hint"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	logPathPattern = admin.PathLogs + "/{log}"
	// logIDHeader has, in a response, the ID of the log that has served the request.
	logIDHeader = "Epochlog-Log-Id"
)

// logSelector is the log that a request names.
type logSelector struct {
	name string
	// id is set if the request pins the log's ID.
	id *ids.LogID
}

func (s logSelector) isDefault() bool { return s.name == topology.DefaultLogName }

// matches reports whether the request may reach the log of its name that has this ID.
func (s logSelector) matches(id ids.LogID) bool { return s.id == nil || *s.id == id }

// bindClient returns the client of the log.
func (s logSelector) bindClient(cluster *admin.Client) *admin.Client {
	switch {
	case s.isDefault():
		return cluster
	case s.id == nil:
		return cluster.ForLog(s.name)
	default:
		return cluster.ForLogID(s.name, *s.id)
	}
}

// selectLog is the only function that reads the log of a request. A path outside admin.PathLogs means `default`.
func selectLog(request *http.Request) (logSelector, error) {
	selector := logSelector{name: request.PathValue("log")}
	if selector.name == "" {
		return logSelector{name: topology.DefaultLogName}, nil
	}
	if err := topology.ValidateLogName(selector.name); err != nil {
		return selector, wire.NewError(wire.CodeMalformed, "%v", err)
	}
	parameters := parseQuery(request)
	if parameters.has(admin.ParameterLogID) {
		selector.id = new(ids.LogID(parameters.getUint(admin.ParameterLogID)))
	}
	if selector.id != nil && (*selector.id == ids.DefaultLog) != selector.isDefault() {
		parameters.recordError("query parameter log_id is %d for the log %q, but ID 0 belongs to `default`, which has no other",
			*selector.id, selector.name)
	}
	return selector, parameters.err
}

// logHandler handles a request that concerns one log.
type logHandler func(logSelector, http.ResponseWriter, *http.Request) error

// logRoute is a route that concerns one log. Its path is the one that means `default`.
type logRoute struct {
	method, path string
	role         pki.Role
	right        topology.Rights
	handle       logHandler
}

// expandLogRoutes returns each route under its own path, and under that of a named log.
func (a *clusterAPI) expandLogRoutes(logRoutes []logRoute) (routes []route) {
	for _, entry := range logRoutes {
		handle := a.requireRight(entry.right, entry.handle)
		routes = append(routes,
			route{entry.method, entry.path, entry.role, handle},
			route{entry.method, getNamedLogPath(entry.path), entry.role, handle})
	}
	return routes
}

func getNamedLogPath(path string) string { return logPathPattern + strings.TrimPrefix(path, "/v1") }

// requireRight is the only way to a logHandler.
func (a *clusterAPI) requireRight(right topology.Rights, handle logHandler) func(http.ResponseWriter, *http.Request) error {
	return func(writer http.ResponseWriter, request *http.Request) error {
		selector, err := selectLog(request)
		if err != nil {
			return err
		}
		if err := a.checkAccess(request, selector, right); err != nil {
			return err
		}
		return handle.serve(selector, writer, request)
	}
}

func (h logHandler) serve(selector logSelector, writer http.ResponseWriter, request *http.Request) (err error) {
	if err = h(selector, writer, request); err == nil || selector.isDefault() {
		return err
	}
	if request.Method == http.MethodGet {
		err = convertReadError(err)
	}
	failure := *convertError(err)
	failure.Message = hint.AddLogFlag(failure.Message, selector.name)
	return &failure
}

func setLogIDHeader(writer http.ResponseWriter, id ids.LogID) {
	writer.Header().Set(logIDHeader, strconv.FormatUint(uint64(id), 10))
}

// convertLookupError is for an error of an admin.Client that reads the state of a log.
func convertLookupError(err error) error {
	switch response, _ := errors.AsType[*admin.ResponseError](err); {
	case !admin.IsUnknownLog(err):
		return newError(wire.CodeUnavailable, err.Error())
	case response.Code == wire.CodeLogDeleted.String():
		failure := newError(wire.CodeLogDeleted, err.Error())
		failure.Deleted = response.Deleted
		return failure
	default:
		return newUnknownLogError(err, response.Deleted)
	}
}

func newUnknownLogError(cause error, wasDeleted bool) *Error {
	failure := newError(wire.CodeUnknownLog, cause.Error())
	failure.Deleted = wasDeleted
	return failure
}

// referToReplicas returns the refusal of a node that has no open replica of the log. It has the form of a standby's refusal of an append.
func (a *hostAPI) referToReplicas(ctx context.Context, selector logSelector) error {
	configuration, err := a.cluster.bindClient(selector).LocateLog(ctx)
	if err != nil {
		return convertLookupError(err)
	}
	failure := newError(wire.CodeNotPrimary, fmt.Sprintf("%s has no open replica of the log %q", a.process.Name, selector.name))
	var names []string
	for _, member := range configuration.Members {
		if member.Name == a.process.Name {
			continue
		}
		endpoint := wire.Endpoint{Name: member.Name, Address: member.Address}
		failure.Replicas, names = append(failure.Replicas, endpoint), append(names, member.Name)
		if configuration.Term > 0 && member.ID == configuration.Primary().Member {
			failure.Primary = &endpoint
		}
	}
	selector.id = &configuration.Log
	if reason := findReplicaFailure(a.host, selector); reason != "" {
		failure.Message += " (" + reason + ")"
	}
	if len(names) > 0 {
		failure.Message += "; it is on " + strings.Join(names, ", ")
	}
	return failure
}
