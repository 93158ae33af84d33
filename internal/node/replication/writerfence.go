package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// A writer fence is an epoch of the log, and the primary refuses other tokens from the moment it adopts that. The token is
// handed out only after ConfirmFence, so every primary that can confirm its term knows every token that a writer has.

// checkWriterToken returns why a new append is fenced, or nil. The refusal holds only once the term is confirmed.
func (p *primary) checkWriterToken(request *Request) *wire.Error {
	if fence := &p.node.GetConfiguration().WriterFence; !fence.Admits(request.WriterToken) {
		return wire.NewError(wire.CodeWriterFenced, "%s", fence.ExplainRefusal(request.WriterToken))
	}
	return nil
}

func (n *Node) getStoredFenceEpoch() ids.Epoch {
	if stored := n.disk.storedIdentity.Configuration; stored != nil {
		return stored.WriterFence.FirstEpoch
	}
	return 0
}

// checkFenceIsDurable refuses while a recovery of the witnesses or a restore could find the log without a fence.
// Either invalidates the token, so a takeover of a fenced log does not wait.
func (p *primary) checkFenceIsDurable() *wire.Error {
	node, fence := p.node, &p.node.GetConfiguration().WriterFence
	const unstored = "%s has yet to store the log's first writer fence, of epoch %d"
	if node.getStoredFenceEpoch() < fence.FirstEpoch {
		return wire.NewError(wire.CodeUnavailable, unstored, node.self.Name, fence.FirstEpoch)
	}
	for _, entry := range p.waitSet {
		if s := entry.standby; fence.FirstEpoch > 0 && (s.holding == nil || s.holding.FenceEpoch < fence.FirstEpoch) {
			return wire.NewError(wire.CodeUnavailable, unstored, s.member.Name, fence.FirstEpoch)
		}
	}
	if fence.AwaitsArchive {
		return wire.NewError(wire.CodeUnavailable, unstored, "the archive", fence.FirstEpoch)
	}
	return nil
}

// ConfirmFence calls done once, within this event or a later one, with a refusal or with the cursor of a saved record
// that no append follows which the fence of epoch excludes. That is the zero Cursor for an empty log.
func (n *Node) ConfirmFence(now time.Time, epoch ids.Epoch, done func(last wire.Cursor, refusal *wire.Error)) {
	p := n.primary
	if p == nil {
		done(wire.Cursor{}, n.newNotPrimaryError())
		return
	}
	configuration := n.GetConfiguration()
	if configuration.Epoch < epoch {
		done(wire.Cursor{}, wire.NewError(wire.CodeUnavailable, "%s has yet to learn of epoch %d", n.self.Name, epoch))
		return
	}
	n.Wake(now)
	if refusal := p.checkFenceIsDurable(); refusal != nil {
		done(wire.Cursor{}, refusal)
		return
	}
	var last wire.Cursor
	end := p.sequencer.getNextOffset()
	if end > 0 {
		last = wire.Cursor{Offset: end - 1, Term: p.findTerm(end - 1), Cluster: configuration.Cluster}.InLog(configuration.Log, configuration.Name)
	}
	p.addBarrier(now, end, func(refusal *wire.Error) { done(last, refusal) })
}
