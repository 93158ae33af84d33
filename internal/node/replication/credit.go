package replication

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// DefaultCreditBytes is the default of Options.CreditBytes.
const DefaultCreditBytes = 32 << 20

// creditState is a link's flow control. A standby keeps log in memory until it is flushed, so
// the sender stops CreditBytes after the last flush that was acknowledged. The standby thus never
// stops reading, and one with a full disk still gets the messages that let it release log.
type creditState struct {
	// creditEnd is the cursor's value from which no frame carries log.
	creditEnd ids.Position
	// acknowledged is, at the target of a relay, the flush that it last acknowledged.
	acknowledged ids.Position
}

// openCredit takes the standby's first acknowledgement, once the cursor is set. An empty
// log has no durable position, and starts at the cursor.
func (l *Link) openCredit(ack *wire.Ack) {
	flushed := ack.Durable.Position
	if ack.Received.Position == 0 {
		flushed = l.cursor
	}
	l.creditEnd = flushed + ids.Position(l.node.creditBytes)
}

// extendCredit runs when the standby has flushed the log before durable.
func (l *Link) extendCredit(durable ids.Position) {
	hadCredit := l.hasCredit()
	if l.creditEnd = max(l.creditEnd, durable+ids.Position(l.node.creditBytes)); !hadCredit && l.hasCredit() {
		l.wake()
	}
}

func (l *Link) hasCredit() bool { return l.cursor < l.creditEnd }

// acknowledgeFlush answers a relay only once for each quarter of its credit.
func (f *follower) acknowledgeFlush() {
	f.acknowledge()
	if durable := f.node.log.GetState().Durable.Position; f.source != nil && measureDistance(f.source.acknowledged, durable) >= f.node.creditBytes/4 {
		f.source.acknowledged = durable
		f.source.markDue()
	}
}
