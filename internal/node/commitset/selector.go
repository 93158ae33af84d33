// Package commitset decides which standbys a primary should wait for, and names what sets the
// commit latency. It does no I/O and reads no clock. Safety never depends on its result, since
// every swap passes through the primary's wait set.
//
// It has three parts; see journal/commit-set-estimate.md.
//
//   - The estimate (estimate.go): what commits would cost with the fastest set, and by how much each member exceeds that.
//   - Hysteresis (trial.go): a swap for speed needs a candidate that has been measured to be clearly faster.
//   - One backoff (member.go): the probation of a standby that was replaced.
package commitset

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/backoff"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// minGain is the smallest difference in commit latency that is worth a swap, unless 2% of sync_timeout is more.
	minGain = 10 * time.Millisecond
	// minStall is the shortest single stall that is worth one, and the spacing of a member's sampleCount recent delays.
	minStall    = 25 * time.Millisecond
	sampleCount = 16
	// maxStall is the longest stall that can be jitter. TCP's retransmission timeout is longer, so a lossy link exceeds it.
	maxStall = 200 * time.Millisecond
	// A member is slow once its excess is maxStall beyond excessRatio times that of the others.
	excessRatio = 3
	// measurementLifetime is the time constant with which an excess decays under load, and the idle time that outdates all delays.
	measurementLifetime = 8 * time.Second
	// swapCooldown is how long a needless swap, or a standby's failure, is remembered.
	swapCooldown = 30 * time.Minute
)

// probationBackoff is how long a standby must be healthy before it returns to the commit set.
var probationBackoff = backoff.Policy{Min: 2 * time.Second, Max: 64 * time.Second}

// Cluster is the primary's view at one time.
type Cluster struct {
	Configuration *topology.Configuration
	// Standbys has every member but the primary, each with its current Status.
	Standbys []*Member
	// FlushTime is the primary's own.
	FlushTime time.Duration
	// IsWritable is false while appends are refused.
	IsWritable bool
	// HasWitnessContact is true if a proposal would be committed soon. Until it is, writes wait
	// for old and new members alike, so no optional swap starts without that.
	HasWitnessContact bool
	// TermAge is the time since the term began. IsRestart is true if it did not follow a running commit set.
	TermAge   time.Duration
	IsRestart bool
}

// Selector holds the measurements of one term. Its zero value is ready for use.
type Selector struct {
	cluster Cluster
	primary Member
	// isBlocked is true while a member of the commit set, or the lack of one, stops writes.
	isBlocked bool
	// end is that of the latest batch.
	end      ids.Position
	sealedAt time.Time
	// bestDelay is the estimated commit latency of the fastest set.
	bestDelay, minGain time.Duration
}

// Select returns the standbys of the best commit set in the order of succession, and why they differ from the
// current ones. Those stay if too few are fit. Speed counts only through a trial, which sets the fitness of its winner and its loser.
func (s *Selector) Select(now time.Time, cluster Cluster) (standbys []topology.Process, reason string) {
	s.observeCluster(now, cluster)
	incumbents := s.listStandbys(func(m *Member) bool { return m.isIncumbent })
	s.estimateBestDelay(incumbents)
	s.reviewSwaps(now, incumbents)
	s.runTrial(now, incumbents)
	s.returnToSite(now, incumbents)
	selected := s.listStandbys(func(m *Member) bool { return m.fitness < lagging || m.fitness < unfit && s.isBlocked })
	slices.SortStableFunc(selected, compareFitness)
	standbyCount := cluster.Configuration.Policy.SyncStandbys
	if len(selected) > 0 {
		standbyCount = cluster.Configuration.CountSyncStandbys(selected[0].Member.ID)
	}
	selected, isComplete := s.completeSet(nil, selected, standbyCount)
	if !isComplete {
		selected = nil
	}
	var causes []string
	for _, m := range cluster.Standbys {
		isSelected := slices.Contains(selected, m)
		m.setTimed(now, s.end, isSelected || m.isIncumbent && m.fitness != unfit || m.IsWarm(now))
		if m.isInCommitSet && (!isSelected || !m.isIncumbent) {
			causes = slices.Insert(causes, 0, m.Member.Name+" "+cmp.Or(m.fault, "is no longer needed"))
		} else if isSelected && !m.isIncumbent {
			causes = append(causes, m.Member.Name+" enters")
		}
	}
	if !isComplete {
		return cluster.Configuration.CommitSet[1:], ""
	}
	return s.orderSuccession(selected), strings.Join(causes, "; ")
}

// IsStable reports whether time alone, or a contact with the witnesses, cannot change the result of the last Select.
func (s *Selector) IsStable(now time.Time) bool {
	hasRemoteIncumbent := slices.ContainsFunc(s.cluster.Standbys, s.isNeedlesslyRemote)
	return !slices.ContainsFunc(s.cluster.Standbys, func(m *Member) bool {
		mayReturnToSite := hasRemoteIncumbent && m.isLocal && !m.isIncumbent && m.Member.CanEnterCommitSet()
		return mayReturnToSite || m.probation > 0 || !m.droppedUntil.IsZero() || m.isUnderReview(now)
	})
}

