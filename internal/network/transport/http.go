package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	maxHeaderBytes  = 16 << 10
	httpIdleTimeout = 2 * time.Minute
)

// httpServer serves HTTP on connections that are already admitted. It is the net.Listener of
// its own http.Server.
type httpServer struct {
	address  net.Addr
	admitted chan net.Conn
	stopped  chan struct{}
	// running counts the accept loop and the open connections.
	running sync.WaitGroup
}

func startHTTPServer(handler http.Handler, address net.Addr, logger *slog.Logger) *httpServer {
	if handler == nil {
		handler = http.NotFoundHandler()
	}
	h := &httpServer{address: address, admitted: make(chan net.Conn), stopped: make(chan struct{})}
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: handshakeTimeout, IdleTimeout: httpIdleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:  slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
		Protocols: new(http.Protocols),
		ConnContext: func(_ context.Context, connection net.Conn) context.Context {
			return connection.(*tls.Conn).NetConn().(*socket).ctx
		},
		ConnState: func(_ net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				h.running.Add(1)
			case http.StateClosed, http.StateHijacked:
				h.running.Done()
			case http.StateActive, http.StateIdle:
			}
		},
	}
	server.Protocols.SetHTTP1(true)
	h.running.Go(func() { _ = server.Serve(h) }) // Its only error is the one from Accept.
	return h
}

func (h *httpServer) serveConnection(connection *tls.Conn) { h.admitted <- connection }

// stop waits for the handlers. Every connection must be closed already.
func (h *httpServer) stop() {
	close(h.stopped)
	h.running.Wait()
}

func (h *httpServer) Accept() (net.Conn, error) {
	select {
	case connection := <-h.admitted:
		return connection, nil
	case <-h.stopped:
		return nil, net.ErrClosed
	}
}

func (h *httpServer) Addr() net.Addr { return h.address }
func (h *httpServer) Close() error   { return nil }

// refuseHTTP answers the first request of a connection with an error in the API's format.
func refuseHTTP(connection *tls.Conn, refusal *wire.Error) {
	// A client discards a response that precedes its request.
	if _, err := http.ReadRequest(bufio.NewReader(io.LimitReader(connection, maxHeaderBytes))); err != nil {
		return
	}
	status := http.StatusForbidden
	if refusal.Code == wire.CodeOverloaded {
		status = http.StatusTooManyRequests
	}
	writeHTTPRefusal(connection, status, refusal)
	drainConnection(connection)
}

// answerFailedHandshake lets the peer learn why, whether it spoke TLS or plain HTTP.
func answerFailedHandshake(connection *tls.Conn, err error) {
	if header, found := errors.AsType[tls.RecordHeaderError](err); found && header.Conn != nil {
		writeHTTPRefusal(header.Conn, http.StatusBadRequest, wire.NewError(wire.CodeMalformed, "this port requires https:// and a client certificate"))
	}
	if _, isNetworkError := errors.AsType[*net.OpError](err); !isNetworkError {
		drainConnection(connection)
	}
}

func writeHTTPRefusal(writer io.Writer, status int, refusal *wire.Error) {
	body, err := json.Marshal(map[string]string{"code": refusal.Code.String(), "message": refusal.Message, "outcome": "refused"})
	if err != nil {
		panic(err) // Strings always marshal.
	}
	response := http.Response{
		StatusCode: status, ProtoMajor: 1, ProtoMinor: 1, Close: true, Header: http.Header{"Content-Type": {"application/json"}},
		ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body)),
	}
	buffered := bufio.NewWriter(writer)
	_ = errors.Join(response.Write(buffered), buffered.Flush()) // The connection closes either way.
}
