package transport

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"testing"

	"golang.org/x/time/rate"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// startSlowRelay forwards connections to target, at bytesPerSecond in that direction.
func startSlowRelay(t *testing.T, target string, bytesPerSecond int) (address string) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	goroutines.Go(func() {
		for source, err := listener.AcceptTCP(); err == nil; source, err = listener.AcceptTCP() {
			destination, err := net.Dial("tcp", target)
			if err != nil {
				_ = source.Close()
				continue
			}
			_ = source.SetReadBuffer(64 << 10) // Otherwise the kernel takes the whole message at once.
			context.AfterFunc(t.Context(), func() { _, _ = source.Close(), destination.Close() })
			goroutines.Go(func() { _, _ = io.Copy(source, destination) })
			goroutines.Go(func() {
				limiter, buffer := rate.NewLimiter(rate.Limit(bytesPerSecond), 256<<10), make([]byte, 64<<10)
				for count, err := source.Read(buffer); err == nil && limiter.WaitN(t.Context(), count) == nil; count, err = source.Read(buffer) {
					_, _ = destination.Write(buffer[:count])
				}
			})
		}
	})
	return listener.Addr().String()
}

// A witness's full snapshot, over 20 Mbit/s, takes twice the silence timeout.
func TestMeshSendsALargeMessageOverASlowLinkAndLetsOthersPass(t *testing.T) {
	t.Parallel()
	pair := startMeshPair(t)
	pair.receiver.endpoint.Address = startSlowRelay(t, pair.receiver.endpoint.Address, 2_500_000)
	padding := append(append([]byte{'"'}, bytes.Repeat([]byte{'x'}, 11<<20)...), '"')
	pair.sender.Send(pair.receiver.endpoint, &wire.Control{Poll: &wire.Poll{Epoch: 1}, Witness: padding})
	pair.sendPoll(2)
	require.WaitUntil(t, testTimeout, "both messages arrive", func() bool { return len(pair.received) == 2 })
	require.Equal(t, "the epoch of the first message", (<-pair.received).epoch, 2)
	require.Equal(t, "the epoch of the second message", (<-pair.received).epoch, 1)
}

func TestMeshRefusesPartsBeyondTheLimit(t *testing.T) {
	pair := startMeshPair(t)
	conn, err := pair.receiver.connect(t, pair.dialer, wire.ServiceControl)
	require.NoError(t, err)
	require.NoError(t, wire.WriteMessage(conn, make(wire.ControlPart, maxControlBytes)))
	requireRefusal(t, exchangeMessage(conn, wire.ControlPart("x")), wire.CodeMalformed, "exceed the limit")
}
