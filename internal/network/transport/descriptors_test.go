package transport

import (
	"net"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
)

func TestPendingSocketsLeaveDescriptorsUnderALowLimit(t *testing.T) {
	const descriptorCount = 256
	server := newTestServer(t, pkitest.NewAuthority(t))
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorCount, Max: original.Max}))
	a, err := server.newAcceptor()
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, err)
	for range 2 * descriptorCount {
		pending := new(socket)
		pending.Conn, _ = net.Pipe()
		pending.onClose = func() { a.table.removeSocket(pending) }
		a.table.addSocket(pending)
	}
	if openCount := len(a.table.entries); openCount > descriptorCount*2/3 {
		t.Errorf("%d sockets are open under a limit of %d descriptors", openCount, descriptorCount)
	}
}
