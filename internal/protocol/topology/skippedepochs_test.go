package topology

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func applySkip(previous *View, now time.Time) *View {
	next := previous.clone()
	next.Epoch++
	next.skipLostEpochs(&previous.Configuration, Change{Kind: KindAllowDataLoss, Time: now})
	return next
}

func TestSkipByAClockThatIsBehindExceedsConsecutiveLostEpochs(t *testing.T) {
	first := newRunningConfiguration(t)
	for previous, now := range map[*View]time.Time{first: time.Unix(1, 0), applySkip(first, testTime): testTime.Add(-time.Hour)} {
		if actual := applySkip(previous, now).Epoch; actual <= previous.Epoch+maxLostEpochCount {
			t.Errorf("epoch %d follows epoch %d at %v, expected a gap of at least %d", actual, previous.Epoch, now, maxLostEpochCount)
		}
	}
}

func TestConfigurationIncludesOnlyTheForcedTermsOfItsPredecessors(t *testing.T) {
	applyOverride := func(previous *View, now time.Time) *View {
		next := previous.clone()
		next.startTerm(next.CommitSet)
		next.Epoch++
		next.skipLostEpochs(&previous.Configuration, Change{Kind: KindAllowDataLoss, Time: now})
		return next
	}
	shared := applyOverride(newRunningConfiguration(t), testTime)
	lost, current := applyOverride(shared, testTime.Add(time.Hour)), applyOverride(shared, testTime.Add(time.Minute))
	require.Equal(t, "whether the lost override includes the current one", lost.IncludesForcedTerm(current.ForcedTerm), false)
	require.Equal(t, "whether the current override includes the lost one", current.IncludesForcedTerm(lost.ForcedTerm), false)
	for range 2 * maxEarlierForcedTerms {
		current = applyOverride(current, testTime)
		require.Equal(t, "whether it includes the shared override", current.IncludesForcedTerm(shared.ForcedTerm), true)
	}
	require.Equal(t, "the number of earlier forced terms", len(current.EarlierForcedTerms), maxEarlierForcedTerms)
}

func TestClockOrdersTheSkipsOfAClusterWhoseFirstEpochExceedsIt(t *testing.T) {
	shared := newRunningConfiguration(t)
	shared.Epoch = ids.Epoch(testTime.Add(240 * time.Hour).UnixMilli())
	shared.InitializeEpochSkips(testTime)
	lost := applySkip(applySkip(shared, testTime.Add(time.Minute)), testTime.Add(2*time.Minute))
	if actual := applySkip(shared, testTime.Add(3*time.Minute)); actual.Epoch <= lost.Epoch {
		t.Errorf("epoch %d does not exceed the lost epoch %d", actual.Epoch, lost.Epoch)
	}
	require.Equal(t, "the number of used epochs", lost.Epoch-lost.SkippedEpochCount, 3)
}