func (s *Selector) observeCluster(now time.Time, cluster Cluster) {
	configuration := cluster.Configuration
	s.cluster, s.isBlocked = cluster, len(configuration.CommitSet) <= configuration.Policy.SyncStandbys || configuration.LacksSyncSites()
	s.primary.Status, s.primary.isTimed = Status{Member: configuration.FindMember(configuration.Primary().Member), FlushTime: cluster.FlushTime}, true
	for _, m := range cluster.Standbys {
		s.RecordFlush(now, m, m.Durable) // It may have attached since its last acknowledgement.
		m.isLocal, m.isIncumbent = m.Member.Site == s.primary.Member.Site, slices.Contains(configuration.CommitSet, m.Process)
		m.setInCommitSet(now, configuration.IsInCommitSet(m.Member.ID))
		s.isBlocked = s.isBlocked || m.isInCommitSet && (!m.isIncumbent || !m.IsServing)
	}
	isAnyDraining := slices.ContainsFunc(cluster.Standbys, func(m *Member) bool { return m.isIncumbent && m.IsDraining })
	for _, m := range cluster.Standbys {
		m.updateFitness(now, s.assessStandby(m), isAnyDraining || configuration.IsCandidateNeeded(m.Member.ID))
	}
}

// completeSet returns the earliest count of candidates that meet sync_sites together with the primary and kept.
// Every choice of standbys passes through it, so no measurement can lower the count of sites.
func (s *Selector) completeSet(kept, candidates []*Member, count int) (added []*Member, isComplete bool) {
	siteCount := s.cluster.Configuration.Policy.GetSyncSites()
	if siteCount == 1 { // This runs at each tick of each log, so the default allocates nothing.
		return candidates[:min(count, len(candidates))], len(candidates) >= count
	}
	covered := topology.SiteSet{s.primary.Member.Site}
	for _, m := range kept {
		covered = covered.With(m.Member.Site)
	}
	return topology.SelectAcrossSites(candidates, func(m *Member) string { return m.Member.Site }, count, covered, siteCount)
}

// isNeedlesslyRemote reports whether m is an incumbent in another site than the primary, without which the others meet sync_sites.
func (s *Selector) isNeedlesslyRemote(m *Member) bool {
	if !m.isIncumbent || m.isLocal {
		return false
	}
	sites := append(make(topology.SiteSet, 0, 4), s.primary.Member.Site)
	for _, other := range s.cluster.Standbys {
		if other.isIncumbent && other != m {
			sites = sites.With(other.Member.Site)
		}
	}
	return len(sites) >= s.cluster.Configuration.Policy.GetSyncSites()
}

// listStandbys returns the standbys that match, in the order in which they could serve commits.
func (s *Selector) listStandbys(matches func(*Member) bool) []*Member {
	found := slices.DeleteFunc(slices.Clone(s.cluster.Standbys), func(m *Member) bool { return !matches(m) })
	slices.SortStableFunc(found, func(left, right *Member) int {
		return cmp.Or(sortTrueFirst(!left.isDoubtful(), !right.isDoubtful()),
			cmp.Compare(left.BacklogBytes, right.BacklogBytes), cmp.Compare(left.estimateEntryCost(), right.estimateEntryCost()))
	})
	return found
}

// compareFitness breaks ties so that members keep their roles after a restart, and no candidate is dropped for an equal.
func compareFitness(left, right *Member) int {
	return cmp.Or(cmp.Compare(left.fitness, right.fitness), left.droppedUntil.Compare(right.droppedUntil),
		sortTrueFirst(left.isIncumbent, right.isIncumbent), sortTrueFirst(left.isLocal && left.fitness < lagging, right.isLocal && right.fitness < lagging),
		sortTrueFirst(left.isInCommitSet, right.isInCommitSet), sortTrueFirst(left.IsAwaited, right.IsAwaited))
}

func sortTrueFirst(left, right bool) int {
	switch {
	case left == right:
		return 0
	case left:
		return -1
	default:
		return 1
	}
}

// orderSuccession puts the primary's site first. Members otherwise keep their order, because every client holds a spare connection to the first.
func (s *Selector) orderSuccession(selected []*Member) (processes []topology.Process) {
	getRank := func(m *Member) uint { // The -1 of a candidate sorts last.
		return uint(slices.IndexFunc(s.cluster.Configuration.CommitSet, func(process topology.Process) bool { return process.Member == m.Member.ID }))
	}
	slices.SortStableFunc(selected, func(left, right *Member) int {
		return cmp.Or(sortTrueFirst(left.isLocal, right.isLocal), cmp.Compare(getRank(left), getRank(right)))
	})
	for _, m := range selected {
		processes = append(processes, m.Process)
	}
	return processes
}
