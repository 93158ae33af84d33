package deployment

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/operations/provision"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func newDialer(t *testing.T, contextPath string) (*transport.Dialer, *config.Context) {
	t.Helper()
	context, err := config.LoadContext(contextPath)
	require.NoError(t, err)
	credentials, err := pki.Load(context.TLS)
	require.NoError(t, err)
	return &transport.Dialer{Credentials: credentials, Cluster: context.Cluster}, context
}

func TestRevokedClientIsRefusedUntilRenewed(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, nil)
	contextPath := strings.TrimSpace(cluster.MustRun("", "cert", "issue", "--role", "writer", "app"))
	requireResult(t, cluster.Run("before\n", "append", "--context", contextPath), 0, "0\n")
	requireResult(t, cluster.Run("", "cert", "issue", "--role", "admin", "other", "--context", contextPath), 1, "authority is not available")
	requireResult(t, cluster.Run("", "cert", "revoke", "other", "--yes", "--context", contextPath), 3, "has role writer")
	requireResult(t, cluster.Run("", "cert", "revoke", "admin", "--yes"), 3, "the certificate that you are using")
	requireResult(t, cluster.Run("", "cert", "revoke", "main-2", "--yes"), 3, "remove it first")
	requireResult(t, cluster.Run("", "cert", "issue", "--role", "node", "other"), 2, "standby add")

	dialer, context := newDialer(t, contextPath)
	var conns []*transport.Conn
	for _, endpoint := range context.Nodes {
		conn, err := dialer.Dial(t.Context(), endpoint, wire.ServiceClient)
		require.NoError(t, err)
		defer conn.Close()
		require.NoError(t, locatePrimary(conn))
		conns = append(conns, conn)
	}
	cluster.MustRun("", "cert", "revoke", "app", "--yes", "--wait")
	for _, conn := range conns {
		clustertest.WaitUntil(t, func() error {
			if locatePrimary(conn) == nil {
				return errors.New("the revoked certificate's connection to " + conn.Peer.Name + " is open")
			}
			return nil
		})
	}
	requireResult(t, cluster.Run("revoked\n", "append", "--context", contextPath), 3, "is revoked")

	cluster.MustRun("", "cert", "renew", "app")
	requireResult(t, cluster.Run("after\n", "append", "--context", contextPath), 0, "1\n")
	requireResult(t, cluster.Run("", "read"), 0, "before\nafter\n")
}

func locatePrimary(conn *transport.Conn) error {
	if err := wire.WriteMessage(conn, &wire.Locate{}); err != nil {
		return err
	}
	_, _, err := conn.Frames.ReadFrame(wire.MaxFrameBytes)
	return err
}

func TestEveryCertificateIsReplacedWithoutARestart(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, nil)
	cluster.MustRun("before\n", "append")
	term := cluster.GetStatus().Term
	dialer, context := newDialer(t, cluster.GetContextPath())
	for _, endpoint := range append(context.Nodes, context.Witnesses...) {
		var renewed []provision.Bundle
		require.NoError(t, json.Unmarshal([]byte(cluster.MustRun("", "cert", "renew", "--json", filepath.Join(cluster.GetDirectory(), endpoint.Name))), &renewed))
		clustertest.WaitUntil(t, func() error {
			client := dialer.NewHTTPClient()
			defer client.CloseIdleConnections()
			response, err := client.Get("https://" + endpoint.Address + "/livez")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if server, _ := pki.IdentifyPeer(response.TLS); server.Serial != renewed[0].Serial {
				return fmt.Errorf("%s presents serial %s, expected %s", endpoint.Name, server.Serial, renewed[0].Serial)
			}
			return nil
		})
		requireResult(t, cluster.Run("", "cert", "revoke", "--serial", renewed[0].Serial, "--yes"), 3, endpoint.Name+" still uses that certificate")
		cluster.MustRun("", "cert", "revoke", "--serial", strings.ToUpper(renewed[0].ReplacedSerial), "--yes", "--wait")
	}
	if status := cluster.AwaitHealthy(); status.Term != term {
		t.Errorf("term is %d, expected %d: replacing certificates caused a failover", status.Term, term)
	}
	cluster.MustRun("after\n", "append")
	requireResult(t, cluster.Run("", "read"), 0, "before\nafter\n")
}

func TestClientRefusesAServerThatItsContextRevokes(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.NewStableTopology())
	contextPath := strings.TrimSpace(cluster.MustRun("", "cert", "issue", "--role", "reader", "app"))
	cluster.MustRun("", "standby", "remove", "east-1", "--yes")
	cluster.MustRun("", "cert", "revoke", "east-1", "--yes", "--wait")
	_, stale := newDialer(t, contextPath)
	cluster.MustRun("", "context", "refresh", "--context", contextPath)

	// The revoked node still runs, and is the only server that the context lists.
	_, refreshed := newDialer(t, contextPath)
	refreshed.Witnesses = nil
	refreshed.Nodes = slices.DeleteFunc(stale.Nodes, func(node wire.Endpoint) bool { return node.Name != "east-1" })
	require.NoError(t, provision.WriteContext(contextPath, refreshed))
	for _, command := range []string{"read", "history"} {
		if result := cluster.Run("", command, "--context", contextPath); !strings.Contains(result.Stderr, "the certificate of node east-1") {
			t.Errorf("%s did not refuse the revoked server: %v", command, result)
		}
	}
}
