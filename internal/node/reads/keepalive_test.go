package reads

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func (n *testNode) dialReadService() *transport.Conn {
	t, authority := n.t, pkitest.NewAuthority(n.t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &transport.Server{
		Credentials: authority.IssueCredentials(pki.RoleNode, "node"), Cluster: authority.Cluster, Logger: slog.New(slog.DiscardHandler),
		Services: map[wire.Service]func(context.Context, *transport.Conn){
			wire.ServiceRead: NewConnHandler(func(ctx context.Context, _ *pki.Identity, _ *wire.ReadRequest, read ReadFunc) error {
				return read(ctx, n.Service)
			}),
		},
	}
	served := make(chan error)
	go func() { served <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() { require.NoError(t, <-served) })
	dialer := &transport.Dialer{Credentials: authority.IssueCredentials(pki.RoleReader, "reader"), Cluster: authority.Cluster}
	conn, err := dialer.Dial(t.Context(), wire.Endpoint{Name: "node", Address: listener.Addr().String()}, wire.ServiceRead)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(testTimeout)))
	return conn
}

func TestQueuedReadGetsKeepalivesAndThenItsRecord(t *testing.T) {
	n := startNode(t)
	n.saveRecord(makeRecord(readChunkBytes / 2))
	require.NoError(t, n.limits.ordinary.bytes.Acquire(t.Context(), ordinaryReadBudgetBytes))
	conn := n.dialReadService()
	require.NoError(t, wire.WriteMessage(conn, &wire.ReadRequest{AcceptsKeepalives: true}))
	for _, expected := range []wire.Type{wire.TypeKeepalive, wire.TypeReadData, wire.TypeReadEnd} {
		for frameType := wire.Type(0); frameType != expected; {
			var err error
			frameType, _, err = conn.Frames.ReadFrame(wire.MaxFrameBytes)
			require.NoError(t, err)
		}
		if expected == wire.TypeKeepalive {
			n.limits.ordinary.bytes.Release(ordinaryReadBudgetBytes)
		}
	}
}

func TestOnlyAHungDiskStopsKeepalives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := NewLimits(traffic.Limiters{})
		startOperation := func(duration time.Duration) *diskProgress {
			progress := &diskProgress{limits: limits}
			go func() {
				_ = progress.runOperation(t.Context(), true, func() error {
					time.Sleep(duration)
					return nil
				})
			}()
			synctest.Wait()
			return progress
		}
		for range 4 * maxConcurrentReads {
			startOperation(diskStallTimeout / 2)
		}
		last := startOperation(2 * diskStallTimeout)
		for _, expected := range []bool{false, false, true, false} {
			time.Sleep(diskStallTimeout + time.Millisecond)
			require.Equal(t, "isStalled", last.isStalled(), expected)
		}
	})
}
