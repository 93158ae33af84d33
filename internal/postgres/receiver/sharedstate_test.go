package receiver

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

func TestSecondChangeIsHeldUntilACheckOrTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := newSharedState(logview.SourceState{}, make(chan struct{}, 1))
		shared.addChange(walformat.CatalogChange{LSN: 10})
		require.Equal(t, "limit with one change", shared.getConfirmationLimit(), math.MaxUint64)
		shared.addChange(walformat.CatalogChange{LSN: 20})
		shared.addChange(walformat.CatalogChange{LSN: 30})
		require.Equal(t, "limit with three changes", shared.getConfirmationLimit(), 20)
		shared.storeCheck(logview.SourceState{}, 10, true)
		require.Equal(t, "limit after a check of the first", shared.getConfirmationLimit(), 30)
		time.Sleep(changeHoldTimeout + time.Millisecond)
		require.Equal(t, "limit after the timeout", shared.getConfirmationLimit(), math.MaxUint64)
	})
}

func TestExcessChangesAreMergedIntoTheLast(t *testing.T) {
	shared := newSharedState(logview.SourceState{}, make(chan struct{}, 1))
	for lsn := range walformat.LSN(100) {
		shared.addChange(walformat.CatalogChange{LSN: lsn + 1})
	}
	changes := shared.listChanges()
	require.Equal(t, "count of changes", len(changes), maxPendingChanges)
	require.Equal(t, "last change", changes[maxPendingChanges-1], walformat.CatalogChange{LSN: 100, IsMerged: true})
}

func TestBackoffStartsOverForEachChange(t *testing.T) {
	var retry changeRetry
	for range 20 {
		retry.getNextDelay(100)
	}
	require.Equal(t, "delay for a change that stays invisible", retry.getNextDelay(100), changeBackoff.Max)
	require.Equal(t, "delay for the next change", retry.getNextDelay(200), changeBackoff.Min)
}
