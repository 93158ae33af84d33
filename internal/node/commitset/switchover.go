package commitset

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// switchoverNotice is how long clients get to connect to the next primary
	// while this one still takes their writes.
	switchoverNotice = time.Second
	// switchoverTimeout is how long an unfit target is waited for.
	switchoverTimeout = 30 * time.Second
	// obstacleTimeout is how long a target may lack space or a login. It covers a new member's first test of its login.
	obstacleTimeout = 5 * time.Second
)

// Switchover hands the term over when the configuration names a target, or the primary is retiring or not sync_eligible.
// Writes go on meanwhile: the successor fences the primary just as in a failover.
type Switchover struct {
	requestedAt time.Time
	// target has been that of the configuration since targetedAt.
	target     ids.MemberID
	targetedAt time.Time
	// canceledAt holds when each member last ceased to be the target.
	canceledAt map[ids.MemberID]time.Time
}

// ObserveConfiguration takes each epoch of the term.
func (s *Switchover) ObserveConfiguration(now time.Time, configuration *topology.Configuration) {
	if s.target != 0 && s.target != configuration.SwitchoverTarget {
		if s.canceledAt == nil {
			s.canceledAt = map[ids.MemberID]time.Time{}
		}
		s.canceledAt[s.target] = now
	}
	if s.target != configuration.SwitchoverTarget {
		s.target, s.targetedAt = configuration.SwitchoverTarget, now
	}
	if configuration.SwitchoverTarget == 0 && !configuration.FindMember(configuration.Primary().Member).MustLeaveCommitSet() {
		s.requestedAt = time.Time{}
	} else if !s.IsPending() {
		s.requestedAt = now
	}
}

// WasCanceledLately reports whether a switchover to member has failed so recently that the primary should not request another.
func (s *Switchover) WasCanceledLately(now time.Time, member ids.MemberID) bool {
	return now.Sub(s.canceledAt[member]) < switchoverTimeout
}

// IsPending reports whether the primary should hand over.
func (s *Switchover) IsPending() bool { return !s.requestedAt.IsZero() }

// IsObstacleFinal reports whether a pending switchover has waited long enough for a target whose obstacle takes an operator.
func (s *Switchover) IsObstacleFinal(now time.Time) bool {
	return now.Sub(s.targetedAt) >= obstacleTimeout
}

// FindChange returns the change that completes or cancels the switchover, if one is due.
func (s *Switchover) FindChange(now time.Time, configuration *topology.Configuration, canLead func(topology.Process) bool) (topology.Change, bool) {
	waited, target := now.Sub(s.requestedAt), configuration.SwitchoverTarget
	isUrgent := target != 0 && configuration.AutomaticSwitchoverCount > 0 // Writes already wait for longer than a handshake.
	if !s.IsPending() || waited < switchoverNotice && !isUrgent {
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
