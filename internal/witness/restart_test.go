package witness

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochlog/epochlog/internal/wire"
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
