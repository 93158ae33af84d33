package transport

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// stripedPair is a connection that is registered for stripes.
type stripedPair struct {
	server *testServer
	dialer *Dialer
	main   *Conn
	reader *StripeReader
	// accepted receives the server's end of each stripe.
	accepted chan *Conn
}

func startStripedPair(t *testing.T) *stripedPair {
	t.Helper()
	t.Parallel()
	p := &stripedPair{server: newTestServer(t, pkitest.NewAuthority(t)), accepted: make(chan *Conn, 100)}
	registry, readers := new(StripeRegistry), make(chan *StripeReader, 1)
	p.server.Services[wire.ServiceStripe] = func(ctx context.Context, conn *Conn) {
		p.accepted <- conn
		registry.ServeConn(ctx, conn)
	}
	p.server.Services[wire.ServiceReplication] = func(ctx context.Context, conn *Conn) {
		reader, _ := registry.Register(ctx, conn)
		readers <- reader
		echoFrames(ctx, conn)
	}
	p.dialer = p.server.start(t).newDialer(pki.RoleNode, "main-2")
	var err error
	p.main, err = p.server.connect(t, p.dialer, wire.ServiceReplication)
	require.NoError(t, err)
	p.reader = <-readers
	return p
}

func (p *stripedPair) dialStripes(t *testing.T, fail func(error)) (*StripeWriter, error) {
	return p.dialer.DialStripes(t.Context(), p.server.endpoint, p.main, fail)
}

func TestStripesKeepTheOrderOfWritesOfAnySize(t *testing.T) {
	p := startStripedPair(t)
	writer, err := p.dialStripes(t, func(err error) { t.Errorf("a stripe failed: %v", err) })
	require.NoError(t, err)
	expected := make([]byte, 24<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	written := make(chan error, 1)
	go func() {
		var err error
		for rest, length := expected, 0; len(rest) > 0 && err == nil; length = min(len(rest), (7*length+1)%(3<<20)) {
			_, err = writer.Write(rest[:length])
			rest = rest[length:]
		}
		written <- err
	}()
	actual := make([]byte, len(expected))
	_, err = io.ReadFull(p.reader, actual)
	require.NoError(t, err)
	require.NoError(t, <-written)
	require.Equal(t, "match of the bytes", bytes.Equal(actual, expected), true)
}

func TestOneBrokenStripeFailsBothEnds(t *testing.T) {
	p := startStripedPair(t)
	failures := make(chan error, wire.StripeCount)
	writer, err := p.dialStripes(t, func(err error) { failures <- err })
	require.NoError(t, err)
	require.NoError(t, (<-p.accepted).Close())
	if _, err := p.reader.Read(make([]byte, 1)); err == nil {
		t.Error("a read succeeded after a stripe was closed")
	}
	for err == nil {
		_, err = writer.Write(make([]byte, 1000))
	}
	if failure := <-failures; failure == nil {
		t.Error("the failure of a stripe was reported without its cause")
	}
}

func TestSilentStripeTimesOut(t *testing.T) {
	p := startStripedPair(t)
	_, err := p.dialStripes(t, func(error) {})
	require.NoError(t, err)
	if _, err := p.reader.Read(make([]byte, 1)); err == nil || p.reader.lifetime.Err() != nil {
		t.Errorf("the error is %v, expected a timeout", err)
	}
}

func TestStripeTimeoutCountsFromTheAnnouncementOfAFrame(t *testing.T) {
	const deliveryDelay = stripeTimeout * 9 / 10
	for idleTime := time.Duration(0); idleTime < 2*stripeTimeout; idleTime += 10 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			reader := &StripeReader{lifetime: t.Context()}
			reader.stripes[0] = stripeBuffer{full: make(chan []byte, 1), empty: make(chan struct{}, 1)}
			result := make(chan error, 1)
			go func() {
				_, err := reader.Read(make([]byte, 1))
				result <- err
			}()
			synctest.Wait() // The next read starts before the last frame is taken.
			reader.IsReadingAhead.Store(true)
			time.Sleep(idleTime)
			reader.IsReadingAhead.Store(false)
			time.Sleep(deliveryDelay)
			reader.stripes[0].full <- []byte{1}
			if err := <-result; err != nil {
				t.Fatalf("a piece %s after its announcement, with idleTime %s before that: %v", deliveryDelay, idleTime, err)
			}
		})
	}
}

func TestStripeJoinsOnlyItsOwnConnectionAndOnlyOnce(t *testing.T) {
	p := startStripedPair(t)
	id, err := p.main.exportID()
	require.NoError(t, err)
	_, err = p.dialer.joinStripe(t.Context(), p.server.endpoint, &wire.StripeJoin{Connection: id})
	require.NoError(t, err)
	for _, join := range []wire.StripeJoin{{Connection: id}, {Connection: id, Index: -1}, {Connection: id, Index: wire.StripeCount}, {Connection: id[1:], Index: 1}} {
		_, err = p.dialer.joinStripe(t.Context(), p.server.endpoint, &join)
		requireRefusal(t, err, wire.CodeMalformed, "cannot join a stripe")
	}
	_, err = p.server.connect(t, p.server.newDialer(pki.RoleAdmin, "operator"), wire.ServiceStripe)
	requireRefusal(t, err, wire.CodeForbidden, "stripe")
}
