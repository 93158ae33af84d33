package linkemulator

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// silenceDuration is how long a test listens to conclude that nothing arrives.
const silenceDuration = 100 * time.Millisecond

type testHost struct {
	Host
	listener        net.Listener
	emulatorAddress string
}

func listenOnLoopback(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func addTestHost(t testing.TB, emulator *Emulator, name, site string) *testHost {
	t.Helper()
	listener, port := listenOnLoopback(t), listenOnLoopback(t)
	host := Host{Name: name, Site: site, Address: listener.Addr().String()}
	emulator.AddHost(host, port)
	return &testHost{Host: host, listener: listener, emulatorAddress: port.Addr().String()}
}

func newTestNetwork(t testing.TB, shape Shape) (emulator *Emulator, east, west *testHost) {
	t.Helper()
	emulator = New(true)
	t.Cleanup(emulator.Close)
	emulator.SetLink(Link{A: "east", B: "west", Shape: shape})
	return emulator, addTestHost(t, emulator, "east-1", "east"), addTestHost(t, emulator, "west-1", "west")
}

func (h *testHost) startDial(t testing.TB, address string) net.Conn {
	t.Helper()
	connection, err := net.Dial("tcp", h.emulatorAddress)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	writeText(t, connection, address+"\n")
	return connection
}

func (h *testHost) connectTo(t testing.TB, target *testHost) (dialed, accepted net.Conn) {
	t.Helper()
	dialed = h.startDial(t, target.Address)
	expectText(t, dialed, "C")
	accepted, err := target.listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = accepted.Close() })
	return dialed, accepted
}

func writeText(t testing.TB, connection net.Conn, text string) {
	t.Helper()
	if _, err := io.WriteString(connection, text); err != nil {
		t.Fatal(err)
	}
}

func expectText(t testing.TB, connection net.Conn, expected string) {
	t.Helper()
	_ = connection.SetReadDeadline(time.Now().Add(30 * time.Second))
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(connection, actual); err != nil || string(actual) != expected {
		t.Fatalf("read %q with error %v, expected %q", actual, err, expected)
	}
}

func expectSilence(t *testing.T, connection net.Conn) {
	t.Helper()
	_ = connection.SetReadDeadline(time.Now().Add(silenceDuration))
	if count, err := connection.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes with error %v, expected silence", count, err)
	}
}

func expectDurationAtLeast(t *testing.T, start time.Time, minimum time.Duration) {
	t.Helper()
	if actual := time.Since(start); actual < minimum {
		t.Fatalf("took %v, expected at least %v", actual, minimum)
	}
}

func TestHandshakeAndMessagesCostARoundTrip(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	_, east, west := newTestNetwork(t, Shape{RoundTrip: roundTrip})
	start := time.Now()
	dialed, accepted := west.connectTo(t, east)
	expectDurationAtLeast(t, start, roundTrip)

	start = time.Now()
	writeText(t, dialed, "ping")
	expectText(t, accepted, "ping")
	writeText(t, accepted, "pong")
	expectText(t, dialed, "pong")
	expectDurationAtLeast(t, start, roundTrip)
}

func TestDialReplies(t *testing.T) {
	emulator, east, west := newTestNetwork(t, Shape{})
	expectText(t, east.startDial(t, addTestHost(t, emulator, "east-2", "east").Address), "D")
	expectText(t, east.startDial(t, listenOnLoopback(t).Addr().String()), "R") // not a host
	_ = west.listener.Close()
	expectText(t, east.startDial(t, west.Address), "R")
}

func TestStreamSurvivesChangesOfShape(t *testing.T) {
	emulator, east, west := newTestNetwork(t, Shape{})
	dialed, accepted := east.connectTo(t, west)
	expected := make([]byte, 24<<20)
	rand.Read(expected)
	shapes := []Shape{{}, {RoundTrip: time.Millisecond, Jitter: 5 * time.Millisecond}, {BytesPerSecond: 200 << 20}}
	go func() {
		for index, chunk := range slices.Collect(slices.Chunk(expected, 300_007)) {
			emulator.SetLink(Link{A: "west-1", B: "east-1", Shape: shapes[index%len(shapes)]})
			_, _ = dialed.Write(chunk)
		}
		_ = dialed.Close()
	}()
	actual, err := io.ReadAll(accepted)
	if err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("received %d bytes with error %v, expected the %d that were sent", len(actual), err, len(expected))
	}
}

