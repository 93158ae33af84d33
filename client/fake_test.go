package client

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const fakeFailureTimeout = 100 * time.Millisecond

// fakeCluster is three scriptable nodes, for failures that real ones cannot be
// made to show at a chosen moment.
type fakeCluster struct {
	t         *testing.T
	authority *pkitest.Authority
	nodes     []*fakeNode

	mutex    sync.Mutex
	location wire.Location
	// changed is closed when the location changes.
	changed chan struct{}
}

type fakeNode struct {
	cluster  *fakeCluster
	endpoint Endpoint
	// connectionCount counts client connections.
	connectionCount atomic.Int64
	// appends receives each request. The test answers it, or not.
	appends  chan fakeAppend
	reads    chan fakeRead
	releases chan wire.CloseProducer
}

type fakeAppend struct {
	wire.Append
	conn *transport.Conn
}

type fakeRead struct {
	*wire.ReadRequest
	conn *transport.Conn
}

func newFakeCluster(t *testing.T) *fakeCluster {
	f := &fakeCluster{t: t, authority: pkitest.NewAuthority(t), changed: make(chan struct{})}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.location = wire.Location{Epoch: 1, Term: 1, MaxRecordBytes: 1 << 20, FailureTimeout: fakeFailureTimeout}
	for _, name := range []string{"first", "second", "third"} {
		node := f.addNode(name)
		f.nodes, f.location.Members = append(f.nodes, node), append(f.location.Members, wire.MemberLocation{Endpoint: node.endpoint})
	}
	return f
}

// addNode starts a node that is not a member yet.
func (f *fakeCluster) addNode(name string) *fakeNode {
	return f.addNodeWith(f.authority.IssueCredentials(pki.RoleNode, name))
}

func (f *fakeCluster) addNodeWith(credentials *pki.Credentials) *fakeNode {
	t, name := f.t, credentials.GetIdentity().Name
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	node := &fakeNode{
		cluster: f, endpoint: Endpoint{Name: name, Address: listener.Addr().String()},
		appends: make(chan fakeAppend, 1024), reads: make(chan fakeRead, 16), releases: make(chan wire.CloseProducer, 1024),
	}
	server := &transport.Server{
		Credentials: credentials, Cluster: f.authority.Cluster, Logger: slog.New(slog.DiscardHandler),
		Services: map[wire.Service]func(context.Context, *transport.Conn){wire.ServiceClient: node.serveClient, wire.ServiceRead: node.serveRead},
	}
	served := make(chan error)
	go func() { served <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() {
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return node
}

// newOptions returns options with a certificate from authority.
func (f *fakeCluster) newOptions(authority *pkitest.Authority) Options {
	bundle, directory := authority.IssueBundle(pki.RoleWriter, "writer"), f.t.TempDir()
	write := func(name string, content []byte) string {
		if err := os.WriteFile(filepath.Join(directory, name), content, 0o600); err != nil {
			f.t.Fatal(err)
		}
		return filepath.Join(directory, name)
	}
	return Options{
		Cluster: authority.Cluster, Nodes: []Endpoint{f.nodes[0].endpoint},
		TLS: TLSFiles{Authority: write("authority", bundle.Authority), Certificate: write("certificate", bundle.Certificate), Key: write("key", bundle.Key)},
	}
}

func (f *fakeCluster) openClient(options Options) *Client {
	c, err := New(options)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(c.Close)
	return c
}

// newClient returns a Client that is connected to the first node.
func (f *fakeCluster) newClient() *Client {
	c := f.openClient(f.newOptions(f.authority))
	if err := c.Connect(f.t.Context()); err != nil {
		f.t.Fatal(err)
	}
	return c
}

// change commits a new epoch. Only nodes that hold a Locate report it.
func (f *fakeCluster) change(modify func(*wire.Location)) wire.Location {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.location.Epoch++
	modify(&f.location)
	close(f.changed)
	f.changed = make(chan struct{})
	return f.location
}

func (f *fakeCluster) appointSecond() wire.Location {
	return f.change(func(location *wire.Location) {
		members := location.Members
		location.Term, location.SwitchoverTarget = ids.Term(location.Epoch), ""
		location.Members = []wire.MemberLocation{members[1], members[0], members[2]}
	})
}

func (n *fakeNode) serveClient(ctx context.Context, conn *transport.Conn) {
	n.connectionCount.Add(1)
	for {
		frameType, body, err := conn.Frames.ReadFrame(wire.MaxFrameBytes)
		if err != nil {
			return
		}
		if frameType == wire.TypeAppend {
			request, _ := wire.ParseAppend(append([]byte(nil), body...))
			n.appends <- fakeAppend{Append: request, conn: conn}
		} else if frameType == wire.TypeCloseProducer {
			release, _ := wire.ParseCloseProducer(body)
			n.releases <- release
		} else if request, err := wire.ParseJSON[wire.Locate](body); err == nil {
			go n.answerLocate(ctx, conn, request.MinTerm)
		}
	}
}

func (n *fakeNode) answerLocate(ctx context.Context, conn *transport.Conn, minTerm ids.Term) {
	for isExpired, expired := false, time.After(wire.MaxLocateWait); ctx.Err() == nil; {
		n.cluster.mutex.Lock()
		location, changed := n.cluster.location, n.cluster.changed
		n.cluster.mutex.Unlock()
		if location.Term >= minTerm || isExpired {
			location.IsPrimary = location.Members[0].Endpoint == n.endpoint
			_ = wire.WriteMessage(conn, &location)
			return
		}
		select {
		case <-changed:
		case <-expired:
			isExpired = true
		case <-ctx.Done():
		}
	}
}

func (n *fakeNode) serveRead(ctx context.Context, conn *transport.Conn) {
	for ctx.Err() == nil {
		_, body, err := conn.Frames.ReadFrame(wire.MaxFrameBytes)
		if err != nil {
			return
		}
		request, _ := wire.ParseJSON[wire.ReadRequest](body)
		n.reads <- fakeRead{ReadRequest: request, conn: conn}
	}
}

func (a fakeAppend) answer(code wire.Code, offset Offset) {
	_ = wire.WriteMessage(a.conn, &wire.AppendResult{Producer: a.Producer, Sequence: a.Sequence, Code: code, Offset: offset})
}

// newReadData returns one batch of term 1 that starts at first, of which the
// message selects the records at and after from.
func newReadData(first, from Offset, records ...string) *wire.ReadData {
	entry := record.Entry{RecordCount: len(records)}
	for _, data := range records {
		entry.Payload = entry.Payload.AppendRecord([]byte(data))
	}
	header := record.Header{Kind: record.KindRecords, Term: 1, RecordCount: len(records), Start: ids.Point{Offset: first}}
	batch := record.Seal(entry.AppendTo(make([]byte, record.HeaderSize)), header)
	return &wire.ReadData{From: from, To: batch.End().Offset, SavedOffset: batch.End().Offset, Batches: batch.Bytes}
}

func (r fakeRead) send(messages ...wire.Message) {
	for _, message := range messages {
		_ = wire.WriteMessage(r.conn, message)
	}
}

func receive[T any](t *testing.T, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(time.Minute):
		t.Fatalf("no %T arrived", *new(T))
		panic("unreachable")
	}
}
