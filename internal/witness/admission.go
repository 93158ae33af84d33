package witness

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// barrier is an entry that the leader proposed for one restarted witness.
type barrier struct {
	nonce      wire.Nonce
	committed  bool
	isEncoding bool
	sentAt     time.Time
}

// handleRestartQuery reports this witness's disk, whether or not it is itself
// admitted. The leader also starts to admit the sender.
func (c *Core) handleRestartQuery(from wire.Endpoint, query *restartQuery) {
	report := c.describeDisk()
	report.Nonce = query.Nonce
	if query.IncludeImage && c.replica != nil {
		report.Image = encodeProto(c.replica.exportImage())
	}
	c.sendMessage(from, message{DiskReport: report})
	if c.isLeader() {
		c.admitWitness(from, query)
	}
}

func (c *Core) describeDisk() *diskReport {
	report := &diskReport{Running: c.group != nil, Leading: c.isLeader()}
	if c.replica == nil {
		return report
	}
	report.Term, report.Commit = c.replica.getHardState().GetTerm(), c.replica.index
	report.LastTerm, report.LastIndex = c.replica.getLastEntryID()
	report.Epoch, report.Witnesses = c.getConfiguration().Epoch, slices.Clone(c.getCluster().Witnesses)
	report.LastEpoch, report.ForcedTerms = report.Epoch, c.getConfiguration().ListForcedTerms()
	report.RestoreID, report.Waivers = c.replica.RestoreID, slices.Clone(c.replica.Recovery.Waivers)
	report.ChangedWaivedTerm = c.replica.Recovery.ChangedWaivedTerm
	for _, entry := range c.replica.listUnappliedEntries() {
		pending, _ := decodeCommand(entry) // An invalid entry has no batch.
		if pending.WaivedTerm != 0 {
			report.Waivers = append(report.Waivers, pending.WaivedTerm)
		}
		if next := pending.Batch.findTransition(ids.DefaultLog); next != nil {
			report.LastEpoch = max(report.LastEpoch, next.Configuration.Epoch)
			if pending.Batch.Cluster != nil {
				report.Witnesses = mergeWitnesses(report.Witnesses, pending.Batch.Cluster.Witnesses)
			}
		}
	}
	return report
}

// mergeWitnesses returns the union of two lists. A voter in either is a voter.
func mergeWitnesses(merged, added []topology.Witness) []topology.Witness {
	for _, witness := range added {
		index := slices.IndexFunc(merged, func(other topology.Witness) bool { return other.Name == witness.Name })
		if index < 0 {
			merged = append(merged, witness)
		} else if !witness.Learner {
			merged[index] = witness
		}
	}
	return merged
}

// admitWitness takes the next step towards admitting a restarted witness, which
// repeats its query until it is admitted.
func (c *Core) admitWitness(from wire.Endpoint, query *restartQuery) {
	witness := c.getCluster().FindWitnessByName(from.Name)
	if witness == nil || getWitnessEndpoint(*witness) != from || witness.ID == c.group.id {
		return
	}
	switch pending := c.leadership.barriers[from.Name]; {
	case pending != nil && pending.nonce == query.Nonce:
		if pending.committed && c.hasElapsed(pending.sentAt, imageInterval) {
			c.sendAdmission(from, pending)
		}
	case query.Empty && !witness.Learner:
		if voter := c.group.peers[witness.ID]; voter != nil && !c.hasElapsed(voter.heardAt, activePeerTimeout) {
			return // The query may be a late one from an earlier start. Demoting a running voter can end the majority.
		}
		change := c.newOwnChange(topology.KindReadmitWitness)
		change.Witness.ID, change.Request = witness.ID, ids.RequestID("readmit-"+query.Nonce.Boot)
		if _, isRepeat := c.replica.getDefaultLog().requests[change.Request]; !isRepeat {
			c.proposeChanges(change)
		}
	case c.proposeCommand(command{Barrier: &query.Nonce}):
		c.leadership.barriers[from.Name] = &barrier{nonce: query.Nonce}
	}
}

// confirmBarrier ignores an entry of an earlier term, which does not prove that
// a majority followed this leader.
func (c *Core) confirmBarrier(nonce wire.Nonce, term uint64) {
	for _, witness := range c.getCluster().Witnesses {
		if pending := c.leadership.barriers[witness.Name]; pending != nil && pending.nonce == nonce && term == c.group.term {
			pending.committed = true
			c.sendAdmission(getWitnessEndpoint(witness), pending)
		}
	}
}

func (c *Core) sendAdmission(to wire.Endpoint, confirmed *barrier) {
	if confirmed.isEncoding {
		return
	}
	confirmed.isEncoding = true
	granted := &image{Term: new(c.group.term), Vote: new(uint64(c.group.id)), Commit: new(c.replica.index)}
	c.encodeInBackground(func(snapshot *raftpb.Snapshot, _ int) {
		granted.Snapshot, confirmed.isEncoding, confirmed.sentAt = snapshot, false, c.now
		c.sendMessage(to, message{Admission: &admission{Nonce: confirmed.nonce, Image: encodeProto(granted)}})
	})
}
