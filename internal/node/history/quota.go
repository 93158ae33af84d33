package history

import "github.com/epochlog/epochlog/internal/protocol/ids"

// FindPolicyStart returns where the policy's window starts in the local log.
// It reflects a trim or a shorter window before any log is released.
func (k *Keeper) FindPolicyStart(r *Replica) ids.Position {
	return max(k.locatePolicyWindow(r), k.log.GetState().First.Position)
}

func (k *Keeper) locatePolicyWindow(r *Replica) ids.Position {
	return k.newLocator(r, r.Now, r.Saved.Position)(r.Configuration.Policy.History, r.Configuration.TrimOffset).Position
}

// FindPolicyStart is that of Keeper, with the part of the window that the primary has yet to copy.
func (p *Planner) FindPolicyStart(r *Replica) ids.Position {
	return max(p.keeper.locatePolicyWindow(r), min(p.keeper.log.GetState().First.Position, p.untrimmedStart))
}

// findUntrimmedStart returns the lowest position from which a standby is known to have untrimmed log.
// One with its own window does not count, since it has log that the policy's may never cover.
func (p *Planner) findUntrimmedStart(c *Cluster) ids.Position {
	start, trim := ids.UnboundedPoint.Position, c.Configuration.TrimOffset
	for _, s := range c.Standbys {
		if s.History != nil {
			continue
		}
		if s.Holding != nil && s.Holding.TrimOffset == trim && s.Holding.TrimPosition > 0 {
			start = min(start, s.Holding.TrimPosition)
		}
		for _, stored := range p.plan.Find(s.ID).Has {
			if stored.First.Offset >= trim {
				start = min(start, stored.First.Position)
			} else if stored.ContainsOffset(trim) && s.Holding == nil { // Only the ledger says what it has.
				start = min(start, stored.EstimatePosition(trim))
			}
		}
	}
	return start
}
