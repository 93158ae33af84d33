package transport

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestMeshRefusesPartsBeyondTheLimit(t *testing.T) {
	pair := startMeshPair(t)
	conn, err := pair.receiver.connect(t, pair.receiver.newDialer(pki.RoleNode, "main-1"), wire.ServiceControl)
	require.NoError(t, err)
	require.NoError(t, wire.WriteMessage(conn, make(wire.ControlPart, maxControlBytes)))
	requireRefusal(t, exchangeMessage(conn, wire.ControlPart("x")), wire.CodeMalformed, "exceed the limit")
}

func TestMeshCarriesASnapshotThatExceedsAFrame(t *testing.T) {
	pair := startMeshPair(t)
	pair.deliverPoll(t, 1)
	snapshot := strconv.Quote(strings.Repeat("x", wire.MaxFrameBytes))
	pair.sender.Send(pair.receiver.endpoint, &wire.Control{Poll: &wire.Poll{Epochs: wire.Epochs{ids.DefaultLog: 2}}, Witness: []byte(snapshot)})
	require.WaitUntil(t, testTimeout, "the snapshot arrives", func() bool { return len(pair.received) > 0 && (<-pair.received).epoch == 2 })
}

func TestProbeReplyOutlastsAndPassesAFullQueue(t *testing.T) {
	outbound := newLink(nil, wire.Endpoint{})
	mesh := &Mesh{ctx: t.Context(), links: map[wire.Endpoint]*link{{}: outbound}}
	reply, bulk := &wire.Control{ProbeReply: &wire.ProbeReply{}}, &wire.Control{Poll: &wire.Poll{}}
	for index := range 3 * maxQueuedFrames {
		if mesh.Send(wire.Endpoint{}, bulk); index == maxQueuedFrames {
			mesh.Send(wire.Endpoint{}, reply)
		}
	}
	for _, expected := range []*wire.Control{reply, bulk} {
		frame, _ := outbound.waitForFrame(t.Context(), time.NewTimer(time.Hour), &replyMonitor{}, new([]byte))
		require.Equal(t, "the next frame", string(frame), string(expected.AppendFrame(nil)))
	}
}
