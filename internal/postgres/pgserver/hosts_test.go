package pgserver

import (
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
)

// listenForHost returns a listener, and the DSN that connects to it.
func listenForHost(t *testing.T) (net.Listener, string) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener, fmt.Sprintf("host=127.0.0.1 port=%d user=test sslmode=disable connect_timeout=2", listener.Addr().(*net.TCPAddr).Port)
}

func TestSilentHostDelaysNoRetryOfAnother(t *testing.T) {
	t.Parallel()
	_, silentDSN := listenForHost(t)
	closing, closingDSN := listenForHost(t)
	var acceptedCount atomic.Int64
	go func() {
		for conn, err := closing.Accept(); err == nil; conn, err = closing.Accept() {
			acceptedCount.Add(1)
			_ = conn.Close()
		}
	}()
	hosts, err := ParseHosts([]string{silentDSN, closingDSN}, "test")
	require.NoError(t, err)
	failures := make(HostErrors, len(hosts))
	if ConnectFirstHost(t.Context(), hosts, failures); failures[0] != nil && acceptedCount.Load() <= 1 {
		err = errors.New("the second host got no retry before the connect_timeout of the first")
	}
	knownbug.ExpectFailure(t, "A silent database host delays the receiver", "got no retry", err)
}
