package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Maintenance plans retention, and starts repairs, copies and uploads. It runs at each maintenanceInterval while any of that is in
// progress. A log that only grows needs it when an input changes. A later run keeps log for longer, and so is always safe.
// See journal/estate-throughput.md.

const (
	// steadyMaintenanceInterval bounds the delay of what depends on time alone, other than a window by age.
	steadyMaintenanceInterval = time.Second
	// segmentStepCount is the number of runs for each segment of growth.
	segmentStepCount = 4
)

type maintenanceState struct {
	// review fires at each maintenanceInterval.
	review timer
	// inputs are those of the last run, at ranAt. hasMessage is true if a report or an order has arrived since.
	inputs     maintenanceInputs
	ranAt      time.Time
	hasMessage bool
	// expiresAt is when a window of the last run next passes some log, or zero.
	expiresAt time.Time
	// observedSaved has been the saved point since savedBy at the latest.
	observedSaved ids.Point
	savedBy       time.Time
}

type maintenanceInputs struct {
	configuration *topology.Configuration
	link          *Link
	// limits are from the last Ship.
	limits        wire.Limits
	archiveReport wire.ArchiveReport
	// first and tail start the oldest segment and the unfinished ones.
	first, tail ids.Position
	savedStep   int64
	// pausedAt is the saved position at which the log last stopped growing.
	pausedAt ids.Position
}

func (n *Node) describeMaintenanceInputs(now time.Time) maintenanceInputs {
	state := n.log.GetState()
	inputs := maintenanceInputs{
		configuration: n.GetConfiguration(), link: n.follower.link, limits: n.follower.limits, archiveReport: n.archive.GetReport(),
		first: state.First.Position, tail: n.log.FindSegmentStart(min(n.saved.Position, state.Stored.Position)).Position,
		savedStep: int64(n.saved.Position) * segmentStepCount / n.getPolicy().SegmentBytes, pausedAt: n.maintenance.inputs.pausedAt,
	}
	if n.primary != nil && n.primary.isAboutToQuiesce(now) {
		inputs.pausedAt = n.saved.Position
	}
	return inputs
}

// isAboutToQuiesce reports whether the last orders should be sent now. Later ones would wake the links.
func (p *primary) isAboutToQuiesce(now time.Time) bool {
	node := p.node
	return !node.hasActivity && now.Sub(node.activeAt) >= quiescenceDelay-maintenanceInterval &&
		!slices.ContainsFunc(p.standbys, func(s *standby) bool { return s.ack.Durable != node.saved })
}

// maintainIfDue runs at each maintenanceInterval.
func (n *Node) maintainIfDue(now time.Time) {
	m, inputs := &n.maintenance, n.describeMaintenanceInputs(now)
	if m.observedSaved != n.saved {
		m.observedSaved, m.savedBy = n.saved, now
	}
	isOverdue := now.Sub(m.ranAt)+maintenanceInterval > n.getMaintenanceTimeout() || !m.expiresAt.IsZero() && !now.Before(m.expiresAt)
	if inputs == m.inputs && !m.hasMessage && !isOverdue && n.isSteady(now) {
		return
	}
	m.inputs, m.ranAt, m.hasMessage = inputs, now, false
	if n.primary != nil {
		n.primary.sendArchiveOrders(now)
	}
	if n.halted {
		return
	}
	n.runArchiveJobs(now)
	n.maintainHistory(now)
	m.expiresAt = n.keeper.FindNextExpiry(new(n.describeReplica(now)))
	n.reviewLinkedNeeds(now)
	if n.primary != nil {
		n.primary.runMaintenance(now)
	}
}

// getMaintenanceTimeout returns the longest time between two runs on a node that ticks. An archive's worker waits for its turns.
func (n *Node) getMaintenanceTimeout() time.Duration {
	if archive := &n.getPolicy().Archive; archive.URL != "" {
		return min(max(archive.GetInterval()/10, dormantTickInterval), steadyMaintenanceInterval)
	}
	return steadyMaintenanceInterval
}

// isSteady reports whether the log only grows. A node that is about to stop its ticks first needs a current plan.
func (n *Node) isSteady(now time.Time) bool {
	storage := n.describeStorage()
	if storage.spaceLevel < maxSpaceLevel || n.hasHistoryWork(&storage) || n.mayStopTicks(now) {
		return false
	}
	p := n.primary
	if p == nil {
		return n.follower.link != nil && n.follower.offer.To == 0
	}
	return !n.isDraining && p.refusal == nil && !p.switchover.IsPending() && p.kindGuard.GetPendingKind() == topology.LogKindUnknown &&
		!p.hasMaintenanceChange && p.planner.IsStable() && !slices.ContainsFunc(p.standbys, func(s *standby) bool {
		return !p.isCaughtUp(s) || s.member.State != topology.StateActive || s.member.Retiring || s.ack.Impaired ||
			s.ack.IsDraining && s.isAwaited || n.getSpaceLevel(s.ack.FreeBytes) < maxSpaceLevel
	})
}

// hasHistoryWork reports whether the node has log to repair, copy, verify or remove.
func (n *Node) hasHistoryWork(storage *storageState) bool {
	return storage.damageEnd > 0 || storage.suspectedCount > 0 || len(n.log.ListUnstoredReleases()) > 0 || len(n.log.ListDetached()) > 0 ||
		!n.backfill.IsComplete || n.keeper.GetDirectory().Verification.Epoch != 0 || len(n.keeper.GetDirectory().Expiring) > 0
}
