package readview

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxFreshnessClaims bounds the claims that a lagging standby remembers.
const maxFreshnessClaims = 256

// Freshness bounds a standby's staleness with monotonic clocks alone.
//
// The primary claims that nothing beyond some position had been saved by some
// time. Once the standby holds that position, it is fresh as of that time.
type Freshness struct {
	// freshAt is zero until a claim has been met.
	freshAt time.Time
	// claims holds the claims that are not met yet, oldest first.
	claims []freshnessClaim
}

type freshnessClaim struct {
	position ids.Position
	time     time.Time
}

// NewFreshness returns the bound of a node that had all saved log at freshAt.
func NewFreshness(freshAt time.Time) Freshness { return Freshness{freshAt: freshAt} }

// Observe records a claim, and applies those that localSaved meets.
func (f *Freshness) Observe(position ids.Position, claimTime time.Time, localSaved ids.Position) {
	if len(f.claims) == maxFreshnessClaims {
		// Dropping claims only loosens the bound. Those that stay are evenly spaced, so it falls steadily during a catch-up.
		spacing, kept := claimTime.Sub(f.claims[0].time)/(maxFreshnessClaims/2), f.claims[:1]
		for _, claim := range f.claims[1:] {
			if claim.time.Sub(kept[len(kept)-1].time) > spacing && len(kept) < maxFreshnessClaims/2 {
				kept = append(kept, claim)
			}
		}
		f.claims = kept
	}
	f.claims = append(f.claims, freshnessClaim{position, claimTime})
	metCount := 0
	for ; metCount < len(f.claims) && f.claims[metCount].position <= localSaved; metCount++ {
		if claimed := f.claims[metCount].time; claimed.After(f.freshAt) {
			f.freshAt = claimed
		}
	}
	f.claims = append(f.claims[:0], f.claims[metCount:]...)
}

// GetFreshTime returns the time of the latest claim that was met, or the zero time.
func (f *Freshness) GetFreshTime() time.Time { return f.freshAt }

// GetStaleness returns the age of GetFreshTime.
func (f *Freshness) GetStaleness(now time.Time) time.Duration {
	return MeasureStaleness(f.freshAt, now)
}

// MeasureStaleness returns the age of freshAt, which is unknown for the zero time.
func MeasureStaleness(freshAt, now time.Time) time.Duration {
	if freshAt.IsZero() {
		return wire.UnknownStaleness
	}
	return max(0, now.Sub(freshAt))
}

// MeasureLag returns by how much local trails saved.
func MeasureLag(local, saved ids.Point, staleness time.Duration) wire.Lag {
	if local.Position >= saved.Position {
		local = saved
	}
	return wire.Lag{Records: uint64(saved.Offset - local.Offset), Bytes: uint64(saved.Position - local.Position), Staleness: staleness}
}
