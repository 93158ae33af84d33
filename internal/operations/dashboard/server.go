// Package dashboard serves a read-only page about one cluster on loopback.
//
// The process polls the cluster with the operator's certificate, and the page
// polls the process. Other users of the machine can reach a loopback port, so
// the data requires a session, which a browser gets for a one-time token.
package dashboard

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	requestTimeout = 10 * time.Second
	// contentSecurityPolicy allows the embedded files only. Trusted Types make
	// every DOM call that parses markup fail, so the cluster's text stays text.
	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

//go:embed assets
var assets embed.FS

// server holds the credentials of one run.
type server struct {
	// sampler polls the log that the command has selected. others polls those that pages select.
	sampler *sampler
	others  *samplerSet
	// overview is nil if the command has selected a log.
	overview *overviewSampler
	address  string
	// announce receives the link that carries the current one-time token.
	announce func(link string)

	mutex sync.Mutex
	token string
	// sessions is keyed by hash, so that a lookup's duration reveals nothing.
	sessions map[[sha256.Size]byte]bool
}

// Serve runs the dashboard on a loopback port until ctx ends. Port 0 selects a
// free one. Serve calls announce with a link that works once, and again with a
// new link whenever one is used.
//
// The first page shows the log logName. If that is empty, it shows all logs, or `default` while there is no other.
func Serve(ctx context.Context, logs Logs, logName string, port uint16, announce func(link string)) error {
	dashboard := &server{
		sampler: &sampler{cluster: logs.SelectLog(logName)}, others: &samplerSet{logs: logs, byName: map[string]*runningSampler{}},
		announce: announce, sessions: map[[sha256.Size]byte]bool{},
	}
	if err := dashboard.sampler.takeSample(ctx, time.Now()); err != nil {
		return err
	}
	if logName == "" {
		dashboard.overview = &overviewSampler{logs: logs}
		if err := dashboard.overview.takeSample(ctx); err != nil {
			return err
		}
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(int(port))))
	if err != nil {
		return err
	}
	dashboard.address = listener.Addr().String()
	dashboard.renewToken()

	group, ctx := errgroup.WithContext(ctx)
	defer dashboard.others.waitUntilStopped()
	httpServer := &http.Server{Handler: dashboard.newHandler(ctx), ReadTimeout: requestTimeout, WriteTimeout: requestTimeout}
	if dashboard.overview != nil {
		group.Go(func() error {
			dashboard.overview.runUntilDone(ctx)
			return nil
		})
	}
	group.Go(func() error {
		dashboard.sampler.runUntilDone(ctx)
		return httpServer.Close()
	})
	group.Go(func() error { return httpServer.Serve(listener) })
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// renewToken announces the token in a URL fragment, which browsers never send
// to a server or in a Referer header.
func (s *server) renewToken() {
	s.token = rand.Text()
	s.announce(fmt.Sprintf("http://%s/#token=%s", s.address, s.token))
}

// newHandler starts samplers that run until ctx ends.
func (s *server) newHandler(ctx context.Context) http.Handler {
	files, _ := fs.Sub(assets, "assets") // The name is a valid constant.
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("POST /api/session", s.handleCreateSession)
	mux.HandleFunc("GET /api/snapshot", func(writer http.ResponseWriter, request *http.Request) { s.handleGetSnapshot(ctx, writer, request) })
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isLoopbackHost(request.Host) {
			http.Error(writer, "the Host header must be 127.0.0.1 or localhost", http.StatusMisdirectedRequest)
			return
		}
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(writer, request)
	})
}

// isLoopbackHost defeats DNS rebinding. It allows any port, for SSH tunnels.
func isLoopbackHost(host string) bool {
	name, _, _ := strings.Cut(host, ":")
	return name == "127.0.0.1" || name == "localhost"
}

// handleCreateSession exchanges the token for a session. The session is not a
// cookie, because a browser sends a cookie to every port of a host.
func (s *server) handleCreateSession(writer http.ResponseWriter, request *http.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if subtle.ConstantTimeCompare(getBearerToken(request), []byte(s.token)) != 1 {
		http.Error(writer, "the token is wrong or was already used", http.StatusUnauthorized)
		return
	}
	session := rand.Text()
	s.sessions[sha256.Sum256([]byte(session))] = true
	s.renewToken()
	writeJSON(writer, map[string]string{"session": session})
}

func (s *server) handleGetSnapshot(ctx context.Context, writer http.ResponseWriter, request *http.Request) {
	s.mutex.Lock()
	isValid := s.sessions[sha256.Sum256(getBearerToken(request))]
	s.mutex.Unlock()
	if !isValid {
		http.Error(writer, "the session is not valid", http.StatusUnauthorized)
		return
	}
	var overview *overviewSnapshot
	if s.overview != nil {
		overview = s.overview.getSnapshot()
	}
	selected, name := s.sampler, request.URL.Query().Get("log")
	var err error
	switch {
	case name == "" && overview != nil:
		writeJSON(writer, overview)
		return
	case name != "" && name != s.sampler.getSnapshot(0).Status.Log:
		selected, err = s.others.openSampler(ctx, name)
	}
	if err != nil {
		writeJSON(writer, snapshot{Error: err.Error()})
		return
	}
	after, _ := strconv.ParseInt(request.URL.Query().Get("after"), 10, 64) // 0 selects every sample.
	result := selected.getSnapshot(after)
	result.HasOverview = overview != nil
	writeJSON(writer, result)
}

func getBearerToken(request *http.Request) []byte {
	return []byte(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))
}

func writeJSON(writer http.ResponseWriter, value any) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(value) // The page reports a failed poll.
}
