package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
	"github.com/epochlog/epochlog/internal/portset"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const testTimeout = 20 * time.Second

func TestMain(m *testing.M) {
	if os.Getenv(subprocessVariable) != "" {
		runSubprocess()
		return
	}
	goleak.VerifyTestMain(m)
}

// testServer is a node named main-1 that echoes on every service.
type testServer struct {
	Server
	authority *pkitest.Authority
	endpoint  wire.Endpoint
	log       logBuffer
	// stop returns once Serve has.
	stop func()
}

func newTestServer(t testing.TB, authority *pkitest.Authority) *testServer {
	t.Helper()
	server := &testServer{authority: authority, endpoint: wire.Endpoint{Name: "main-1"}}
	server.Server = Server{
		Credentials: authority.IssueCredentials(pki.RoleNode, "main-1"), Cluster: authority.Cluster,
		Logger: slog.New(slog.NewTextHandler(&server.log, nil)), HTTP: http.HandlerFunc(writePeerName),
		Services: map[wire.Service]func(context.Context, *Conn){},
	}
	for service := range rolesByService {
		server.Services[service] = echoFrames
	}
	return server
}

func startTestServer(t testing.TB) *testServer {
	t.Helper()
	return newTestServer(t, pkitest.NewAuthority(t)).start(t)
}

func (s *testServer) start(t testing.TB) *testServer {
	t.Helper()
	if s.endpoint.Address == "" { // After a stop, no other socket may take the port.
		ports := portset.New()
		t.Cleanup(ports.ReleaseAll)
		address, err := ports.ReserveFree()
		require.NoError(t, err)
		s.endpoint.Address = address
	}
	listener, err := net.Listen("tcp", s.endpoint.Address)
	require.NoError(t, err)
	return s.serveListener(t, listener)
}

func (s *testServer) serveListener(t testing.TB, listener net.Listener) *testServer {
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- s.Serve(ctx, listener) }()
	s.stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-served)
	})
	t.Cleanup(s.stop)
	return s
}

func (s *testServer) newDialer(role pki.Role, name string) *Dialer {
	return &Dialer{Credentials: s.authority.IssueCredentials(role, name), Cluster: s.Cluster}
}

// connect returns a connection whose first exchange succeeded, or the error of that exchange.
func (s *testServer) connect(t testing.TB, dialer *Dialer, service wire.Service) (*Conn, error) {
	t.Helper()
	conn, err := dialer.Dial(t.Context(), s.endpoint, service)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { conn.Close() })
	return conn, exchangeKeepalive(conn)
}

// getHTTP returns the status and body of a response.
func (s *testServer) getHTTP(t testing.TB, client *http.Client) (int, string) {
	t.Helper()
	t.Cleanup(client.CloseIdleConnections)
	response, err := client.Get("https://" + s.endpoint.Address)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(body)
}

func (s *testServer) waitForLog(t testing.TB, expected string) {
	t.Helper()
	require.WaitUntil(t, testTimeout, "the server logs "+expected, func() bool { return strings.Contains(s.log.String(), expected) })
}

// echoFrames answers each frame with a keepalive. It retains no body, like a data node.
func echoFrames(_ context.Context, conn *Conn) {
	for {
		var header [wire.FrameHeaderSize]byte
		_, err := io.ReadFull(conn, header[:])
		if _, bodyLength := wire.ParseFrameHeader(header); err == nil {
			_, err = io.CopyN(io.Discard, conn, int64(bodyLength))
		}
		if err != nil || wire.WriteMessage(conn, wire.Signal(wire.TypeKeepalive)) != nil {
			return
		}
	}
}

func writePeerName(writer http.ResponseWriter, request *http.Request) {
	peer, _ := pki.IdentifyPeer(request.TLS)
	_, _ = io.WriteString(writer, peer.Name)
}

func exchangeKeepalive(conn *Conn) error {
	return exchangeMessage(conn, wire.Signal(wire.TypeKeepalive))
}

func exchangeMessage(conn *Conn, message wire.Message) error {
	_ = conn.SetDeadline(time.Now().Add(testTimeout))
	writeError := wire.WriteMessage(conn, message)
	if _, _, err := conn.Frames.ReadFrame(maxHelloBytes); err != nil {
		return err
	}
	return writeError
}

type logBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(line)
}

func (b *logBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

func requireRefusal(t testing.TB, err error, code wire.Code, text string) {
	t.Helper()
	if refusal, found := errors.AsType[*wire.Error](err); !found || refusal.Code != code || !strings.Contains(refusal.Message, text) {
		t.Fatalf("error is %v, expected code %s and the text %q", err, code, text)
	}
}

// requireClosed reads until the peer closes the connection.
func requireClosed(t testing.TB, connection net.Conn) {
	t.Helper()
	_ = connection.SetReadDeadline(time.Now().Add(testTimeout))
	if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the connection is still open")
	}
}
