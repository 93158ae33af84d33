package replication

import (
	"cmp"
	"time"

	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// GetReadView returns what the node may serve now.
func (n *Node) GetReadView(now time.Time) readview.View {
	view := readview.View{
		Configuration: n.GetConfiguration(),
		IsMember:      n.member != nil,
		Saved:         n.saved,
		IsPrimary:     n.primary != nil,
		TakenAt:       now,
		Name:          n.self.Name,
		Generation:    n.generation,
		LinkedTerm:    n.getLinkedTerm(),
	}
	view.Catalog = n.keeper.GetCatalog(new(n.describeReplica(now)))
	view.FirstOffset = view.GetReadableFirst()
	view.HasLog = n.saved.Position > 0 || n.log.GetState().End.Position > 0 || len(n.log.ListDetached()) > 0
	if n.primary != nil {
		view.Lag.Staleness = readview.MeasureStaleness(n.primary.getFreshTime(), now)
		view.Blockage = readview.Blockage{IsBlocked: n.primary.refusal != nil, Since: cmp.Or(n.primary.blockedSince, now)}
	} else {
		view.Lag = readview.MeasureLag(n.saved, n.follower.primarySaved, n.follower.freshness.GetStaleness(now))
		view.Blockage = n.follower.blockage
	}
	view.SetQuiescence(n.period)
	switch {
	case n.halted:
		view.Refusal = n.stopRefusal
	case n.isRemoved():
		view.Refusal = wire.NewError(wire.CodeRemoved, "%s", n.explainNonMembership())
	case n.member == nil:
		view.Refusal = wire.NewError(wire.CodeUnavailable, "%s is waiting for the witnesses to confirm its membership", n.self.Name)
	case !n.caughtUp || n.isReplacingDisk():
		view.Refusal = wire.NewError(wire.CodeUnavailable, "%s has not caught up with the saved offset yet", n.self.Name)
	}
	return view
}

// getFreshTime returns the latest time at which the node's saved point is known
// to have been the cluster's, or the zero time.
func (p *primary) getFreshTime() time.Time {
	if !p.isSavedKnown() {
		return p.node.follower.freshness.GetFreshTime()
	}
	return p.barriers.GetConfirmedTime()
}
