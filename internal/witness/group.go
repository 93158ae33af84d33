package witness

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// maxAppendBytes keeps Raft's appends below the size from which the mesh sends one message at a time.
	maxAppendBytes = 64 << 10
)

// group is this witness's part in the Raft group.
type group struct {
	node *raft.RawNode
	id   ids.WitnessID
	// session is new each time that the restart rule admits this witness.
	session wire.Nonce
	// peers also holds removed witnesses, and those known only by their messages.
	peers map[ids.WitnessID]*peer
	// leader and term are what reactToLeader last handled.
	leader, term  uint64
	election      electionTimer
	snapshotIndex uint64
	// entryBytes is the size of the entries that were applied since then.
	entryBytes   int
	isCompacting bool
	// leaderSeenAt is the last tick with a leader, or else when this witness joined.
	leaderSeenAt  time.Time
	pendingVoters *pendingVoters
}

type peer struct {
	endpoint         wire.Endpoint
	heardAt          time.Time
	session          wire.Nonce
	primaryRoundTrip time.Duration
	minVersion       version.Cluster
	// snapshotSentAt is zero unless Raft waits for this peer to install a snapshot.
	snapshotSentAt time.Time
}

// joinGroup durably replaces this witness's state with source, and starts Raft.
func (c *Core) joinGroup(source *image) error {
	restored, err := restoreReplica(source, c.options.OnTransition)
	if err != nil {
		return err
	}
	self := restored.Cluster.FindWitnessByName(c.options.Self.Name)
	if self == nil || restored.Cluster.ClusterID != c.options.Cluster {
		return fmt.Errorf("epoch %d of cluster %s does not include this witness", restored.defaultView.Epoch, restored.Cluster.ClusterID)
	}
	if c.recordFailure(c.acceptCluster(restored.Cluster)); c.fatalError == nil {
		c.recordFailure(c.options.Versions.CheckActive(restored.Cluster.GetActiveVersion()))
	}
	if c.fatalError != nil {
		return c.fatalError
	}
	if c.recordFailure(c.storage.replaceImage(source)); c.fatalError != nil {
		return c.fatalError
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(self.ID),
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   restored.log,
		Applied:                   restored.index,
		MaxSizePerMsg:             maxAppendBytes,
		MaxInflightMsgs:           64,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		Logger:                    &raft.DefaultLogger{Logger: slog.NewLogLogger(c.logger.Handler(), slog.LevelDebug)},
	})
	if err != nil {
		return err
	}
	c.replica, c.restart = restored, nil
	c.group = &group{node: node, id: self.ID, session: c.newNonce(), peers: map[ids.WitnessID]*peer{}, snapshotIndex: restored.index, leaderSeenAt: c.now}
	c.group.addPeers(restored.Cluster)
	c.retargetDetector()
	c.resetElectionTimer(0)
	c.logger.Info("joined the witness group", "id", self.ID, "epoch", restored.defaultView.Epoch)
	return nil
}

func (g *group) addPeers(cluster *topology.Cluster) {
	for _, witness := range cluster.Witnesses {
		if g.peers[witness.ID] == nil {
			g.peers[witness.ID] = &peer{}
		}
		g.peers[witness.ID].endpoint = getWitnessEndpoint(witness)
	}
}

func (c *Core) handleRaftMessage(from wire.Endpoint, envelope *raftEnvelope) {
	received, err := decodeProto(envelope.Message)
	if err != nil || received.GetType() == raftpb.MsgProp || raft.IsLocalMsg(received.GetType()) {
		c.logger.Warn("ignoring an invalid Raft message", "from", from.Name, "error", err)
		return
	}
	if c.replica.divergesFrom(envelope.Applied) {
		c.sendMessage(from, message{Diverged: &envelope.SenderSession})
		c.handleDivergence(from)
		return
	}
	senderID := ids.WitnessID(received.GetFrom())
	if c.group.peers[senderID] == nil {
		c.group.peers[senderID] = &peer{endpoint: from}
	}
	sender := c.group.peers[senderID]
	switch {
	case sender.endpoint.Name != from.Name || senderID == c.group.id || received.GetTo() < uint64(c.group.id):
	case received.GetTo() > uint64(c.group.id) || c.isCommitBeyondLog(received) || c.conflictsWithApplied(received):
		// The group knows this witness under a newer ID, or with another log.
		c.beginRestart()
	case received.GetType() == raftpb.MsgVoteResp && envelope.Session != c.group.session:
	default:
		sender.heardAt, sender.session, sender.primaryRoundTrip = c.now, envelope.Session, envelope.PrimaryRoundTrip
		c.waivedTerm, c.restartTerm = max(c.waivedTerm, envelope.WaivedTerm), max(c.restartTerm, envelope.RestartTerm)
		sender.minVersion = envelope.MinVersion
		c.expireLease(received)
		// Step fails only for a response from a witness that is no longer a member.
		_ = c.group.node.Step(received)
		c.observeRaftMessage(received)
	}
}

