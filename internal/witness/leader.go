package witness

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	savedOffsetInterval = time.Second
	// maxSavedOffsetsPerEntry keeps that entry well within maxEntryBytes.
	maxSavedOffsetsPerEntry = 1024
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
	proposals
	// haltNonce is that of the latest proposed halt.
	haltNonce  wire.Nonce
	barriers   map[string]*barrier
	recordedAt time.Time
	// trimsDeferredUntil keeps an application's trims and writer fences from ending every epoch of a log in which another change is prepared.
	trimsDeferredUntil map[ids.LogID]time.Time
	survey             *nodeSurvey
	hasRehearsed       bool

	suspects map[ids.LogID]*suspect
	// changedRounds holds the suspects whose rounds must be evaluated again.
	changedRounds  map[ids.LogID]bool
	mayStartRounds bool

	switchovers map[ids.LogID]*pendingSwitchover
	placer      *placer
}

func newLeadership(now time.Time) *leadership {
	return &leadership{
		since: now, barriers: map[string]*barrier{}, trimsDeferredUntil: map[ids.LogID]time.Time{},
		suspects: map[ids.LogID]*suspect{}, changedRounds: map[ids.LogID]bool{}, placer: newPlacer(),
		switchovers: map[ids.LogID]*pendingSwitchover{},
	}
}

// canProposeChange reports whether the applied record of log is its last one in the Raft log.
func (c *Core) canProposeChange(log ids.LogID) bool {
	return c.isLeader() && c.replica.term == c.group.term && !c.isInFlight(log) && !c.checkingEpoch &&
		!c.isHaltInFlight() && !c.replica.NeedsRestoreID
}

// isChangeDue reports whether nothing makes change wait.
func (c *Core) isChangeDue(change topology.Change) bool {
	switch {
	case !c.canProposeChange(change.Log) || c.findChangeBlocker(change) != blocker{}:
		return false
	case change.Kind.IsRoutine() && c.now.Before(c.leadership.trimsDeferredUntil[change.Log]):
		return false
	default:
		return !c.mustYieldToRound(change)
	}
}

// decideTransition returns the records that follow current, or nil if this leader must not propose change.
// current is nil for a log that does not exist.
func (c *Core) decideTransition(current *topology.View, change topology.Change) (*topology.View, transition) {
	if c.canSkipEpochs(change) {
		change.Unreported = c.replica.listUnreportedHolders(change.Log)
	}
	groupKey := c.prepareGroupKey(&change)
	next, err := c.applyChange(current, &change)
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

func (c *Core) deferTrims(log ids.LogID, duration time.Duration) {
	if until := c.now.Add(min(duration, maxTrimDeferral)); c.isLeader() && until.After(c.leadership.trimsDeferredUntil[log]) {
		c.leadership.trimsDeferredUntil[log] = until
	}
}

// newOwnChange returns a change of ids.DefaultLog that this witness originates.
func (c *Core) newOwnChange(kind topology.Kind) topology.Change {
	return c.newLogChange(kind, ids.DefaultLog)
}

// newLogChange returns a change that this witness originates. log must exist.
func (c *Core) newLogChange(kind topology.Kind, log ids.LogID) topology.Change {
	return topology.Change{Kind: kind, Log: log, IfEpoch: c.replica.findConfiguration(log).Epoch, Actor: c.options.Self.Name, Time: c.now.UTC()}
}

// proposeCommand reports whether Raft accepted the entry, which it does not
// during a transfer of leadership.
func (c *Core) proposeCommand(proposed command) bool {
	return c.group.node.Propose(proposed.encode()) == nil
}

func (c *Core) tickLeadership() {
	c.tickFailover()
	c.tickSwitchovers()
	maps.DeleteFunc(c.leadership.trimsDeferredUntil, func(_ ids.LogID, until time.Time) bool { return c.now.After(until) })
	c.expireSnapshots()
	c.recordSavedOffsets()
	c.proposeAcknowledgements()
	c.proposeRestoreID()
	c.advanceRecovery()
	c.tickPlacer()
	c.advanceUpgrade()
	c.promoteLearner()
	c.repeatLostRemoval()
	c.moveLeadershipToPrimary()
}

// recordSavedOffsets writes one entry for all logs, and nothing while their saved offsets stand still.
func (c *Core) recordSavedOffsets() {
	if !c.hasElapsed(c.leadership.recordedAt, savedOffsetInterval) {
		return
	}
	var offsets []savedOffset
	for _, log := range slices.Sorted(maps.Keys(c.detector.unrecorded)) {
		monitor, recorded := c.detector.primaries[log], c.replica.Logs[log]
		isAhead := monitor.savedOffset > recorded.RecordedSaved || monitor.savedPosition > recorded.RecordedPosition
		if isAhead || log != ids.DefaultLog && monitor.bytes != recorded.Bytes {
			offsets = append(offsets, savedOffset{log, monitor.term, monitor.savedOffset, monitor.bytes, monitor.savedPosition})
		} else {
			delete(c.detector.unrecorded, log)
		}
	}
	for part := range slices.Chunk(offsets, maxSavedOffsetsPerEntry) {
		c.leadership.recordedAt = c.now
		c.proposeCommand(command{SavedOffsets: part})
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
	isSettled := c.hasElapsed(c.leadership.since, settleTime) && c.hasElapsed(c.detector.primaries[ids.DefaultLog].since, settleTime) && c.hasElapsed(c.transferredAt, transferInterval)
	isBusy := len(c.leadership.suspects) > 0 || len(c.leadership.inFlight) > 0
	if !isSettled || ownRoundTrip == 0 || c.isInPrimarySite(c.group.id) || !c.canProposeChange(ids.DefaultLog) || isBusy {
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
