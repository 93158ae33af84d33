package wire

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Account is what one holder last reported.
type Account struct {
	// Member is topology.ArchiveHolder for the archive, which has no Name.
	Member ids.MemberID `json:"member"`
	Name   string       `json:"name,omitempty"`
	Has    ids.RangeSet `json:"has,omitempty"`
	// Epoch is the one that it knew then.
	Epoch ids.Epoch `json:"epoch,omitempty"`
	// End starts its hold. An empty log has the position at which it is about to start.
	End ids.Position `json:"end"`
	// Archive is the archive that the holder is, or has shown that it can read.
	Archive topology.ArchiveID `json:"archive,omitempty"`
}

// Ledger is all that one primary must pass to the next. It is immutable. An old one only keeps
// more log, and without one no log is released until every holder has reported.
type Ledger struct {
	Log      ids.LogID    `json:"log,omitempty"`
	Accounts []Account    `json:"accounts,omitempty"`
	Owed     ids.RangeSet `json:"owed,omitempty"`
	// Windows holds the members' windows for which Owed was computed, each once.
	Windows []topology.HistoryWindow `json:"windows,omitempty"`
	// Saved and SavedOffset end the saved log at that time.
	Saved       ids.Position `json:"saved_position"`
	SavedOffset ids.Offset   `json:"saved_offset,omitempty"`
	// StoreRequest, unless 0, asks the standby to store the ledger at once, and then to return this in Ack.StoredLedger.
	StoreRequest Stamp `json:"store_request,omitempty"`
}

// AppendFrame implements Message.
func (l *Ledger) AppendFrame(buffer []byte) []byte { return appendJSONFrame(buffer, TypeLedger, l) }

func (l *Ledger) getLog() ids.LogID { return l.Log }

// FindAccount returns nil if l is nil or the holder has never reported. It takes a name, because a resync changes the ID.
func (l *Ledger) FindAccount(name string) *Account {
	if l != nil {
		if index := slices.IndexFunc(l.Accounts, func(account Account) bool { return account.Name == name }); index >= 0 {
			return &l.Accounts[index]
		}
	}
	return nil
}

// IsCloseTo reports whether later differs from l only in ends that have advanced by less than maxBytes.
func (l *Ledger) IsCloseTo(later *Ledger, maxBytes int64) bool {
	if l == nil || later == nil {
		return l == later
	}
	isClose := func(from, to ids.Position) bool { return from <= to && int64(to-from) < maxBytes }
	return isClose(l.Saved, later.Saved) && slices.EqualFunc(l.Accounts, later.Accounts, func(left, right Account) bool {
		return left.Member == right.Member && left.Epoch == right.Epoch && left.Archive == right.Archive && isClose(left.End, right.End) &&
			slices.EqualFunc(left.Has, right.Has, func(left, right ids.Range) bool {
				return left.First == right.First && isClose(left.End.Position, right.End.Position)
			})
	})
}
