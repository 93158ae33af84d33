package poller

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const testTimeout = 20 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// polledServer collects the input of its connections on a Group.
type polledServer struct {
	group     *Group
	authority *pkitest.Authority
	address   string
	accepted  chan *polledConn
}

// testClient is the client's end of a connection, with access to the socket under TLS.
type testClient struct {
	*tls.Conn
	socket *clientSocket
}

type clientSocket struct {
	*net.TCPConn
	// captured, if set, receives the ciphertext instead of the peer.
	captured *bytes.Buffer
}

func (s *clientSocket) Write(data []byte) (int, error) {
	if s.captured != nil {
		return s.captured.Write(data)
	}
	return s.TCPConn.Write(data)
}

func (c *testClient) Send(data []byte) error {
	_, err := c.Write(data)
	return err
}

// polledConn is the server's end of a connection.
type polledConn struct {
	*transport.Conn
	socket *Socket
	reads  chan struct{}
	// readHook, if set, replaces the reads of readInput.
	readHook atomic.Pointer[func()]

	mutex sync.Mutex
	input []byte
	err   error
}

func startGroup(t *testing.T, options Options) *Group {
	t.Helper()
	group, err := NewGroup(options)
	require.NoError(t, err)
	var running sync.WaitGroup
	running.Go(group.Run)
	t.Cleanup(func() {
		group.Stop()
		running.Wait()
	})
	return group
}

func startPolledServer(t *testing.T) *polledServer {
	t.Helper()
	return startServerWith(t, (*Group).Adopt)
}

func startServerWith(t *testing.T, adopt func(*Group, *transport.Conn, func()) (*Socket, error)) *polledServer {
	t.Helper()
	group := startGroup(t, Options{PollerCount: 4, GetWaitKind: func(int) WaitKind { return WaitForRequest }})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &polledServer{group: group, authority: pkitest.NewAuthority(t), address: listener.Addr().String(), accepted: make(chan *polledConn, 1)}
	server := transport.Server{Credentials: s.authority.IssueCredentials(pki.RoleNode, "main-1"), Cluster: s.authority.Cluster}
	server.Services = map[wire.Service]func(context.Context, *transport.Conn){wire.ServiceClient: func(ctx context.Context, conn *transport.Conn) {
		polled := &polledConn{Conn: conn, reads: make(chan struct{}, 1)}
		var err error
		if polled.socket, err = adopt(group, conn, polled.readInput); err != nil {
			t.Error(err)
		}
		polled.socket.Start()
		s.accepted <- polled
		<-ctx.Done()
	}}
	served := make(chan error)
	go func() { served <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() { require.NoError(t, <-served) })
	return s
}

// connectPair returns once the poller has read the connection for the first time.
func (s *polledServer) connectPair(t *testing.T) (client *testClient, polled *polledConn) {
	t.Helper()
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", s.address)
	require.NoError(t, err)
	socket, config := &clientSocket{TCPConn: connection.(*net.TCPConn)}, s.authority.IssueCredentials(pki.RoleWriter, "writer").NewClientTLS("main-1")
	config.NextProtos = []string{"epochlog"}
	client = &testClient{Conn: tls.Client(socket, config), socket: socket}
	require.NoError(t, wire.WriteMessage(client, &wire.Hello{Protocol: wire.ClientProtocolVersion, Cluster: s.authority.Cluster, Service: wire.ServiceClient}))
	t.Cleanup(func() { _ = client.socket.Close() })
	require.NoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
	polled = <-s.accepted
	polled.awaitRead(t)
	return client, polled
}

// run returns once the poller's goroutine has called task.
func (c *polledConn) run(task func()) {
	done := make(chan struct{})
	c.socket.Post(func() {
		defer close(done)
		task()
	})
	<-done
}

func (c *polledConn) write(data []byte) (err error) {
	c.run(func() { _, err = c.Write(data) })
	return err
}

func (c *polledConn) readInput() {
	if hook := c.readHook.Load(); hook != nil {
		(*hook)()
		return
	}
	input, err := io.ReadAll(c)
	c.mutex.Lock()
	c.input, c.err = append(c.input, input...), err
	c.mutex.Unlock()
	wait.Notify(c.reads)
}

func (c *polledConn) awaitRead(t *testing.T) {
	t.Helper()
	select {
	case <-c.reads:
	case <-time.After(testTimeout):
		t.Fatal("the poller did not finish a read")
	}
}

