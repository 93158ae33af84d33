package witness

import (
	"errors"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// injectRaftMessage delivers a message that claims a very new log.
func (c *cluster) injectRaftMessage(from, to string, kind raftpb.MessageType, term uint64, session wire.Nonce) {
	injected := &raftpb.Message{
		Type: kind.Enum(), Term: new(term), LogTerm: new(term), Index: new(uint64(1000)),
		From: new(uint64(c.newest.FindWitnessByName(from).ID)), To: new(uint64(c.newest.FindWitnessByName(to).ID)),
	}
	control := &wire.Control{Witness: encodeJSON(message{Raft: &raftEnvelope{Message: encodeProto(injected), Session: session}})}
	c.deliverControl(c.hosts[from], c.hosts[to], encodeJSON(control))
}

func TestRestartedWitnessDoesNotVoteTwiceInATerm(t *testing.T) {
	for name, restarted := range map[string][]string{"admitted by the leader": {"w5"}, "without a leader": {"w5", "w4", "w3"}} {
		t.Run(name, func(t *testing.T) {
			c := newHealthyCluster(t, 1)
			term := c.hosts["w5"].core.group.term
			for _, name := range restarted {
				c.killHost(name)
			}
			c.startHost("w5")
			for _, name := range restarted[1:] {
				c.startHost(name)
				c.blockLinks([]string{name}, []string{"w1", "w2"}) // They stay in the old term.
			}
			witness := c.hosts["w5"].core
			c.waitUntil("w5 is admitted", 2*time.Second, func() bool { return witness.group != nil })
			c.injectRaftMessage("w4", "w5", raftpb.MsgVote, term, wire.Nonce{})
			if witness.replica.getHardState().GetVote() == uint64(c.newest.FindWitnessByName("w4").ID) {
				t.Errorf("w5 voted for w4 in Raft term %d, which already has a leader", term)
			}
		})
	}
}

func TestCandidateIgnoresVotesForItsFormerProcess(t *testing.T) {
	c := newCluster(t, 1, "main", "main", "main")
	c.waitUntil("the cluster is healthy", 5*time.Second, c.isHealthy)
	c.blockLinks(c.witnesses, c.witnesses)
	c.runFor(5 * time.Second)
	candidate := c.hosts["w1"].core
	term := candidate.group.term + 1
	c.injectRaftMessage("w2", "w1", raftpb.MsgPreVoteResp, term, wire.Nonce{})
	for _, session := range []wire.Nonce{{Boot: "former", Count: 2}, candidate.group.session} {
		c.injectRaftMessage("w2", "w1", raftpb.MsgVoteResp, term, session)
		if expected := session == candidate.group.session; candidate.isLeader() != expected {
			t.Errorf("after a vote for session %v, isLeader = %v", session, !expected)
		}
	}
}

// The leader counts w3's acknowledgement after w3 has forgotten the entry, and
// after three of w3's four peers have told it that they do not have it.
func TestForgottenAcknowledgementCannotForkAnEpoch(t *testing.T) {
	c := newHealthyCluster(t, 1)
	c.hosts[c.findLeader()].core.group.node.TransferLeader(uint64(c.genesis.Witnesses[0].ID))
	c.runFor(time.Second)
	backup, epoch := c.hosts["w3"].disk.Clone(1), c.newest.Epoch
	c.blockLinks([]string{"w1"}, []string{"w2", "w4", "w5"})
	forward := []topology.Change{{Kind: topology.KindRemoveStandby, Name: "west-1", IfEpoch: epoch}}
	c.deliverControl(c.hosts["w2"], c.hosts["w1"], encodeJSON(&wire.Control{Witness: encodeJSON(message{Forward: forward})}))
	c.runFor(20 * time.Millisecond)

	c.killHost("w3")
	c.hosts["w3"].disk = backup
	c.blockLinks([]string{"w1"}, slices.Concat([]string{"w3"}, c.nodes))
	c.startHost("w3")
	c.waitUntil("three peers have reported", time.Second, func() bool {
		restarted := c.hosts["w3"].core
		return restarted.restart == nil || len(restarted.restart.reports) == 4
	})

	clear(c.blocked)
	c.blockLinks([]string{"w1", "w2"}, slices.Concat([]string{"w3", "w4", "w5"}, c.nodes))
	c.waitUntil("w1 commits the entry", time.Second, func() bool { return c.newest.Epoch > epoch })
	if _, err := c.submitRequest("w4", newPolicyRequest(1)); !errors.Is(err, ErrUnavailable) {
		t.Errorf("a request to w3, w4 and w5 returned %v", err)
	}
	clear(c.blocked)
	c.waitUntil("the cluster recovers", 5*time.Second, func() bool { return c.isHealthy() && c.newest.FindTombstone("west-1") != nil })
}
