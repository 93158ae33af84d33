package retention

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Contact is how much the primary knows of a holder.
type Contact uint8

// Each value implies the ones before it.
const (
	// Unknown is for a holder that has reported to no primary whose ledger survives.
	Unknown Contact = iota
	// Silent is for one whose account is its last, from this term or an earlier one.
	Silent
	// Reachable is for one whose report is from its current connection.
	Reachable
	// Confirmed is for one whose report is also of the current epoch, so it releases nothing by an older window.
	Confirmed
)

// Holder is the input for one member, or for the archive.
type Holder struct {
	wire.Account
	Contact Contact
	// HasNoHold is true for a member that may start at any checkpoint.
	HasNoHold bool
	// IsOverLimit is true for a reachable member whose hold costs the nodes too much. Any other
	// is still being shipped its hold, so that is not left to the archive.
	IsOverLimit bool
	// Pending is log that it has in cold storage, is copying, or has yet to verify. That counts as no copy, but is not lost.
	Pending ids.RangeSet
	// Damaged is log that it has not released and cannot read. It keeps that like intact log, while a holder can repair it.
	Damaged ids.RangeSet
	// Holes is the log before End that the archive has neither stored nor expired. It is held like later log.
	Holes ids.RangeSet
}

// Input is all that Decide depends on.
type Input struct {
	Configuration *topology.Configuration
	Locate        Locator
	// Holders has every member, and the archive if there is one. The primary's log has no end.
	Holders []Holder
	// Owed is that of the previous Plan.
	Owed ids.RangeSet
}

// Assignment is the result for one holder.
type Assignment struct {
	Holder
	Windows Claim
	// Missing is the log that it claims and lacks, as far as that exists or is owed.
	Missing ids.RangeSet
	// Held is the part of Missing that the nodes keep for it.
	Held ids.RangeSet
	// IsInArchive is true if the start of its hold was left to the archive.
	IsInArchive bool
	// KeepFrom is the position from which it keeps log for the others. The archive expires nothing after it.
	KeepFrom ids.Position
}

// Plan is the result of Decide.
type Plan struct {
	// Assignments is in the order of Input.Holders.
	Assignments []Assignment
	// Windows is the union of the members' windows.
	Windows Claim
	// Available is the log that a reachable holder has.
	Available ids.RangeSet
	// SharedFrom starts the holds that every node fetches, so that any new primary can supply every member.
	SharedFrom ids.Position
	// Owed is the log that has existed while a window covered it, less the recorded losses.
	Owed ids.RangeSet
	// Unavailable is the log of a window that only a silent holder can have, and Lost what none is known to have.
	// Both have the log after the account of a silent member that needs a resync, since it may have more.
	Unavailable, Lost ids.RangeSet
}

var everything = ids.NewSuffix(ids.Point{})

// Find returns the assignment of a holder, or nil.
func (p *Plan) Find(member ids.MemberID) *Assignment {
	if index := slices.IndexFunc(p.Assignments, func(a Assignment) bool { return a.Member == member }); index >= 0 {
		return &p.Assignments[index]
	}
	return nil
}

// Decide returns what each holder must keep and is missing.
func Decide(input *Input) *Plan {
	d := decision{Input: input, Plan: &Plan{}}
	for _, holder := range input.Holders {
		d.Assignments = append(d.Assignments, Assignment{Holder: holder})
		if holder.Contact >= Reachable {
			d.Available = d.Available.Union(holder.Has)
		}
	}
	d.findWindows()
	d.findOwed()
	d.findMissing()
	d.findKept()
	return d.Plan
}

type decision struct {
	*Input
	*Plan
	// archive is nil if there is none.
	archive *Assignment
	// existing is the log that is owed, or that any holder is known to have had.
	existing ids.RangeSet
}

// locate raises the position of a trim that precedes the primary's log to that of another holder's.
func (d *decision) locate(window topology.HistoryWindow, trimOffset ids.Offset) ids.Point {
	start := d.Locate(window, trimOffset)
	for _, holder := range d.Holders {
		for _, stored := range holder.Has {
			if stored.First.Offset <= trimOffset {
				start.Position = max(start.Position, stored.First.Position)
			}
		}
	}
	return start
}

// findWindows gives the archive every member's window too, from the offset at which it starts.
func (d *decision) findWindows() {
	configuration := d.Configuration
	type key struct {
		window     topology.HistoryWindow
		trimOffset ids.Offset
	}
	starts := map[key]ids.Point{}
	locate := func(window topology.HistoryWindow, trimOffset ids.Offset) ids.Point {
		start, isKnown := starts[key{window, trimOffset}]
		if !isKnown {
			start = d.locate(window, trimOffset)
			starts[key{window, trimOffset}], d.Windows = start, append(d.Windows, start)
		}
		return start
	}
	for index := range d.Assignments {
		if a := &d.Assignments[index]; a.Member == topology.ArchiveHolder {
			d.archive = a
		} else {
			a.Windows = ListWindows(configuration, configuration.FindMember(a.Member), locate)
		}
	}
	if d.archive == nil {
		return
	}
	first := d.locate(topology.HistoryWindow{UntilTrim: true}, configuration.Archive.StartOffset)
	for _, start := range append(slices.Clip(d.Windows), d.Locate(configuration.Policy.Archive.GetWindow(), 0)) {
		d.archive.Windows = append(d.archive.Windows, ids.Point{Position: max(start.Position, first.Position), Offset: max(start.Offset, first.Offset)})
	}
}

