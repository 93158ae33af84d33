package witness

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// firstEpochs holds the logs that addLogs adds. Both epochs are above that of ids.DefaultLog, which must not halt the witnesses.
var firstEpochs = wire.Epochs{7: 700, 8: 800}

// addLogs adds copies of ids.DefaultLog.
func (s *state) addLogs() {
	for id, epoch := range firstEpochs {
		configuration := s.defaultView.Configuration
		configuration.Log, configuration.Name, configuration.Epoch = id, fmt.Sprint("log-", id), epoch
		configuration.Placement.HomeSite = "main"
		s.putLog(&configuration, topology.HistoryEntry{Epoch: epoch})
	}
}

func (s *state) listEpochs() wire.Epochs {
	epochs := wire.Epochs{}
	for id, log := range s.Logs {
		epochs[id] = log.Configuration.Epoch
	}
	return epochs
}

// newProposal returns a change that the primary of log may make in any epoch.
func (s *state) newProposal(log ids.LogID) topology.Change {
	current := s.Logs[log].Configuration
	return topology.Change{
		Kind: topology.KindSetCommitSet, Log: log, IfEpoch: current.Epoch, Proposer: current.Primary(), CommitSet: current.CommitSet,
	}
}

func newRevocation(s *state) topology.Change {
	return topology.Change{Kind: topology.KindRevoke, IfEpoch: s.defaultView.Epoch, Revocation: topology.Revocation{Serial: "1"}}
}

func (s *state) newBatch(t *testing.T, changes ...topology.Change) *batch {
	t.Helper()
	built := &batch{IfClusterEpoch: s.Cluster.ClusterEpoch}
	for _, change := range changes {
		current := s.findView(change.Log)
		next, err := topology.Apply(current, change)
		require.NoError(t, err)
		entry := topology.NewHistoryEntry(current, next, change)
		built.Transitions = append(built.Transitions, transition{Configuration: &next.Configuration, Entry: entry})
		if next.ClusterEpoch != current.ClusterEpoch {
			built.Cluster = &next.Cluster
		}
	}
	return built
}

func (s *state) applyCommand(t *testing.T, committed command) {
	t.Helper()
	_, err := s.applyEntry(&raftpb.Entry{Index: new(s.index + 1), Term: new(s.term), Data: encodeJSON(committed)})
	require.NoError(t, err)
}

// newClusterWithLogs returns the leader's state, and the epoch of ids.DefaultLog.
func newClusterWithLogs(t *testing.T) (c *cluster, leader *host, defaultEpoch ids.Epoch) {
	c = newHealthyCluster(t, 1)
	for _, name := range c.witnesses {
		core := c.hosts[name].core
		c.checkWitness(c.hosts[name], core.runEvent(c.now, core.replica.addLogs))
	}
	c.runFor(time.Second)
	return c, c.hosts[c.findLeader()], c.newest.Epoch
}

// sendFromNode passes control to witness, and returns the announcements that the node then gets from it within a second.
func (c *cluster) sendFromNode(node string, witness *host, control *wire.Control) (announcements []*wire.Announce) {
	send := witness.core.options.Send
	defer func() { witness.core.options.Send = send }()
	witness.core.options.Send = func(to wire.Endpoint, sent *wire.Control) {
		if to.Name == node && sent.Announce != nil {
			announcements = append(announcements, sent.Announce)
		}
		send(to, sent)
	}
	c.deliverControl(c.hosts[node], witness, encodeJSON(control))
	c.runFor(time.Second)
	return announcements
}

func TestEachTransitionIsConditionalOnItsOwnLogsEpoch(t *testing.T) {
	t.Parallel()
	_, leader, epoch := newClusterWithLogs(t)
	s := leader.core.replica.state
	late := s.newBatch(t, s.newProposal(7), s.newProposal(8), newRevocation(s))
	s.applyCommand(t, command{Batch: s.newBatch(t, s.newProposal(7), s.newProposal(ids.DefaultLog))})
	s.applyCommand(t, command{Batch: late})
	require.Equal(t, "epochs", s.listEpochs(), wire.Epochs{ids.DefaultLog: epoch + 1, 7: 701, 8: 801})
	require.Equal(t, "history lengths", []int{len(s.Logs[7].History), len(s.Logs[8].History)}, []int{2, 2})
	require.Equal(t, "revocations of the void transition", len(s.Cluster.Revocations), 0)
}

