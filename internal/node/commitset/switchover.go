package commitset

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// switchoverNotice is how long clients get to connect to the next primary
	// while this one still takes their writes.
	switchoverNotice = time.Second
	// switchoverTimeout is how long an unfit target is waited for.
	switchoverTimeout = 30 * time.Second
)

// Switchover hands the term over when an operator asked for that, or the primary is retiring or not sync_eligible.
// Writes go on meanwhile: the successor fences the primary just as in a failover.
type Switchover struct {
	requestedAt time.Time
}

// ObserveConfiguration takes each epoch of the term.
func (s *Switchover) ObserveConfiguration(now time.Time, configuration *topology.Configuration) {
	if configuration.SwitchoverTarget == 0 && !configuration.FindMember(configuration.Primary().Member).MustLeaveCommitSet() {
		s.requestedAt = time.Time{}
	} else if !s.IsPending() {
		s.requestedAt = now
	}
}

// IsPending reports whether the primary should hand over.
func (s *Switchover) IsPending() bool { return !s.requestedAt.IsZero() }

// FindChange returns the change that completes or cancels the switchover, if one is due.
func (s *Switchover) FindChange(now time.Time, configuration *topology.Configuration, canLead func(topology.Process) bool) (topology.Change, bool) {
	waited, target := now.Sub(s.requestedAt), configuration.SwitchoverTarget
	if !s.IsPending() || waited < switchoverNotice {
		return topology.Change{}, false
	}
	for _, process := range configuration.CommitSet[1:] {
		if (target == 0 || target == process.Member) && !configuration.FindMember(process.Member).MustLeaveCommitSet() && canLead(process) {
			return topology.Change{Kind: topology.KindSwitchover, Successor: process}, true
		}
	}
	if target != 0 && waited >= switchoverTimeout {
		return topology.Change{Kind: topology.KindCancelSwitchover, Reason: "the target did not become a healthy synchronous standby"}, true
	}
	return topology.Change{}, false
}
