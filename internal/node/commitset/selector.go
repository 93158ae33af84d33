// Package commitset decides which standbys a primary should wait for, and names what sets the
// commit latency. It does no I/O and reads no clock. Safety never depends on its result, since
// every swap passes through the primary's wait set. See journal/commit-set-estimate.md.
package commitset

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Cluster is the primary's view at one time.
type Cluster struct {
	Policy   *topology.Policy
	Standbys []*Member
	// IsBlocked is true while writes are refused for a member of the commit set.
	IsBlocked bool
	// HasWitnessContact is true if a proposal would be committed soon. Until it is, writes wait
	// for old and new members alike, so no optional swap starts without that.
	HasWitnessContact bool
}

// Selector holds the measurements of one term. Its zero value is ready for use.
type Selector struct {
	// Primary needs only a Name and a FlushTime.
	Primary Member
	cluster Cluster
	// end is that of the latest batch.
	end      ids.Position
	sealedAt time.Time
	// bestDelay is the estimated commit latency of the fastest set. No swap is made for less than minGain.
	bestDelay, minGain time.Duration
}

// Select returns the fittest standbys, and why they differ from the commit set. It returns nil if
// too few are fit. Speed counts only through a trial, which changes the fitness of its winner and its loser.
func (s *Selector) Select(now time.Time, cluster Cluster) (selected []*Member, reason string) {
	s.cluster, s.Primary.isTimed = cluster, true
	incumbents := s.listStandbys(func(m *Member) bool { return m.IsIncumbent })
	s.estimateBestDelay(incumbents)
	s.runTrial(now, incumbents)
	s.returnToSite(now, incumbents)
	fit := s.listStandbys(func(m *Member) bool { return m.Fitness < Lagging || m.Fitness < Unfit && cluster.IsBlocked })
	if slices.SortStableFunc(fit, compareClaims); len(fit) >= cluster.Policy.SyncStandbys {
		selected = append([]*Member{}, fit[:cluster.Policy.SyncStandbys]...)
	}
	var causes []string
	for _, m := range cluster.Standbys {
		isSelected := slices.Contains(selected, m)
		m.setTimed(now, s.end, isSelected || m.IsIncumbent && m.Fitness != Unfit || m.IsWarm(now))
		if m.IsInCommitSet && (!isSelected || !m.IsIncumbent) {
			causes = slices.Insert(causes, 0, m.Name+" "+cmp.Or(m.Fault, "is no longer needed"))
		} else if isSelected && !m.IsIncumbent {
			causes = append(causes, m.Name+" enters")
		}
	}
	return selected, strings.Join(causes, "; ")
}

// listStandbys returns the standbys that match, fastest first.
func (s *Selector) listStandbys(matches func(*Member) bool) []*Member {
	found := slices.DeleteFunc(slices.Clone(s.cluster.Standbys), func(m *Member) bool { return !matches(m) })
	slices.SortStableFunc(found, func(left, right *Member) int { return cmp.Compare(left.estimateEntryCost(), right.estimateEntryCost()) })
	return found
}

func compareClaims(left, right *Member) int {
	return cmp.Or(cmp.Compare(left.Fitness, right.Fitness), left.droppedUntil.Compare(right.droppedUntil), cmp.Compare(right.scoreClaim(), left.scoreClaim()))
}

// scoreClaim breaks ties. After a restart the members keep their roles, and a candidate is not dropped for an equal.
func (m *Member) scoreClaim() (score int) {
	for _, hasClaim := range []bool{m.IsIncumbent, m.IsLocal && m.Fitness < Lagging, m.IsInCommitSet, m.IsAwaited} {
		if score *= 2; hasClaim {
			score++
		}
	}
	return score
}

// returnToSite prefers a local standby to a remote incumbent, if it is as fast.
func (s *Selector) returnToSite(now time.Time, incumbents []*Member) {
	remote := slices.DeleteFunc(slices.Clone(incumbents), func(m *Member) bool { return m.IsLocal || m.Fitness != Ready })
	if len(remote) == 0 {
		return
	}
	slowest := remote[len(remote)-1]
	commitDelay := max(s.Primary.estimateDelay(), slowest.estimateDelay(), slowest.getMedian())
	for _, m := range s.listStandbys(func(m *Member) bool { return m.IsLocal && !m.IsIncumbent && m.Fitness == Ready }) {
		delay := m.estimateDelay()
		if now.Sub(s.sealedAt) > idleTimeout {
			delay = m.LinkDelay // No newer flush could show that its disk has recovered.
		}
		if now.Sub(m.healthySince) >= minProbation && (m.IsAwaited || s.cluster.HasWitnessContact && delay <= commitDelay+minGain/2) {
			m.Fitness, slowest.Fault = Preferred, "is in another site than the primary"
			return
		}
	}
}
