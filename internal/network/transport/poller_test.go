package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

// polledServer collects the input of its connections on a Poller.
type polledServer struct {
	*testServer
	poller   *Poller
	dialer   *Dialer
	accepted chan *polledConn
}

// polledConn is the server's end of a connection.
type polledConn struct {
	*Conn
	visits chan struct{}
	// readHook, if set, replaces the reads of a visit.
	readHook                   atomic.Pointer[func()]
	visitorCount, overlapCount atomic.Int32

	mutex sync.Mutex
	input []byte
	err   error
}

func startPolledServer(t *testing.T) *polledServer {
	t.Helper()
	poller, err := NewPoller(func() {})
	require.NoError(t, err)
	var running sync.WaitGroup
	running.Go(func() {
		for round := poller.NewRound(); round.Await(time.Millisecond); {
			round.Visit()
		}
	})
	t.Cleanup(func() {
		poller.Stop()
		running.Wait()
		poller.Close()
	})
	s := &polledServer{testServer: newTestServer(t, pkitest.NewAuthority(t)), poller: poller, accepted: make(chan *polledConn, 1)}
	s.dialer = s.newDialer(pki.RoleWriter, "writer")
	s.Services[wire.ServiceClient] = func(ctx context.Context, conn *Conn) {
		polled := &polledConn{Conn: conn, visits: make(chan struct{}, 1)}
		if err := poller.Add(conn, polled.readInput); err != nil {
			t.Error(err)
		}
		s.accepted <- polled
		<-ctx.Done()
	}
	s.start(t)
	return s
}

// connectPair returns once the poller has visited the connection for the first time.
func (s *polledServer) connectPair(t *testing.T) (client *Conn, polled *polledConn) {
	t.Helper()
	client, err := s.dialer.Dial(t.Context(), s.endpoint, wire.ServiceClient)
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	require.NoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
	polled = <-s.accepted
	polled.awaitVisit(t)
	return client, polled
}

func (c *polledConn) readInput() {
	if c.visitorCount.Add(1) > 1 {
		c.overlapCount.Add(1)
	}
	defer c.visitorCount.Add(-1)
	if hook := c.readHook.Load(); hook != nil {
		(*hook)()
		return
	}
	input, err := io.ReadAll(c)
	c.mutex.Lock()
	c.input, c.err = append(c.input, input...), err
	c.mutex.Unlock()
	wait.Notify(c.visits)
}

func (c *polledConn) awaitVisit(t *testing.T) {
	t.Helper()
	select {
	case <-c.visits:
	case <-time.After(testTimeout):
		t.Fatal("the poller did not finish a visit")
	}
}

// awaitInput waits for the result of io.ReadAll over all visits.
func (c *polledConn) awaitInput(t *testing.T, expected []byte, expectedErr error) {
	t.Helper()
	require.WaitUntil(t, testTimeout, "the expected input is read", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return bytes.Equal(c.input, expected) && errors.Is(c.err, expectedErr)
	})
}

