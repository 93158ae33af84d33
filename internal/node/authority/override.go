package authority

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// overrideState is what a node knows of overrides that are separate from its own. Epochs
// do not order those, so only the current witnesses can say which one was abandoned.
type overrideState struct {
	// hasSeenOtherOverride is true from DetectOtherOverride until a linearizable read succeeds.
	hasSeenOtherOverride bool
	// conflict has a forced term that the node lacks, and arrived at conflictTime. It is nil once the witnesses have decided.
	conflict     *topology.View
	conflictTime time.Time
	// rejectedTerms holds the forced terms of earlier conflicts, so that a peer which repeats one does not stop writes again.
	rejectedTerms []ids.Term
	// haltedForcedTerm is the forced term of halted witnesses, or 0.
	haltedForcedTerm ids.Term
}

// DetectOtherOverride reports whether offered, which may be nil, must not be adopted because the
// later of it and the node's configuration lacks the other's forced term. The next polls are then linearizable reads.
func (p *Peers) DetectOtherOverride(now time.Time, offered *topology.View) bool {
	own := p.configuration
	if offered == nil || own == nil || offered.Configuration.Cluster != own.Configuration.Cluster {
		return false
	}
	// An older epoch needs no proof: witnesses that follow an override of a release without the list skip past every member's epoch.
	isNewer := offered.Epoch > own.Epoch
	isKnown := own.ProvesForcedTerm(offered.ForcedTerm) || !isNewer && own.IncludesForcedTerm(offered.ForcedTerm)
	if isNewer && offered.ProvesForcedTerm(own.ForcedTerm) || !isNewer && isKnown {
		return false
	}
	p.hasSeenOtherOverride = true
	if !isKnown && p.conflict == nil && !slices.Contains(p.rejectedTerms, offered.ForcedTerm) {
		p.conflict, p.conflictTime = offered, now
	}
	return true
}

// GetConflict returns a configuration whose override may have abandoned the node's, or nil. The node must save nothing meanwhile.
func (p *Peers) GetConflict() *topology.View { return p.conflict }

// ResolveConflict takes the result of a linearizable read that started at readTime, and reports whether that ended a conflict.
func (p *Peers) ResolveConflict(readTime time.Time, current *topology.View) bool {
	if p.conflict == nil || current == nil || current.ForcedTerm != p.configuration.ForcedTerm || readTime.Before(p.conflictTime) {
		return false
	}
	p.rejectedTerms, p.conflict = append(p.rejectedTerms, p.conflict.ForcedTerm), nil
	return true
}

// RecordHalt takes the configuration of halted witnesses, which may be nil, and reports whether IsAbandoned became true.
func (p *Peers) RecordHalt(halted *topology.View) (isNew bool) {
	wasAbandoned := p.IsAbandoned()
	if halted != nil {
		p.haltedForcedTerm = halted.ForcedTerm
	}
	return p.IsAbandoned() && !wasAbandoned
}

// IsAbandoned reports whether the witnesses follow an override that the node's configuration lacks.
func (p *Peers) IsAbandoned() bool {
	return p.haltedForcedTerm != 0 && p.configuration != nil && !p.configuration.IncludesForcedTerm(p.haltedForcedTerm)
}
