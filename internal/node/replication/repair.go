package replication

import (
	"errors"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// repairRetryInterval is how long a repair request waits for its answer.
const repairRetryInterval = 500 * time.Millisecond

// repairState paces the repair of damaged log. Replicas are identical byte for
// byte, so either end of an attached link can supply the other's.
type repairState struct {
	retry timer
	// attemptCount rotates the primary's requests over its standbys.
	attemptCount int
	isWriting    bool
}

// findSharedStart returns the position before which a peer has no log. Damage
// there may be beyond repair. It concerns only those who read that history, and
// so keeps the node neither out of the commit set nor from leading.
func (n *Node) findSharedStart() ids.Position {
	if n.primary != nil {
		return n.primary.findLatestFirst().Position
	}
	return n.follower.primaryFirst
}

func (p *primary) findLatestFirst() (latest ids.Point) {
	for _, s := range p.standbys {
		if s.ack.First.Position > latest.Position && !s.lacksSharedLog {
			latest = s.ack.First
		}
	}
	return latest
}

// isDamaged reports whether log that replication depends on awaits repair.
func (n *Node) isDamaged() bool {
	if _, _, found := n.log.GetDamage(); !found {
		return false
	}
	_, _, found := n.log.GetDamageAfter(n.findSharedStart())
	return found
}

func (n *Node) hasDamagedHistory() bool {
	_, to, found := n.log.GetDamage()
	return found && to <= n.findSharedStart()
}

// isStuckAtDamage reports whether the commit set needs log of which the only
// reachable copy is damaged.
// A primary never takes back a batch, so only a new term can save anything more.
func (p *primary) isStuckAtDamage() bool {
	from, to, found := p.node.log.GetDamageAfter(p.node.saved.Position)
	if !found || len(p.node.listRepairSources(from)) > 0 {
		return false
	}
	// Their last acknowledgements count, because the damage closes their links. If
	// a silent member has the batch, the witnesses wait for it and appoint it.
	return slices.ContainsFunc(p.node.GetConfiguration().CommitSet[1:], func(process topology.Process) bool {
		s := p.findStandby(process.Member)
		return s.process.Boot != "" && s.ack.Received.Position < to
	})
}

// findCopyStart returns the point from which the primary can supply the log.
func (p *primary) findCopyStart() ids.Point {
	if from, _, _ := p.node.log.GetDamage(); p.node.hasDamagedHistory() && len(p.node.listRepairSources(from)) == 0 {
		return p.findLatestFirst()
	}
	return p.node.log.GetState().First
}

// requestRepair asks for the lowest damaged range that a peer can supply.
func (n *Node) requestRepair(now time.Time) {
	for from, to, found := n.log.GetDamage(); found; from, to, found = n.log.GetDamageAfter(to) {
		if sources := n.listRepairSources(from); len(sources) > 0 {
			if !n.repairs.isWriting && n.repairs.retry.fire(now, repairRetryInterval) {
				sources[n.repairs.attemptCount%len(sources)].send(&wire.RepairRequest{From: from, To: to})
				n.repairs.attemptCount++
			}
			return
		}
	}
}

func (n *Node) listRepairSources(from ids.Position) (sources []*Link) {
	if n.primary != nil {
		for _, s := range n.primary.standbys {
			if s.attached && s.ack.First.Position <= from && from < s.ack.Received.Position {
				sources = append(sources, s.link)
			}
		}
	} else if n.follower.link != nil && n.follower.primaryFirst <= from {
		sources = append(sources, n.follower.link)
	}
	return sources
}

func (n *Node) serveRepair(link *Link, request *wire.RepairRequest) {
	if link.isServingRepair {
		return // The peer repeats its request.
	}
	link.isServingRepair = true
	var batches []byte
	n.startDiskRequest(&DiskRequest{
		Kind: DiskRead,
		run: func(disk *Disk) (err error) {
			batches, err = disk.Log.Read(nil, request.From, request.To, maxShipBytes)
			return err
		},
		complete: func(_ time.Time, err error) {
			if link.isServingRepair = false; err != nil {
				n.logger.Warn("cannot supply log for a repair", "peer", link.Peer.Name, "position", request.From, "error", err)
			} else if len(batches) > 0 {
				link.send(&wire.RepairData{Batches: batches})
			}
		},
	})
}

func (n *Node) applyRepair(data *wire.RepairData) {
	header, err := record.ParseHeader(data.Batches)
	if from, _, found := n.log.GetDamageAfter(header.Start.Position); err != nil || !found || header.Start.Position != from || n.repairs.isWriting {
		return // An answer to an earlier request.
	}
	n.repairs.isWriting = true
	batches := slices.Clone(data.Batches)
	n.disk.queue = append(n.disk.queue, &DiskRequest{
		Kind:     DiskRepair,
		run:      func(disk *Disk) error { return disk.Log.Repair(batches) },
		complete: func(now time.Time, err error) { n.finishRepair(now, header.Start, len(batches), err) },
	})
}

func (n *Node) finishRepair(now time.Time, start ids.Point, byteCount int, err error) {
	n.repairs.isWriting = false
	switch {
	case err == nil:
		n.logger.Warn("repaired damaged log from a peer", "offset", start.Offset, "bytes", byteCount)
		n.repairs = repairState{}
		n.requestRepair(now)
	case errors.Is(err, wal.ErrDiscontinuous), errors.Is(err, wal.ErrNoSpace):
		n.logger.Error("repair failed", "position", start.Position, "error", err)
	default:
		n.halt(now, err) // Like a failed flush, a failed write is final.
	}
}

// hasDetachedDamage reports whether a detached range has known damage.
func (n *Node) hasDetachedDamage() bool {
	return !slices.Equal(n.log.ListIntactRanges(0), n.log.ListDetached())
}
