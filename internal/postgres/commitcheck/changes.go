package commitcheck

import (
	"cmp"

	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// FlushedCatalog is a catalog, and the end of the server's flushed WAL after its snapshot.
type FlushedCatalog struct {
	Catalog
	FlushedLSN walformat.LSN
}

// ChangeTracker decides which changes of a stream a check has followed. A catalog shows the result of a change only if it includes
// no later one, and in a backlog that is known only once the stream has scanned the WAL up to that catalog.
type ChangeTracker struct {
	// unscanned is the oldest catalog that includes a change and that the stream has not reached, or nil.
	unscanned *FlushedCatalog
	// accepted is the last catalog that has ended a change, or nil.
	accepted *FlushedCatalog
}

// GetNeededLSN returns the scannedLSN from which SplitChanges can end a change.
func (t *ChangeTracker) GetNeededLSN(current FlushedCatalog) walformat.LSN {
	return cmp.Or(t.unscanned, &current).FlushedLSN
}

// SplitChanges is Catalog.SplitChanges for a stream. changes holds each one before scannedLSN that has not ended.
func (t *ChangeTracker) SplitChanges(
	current FlushedCatalog, changes []walformat.CatalogChange, scannedLSN walformat.LSN,
) (included, pending []walformat.CatalogChange) {
	catalog := cmp.Or(t.unscanned, &current)
	if included, pending = catalog.SplitChanges(changes); len(included) == 0 {
		return nil, pending
	} else if scannedLSN < catalog.FlushedLSN {
		t.unscanned = catalog
		return nil, changes
	}
	// An asynchronous COMMIT is visible before it is flushed, and so may have hidden the result of the previous change.
	first := &included[0]
	if t.accepted != nil && first.TransactionID != 0 && first.Time <= t.accepted.time && t.accepted.hasTransaction(first.TransactionID) {
		first.IsMerged = true
	}
	for index := range pending {
		if pending[index].TransactionID == 0 && t.unscanned != nil {
			pending[index].Time = current.time // Its COMMIT may have begun after the older catalog.
		}
	}
	t.unscanned, t.accepted = nil, catalog
	return included, pending
}
