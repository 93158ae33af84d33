package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// meshPair is a witness's mesh that sends to a node's.
type meshPair struct {
	receiver     *testServer
	dialer       *Dialer
	sender       *Mesh
	senderLog    logBuffer
	received     chan receivedPoll
	refusedCount atomic.Int64
}

type receivedPoll struct {
	peer  wire.Peer
	epoch ids.Epoch
}

func startMeshPair(t *testing.T) *meshPair {
	t.Helper()
	pair := newMeshPair(t)
	pair.receiver.start(t)
	return pair
}

// newMeshPair does not start the receiver.
func newMeshPair(t *testing.T) *meshPair {
	t.Helper()
	pair := &meshPair{receiver: newTestServer(t, pkitest.NewAuthority(t)), received: make(chan receivedPoll, 10_000)}
	inbound := NewMesh(nil, MeshHandlers{Logger: pair.receiver.Logger, Receive: func(peer wire.Peer, message *wire.Control) {
		pair.received <- receivedPoll{peer: peer, epoch: message.Poll.Epochs[ids.DefaultLog]}
	}})
	t.Cleanup(inbound.Close)
	pair.receiver.Services[wire.ServiceControl] = inbound.ServeConn
	pair.dialer = pair.receiver.newDialer(pki.RoleWitness, "witness-1")
	pair.dialer.Address = "127.0.0.1:7401"
	pair.sender = NewMesh(pair.dialer, MeshHandlers{
		Refused: func(wire.Endpoint, time.Time) { pair.refusedCount.Add(1) }, Logger: slog.New(slog.NewTextHandler(&pair.senderLog, nil)),
	})
	t.Cleanup(pair.sender.Close)
	return pair
}

func (p *meshPair) sendPoll(epoch ids.Epoch) {
	p.sender.Send(p.receiver.endpoint, &wire.Control{Poll: &wire.Poll{Epochs: wire.Epochs{ids.DefaultLog: epoch}}})
}

// deliverPoll repeats a message until it arrives.
func (p *meshPair) deliverPoll(t *testing.T, epoch ids.Epoch) {
	t.Helper()
	require.WaitUntil(t, testTimeout, "a message arrives", func() bool {
		p.sendPoll(epoch)
		for len(p.received) > 0 {
			if (<-p.received).epoch == epoch {
				return true
			}
		}
		return false
	})
}

func TestMeshDeliversInOrderWithTheAuthenticatedPeer(t *testing.T) {
	pair := startMeshPair(t)
	for epoch := range ids.Epoch(100) {
		pair.sendPoll(epoch)
	}
	identity := pair.dialer.Credentials.GetIdentity()
	peer := wire.Peer{Endpoint: wire.Endpoint{Name: "witness-1", Address: "127.0.0.1:7401"}, IsWitness: true, Certificate: identity.Serial, IssuedAt: identity.IssuedAt}
	require.WaitUntil(t, testTimeout, "every message arrives", func() bool { return len(pair.received) == 100 })
	for epoch := range ids.Epoch(100) {
		if actual, expected := <-pair.received, (receivedPoll{peer, epoch}); actual != expected {
			t.Fatalf("received %+v, expected %+v", actual, expected)
		}
	}
}

func TestMeshReportsAStoppedPeerUnaskedAndReconnects(t *testing.T) {
	pair := startMeshPair(t)
	pair.deliverPoll(t, 1)
	if count := pair.refusedCount.Load(); count != 0 {
		t.Fatalf("%d refusals from a running peer", count)
	}
	pair.receiver.stop()
	require.WaitUntil(t, testTimeout, "refusals repeat", func() bool { return pair.refusedCount.Load() >= 3 })
	pair.receiver.start(t)
	pair.deliverPoll(t, 2)
}

func TestMeshLogsARefusalOnce(t *testing.T) {
	pair := startMeshPair(t)
	pair.dialer.Cluster = "OTHER"
	pair.sendPoll(1)
	require.WaitUntil(t, testTimeout, "the dial repeats", func() bool { return strings.Count(pair.receiver.log.String(), "expects cluster") >= 3 })
	if log := pair.senderLog.String(); strings.Count(log, "expects cluster") != 1 || pair.refusedCount.Load() != 0 {
		t.Errorf("expected one log line and no Refused event, actual log:\n%s", log)
	}
}

func TestMeshRefusesAMalformedMessage(t *testing.T) {
	pair := startMeshPair(t)
	conn, err := pair.receiver.connect(t, pair.dialer, wire.ServiceControl)
	require.NoError(t, err)
	requireRefusal(t, exchangeMessage(conn, rawFrame("\x01\x00\x00\x00\x04[")), wire.CodeMalformed, "wire.Control")
	pair.deliverPoll(t, 1)
}

