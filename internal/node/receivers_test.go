package node

import (
	"fmt"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestReceiverQueryHasTheExceptionsOfEveryDetachedReceiver(t *testing.T) {
	var registry receiverRegistry
	addReport := func(names ...string) {
		status := &wire.ReceiverStatus{State: wire.ReceiverDetached, AcceptedNames: []string{"role:loader"}}
		for _, name := range names {
			status.Exceptions = append(status.Exceptions, wire.AsyncException{Name: name, Reason: name})
		}
		registry.setStatus(new(transport.Conn), status)
	}
	addReport("role:loader")
	addReport("role:loader", "server")
	reply := registry.answerQuery(t.Context(), 0)
	require.Equal(t, "exceptions", wire.DescribeExceptions(reply.Exceptions), "role:loader; server")
	require.Equal(t, "unaccepted exceptions", wire.DescribeExceptions(reply.ListUnaccepted()), "server")

	for index := range wire.MaxAsyncExceptions {
		addReport(fmt.Sprint("role:", index))
	}
	reply = registry.answerQuery(t.Context(), 0)
	require.Equal(t, "count of exceptions", len(reply.Exceptions), wire.MaxAsyncExceptions)
	require.Equal(t, "name of the exception for the excess", reply.Exceptions[wire.MaxAsyncExceptions-1].Name, "")
}
