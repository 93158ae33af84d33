package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestEveryRoleAgainstEveryService(t *testing.T) {
	server := startTestServer(t)
	permitted := map[pki.Role][]wire.Service{
		pki.RoleNode:    {wire.ServiceControl, wire.ServiceReplication},
		pki.RoleWitness: {wire.ServiceControl},
		pki.RoleAdmin:   {wire.ServiceClient, wire.ServiceRead},
		pki.RoleWriter:  {wire.ServiceClient, wire.ServiceRead},
		pki.RoleReader:  {wire.ServiceClient, wire.ServiceRead},
		pki.RoleMonitor: {},
	}
	for role, services := range permitted {
		for _, service := range []wire.Service{wire.ServiceControl, wire.ServiceReplication, wire.ServiceClient, wire.ServiceRead} {
			t.Run(fmt.Sprint(role, "/", service), func(t *testing.T) {
				_, err := server.connect(t, server.newDialer(role, "peer"), service)
				if slices.Contains(services, service) {
					require.NoError(t, err)
				} else {
					requireRefusal(t, err, wire.CodeForbidden, "has role "+string(role))
				}
			})
		}
	}
}

type rawFrame string

func (f rawFrame) AppendFrame(buffer []byte) []byte { return append(buffer, f...) }

func TestBadHelloIsExplainedOnBothSides(t *testing.T) {
	server := startTestServer(t)
	unaffected, err := server.connect(t, server.newDialer(pki.RoleWriter, "unaffected"), wire.ServiceClient)
	require.NoError(t, err)
	for _, test := range []struct {
		hello wire.Message
		code  wire.Code
		text  string
	}{
		{&wire.Hello{Protocol: 99, Cluster: server.Cluster, Service: wire.ServiceClient}, wire.CodeIncompatible, "app speaks protocol version 99, but main-1 speaks version 2"},
		// The hello of commit c337096ee795.
		{rawFrame("\x48\x00\x00\x00\x01" + `{"protocol":1,"cluster":"ABCDEFGHIJKLMNOPQRSTUVWXYZ","service":"client"}`), wire.CodeIncompatible, "app speaks protocol version 1, but main-1 speaks version 2; upgrade the older one"},
		// Servers of commit 9caaa5da337e, whose Ship and Ack have other fields. Its clients are still served.
		{&wire.Hello{Protocol: 3, Cluster: server.Cluster, Service: wire.ServiceReplication}, wire.CodeIncompatible, "app speaks protocol version 3, but main-1 speaks version 6"},
		{&wire.Hello{Protocol: 3, Cluster: server.Cluster, Service: wire.ServiceControl}, wire.CodeIncompatible, "app speaks protocol version 3, but main-1 speaks version 6"},
		// Servers of commit fe98d9d.
		{&wire.Hello{Protocol: 4, Cluster: server.Cluster, Service: wire.ServiceReplication}, wire.CodeIncompatible, "app speaks protocol version 4, but main-1 speaks version 6"},
		{&wire.Hello{Protocol: 4, Cluster: server.Cluster, Service: wire.ServiceControl}, wire.CodeIncompatible, "app speaks protocol version 4, but main-1 speaks version 6"},
		{&wire.Hello{Protocol: wire.ClientProtocolVersion, Cluster: "OTHER", Service: wire.ServiceClient}, wire.CodeWrongCluster, "but main-1 belongs to cluster"},
		{&wire.Hello{Protocol: wire.ProtocolVersion, Cluster: server.Cluster, Service: "backup"}, wire.CodeForbidden, "does not offer"},
		{wire.Signal(wire.TypeGetBounds), wire.CodeMalformed, "expected a hello"},
		{rawFrame("\xff\xff\xff\xff\x01"), wire.CodeMalformed, "exceeds the limit of 1024"},
		{rawFrame("\x01\x00\x00\x00\x01{"), wire.CodeMalformed, "malformed wire.Hello"},
	} {
		connection, err := server.newDialer(pki.RoleWriter, "app").dialTLS(t.Context(), server.endpoint, nativeProtocol)
		require.NoError(t, err)
		conn := &Conn{tlsConn: connection.(*tls.Conn), Frames: wire.NewReader(connection)}
		// The refusal must survive requests that were pipelined behind the hello.
		pipelined := (&wire.Append{Payload: make([]byte, 100_000)}).AppendFrame(test.hello.AppendFrame(nil))
		requireRefusal(t, exchangeMessage(conn, rawFrame(pipelined)), test.code, test.text)
		conn.Close()
		server.waitForLog(t, test.text)
	}
	require.NoError(t, exchangeKeepalive(unaffected))
}

