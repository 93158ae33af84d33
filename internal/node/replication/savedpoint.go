package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const (
	// manifestIntervalFactor is how much less often the manifest gets the saved point while each journal write carries that.
	manifestIntervalFactor = 30
	// A log is idle after idleMarkDelay and idleMarkFlushes flush times, so a mark seldom delays an append, also on a slow disk.
	idleMarkDelay   = 10 * time.Millisecond
	idleMarkFlushes = 20
)

// requestIdleMark lets recovery tell damage to an idle log's last flush from a torn tail. Each write marks the one
// before it, so a busy log needs none. The mark of the primary alone makes the witnesses wait for an intact copy.
func (n *Node) requestIdleMark(now time.Time) {
	d := &n.disk
	markedEnd := max(d.journaledSaved.Position, d.idleMarkPoint.Position, n.log.GetSaved().Position)
	if n.primary != nil && n.saved.Position > markedEnd && now.Sub(d.flushStartedAt) >= max(idleMarkDelay, idleMarkFlushes*d.flushTimes[0]) {
		d.isMarkRequested, d.idleMarkPoint = true, n.saved
	}
}

// recordSavedPoint stores what lets recovery tell damage from a torn tail. The manifest can take only log that the
// segments have. So on a shared journal the next write carries it, or else one without log.
func (n *Node) recordSavedPoint(now time.Time) {
	d, saved, interval := &n.disk, n.saved, n.savedPointInterval
	if d.isRecordingSaved || len(d.queue) > 0 || n.follower.isDiscarding || saved == n.log.GetSaved() {
		return
	}
	n.requestIdleMark(now)
	if n.isJournalShared() {
		state := n.log.GetState()
		switch {
		case d.journaledAt.Equal(d.flushStartedAt) && now.Sub(d.journaledAt) < interval/2:
			interval *= manifestIntervalFactor
		case state.Stored != state.Durable:
			d.isMarkRequested = d.isMarkRequested || d.journaledSaved.Position < min(saved.Position, state.Durable.Position)
		}
		if min(saved.Position, state.Stored.Position) <= n.log.GetSaved().Position {
			return
		}
	}
	if d.savedStorage.fire(now, interval) {
		n.startRecordingSaved(saved)
	}
}

func (n *Node) startRecordingSaved(saved ids.Point) {
	n.disk.isRecordingSaved = true
	n.startDiskRequest(&DiskRequest{
		Kind: DiskRecordSaved,
		run:  func(disk *Disk) error { return disk.Log.RecordSaved(saved) },
		complete: func(_ time.Time, err error) {
			if n.disk.isRecordingSaved = false; err != nil {
				n.logger.Error("cannot store the saved offset", "offset", saved.Offset, "error", err)
			}
		},
	})
}
