package history

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// agePrecision bounds the error of an ageIndex: it underestimates an age by at
// most 1/agePrecision, with a few hundred samples for any length of log.
const agePrecision = 32

// ageSample says that the log before position was saved no later than savedBy.
type ageSample struct {
	position ids.Position
	// offset is that at position, or a lower one.
	offset ids.Offset
	// term wrote the batch that ends at position.
	term    ids.Term
	savedBy time.Time
}

// ageIndex gives a lower bound on the age of saved log. It uses the monotonic
// clock only, because a batch's time is as wrong as its primary's wall clock, and
// a step of the local one would age all log at once. Positions and times ascend.
type ageIndex []ageSample

// decodeAges converts ages that were measured no later than now.
func decodeAges(now time.Time, ages []wire.LogAge) (index ageIndex) {
	for _, entry := range ages {
		index.insert(ageSample{entry.Position, entry.Offset, entry.Term, now.Add(-entry.Age)})
	}
	return index
}

func (a ageIndex) encode(now time.Time) []wire.LogAge {
	ages := make([]wire.LogAge, len(a))
	for index, sample := range a {
		ages[index] = wire.LogAge{Position: sample.position, Offset: sample.offset, Term: sample.term, Age: now.Sub(sample.savedBy)}
	}
	return ages
}

// estimateAges reads the batch times of a log that was stored without an ageIndex.
func estimateAges(now time.Time, log Log) (index ageIndex) {
	state := log.GetState()
	for age := time.Second; ; age += age / agePrecision {
		position := log.FindAgeLimit(now.Add(-age))
		if position == state.First.Position || age > 100*365*24*time.Hour {
			return index
		}
		index.insert(ageSample{position, 0, state.Terms.FindTermBefore(position), now.Add(-age)})
	}
}

// insert keeps only the samples that no other sample implies.
func (a *ageIndex) insert(added ageSample) {
	implies := func(left, right ageSample) bool {
		return left.position >= right.position && !left.savedBy.After(right.savedBy)
	}
	if added.position == 0 || slices.ContainsFunc(*a, func(sample ageSample) bool { return implies(sample, added) }) {
		return
	}
	samples := slices.DeleteFunc(*a, func(sample ageSample) bool { return implies(added, sample) })
	*a = slices.Insert(samples, samples.countUpTo(added.position), added)
}

func (a ageIndex) countUpTo(position ids.Position) int {
	if index := slices.IndexFunc(a, func(sample ageSample) bool { return sample.position > position }); index >= 0 {
		return index
	}
	return len(a)
}

// compact drops the samples whose absence keeps the error within agePrecision. Those of
// released log stay, for a member with a longer window that backfills it.
func (a *ageIndex) compact(now time.Time) {
	samples, kept := *a, (*a)[:0]
	for index, sample := range samples {
		if index > 0 && index < len(samples)-1 {
			if next := samples[index+1]; next.savedBy.Sub(kept[len(kept)-1].savedBy) <= now.Sub(next.savedBy)/agePrecision {
				continue
			}
		}
		kept = append(kept, sample)
	}
	*a = kept
}

// findLimit returns a position before which all log was saved by cutoff, or 0.
func (a ageIndex) findLimit(cutoff time.Time) (limit ids.Position) {
	for _, sample := range a {
		if sample.savedBy.After(cutoff) {
			break
		}
		limit = sample.position
	}
	return limit
}

// findPoint returns the last sampled point up to position.
func (a ageIndex) findPoint(position ids.Position) ids.Point {
	if count := a.countUpTo(position); count > 0 {
		return ids.Point{Position: a[count-1].position, Offset: a[count-1].offset}
	}
	return ids.Point{}
}

// MeasureAge returns the age at which a window passes position.
func (k *Keeper) MeasureAge(now time.Time, position ids.Position) time.Duration {
	if index := k.ages.countUpTo(position); index < len(k.ages) {
		return now.Sub(k.ages[index].savedBy)
	}
	return 0
}

// EncodeAges returns the age of the local log, for a peer.
func (k *Keeper) EncodeAges(now time.Time) []wire.LogAge { return k.ages.encode(now) }

// SetPrimaryAges takes the primary's EncodeAges. Without those, a copied log would count as new.
func (k *Keeper) SetPrimaryAges(now time.Time, ages []wire.LogAge) {
	k.primaryAges = decodeAges(now, ages)
}

// DropForeignAges removes the samples that do not describe the local log: it has
// been truncated since, or an override has reused their positions.
func (k *Keeper) DropForeignAges() {
	state := k.log.GetState()
	k.ages = slices.DeleteFunc(k.ages, func(sample ageSample) bool {
		return sample.position > state.End.Position || state.Terms.FindTermBefore(sample.position) != sample.term
	})
}

// UpdateAges samples the saved point, and adopts the primary's samples of the log that has arrived.
func (k *Keeper) UpdateAges(r *Replica) {
	arrivedCount := k.primaryAges.countUpTo(r.Saved.Position)
	for _, sample := range k.primaryAges[:arrivedCount] {
		k.ages.insert(sample)
	}
	for _, inherited := range r.Configuration.Archive.InheritedAges {
		if end := inherited.End; end.Position <= r.Saved.Position {
			k.ages.insert(ageSample{end.Position, end.Offset, k.log.GetState().Terms.FindTermBefore(end.Position), r.Now.Add(-inherited.Age)})
		}
	}
	savedBy := r.Now.Add(-r.SavedAge)
	if k.primaryAges = k.primaryAges[arrivedCount:]; len(k.primaryAges) > 0 {
		savedBy = k.primaryAges[0].savedBy
	}
	k.ages.insert(ageSample{r.Saved.Position, r.Saved.Offset, k.log.GetState().Terms.FindTermBefore(r.Saved.Position), savedBy})
	k.ages.compact(r.Now)
}