func TestOtherClusterIsRefusedOnBothSides(t *testing.T) {
	server, other := startTestServer(t), pkitest.NewAuthority(t)
	dialer := &Dialer{Credentials: other.IssueCredentials(pki.RoleAdmin, "foreign"), Cluster: other.Cluster}
	_, err := server.connect(t, dialer, wire.ServiceClient)
	requireRefusal(t, err, wire.CodeWrongCluster, string(server.Cluster))
	server.waitForLog(t, "it may expect another cluster")

	unverifying := dialer.Credentials.NewClientTLS("")
	unverifying.VerifyConnection = nil
	requireAlert(t, server, unverifying, "bad certificate")
	server.waitForLog(t, "admin foreign belongs to cluster")
}

func TestClientCertificateAndTLS13AreRequired(t *testing.T) {
	server := startTestServer(t)
	requireAlert(t, server, &tls.Config{InsecureSkipVerify: true}, "certificate required")
	outdated := server.newDialer(pki.RoleAdmin, "admin").Credentials.NewClientTLS("")
	outdated.MinVersion, outdated.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	requireAlert(t, server, outdated, "protocol version")

	response, err := new(http.Transport).RoundTrip(newRequest(t, "http://"+server.endpoint.Address))
	require.NoError(t, err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusBadRequest || !strings.Contains(string(body), "https://") {
		t.Errorf("plain HTTP received %d %s, expected 400 and advice", response.StatusCode, body)
	}
}

func requireAlert(t *testing.T, server *testServer, config *tls.Config, text string) {
	t.Helper()
	connection, err := tls.Dial("tcp", server.endpoint.Address, config)
	if err == nil {
		defer connection.Close()
		_, err = connection.Read(make([]byte, 1))
	}
	if !IsAlert(err) || !strings.Contains(err.Error(), text) {
		t.Fatalf("error is %v, expected the alert %q", err, text)
	}
}

func newRequest(t *testing.T, url string) *http.Request {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	return request
}

func TestServerIsVerifiedByNameAndRole(t *testing.T) {
	for _, test := range []struct {
		role       pki.Role
		name, text string
	}{
		{pki.RoleNode, "main-2", "the server is node main-2, expected main-1"},
		{pki.RoleAdmin, "main-1", "not valid for serverAuth"},
		{pki.RoleWitness, "main-1", "needs a data node"},
	} {
		server := newTestServer(t, pkitest.NewAuthority(t))
		server.Credentials = server.authority.IssueCredentials(test.role, test.name)
		_, err := server.start(t).connect(t, server.newDialer(pki.RoleWriter, "app"), wire.ServiceClient)
		requireRefusal(t, err, wire.CodeForbidden, test.text)
	}
}

func TestOversizedHTTPHeaderIsRefused(t *testing.T) {
	server := startTestServer(t)
	request := newRequest(t, "https://"+server.endpoint.Address)
	request.Header.Set("Padding", strings.Repeat("x", 2*maxHeaderBytes))
	response, err := server.newDialer(pki.RoleReader, "app").NewHTTPClient().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("status is %d, expected 431", response.StatusCode)
	}
}

