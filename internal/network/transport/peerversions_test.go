package transport

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestPeerOfAnotherVersionIsListedUntilItIsUpgraded(t *testing.T) {
	server := newTestServer(t, pkitest.NewAuthority(t))
	server.HTTP = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, ListIncompatiblePeers(request.Context()))
	})
	server.start(t)
	fetchPeers := func() string {
		response, err := server.newDialer(pki.RoleMonitor, "monitor").NewHTTPClient().Do(newRequest(t, "https://"+server.endpoint.Address))
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return string(body)
	}
	peer := server.newDialer(pki.RoleNode, "main-2")
	connection, err := peer.dialTLS(t.Context(), server.endpoint, nativeProtocol)
	require.NoError(t, err)
	conn := &Conn{tlsConn: connection.(*tls.Conn), Frames: wire.NewReader(connection)}
	defer conn.Close()
	hello := &wire.Hello{Protocol: 4, Cluster: server.Cluster, Service: wire.ServiceControl}
	requireRefusal(t, exchangeMessage(conn, hello), wire.CodeIncompatible, "version 4")
	require.Equal(t, "the peers", fetchPeers(), "map[main-2:4]")

	_, err = server.connect(t, peer, wire.ServiceControl)
	require.NoError(t, err)
	require.Equal(t, "the peers after the upgrade", fetchPeers(), "map[]")
}
