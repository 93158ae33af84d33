package replication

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
		index.insert(ageSample{entry.Position, entry.Term, now.Add(-entry.Age)})
	}
	return index
}

func (a ageIndex) encode(now time.Time) []wire.LogAge {
	ages := make([]wire.LogAge, len(a))
	for index, sample := range a {
		ages[index] = wire.LogAge{Position: sample.position, Term: sample.term, Age: now.Sub(sample.savedBy)}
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
		index.insert(ageSample{position, state.Terms.FindTermBefore(position), now.Add(-age)})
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

// measureAge returns the age at which findLimit passes position.
func (a ageIndex) measureAge(now time.Time, position ids.Position) time.Duration {
	if index := a.countUpTo(position); index < len(a) {
		return now.Sub(a[index].savedBy)
	}
	return 0
}

// dropForeignAges removes the samples that do not describe the local log: it has
// been truncated since, or an override has reused their positions.
func (n *Node) dropForeignAges() {
	state := n.log.GetState()
	n.ages = slices.DeleteFunc(n.ages, func(sample ageSample) bool {
		return sample.position > state.End.Position || state.Terms.FindTermBefore(sample.position) != sample.term
	})
}

// updateAges samples the saved position, and adopts the primary's samples of the
// log that has arrived. Without those, a copied log would count as new.
func (n *Node) updateAges(now time.Time) {
	state, saved := n.log.GetState(), n.saved.Position
	arrivedCount := n.primaryAges.countUpTo(saved)
	for _, sample := range n.primaryAges[:arrivedCount] {
		n.ages.insert(sample)
	}
	savedBy := now
	if n.primaryAges = n.primaryAges[arrivedCount:]; len(n.primaryAges) > 0 {
		savedBy = n.primaryAges[0].savedBy
	}
	n.ages.insert(ageSample{saved, state.Terms.FindTermBefore(saved), savedBy})
	n.ages.compact(now)
}
