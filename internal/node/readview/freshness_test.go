package readview

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestFreshnessIsAnUpperBoundInBoundedMemory(t *testing.T) {
	const claimCount = 10 * maxFreshnessClaims
	start := time.Unix(1e9, 0)
	getClaimTime := func(position ids.Position) time.Time { return start.Add(time.Duration(position) * time.Second) }
	var tracker Freshness
	for position := ids.Position(1); position <= claimCount; position++ {
		tracker.Observe(position, getClaimTime(position), 0)
	}
	now := getClaimTime(claimCount)
	if staleness := tracker.GetStaleness(now); staleness != wire.UnknownStaleness || len(tracker.claims) > maxFreshnessClaims {
		t.Fatalf("with no claim met, staleness is %s and %d claims are kept", staleness, len(tracker.claims))
	}
	for localSaved := ids.Position(1); localSaved <= claimCount; localSaved++ {
		tracker.Observe(claimCount, now, localSaved)
		if staleness, actual := tracker.GetStaleness(now), now.Sub(getClaimTime(localSaved)); staleness < actual || staleness > actual+claimCount*time.Second/20 {
			t.Fatalf("at position %d staleness is %s, expected slightly above the actual %s", localSaved, staleness, actual)
		}
	}
	if staleness := tracker.GetStaleness(now); staleness != 0 {
		t.Errorf("with every claim met, staleness is %s, expected 0", staleness)
	}
}

func TestStalenessGrowsWithTheAgeOfAView(t *testing.T) {
	takenAt := time.Unix(1, 0)
	for staleness, expected := range map[time.Duration]time.Duration{time.Second: 3 * time.Second, wire.UnknownStaleness: wire.UnknownStaleness} {
		view := View{Lag: wire.Lag{Staleness: staleness}, TakenAt: takenAt}
		if actual := view.AgeTo(takenAt.Add(2 * time.Second)).Lag.Staleness; actual != expected {
			t.Errorf("a staleness of %v is %v after 2s, expected %v", staleness, actual, expected)
		}
	}
}
