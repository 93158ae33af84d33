package history

import (
	"reflect"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// FindDeadline returns when time alone next moves a window or makes a snapshot due, or the zero time.
func (k *Keeper) FindDeadline(r *Replica) time.Time {
	expiry, snapshotAt := k.FindNextExpiry(r), k.findSnapshotTime(r)
	if !expiry.IsZero() && expiry.Before(snapshotAt) {
		return expiry
	}
	return snapshotAt
}

// FindNextExpiry returns when a window of any holder next passes a sample of the ages, or the zero time.
func (k *Keeper) FindNextExpiry(r *Replica) (expiry time.Time) {
	addWindow := func(window topology.HistoryWindow) {
		index := slices.IndexFunc(k.ages, func(sample ageSample) bool { return sample.savedBy.Add(window.Age).After(r.Now) })
		if window.Age > 0 && index >= 0 && (expiry.IsZero() || k.ages[index].savedBy.Add(window.Age).Before(expiry)) {
			expiry = k.ages[index].savedBy.Add(window.Age)
		}
	}
	addWindow(r.Configuration.Policy.History)
	addWindow(r.Configuration.GetArchiveWindow())
	for _, member := range r.Configuration.Members {
		if member.History != nil {
			addWindow(*member.History)
		}
	}
	return expiry
}

// findSnapshotTime returns when the stored ages are too old, or the zero time. Those of a log that does not grow matter
// only until its windows have passed it, and only to within agePrecision, so they are stored ever more rarely.
func (k *Keeper) findSnapshotTime(r *Replica) time.Time {
	switch {
	case k.stored.Saved != r.Saved.Position || k.stored.Released != k.released || !reflect.DeepEqual(k.stored.Ledger, k.ledger):
		return k.storedAt.Add(maxStoreInterval)
	case k.FindNextExpiry(&Replica{Now: k.storedAt, Configuration: r.Configuration}).IsZero():
		return time.Time{}
	default:
		return k.storedAt.Add(max(maxStoreInterval, k.storedAt.Sub(k.ages[len(k.ages)-1].savedBy)/agePrecision))
	}
}

// IsStable reports whether another Update with the same reports can give another plan only after Keeper.FindDeadline.
func (p *Planner) IsStable() bool {
	for _, state := range p.members {
		if state.isReconnecting || len(state.offers) > 0 {
			return false
		}
	}
	return p.verification.Epoch == 0 && p.deletionEpoch == 0 && len(p.expiring) == 0 && len(p.freeingUntil) == 0 &&
		len(p.plan.Lost) == 0 && len(p.plan.Unavailable) == 0
}
