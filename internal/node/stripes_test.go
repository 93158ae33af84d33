package node

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// startSlowProxy puts a proxy in front of node, which passes at most 4 MiB/s on each connection. It
// counts the connections that have carried 256 KiB.
func startSlowProxy(t *testing.T, node *config.Node, busyCount *atomic.Int64) {
	listener := must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))(t)
	context.AfterFunc(t.Context(), func() { listener.Close() })
	target := node.Address
	node.Address, node.ListenAddress = listener.Addr().String(), target
	forward := func(accepted net.Conn) {
		defer accepted.Close()
		dialed, err := new(net.Dialer).DialContext(t.Context(), "tcp", target)
		if err != nil {
			return
		}
		defer dialed.Close()
		go func() {
			_, _ = io.Copy(accepted, dialed)
			accepted.Close()
		}()
		for pieceCount := 1; err == nil; pieceCount++ {
			if _, err = io.CopyN(dialed, accepted, 32<<10); err == nil && pieceCount == 8 {
				busyCount.Add(1)
			}
			time.Sleep(8 * time.Millisecond)
		}
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			_ = accepted.(*net.TCPConn).SetReadBuffer(128 << 10)
			go forward(accepted)
		}
	}()
}

func TestLinkThatOneConnectionCannotCarryIsStripedAndStaysInOrder(t *testing.T) {
	var busyCount atomic.Int64
	nodes := startCluster(t, 1, func(node *config.Node) {
		node.AsyncOnly = node.Name == "east-1"
		if node.Name == "main-2" || node.Name == "east-1" {
			startSlowProxy(t, node, &busyCount)
		}
	}, "main-1", "main-2", "east-1") // In one site, a standby that lags would fetch from the other.
	primary := nodes[0]
	client, data := primary.connect(wire.ServiceClient), make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	writers := []*testClient{client, primary.connect(wire.ServiceClient)}
	writeRound := func() {
		for _, recordBytes := range []int{100, 200 << 10, len(data), 1000, 600 << 10} {
			client.requireSaved(data[:recordBytes])
		}
	}
	for round := 0; busyCount.Load() < 2*(1+wire.StripeCount); round++ {
		if round == 6 {
			t.Fatalf("%d connections carry log, expected %d for each link", busyCount.Load(), 1+wire.StripeCount)
		}
		// A sender finds its connection full only when a write blocks, and the kernel's send buffer can hold 4 MiB.
		// A busy machine appends more slowly than one connection carries, so only a larger record is sure to fill it.
		// A link that is then idle for 100 ms returns to one connection, so a second writer has the next record ready.
		for _, writer := range writers {
			writer.send(writer.encodeAppend(bytes.Repeat(data, 4)))
		}
		for _, writer := range writers {
			writer.requireResult(wire.CodeOK)
		}
		for range 3 {
			writeRound()
		}
		// Beside commits that fill their own link, the other gets too few grants to fill it.
		nodes[2].waitForLogOf(primary)
	}
	time.Sleep(4 * time.Second) // Stripes that are idle for longer than their timeout have not failed.
	writeRound()
	writeRound()
	expected := primary.Replica.disk.Log.GetState()
	for _, standby := range nodes[1:] { // One is synchronous, and the other gets grants.
		log := standby.Replica.disk.Log
		require.WaitUntil(t, testTimeout, "the standby has the log", func() bool { return log.GetState().End == expected.End })
		require.Equal(t, "checksum of the log", log.GetState().LastChecksum, expected.LastChecksum)
		require.Equal(t, "links of the standby", standby.attachCount.Load(), 1)
	}
}
