package history

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxHoleSegments bounds the log that the uploader copies at a time for a hole in the archive.
const maxHoleSegments = 4

// Order is one member's part of a plan. It is zero for a standby that is not attached.
type Order struct {
	Limits    wire.Limits
	Directory *wire.Directory
	// LacksSharedLog is true while it has yet to copy log that every member keeps.
	LacksSharedLog bool
	// MissingBytes is the log that it has yet to fetch.
	MissingBytes int64
}

func (p *Planner) makeOrders(c *Cluster, own *wire.Holding) []Order {
	sources, orders := p.listSources(c, own), make([]Order, len(c.Standbys))
	order := p.makeOrder(c, c.Member, sources)
	p.keeper.limits, p.keeper.directory = order.Limits, order.Directory
	for index, s := range c.Standbys {
		if s.IsAttached {
			orders[index] = p.makeOrder(c, s.Member, sources)
		}
	}
	return orders
}

func (p *Planner) listSources(c *Cluster, own *wire.Holding) []wire.Source {
	sources := []wire.Source{{Member: c.Member.ID, Holding: *own, IsCaughtUp: true}}
	for _, s := range c.Standbys {
		if s.IsAttached {
			source := wire.Source{Member: s.ID, Holding: *s.Holding, IsCaughtUp: c.IsSavedKnown && !s.Ack.Impaired && s.Ack.FreeBytes > 0 && s.IsShippable && s.IsCaughtUp}
			if source.Tail = s.GetTail(); s.Ack.Received.Position == 0 {
				source.Tail = s.Start
			}
			sources = append(sources, source)
		}
	}
	if archive := p.plan.Find(topology.ArchiveHolder); archive != nil && archive.Contact >= retention.Reachable {
		sources = append(sources, wire.Source{Member: topology.ArchiveHolder, Holding: wire.Holding{Ranges: archive.Has, Tail: ids.UnboundedPoint}})
	}
	return sources
}

// makeOrder lists only the sources that concern recipient, so a directory does not grow with the number of members.
func (p *Planner) makeOrder(c *Cluster, recipient *topology.Member, sources []wire.Source) Order {
	assignment := p.plan.Find(recipient.ID)
	limits := wire.Limits{Epoch: c.getEpoch(), KeepFrom: assignment.KeepFrom}
	limits.PolicyFrom = p.keeper.measureWindow(c.Configuration, c.Now, c.Saved.Position, c.Configuration.Policy.History)
	if recipient.History != nil {
		limits.OwnFrom = p.keeper.measureWindow(c.Configuration, c.Now, c.Saved.Position, *recipient.History)
	}
	directory := &wire.Directory{Epoch: limits.Epoch, SharedFrom: ids.UnboundedPoint.Position, Unavailable: p.plan.Unavailable, Verification: p.verification}
	if directory.HeldOffset = p.findHeldOffset(c); recipient.History != nil {
		directory.Verification = p.claimantVerification
	}
	directory.Expiring = p.expiring[recipient.ID]
	if reader := p.readers[recipient.ID]; reader != nil {
		directory.Verification.Ranges = directory.Verification.Ranges.Union(reader.ranges)
	}
	if len(p.unverifiedArchive) > 0 && recipient.ID == p.findArchiveReader(c) {
		directory.UnverifiedArchive = p.unverifiedArchive
	}
	directory.Absent = ids.NewRangeSet(ids.Range{End: c.Saved}).Subtract(p.plan.Available).Subtract(p.plan.Unavailable)
	// Shipping brings the log after End, whose offset is unknown. With 0, the log before an empty one would seem to hold no record.
	lacked := p.plan.Available.Subtract(assignment.Has).Subtract(ids.NewSuffix(ids.Point{Position: assignment.End, Offset: ids.UnboundedOffset}))
	shared := ids.Point{Position: p.plan.SharedFrom}
	if len(lacked.SelectFrom(shared)) > 0 {
		directory.SharedFrom = shared.Position
	}
	toFetch, toForward := append(slices.Clip(assignment.Windows), shared).Select(lacked), p.plan.Windows.Select(lacked)
	missingBytes := toFetch.CountBytes()
	if directory.ArchiveHole = p.selectArchiveHole(c, assignment); len(directory.ArchiveHole) > 0 {
		toFetch, limits.KeepFrom = toFetch.Union(directory.ArchiveHole), min(limits.KeepFrom, directory.ArchiveHole.GetFirst().Position)
	}
	if state := p.members[recipient.ID]; state != nil && len(toFetch) > 0 {
		state.offers = append(state.offers, offer{toFetch, c.Now})
	}
	for _, source := range sources {
		member := c.Configuration.FindMember(source.Member)
		source.Damaged = source.Damaged.Subtract(p.plan.Available)
		isUseful := len(toFetch) > 0 || member != nil && (member.History != nil || len(source.Damaged) > 0 || len(source.Ranges.Intersect(toForward)) > 0)
		if isUseful && source.Member != recipient.ID {
			source.Pending, source.Unusable, source.Unverified, source.VerifiedExpiring = nil, nil, nil, nil
			if len(toFetch) == 0 || member == nil || member.Site != recipient.Site {
				source.Backfill, source.IsImporting = ids.Range{}, false
			}
			directory.Sources = append(directory.Sources, source)
		}
	}
	return Order{limits, directory, len(retention.Claim{assignment.Windows[0], shared}.Select(lacked)) > 0, missingBytes}
}

// selectArchiveHole returns the next log that node is to copy only in order to upload it. The holder of that log
// could otherwise release nothing after it. The node first releases the previous part, so that no large hole fills its disk.
func (p *Planner) selectArchiveHole(c *Cluster, node *retention.Assignment) ids.RangeSet {
	archive := p.plan.Find(topology.ArchiveHolder)
	if archive == nil || archive.Contact < retention.Reachable || archive.Uploader != node.Member || !slices.Contains(archive.Writers, node.Member) ||
		len(node.Has) > 1 && node.Has[0].End.Position <= node.Windows.GetStart().Position {
		return nil
	}
	holes := archive.Held.Intersect(p.plan.Available).Subtract(ids.NewSuffix(ids.Point{Position: min(archive.End, node.End), Offset: ids.UnboundedOffset}))
	for _, id := range archive.Writers {
		if writer := p.plan.Find(id); writer != nil {
			holes = holes.Subtract(writer.Has)
		}
	}
	end := holes.GetEnd().Position
	return holes.SelectFrom(ids.Point{Position: end - min(end, maxHoleSegments*ids.Position(c.Configuration.Policy.SegmentBytes))})
}
