package transport

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestMeshRefusesPartsBeyondTheLimit(t *testing.T) {
	pair := startMeshPair(t)
	conn, err := pair.receiver.connect(t, pair.dialer, wire.ServiceControl)
	require.NoError(t, err)
	require.NoError(t, wire.WriteMessage(conn, make(wire.ControlPart, maxControlBytes)))
	requireRefusal(t, exchangeMessage(conn, wire.ControlPart("x")), wire.CodeMalformed, "exceed the limit")
}
