package witness

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// After a waiver or a restore, a witness that was only cut off can hold committed entries that the group lacks. Raft assumes
// that committed logs agree: it would never repair that log, and could elect it. So such witnesses exchange no Raft
// messages, and the restart rule replaces the log of the one that has no leader.

// divergenceTimeout exceeds an election, so that the witnesses of the majority keep running.
const divergenceTimeout = 3 * time.Second

// appliedSummary describes a witness's committed log. Within one Raft history, no number decreases.
type appliedSummary struct {
	Index       uint64     `json:"index"`
	Term        uint64     `json:"term"`
	WaivedTerm  uint64     `json:"waived_term,omitempty"`
	Epoch       ids.Epoch  `json:"epoch"`
	ForcedTerms []ids.Term `json:"forced_terms"`
	RestoreID   ids.BootID `json:"restore_id,omitempty"`
	// TransitionCount stands for the epochs of the other logs.
	TransitionCount uint64 `json:"transition_count,omitempty"`
}

func (s *state) summarizeApplied() *appliedSummary {
	return &appliedSummary{s.index, s.term, s.WaivedTerm, s.defaultView.Epoch, s.defaultView.ListForcedTerms(), s.RestoreID, s.Recovery.TransitionCount}
}

// divergesFrom reports whether neither of s and other can be a prefix of the other. It is false if other is nil.
func (s *state) divergesFrom(other *appliedSummary) bool {
	if other == nil || len(other.ForcedTerms) == 0 {
		return false
	}
	if s.RestoreID != "" && other.RestoreID != "" && s.RestoreID != other.RestoreID {
		return true
	}
	own, order := s.defaultView, cmp.Compare(s.index, other.Index)
	fieldOrders := []int{
		cmp.Compare(s.term, other.Term), cmp.Compare(s.WaivedTerm, other.WaivedTerm), cmp.Compare(own.Epoch, other.Epoch),
		cmp.Compare(s.Recovery.TransitionCount, other.TransitionCount),
	}
	for _, fieldOrder := range fieldOrders {
		if fieldOrder != 0 && fieldOrder != order {
			return true
		}
	}
	if order < 0 {
		return !topology.IncludesForcedTerm(other.ForcedTerms, own.ForcedTerm)
	}
	index, hasEpoch := slices.BinarySearchFunc(s.getDefaultLog().History, other.Epoch, func(entry topology.HistoryEntry, epoch ids.Epoch) int { return cmp.Compare(entry.Epoch, epoch) })
	return !hasEpoch && index > 0 && other.Epoch > s.getDefaultLog().EvictedEpoch || !own.IncludesForcedTerm(slices.Max(other.ForcedTerms))
}

// conflictsWithApplied reports an append of a current leader whose log lacks the last applied entry.
func (c *Core) conflictsWithApplied(received *raftpb.Message) bool {
	return received.GetType() == raftpb.MsgApp && received.GetTerm() >= c.replica.getHardState().GetTerm() &&
		received.GetIndex() == c.replica.index && received.GetLogTerm() != c.replica.term
}

// handleDivergence runs when this witness or peer has found that their committed logs diverge.
func (c *Core) handleDivergence(peer wire.Endpoint) {
	leader := c.findLeader()
	if leader != nil && leader.endpoint == peer || leader == nil && c.hasElapsed(c.group.leaderSeenAt, divergenceTimeout) {
		c.logger.Warn("the committed log diverges from that of another witness, as after an override", "other", peer.Name, "epoch", c.getConfiguration().Epoch)
		c.beginRestart()
	}
}