// awaitInput waits for the result of io.ReadAll over all reads.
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
func takeCiphertext(t *testing.T, client *testClient, data []byte) []byte {
	t.Helper()
	client.socket.captured = new(bytes.Buffer)
	defer func() { client.socket.captured = nil }()
	require.NoError(t, client.Send(data))
	return client.socket.captured.Bytes()
}

func TestPolledReadResumesAtEveryByteOfARecord(t *testing.T) {
	client, polled := startPolledServer(t).connectPair(t)
	expected := makeData(40)
	for _, value := range takeCiphertext(t, client, expected) {
		_, err := client.NetConn().Write([]byte{value})
		require.NoError(t, err)
		polled.awaitRead(t)
	}
	polled.awaitInput(t, expected, transport.ErrWouldBlock)
}

func TestPolledReadFindsTheEndBehindInput(t *testing.T) {
	server := startPolledServer(t)
	for _, length := range []int{0, 1, maxTurnBytes, 8 * maxTurnBytes} {
		// The poller is held in a read, so that input and its end arrive as one event.
		_, holder := server.connectPair(t)
		client, polled := server.connectPair(t)
		holder.mutex.Lock()
		holder.socket.Post(holder.socket.Schedule)
		expected := makeData(length)
		require.NoError(t, client.Send(expected[:min(length, 1)]))
		finish := func() {
			require.NoError(t, client.socket.CloseWrite())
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

// fillSocket writes until the kernel takes no more, and returns what it wrote.
func fillSocket(t *testing.T, polled *polledConn) (written []byte) {
	t.Helper()
	for piece, isFull := makeData(100_003), false; !isFull; written = append(written, piece...) {
		require.NoError(t, polled.write(piece))
		polled.run(func() { isFull = polled.socket.HasUnsentOutput() })
	}
	return written
}

func TestUnsentOutputFollowsInOrder(t *testing.T) {
	client, polled := startPolledServer(t).connectPair(t)
	expected := append(fillSocket(t, polled), "last"...)
	require.NoError(t, polled.write([]byte("last")))
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(client, actual)
	require.NoError(t, err)
	if !bytes.Equal(actual, expected) {
		t.Fatal("the bytes received differ from those sent")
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
		return !errors.Is(polled.err, transport.ErrWouldBlock)
	})
	server.connectPair(t)
}

func TestOutputOfAPolledSocketIsBounded(t *testing.T) {
	_, polled := startPolledServer(t).connectPair(t)
	fillSocket(t, polled)
	data := make([]byte, 16<<10)
	for range 16 << 20 / len(data) {
		if err := polled.write(data); err != nil && strings.Contains(err.Error(), "peer is not reading") {
			return
		}
	}
	t.Fatal("no write failed for a full output buffer")
}

func TestClosedConnectionDoesNotUseItsReusedDescriptor(t *testing.T) {
	server := startPolledServer(t)
	_, closed := server.connectPair(t)
	for range 10 {
		closed.Close()
		client, polled := server.connectPair(t)
		closed.Close()
		if err := closed.write([]byte("late")); !errors.Is(err, net.ErrClosed) {
			t.Fatalf("error is %v, expected net.ErrClosed", err)
		}
		require.NoError(t, client.Send([]byte("data")))
		polled.awaitInput(t, []byte("data"), transport.ErrWouldBlock)
		require.NoError(t, client.socket.Close())
		closed = polled
	}
}

func TestBusyConnectionStarvesNoOther(t *testing.T) {
	server := startPolledServer(t)
	busyClient, busy := server.connectPair(t)
	client, polled := server.connectPair(t)
	// Whatever is read is sent again, and below TLS every read is full, so the socket is never drained.
	const readBytes = 1 << 10
	source, destination := busy.NetConn(), busyClient.NetConn()
	var readCount atomic.Int64
	var isFilled atomic.Bool
	busy.readHook.Store(new(func() {
		for buffer := make([]byte, readBytes); isFilled.Load(); readCount.Add(1) {
			byteCount, err := source.Read(buffer)
			if err == nil {
				_, err = destination.Write(buffer[:byteCount])
			}
			if err != nil {
				return
			}
		}
	}))
	_, err := destination.Write(make([]byte, 32*readBytes))
	require.NoError(t, err)
	isFilled.Store(true)
	busy.socket.Post(busy.socket.Schedule)
	require.WaitUntil(t, testTimeout, "the connection is busy", func() bool { return readCount.Load() > 100 })
	require.NoError(t, client.Send([]byte("data")))
	polled.awaitInput(t, []byte("data"), transport.ErrWouldBlock)
	previousCount := readCount.Load()
	require.WaitUntil(t, testTimeout, "the busy connection gets further reads", func() bool {
		return readCount.Load() > previousCount+2*maxTurnBytes/readBytes
	})
}

func TestNoPostedTaskIsLost(t *testing.T) {
	_, polled := startPolledServer(t).connectPair(t)
	const posterCount, taskCount = 4, 2000
	var posting sync.WaitGroup
	runCount := 0
	for range posterCount {
		posting.Go(func() {
			for range taskCount {
				polled.run(func() { runCount++ })
			}
		})
	}
	posting.Wait()
	require.Equal(t, "the count of tasks", runCount, posterCount*taskCount)
}

func TestSendWaitsForThePeerAndEndsWithClose(t *testing.T) {
	client, polled := startPolledServer(t).connectPair(t)
	expected, sent := makeData(16<<20), make(chan error)
	go func() { sent <- polled.Send(expected) }()
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(client, actual)
	if require.NoError(t, errors.Join(err, <-sent)); !bytes.Equal(actual, expected) {
		t.Fatal("the bytes received differ from those sent")
	}
	go func() { sent <- polled.Send(expected) }()
	require.WaitUntil(t, testTimeout, "the send waits", polled.socket.HasUnsentOutput)
	polled.Close()
	require.ErrorIs(t, <-sent, net.ErrClosed)
}

// The race detector finds any overlap between a socket's pollers.
func TestSocketsThatMoveKeepTheirInputAndTasks(t *testing.T) {
	server := startPolledServer(t)
	const connectionCount, pieceCount, pieceBytes = 12, 200, 101
	data := makeData(pieceCount * pieceBytes)
	var running sync.WaitGroup
	for range connectionCount {
		client, polled := server.connectPair(t)
		running.Go(func() {
			taskCount := 0
			for index := range pieceCount {
				server.group.activeCount.Store(int64(1 + index%len(server.group.pollers)))
				require.NoError(t, client.Send(data[index*pieceBytes:][:pieceBytes]))
				polled.run(func() { taskCount++ })
			}
			polled.awaitInput(t, data, transport.ErrWouldBlock)
			require.Equal(t, "the count of tasks", taskCount, pieceCount)
		})
	}
	running.Wait()
}

func TestAnotherPollerTakesAnEvenShareAndMovesNoOtherSocket(t *testing.T) {
	const socketCount, pollerCount = 3000, 16
	group := &Group{}
	for index := range pollerCount {
		group.pollers = append(group.pollers, &poller{index: index})
	}
	var previous [socketCount]int
	for activeCount := 1; activeCount <= pollerCount; activeCount++ {
		group.activeCount.Store(int64(activeCount))
		shares := make([]int, activeCount)
		for index := range previous {
			selected := group.selectPoller(uint64(index)).index
			if selected != previous[index] && selected != activeCount-1 {
				t.Fatalf("with %d pollers, socket %d moved from %d to %d", activeCount, index, previous[index], selected)
			}
			previous[index] = selected
			shares[selected]++
		}
		if slices.Max(shares)-slices.Min(shares) > pollerCount {
			t.Errorf("the shares are %v, expected nearly equal ones", shares)
		}
	}
}

func TestExpandSpreadsIdleSocketsUntilItsDurationEnds(t *testing.T) {
	server := startPolledServer(t)
	group := server.group
	var sockets []*Socket
	for range 4 * len(group.pollers) {
		_, polled := server.connectPair(t)
		sockets = append(sockets, polled.socket)
	}
	group.Expand(time.Hour)
	require.WaitUntil(t, testTimeout, "each poller has a socket", func() bool {
		used := map[int]bool{}
		for _, socket := range sockets {
			used[socket.GetPollerIndex()] = true
		}
		return len(used) == len(group.pollers)
	})
	group.recordLoad(group.pollers[0], time.Now().Add(time.Minute), 0, loadInterval)
	require.Equal(t, "the pollers within the duration", group.activeCount.Load(), 4)
	group.recordLoad(group.pollers[0], time.Now().Add(2*time.Hour), 0, loadInterval)
	require.Equal(t, "the pollers after the duration", group.activeCount.Load(), 1)
}
