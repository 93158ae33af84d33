package witness

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Timeouts in ticks. Those of resetElectionTimer are randomized up to twice their value.
const (
	heartbeatTicks = 2
	// electionTicks is how long a leader may be silent.
	electionTicks = 16
	// preVoteTicks is short because a pre-vote writes and disrupts nothing.
	preVoteTicks = 3
	// candidateTicks doubles with each failed election, for slow disks and links.
	candidateTicks = 5
)

// electionTimer replaces Raft's own, which draws from crypto/rand and so could
// not be replayed from a seed. Only a leader ticks Raft.
type electionTimer struct {
	remainingTicks int
	// leaseTicks is for how long this witness still refuses to vote against its leader.
	leaseTicks   int
	failureCount int
	isCandidate  bool
}

// resetElectionTimer gives witnesses in the primary's site a head start.
func (c *Core) resetElectionTimer(minimumTicks int) {
	ticks := minimumTicks + c.options.Random.IntN(max(minimumTicks, preVoteTicks))
	if !c.isInPrimarySite(c.group.id) {
		ticks += preVoteTicks
	}
	c.group.election.remainingTicks = ticks
}

// rankAsSuccessor counts the voters that campaign before this one if leader falls silent: those in the primary's site
// come first. Turns make a split vote rare, which random timeouts do only if they take up to twice as long.
func (c *Core) rankAsSuccessor(leader ids.WitnessID) (rank int) {
	isInSite := c.isInPrimarySite(c.group.id)
	for _, other := range c.getCluster().Witnesses {
		isOtherInSite := c.isInPrimarySite(other.ID)
		if other.ID != leader && !other.Learner && (isOtherInSite && !isInSite || isOtherInSite == isInSite && other.ID < c.group.id) {
			rank++
		}
	}
	return rank
}

func (c *Core) isInPrimarySite(id ids.WitnessID) bool {
	witness := c.getCluster().FindWitness(id)
	return witness != nil && witness.Site == getPrimaryMember(&c.getConfiguration().Configuration).Site
}

func (c *Core) tickGroup() {
	c.compactLog()
	if c.isLeader() {
		c.group.node.Tick()
		return
	}
	c.group.election.leaseTicks--
	if c.group.election.remainingTicks--; c.group.election.remainingTicks <= 0 {
		c.resetElectionTimer(preVoteTicks)
		// Campaign never fails. It does nothing on a learner or a removed witness.
		_ = c.group.node.Campaign()
		_ = c.group.node.ForgetLeader()
	}
}

// observeRaftMessage postpones the election after a message from the leader, or
// from the candidate that this witness voted for.
func (c *Core) observeRaftMessage(received *raftpb.Message) {
	status, sender := c.group.node.BasicStatus(), received.GetFrom()
	fromCandidate := received.GetType() == raftpb.MsgVote && status.GetVote() == sender
	if received.GetTerm() == status.GetTerm() && (status.Lead == sender || fromCandidate) {
		// The further tick lets the leases of the others end first.
		c.group.election.remainingTicks = electionTicks + 1 + preVoteTicks*c.rankAsSuccessor(ids.WitnessID(sender))
		c.group.election.leaseTicks = electionTicks
	}
}

// expireLease lets Raft consider a request for a vote once the leader has been silent
// for electionTicks, or has stepped down.
func (c *Core) expireLease(received *raftpb.Message) {
	isVoteRequest := received.GetType() == raftpb.MsgPreVote || received.GetType() == raftpb.MsgVote
	if isVoteRequest && received.GetTerm() > c.group.term && (c.group.election.leaseTicks <= 0 || received.GetFrom() == c.group.leader) {
		_ = c.group.node.ForgetLeader() // It does nothing on the leader.
	}
}

// handleWitnessRefused replaces a leader whose process is gone without waiting
// for the election timeout.
func (c *Core) handleWitnessRefused(endpoint wire.Endpoint) {
	if leader := c.findLeader(); leader != nil && leader.endpoint == endpoint {
		_ = c.group.node.ForgetLeader()
		c.resetElectionTimer(0)
	}
}

// reactToLeader handles a change of Raft state.
func (c *Core) reactToLeader() {
	status, timer := c.group.node.BasicStatus(), &c.group.election
	isCandidate := status.RaftState == raft.StateCandidate
	if isCandidate && !timer.isCandidate {
		c.resetElectionTimer(candidateTicks << min(timer.failureCount, 3))
		timer.failureCount++
	}
	timer.isCandidate = isCandidate
	if status.Lead == c.group.leader && status.GetTerm() == c.group.term {
		return
	}
	if c.leadership != nil && status.Lead == raft.None && status.GetVote() == raft.None {
		// A restarted witness's term deposed this leader, and nobody campaigns.
		c.resetElectionTimer(0)
	}
	c.group.leader, c.group.term, c.leadership = status.Lead, status.GetTerm(), nil
	if status.Lead == raft.None {
		return
	}
	timer.failureCount = 0
	c.logger.Info("the witnesses have a leader", "leader", c.findLeader().endpoint.Name, "raft_term", status.GetTerm())
	if status.RaftState == raft.StateLeader {
		c.leadership = newLeadership(c.now)
		c.announceChanges(map[ids.LogID]*topology.Configuration{ids.DefaultLog: nil})
	}
	c.requestReadIndex()
}

// isLeader reports whether this witness leads, and has c.leadership for that term.
func (c *Core) isLeader() bool {
	if c.leadership == nil {
		return false
	}
	status := c.group.node.BasicStatus()
	return status.RaftState == raft.StateLeader && status.GetTerm() == c.group.term
}

func (c *Core) findLeader() *peer {
	if c.group == nil || c.group.leader == raft.None {
		return nil
	}
	return c.group.peers[ids.WitnessID(c.group.leader)]
}
