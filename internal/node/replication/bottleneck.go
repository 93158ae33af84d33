package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxBottleneckAge is how long after the last write its bottleneck is still reported.
const maxBottleneckAge = 10 * time.Second

// findBottleneck returns the member that recent commits waited for longest, or nil on an idle log.
func (p *primary) findBottleneck(now time.Time) *wire.Bottleneck {
	if p.samples.count == 0 || p.samples.getAge(now, p.samples.count-1) > maxBottleneckAge {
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
	return found
}