func (d *decision) findOwed() {
	var confirmed, silent, later, possible ids.RangeSet
	isExhaustive := true
	for _, holder := range d.Holders {
		member := d.Configuration.FindMember(holder.Member)
		switch silent = silent.Union(holder.Pending); holder.Contact {
		case Confirmed:
			confirmed = confirmed.Union(holder.Has)
		case Reachable:
		case Silent:
			silent = silent.Union(holder.Has)
			later = later.Union(ids.NewSuffix(ids.Point{Position: holder.End})) // Its account may be older than its log.
		case Unknown:
			// A new member or a new archive starts empty.
			if archive := &d.Configuration.Archive; member == nil && (archive.ID != "" || len(archive.Ancestors) > 0) || member != nil && member.State != topology.StateJoining {
				possible = everything
			}
		}
		// A member that needs a resync is sent no log, so nobody waits for a newer account.
		isExhaustive = isExhaustive && (holder.Contact >= Reachable || holder.Contact == Silent && isAbandoned(member))
	}
	windows := d.Windows
	if d.archive != nil && d.Configuration.Archive.ID != "" { // Until then, it is not known where the archive starts.
		windows = slices.Concat(windows, d.archive.Windows)
	}
	absent := windows.Select(d.Input.Owed.Subtract(d.Available).Subtract(d.Configuration.GetLostRanges()))
	d.Plan.Owed = windows.Select(d.Input.Owed.Intersect(d.Available).Union(confirmed)).Union(absent)
	if isExhaustive {
		d.Lost = windows.Select(absent.Subtract(silent)).SelectRecords()
	}
	d.Unavailable = d.Windows.Select(absent.Subtract(d.Lost).Union(later.Subtract(d.Configuration.GetLostRanges())).Union(silent).Union(possible).Subtract(d.Available)).SelectRecords()
	d.existing = d.Available.Union(silent).Union(absent)
}

func isAbandoned(member *topology.Member) bool {
	return member != nil && member.State == topology.StateNeedsResync
}

func (d *decision) findMissing() {
	d.SharedFrom = ids.UnboundedPoint.Position
	for index := range d.Assignments {
		a := &d.Assignments[index]
		member, lacked := d.Configuration.FindMember(a.Member), d.existing.Subtract(a.Has)
		var hold ids.RangeSet
		if !a.HasNoHold {
			hold = lacked.Intersect(ids.NewSuffix(ids.Point{Position: a.End}))
		}
		var holes ids.RangeSet
		if a == d.archive {
			start := d.locate(topology.HistoryWindow{UntilTrim: true}, d.Configuration.Archive.StartOffset)
			hold, holes = hold.SelectFrom(start), lacked.Intersect(a.Holes).SelectFrom(start)
		}
		if member != nil && a.Epoch < member.WindowsEpoch {
			lacked = d.existing // It may have released more since, by shorter windows.
		}
		if a.Missing = a.Windows.Select(lacked); a == d.archive {
			a.Missing = a.Missing.Union(holes).SelectRecords() // It fills no hole without a record, which would then pin log for ever.
		}
		if a.Missing = a.Missing.Union(hold); isAbandoned(member) {
			continue
		}
		a.Held = a.Missing
		if archive := d.archive; archive != nil && a != archive && a.Archive != "" && a.Archive == archive.Archive {
			archived := archive.Has
			if a.Contact >= Reachable && !a.IsOverLimit {
				archived = archived.Subtract(hold)
			}
			if archive.Contact >= Reachable && archive.Epoch >= member.WindowsEpoch { // Otherwise it may be expiring that log.
				a.Held = a.Held.Subtract(archived)
			}
			// An outage of the archive stops the release of that hold, but makes no node copy it.
			_, a.IsInArchive = archived.Find(hold.GetFirst().Position)
			hold = hold.Subtract(archived)
		}
		if a.Contact != Unknown {
			d.SharedFrom = min(d.SharedFrom, hold.Intersect(d.Available).GetFirst().Position)
		}
	}
}

// findKept gives each node its own limit. Log is released from the start only, so
// one limit for all would let the backfill of a long window stop every short one.
func (d *decision) findKept() {
	var held ids.RangeSet
	claimedFrom, holdsFrom := d.Windows.GetStart().Position, ids.UnboundedPoint.Position
	for index := range d.Assignments {
		a := &d.Assignments[index]
		if !a.HasNoHold {
			holdsFrom = min(holdsFrom, a.Held.SelectFrom(ids.Point{Position: a.End}).GetFirst().Position)
		}
		if held = held.Union(a.Held); a != d.archive && !a.HasNoHold && !isAbandoned(d.Configuration.FindMember(a.Member)) {
			claimedFrom = min(claimedFrom, a.End)
		}
	}
	for index := range d.Assignments {
		a := &d.Assignments[index]
		if a == d.archive {
			a.KeepFrom = min(claimedFrom, d.Locate(d.Configuration.Policy.Archive.GetWindow(), 0).Position)
		} else {
			// It may copy or repair log before it gets the next limit, so that does not depend on what it has alone.
			expected := a.Has.Union(a.Missing).Union(a.Pending).Union(a.Damaged.Intersect(d.Available))
			a.KeepFrom = min(holdsFrom, a.End, held.Intersect(expected).GetFirst().Position)
		}
	}
}
