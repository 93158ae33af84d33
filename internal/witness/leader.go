package witness

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	savedOffsetInterval = time.Second
	// activePeerTimeout is how recently a witness must have answered to be
	// promoted or made leader.
	activePeerTimeout = 300 * time.Millisecond
	// settleTime is how long a leader and a primary must have lasted before
	// leadership moves, since a transfer delays proposals.
	settleTime       = 500 * time.Millisecond
	transferInterval = 10 * time.Second
)

// leadership is what the leader keeps for one Raft term.
type leadership struct {
	since time.Time
	// proposed holds the epochs against which each log's latest change was proposed. That is in flight until
	// either of them ends, and any other change that was computed against both is bound to fail.
	proposed map[ids.LogID]epochPair
	// haltInFlight is true from the proposal of a halt until the halt ends.
	haltInFlight bool
	barriers     map[string]*barrier
	recordedAt   time.Time
	// trimsDeferredUntil keeps an application's trims from ending every epoch in which another change is prepared.
	trimsDeferredUntil time.Time
	// epochSurvey is set while the witnesses may lack epochs, and are not halted.
	epochSurvey *epochSurvey

	round *round
	// suspectedAt is when a witness last suspected the primary of suspectedTerm.
	suspectedAt   time.Time
	suspectedTerm ids.Term
	// blocker is why the last complete round appointed nobody.
	blocker blocker
}

type epochPair struct {
	cluster ids.ClusterEpoch
	log     ids.Epoch
}

func (c *Core) getEpochPair(log ids.LogID) epochPair {
	return epochPair{c.getCluster().ClusterEpoch, c.replica.Logs[log].Configuration.Epoch}
}

func (c *Core) isInFlight(log ids.LogID) bool {
	return c.leadership.proposed[log] == c.getEpochPair(log)
}

func (l *leadership) beginEpoch() {
	l.haltInFlight = false
	l.round, l.blocker = nil, blocker{}
}

// canProposeChange reports whether the applied record of log is its last one in the Raft log.
func (c *Core) canProposeChange(log ids.LogID) bool {
	return c.isLeader() && c.replica.term == c.group.term && !c.isInFlight(log) && !c.checkingEpoch &&
		!c.isAwaitingEpochSurvey() && !c.replica.NeedsRestoreID
}

// proposeChanges proposes, in one entry, the changes for which that is possible now. Every caller tries
// again until the log's epoch ends, so a batch that a new cluster epoch has voided is decided again.
func (c *Core) proposeChanges(changes ...topology.Change) {
	if !c.isLeader() {
		return
	}
	proposal, cluster := &batch{IfClusterEpoch: c.getCluster().ClusterEpoch}, c.getCluster()
	for _, change := range changes {
		current := c.replica.findView(change.Log)
		if current == nil || change.IfEpoch != current.Epoch || !c.isChangeDue(change) {
			continue
		}
		next, decided := c.decideTransition(current, change)
		if next == nil {
			continue
		}
		proposal.Transitions = append(proposal.Transitions, decided)
		c.leadership.proposed[change.Log] = c.getEpochPair(change.Log)
		if next.ClusterEpoch != current.ClusterEpoch {
			proposal.Cluster, cluster = &next.Cluster, &next.Cluster
		}
	}
	if len(proposal.Transitions) == 0 {
		return
	}
	if c.proposeBatch(proposal, diffWitnesses(c.getCluster(), cluster)) != nil {
		for _, refused := range proposal.Transitions {
			delete(c.leadership.proposed, refused.Configuration.Log)
		}
	}
	if proposal.findTransition(ids.DefaultLog) != nil {
		c.leadership.trimsDeferredUntil = time.Time{}
	}
}

// isChangeDue reports whether nothing makes change wait.
func (c *Core) isChangeDue(change topology.Change) bool {
	isHalted := c.replica.Halt != nil || c.leadership.haltInFlight
	switch {
	case !c.canProposeChange(change.Log) || isHalted != (change.Kind == topology.KindAdopt):
		return false
	case change.Log != ids.DefaultLog: // The survey, which lets a change skip the lost epochs, covers no other log.
		return !c.replica.MayLackEpochs
	case change.Kind == topology.KindTrim && c.now.Before(c.leadership.trimsDeferredUntil):
		return false
	default:
		return !c.mustYieldToRound(change) && !c.mustAwaitPrimary(change.Kind)
	}
}

// decideTransition returns the records that follow current, or nil if this leader must not propose change.
func (c *Core) decideTransition(current *topology.View, change topology.Change) (*topology.View, transition) {
	if c.canSkipEpochs(change.Kind) {
		change.Unreported = c.listUnreportedMembers()
	}
	groupKey := c.prepareGroupKey(&change)
	next, err := applyChange(current, change)
	if err != nil {
		c.logger.Debug("refused a change", "log", change.Log, "kind", change.Kind, "actor", change.Actor, "reason", err)
		return nil, transition{}
	}
	if next.FindWitness(c.group.id) == nil {
		// A leader that removed itself might be the only one to know that the
		// removal is committed.
		c.transferLeadership(func(ids.WitnessID, *peer) bool { return true })
		return nil, transition{}
	}
	return next, transition{Configuration: &next.Configuration, Entry: topology.NewHistoryEntry(current, next, change), GroupKey: groupKey}
}

