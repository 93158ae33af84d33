package producer

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// isolateOversizedCall handles CodeTooLarge for the oldest request, whose calls may share it
// because the record limit was lowered after Connect. If that request cannot be stored, it queues
// each call alone, under a new sequence, and returns true. No result may be outstanding.
func (p *Producer) isolateOversizedCall() bool {
	shared := p.requests[0]
	if _, largestBytes, _ := shared.payload.Measure(); largestBytes > 1 {
		p.maxRecordBytes = min(p.maxRecordBytes, largestBytes-1)
	}
	if len(shared.calls) == 1 || shared.mayBeStored {
		return false
	}
	// A transmission of a later request is stored only after its predecessor, so retiring their sequences settles them all.
	for _, later := range p.requests[1:] {
		later.sequence, later.isResolved, later.mayBeStored, later.isFrozen = 0, false, false, false
		for index := range later.calls {
			if canceled := &later.calls[index]; canceled.stream == nil {
				canceled.isWithdrawn, later.hasWithdrawnCall = true, true
			}
		}
	}
	pieces := shared.splitCalls()
	p.bufferedBytes -= shared.getBufferedBytes()
	for _, piece := range pieces {
		p.bufferedBytes += piece.getBufferedBytes()
	}
	p.requests = slices.Replace(p.requests, 0, 1, pieces...)
	p.dropRequests()
	return true
}

// splitCalls returns an unsent request for each pending call. All have the number of r.
func (r *request) splitCalls() (pieces []*request) {
	// A damaged payload must not get a valid checksum, so the difference carries over.
	damage := r.checksum ^ r.payload.ComputeChecksum()
	rest, condition := r.payload, r.condition
	for _, original := range r.calls {
		if original.stream != nil {
			payload := slices.Clone(rest[:original.payloadBytes])
			pieces = append(pieces, &request{
				number: r.number, condition: condition, payload: payload, checksum: payload.ComputeChecksum() ^ damage,
				calls: []call{original}, recordCount: original.recordCount, pendingCount: 1,
				owner: original.stream, isOrdered: original.stream.Ordered, isExclusive: true, isClosed: true,
			})
		}
		rest = rest[original.payloadBytes:]
		if condition != wire.NoCondition() {
			condition = wire.RequireOffset(condition.ExpectedOffset + ids.Offset(original.recordCount))
		}
	}
	return pieces
}