func TestConnectionsShareBandwidth(t *testing.T) {
	_, east, west := newTestNetwork(t, Shape{BytesPerSecond: 1_000_000})
	start := time.Now()
	var transfers sync.WaitGroup
	for range 3 {
		dialed, accepted := east.connectTo(t, west)
		transfers.Go(func() { _, _ = dialed.Write(make([]byte, 100_000)) })
		transfers.Go(func() { _, _ = io.CopyN(io.Discard, accepted, 100_000) })
	}
	transfers.Wait()
	expectDurationAtLeast(t, start, 299*time.Millisecond)
}

func TestPartitionHoldsDataCloseAndHandshakes(t *testing.T) {
	emulator, east, west := newTestNetwork(t, Shape{})
	dialed, accepted := east.connectTo(t, west)
	emulator.AddPartition(Partition{From: Selector{"west"}})
	writeText(t, dialed, "held")
	_ = dialed.Close()
	_ = east.listener.Close()
	pending := west.startDial(t, east.Address)
	expectSilence(t, accepted)
	expectSilence(t, pending)

	emulator.Heal()
	expectText(t, pending, "R")
	expectText(t, accepted, "held")
	if _, err := accepted.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("read error is %v, expected EOF", err)
	}
}

func TestOneWayPartitionPassesTheOtherDirection(t *testing.T) {
	emulator, east, west := newTestNetwork(t, Shape{})
	dialed, accepted := east.connectTo(t, west)
	emulator.AddPartition(Partition{From: Selector{"east-1"}, To: Selector{"west-1"}, OneWay: true})
	writeText(t, dialed, "dropped")
	writeText(t, accepted, "delivered")
	expectText(t, dialed, "delivered")
	expectSilence(t, accepted)
	expectSilence(t, west.startDial(t, east.Address))
}

func TestPartitionAppliesBackpressure(t *testing.T) {
	emulator, east, west := newTestNetwork(t, Shape{})
	dialed, _ := east.connectTo(t, west)
	emulator.AddPartition(Partition{From: Selector{"east"}})
	_ = dialed.SetWriteDeadline(time.Now().Add(time.Second))
	if count, err := dialed.Write(make([]byte, 128<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("wrote %d bytes with error %v, expected a timeout", count, err)
	}
}

// BenchmarkRoundTrip shows the accuracy of the delay: ns/op should be the
// configured round trip.
func BenchmarkRoundTrip(b *testing.B) {
	for _, roundTrip := range []time.Duration{0, 10 * time.Millisecond} {
		b.Run(roundTrip.String(), func(b *testing.B) {
			_, east, west := newTestNetwork(b, Shape{RoundTrip: roundTrip})
			dialed, accepted := east.connectTo(b, west)
			for b.Loop() {
				writeText(b, dialed, "?")
				expectText(b, accepted, "?")
				writeText(b, accepted, "!")
				expectText(b, dialed, "!")
			}
		})
	}
}

func BenchmarkStream(b *testing.B) {
	_, east, west := newTestNetwork(b, Shape{RoundTrip: 40 * time.Millisecond})
	dialed, accepted := east.connectTo(b, west)
	go func() { _, _ = io.Copy(io.Discard, accepted) }()
	chunk := make([]byte, 256<<10)
	b.SetBytes(int64(len(chunk)))
	for b.Loop() {
		_, _ = dialed.Write(chunk)
	}
}

func TestEgressIsOneQueueForEveryTarget(t *testing.T) {
	const bytesPerSecond, bulkBytes = 1_000_000, 300_000
	emulator, east, west := newTestNetwork(t, Shape{})
	bulk, bulkTarget := east.connectTo(t, west)
	urgent, urgentTarget := east.connectTo(t, addTestHost(t, emulator, "north-1", "north"))
	emulator.SetEgress("east-1", bytesPerSecond)

	start := time.Now()
	var writing sync.WaitGroup
	defer writing.Wait()
	writing.Go(func() { _, _ = bulk.Write(make([]byte, bulkBytes)) })
	expectText(t, bulkTarget, string(make([]byte, bulkBytes/3)))
	writeText(t, urgent, "commit")
	expectText(t, urgentTarget, "commit")
	// A fair scheduler would deliver it after a third of the bulk transfer.
	expectDurationAtLeast(t, start, bulkBytes/3*time.Second/bytesPerSecond+egressDepth/2)
	expectText(t, bulkTarget, string(make([]byte, 2*bulkBytes/3)))
	expectDurationAtLeast(t, start, bulkBytes*time.Second/bytesPerSecond)
}

func TestLossDelaysAndDropsNothing(t *testing.T) {
	_, east, west := newTestNetwork(t, Shape{Loss: 1})
	dialed, accepted := east.connectTo(t, west)
	start := time.Now()
	writeText(t, dialed, "retransmitted")
	expectText(t, accepted, "retransmitted")
	expectDurationAtLeast(t, start, retransmissionTimeout)
}