func TestFullServerAdmitsClusterAndAdmins(t *testing.T) {
	server := newTestServer(t, pkitest.NewAuthority(t))
	server.MaxConnections = 2
	writer := server.start(t).newDialer(pki.RoleWriter, "app")
	native, err := server.connect(t, writer, wire.ServiceClient)
	require.NoError(t, err)
	if status, body := server.getHTTP(t, writer.NewHTTPClient()); status != http.StatusOK || body != "app" {
		t.Fatalf("response is %d %q, expected 200 and the peer's name", status, body)
	}

	_, err = server.connect(t, writer, wire.ServiceClient)
	requireRefusal(t, err, wire.CodeOverloaded, "limit of 2 client connections")
	if status, body := server.getHTTP(t, writer.NewHTTPClient()); status != http.StatusTooManyRequests || !strings.Contains(body, `"code":"overloaded"`) {
		t.Errorf("a writer's response is %d %s, expected 429", status, body)
	}
	_, err = server.connect(t, server.newDialer(pki.RoleWitness, "witness-1"), wire.ServiceControl)
	require.NoError(t, err)
	admin := server.newDialer(pki.RoleAdmin, "admin").NewHTTPClient()
	if status, _ := server.getHTTP(t, admin); status != http.StatusOK {
		t.Errorf("an admin's status is %d, expected 200", status)
	}

	native.Close()
	require.WaitUntil(t, testTimeout, "a closed connection frees its slot", func() bool {
		admin.CloseIdleConnections()
		_, err := server.connect(t, writer, wire.ServiceClient)
		return err == nil
	})
}

func TestConnectionLimitLeavesDescriptorsForTheLog(t *testing.T) {
	var descriptors syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors))
	limit, err := computeConnectionLimit(1 << 40)
	require.NoError(t, err)
	if uint64(limit+adminReserve+handshakeReserve) >= descriptors.Cur {
		t.Errorf("limit is %d with %d descriptors", limit, descriptors.Cur)
	}
}

func TestIdleSocketsDoNotLockOutPeers(t *testing.T) {
	server := newTestServer(t, pkitest.NewAuthority(t))
	server.MaxConnections = 2
	established, err := server.start(t).connect(t, server.newDialer(pki.RoleWriter, "app"), wire.ServiceClient)
	require.NoError(t, err)
	idle := make([]net.Conn, adminReserve+handshakeReserve+10)
	for index := range idle {
		idle[index], err = net.Dial("tcp", server.endpoint.Address)
		require.NoError(t, err)
		defer idle[index].Close()
	}
	_, err = server.connect(t, server.newDialer(pki.RoleWriter, "app"), wire.ServiceClient)
	require.NoError(t, err)
	require.NoError(t, exchangeKeepalive(established))
	_ = idle[0].SetReadDeadline(time.Now().Add(handshakeTimeout / 2))
	if _, err := idle[0].Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("reading the oldest idle socket gave %v, expected it to be closed", err)
	}
}

func TestStalledHandshakesHoldNoSlotAndTimeOut(t *testing.T) {
	t.Parallel()
	server := startTestServer(t)
	dialer := server.newDialer(pki.RoleWriter, "app")
	established, err := server.connect(t, dialer, wire.ServiceClient)
	require.NoError(t, err)
	var answered, finished sync.WaitGroup
	resume := make(chan struct{})
	defer finished.Wait()
	defer close(resume)
	start := time.Now()
	var stalled net.Conn
	for range runtime.GOMAXPROCS(0) + 1 {
		stalled, err = net.Dial("tcp", server.endpoint.Address)
		require.NoError(t, err)
		config := dialer.Credentials.NewClientTLS("")
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			answered.Done()
			<-resume
			return nil, io.EOF
		}
		connection := tls.Client(stalled, config)
		answered.Add(1)
		finished.Go(func() {
			_ = connection.Handshake()
			connection.Close()
		})
	}
	answered.Wait()
	_, err = server.connect(t, dialer, wire.ServiceClient)
	require.NoError(t, err)
	if time.Since(start) >= handshakeTimeout {
		t.Error("a handshake waited for stalled ones to time out")
	}
	requireClosed(t, stalled)
	require.NoError(t, exchangeKeepalive(established))
}

