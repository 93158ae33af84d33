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
	// Pending is log that it may have: in cold storage, on its way, or not verified. That counts as no copy, but is not lost.
	Pending ids.RangeSet `json:"pending,omitempty"`
	// Damaged is log that it has not released and cannot read. It keeps that like intact log, while a holder may repair it.
	// For the archive, it is the suspected log that topology.Archive.Suspected does not have yet.
	Damaged ids.RangeSet `json:"damaged,omitempty"`
	// Epoch is the one that it knew then, and EmptyEpoch is that of its Holding.
	Epoch      ids.Epoch `json:"epoch,omitempty"`
	EmptyEpoch ids.Epoch `json:"empty_epoch,omitempty"`
	// EmptyDisk is its disk if it had no log then.
	EmptyDisk ids.DiskID `json:"empty_disk,omitempty"`
	// TrimOffset is that of Epoch.
	TrimOffset ids.Offset `json:"trim_offset,omitempty"`
	// IsUnknown is true for a new member that has not reported. It has been sent no log before End.
	// The archive's account then has only Damaged.
	IsUnknown bool `json:"unknown,omitempty"`
	// End starts its hold. An empty log has the position at which it is about to start.
	End ids.Position `json:"end"`
	// Archive is the archive that the holder is, or has shown that it can read.
	Archive topology.ArchiveID `json:"archive,omitempty"`
}

// WasEmptyOn reports whether the holder had no log, on disk. a may be nil.
func (a *Account) WasEmptyOn(disk ids.DiskID) bool {
	return a != nil && disk != "" && a.EmptyDisk == disk
}

// DescribeSilentCopy returns what a later report of the member is compared with.
func (a *Account) DescribeSilentCopy() topology.SilentCopy {
	return topology.SilentCopy{
		Member: a.Member, Name: a.Name, Ranges: a.Has, EmptyEpoch: a.EmptyEpoch,
		HasLaterLog: a.Has.GetEnd().Position == a.End && a.Archive == "",
	}
}

// Deletion identifies the latest trim and change of a window after which a member's own window may have the last copy of log.
type Deletion struct {
	TrimOffset   ids.Offset `json:"trim_offset,omitempty"`
	WindowsEpoch ids.Epoch  `json:"windows_epoch,omitempty"`
}

// Ledger is all that one primary must pass to the next. It is immutable. An old one only keeps
// more log, and without one no log is released until every holder has reported.
type Ledger struct {
	Log      ids.LogID `json:"log,omitempty"`
	Accounts []Account `json:"accounts,omitempty"`
	// Destroyed is log of earlier accounts that went with a disk or a member. It is listed until the baseline says whether that is a loss.
	Destroyed ids.RangeSet `json:"destroyed,omitempty"`
	// VerifiedDeletion is the last for which the members with windows of their own have read their copies.
	VerifiedDeletion Deletion `json:"verified_deletion,omitzero"`
	// Epoch and Saved are the primary's at that time.
	Epoch ids.Epoch    `json:"epoch,omitempty"`
	Saved ids.Position `json:"saved_position"`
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

// GetSuspectedLog returns the Damaged of the archive's account. l may be nil.
func (l *Ledger) GetSuspectedLog() ids.RangeSet {
	if archive := l.FindAccount(""); archive != nil {
		return archive.Damaged
	}
	return nil
}

// CountReports returns the number of holders that have reported. l may be nil.
func (l *Ledger) CountReports() (reportCount int) {
	if l != nil {
		for index := range l.Accounts {
			if !l.Accounts[index].IsUnknown {
				reportCount++
			}
		}
	}
	return reportCount
}

// IsCloseTo reports whether later differs from l only in ends that have advanced by less than maxBytes.
func (l *Ledger) IsCloseTo(later *Ledger, maxBytes int64) bool {
	if l == nil || later == nil || l.VerifiedDeletion != later.VerifiedDeletion {
		return l == later
	}
	isClose := func(from, to ids.Position) bool { return from <= to && int64(to-from) < maxBytes }
	return l.Epoch == later.Epoch && isClose(l.Saved, later.Saved) && slices.Equal(l.Destroyed, later.Destroyed) && slices.EqualFunc(l.Accounts, later.Accounts, func(left, right Account) bool {
		return left.Member == right.Member && left.Epoch == right.Epoch && left.Archive == right.Archive && isClose(left.End, right.End) && slices.Equal(left.Damaged, right.Damaged) &&
			slices.EqualFunc(left.Has, right.Has, func(left, right ids.Range) bool {
				return left.First == right.First && isClose(left.End.Position, right.End.Position)
			})
	})
}
