package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
)

// slowListener is a net.TCPListener whose first Close is descheduled after it has ended Accept.
type slowListener struct {
	net.Listener
	isClosing, isClosed atomic.Bool
}

func (l *slowListener) Close() error {
	if l.isClosing.Swap(true) {
		return net.ErrClosed
	}
	defer l.isClosed.Store(true)
	defer time.Sleep(50 * time.Millisecond)
	return l.Listener.Close()
}

func TestServeReturnsOnlyOnceItsPortIsFree(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := &slowListener{Listener: socket}
	newTestServer(t, pkitest.NewAuthority(t)).serveListener(t, listener).stop()
	require.Equal(t, "whether Close had returned", listener.isClosed.Load(), true)
}
