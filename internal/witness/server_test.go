package witness_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/operations/provision"
	"github.com/epochlog/epochlog/internal/portset"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
)

// provisionWitnesses returns the configuration files of three witnesses. The
// cluster's data node answers only their polls, so it is never appointed.
func provisionWitnesses(t *testing.T) []string {
	t.Helper()
	ports := portset.New()
	t.Cleanup(ports.ReleaseAll)
	description := &config.Topology{Policy: topology.NewPolicy(topology.HistoryWindow{UntilTrim: true})}
	description.Policy.SyncStandbys = 0
	for index := range 4 {
		address, err := ports.ReserveFree()
		require.NoError(t, err)
		node := config.Node{Name: fmt.Sprintf("process-%d", index), Site: "main", Address: address}
		if index == 0 {
			description.Nodes = append(description.Nodes, node)
		} else {
			description.Witnesses = append(description.Witnesses, node)
		}
	}
	cluster, err := provision.Init(description, filepath.Join(t.TempDir(), "cluster"))
	if err != nil {
		t.Fatal(err)
	}
	answerPolls(t, cluster.Bundles[0].Path)
	var paths []string
	for _, bundle := range cluster.Bundles {
		if bundle.Role == pki.RoleWitness {
			paths = append(paths, bundle.Path)
		}
	}
	return paths
}

func answerPolls(t *testing.T, processPath string) {
	t.Helper()
	process, err := config.LoadProcess(processPath)
	require.NoError(t, err)
	credentials, err := pki.Load(process.TLS)
	require.NoError(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", process.Address)
	require.NoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	var mesh *transport.Mesh
	mesh = transport.NewMesh(&transport.Dialer{Credentials: credentials, Cluster: process.Cluster, Address: process.Address}, transport.MeshHandlers{
		Logger: logger,
		Receive: func(from wire.Peer, control *wire.Control) {
			if control.Poll != nil {
				mesh.Send(from.Endpoint, &wire.Control{Announce: &wire.Announce{Nonce: control.Poll.Nonce}})
			}
		},
	})
	server := &transport.Server{
		Credentials: credentials, Cluster: process.Cluster, Logger: logger,
		Services: map[wire.Service]func(context.Context, *transport.Conn){wire.ServiceControl: mesh.ServeConn},
	}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context(), listener) })
	t.Cleanup(func() { serving.Wait(); mesh.Close() })
}

// startServers returns once the witnesses have a leader.
func startServers(t *testing.T, paths []string) (servers []*witness.Server, stop func()) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	for _, path := range paths {
		process, err := config.LoadProcess(path)
		if err != nil {
			t.Fatal(err)
		}
		server, err := witness.New(process, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		servers = append(servers, server)
		running.Go(func() {
			if err := server.Serve(ctx, nil); err != nil {
				t.Error(err)
			}
		})
	}
	for _, server := range servers {
		for _, err := server.ReadConfiguration(ctx); err != nil; _, err = server.ReadConfiguration(ctx) {
			if ctx.Err() != nil {
				t.Fatal(err)
			}
		}
	}
	return servers, stop
}

func TestServersCommitAndRestart(t *testing.T) {
	running := goleak.IgnoreCurrent()
	t.Cleanup(func() { goleak.VerifyNone(t, running) })
	paths := provisionWitnesses(t)
	servers, stop := startServers(t, paths)
	request := witness.Request{Change: topology.Change{Kind: topology.KindSetPolicy, Key: "sync_timeout", Value: "1s", Request: "once", Actor: "admin"}}
	result, err := servers[0].Submit(t.Context(), request)
	if err != nil || result.Current.Epoch != 2 || servers[0].GetConfiguration().Epoch != 2 {
		t.Fatalf("Submit returned %+v, %v", result, err)
	}
	if current, err := servers[2].ReadConfiguration(t.Context()); err != nil || current.Policy.SyncTimeout != time.Second {
		t.Fatalf("ReadConfiguration returned %+v, %v", current, err)
	}
	stop()
	if _, err := servers[0].Submit(t.Context(), request); !errors.Is(err, witness.ErrUnavailable) {
		t.Errorf("Submit on a stopped server returned %v", err)
	}

	servers, stop = startServers(t, paths)
	defer stop()
	if result, err := servers[1].Submit(t.Context(), request); err != nil || !result.AlreadyDone {
		t.Errorf("the repeated request returned %+v, %v", result, err)
	}
	if history := servers[1].GetHistory(); len(history) != 2 || history[1].Change.Actor != "admin" {
		t.Errorf("unexpected history %+v", history)
	}
}

// A process exits with status 0 if Serve returns nil.
func TestRemovedWitnessServesUntilItsContextEnds(t *testing.T) {
	paths := provisionWitnesses(t)
	servers, stop := startServers(t, paths)
	defer stop()
	_, err := servers[0].Submit(t.Context(), witness.Request{Change: topology.Change{Kind: topology.KindRemoveWitness, Name: "process-3", Actor: "admin"}})
	require.NoError(t, err)
	for servers[2].GetStatus().State != witness.StateNotMember {
		time.Sleep(witness.TickInterval)
	}
	_, err = servers[2].TrustDisks()
	require.NoError(t, err) // It fails once Serve has returned.
}

func TestServeReportsAnAddressInUse(t *testing.T) {
	process, err := config.LoadProcess(provisionWitnesses(t)[0])
	require.NoError(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", process.Address)
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	server, err := witness.New(process, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.ErrorContains(t, server.Serve(t.Context(), nil), "address already in use")
}
