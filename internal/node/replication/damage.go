package replication

import (
	"iter"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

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
		if s.ack.First.Position > latest.Position && !s.order.LacksSharedLog {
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
	if !found || hasSourceOf(p.node.listLinkedSources(), from) {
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
	if from, _, _ := p.node.log.GetDamage(); p.node.hasDamagedHistory() && !hasSourceOf(p.node.listLinkedSources(), from) {
		return p.skipInheritedDamage(p.findLatestFirst())
	}
	return p.skipInheritedDamage(p.node.log.GetState().First)
}

// skipInheritedDamage moves start past each finished segment that an override's appointee cannot
// repair. A standby whose log ends before that damage could otherwise never enter the commit set.
func (p *primary) skipInheritedDamage(start ids.Point) ids.Point {
	if p.term != p.node.GetConfiguration().ForcedTerm {
		return start
	}
	log := p.node.log
	for from, to := range p.node.iterateDamage(start.Position) {
		if hasSourceOf(p.node.listLinkedSources(), from) {
			continue
		}
		for next := log.FindSegmentStart(p.markerEnd); next.Position >= to; next = log.FindSegmentStart(next.Position - 1) {
			if start = next; next == log.GetState().First {
				break
			}
		}
	}
	return start
}

// iterateDamage yields, in order, the bounds of each known damaged range that ends after position.
func (n *Node) iterateDamage(position ids.Position) iter.Seq2[ids.Position, ids.Position] {
	return func(yield func(from, to ids.Position) bool) {
		for from, to, found := n.log.GetDamageAfter(position); found && yield(from, to); {
			from, to, found = n.log.GetDamageAfter(to)
		}
	}
}

// hasDetachedDamage reports whether a detached range has known damage.
func (n *Node) hasDetachedDamage() bool {
	return !slices.Equal(n.log.ListIntactRanges(0), n.log.ListDetached())
}