func (c *Core) proposeBatch(proposal *batch, members []*raftpb.ConfChangeSingle) error {
	data := encodeJSON(command{Batch: proposal})
	if len(members) > 0 {
		return c.group.node.ProposeConfChange(&raftpb.ConfChangeV2{Changes: members, Context: data})
	}
	return c.group.node.Propose(data)
}

func (c *Core) deferTrims(duration time.Duration) {
	if c.isLeader() {
		c.leadership.trimsDeferredUntil = c.now.Add(max(min(duration, maxTrimDeferral), c.leadership.trimsDeferredUntil.Sub(c.now)))
	}
}

// newOwnChange returns a change that this witness originates.
func (c *Core) newOwnChange(kind topology.Kind) topology.Change {
	return topology.Change{Kind: kind, IfEpoch: c.getConfiguration().Epoch, Actor: c.options.Self.Name, Time: c.now.UTC()}
}

// proposeCommand reports whether Raft accepted the entry, which it does not
// during a transfer of leadership.
func (c *Core) proposeCommand(proposed command) bool {
	return c.group.node.Propose(encodeJSON(proposed)) == nil
}

func (c *Core) tickLeadership() {
	if c.leadership.round != nil {
		c.tickRound(c.leadership.round)
	}
	c.expireSnapshots()
	c.recordSavedOffset()
	c.proposeRestoreID()
	c.advanceEpochSurvey()
	c.promoteLearner()
	c.repeatLostRemoval()
	c.moveLeadershipToPrimary()
}

// recordSavedOffset writes nothing while the saved offset stands still.
func (c *Core) recordSavedOffset() {
	offset := c.detector.savedOffset
	if offset > c.replica.getDefaultLog().RecordedSaved && c.hasElapsed(c.leadership.recordedAt, savedOffsetInterval) {
		c.leadership.recordedAt = c.now
		c.proposeCommand(command{SavedOffsets: []savedOffset{{Log: ids.DefaultLog, Term: c.detector.term, Offset: offset}}})
	}
}

// listCurrentPeers returns the voters or the learners that answer promptly and
// hold every committed entry.
func (c *Core) listCurrentPeers(kind raft.ProgressType) []ids.WitnessID {
	var current []ids.WitnessID
	c.group.node.WithProgress(func(raftID uint64, actualKind raft.ProgressType, progress tracker.Progress) {
		id := ids.WitnessID(raftID)
		if actualKind == kind && id != c.group.id && progress.Match >= c.replica.index && !c.hasElapsed(c.group.peers[id].heardAt, activePeerTimeout) {
			current = append(current, id)
		}
	})
	return current
}

func (c *Core) promoteLearner() {
	learners := c.listCurrentPeers(raft.ProgressTypeLearner)
	if len(learners) == 0 {
		return
	}
	if uninformed := c.listUninformedNodes(); len(uninformed) > 0 {
		c.probeNodes(uninformed)
		return
	}
	change := c.newOwnChange(topology.KindPromoteWitness)
	change.Witness.ID = learners[0]
	c.proposeChanges(change)
}

// moveLeadershipToPrimary keeps the leader near the primary, whose proposals
// block writes while they wait.
func (c *Core) moveLeadershipToPrimary() {
	ownRoundTrip := c.getPrimaryRoundTrip()
	isSettled := c.hasElapsed(c.leadership.since, settleTime) && c.hasElapsed(c.detector.since, settleTime) && c.hasElapsed(c.transferredAt, transferInterval)
	if !isSettled || ownRoundTrip == 0 || c.isInPrimarySite(c.group.id) || !c.canProposeChange(ids.DefaultLog) || c.leadership.round != nil {
		return
	}
	c.transferLeadership(func(id ids.WitnessID, candidate *peer) bool {
		// The margin keeps noise from moving leadership back and forth.
		isCloser := c.isInPrimarySite(id) || 2*candidate.primaryRoundTrip+2*time.Millisecond < ownRoundTrip
		return candidate.primaryRoundTrip > 0 && isCloser
	})
}

// transferLeadership hands over to the acceptable voter nearest to the primary.
func (c *Core) transferLeadership(isAcceptable func(ids.WitnessID, *peer) bool) {
	var best ids.WitnessID
	for _, id := range c.listCurrentPeers(raft.ProgressTypePeer) {
		candidate := c.group.peers[id]
		if isAcceptable(id, candidate) && (best == 0 || candidate.primaryRoundTrip < c.group.peers[best].primaryRoundTrip) {
			best = id
		}
	}
	if best != 0 {
		c.transferredAt = c.now
		c.group.node.TransferLeader(uint64(best))
	}
}
