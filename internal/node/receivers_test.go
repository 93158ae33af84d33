package node

import (
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Another receiver may have found them corrected.
func TestReceiverQueryOmitsTheExceptionsOfDetachedReceivers(t *testing.T) {
	var registry receiverRegistry
	for _, host := range []string{"db1:5432", "db2:5432"} {
		registry.setStatus(new(transport.Conn), &wire.ReceiverStatus{
			State: wire.ReceiverDetached, RefusingHosts: []string{host}, Exceptions: []wire.AsyncException{{Name: "role:loader"}},
		})
	}
	reply := registry.answerQuery(t.Context(), 0)
	require.Equal(t, "count of exceptions", len(reply.Exceptions), 0)
	require.Equal(t, "refusing hosts", strings.Join(reply.RefusingHosts, " "), "db1:5432 db2:5432")
}