func makeData(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// takeCiphertext encrypts data without sending it.
func takeCiphertext(t *testing.T, conn *Conn, data []byte) []byte {
	t.Helper()
	require.NoError(t, conn.encrypt(data))
	collected := &conn.getSocket().output
	defer collected.release()
	return bytes.Clone(*collected.pending)
}

func TestPolledReadResumesAtEveryByteOfARecord(t *testing.T) {
	client, polled := startPolledServer(t).connectPair(t)
	expected := makeData(40)
	for _, value := range takeCiphertext(t, client, expected) {
		_, err := client.NetConn().Write([]byte{value})
		require.NoError(t, err)
		polled.awaitVisit(t)
	}
	polled.awaitInput(t, expected, ErrWouldBlock)
}

func TestPolledReadFindsTheEndBehindInput(t *testing.T) {
	server := startPolledServer(t)
	for _, length := range []int{0, 1, maxVisitBytes, 8 * maxVisitBytes} {
		// The poller is held in a visit, so that input and its end arrive as one event.
		_, holder := server.connectPair(t)
		client, polled := server.connectPair(t)
		holder.mutex.Lock()
		holder.RequestPoll()
		expected := makeData(length)
		require.NoError(t, client.Send(expected[:min(length, 1)]))
		finish := func() {
			require.NoError(t, client.getSocket().Conn.(*net.TCPConn).CloseWrite())
		}
		if length <= 1 {
			finish()
		}
		holder.mutex.Unlock()
		if length > 1 {
			require.NoError(t, client.Send(expected[1:]))
			finish()
		}
		polled.awaitInput(t, expected, nil)
	}
}

func TestFinishSendCompletesTrySendInOrder(t *testing.T) {
	client, polled := startPolledServer(t).connectPair(t)
	var expected []byte
	for piece, isComplete := makeData(100_003), true; isComplete; expected = append(expected, piece...) {
		var err error
		isComplete, err = polled.TrySend(piece)
		require.NoError(t, err)
	}
	last := makeData(3 * maxPooledOutputBytes)
	expected = append(expected, last...)
	sent := make(chan error)
	go func() { sent <- errors.Join(polled.FinishSend(), polled.Send(last[:1], last[1:])) }()
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(client, actual)
	require.NoError(t, errors.Join(err, <-sent))
	if !bytes.Equal(actual, expected) {
		t.Fatal("the bytes received differ from those sent")
	}
}

func TestCloseEndsBlockedSend(t *testing.T) {
	_, polled := startPolledServer(t).connectPair(t)
	fillSocket(t, polled)
	sent := make(chan error)
	go func() { sent <- polled.Send(makeData(16 << 20)) }()
	polled.Close()
	if err := <-sent; !errors.Is(err, net.ErrClosed) {
		t.Fatalf("error is %v, expected net.ErrClosed", err)
	}
}

// fillSocket writes until the kernel takes no more, and leaves no output pending.
func fillSocket(t *testing.T, polled *polledConn) {
	t.Helper()
	stream := polled.getSocket().polled.Load()
	for data := make([]byte, 64<<10); ; {
		if _, err := stream.write(data, false); errors.Is(err, ErrWouldBlock) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
	}
	// Acknowledgements may still free some space. A smaller buffer stays full.
	require.NoError(t, syscall.SetsockoptInt(stream.descriptor, syscall.SOL_SOCKET, syscall.SO_SNDBUF, 1))
	for {
		if _, err := stream.write([]byte{0}, false); err != nil {
			return
		}
	}
}

// crypto/tls writes from Read, to answer a key update or, as here, to send an alert.
func TestWriteFromTheReadPathDoesNotBlockThePoller(t *testing.T) {
	server := startPolledServer(t)
	client, polled := server.connectPair(t)
	fillSocket(t, polled)
	corrupt := takeCiphertext(t, client, []byte("data"))
	corrupt[len(corrupt)-1] ^= 1
	_, err := client.NetConn().Write(corrupt)
	require.NoError(t, err)
	require.WaitUntil(t, testTimeout, "the read fails", func() bool {
		polled.mutex.Lock()
		defer polled.mutex.Unlock()
		return !errors.Is(polled.err, ErrWouldBlock)
	})
	server.connectPair(t)
}

func TestOutputOfAPolledSocketIsBounded(t *testing.T) {
	_, polled := startPolledServer(t).connectPair(t)
	fillSocket(t, polled)
	data := make([]byte, 16<<10)
	for range 2 * maxPooledOutputBytes / len(data) {
		if _, err := polled.Write(data); errors.Is(err, errOutputFull) {
			return
		}
	}
	t.Fatal("no write failed with errOutputFull")
}

func TestClosedConnectionDoesNotUseItsReusedDescriptor(t *testing.T) {
	server := startPolledServer(t)
	_, closed := server.connectPair(t)
	for range 10 {
		closed.Close()
		client, polled := server.connectPair(t)
		closed.Close()
		closed.RequestPoll()
		if _, err := closed.TrySend([]byte("late")); !errors.Is(err, net.ErrClosed) {
			t.Fatalf("error is %v, expected net.ErrClosed", err)
		}
		require.NoError(t, client.Send([]byte("data")))
		polled.awaitInput(t, []byte("data"), ErrWouldBlock)
		client.Close()
		closed = polled
	}
}

// The answer to a repair request is one frame, which holds a whole batch.
func TestTrySendTakesTheLargestFrame(t *testing.T) {
	client, polled := startPolledServer(t).connectPair(t)
	expected := makeData(wire.MaxFrameBytes)
	_, err := polled.TrySend(expected)
	require.NoError(t, err)
	sent := make(chan error, 1)
	go func() { sent <- polled.FinishSend() }()
	actual := make([]byte, len(expected))
	_, err = io.ReadFull(client, actual)
	require.NoError(t, errors.Join(err, <-sent))
	if !bytes.Equal(actual, expected) {
		t.Fatal("the bytes received differ from those sent")
	}
}
