package config

import (
	"net"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestHostNameThatResolvesToLoopbackIsRefused(t *testing.T) {
	checkAddress := func(address, listenAddress, bound string) error {
		return (&Process{Address: address, ListenAddress: listenAddress}).checkBoundIP(net.ParseIP(bound))
	}
	require.ErrorContains(t, checkAddress("db1:7400", "db1:7400", "127.0.1.1"), `set listen_address = ":7400"`)
	require.NoError(t, checkAddress("db1:7400", "db1:7400", "10.0.0.1"))
	require.NoError(t, checkAddress("db1:7400", "127.0.1.1:7400", "127.0.1.1"))
	require.NoError(t, checkAddress("localhost:7400", "localhost:7400", "127.0.0.1"))
	require.NoError(t, checkAddress("[::1]:7400", "[::1]:7400", "::1"))
}
