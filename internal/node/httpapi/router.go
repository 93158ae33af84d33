// Package httpapi serves the HTTP interface of data nodes and witnesses:
// appends and reads, administration, health probes and metrics.
//
// Each process has one route table. A route names the role that it requires,
// and the router checks the client certificate before a handler runs. A route that concerns a log also names a right on it.
package httpapi

import (
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/network/access"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// roleAny as the role of a route admits every certificate of the cluster.
const roleAny pki.Role = ""

// route is one row of a route table.
type route struct {
	method string
	// path is a pattern of http.ServeMux.
	path string
	// role is the lowest role that may call the route.
	role pki.Role
	// handle returns an error only if it has not started the response.
	handle func(http.ResponseWriter, *http.Request) error
}

// newRouter returns a handler that serves routes to clients whose certificate
// permits them, and answers everything else with a JSON error.
func newRouter(self clusterMember, routes []route) http.Handler {
	routesByPath := map[string][]route{}
	for _, entry := range routes {
		routesByPath[entry.path] = append(routesByPath[entry.path], entry)
	}
	mux := http.NewServeMux()
	for pattern, candidates := range routesByPath {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			if err := dispatchRequest(candidates, writer, request); err != nil {
				writeError(writer, request, err)
			}
		})
	}
	mux.HandleFunc("/", refusePath)
	return http.HandlerFunc(func(writer http.ResponseWriter, original *http.Request) {
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		identity, err := pki.IdentifyPeer(original.TLS)
		configuration := self.GetConfiguration()
		ctx := access.WithCaller(original.Context(), access.NewCaller(&identity, configuration))
		request := original.WithContext(access.WithRequirement(ctx, &access.Requirement{Peer: identity}))
		if request.ContentLength != 0 {
			watchBodyProgress(writer, original, request)
		}
		if err != nil {
			writeError(writer, request, wire.NewError(wire.CodeForbidden, "cannot identify the client: %v", err))
			return
		}
		if identity.Role.IsServer() && configuration != nil && !configuration.HasProcess(identity.Name, identity.Role == pki.RoleWitness) {
			writeError(writer, request, wire.NewError(wire.CodeForbidden, "%s %s is not a member of the cluster in epoch %d",
				identity.Role, identity.Name, configuration.Epoch))
			return
		}
		// ServeMux would redirect a path such as //v1/records, and curl --fail
		// takes a redirect for a success.
		if escaped := request.URL.EscapedPath(); path.Clean(escaped) != escaped {
			refusePath(writer, request)
			return
		}
		mux.ServeHTTP(writer, request)
	})
}

func refusePath(writer http.ResponseWriter, request *http.Request) {
	writeError(writer, request, &Error{
		Status:  http.StatusNotFound,
		Code:    "not_found",
		Message: fmt.Sprintf("this process has no endpoint %q", request.URL.Path),
	})
}

func dispatchRequest(candidates []route, writer http.ResponseWriter, request *http.Request) error {
	index := slices.IndexFunc(candidates, func(candidate route) bool { return candidate.method == request.Method })
	if index < 0 {
		return refuseMethod(candidates, writer, request)
	}
	selected, caller := candidates[index], getCaller(request)
	if selected.role != roleAny && !caller.Role.Permits(selected.role) {
		return wire.NewError(wire.CodeForbidden, "%s %s requires role %s, but certificate %q has role %s",
			selected.method, selected.path, selected.role, caller.Name, caller.Role)
	}
	// Below HTTP/1.1, net/http ignores and removes Transfer-Encoding, so the body's framing cannot be verified.
	if request.Method != http.MethodGet && !request.ProtoAtLeast(1, 1) {
		writer.Header().Set("Connection", "close")
		return wire.NewError(wire.CodeMalformed, "%s requires HTTP/1.1, and the request is %s", request.Method, request.Proto)
	}
	// Every other header that the API reads is a list, or is checked by net/http.
	for _, name := range []string{"Content-Type", "Content-Encoding"} {
		if values := request.Header[name]; len(values) > 1 {
			return wire.NewError(wire.CodeMalformed, "header %s is repeated: %.100q", name, values)
		}
	}
	return selected.handle(writer, request)
}

func refuseMethod(candidates []route, writer http.ResponseWriter, request *http.Request) error {
	var methods []string
	for _, candidate := range candidates {
		methods = append(methods, candidate.method)
	}
	allowed := strings.Join(methods, ", ")
	writer.Header().Set("Allow", allowed)
	return &Error{
		Status:  http.StatusMethodNotAllowed,
		Code:    "method_not_allowed",
		Message: fmt.Sprintf("%s accepts %s, not %s", request.URL.Path, allowed, request.Method),
	}
}

// getIdentity returns the client of a request that the router has admitted.
func getIdentity(request *http.Request) pki.Identity {
	identity, _ := pki.IdentifyPeer(request.TLS) // The router has checked the error.
	return identity
}
