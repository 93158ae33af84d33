package witness

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// The Raft library changes its voters when an entry is applied. If the only witness that knows of the commit is lost, a majority
// of the new voters could then lack a leader for ever. So a witness without one counts the voters of the next epoch in its log,
// committed or not (Raft thesis, 4.1). That is safe because they differ by one voter, and because a leader proposes no change
// before it has committed an entry of its own term.

// pendingVoters is an unapplied entry whose voters Raft counts.
type pendingVoters struct {
	index, term uint64
	// undo restores the applied voters.
	undo []*raftpb.ConfChangeSingle
}

// countPendingVoters does nothing for an odd number of voters: every majority of the next ones then includes a majority of those.
func (c *Core) countPendingVoters() {
	if c.group == nil || c.group.pendingVoters != nil || c.getCluster().CountVoters()%2 == 1 {
		return
	}
	entry, next := c.findUnappliedVoters()
	if next == nil || next.FindWitness(c.group.id) == nil {
		return
	}
	pending := &pendingVoters{index: entry.GetIndex(), term: entry.GetTerm()}
	for _, witness := range c.getCluster().Witnesses {
		switch changed := next.FindWitness(witness.ID); {
		case changed == nil && !witness.Learner:
			c.applyRaftChanges(newRaftChange(raftpb.ConfChangeRemoveNode, witness.ID))
			pending.undo = append(pending.undo, newRaftChange(raftpb.ConfChangeAddNode, witness.ID))
		case changed != nil && witness.Learner && !changed.Learner:
			c.applyRaftChanges(newRaftChange(raftpb.ConfChangeAddNode, witness.ID))
			pending.undo = append(pending.undo, newRaftChange(raftpb.ConfChangeAddLearnerNode, witness.ID))
		}
	}
	c.group.pendingVoters = pending
}

// findUnappliedVoters returns the next epoch in this witness's log and its entry, if that epoch changes the witnesses, or nil.
func (c *Core) findUnappliedVoters() (*raftpb.Entry, *topology.Cluster) {
	for _, entry := range c.replica.listUnappliedEntries() {
		decoded, _ := decodeCommand(entry) // An invalid entry has no batch.
		if next := decoded.Batch.findTransition(ids.DefaultLog); next != nil && c.replica.isApplicable(decoded.Batch, next) {
			if entry.GetType() != raftpb.EntryConfChangeV2 {
				break
			}
			return entry, decoded.Batch.Cluster
		}
	}
	return nil, nil
}

// reviewPendingVoters runs after the log was stored, and before new entries are applied. It undoes the voters of a replaced entry.
func (c *Core) reviewPendingVoters(hasSnapshot bool) {
	pending := c.group.pendingVoters
	if pending == nil {
		return
	}
	if hasSnapshot { // Raft has taken its voters.
		c.group.pendingVoters = nil
	} else if term, err := c.replica.log.Term(pending.index); err != nil || term != pending.term {
		c.applyRaftChanges(pending.undo...)
		c.group.pendingVoters = nil
	}
}
