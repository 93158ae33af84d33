package topology

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
)

func applySkip(previous *Configuration, now time.Time) *Configuration {
	next := previous.clone()
	next.Epoch++
	next.skipLostEpochs(previous, Change{Kind: KindAllowDataLoss, Time: now})
	return next
}

func TestSkipByAClockThatIsBehindExceedsConsecutiveLostEpochs(t *testing.T) {
	first := newRunningConfiguration(t)
	for previous, now := range map[*Configuration]time.Time{first: time.Unix(1, 0), applySkip(first, testTime): testTime.Add(-time.Hour)} {
		if actual := applySkip(previous, now).Epoch; actual <= previous.Epoch+maxLostEpochCount {
			t.Errorf("epoch %d follows epoch %d at %v, expected a gap of at least %d", actual, previous.Epoch, now, maxLostEpochCount)
		}
	}
}

func TestSkipExceedsALostSkipByAClockThatWasAhead(t *testing.T) {
	shared := newRunningConfiguration(t)
	lost, actual := applySkip(shared, testTime.Add(time.Hour)), applySkip(shared, testTime.Add(time.Minute))
	var err error
	if actual.Epoch <= lost.Epoch {
		err = fmt.Errorf("epoch %d does not exceed the lost epoch %d", actual.Epoch, lost.Epoch)
	}
	knownbug.ExpectFailure(t, "Two overrides at separate sites are ordered by their clocks", "does not exceed", err)
}
