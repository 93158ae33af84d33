package httpapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// fakeNode records appends, and answers with the functions that a test sets.
type fakeNode struct {
	Node
	credentials *pki.Credentials
	status      wire.NodeStatus
	location    wire.Location
	onAppend    func(context.Context) wire.AppendResult
	onRead      func(context.Context, wire.ReadRequest, func(*wire.ReadData) error) error
	onGetBounds func(context.Context) (wire.Bounds, error)

	mutex   sync.Mutex
	appends []wire.Append
}

// FindReplicaByName makes the replica of `default` its own Host.
func (n *fakeNode) FindReplicaByName(name string) *fakeNode {
	if name == topology.DefaultLogName {
		return n
	}
	return nil
}

func (n *fakeNode) ListReplicas() []*fakeNode {
	return []*fakeNode{n}
}
func (n *fakeNode) HasDeleted(ids.LogID) bool                 { return false }
func (n *fakeNode) ListFailedReplicas() []wire.ReplicaFailure { return nil }
func (n *fakeNode) GetLogID() ids.LogID                       { return ids.DefaultLog }

func (n *fakeNode) Append(ctx context.Context, message wire.Append, releasePayload func()) wire.AppendResult {
	defer releasePayload()
	if n.onAppend != nil {
		return n.onAppend(ctx)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.appends = append(n.appends, message)
	return wire.AppendResult{Offset: 7, Term: 3}
}

func (n *fakeNode) listAppends() []wire.Append {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.appends)
}

func (n *fakeNode) Read(ctx context.Context, request wire.ReadRequest, sink wire.ReadSink) error {
	return n.onRead(ctx, request, func(data *wire.ReadData) error {
		var output bytes.Buffer
		if err := sink.Encode(data, &output); err != nil || output.Len() == 0 {
			return err
		}
		return sink.Send(output.Bytes())
	})
}

func (n *fakeNode) RunRead(ctx context.Context, _ *pki.Identity, _ *wire.ReadRequest, read func(context.Context) error) error {
	return read(ctx)
}

func (n *fakeNode) GetConfiguration() *topology.View { return nil }

func (n *fakeNode) GetBoundsWithoutWaking(ctx context.Context) (wire.Bounds, error) {
	return n.onGetBounds(ctx)
}

func (n *fakeNode) GetBounds(ctx context.Context) (wire.Bounds, error) { return n.onGetBounds(ctx) }
func (n *fakeNode) ListReceivers() []wire.ReceiverStatus               { return nil }
func (n *fakeNode) GetStatus() wire.NodeStatus                         { return n.status }
func (n *fakeNode) GetLocation() wire.Location                         { return n.location }
func (n *fakeNode) GetCredentials() *pki.Credentials                   { return n.credentials }
func (n *fakeNode) GetCollector() prometheus.Collector                 { return prometheus.NewRegistry() }

// fixture is a fakeNode behind the real TLS listener, and a writer's client.
type fixture struct {
	address string
	writer  *pki.Credentials
	client  *http.Client
}

// startListener runs serve on a loopback port until the test ends.
func startListener(t *testing.T, serve func(context.Context, net.Listener) error) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	stopped := make(chan error)
	go func() { stopped <- serve(t.Context(), listener) }()
	t.Cleanup(func() { require.NoError(t, <-stopped) })
	return listener.Addr().String()
}

func startFixture(t *testing.T, node *fakeNode) *fixture {
	t.Helper()
	authority := pkitest.NewAuthority(t)
	node.credentials = authority.IssueCredentials(pki.RoleNode, "main-1")
	server := &transport.Server{
		Credentials: node.credentials, Cluster: authority.Cluster, Logger: slog.New(slog.DiscardHandler),
		HTTP: NewNodeHandler(node, &config.Process{Cluster: authority.Cluster}),
	}
	dialer := &transport.Dialer{Credentials: authority.IssueCredentials(pki.RoleWriter, "writer"), Cluster: authority.Cluster}
	return &fixture{address: startListener(t, server.Serve), writer: dialer.Credentials, client: dialer.NewHTTPClient()}
}

// reply is a whole response. err is the failure, if any, to read its body.
type reply struct {
	status int
	header http.Header
	body   string
	err    error
}

func sendRequest(t *testing.T, client *http.Client, method, target, contentType string, body io.Reader) reply {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, target, body)
	require.NoError(t, err)
	request.Header.Set("Content-Type", contentType)
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return reply{status: response.StatusCode, header: response.Header, body: string(content), err: err}
}

func (f *fixture) get(t *testing.T, path string) reply {
	t.Helper()
	return sendRequest(t, f.client, http.MethodGet, "https://"+f.address+path, "", nil)
}

func (f *fixture) post(t *testing.T, path, contentType, body string) reply {
	t.Helper()
	return sendRequest(t, f.client, http.MethodPost, "https://"+f.address+path, contentType, strings.NewReader(body))
}

// sendRaw opens a connection and writes text, which may be part of a request.
func (f *fixture) sendRaw(t *testing.T, text string) *tls.Conn {
	t.Helper()
	connection, err := tls.Dial("tcp", f.address, f.writer.NewClientTLS(""))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = io.WriteString(connection, text)
	require.NoError(t, err)
	return connection
}

// requireError checks an error response, and returns its body.
func (r reply) requireError(t *testing.T, status int, code string, outcome Outcome) Error {
	t.Helper()
	var failure Error
	if json.Unmarshal([]byte(r.body), &failure) != nil || r.status != status || failure.Code != code || failure.Outcome != outcome {
		t.Fatalf("response is %d %s, expected %d with code %q and outcome %q", r.status, r.body, status, code, outcome)
	}
	return failure
}

func (r reply) requireBody(t *testing.T, expected string) {
	t.Helper()
	if r.status != http.StatusOK || r.err != nil || r.body != expected {
		t.Fatalf("response is %d %.500q (%v), expected 200 %.500q", r.status, r.body, r.err, expected)
	}
}

func listRecords(payload record.Payload) (records []string) {
	for content := range payload.Records() {
		records = append(records, string(content))
	}
	return records
}
