package commitcheck

import (
	"math"
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

func TestCatalogIncludesOnlyChangesThatItsSnapshotShows(t *testing.T) {
	catalog := Catalog{nextTransactionID: 10, runningTransactionIDs: []uint32{8}}
	for transactionID, expectedCount := range map[uint32]int{math.MaxUint32: 1, 7: 1, 8: 0, 9: 1, 10: 0, 11: 0} {
		if included, _ := catalog.SplitChanges([]walformat.CatalogChange{{TransactionID: transactionID}}); len(included) != expectedCount {
			t.Errorf("for transaction %d, %d changes are included, expected %d", transactionID, len(included), expectedCount)
		}
	}
}

func TestUnreadChangeIsPendingWhileAnEarlierCommitWaits(t *testing.T) {
	pending := []walformat.CatalogChange{{LSN: 1}}
	for _, catalog := range []Catalog{{time: 100}, {time: 200, oldestWaitTime: 90}} {
		_, pending = catalog.SplitChanges(pending)
		require.Equal(t, "count of pending changes", len(pending), 1)
	}
	_, pending = (&Catalog{time: 300, oldestWaitTime: 290}).SplitChanges(pending)
	require.Equal(t, "count of pending changes after that commit", len(pending), 0)
}

func TestDefaultsFollowTheirOIDs(t *testing.T) {
	catalog := Catalog{time: 50, defaults: logview.AsyncDefaults{
		{Name: "role:a", RoleOID: 3}, {Name: "role:renamed", RoleOID: 2}, {Name: "role:c", RoleOID: 4},
	}}
	previous := logview.AsyncDefaults{{Name: "role:a", RoleOID: 1}, {Name: "role:b", RoleOID: 2}, {Name: "role:c"}}
	expected := append(logview.AsyncDefaults{{Name: "role:a", RoleOID: 1, EndTime: 50}}, catalog.defaults...)
	if actual := catalog.UpdateDefaults(previous, nil); !slices.Equal(actual, expected) {
		t.Errorf("the defaults are %+v, expected %+v", actual, expected)
	}
}
