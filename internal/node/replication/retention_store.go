package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// minRetentionStoreInterval bounds the writes that compete with flushes.
	minRetentionStoreInterval = time.Second
	// maxRetentionStoreInterval bounds the age that a restart takes off the log.
	maxRetentionStoreInterval = time.Minute
)

// StoredRetention is what a restart of every node would otherwise forget. It is
// immutable. An old version is safe: it only keeps more log.
type StoredRetention struct {
	Holds []wire.Hold   `json:"holds,omitempty"`
	Ages  []wire.LogAge `json:"ages,omitempty"`
	// SharedFirst is retentionState.sharedFirst. It is stored before the log that it describes.
	SharedFirst *ids.Point `json:"shared_first,omitempty"`
	// Saved is the saved position at that time.
	Saved ids.Position `json:"saved_position"`
}

// loadRetention does not count the time for which the node was down. Only a
// directory from before ages were stored has a configuration without them.
func (n *Node) loadRetention(now time.Time) {
	if stored := n.identity.Retention; stored != nil {
		n.holds, n.ages, n.sharedFirst = stored.Holds, decodeAges(now, stored.Ages), stored.SharedFirst
		n.dropForeignAges()
	} else if n.identity.Configuration != nil {
		n.ages = estimateAges(now, n.log)
	}
	n.storeRetention(now)
}

// isStoringSharedFirst is true while a restart would take an incomplete log for a complete one.
func (n *Node) isStoringSharedFirst() bool {
	stored := n.disk.storedIdentity.Retention
	return n.sharedFirst != nil && (stored == nil || stored.SharedFirst == nil)
}

func (n *Node) storeRetention(now time.Time) {
	n.identity.Retention = &StoredRetention{Holds: n.holds, Ages: n.ages.encode(now), SharedFirst: n.sharedFirst, Saved: n.saved.Position}
	n.retentionStoredAt = now
}

// updateStoredRetention costs about one file write for each segment, which is
// also the unit in which log is released.
func (n *Node) updateStoredRetention(now time.Time) {
	if now.Sub(n.retentionStoredAt) < minRetentionStoreInterval {
		return
	}
	stored, segmentBytes := n.identity.Retention, n.getPolicy().SegmentBytes
	isClose := func(stored, current wire.Hold) bool {
		return stored.Member == current.Member && stored.Archive == current.Archive && stored.Position <= current.Position &&
			measureDistance(stored.Position, current.Position) < segmentBytes
	}
	if !slices.EqualFunc(stored.Holds, n.holds, isClose) || measureDistance(stored.Saved, n.saved.Position) >= segmentBytes ||
		now.Sub(n.retentionStoredAt) >= maxRetentionStoreInterval {
		n.storeRetention(now)
	}
}

// forgetHolds is for an override, after which positions are used again.
func (n *Node) forgetHolds(now time.Time) {
	n.minRetainedPosition, n.holds, n.primaryAges = 0, nil, nil
	n.storeRetention(now)
}
