package postgres

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/wait"
)

// proxy forwards TCP connections on loopback. While it is blocked it passes nothing, not even
// the end of a connection, as in a partition.
type proxy struct {
	address   string
	isBlocked atomic.Bool
}

func startProxy(t testing.TB, target string) *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	p := &proxy{address: listener.Addr().String()}
	awaitUnblocked := func() bool {
		for p.isBlocked.Load() && t.Context().Err() == nil {
			wait.Sleep(t.Context(), 10*time.Millisecond)
		}
		return t.Context().Err() == nil
	}
	forward := func(from, to net.Conn) {
		defer to.Close()
		for buffer := make([]byte, 64<<10); ; {
			byteCount, err := from.Read(buffer)
			if !awaitUnblocked() || err != nil {
				return
			}
			if _, err := to.Write(buffer[:byteCount]); err != nil {
				return
			}
		}
	}
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer accepted.Close()
				if !awaitUnblocked() {
					return
				}
				if dialed, err := net.Dial("tcp", target); err == nil {
					go forward(accepted, dialed)
					forward(dialed, accepted)
				}
			}()
		}
	}()
	return p
}

func (p *proxy) setBlocked(isBlocked bool) { p.isBlocked.Store(isBlocked) }
