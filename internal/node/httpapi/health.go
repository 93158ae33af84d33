package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	mediaTypeText = "text/plain; charset=utf-8"
	// primaryProbeTimeout is below the 1 s that a Kubernetes probe waits by
	// default.
	primaryProbeTimeout = 900 * time.Millisecond

	// The health listener has no authentication, so its limits are tight.
	maxHealthConnections = 256
	maxHealthHeaderBytes = 4 << 10
	healthReadTimeout    = time.Second
)

// probe is a health check. A nil error passes.
type probe struct {
	path        string
	check       func(*http.Request) error
	concernsLog bool
}

func listNodeProbes(host Host[Node]) []probe {
	probes := []probe{{path: "/livez", check: checkLive}}
	for path, check := range map[string]func(*nodeAPI, *http.Request) error{
		"/readyz":  func(a *nodeAPI, _ *http.Request) error { return checkReadable(a.node.GetStatus()) },
		"/primary": (*nodeAPI).checkPrimary,
		"/standby": (*nodeAPI).checkStandby,
	} {
		checkLog := func(request *http.Request) error {
			selector, err := selectLog(request)
			if err != nil {
				return convertError(err)
			}
			if node := findReplica(host, selector); node != nil {
				return check(&nodeAPI{node: node, logName: selector.name}, request)
			}
			return fmt.Errorf("this node has no replica of the log %q", selector.name)
		}
		probes = append(probes, probe{path, checkLog, true}, probe{getNamedLogPath(path), checkLog, true})
	}
	return probes
}

// checkLive passes whenever the process answers. A restart helps with none of
// the conditions that the other probes report.
func checkLive(*http.Request) error { return nil }

func checkReadable(status wire.NodeStatus) error {
	if !status.Readable {
		return fmt.Errorf("node serves no reads: %s", status.Reason)
	}
	return nil
}

// checkPrimary confirms the term with other processes on every call. The
// node's own status is no evidence: a primary that is cut off does not learn
// that it was deposed.
func (a *nodeAPI) checkPrimary(request *http.Request) error {
	_, err := a.getBounds(request.Context(), primaryProbeTimeout)
	return err
}

func (a *nodeAPI) checkStandby(request *http.Request) error {
	parameters := newQuery(request, "max_lag")
	maxLag := parameters.getDuration("max_lag")
	if parameters.err != nil {
		return convertError(parameters.err)
	}
	status := a.node.GetStatus()
	if status.Role != topology.RoleSync && status.Role != topology.RoleAsync {
		return fmt.Errorf("role is %q, expected sync or async", status.Role)
	}
	if err := checkReadable(status); err != nil {
		return err
	}
	switch staleness := status.Lag.Staleness; {
	case maxLag == 0 || staleness <= maxLag:
		return nil
	case staleness == wire.UnknownStaleness:
		return errors.New("lag is unknown: the node has not caught up with a primary since it started")
	default:
		return fmt.Errorf("lag is %s, above max_lag %s", staleness.Round(time.Millisecond), maxLag)
	}
}

// getProbeStatus returns 200, 400 for invalid parameters, or else 503.
func getProbeStatus(err error) int {
	if err == nil {
		return http.StatusOK
	}
	if failure, found := errors.AsType[*Error](err); found && failure.Status == http.StatusBadRequest {
		return failure.Status
	}
	return http.StatusServiceUnavailable
}

// handle serves the probe on the TLS port, with the reason for a failure.
func (p probe) handle(writer http.ResponseWriter, request *http.Request) error {
	err := p.check(request)
	switch status := getProbeStatus(err); status {
	case http.StatusOK:
		return writeJSON(writer, map[string]bool{"ok": true})
	case http.StatusServiceUnavailable:
		return newError(wire.CodeUnavailable, err.Error())
	default:
		return err
	}
}

// NewNodeHealthHandler returns the handler of a data node's health listener.
func NewNodeHealthHandler[Replica comparableNode](host Host[Replica]) http.Handler {
	return newHealthHandler(listNodeProbes(hostAdapter[Replica]{host}))
}

// newHealthHandler serves probes to anyone, and so sends only a status.
func newHealthHandler(probes []probe) http.Handler {
	mux := http.NewServeMux()
	for _, entry := range probes {
		mux.HandleFunc("GET "+entry.path, func(writer http.ResponseWriter, request *http.Request) {
			status := getProbeStatus(entry.check(request))
			writeBody(writer, status, mediaTypeText, []byte(http.StatusText(status)+"\n"))
		})
	}
	return mux
}

// ServeHealth serves a health handler in plain HTTP until ctx ends, for
// clients that cannot present a certificate, such as Kubernetes probes.
func ServeHealth(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: healthReadTimeout,
		ReadTimeout:       healthReadTimeout,
		WriteTimeout:      progressTimeout,
		MaxHeaderBytes:    maxHealthHeaderBytes,
	}
	server.SetKeepAlivesEnabled(false)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(netutil.LimitListener(listener, maxHealthConnections)); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve health probes on %s: %w", listener.Addr(), err)
	}
	return nil
}