// isCommitBeyondLog reports a heartbeat on which Raft would panic. The restart
// rule excludes it, unless an operator overrode the rule.
func (c *Core) isCommitBeyondLog(received *raftpb.Message) bool {
	_, lastIndex := c.replica.getLastEntryID()
	return received.GetType() == raftpb.MsgHeartbeat && received.GetTerm() >= c.replica.getHardState().GetTerm() && received.GetCommit() > lastIndex
}

func (c *Core) hasReady() bool { return c.group != nil && c.group.node.HasReady() }

func (c *Core) handleReady() error {
	ready := c.group.node.Ready()
	// Only votes and acknowledgements depend on this witness's disk, so the
	// leader flushes in parallel with its followers (Raft thesis, 10.2.1).
	c.sendRaftMessages(ready.Messages, false)
	if err := c.persistReady(ready); err != nil {
		return fmt.Errorf("store Raft state: %w", err)
	}
	c.sendRaftMessages(ready.Messages, true)
	c.reviewPendingVoters(!raft.IsEmptySnap(ready.Snapshot))
	for _, entry := range ready.CommittedEntries {
		if err := c.applyEntry(entry); err != nil {
			return err
		}
	}
	c.recordReadIndexes(ready.ReadStates)
	c.group.node.Advance(ready)
	for _, sent := range ready.Messages {
		if recipient := c.group.peers[ids.WitnessID(sent.GetTo())]; recipient != nil && sent.GetType() == raftpb.MsgSnap {
			recipient.snapshotSentAt = c.now
		}
	}
	return nil
}

// expireSnapshots ends Raft's wait for each snapshot that has not been acknowledged. If it
// was lost, the follower rejects the next append and gets another.
func (c *Core) expireSnapshots() {
	for _, witness := range c.getCluster().Witnesses {
		if recipient := c.group.peers[witness.ID]; !recipient.snapshotSentAt.IsZero() && c.hasElapsed(recipient.snapshotSentAt, imageInterval) {
			recipient.snapshotSentAt = time.Time{}
			c.group.node.ReportSnapshot(uint64(witness.ID), raft.SnapshotFinish)
		}
	}
}

func (c *Core) sendRaftMessages(messages []*raftpb.Message, afterFlush bool) {
	for _, outgoing := range messages {
		recipient, kind := c.group.peers[ids.WitnessID(outgoing.GetTo())], outgoing.GetType()
		needsFlush := kind == raftpb.MsgAppResp || kind == raftpb.MsgVote || kind == raftpb.MsgVoteResp || kind == raftpb.MsgPreVoteResp
		if recipient == nil || needsFlush != afterFlush {
			continue
		}
		envelope := &raftEnvelope{
			Message: encodeProto(outgoing), PrimaryRoundTrip: c.getPrimaryRoundTrip(), WaivedTerm: c.waivedTerm, RestartTerm: c.restartTerm,
			Applied: c.replica.summarizeApplied(), SenderSession: c.group.session, MinVersion: c.getReportedMinVersion(),
		}
		switch kind {
		case raftpb.MsgVote:
			envelope.Session = c.group.session
		case raftpb.MsgVoteResp:
			envelope.Session = recipient.session
		default:
		}
		c.sendMessage(recipient.endpoint, message{Raft: envelope})
	}
}

