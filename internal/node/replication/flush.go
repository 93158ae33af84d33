package replication

import "time"

// bulkFlushBytes is the backlog from which a standby that no write waits for
// still takes its disk's full bandwidth, as it does while it is seeded.
const bulkFlushBytes = 12 << 20

// BeginFlush reports whether there is log to flush. If so, the caller must call
// Log.Flush, without holding up the Node, and then EndFlush.
//
// On the primary it first seals the open batch. Group commit therefore needs no
// timer: whatever arrived during one flush goes into the next.
func (n *Node) BeginFlush(now time.Time) bool {
	if n.primary != nil {
		n.primary.sealBatch(now)
	}
	if n.GetUnflushedBytes() == 0 {
		return false
	}
	n.flushStartedAt = now
	n.log.SetUrgent(n.primary != nil || n.follower.urgent || n.GetUnflushedBytes() >= bulkFlushBytes)
	return true
}

// EndFlush reports that Log.Flush returned nil or wal.ErrNoSpace. Any other
// error must end the process instead, because the disk's state is then unknown.
func (n *Node) EndFlush(now time.Time) {
	n.flushStartedAt = time.Time{}
	if n.primary != nil {
		n.primary.advanceSaved(now)
	} else {
		n.follower.acknowledge()
	}
}

// GetUnflushedBytes returns the log that is only in memory. The caller bounds
// it by not delivering more Ship messages.
func (n *Node) GetUnflushedBytes() int64 {
	state := n.log.GetState()
	return measureDistance(state.Durable.Position, state.End.Position)
}

// GetPendingBytes is GetUnflushedBytes plus the open batch.
func (n *Node) GetPendingBytes() int64 {
	if n.primary == nil {
		return n.GetUnflushedBytes()
	}
	return n.GetUnflushedBytes() + int64(len(n.primary.sequencer.open))
}

func (n *Node) getFlushDuration(now time.Time) time.Duration {
	if n.flushStartedAt.IsZero() {
		return 0
	}
	return now.Sub(n.flushStartedAt)
}
