package history

import "github.com/epochlog/epochlog/internal/protocol/ids"

// holdUntilListed lets no member release more log while the archive's listing is stale, since an object may
// have been deleted since. The uploader of an idle log lists only in its turn, unless Plan.AwaitsListing is set.
func (p *Planner) holdUntilListed(c *Cluster, isStale bool) {
	if p.listedLimits == nil {
		p.listedLimits = map[ids.MemberID]ids.Position{}
	} else if !isStale {
		clear(p.listedLimits)
	}
	for _, member := range c.Configuration.Members {
		node := p.plan.Find(member.ID)
		start := node.Windows.GetStart().Position
		if s := c.findStandby(member.ID); s != nil && s.Holding != nil { // The plan cannot locate a trim that precedes the primary's log.
			start = max(start, s.Holding.TrimPosition)
		}
		limit := min(node.KeepFrom, start)
		if !isStale {
			p.listedLimits[member.ID] = limit
			continue
		}
		listedLimit := max(p.listedLimits[member.ID], node.Has.GetFirst().Position)
		// The nodes release whole segments, and the primary knows only the bounds of its own.
		if min(limit, p.keeper.log.FindSegmentStart(limit).Position) > listedLimit {
			p.plan.AwaitsListing = true
		}
		node.KeepFrom = min(node.KeepFrom, listedLimit)
	}
}
