package replication

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// The network can deliver a request long after its sender has repeated it and gone on. So a creation, a reset or a deletion
// names a revision from after its call began, and applies only if no other has changed that name since. See journal/late-requests.md.

// maxRememberedDeletions bounds consumerDeletions. Beyond it a creation may need one more attempt.
const maxRememberedDeletions = 1024

// consumerDeletions has the positions of this term's deletions.
type consumerDeletions struct {
	positions map[string]ids.Position
	// forgotten is the last position that was removed from positions.
	forgotten, latest ids.Position
}

func (d *consumerDeletions) add(name string, position ids.Position) {
	if len(d.positions)%maxRememberedDeletions == 0 {
		d.positions, d.forgotten = map[string]ids.Position{}, d.latest
	}
	d.positions[name], d.latest = position, position
}

// checkRevision returns false for a deletion that a later consumer has superseded, and refuses any other change whose revision is outdated.
// current is nil if no consumer has the name.
func (p *primary) checkRevision(request *ConsumerRequest, current *record.Consumer) (isApplicable bool, refusal *wire.Error) {
	revision := request.Revision
	if revision == nil {
		return true, nil
	}
	changedAt := max(p.markerEnd-1, p.deletions.forgotten, p.deletions.positions[request.Name])
	if current != nil {
		changedAt = ids.Position(current.ID)
	}
	isValid := revision.Term > 0 && revision.Position <= p.node.saved.Position && p.node.GetConfiguration().KeepsSavedLogOf(revision.Term)
	if isValid && (changedAt < revision.Position || request.Operation == ConsumerDelete) {
		return changedAt < revision.Position, nil
	}
	return false, wire.NewError(wire.CodeConflict, "consumer %s may have changed since revision %s; repeat the request with the revision of this reply", request.Name, revision)
}
