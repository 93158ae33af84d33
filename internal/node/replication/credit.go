package replication

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// DefaultCreditBytes is the default of Options.CreditBytes.
const DefaultCreditBytes = 32 << 20

// openCredit takes the standby's first acknowledgement, once the cursor is set. An empty
// log has no durable position, and starts at the cursor.
func (l *Link) openCredit(ack *wire.Ack) {
	if l.Window.Start(ack.Durable.Position); ack.Received.Position == 0 {
		l.Window.Start(l.cursor)
	}
}

// extendCredit runs when the standby has flushed the log before durable.
func (l *Link) extendCredit(durable ids.Position) {
	if l.Window.Extend(durable, l.cursor) {
		l.wake()
	}
}

// acknowledgeFlush answers a relay too.
func (f *follower) acknowledgeFlush() {
	if f.acknowledge(); f.source != nil {
		f.source.markDue()
	}
}
