package httpapi

import (
	_ "embed"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/epochlog/epochlog/internal/network/pki"
)

const maxConcurrentScrapes = 8

//go:embed openapi.yaml
var openAPIDocument []byte

// listCommonRoutes returns the routes that nodes and witnesses both serve.
func listCommonRoutes(probes []probe, gatherer prometheus.Gatherer) []route {
	scrape := promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes, DisableCompression: true})
	routes := []route{
		{http.MethodGet, "/metrics", pki.RoleMonitor, func(writer http.ResponseWriter, request *http.Request) error {
			renewWriteDeadline(writer)
			scrape.ServeHTTP(writer, request)
			return nil
		}},
		{http.MethodGet, "/openapi.yaml", pki.RoleMonitor, func(writer http.ResponseWriter, _ *http.Request) error {
			writeBody(writer, http.StatusOK, "application/yaml", openAPIDocument)
			return nil
		}},
	}
	for _, entry := range probes {
		routes = append(routes, route{http.MethodGet, entry.path, pki.RoleMonitor, entry.handle})
	}
	return routes
}