func TestMeshReplacesSilentConnectionsAndHungDials(t *testing.T) {
	t.Parallel()
	pair := startMeshPair(t)
	relay := startFakeProxy(t)
	pair.dialer.Proxy = relay.url
	pair.deliverPoll(t, 1)

	// Connections opened before or during the partition stay silent forever.
	relay.generation.Add(1)
	relay.isPartitioned.Store(true)
	for epoch := range ids.Epoch(10 * maxQueuedFrames) {
		pair.sendPoll(1000 + epoch) // Must not block.
	}
	require.WaitUntil(t, testTimeout, "the mesh dials beside a hung dial", func() bool { return relay.dialCount.Load() >= 3 })
	relay.isPartitioned.Store(false)
	pair.deliverPoll(t, 2)
	if count := pair.refusedCount.Load(); count != 0 {
		t.Errorf("a partition caused %d refusals, which witnesses take as proof of a crash", count)
	}
}

func TestMeshDoesNotPileHandshakesOnASlowPeer(t *testing.T) {
	t.Parallel()
	pair := startMeshPair(t)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	pair.sender.Send(wire.Endpoint{Name: "slow", Address: listener.Addr().String()}, &wire.Control{})
	first, err := listener.Accept()
	require.NoError(t, err)
	defer first.Close()
	require.NoError(t, listener.SetDeadline(time.Now().Add(3*hedgeInterval)))
	if second, err := listener.Accept(); err == nil {
		second.Close()
		t.Error("the mesh opened a second connection during the first handshake")
	}
}

func TestOnlyTheTargetsRefusalIsECONNREFUSED(t *testing.T) {
	server := startTestServer(t)
	dialer := server.newDialer(pki.RoleNode, "main-2")
	dialThrough := func(proxy string) error {
		dialer.Proxy = proxy
		_, err := server.connect(t, dialer, wire.ServiceControl)
		return err
	}
	relay := startFakeProxy(t)
	require.NoError(t, dialThrough(relay.url))
	require.Equal(t, "dials of the proxy", relay.dialCount.Load(), 1)
	relay.listener.Close()
	if err := dialThrough(relay.url); err == nil || errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("error is %v without a proxy, expected one that is not ECONNREFUSED", err)
	}
	server.stop()
	if err := dialThrough(""); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("error is %v, expected ECONNREFUSED", err)
	}
}

func TestCancellationEndsAHungDial(t *testing.T) {
	server, relay := startTestServer(t), startFakeProxy(t)
	relay.isPartitioned.Store(true)
	for _, proxy := range []string{"", relay.url} {
		dialer := server.newDialer(pki.RoleWriter, "app")
		dialer.Proxy = proxy
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		if _, err := dialer.Dial(ctx, wire.Endpoint{Address: relay.address}, wire.ServiceClient); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error is %v, expected the context's", err)
		}
		cancel()
	}
}

// fakeProxy is a SOCKS5 proxy to loopback ports.
type fakeProxy struct {
	listener      net.Listener
	address, url  string
	isPartitioned atomic.Bool
	// generation silences the existing connections when it changes.
	generation, dialCount atomic.Int64
	goroutines            sync.WaitGroup
}

func startFakeProxy(t *testing.T) *fakeProxy {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	relay := &fakeProxy{listener: listener, address: listener.Addr().String(), url: "socks5://" + listener.Addr().String()}
	context.AfterFunc(t.Context(), func() { listener.Close() })
	t.Cleanup(relay.goroutines.Wait)
	relay.goroutines.Go(func() {
		for {
			source, err := listener.Accept()
			if err != nil {
				return
			}
			context.AfterFunc(t.Context(), func() { source.Close() })
			relay.dialCount.Add(1)
			if !relay.isPartitioned.Load() {
				relay.goroutines.Go(func() { relay.relayConnection(t.Context(), source) })
			}
		}
	})
	return relay
}

func (p *fakeProxy) relayConnection(ctx context.Context, source net.Conn) {
	// The greeting offers one method, and the request names an IPv4 address (RFC 1928).
	var request [10]byte
	_, _ = io.ReadFull(source, request[:3])
	_, _ = source.Write([]byte{5, 0})
	_, _ = io.ReadFull(source, request[:])
	_, _ = source.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
	target, err := net.DialTCP("tcp", nil, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(binary.BigEndian.Uint16(request[8:]))})
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = target.Close() })
	generation := p.generation.Load()
	forward := func(to io.Writer, from io.Reader) {
		buffer := make([]byte, 4096)
		for count, err := from.Read(buffer); err == nil && generation == p.generation.Load(); count, err = from.Read(buffer) {
			_, _ = to.Write(buffer[:count])
		}
	}
	p.goroutines.Go(func() { forward(target, source) })
	forward(source, target)
}
