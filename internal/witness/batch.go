package witness

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// batch is the Raft entry that changes records. It carries the results of topology.Apply and not
// only its input, so that witnesses of different releases cannot disagree about an epoch. The rules:
//
//  1. The whole batch is void unless the cluster's epoch is IfClusterEpoch. Otherwise a transition could undo a
//     removal that has committed since it was decided, or rest on the votes of former witnesses.
//  2. Each transition is void unless its log's epoch is that of its change. The others are not affected.
//     That epoch is 0 for a log that does not exist yet. No transition takes the name of another log, or the ID of a deleted one.
//  3. Cluster takes effect with the transition of ids.DefaultLog, and after all the others.
type batch struct {
	// IfClusterEpoch is 0 in an entry of a release with a single record, whose one epoch covered the cluster too.
	IfClusterEpoch ids.ClusterEpoch `json:"if_cluster_epoch"`
	// Cluster is nil if that record stays as it is.
	Cluster     *topology.Cluster `json:"cluster,omitempty"`
	Transitions []transition      `json:"transitions"`
}

// transition moves one log to its next epoch.
type transition struct {
	Configuration *topology.Configuration `json:"configuration"`
	Entry         topology.HistoryEntry   `json:"entry"`
	// GroupKey is set if the change publishes its public key.
	GroupKey ed25519.PrivateKey `json:"group_key,omitempty"`
}

// validate accepts a nil batch.
func (b *batch) validate() error {
	if b == nil {
		return nil
	}
	for _, next := range b.Transitions {
		if next.Configuration == nil {
			return errors.New("a transition has no configuration")
		}
		if err := next.Configuration.Validate(); err != nil {
			return err
		}
	}
	if b.Cluster == nil {
		return nil
	}
	return b.Cluster.Validate()
}

// findTransition returns nil if b is nil, or has no transition of log.
func (b *batch) findTransition(log ids.LogID) *transition {
	if b != nil {
		if index := slices.IndexFunc(b.Transitions, func(next transition) bool { return next.Configuration.Log == log }); index >= 0 {
			return &b.Transitions[index]
		}
	}
	return nil
}

// isApplicable reports whether next, a transition of proposed, would take effect now.
func (s *state) isApplicable(proposed *batch, next *transition) bool {
	if proposed.IfClusterEpoch != 0 && proposed.IfClusterEpoch != s.Cluster.ClusterEpoch {
		return false
	}
	record, ifEpoch := next.Configuration, next.Entry.Change.IfEpoch
	if owner, isTaken := s.names[record.GetName()]; isTaken && owner != record.Log && !record.IsDeleted {
		return false
	}
	if current := s.findConfiguration(record.Log); current != nil {
		return ifEpoch == current.Epoch
	}
	return ifEpoch == 0 && s.deleted[record.Log] == nil
}

// applyBatch returns the transitions that took effect.
func (s *state) applyBatch(committed *batch) (applied []transition) {
	cluster, previous := s.Cluster, s.getDefaultLog().Configuration
	for _, next := range committed.Transitions {
		if !s.isApplicable(committed, &next) {
			continue
		}
		if next.Configuration.Log == ids.DefaultLog {
			s.observeDefaultTransition(committed, &next)
			cluster = cmp.Or(committed.Cluster, cluster)
		}
		if log := s.Logs[next.Configuration.Log]; log != nil && next.Configuration.AbandonsLogOf(log.Configuration) {
			log.RecordedSaved, log.RecordedPosition = min(log.RecordedSaved, next.findAppointedEnd()), 0
		}
		s.putLog(next.Configuration, next.Entry)
		s.observeTransition(&next)
		applied = append(applied, next)
	}
	if s.getDefaultLog().Configuration != previous {
		s.Cluster = cluster
		s.defaultView = s.findView(ids.DefaultLog)
		s.dropFormerNodes()
	}
	return applied
}

// observeDefaultTransition runs before next, a transition of committed, is applied.
func (s *state) observeDefaultTransition(committed *batch, next *transition) {
	isLegacySkip := committed.IfClusterEpoch == 0 && next.Configuration.Epoch > next.Entry.Change.IfEpoch+1
	if isLegacySkip && next.Entry.Change.Kind != topology.KindAdopt { // The snapshots of that release ended their survey here.
		s.MayLackEpochs = false
	}
	if next.GroupKey != nil {
		s.GroupKey = next.GroupKey
	}
}

// findAppointedEnd returns the offset up to which the new primary continues its log, or 0 if the evidence does not show it.
func (t *transition) findAppointedEnd() ids.Offset {
	if cut := t.Configuration.ForcedEnd; cut.Position > 0 {
		return cut.Offset
	}
	if evidence := t.Entry.Change.Evidence; evidence != nil {
		if report := evidence.FindReport(t.Configuration.Primary().Member); report != nil {
			return report.End.Offset
		}
	}
	return 0
}
