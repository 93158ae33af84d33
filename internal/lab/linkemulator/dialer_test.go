package linkemulator

import (
	"errors"
	"net/url"
	"syscall"
	"testing"

	"golang.org/x/net/proxy"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestProxyURLRelaysBypassesAndReportsRefusals(t *testing.T) {
	emulator, east, west := newTestNetwork(t, Shape{})
	neighbor := addTestHost(t, emulator, "east-2", "east")
	proxyURL, err := url.Parse(FormatProxyURL(east.emulatorAddress))
	require.NoError(t, err)
	dialer, err := proxy.FromURL(proxyURL, proxy.Direct)
	require.NoError(t, err)
	for target, expectedPeer := range map[*testHost]string{west: east.emulatorAddress, neighbor: neighbor.Address} {
		connection, err := dialer.Dial("tcp", target.Address)
		require.NoError(t, err)
		require.Equal(t, "peer", connection.RemoteAddr().String(), expectedPeer)
		require.NoError(t, errors.Join(connection.Close(), target.listener.Close()))
		if _, err := dialer.Dial("tcp", target.Address); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("error for %s is %v, expected ECONNREFUSED", target.Name, err)
		}
	}
}