func (c *Core) persistReady(ready raft.Ready) error {
	log := c.replica.log
	if !raft.IsEmptyHardState(ready.HardState) {
		if err := log.SetHardState(ready.HardState); err != nil {
			return err
		}
	} else if len(ready.Entries) == 0 && raft.IsEmptySnap(ready.Snapshot) {
		return nil
	}
	increment := newIncrement(c.replica.getHardState(), ready.Entries)
	if !raft.IsEmptySnap(ready.Snapshot) {
		increment.Snapshot = ready.Snapshot
		return c.installSnapshot(increment)
	}
	if err := errors.Join(log.Append(ready.Entries), c.storage.appendIncrement(increment)); err != nil {
		return err
	}
	// A witness that forgot that a membership change is committed would wait
	// for a removed witness when it restarts.
	changesMembers := func(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChangeV2 }
	// Only an applied epoch shows that a restored log is newer than that of an earlier restore.
	mayEndFirstEpoch := len(c.replica.getDefaultLog().History) == 1 && len(ready.CommittedEntries) > 0
	if ready.MustSync || mayEndFirstEpoch || slices.ContainsFunc(ready.CommittedEntries, changesMembers) {
		return c.storage.flush()
	}
	return nil
}

func (c *Core) installSnapshot(whole *image) error {
	installed, err := decodeState(whole.Snapshot)
	if err != nil {
		return err
	}
	if err := c.acceptCluster(installed.Cluster); err != nil {
		return err
	}
	c.replica.state, c.group.snapshotIndex, c.group.entryBytes = installed, installed.index, 0
	return errors.Join(c.storage.replaceImage(whole), c.replica.log.ApplySnapshot(whole.Snapshot), c.replica.log.Append(whole.Entries))
}

func (c *Core) applyEntry(entry *raftpb.Entry) error {
	previous := c.getConfiguration()
	applied, err := c.replica.applyEntry(entry)
	if err != nil {
		return err
	}
	c.group.entryBytes += applied.jsonBytes
	if next := applied.Batch.findTransition(ids.DefaultLog); next != nil {
		current := c.getConfiguration()
		c.applyRaftChanges(diffWitnesses(&previous.Cluster, &current.Cluster)...) // Those of pendingVoters have no second effect.
		c.group.pendingVoters = nil
		c.group.addPeers(&current.Cluster)
	}
	transitionObserver(c.options.OnTransition).reportBatch(c.getCluster(), applied.Batch)
	if applied.Batch != nil {
		if err := c.acceptCluster(c.getCluster()); err != nil {
			return err
		}
		c.reportTransitions(applied.Batch.Transitions)
		c.markSubmissionsCommitted(applied.Batch.Transitions)
	}
	if applied.Barrier != nil && c.isLeader() {
		c.confirmBarrier(*applied.Barrier, entry.GetTerm())
	}
	return nil
}

// applyRaftChanges applies one at a time: Raft would take several at once as a joint consensus.
func (c *Core) applyRaftChanges(changes ...*raftpb.ConfChangeSingle) {
	for _, change := range changes {
		c.group.node.ApplyConfChange(&raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{change}})
	}
}

func newRaftChange(kind raftpb.ConfChangeType, id ids.WitnessID) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(uint64(id))}
}

// diffWitnesses returns the Raft membership changes between two records.
// topology.Apply changes at most one voter.
func diffWitnesses(previous, current *topology.Cluster) []*raftpb.ConfChangeSingle {
	var changes []*raftpb.ConfChangeSingle
	add := func(kind raftpb.ConfChangeType, id ids.WitnessID) {
		changes = append(changes, newRaftChange(kind, id))
	}
	for _, witness := range current.Witnesses {
		if old := previous.FindWitness(witness.ID); old == nil {
			add(raftpb.ConfChangeAddLearnerNode, witness.ID)
		} else if old.Learner && !witness.Learner {
			add(raftpb.ConfChangeAddNode, witness.ID)
		}
	}
	for _, witness := range previous.Witnesses {
		if current.FindWitness(witness.ID) == nil {
			add(raftpb.ConfChangeRemoveNode, witness.ID)
		}
	}
	return changes
}

// reportTransitions logs only the first few of a large batch. The histories have the rest.
func (c *Core) reportTransitions(transitions []transition) {
	const maxLineCount = 8
	for _, next := range transitions[:min(len(transitions), maxLineCount)] {
		current := next.Configuration
		c.logger.Info("committed a configuration", "log", current.GetName(), "epoch", current.Epoch, "term", current.Term, "change", next.Entry.Summary)
	}
	if len(transitions) > maxLineCount {
		c.logger.Info("committed configurations of further logs", "log_count", len(transitions)-maxLineCount)
	}
}
