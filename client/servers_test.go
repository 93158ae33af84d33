package client

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestAnotherServerAtAWitnessAddressGetsNoRequest(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	var requestCount atomic.Int64
	listed := f.startWitnessWith("spare", http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	listed.Name = "witness"
	options := f.newOptions(f.authority)
	options.Witnesses = []Endpoint{listed}
	c := f.openClient(options)
	c.fetchConfiguration(t.Context(), listed)
	require.Equal(t, "count of requests for the configuration", requestCount.Load(), 0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.ErrorIs(t, c.Trim(ctx, 1), ErrRefused)
}

func TestExpiredCertificateOfAMinorityFailsNoAppend(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	const validity = 3 * time.Second
	expired := f.addNodeWith(f.authority.IssueExpiringCredentials(pki.RoleNode, "expired", validity)).endpoint
	time.Sleep(validity + time.Second)
	options := f.newOptions(f.authority)
	options.Nodes = []Endpoint{expired}
	expectError(t, receive(t, startAppend(t.Context(), f.openClient(options), "a")).err, ErrForbidden)

	// The other addresses lead to another server than the listed one, so each dial fails.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var failureCount atomic.Int64
	options.Nodes = append(options.Nodes, Endpoint{Name: "down-1", Address: f.nodes[0].endpoint.Address}, Endpoint{Name: "down-2", Address: f.nodes[1].endpoint.Address})
	options.Hooks.OnConnectionError = func(string, error) {
		if failureCount.Add(1) == 9 {
			cancel()
		}
	}
	expectError(t, receive(t, startAppend(ctx, f.openClient(options), "a")).err, context.Canceled)
}

func TestRunningClientAppliesTheRevocationsOfARefreshedContext(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	options, path := f.newOptions(f.authority), filepath.Join(t.TempDir(), "context.toml")
	writeContext := func(revocations ...Revocation) {
		content, err := (&config.Context{Cluster: options.Cluster, TLS: options.TLS, Nodes: options.Nodes, Revocations: revocations}).Encode(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	writeContext()
	loaded, err := LoadOptions(path)
	require.NoError(t, err)
	var hasLostConnection, hasFailedDial atomic.Bool
	loaded.Hooks.OnConnectionError = func(_ string, err error) {
		if isDial := strings.Contains(err.Error(), "TLS handshake"); strings.Contains(err.Error(), "is revoked") {
			hasFailedDial.CompareAndSwap(false, isDial)
			hasLostConnection.CompareAndSwap(false, !isDial)
		}
	}
	c := f.openClient(loaded)
	require.NoError(t, c.Connect(t.Context()))
	writeContext(Revocation{Name: "first", IssuedBefore: time.Now().Add(time.Hour)})
	require.WaitUntil(t, time.Minute, "the client refuses the open connection and a new one", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		for len(f.nodes[0].appends) > 0 {
			(<-f.nodes[0].appends).answer(wire.CodeOK, 0)
		}
		_, _ = c.Append(ctx, []byte("a"))
		return hasLostConnection.Load() && hasFailedDial.Load()
	})

	_, err = f.openClient(loaded).cluster.dialNode(t.Context(), f.nodes[0].endpoint, wire.ServiceClient)
	if err == nil || !strings.Contains(err.Error(), "is revoked") {
		t.Fatalf("the first dial of a new Client with the earlier Options gave %v, expected a revocation", err)
	}
}

func TestReaderPinnedToARemovedNodeGetsErrRemoved(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	done := startRead(t, f.newClient(), ReadOptions{Node: "third", From: new(Offset(0)), Follow: true})
	read := receive(t, f.nodes[2].reads)
	f.change(func(location *wire.Location) { location.Members = location.Members[:2] })
	f.nodes[2].answerReads(func(read fakeRead) { read.conn.Close() })
	read.conn.Close()
	expectRecords(t, done, ErrRemoved)
}
