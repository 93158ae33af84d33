package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/record"
	"github.com/epochlog/epochlog/internal/wire"
)

// repairRetryInterval is how long a repair request waits for its answer.
const repairRetryInterval = 500 * time.Millisecond

// repairState paces the repair of damaged log. Replicas are identical byte for
// byte, so either end of an attached link can supply the other's.
type repairState struct {
	retry timer
	// attemptCount rotates the primary's requests over its standbys.
	attemptCount int
}

func (n *Node) requestRepair(now time.Time) {
	from, to, found := n.log.GetDamage()
	if !found || !n.repairs.retry.fire(now, repairRetryInterval) {
		return
	}
	var sources []*Link
	if n.primary != nil {
		for _, s := range n.primary.standbys {
			if s.attached && s.ack.First.Position <= from && from < s.ack.Received.Position {
				sources = append(sources, s.link)
			}
		}
	} else if n.follower.link != nil {
		sources = append(sources, n.follower.link)
	}
	if len(sources) > 0 {
		sources[n.repairs.attemptCount%len(sources)].send(&wire.RepairRequest{From: from, To: to})
		n.repairs.attemptCount++
	}
}

func (n *Node) serveRepair(link *Link, request *wire.RepairRequest) {
	batches, err := n.log.Read(nil, request.From, request.To, maxShipBytes)
	if err != nil {
		n.logger.Warn("cannot supply log for a repair", "peer", link.Peer.Name, "position", request.From, "error", err)
	} else if len(batches) > 0 {
		link.send(&wire.RepairData{Batches: batches})
	}
}

func (n *Node) applyRepair(now time.Time, data *wire.RepairData) {
	header, err := record.ParseHeader(data.Batches)
	if from, _, found := n.log.GetDamage(); err != nil || !found || header.Start.Position != from {
		return // An answer to an earlier request.
	}
	if err := n.log.Repair(data.Batches); err != nil {
		n.logger.Error("repair failed", "position", header.Start.Position, "error", err)
		return
	}
	n.logger.Warn("repaired damaged log from a peer", "offset", header.Start.Offset, "bytes", len(data.Batches))
	n.repairs = repairState{}
	n.requestRepair(now)
}
