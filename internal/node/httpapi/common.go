package httpapi

import (
	_ "embed"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"

	"github.com/epochlog/epochlog/internal/network/access"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const maxConcurrentScrapes = 8

//go:embed openapi.yaml
var openAPIDocument []byte

// listCommonRoutes returns the routes that nodes and witnesses both serve.
func (a *clusterAPI) listCommonRoutes(probes []probe, gatherer prometheus.Gatherer) []route {
	scrapes := semaphore.NewWeighted(maxConcurrentScrapes)
	routes := []route{
		{http.MethodGet, "/metrics", pki.RoleMonitor, func(writer http.ResponseWriter, request *http.Request) error {
			if !scrapes.TryAcquire(1) {
				return wire.NewError(wire.CodeUnavailable, "%d scrapes are running, which is the limit", maxConcurrentScrapes)
			}
			defer scrapes.Release(1)
			renewWriteDeadline(writer)
			visible := filterMetrics(gatherer, getCaller(request))
			promhttp.HandlerFor(visible, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(writer, request)
			return nil
		}},
		{http.MethodGet, "/openapi.yaml", pki.RoleMonitor, func(writer http.ResponseWriter, _ *http.Request) error {
			writeBody(writer, http.StatusOK, "application/yaml", openAPIDocument)
			return nil
		}},
	}
	for _, entry := range probes {
		handle := entry.handle
		if entry.concernsLog {
			handle = a.requireRight(access.AnyRight, func(_ logSelector, writer http.ResponseWriter, request *http.Request) error {
				return entry.handle(writer, request)
			})
		}
		routes = append(routes, route{http.MethodGet, entry.path, pki.RoleMonitor, handle})
	}
	return routes
}
