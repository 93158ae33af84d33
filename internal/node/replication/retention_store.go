package replication

import (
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
	Ledger *wire.Ledger  `json:"ledger,omitempty"`
	Ages   []wire.LogAge `json:"ages,omitempty"`
	// Saved is the saved position at that time.
	Saved ids.Position `json:"saved_position"`
}

// loadRetention does not count the time for which the node was down. Only a
// directory from before ages were stored has a configuration without them.
func (n *Node) loadRetention(now time.Time) {
	if stored := n.identity.Retention; stored != nil {
		n.ledger, n.ages = stored.Ledger, decodeAges(now, stored.Ages)
		n.dropForeignAges()
	} else if n.identity.Configuration != nil {
		n.ages = estimateAges(now, n.log)
	}
	n.storeRetention(now)
}

func (n *Node) storeRetention(now time.Time) {
	n.identity.Retention = &StoredRetention{Ledger: n.ledger, Ages: n.ages.encode(now), Saved: n.saved.Position}
	n.retentionStoredAt = now
}

// updateStoredRetention costs about one file write for each segment, which is
// also the unit in which log is released.
func (n *Node) updateStoredRetention(now time.Time) {
	if now.Sub(n.retentionStoredAt) < minRetentionStoreInterval {
		return
	}
	stored, segmentBytes := n.identity.Retention, n.getPolicy().SegmentBytes
	if !stored.Ledger.IsCloseTo(n.ledger, segmentBytes) || measureDistance(stored.Saved, n.saved.Position) >= segmentBytes ||
		now.Sub(n.retentionStoredAt) >= maxRetentionStoreInterval {
		n.storeRetention(now)
	}
}

// forgetLedger is for an override, after which positions are used again. Only the
// appointee's log is sure to stay, so only it remembers what the windows were owed of that.
func (n *Node) forgetLedger(now time.Time) {
	var kept *wire.Ledger
	if old, end := n.ledger, n.log.GetState().End; old != nil && n.GetConfiguration().Primary() == n.getProcess() {
		kept = &wire.Ledger{
			Owed: old.Owed.Subtract(ids.NewSuffix(end)), Windows: old.Windows,
			Saved: min(old.Saved, end.Position), SavedOffset: min(old.SavedOffset, end.Offset),
		}
	}
	n.limits, n.ledger, n.primaryAges, n.backfill.directory = wire.Limits{}, kept, nil, nil
	n.storeRetention(now)
}

func (f *follower) handleLedger(now time.Time, ledger *wire.Ledger) {
	stored := *ledger
	stored.StoreRequest = 0
	if f.node.ledger = &stored; ledger.StoreRequest != 0 {
		f.node.disk.ledgerRequest = ledger.StoreRequest
		f.node.storeRetention(now)
		f.acknowledge() // Its disk may be refusing already.
	}
}

// getStoredLedger lets a node whose disk refuses the identity enter the commit set, since writes may need it.
func (n *Node) getStoredLedger() wire.Stamp {
	if !n.disk.identityRetryAt.IsZero() {
		return n.disk.ledgerRequest
	}
	return n.disk.storedLedger
}
