package transport

import (
	"crypto/tls"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestHelloAcceptsOnlyConsecutiveClusterVersions(t *testing.T) {
	server := startTestServer(t)
	sendHello := func(newest version.Cluster) error {
		connection, err := server.newDialer(pki.RoleNode, "main-2").dialTLS(t.Context(), server.endpoint, nativeProtocol)
		require.NoError(t, err)
		conn := &Conn{tlsConn: connection.(*tls.Conn), Frames: wire.NewReader(connection)}
		defer conn.Close()
		require.NoError(t, wire.WriteMessage(conn, &wire.Hello{
			Protocol: wire.ProtocolVersion, Cluster: server.Cluster, Service: wire.ServiceReplication, Versions: version.NewRange(newest),
		}))
		return exchangeKeepalive(conn)
	}
	require.NoError(t, sendHello(version.Newest+1))
	expected := "main-2 accepts cluster version " + version.NewRange(version.Newest+2).String() + ", but main-1 accepts version "
	requireRefusal(t, sendHello(version.Newest+2), wire.CodeIncompatible, expected+version.GetSupported().String())
}

func TestOnlyTheControlServiceAcceptsABuildWithoutTheActiveVersion(t *testing.T) {
	getConfiguration := func() *topology.View {
		return &topology.View{Cluster: topology.Cluster{ActiveVersion: version.Newest + 1}}
	}
	hello := &wire.Hello{Versions: version.GetSupported()}
	for service, expected := range map[wire.Service]bool{
		wire.ServiceControl: true, wire.ServiceClient: true, wire.ServiceReplication: false, wire.ServiceHistory: false,
	} {
		require.Equal(t, "acceptance by "+string(service), acceptsVersions(selectVersions(service, getConfiguration), hello), expected)
	}
}
