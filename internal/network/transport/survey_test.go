package transport_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestSurveyAsksFewNodesUnlessTheyFail(t *testing.T) {
	for _, test := range []struct {
		witnesses, nodes  string
		expectedNodeCount int64
	}{
		{"answer", "answer", 0}, {"fail", "answer", 2}, {"silent", "answer", 2}, {"silent", "silent", 2},
		{"silent", "fail", 20}, {"fail", "fail", 20},
	} {
		synctest.Test(t, func(t *testing.T) {
			witnesses, nodes := make([]wire.Endpoint, 3), make([]wire.Endpoint, 20)
			for index := range nodes {
				nodes[index].Name = "node"
			}
			var nodeCount atomic.Int64
			transport.SurveyServers(witnesses, nodes, func(server wire.Endpoint) bool {
				behavior := test.witnesses
				if server.Name == "node" {
					behavior = test.nodes
					nodeCount.Add(1)
				}
				if behavior == "silent" {
					<-t.Context().Done()
				}
				return behavior == "answer"
			})
			synctest.Wait()
			require.Equal(t, fmt.Sprintf("the number of nodes asked in %+v", test), nodeCount.Load(), test.expectedNodeCount)
		})
	}
}
