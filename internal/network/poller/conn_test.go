package poller

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/transport"
)

var errReaderFinished = errors.New("the reader has finished")

func connectConn(t *testing.T) (conn *Conn, peer net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	conn, err = NewConn(socket)
	require.NoError(t, err)
	peer, err = listener.Accept()
	require.NoError(t, err)
	require.NoError(t, peer.SetDeadline(time.Now().Add(testTimeout)))
	t.Cleanup(func() { _, _ = conn.Close(), peer.Close() })
	return conn, peer
}

func writeText(t *testing.T, conn net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(conn, text)
	require.NoError(t, err)
}

func expectText(t *testing.T, conn net.Conn, expected string) {
	t.Helper()
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(conn, actual)
	require.NoError(t, err)
	require.Equal(t, "input", string(actual), expected)
}

// startReader returns once read has been called.
func startReader(group *Group, conn *Conn, read func() error) <-chan error {
	result, calls := make(chan error, 1), make(chan struct{}, 1)
	go func() {
		result <- group.RunReader(conn, func() error {
			select {
			case calls <- struct{}{}:
			default:
			}
			return read()
		})
	}()
	<-calls
	return result
}

// echoUntilPeriod reads one byte at a time, so that it leaves later input in the socket.
func echoUntilPeriod(conn *Conn) (err error) {
	for buffer := make([]byte, 1); err == nil; {
		if _, err = conn.Read(buffer); err == nil && buffer[0] == '.' {
			err = errReaderFinished
		} else if err == nil {
			_, err = conn.Write(buffer)
		}
	}
	return err
}

func TestConnAlternatesBetweenBlockingAndPolling(t *testing.T) {
	group := startGroup(t, Options{PollerCount: 2})
	conn, peer := connectConn(t)
	for range 3 {
		writeText(t, peer, "early")
		result := startReader(group, conn, func() error { return echoUntilPeriod(conn) })
		expectText(t, peer, "early")
		writeText(t, peer, "late.rest")
		require.ErrorIs(t, <-result, errReaderFinished)
		expectText(t, conn, "rest")
		writeText(t, conn, "reply")
		expectText(t, peer, "latereply")
	}
	require.NoError(t, conn.Close())
	_, err := peer.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestReaderSeesEachEndOfItsConn(t *testing.T) {
	for name, test := range map[string]struct {
		end      func(conn *Conn, peer net.Conn) error
		expected error
	}{
		"close":        {func(conn *Conn, _ net.Conn) error { return conn.Close() }, net.ErrClosed},
		"peer's close": {func(_ *Conn, peer net.Conn) error { return peer.Close() }, io.EOF},
		"deadline": {func(conn *Conn, _ net.Conn) error {
			return errors.Join(conn.SetReadDeadline(time.Now().Add(time.Hour)), conn.SetReadDeadline(time.Now().Add(time.Millisecond)))
		}, os.ErrDeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			conn, peer := connectConn(t)
			result := startReader(startGroup(t, Options{PollerCount: 1}), conn, func() error { return echoUntilPeriod(conn) })
			require.NoError(t, test.end(conn, peer))
			require.ErrorIs(t, <-result, test.expected)
		})
	}
}

func TestWokenReaderGetsItsInputDespiteAPassedDeadline(t *testing.T) {
	conn, peer := connectConn(t)
	var mayRead atomic.Bool
	writeText(t, peer, "a.")
	result := startReader(startGroup(t, Options{PollerCount: 1}), conn, func() error {
		if !mayRead.Load() {
			return transport.ErrWouldBlock
		}
		return errors.Join(conn.SetReadDeadline(time.Now()), echoUntilPeriod(conn))
	})
	mayRead.Store(true)
	conn.Wake()
	require.ErrorIs(t, <-result, errReaderFinished)
}

func TestPolledConnNeverWaitsForItsPeer(t *testing.T) {
	conn, _ := connectConn(t)
	err := startGroup(t, Options{PollerCount: 1}).RunReader(conn, func() (err error) {
		for data := make([]byte, 64<<10); err == nil; {
			_, err = conn.Write(data)
		}
		return err
	})
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestReaderEndsWithItsGroup(t *testing.T) {
	group, err := NewGroup(Options{PollerCount: 1})
	require.NoError(t, err)
	go group.Run()
	conn, _ := connectConn(t)
	result := startReader(group, conn, func() error { return echoUntilPeriod(conn) })
	group.Stop()
	require.ErrorIs(t, <-result, net.ErrClosed)
}
