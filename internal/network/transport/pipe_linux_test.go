package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/net/proxy"
	"golang.org/x/time/rate"

	"github.com/epochlog/epochlog/internal/lab/require"
)

const (
	// pipeBufferBytes is the least that a pipe of the kernel holds.
	pipeBufferBytes = 4096
	// maxQueuedPieces is the capacity of one direction of a connection, like that of the buffers of two sockets.
	maxQueuedPieces = 512 << 10 / pipeBufferBytes
)

// pipeNetwork is a listener, and a proxy to it, whose connections work in a synctest bubble. There, a
// goroutine that waits for a real socket would stop the clock.
type pipeNetwork struct {
	t        *testing.T
	accepted chan net.Conn
	closed   <-chan struct{}
	cancel   context.CancelFunc
	// bytesPerSecond limits each direction of each connection.
	bytesPerSecond rate.Limit
	// descriptors is the set of the pipes of the kernel.
	descriptors sync.Map
	// generation silences the existing connections when it changes.
	generation, dialCount atomic.Int64
}

// newPipeNetwork registers the proxy scheme of proxyURL for the whole process, so t must not be parallel.
func newPipeNetwork(t *testing.T, bytesPerSecond rate.Limit) (network *pipeNetwork, proxyURL string) {
	ctx, cancel := context.WithCancel(context.Background())
	network = &pipeNetwork{t: t, accepted: make(chan net.Conn), closed: ctx.Done(), cancel: cancel, bytesPerSecond: bytesPerSecond}
	t.Cleanup(network.closeDescriptors)
	proxy.RegisterDialerType("pipe", func(_ *url.URL, forwarder proxy.Dialer) (proxy.Dialer, error) {
		return pipeDialer{forwarder.(*proxyForwarder), network}, nil
	})
	return network, "pipe://network"
}

func (n *pipeNetwork) Accept() (net.Conn, error) {
	select {
	case connection := <-n.accepted:
		return connection, nil
	case <-n.closed:
		return nil, net.ErrClosed
	}
}

func (n *pipeNetwork) Close() error {
	n.cancel()
	return nil
}

func (n *pipeNetwork) Addr() net.Addr { return new(net.TCPAddr) }

type pipeDialer struct {
	*proxyForwarder
	network *pipeNetwork
}

func (d pipeDialer) DialContext(context.Context, string, string) (net.Conn, error) {
	n := d.network
	dialed, source := net.Pipe()
	target, accepted := net.Pipe()
	select {
	case n.accepted <- n.newSocket(accepted):
	case <-n.closed:
		return nil, net.ErrClosed
	}
	n.dialCount.Add(1)
	generation := n.generation.Load()
	go n.forwardBytes(target, source, generation)
	go n.forwardBytes(source, target, generation)
	d.connection = n.newSocket(dialed)
	return d.connection, nil
}

func (n *pipeNetwork) forwardBytes(to io.Writer, from io.Reader, generation int64) {
	queue := make(chan []byte, maxQueuedPieces)
	defer close(queue)
	go func() {
		limiter := rate.NewLimiter(n.bytesPerSecond, pipeBufferBytes)
		for piece := range queue {
			if limiter.WaitN(n.t.Context(), len(piece)) == nil && generation == n.generation.Load() {
				_, _ = to.Write(piece)
			}
		}
	}()
	buffer := make([]byte, pipeBufferBytes)
	for count, err := from.Read(buffer); err == nil; count, err = from.Read(buffer) {
		queue <- slices.Clone(buffer[:count])
	}
}

// pipeSocket is an end of a net.Pipe that a runtimeStream can use.
type pipeSocket struct {
	net.Conn
	raw *rawPipe
}

func (s pipeSocket) SyscallConn() (syscall.RawConn, error) { return s.raw, nil }

// rawPipe passes each direction through a pipe of the kernel, for its descriptors, and waits only for connection.
type rawPipe struct {
	connection    net.Conn
	input, output [2]int
}

// newSocket returns a socket whose descriptors stay open until closeDescriptors.
func (n *pipeNetwork) newSocket(connection net.Conn) net.Conn {
	raw := &rawPipe{connection: connection}
	for _, descriptors := range []*[2]int{&raw.input, &raw.output} {
		if err := syscall.Pipe2(descriptors[:], syscall.O_NONBLOCK|syscall.O_CLOEXEC); err != nil {
			n.t.Errorf("cannot create a pipe: %v", err)
			break
		}
		n.descriptors.Store(*descriptors, nil)
	}
	return pipeSocket{connection, raw}
}

func (n *pipeNetwork) closeDescriptors() {
	for key := range n.descriptors.Range {
		for _, descriptor := range key.([2]int) {
			require.NoError(n.t, syscall.Close(descriptor))
		}
	}
}

// Control does nothing, because a pipe has no socket options.
func (*rawPipe) Control(func(uintptr)) error { return nil }

func (r *rawPipe) Read(attempt func(uintptr) bool) error {
	for buffer := make([]byte, pipeBufferBytes); !attempt(uintptr(r.input[0])); {
		count, err := r.connection.Read(buffer)
		if err == nil {
			_, err = syscall.Write(r.input[1], buffer[:count])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *rawPipe) Write(attempt func(uintptr) bool) error {
	attempt(uintptr(r.output[1]))
	for buffer := make([]byte, pipeBufferBytes); ; {
		count, err := syscall.Read(r.output[0], buffer)
		if errors.Is(err, syscall.EAGAIN) {
			return nil
		} else if err == nil {
			_, err = r.connection.Write(buffer[:count])
		}
		if err != nil {
			return err
		}
	}
}
