package node

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// newFeedReport keeps only the replicas of a report of `postgres serve`, which any reader of the log may send.
func newFeedReport(replicas []wire.ReplicaLag, now time.Time) *wire.ReceiverStatus {
	for index, replica := range replicas {
		if !replica.PendingSince.IsZero() {
			replicas[index].Lag, replicas[index].PendingSince = max(replica.Lag, now.Sub(replica.PendingSince)), time.Time{}
		}
	}
	return &wire.ReceiverStatus{Replicas: wire.BoundReplicas(replicas)}
}

// appendFeeds adds the replicas of all feeds to receivers, as one report. Only the receiver knows the end of the log's WAL for certain.
func appendFeeds(receivers, feeds []wire.ReceiverStatus) []wire.ReceiverStatus {
	var savedLSN uint64
	if streaming := wire.FindReceiver(receivers, wire.ReceiverStreaming); streaming != nil {
		savedLSN = streaming.SavedLSN
	}
	var replicas []wire.ReplicaLag
	for _, feed := range feeds {
		for _, replica := range feed.Replicas {
			replica.LagBytes = max(replica.LagBytes, savedLSN-min(savedLSN, replica.ReplayLSN))
			replicas = append(replicas, replica)
		}
	}
	if replicas == nil {
		return receivers
	}
	return append(receivers, wire.ReceiverStatus{State: wire.ReceiverFeed, Replicas: wire.BoundReplicas(replicas)})
}
