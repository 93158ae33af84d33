package client

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/session"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestClientConnectsWhenItsOnlyConnectedCloneCloses(t *testing.T) {
	f := newFakeCluster(t)
	root := f.openClient(f.newOptions(f.authority))
	clone := root.Clone()
	require.NoError(t, clone.Connect(t.Context()))
	_, err := root.runQuery(t.Context(), session.QueryMembers) // That is all that a Reader asks.
	require.NoError(t, err)
	clone.Close()
	require.Equal(t, "existence of a link", root.countLinks() > 0, true)
}

func TestClientConnectsWhenItsOnlyUsedHandleCloses(t *testing.T) {
	f := newFakeCluster(t)
	root := f.openClient(f.newOptions(f.authority))
	handle := root.WithWriterToken(WriterToken{})
	require.NoError(t, handle.Connect(t.Context()))
	handle.Close()
	require.Equal(t, "existence of a link", root.countLinks() > 0, true)
}

func TestAnotherNodeAtAListedAddressIsNoRejection(t *testing.T) {
	f := newFakeCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var failureCount atomic.Int64
	options := f.newOptions(f.authority)
	options.Nodes[0].Name = "retired"
	options.Hooks.OnConnectionError = func(string, error) {
		if failureCount.Add(1) == 3 {
			cancel()
		}
	}
	expectError(t, receive(t, startAppend(ctx, f.openClient(options), "a")).err, context.Canceled)
}

func (f *fakeCluster) startWitness(name string, handle http.HandlerFunc) Endpoint {
	routes := http.NewServeMux()
	routes.Handle("/v1/trim", handle)
	return f.startWitnessWith(name, routes)
}

func (f *fakeCluster) startWitnessWith(name string, routes http.Handler) Endpoint {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	server := &transport.Server{Credentials: f.authority.IssueCredentials(pki.RoleWitness, name), Cluster: f.authority.Cluster, Logger: slog.New(slog.DiscardHandler), HTTP: routes}
	served := make(chan error)
	go func() { served <- server.Serve(f.t.Context(), listener) }()
	f.t.Cleanup(func() { require.NoError(f.t, <-served) })
	return Endpoint{Name: name, Address: listener.Addr().String()}
}

func TestTrimAsksTheNextWitnessWhileOneIsSilent(t *testing.T) {
	f := newFakeCluster(t)
	var isHeld atomic.Bool
	options := f.newOptions(f.authority)
	options.Witnesses = []Endpoint{
		f.startWitness("silent", func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			isHeld.Store(true)
			defer time.AfterFunc(httpTimeoutStep*4/5, func() { isHeld.Store(false) }).Stop()
			<-request.Context().Done()
		}),
		f.startWitness("running", func(writer http.ResponseWriter, _ *http.Request) {
			if !isHeld.Load() {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		}),
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, f.openClient(options).Trim(ctx, 1))
}

func TestPauseInsideAMessageDoesNotRestartItsDownload(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	done := startRead(t, f.newClient(), ReadOptions{Node: "first", From: new(Offset(0))})
	read, frame := receive(t, f.nodes[0].reads), newReadData(0, 0, "a").AppendFrame(nil)
	f.nodes[0].answerReads(func(read fakeRead) { read.send(wire.NewError(wire.CodeMalformed, "the download was restarted")) })
	_, _ = read.conn.Write(append((&wire.ReadData{SavedOffset: 1}).AppendFrame(nil), frame[:10]...))
	time.Sleep(2 * minReadTimeout)
	_, _ = read.conn.Write(frame[10:])
	expectRecords(t, done, io.EOF, "a")
}
