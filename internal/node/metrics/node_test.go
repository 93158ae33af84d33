package metrics

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// storingNode knows epoch 8, and its disk has only epoch 7.
type storingNode struct {
	Node
	credentials *pki.Credentials
}

func (n storingNode) GetCredentials() *pki.Credentials { return n.credentials }
func (storingNode) GetConfiguration() *topology.View {
	return &topology.View{Configuration: topology.Configuration{Epoch: 8}}
}
func (storingNode) GetStatus() wire.NodeStatus {
	return wire.NodeStatus{Report: topology.Report{Epoch: 7}}
}
func (storingNode) GetCollector() prometheus.Collector { return prometheus.NewRegistry() }

func TestEpochIsOneThatAKillCannotLower(t *testing.T) {
	families, err := NewNodeRegistry(storingNode{credentials: pkitest.NewAuthority(t).IssueCredentials(pki.RoleNode, "main-1")}).Gather()
	require.NoError(t, err)
	var epochs []float64
	for _, family := range families {
		if family.GetName() == "epochlog_epoch" {
			epochs = append(epochs, family.GetMetric()[0].GetGauge().GetValue())
		}
	}
	require.Equal(t, "epochlog_epoch", epochs, []float64{7})
}
