package commitcheck

import (
	"errors"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

func TestChangeEndsOnlyWithACatalogThatShowsItsResult(t *testing.T) {
	first, second := walformat.CatalogChange{LSN: 100, TransactionID: 10, Time: 1}, walformat.CatalogChange{LSN: 900, TransactionID: 11, Time: 2}
	for name, test := range map[string]struct {
		nextTransactionID uint32
		flushedLSN        walformat.LSN
		hasUnseenState    bool
	}{
		"the second follows the catalog": {11, 800, false},
		"the second is in the backlog":   {12, 1000, true},
		"the second is not yet flushed":  {12, 800, true},
	} {
		t.Run(name, func(t *testing.T) {
			var tracker ChangeTracker
			catalog := FlushedCatalog{Catalog{nextTransactionID: test.nextTransactionID, time: 3}, test.flushedLSN}
			later := FlushedCatalog{Catalog{nextTransactionID: 12, time: 4}, 1000}
			included, pending := tracker.SplitChanges(catalog, []walformat.CatalogChange{first}, 200)
			require.Equal(t, "the number of changes that end during the backlog", len(included), 0)
			_, pending = tracker.SplitChanges(later, pending, 800)
			included, pending = tracker.SplitChanges(later, append(pending, second), 1000)
			require.Equal(t, "the number of remaining changes", len(pending), 0)
			require.Equal(t, "HasUnseenState", HasUnseenState(included), test.hasUnseenState)
		})
	}
}

func TestPromotedStandbyMayHaveReplayedAResetLate(t *testing.T) {
	catalog := Catalog{time: 2 * maxReplayDelay}
	var err error
	if inherited := catalog.InheritDefaults(logview.AsyncDefaults{{Name: "role:loader", EndTime: 1}}); inherited[0].EndTime < catalog.time {
		err = errors.New("a connection of the second day is not counted")
	}
	knownbug.ExpectFailure(t, "A standby that replays the reset of a default over a day late", "not counted", err)
}
