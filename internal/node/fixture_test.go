package node

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/operations/provision"
	"github.com/epochlog/epochlog/internal/portset"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/witness"
)

const testTimeout = 30 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testNode is a data node of a cluster with no synchronous standby and one witness.
type testNode struct {
	*Host
	*Replica
	t           *testing.T
	dialer      *transport.Dialer
	witness     *witness.Server
	disk        *faultyDisk
	attachCount *attachCounter
	// stop returns once Serve has.
	stop func()
}

// attachCounter counts the lines in which a standby logs a new link.
type attachCounter struct{ atomic.Int64 }

func (c *attachCounter) Write(line []byte) (int, error) {
	c.Add(int64(bytes.Count(line, []byte("following the primary"))))
	return len(line), nil
}

// startNode returns the writable primary of a cluster with no standby.
func startNode(t *testing.T) *testNode {
	t.Helper()
	return startNodes(t, "main-1")[0]
}

// startNodes returns once the first node is the writable primary.
func startNodes(t *testing.T, names ...string) []*testNode {
	t.Helper()
	return startCluster(t, 0, func(*config.Node) {}, names...)
}

func startCluster(t *testing.T, syncStandbyCount int, configure func(*config.Node), names ...string) (nodes []*testNode) {
	t.Helper()
	t.Parallel()
	ports := portset.New()
	t.Cleanup(ports.ReleaseAll)
	describe := func(names ...string) (described []config.Node) {
		for _, name := range names {
			described = append(described, config.Node{Name: name, Site: strings.Split(name, "-")[0], Address: must(ports.ReserveFree())(t), ReserveBytes: 1 << 20})
			configure(&described[len(described)-1])
		}
		return described
	}
	policy := topology.NewPolicy(topology.HistoryWindow{UntilTrim: true})
	policy.SyncStandbys, policy.SegmentBytes, policy.MaxRecordBytes = syncStandbyCount, 1<<20, record.MaxRecordBytes
	policy.SyncTimeout = time.Minute
	directory := filepath.Join(t.TempDir(), "cluster")
	description := &config.Topology{Policy: policy, FailureTimeout: time.Minute, Nodes: describe(names...), Witnesses: describe("witness-1")}
	cluster := must(provision.Init(description, directory))(t)
	admin := must(config.LoadContext(cluster.Bundles[len(names)+1].Path))(t)
	dialer := &transport.Dialer{Credentials: must(pki.Load(admin.TLS))(t), Cluster: admin.Cluster}
	voter := must(witness.New(must(config.LoadProcess(cluster.Bundles[len(names)].Path))(t), slog.New(slog.DiscardHandler)))(t)
	startServing(t, voter.Serve)
	for _, bundle := range cluster.Bundles[:len(names)] {
		nodes = append(nodes, startProcess(t, must(config.LoadProcess(bundle.Path))(t), dialer))
		nodes[len(nodes)-1].witness = voter
	}
	require.WaitUntil(t, testTimeout, "the first node is the primary", nodes[0].isWritable)
	return nodes
}

func startServing(t *testing.T, serve func(context.Context, http.Handler) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- serve(ctx, nil) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
	})
	t.Cleanup(stop)
	return stop
}

// startProcess fails the test unless every budget is free once the test's connections are closed.
func startProcess(t *testing.T, process *config.Process, dialer *transport.Dialer) *testNode {
	t.Helper()
	disk, attachCount := &faultyDisk{FS: vfs.OS}, new(attachCounter)
	server := must(openHost(process, slog.New(slog.NewTextHandler(attachCount, nil)), disk))(t)
	n := &testNode{Host: server, Replica: server.GetDefaultReplica(), t: t, dialer: dialer, disk: disk, attachCount: attachCount, stop: startServing(t, server.Serve)}
	t.Cleanup(func() {
		require.WaitUntil(n.t, testTimeout, "every session has ended", n.hasNoSession)
		require.WaitUntil(n.t, testTimeout, "every budget is free", func() bool {
			return n.uploads.usedBytes.Load() == 0 && n.unsaved.usedBytes.Load() == 0
		})
	})
	return n
}

// occupy takes byteCount of source until release is called. However late that is, source refuses no waiter.
func (n *testNode) occupy(source *budget, byteCount int64) (release func()) {
	source.mutex.Lock()
	source.stallTimeout = time.Hour
	source.mutex.Unlock()
	return n.stallBudget(source, byteCount)
}