func TestRevocationClosesAndRefusesConnections(t *testing.T) {
	server := startTestServer(t)
	revoked, other := server.newDialer(pki.RoleWriter, "app"), server.newDialer(pki.RoleWriter, "other")
	native, err := server.connect(t, revoked, wire.ServiceClient)
	require.NoError(t, err)
	web, err := revoked.dialTLS(t.Context(), server.endpoint, httpProtocol)
	require.NoError(t, err)
	defer web.Close()
	_, err = io.WriteString(web, "GET / HTTP/1.1\r\nHost: main-1\r\n\r\n")
	require.NoError(t, err)
	_, err = web.Read(make([]byte, 1))
	require.NoError(t, err)
	unaffected, err := server.connect(t, other, wire.ServiceClient)
	require.NoError(t, err)

	server.authority.Supersedes = time.Now()
	server.SetRevocations([]topology.Revocation{{Name: "app", IssuedBefore: server.authority.Supersedes}})
	requireClosed(t, native)
	requireClosed(t, web)
	_, err = server.connect(t, revoked, wire.ServiceClient)
	requireRefusal(t, err, wire.CodeForbidden, "is revoked")
	if status, body := server.getHTTP(t, revoked.NewHTTPClient()); status != http.StatusForbidden || !strings.Contains(body, "is revoked") {
		t.Errorf("response is %d %s, expected 403 and the reason", status, body)
	}
	require.NoError(t, exchangeKeepalive(unaffected))
	_, err = server.connect(t, server.newDialer(pki.RoleWriter, "app"), wire.ServiceClient)
	require.NoError(t, err) // Issued after the revocation.
}

func TestRevokedServerIsRefusedByDialingNode(t *testing.T) {
	server := startTestServer(t)
	dialer := server.newDialer(pki.RoleNode, "main-2")
	conn, err := server.connect(t, dialer, wire.ServiceReplication)
	require.NoError(t, err)
	(&Server{Credentials: dialer.Credentials}).SetRevocations([]topology.Revocation{{Serial: conn.Peer.Serial}})
	requireClosed(t, conn)
	_, err = server.connect(t, dialer, wire.ServiceReplication)
	requireRefusal(t, err, wire.CodeForbidden, "node main-1")
}

func TestServeWaitsForHandlers(t *testing.T) {
	server := newTestServer(t, pkitest.NewAuthority(t))
	started, returned := make(chan struct{}, 2), make(chan struct{}, 2)
	waitForCancellation := func(ctx context.Context) {
		started <- struct{}{}
		<-ctx.Done()
		time.Sleep(50 * time.Millisecond)
		returned <- struct{}{}
	}
	server.Services[wire.ServiceRead] = func(ctx context.Context, _ *Conn) { waitForCancellation(ctx) }
	server.HTTP = http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { waitForCancellation(request.Context()) })
	dialer := server.start(t).newDialer(pki.RoleReader, "app")
	conn, err := dialer.Dial(t.Context(), server.endpoint, wire.ServiceRead)
	require.NoError(t, err)
	defer conn.Close()
	web, err := dialer.dialTLS(t.Context(), server.endpoint, httpProtocol)
	require.NoError(t, err)
	defer web.Close()
	_, err = io.WriteString(web, "GET / HTTP/1.1\r\nHost: main-1\r\n\r\n")
	require.NoError(t, err)
	<-started
	<-started

	server.stop()
	if len(returned) != 2 {
		t.Errorf("Serve returned after %d of 2 handlers", len(returned))
	}
	if _, err := dialer.Dial(t.Context(), server.endpoint, wire.ServiceRead); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("dial error is %v, expected ECONNREFUSED", err)
	}
}
