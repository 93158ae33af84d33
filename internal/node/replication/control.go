package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/node/authority"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Announcement is one log's part of a message from a current witness.
type Announcement struct {
	// Cluster accompanies the record of ids.DefaultLog.
	Cluster       *topology.Cluster
	Configuration *topology.Configuration
	// ReadTime is zero, or precedes the linearizable read that returned the records.
	ReadTime time.Time
	// IsHalted is true if a linearizable read found the witnesses halted at the records.
	IsHalted bool
}

// HandleAnnouncement reports whether it has accepted the result of a linearizable read.
func (n *Node) HandleAnnouncement(now time.Time, announcement Announcement) (isAnswer bool) {
	offered, readTime := n.joinRecords(announcement.Cluster, announcement.Configuration), announcement.ReadTime
	if offered == nil || n.halted {
		return false
	}
	n.startEvent(now)
	if announcement.IsHalted && n.peers.RecordHalt(offered) {
		n.assumeRole(now)
	}
	if announcement.IsHalted {
		n.resolveConflict(now, now, offered)
	}
	if readTime.IsZero() {
		n.learnConfiguration(now, offered)
		return false
	}
	// The read decides between overrides. If its result is not adopted, that may still be a conflict.
	if n.adoptConfiguration(now, offered); !n.learnConfiguration(now, offered) {
		return false
	}
	n.resolveConflict(now, readTime, offered)
	if wasAbandoned := n.peers.IsAbandoned(); n.peers.HandleAnswer(readTime, offered.Epoch) || wasAbandoned {
		n.assumeRole(now)
		if pending := n.follower.pending; pending.link != nil {
			n.follower.pending = pendingAttach{}
			n.HandleMessage(now, pending.link, pending.attach)
		}
	}
	if n.primary != nil && offered.Term == n.primary.term {
		n.primary.confirmTerm(readTime)
	}
	return true
}

// HandleIntroduction takes the records of an endorsed witness that the host does not know, so that no other could confirm them.
func (n *Node) HandleIntroduction(now time.Time, announce *wire.Announce) {
	if !n.halted {
		n.adoptConfiguration(now, n.findOfferedView(announce))
	}
}

// GetReadReason says whether the host should ask the witnesses for a linearizable read of this log.
func (n *Node) GetReadReason(now time.Time) authority.ReadReason {
	return n.peers.GetReadReason(n.primary != nil && n.primary.barriers.NeedsWitnesses(now, n.primary.refusal != nil))
}

// GetLogReport returns the node's part of the reply to a probe.
func (n *Node) GetLogReport(now time.Time) wire.LogReport {
	return wire.LogReport{Log: n.log.GetID(), Report: n.getReport(now), StoredEpoch: n.disk.storedIdentity.getEpoch()}
}

// IsUnfit reports whether the record names this host's process as the primary, although this Node cannot lead.
func (n *Node) IsUnfit(now time.Time) bool {
	configuration := n.GetConfiguration()
	if configuration == nil || configuration.Primary().Boot != n.boot {
		return false
	}
	return configuration.Primary().Incarnation != n.incarnation || !n.isHealthy(now)
}

// FindLedOffset returns the saved offset of a primary, with the position if the witnesses record that.
func (n *Node) FindLedOffset() (term ids.Term, saved ids.Point, isPrimary bool) {
	if n.primary == nil {
		return 0, saved, false
	}
	if saved.Offset = n.saved.Offset; n.view.TracksSavedPosition() {
		saved.Position = n.saved.Position
	}
	return n.primary.term, saved, true
}

// GetRetainedBytes returns the size of the log, without a detached part.
func (n *Node) GetRetainedBytes() int64 {
	state := n.log.GetState()
	return int64(state.End.Position - state.First.Position)
}

func (n *Node) getReport(now time.Time) topology.Report {
	state := n.log.GetState()
	report := topology.Report{
		Process:     n.getProcess(),
		Epoch:       n.getEpoch(),
		Confirmed:   n.member != nil,
		Healthy:     n.isHealthy(now),
		Damaged:     n.isDamaged(),
		HasReceiver: n.receiverCount > 0,
		LastTerm:    state.Terms.LastTerm(),
		First:       state.First,
		End:         state.End,
		Applied:     n.identity.Applied,
	}
	if replacement := n.identity.DiskReplacement; replacement.New == n.diskID {
		report.ReplacedDisk = replacement.Old
	}
	if configuration := n.GetConfiguration(); configuration != nil {
		report.ForcedTerm, report.IsAdoption = configuration.ForcedTerm, configuration.IsAdoption
	}
	if from := n.follower.discardedFrom; n.follower.isDiscarding && from.Position < state.End.Position {
		report.End, report.LastTerm = from, state.Terms.FindTermBefore(from.Position)
	}
	if last, lastTerm, isFound := n.follower.findReattachable(); isFound && report.End.Position == 0 { // An appointment reattaches it.
		report.First, report.End, report.LastTerm = last.First, last.End, lastTerm
	}
	report.DamageStart, _, _ = n.log.GetDamage()
	for _, to := range n.iterateDamage(0) {
		report.DamageEnd = to
	}
	for _, to := range n.iterateDamage(state.LastCheckpoint.Position) {
		report.TailDamageEnd = to
	}
	if _, isUncertain := n.log.FindUncertainTerms(); isUncertain {
		report.TailDamageEnd = ids.UnboundedPoint.Position
	}
	if end := n.follower.intactEnd; report.TailDamageEnd > 0 && end.Position > 0 && end.Position == n.findTailCut() {
		report.IntactEnd, report.IntactTerm = end, state.Terms.FindTermBefore(end.Position)
	} else if report.Damaged && report.TailDamageEnd > 0 && n.primary == nil {
		report.IsIntactEndPending = n.findTailCut() > 0
	}
	if configuration := n.GetConfiguration(); configuration == nil || configuration.KeepsSavedLogOf(state.Terms.LastTerm()) {
		report.Saved = n.saved
	}
	return report
}

func (n *Node) isHealthy(now time.Time) bool {
	if n.primary != nil && n.primary.isStuckAtDamage() {
		return false
	}
	return n.member == nil || n.getOldestWriteDuration(now) <= n.getFailureTimeout()
}

// proposeChange sends a change that is valid only at the current epoch. It returns
// nil, and sends nothing, if the witnesses would refuse it.
func (p *primary) proposeChange(change topology.Change) *topology.Change {
	view := p.node.view
	change.Log, change.IfEpoch, change.Proposer = view.Log, view.Epoch, p.node.getProcess()
	if _, err := topology.Apply(view, change); err != nil && !change.NeedsReport { // Only they have the report.
		p.node.logger.Error("cannot propose a change", "kind", change.Kind, "error", err)
		return nil
	}
	p.node.sendProposal(change)
	return &change
}

func (n *Node) sendProposal(change topology.Change) {
	n.ready.Proposals = append(n.ready.Proposals, change)
}
