package history

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// minStoreInterval bounds the writes that compete with flushes.
	minStoreInterval = time.Second
	// maxStoreInterval bounds the age that a restart takes off a log that grows.
	maxStoreInterval = time.Minute
)

// Stored is what a restart of every node would otherwise forget. It is
// immutable. An old version is safe: it only keeps more log.
type Stored struct {
	Ledger *wire.Ledger  `json:"ledger,omitempty"`
	Ages   []wire.LogAge `json:"ages,omitempty"`
	// EmptyEpoch is that of wire.Holding.
	EmptyEpoch ids.Epoch `json:"empty_epoch,omitempty"`
	// Released is that of wire.Holding. First starts the oldest segment at that time, or is nil if there was none.
	Released wire.Release `json:"released,omitzero"`
	First    *ids.Point   `json:"first,omitempty"`
	// Saved is the saved position at that time.
	Saved ids.Position `json:"saved_position"`
}

// NewKeeper continues from stored, and does not count the time for which the node was down.
// Only a directory from before ages were stored has a configuration without them.
func NewKeeper(r *Replica, log Log, stored *Stored) *Keeper {
	k := &Keeper{log: log}
	if stored != nil {
		k.ledger, k.ages, k.emptyEpoch = stored.Ledger, decodeAges(r.Now, stored.Ages), stored.EmptyEpoch
		k.DropForeignAges()
		k.released = stored.Released
		if first := k.findOldestSegment(); r.Configuration != nil && first != nil && stored.First != nil && first.Position > stored.First.Position {
			k.released = wire.Release{End: *first, Epoch: r.getEpoch()}
		}
	} else if r.Configuration != nil {
		k.ages = estimateAges(r.Now, log)
	}
	return k
}

// TakeSnapshot returns what the node is to store.
func (k *Keeper) TakeSnapshot(r *Replica) *Stored {
	k.storedAt, k.stored = r.Now, &Stored{
		Ledger: k.ledger, Ages: k.EncodeAges(r.Now), EmptyEpoch: k.updateEmptyEpoch(r), Released: k.released, First: k.findOldestSegment(), Saved: r.Saved.Position,
	}
	return k.stored
}

// findOldestSegment returns its start, or nil if the node has no log.
func (k *Keeper) findOldestSegment() *ids.Point {
	if detached := k.log.ListDetached(); len(detached) > 0 {
		return new(detached[0].First)
	}
	if state := k.log.GetState(); state.End.Position > 0 {
		return new(state.First)
	}
	return nil
}

// IsSnapshotDue is true about once for each segment, which is also the unit in which log is released. A holder's
// first account is stored at once: without one, nothing says what that holder had if it loses its disk.
func (k *Keeper) IsSnapshotDue(r *Replica) bool {
	age, segmentBytes := r.Now.Sub(k.storedAt), r.Configuration.Policy.SegmentBytes
	if age >= maxStoreInterval {
		if snapshotAt := k.findSnapshotTime(r); !snapshotAt.IsZero() && !r.Now.Before(snapshotAt) {
			return true
		}
	}
	return k.ledger.CountReports() > k.stored.Ledger.CountReports() ||
		age >= minStoreInterval && (!k.stored.Ledger.IsCloseTo(k.ledger, segmentBytes) ||
			k.stored.EmptyEpoch != k.emptyEpoch || measureDistance(k.stored.Saved, r.Saved.Position) >= segmentBytes)
}
