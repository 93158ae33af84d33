package retention

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// DescribeCopy returns the primary's view of a holder, as evidence for a change. A silent holder is
// assumed to have all that is owed of its own window and its pending log, since its account may be older than its log.
func (p *Plan) DescribeCopy(a *Assignment, epoch ids.Epoch) topology.Copy {
	described := topology.Copy{Member: a.Member, Epoch: epoch, Ranges: a.Has, Saved: a.Has.GetEnd(), IsSilent: a.Contact < Reachable}
	described.Saved.Position = max(described.Saved.Position, a.End)
	if a.Member == topology.ArchiveHolder {
		described.OwnStart.Position = a.KeepFrom
	} else {
		if described.PolicyStart = a.Windows[0]; len(a.Windows) > 1 {
			described.OwnStart = a.Windows[1]
		}
		if described.IsSilent {
			described.Ranges = described.Ranges.Union(a.Pending.Intersect(p.Owed))
		}
		if len(a.Windows) > 1 && described.IsSilent {
			described.Ranges = described.Ranges.Union(p.Owed.Subtract(p.Lost).SelectFrom(described.OwnStart))
		}
	}
	if a.Contact == Unknown {
		described.Ranges = everything
	}
	mayHaveAnyLog := a.Contact == Unknown && !a.IsNew // Held has only log that is known to exist, and no account shows that of a.
	if mayHaveAnyLog {
		described.Held = p.possibleConsumerHold
	}
	for index := range p.Assignments {
		if other := &p.Assignments[index]; other != a && a.Member == topology.ArchiveHolder {
			described.Held = described.Held.Union(other.Missing)
		} else if other != a {
			described.Held = described.Held.Union(other.Held).Union(other.Unconfirmed)
			if mayHaveAnyLog {
				described.Held = described.Held.Union(other.possibleClaim)
			}
		}
	}
	described.Held = described.Held.Union(p.ConsumerHeld).Intersect(described.Ranges)
	return described
}
