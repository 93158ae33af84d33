package witness

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// maxEntryBytes is the size of JSON at which a batch is full: 300 to 500 changes, which compress to about 30 KiB. It bounds
	// what one event decides. One entry is one flush on each witness, while several would each be flushed on arrival.
	maxEntryBytes = 1 << 20
	// maxQueuedChanges allows for more than one change of every log.
	maxQueuedChanges = 3 * topology.MaxLogCount
)

// proposals is the leader's group commit. Changes wait while an earlier batch is in flight, and are then decided together.
// So each is decided against a state that has everything before it in the Raft log, apart from other logs' changes beside it.
type proposals struct {
	queue []*queuedChange
	// queued indexes queue, so that a repetition replaces the change instead of adding one.
	queued map[changeKey]*queuedChange
	// inFlight holds the logs that have a transition in the entries up to lastIndex, which is math.MaxUint64 until they are stored.
	inFlight  map[ids.LogID]bool
	lastIndex uint64

	acknowledgements []acknowledgement
}

// basis is the applied state on which a witness decided a change.
type basis struct {
	ClusterEpoch ids.ClusterEpoch `json:"cluster_epoch"`
	Index        uint64           `json:"index"`
}

type queuedChange struct {
	change topology.Change
	// decidedOn is nil if the change holds under any cluster epoch.
	decidedOn *basis
}

type changeKey struct {
	log     ids.LogID
	epoch   ids.Epoch
	kind    topology.Kind
	request ids.RequestID
}

func (q *queuedChange) getKey() changeKey {
	return changeKey{q.change.Log, q.change.IfEpoch, q.change.Kind, q.change.Request}
}

func (c *Core) getBasis() basis { return basis{c.getCluster().ClusterEpoch, c.replica.index} }

func (c *Core) isInFlight(log ids.LogID) bool { return c.leadership.inFlight[log] }

// proposeChanges proposes this witness's own changes, if it leads, unless the epoch of their log or of the cluster ends first.
// One that is not due then is dropped, so every caller tries again until the log's epoch ends.
func (c *Core) proposeChanges(changes ...topology.Change) { c.queueChanges(changes, new(c.getBasis())) }

func (c *Core) queueChanges(changes []topology.Change, decidedOn *basis) {
	if !c.isLeader() {
		return
	}
	pending := &c.leadership.proposals
	if pending.queued == nil {
		pending.queued = map[changeKey]*queuedChange{}
	}
	for _, change := range changes {
		added := &queuedChange{change, decidedOn}
		if earlier := pending.queued[added.getKey()]; earlier != nil {
			*earlier = *added
		} else if len(pending.queue) < maxQueuedChanges {
			pending.queue, pending.queued[added.getKey()] = append(pending.queue, added), added
		}
	}
}

// reviewProposals ends the wait for the batch in flight. It runs before any entry is proposed that Raft has not stored.
func (c *Core) reviewProposals() {
	pending := &c.leadership.proposals
	if pending.lastIndex == math.MaxUint64 {
		_, pending.lastIndex = c.replica.getLastEntryID()
	}
	if c.replica.index >= pending.lastIndex {
		pending.inFlight = nil
	}
}

// rankChange orders the queue. A change of ids.DefaultLog may have to go alone, and writes wait for all but those of operators.
func rankChange(queued *queuedChange) int {
	switch change := &queued.change; {
	case change.Log == ids.DefaultLog:
		return 0
	case change.Kind == topology.KindFailover || change.Kind == topology.KindRecover || change.Kind.GetOrigin() == topology.OriginPrimary:
		return 1
	default:
		return 2
	}
}

// flushProposals decides the queued changes, and proposes them in one entry.
func (c *Core) flushProposals() {
	pending := &c.leadership.proposals
	if len(pending.queue) == 0 || len(pending.inFlight) > 0 {
		return
	}
	slices.SortStableFunc(pending.queue, func(left, right *queuedChange) int { return rankChange(left) - rankChange(right) })
	pending.inFlight = map[ids.LogID]bool{}
	proposal := c.decideBatch()
	if len(proposal.Transitions) == 0 {
		return
	}
	pending.lastIndex = math.MaxUint64
	if err := c.proposeBatch(proposal); err != nil {
		c.logger.Debug("dropped a batch", "error", err) // Leadership is being transferred, and the senders repeat their changes.
	}
}

// decideBatch takes changes from the queue until the batch is full. A change of the cluster goes alone: it may
// depend on any other log, and the next ones must be decided under it.
func (c *Core) decideBatch() *batch {
	pending, createdNames := &c.leadership.proposals, map[string]bool{}
	proposal := &batch{IfClusterEpoch: c.getCluster().ClusterEpoch}
	for size := 0; len(pending.queue) > 0 && size < maxEntryBytes && proposal.Cluster == nil; {
		queued := pending.queue[0]
		pending.queue[0], pending.queue = nil, pending.queue[1:]
		delete(pending.queued, queued.getKey())
		change := queued.change
		if !c.isChangeCurrent(queued, createdNames) || !c.isChangeDue(change) {
			continue
		}
		next, decided := c.decideTransition(c.replica.findView(change.Log), change)
		if next == nil {
			continue
		}
		if next.ClusterEpoch != proposal.IfClusterEpoch {
			proposal.Cluster = &next.Cluster
		}
		if change.IfEpoch == 0 {
			createdNames[next.Name] = true
		}
		proposal.Transitions, pending.inFlight[change.Log] = append(proposal.Transitions, decided), true
		delete(c.leadership.trimsDeferredUntil, change.Log)
		size += len(encodeJSON(decided))
	}
	return proposal
}

// isChangeCurrent reports whether the state on which a change was decided still holds. createdNames are the logs being created.
func (c *Core) isChangeCurrent(queued *queuedChange, createdNames map[string]bool) bool {
	change, decidedOn := &queued.change, queued.decidedOn
	if decidedOn != nil && decidedOn.ClusterEpoch != c.getCluster().ClusterEpoch {
		return false
	}
	if change.Kind != topology.KindCreateLog {
		current := c.replica.findConfiguration(change.Log)
		return current != nil && change.IfEpoch == current.Epoch
	}
	// Its sender may have refused it since, for a name or a count of logs that a later deletion has freed.
	return decidedOn != nil && decidedOn.Index >= c.replica.DeletionIndex && change.IfEpoch == 0 && c.replica.canCreateLog(change) &&
		!createdNames[change.Name] && len(c.replica.Logs)+len(createdNames) < topology.MaxLogCount
}

func (c *Core) proposeBatch(proposal *batch) error {
	data := command{Batch: proposal}.encode()
	if proposal.Cluster != nil {
		if members := diffWitnesses(c.getCluster(), proposal.Cluster); len(members) > 0 {
			return c.group.node.ProposeConfChange(&raftpb.ConfChangeV2{Changes: members, Context: data})
		}
	}
	return c.group.node.Propose(data)
}
