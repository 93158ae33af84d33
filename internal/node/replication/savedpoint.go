package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// manifestIntervalFactor is how much less often the manifest gets the saved point while each journal write carries that.
const manifestIntervalFactor = 30

// recordSavedPoint stores what lets recovery tell damage from a torn tail. The manifest can take only log that the
// segments have. So on a shared journal the next write carries it, or else one without log.
func (n *Node) recordSavedPoint(now time.Time) {
	d, saved, interval := &n.disk, n.saved, n.savedPointInterval
	if d.isRecordingSaved || len(d.queue) > 0 || n.follower.isDiscarding || saved == n.log.GetSaved() {
		return
	}
	if n.isJournalShared() {
		state := n.log.GetState()
		switch {
		case d.journaledAt.Equal(d.flushStartedAt) && now.Sub(d.journaledAt) < interval/2:
			interval *= manifestIntervalFactor
		case state.Stored != state.Durable:
			d.isMarkRequested = d.journaledSaved.Position < min(saved.Position, state.Durable.Position)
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
