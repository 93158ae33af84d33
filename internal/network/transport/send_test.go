package transport

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestConcurrentSendersNeverSplitOrReorderFrames(t *testing.T) {
	const frameCount = 16
	server := newTestServer(t, pkitest.NewAuthority(t))
	server.Services[wire.ServiceClient] = func(_ context.Context, conn *Conn) {
		trySend := func(frame []byte) error { _, err := conn.TrySend(frame); return err }
		var sending sync.WaitGroup
		for sender, method := range []struct {
			payloadBytes int
			send         func([]byte) error
		}{
			{3 << 20, func(frame []byte) error { return conn.Send(frame[:9], frame[9:]) }},
			{1, func(frame []byte) error { return wire.WriteMessage(conn, rawFrame(frame)) }},
			{1, trySend},
			{100_000, trySend},
		} {
			sending.Go(func() {
				var err error
				for sequence := range frameCount {
					payload := bytes.Repeat([]byte{byte(sequence)}, method.payloadBytes)
					err = errors.Join(err, method.send((&wire.Append{UnresolvedCount: sender, Payload: payload}).AppendFrame(nil)))
					time.Sleep(time.Millisecond) // Spreads the small frames over the large ones.
				}
				if err = errors.Join(err, conn.FinishSend()); err != nil {
					t.Error(err)
				}
			})
		}
		sending.Wait()
	}
	conn, err := server.start(t).newDialer(pki.RoleWriter, "app").Dial(t.Context(), server.endpoint, wire.ServiceClient)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	var sequences [4]byte
	for range len(sequences) * frameCount {
		_, body, err := conn.Frames.ReadFrame(wire.MaxFrameBytes)
		require.NoError(t, err)
		received, err := wire.ParseAppend(body)
		require.NoError(t, err)
		sequence := &sequences[received.UnresolvedCount]
		require.Equal(t, "count of expected bytes", bytes.Count(received.Payload, []byte{*sequence}), len(received.Payload))
		*sequence++
	}
}
