package transport

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestExpiredWriteDeadlineEndsOnlyAWriteThatDoesNotAdvance(t *testing.T) {
	t.Parallel()
	const timeout, bytesPerTimeout = 2 * time.Second, 6 * minProgressBytes
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	// A small window and segment size make the sender see the reader's rate, as on a slow link.
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			require.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096))
			require.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1448))
		})
	}}
	peer, err := dialer.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer peer.Close()
	connection, err := listener.Accept()
	require.NoError(t, err)
	require.NoError(t, connection.(*net.TCPConn).SetWriteBuffer(4*maxUnsentBytes))
	accepted, err := newSocket(connection)
	require.NoError(t, err)
	defer accepted.Close()

	AllowSlowPeer(context.WithValue(t.Context(), socketKey{}, accepted), timeout)
	startedAt, written := time.Now(), make(chan error, 1)
	require.NoError(t, accepted.SetWriteDeadline(startedAt.Add(timeout)))
	go func() {
		_, err := accepted.Write(make([]byte, 16<<20))
		written <- err
	}()
	var maxDelay time.Duration
	for step := range 40 {
		dueAt := startedAt.Add(time.Duration(step) * timeout / 24)
		time.Sleep(time.Until(dueAt))
		_, err := io.CopyN(io.Discard, peer, bytesPerTimeout/24)
		require.NoError(t, err)
		maxDelay = max(maxDelay, time.Since(dueAt))
	}
	// After a longer pause of this process, the peer has indeed stopped reading.
	if len(written) > 0 && maxDelay < timeout/2 {
		t.Fatalf("the write ended with %v while its peer was reading", <-written)
	}
	require.ErrorIs(t, <-written, os.ErrDeadlineExceeded)
}
