package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// HandleCluster replaces the cluster's record with the result of GetCluster of the host's replica of ids.DefaultLog.
//
// It changes no role and ends no proposal. A proposal is conditional on the log's epoch alone, so it can still commit:
// if the wait set shrank now, the next commit set could lack a saved record.
func (n *Node) HandleCluster(cluster *topology.Cluster) {
	n.cluster = cluster
	n.updateView()
}

// GetCluster returns the cluster's record, which is empty until one is known. Each change gives another pointer.
func (n *Node) GetCluster() *topology.Cluster { return n.cluster }

// GetStoredMinVersion returns the minimum cluster version that the host's data directory enforces, or 0 for version.First.
// It requires the replica of ids.DefaultLog.
func (n *Node) GetStoredMinVersion() version.Cluster {
	if stored := n.disk.storedIdentity.ClusterRecord; stored != nil && stored.GetMinVersion() > version.First {
		return stored.GetMinVersion()
	}
	return 0
}

// GetView returns the newest records of the log and of the cluster that the node knows, or nil.
func (n *Node) GetView() *topology.View { return n.view }

// updateView follows a change of either record.
func (n *Node) updateView() {
	if n.view = topology.NewView(n.cluster, n.identity.Configuration); n.view != nil {
		n.peers.SetConfiguration(n.view)
		n.location, n.ready.HasLocationChange = wire.NewLocation(n.view), true
	}
}

// adoptRecords takes offered, a result of joinRecords whose lineage the node has accepted.
func (n *Node) adoptRecords(offered *topology.View) {
	n.identity.Configuration = &offered.Configuration
	if offered.Log != ids.DefaultLog || n.cluster.Equal(&offered.Cluster) {
		n.updateView()
		return
	}
	n.identity.ClusterRecord = &offered.Cluster
	n.HandleCluster(&offered.Cluster)
}

// joinRecords returns the view that a message offers, or nil if it has no record of this log. Only the replica of
// ids.DefaultLog can tell whether a cluster's record was abandoned, so any other waits for its host to supply one.
func (n *Node) joinRecords(cluster *topology.Cluster, configuration *topology.Configuration) *topology.View {
	switch {
	case configuration == nil || configuration.Log != n.log.GetID() || configuration.IsDeleted:
		return nil
	case configuration.Log == ids.DefaultLog:
		return topology.NewView(cluster, configuration)
	case n.cluster.ClusterID == "":
		return nil
	default:
		return topology.NewView(n.cluster, configuration)
	}
}

func (n *Node) findOfferedView(announce *wire.Announce) *topology.View {
	return n.joinRecords(announce.Cluster, announce.FindLog(n.log.GetID()))
}

func (n *Node) getFailureTimeout() time.Duration { return n.cluster.FailureTimeout }