func TestBatchIsVoidInAnotherClusterEpoch(t *testing.T) {
	t.Parallel()
	_, leader, epoch := newClusterWithLogs(t)
	s := leader.core.replica.state
	late := s.newBatch(t, s.newProposal(7))
	s.applyCommand(t, command{Batch: s.newBatch(t, newRevocation(s), s.newProposal(8))})
	s.applyCommand(t, command{Batch: late})
	require.Equal(t, "epochs", s.listEpochs(), wire.Epochs{ids.DefaultLog: epoch + 1, 7: 700, 8: 801})
	require.Equal(t, "revocations", len(s.Cluster.Revocations), 1)
}

func TestSnapshotKeepsEachLogsState(t *testing.T) {
	t.Parallel()
	_, leader, _ := newClusterWithLogs(t)
	s := leader.core.replica.state
	change, term := s.newProposal(7), s.defaultView.Term
	change.Request = "request"
	s.applyCommand(t, command{Batch: s.newBatch(t, change)})
	s.applyCommand(t, command{SavedOffsets: []savedOffset{{7, term, 70, 0, 0}, {8, term + 1, 80, 0, 0}, {9, term, 90, 0, 0}}})
	decoded, err := decodeState(s.encodeSnapshot())
	require.NoError(t, err)
	require.Equal(t, "snapshot", string(encodeJSON(decoded)), string(encodeJSON(s)))
	require.Equal(t, "saved offsets", []ids.Offset{decoded.Logs[7].RecordedSaved, decoded.Logs[8].RecordedSaved}, []ids.Offset{70, 0})
	require.Equal(t, "request IDs of log 7", slices.Collect(maps.Keys(decoded.Logs[7].requests)), []ids.RequestID{"request"})
	require.Equal(t, "the logs of a node", decoded.listLogsOf("main-1"), []ids.LogID{ids.DefaultLog, 7, 8})
}

func TestProposalsOfSeveralLogsShareOneEntry(t *testing.T) {
	t.Parallel()
	c, leader, epoch := newClusterWithLogs(t)
	s := leader.core.replica
	index, unknown := s.index, topology.Change{Kind: topology.KindSetCommitSet, Log: 9}
	proposal := &wire.Control{Propose: []topology.Change{s.newProposal(7), s.newProposal(7), unknown, s.newProposal(8)}}
	c.sendFromNode("main-2", leader, proposal)
	require.Equal(t, "count of entries for a node that leads neither log", s.index-index, 0)
	c.deliverControl(c.hosts["main-1"], leader, encodeJSON(proposal)) // The repetition finds both in flight.
	c.sendFromNode("main-1", leader, proposal)
	require.Equal(t, "count of entries", s.index-index, 1)
	for _, name := range c.witnesses {
		require.Equal(t, "epochs", c.hosts[name].core.replica.listEpochs(), wire.Epochs{ids.DefaultLog: epoch, 7: 701, 8: 801})
	}
	expected := []*topology.Configuration{s.Logs[7].Configuration, s.Logs[8].Configuration}
	replies := c.sendFromNode("main-1", leader, proposal)
	require.Equal(t, "count of replies to a repetition", len(replies), 1)
	require.Equal(t, "announced logs", replies[0].Logs, expected)
}

// This is why a primary must keep its proposal, and its wait set, through a new cluster epoch.
func TestWaitingProposalsShareOneEntryAndOneFlush(t *testing.T) {
	t.Parallel()
	c, logs := newClusterWithCreatedLogs(t, 300)
	leader, current := c.hosts[c.findLeader()], c.getLeaderState()
	var deliveries []*delivery
	for _, log := range logs {
		primary := wire.Peer{Endpoint: getMemberEndpoint(getPrimaryMember(current.findConfiguration(log)))}
		deliveries = append(deliveries, decodeDelivery(primary, &wire.Control{Propose: []topology.Change{current.newProposal(log)}}))
	}
	index, epoch, counts := current.index, current.findConfiguration(logs[299]).Epoch, countDiskCalls(c.hosts["w3"])
	c.checkWitness(leader, leader.core.stepAll(c.now, deliveries...))
	c.runFor(100 * time.Millisecond)
	require.Equal(t, "the epoch of the last log", current.findConfiguration(logs[299]).Epoch, epoch+1)
	require.Equal(t, "the count of entries", current.index-index, 1)
	require.Equal(t, "the count of a follower's flushes", counts[vfs.OperationSync], 1)
}

