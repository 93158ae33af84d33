package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxFreshnessClaims bounds the claims that a lagging standby remembers.
const maxFreshnessClaims = 256

// freshness bounds a standby's staleness with monotonic clocks alone.
//
// The primary claims that nothing beyond some position had been saved by some
// time. Once the standby holds that position, it is fresh as of that time.
type freshness struct {
	// freshAt is zero until a claim has been met.
	freshAt time.Time
	// claims holds the claims that are not met yet, oldest first.
	claims []freshnessClaim
}

type freshnessClaim struct {
	position ids.Position
	time     time.Time
}

// observe records a claim, and applies those that localSaved meets.
func (f *freshness) observe(position ids.Position, claimTime time.Time, localSaved ids.Position) {
	if len(f.claims) == maxFreshnessClaims {
		// Dropping claims only loosens the bound.
		for index := range maxFreshnessClaims / 2 {
			f.claims[index] = f.claims[2*index]
		}
		f.claims = f.claims[:maxFreshnessClaims/2]
	}
	f.claims = append(f.claims, freshnessClaim{position, claimTime})
	metCount := 0
	for ; metCount < len(f.claims) && f.claims[metCount].position <= localSaved; metCount++ {
		f.freshAt = findLatest(f.freshAt, f.claims[metCount].time)
	}
	f.claims = append(f.claims[:0], f.claims[metCount:]...)
}

func (f *freshness) getStaleness(now time.Time) time.Duration {
	return measureStaleness(f.freshAt, now)
}

func measureStaleness(freshAt, now time.Time) time.Duration {
	if freshAt.IsZero() {
		return wire.UnknownStaleness
	}
	return max(0, now.Sub(freshAt))
}

// getFreshTime returns the latest time at which the node's saved point is known
// to have been the cluster's, or the zero time.
func (p *primary) getFreshTime() time.Time {
	if !p.isSavedKnown() {
		return p.node.follower.freshness.freshAt
	}
	return p.confirmedAt
}
