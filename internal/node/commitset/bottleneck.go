package commitset

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// findResource returns the cause of delay. A batch waits for up to two flushes.
func (m *Member) findResource(delay time.Duration) wire.Resource {
	if 3*m.FlushTime >= delay && m.FlushTime > m.LinkDelay {
		return wire.ResourceDisk
	}
	return wire.ResourceLink
}

// FindBottleneck returns the member that commits wait for longest, or nil on an idle log. If
// several are far slower than the rest, it names them all, since replacing one would gain nothing.
func (s *Selector) FindBottleneck(now time.Time) *wire.Bottleneck {
	if len(s.primary.samples) < sampleCount/2 || now.Sub(s.sealedAt) > 3*measurementLifetime {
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
	delays := []wire.Bottleneck{{Name: s.primary.Member.Name, Resource: wire.ResourceDisk, Delay: primaryDelay}}
	var local []wire.Bottleneck
	for _, m := range s.cluster.Standbys {
		median := m.getMedian()
		switch delay := (wire.Bottleneck{Name: m.Member.Name, Resource: m.findResource(median), Delay: median}); {
		case !m.IsAwaited || len(m.samples) == 0:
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
