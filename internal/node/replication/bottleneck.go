package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// A bottleneck is reported from minBottleneckSamples within maxBottleneckAge. Fewer could be chance.
const (
	minBottleneckSamples = 16
	maxBottleneckAge     = 30 * time.Second
)

// findBottleneck returns the member that recent commits waited for longest, or nil on an idle log.
func (p *primary) findBottleneck(now time.Time) *wire.Bottleneck {
	if p.samples.count < minBottleneckSamples || p.samples.getAge(now, p.samples.count-minBottleneckSamples) > maxBottleneckAge {
		return nil
	}
	localDelay := p.measureMedianDelay(now, &p.localMeter, sampleCount)
	found := &wire.Bottleneck{Name: p.node.self.Name, Resource: wire.ResourceDisk, Delay: localDelay}
	for _, entry := range p.waitSet {
		s := entry.standby
		delay := p.measureMedianDelay(now, &s.meter, sampleCount)
		if delay <= found.Delay {
			found.NextDelay = max(found.NextDelay, delay)
			continue
		}
		*found = wire.Bottleneck{Name: s.member.Name, Resource: wire.ResourceLink, Delay: delay, NextDelay: found.Delay}
		if 3*s.ack.FlushTime >= delay { // A batch waits for up to two flushes.
			found.Resource = wire.ResourceDisk
		}
	}
	if found.Resource == wire.ResourceLink && p.isEveryLocalLinkSlow(now, max(found.Delay*2/3, localDelay+minGain)) {
		found.Name, found.NextDelay = p.node.self.Name, localDelay
	}
	return found
}

// isEveryLocalLinkSlow reports whether several standbys of the wait set are in the primary's
// site, and all take at least delay. What they have in common is the primary's own link.
func (p *primary) isEveryLocalLinkSlow(now time.Time, delay time.Duration) bool {
	count := 0
	for _, entry := range p.waitSet {
		if s := entry.standby; s.member.Site == p.node.member.Site {
			if p.measureMedianDelay(now, &s.meter, sampleCount) < delay {
				return false
			}
			count++
		}
	}
	return count > 1
}
