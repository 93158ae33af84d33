package replication

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// checkCondition returns why the log does not end as a new append requires, or nil. See journal/conditional-append-cursors.md.
func (p *primary) checkCondition(request *Request) *wire.Error {
	expected, configuration := request.ExpectedOffset, p.node.GetConfiguration()
	switch nextOffset := p.sequencer.getNextOffset(); {
	case expected == wire.AnyOffset:
		return nil
	case expected != nextOffset:
		return wire.NewError(wire.CodeConflict, "expected offset %d, but the next offset is %d", expected, nextOffset)
	case expected == 0:
		return nil
	case request.PreviousCluster != 0 && !sharesLog(configuration, request.PreviousCluster, expected):
		return wire.NewError(wire.CodeDiverged, "the cursor of offset %d is from another cluster, and cluster %s did not inherit that record",
			expected-1, configuration.Cluster)
	case request.PreviousTerm != 0 && request.PreviousTerm != p.findTerm(expected-1):
		return wire.NewError(wire.CodeDiverged, "the record at offset %d is no longer the one of term %d: "+
			"a failover with data loss replaced it; rebuild the writer's state from the log", expected-1, request.PreviousTerm)
	case request.PreviousTerm != 0, !configuration.MayHaveReused(expected - 1), p.sequencer.producers.HasAppendedLast(request.Producer):
		return nil
	case request.LogKind == topology.LogKindPostgres: // Such a writer stores no offset, and reads the end of the log before it appends.
		return nil
	}
	p.refusedOffsetCount++
	return wire.NewError(wire.CodeDiverged, "an override or a restore may have reused the offsets from %d on, so expected offset %d "+
		"does not say which records this writer has seen; give a cursor as the condition, "+
		"or rebuild the state of every such writer from the log and run 'epochlog trust-offsets'", *configuration.ReusedOffset, expected)
}

func sharesLog(configuration *topology.Configuration, clusterHash uint64, end ids.Offset) bool {
	ancestors := slices.Concat(configuration.Archive.FormerAncestors, configuration.Archive.Ancestors)
	return clusterHash == wire.HashCluster(configuration.Cluster) ||
		slices.ContainsFunc(ancestors, func(ancestor topology.Ancestor) bool {
			return clusterHash == wire.HashCluster(ancestor.Cluster) && configuration.SharesLog(ancestor.Cluster, end)
		})
}

// findTerm returns the term of the record at offset, which may be in the open batch.
func (p *primary) findTerm(offset ids.Offset) ids.Term {
	if offset >= p.startOffset {
		return p.term
	}
	return p.node.log.GetState().Terms.FindTerm(offset)
}
