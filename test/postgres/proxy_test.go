package postgres

import (
	"context"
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
	target    atomic.Pointer[string]
	isBlocked atomic.Bool
	// bytesPerSecond, if positive, limits each direction of each connection.
	bytesPerSecond atomic.Int64
	// maxForwardedBytes, if positive, stalls each direction of a connection before it exceeds that total. It spares new connections.
	maxForwardedBytes atomic.Int64
	// connectDelay is the time.Duration by which each connection is delayed.
	connectDelay atomic.Int64
	// readDelay is the time.Duration by which the data of each read is delayed, in each direction.
	readDelay atomic.Int64
}

func startProxy(t testing.TB, target string) *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	p := &proxy{address: listener.Addr().String()}
	p.target.Store(&target)
	forward := func(from, to net.Conn, isLimited bool) {
		defer to.Close()
		for buffer, totalBytes := make([]byte, 16<<10), int64(0); ; {
			byteCount, err := from.Read(buffer)
			if delay := p.getDelay(byteCount); delay > 0 {
				wait.Sleep(t.Context(), delay)
			}
			if isLimited {
				totalBytes += int64(byteCount)
			}
			if !p.awaitUnblocked(t.Context(), totalBytes) || err != nil {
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
				if wait.Sleep(t.Context(), time.Duration(p.connectDelay.Load())); !p.awaitUnblocked(t.Context(), 0) {
					return
				}
				if dialed, err := net.Dial("tcp", *p.target.Load()); err == nil {
					isLimited := p.maxForwardedBytes.Load() == 0
					go forward(accepted, dialed, isLimited)
					forward(dialed, accepted, isLimited)
				}
			}()
		}
	}()
	return p
}

// awaitUnblocked returns false if ctx has ended.
func (p *proxy) awaitUnblocked(ctx context.Context, totalBytes int64) bool {
	for (p.isBlocked.Load() || p.exceedsLimit(totalBytes)) && ctx.Err() == nil {
		wait.Sleep(ctx, 10*time.Millisecond)
	}
	return ctx.Err() == nil
}

func (p *proxy) exceedsLimit(totalBytes int64) bool {
	limit := p.maxForwardedBytes.Load()
	return limit > 0 && totalBytes > limit
}

// getDelay returns for how long the result of one read is held back.
func (p *proxy) getDelay(byteCount int) time.Duration {
	delay := time.Duration(p.readDelay.Load())
	if rate := p.bytesPerSecond.Load(); rate > 0 {
		delay += time.Duration(byteCount) * time.Second / time.Duration(rate)
	}
	return delay
}

func (p *proxy) setBlocked(isBlocked bool) { p.isBlocked.Store(isBlocked) }