// stallBudget takes byteCount of source until release is called, and lets its waiters time out.
func (n *testNode) stallBudget(source *budget, byteCount int64) (release func()) {
	source.usedBytes.Add(byteCount)
	release = sync.OnceFunc(func() { source.release(byteCount) })
	n.t.Cleanup(release)
	return release
}

// occupyBudget keeps every append from the replica until release is called.
func (n *testNode) occupyBudget() (release func()) { return n.occupy(n.unsaved, maxUnsavedBytes) }

// countSessions calls matches on the loop of each session.
func (n *testNode) countSessions(matches func(*session) bool) (sessionCount int) {
	for _, l := range n.announcer.listLinks(ids.DefaultLog) {
		c, results := l.session, make(chan bool, 1)
		c.socket.Post(func() { results <- l == c.firstLink && matches(c) })
		select {
		case isMatch := <-results:
			if isMatch {
				sessionCount++
			}
		case <-n.Host.lifetime.Done():
		}
	}
	return sessionCount
}

func (n *testNode) hasNoSession() bool {
	return n.countSessions(func(*session) bool { return true }) == 0
}

func (n *testNode) waitForStage(expected stage, sessionCount int) {
	n.t.Helper()
	require.WaitUntil(n.t, testTimeout, "the sessions reach the stage", func() bool {
		return n.countSessions(func(c *session) bool { return c.inbox.stage == expected }) == sessionCount
	})
}

// testClient is one connection, and one producer.
type testClient struct {
	*transport.Conn
	t        *testing.T
	log      ids.LogID
	producer ids.ProducerID
	sequence ids.Sequence
}

func (n *testNode) connect(service wire.Service) *testClient {
	n.t.Helper()
	conn := must(n.dialer.Dial(n.t.Context(), wire.Endpoint{Address: n.process.Address}, service))(n.t)
	n.t.Cleanup(func() { conn.Close() })
	return &testClient{Conn: conn, t: n.t, producer: ids.NewProducerID()}
}

// renewDeadline makes testTimeout bound one step in either direction, since the duration of a whole test depends on the machine.
func (c *testClient) renewDeadline() {
	c.t.Helper()
	require.NoError(c.t, c.SetDeadline(time.Now().Add(testTimeout)))
}

// encodeAppend returns the frame of the producer's next append.
func (c *testClient) encodeAppend(data []byte) []byte {
	c.sequence++
	payload := record.Payload(nil).AppendRecord(data)
	return (&wire.Append{
		Log: c.log, Producer: c.producer, Sequence: c.sequence, NotBefore: wire.AnyOffset, ExpectedOffset: wire.AnyOffset,
		Checksum: payload.ComputeChecksum(), Payload: payload,
	}).AppendFrame(nil)
}

func (c *testClient) send(data []byte) {
	c.t.Helper()
	c.renewDeadline()
	must(c.Write(data))(c.t)
}

// receive returns the body of the next frame, other than an unrequested Location or a Keepalive.
func (c *testClient) receive(expected wire.Type) []byte {
	c.t.Helper()
	c.renewDeadline()
	for {
		actual, body, err := c.Frames.ReadFrame(wire.MaxFrameBytes)
		require.NoError(c.t, err)
		if actual == expected {
			return body
		} else if actual != wire.TypeLocation && actual != wire.TypeKeepalive {
			c.t.Fatalf("frame type is %d, expected %d", actual, expected)
		}
	}
}

func (c *testClient) requireResult(expected wire.Code) wire.AppendResult {
	c.t.Helper()
	result := must(wire.ParseAppendResult(c.receive(wire.TypeAppendResult)))(c.t)
	if result.Code != expected {
		c.t.Fatalf("result is %+v, expected code %s", result, expected)
	}
	return result
}

func (c *testClient) requireSaved(data []byte) ids.Offset {
	c.t.Helper()
	c.send(c.encodeAppend(data))
	return c.requireResult(wire.CodeOK).Offset
}

// awaitFailure discards frames until the connection fails, and returns the cause.
func (c *testClient) awaitFailure() (err error) {
	c.t.Helper()
	c.renewDeadline()
	for err == nil {
		_, _, err = c.Frames.ReadFrame(wire.MaxFrameBytes)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		c.t.Fatal("the connection is still open")
	}
	return err
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		require.NoError(t, err)
		return value
	}
}