func TestProposalIsDecidedAgainUnderANewClusterEpoch(t *testing.T) {
	t.Parallel()
	c, leader, epoch := newClusterWithLogs(t)
	s := leader.core.replica
	index, proposal := s.index, &wire.Control{Propose: []topology.Change{s.newProposal(7)}}
	c.checkWitness(leader, leader.core.runEvent(c.now, func() { leader.core.proposeChanges(newRevocation(s.state)) }))
	c.sendFromNode("main-1", leader, proposal)
	require.Equal(t, "count of entries", s.index-index, 2)
	require.Equal(t, "epochs", s.listEpochs(), wire.Epochs{ids.DefaultLog: epoch + 1, 7: 701, 8: 800})
}

func TestPollIsAnsweredForEachLogByItself(t *testing.T) {
	t.Parallel()
	c, leader, _ := newClusterWithLogs(t)
	nonce := wire.Nonce{Boot: "poll", Count: 1}
	for name, test := range map[string]struct {
		poll     wire.Poll
		expected []ids.LogID
	}{
		"newer records":            {wire.Poll{Epochs: wire.Epochs{ids.DefaultLog: 1, 7: 700, 8: 799, 9: 0}}, []ids.LogID{ids.DefaultLog, 8}},
		"a read that lacks epochs": {wire.Poll{Epochs: wire.Epochs{7: 700, 8: 801, 9: 0}, Nonce: nonce}, []ids.LogID{7}},
		"a read of an unknown log": {wire.Poll{Epochs: wire.Epochs{9: 0}, Nonce: nonce}, nil},
	} {
		var actual []ids.LogID
		for _, announce := range c.sendFromNode("main-1", leader, &wire.Control{Poll: &test.poll}) {
			require.Equal(t, "the nonce for "+name, announce.Nonce, test.poll.Nonce)
			require.Equal(t, "whether the cluster is announced for "+name, announce.Cluster != nil, announce.FindLog(ids.DefaultLog) != nil)
			for _, configuration := range announce.Logs {
				actual = append(actual, configuration.Log)
			}
		}
		require.Equal(t, "the logs for "+name, actual, test.expected)
	}
}

func TestPrimaryWhoseReplicaWasReopenedIsReplaced(t *testing.T) {
	t.Parallel()
	c := newHealthyCluster(t, 1)
	term := c.newest.Term
	c.hosts["main-1"].node.report.Process.Incarnation++
	c.waitUntil("another node leads", time.Second, func() bool { return c.newest.Term > term })
}

func TestRequestForAnUnknownLogIsRefused(t *testing.T) {
	t.Parallel()
	_, err := newHealthyCluster(t, 1).submitRequest("w1", Request{Change: topology.Change{Kind: topology.KindTrim, Log: 7}})
	require.ErrorIs(t, err, ErrUnknownLog)
}

// Witnesses take their snapshots at different entries, and must still agree on whether a later batch is void.
func TestLegacySnapshotAndLegacyEntriesGiveTheSameClusterEpoch(t *testing.T) {
	t.Parallel()
	replayed, _, err := openFile(t, readFixtureOfVersion(t, 5), testCluster)
	require.NoError(t, err)
	snapshot := replayed.replica.encodeSnapshot()
	snapshot.Data = encodeJSON(map[string]any{"configuration": replayed.GetConfiguration()})
	decoded, err := decodeState(snapshot)
	require.NoError(t, err)
	require.Equal(t, "the cluster's record", decoded.Cluster, replayed.getCluster())
	require.Equal(t, "the cluster's epoch", decoded.Cluster.ClusterEpoch, 6)
}
