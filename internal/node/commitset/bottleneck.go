package commitset

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// minNamedSampleCount is how many samples every awaited standby needs before any member is named.
const minNamedSampleCount = 3

// findResource returns what the latest measurements show to be the cause of delay. A batch waits for up to two flushes.
func (m *Member) findResource(delay time.Duration) wire.Resource {
	switch {
	case 3*max(m.FlushTime, m.LinkDelay) < delay:
		return wire.ResourceUnknown
	case m.FlushTime > m.LinkDelay:
		return wire.ResourceDisk
	default:
		return wire.ResourceLink
	}
}

// findUsualResource returns the cause of most samples. The latest flush says little about their median.
func (m *meter) findUsualResource() wire.Resource {
	counts := map[wire.Resource]int{}
	for _, recent := range m.samples {
		counts[recent.resource]++
		if 2*counts[recent.resource] > len(m.samples) {
			return recent.resource
		}
	}
	return wire.ResourceUnknown
}

// FindBottleneck returns the member that commits wait for longest, or nil on an idle log or while one is not measured yet.
// If several are far slower than the rest, it names them all, since replacing one would gain nothing.
func (s *Selector) FindBottleneck(now time.Time) *wire.Bottleneck {
	hasUnmeasured := slices.ContainsFunc(s.cluster.Standbys, func(m *Member) bool {
		return m.IsAwaited && len(m.samples) < minNamedSampleCount
	})
	if hasUnmeasured || len(s.primary.samples) < sampleCount/2 || now.Sub(s.sealedAt) > 3*measurementLifetime {
		return nil
	}
	delays := s.listDelays()
	// If every member's disk is slow, the best candidate shows what a healthy one needs.
	isAllDisks := !slices.ContainsFunc(delays, func(b wire.Bottleneck) bool { return b.Resource != wire.ResourceDisk })
	candidates := s.listStandbys(func(m *Member) bool { return !m.isIncumbent && m.fitness <= reserve })
	if isAllDisks && len(candidates) > 0 && len(delays) > 1 {
		delays = append(delays, wire.Bottleneck{Delay: candidates[0].estimateDelay()})
	}
	for index := len(delays) - 1; index > 0; index-- {
		if gap := (wire.Bottleneck{Delay: delays[index-1].Delay, NextDelay: delays[index].Delay}); gap.IsOutlier() {
			for outlier := range index {
				delays[outlier].NextDelay = gap.NextDelay
			}
			delays[0].Others = delays[1:index]
			return &delays[0]
		}
	}
	if len(delays) > 1 {
		delays[0].NextDelay = delays[1].Delay
	}
	return &delays[0]
}

// listDelays returns the median delays of the primary and the wait set, longest first.
func (s *Selector) listDelays() []wire.Bottleneck {
	primaryDelay := s.primary.getMedian()
	delays := []wire.Bottleneck{{Name: s.primary.Member.Name, Resource: s.primary.findUsualResource(), Delay: primaryDelay}}
	var local []wire.Bottleneck
	for _, m := range s.cluster.Standbys {
		switch delay := (wire.Bottleneck{Name: m.Member.Name, Resource: m.findUsualResource(), Delay: m.getMedian()}); {
		case !m.IsAwaited:
		case m.isLocal:
			local = append(local, delay)
		default:
			delays = append(delays, delay)
		}
	}
	// If several local links are all slow, what they have in common is the primary's own.
	compareDelays := func(left, right wire.Bottleneck) int { return cmp.Compare(right.Delay, left.Delay) }
	slices.SortStableFunc(local, compareDelays)
	if len(local) > 1 && !slices.ContainsFunc(local, func(b wire.Bottleneck) bool {
		return b.Resource != wire.ResourceLink || b.Delay < max(local[0].Delay*2/3, primaryDelay+minGain)
	}) {
		local[0].Name, local = s.primary.Member.Name, local[:1]
	}
	delays = append(delays, local...)
	slices.SortStableFunc(delays, compareDelays)
	return delays
}
