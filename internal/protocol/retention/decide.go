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
	// IsNew is true for an Unknown member that is known not to have been sent any log.
	IsNew bool
	// SentEnd bounds the log that a Silent member can have been sent since its account.
	SentEnd ids.Point
	// HasNoHold is true for a member that may start at any checkpoint.
	HasNoHold bool
	// IsOverLimit is true for a reachable member whose hold costs the nodes too much. Any other
	// is still being shipped its hold, so that is not left to the archive.
	IsOverLimit bool
	// IsReconnecting is true for a member that has yet to catch up after a switchover. Its hold is not left to the archive.
	IsReconnecting bool
	// IsShortOfSpace is true for a member whose disk is about to fill. It keeps no Unconfirmed log.
	IsShortOfSpace bool
	// Unusable is the part of Damaged that it cannot repair, although a holder has it.
	Unusable ids.RangeSet
	// Holes is the log before End that the archive has neither stored nor expired. It is held like later log.
	Holes ids.RangeSet
	// Unreadable is the log whose objects the archive has found to be missing or damaged, and has not given up.
	Unreadable ids.RangeSet
	// EarlyUnreadable is the log before Archive.StartOffset that the archive had stored, cannot serve now, and has not given up.
	EarlyUnreadable ids.RangeSet
	// Stalled is the archived log of which a read has stalled, and has no result yet, or whose inherited fault awaits a check.
	Stalled ids.RangeSet
	// Uncommitted is the suspected log that the configuration lacks, as it does without a witness majority. Only the ledger takes it.
	Uncommitted ids.RangeSet
	// IsListingStale is true while the archive is reachable, and its last listing may be too old to justify a release.
	IsListingStale bool
	// IsLastObjectUnread is true while the archive's uploader has yet to read the object that ends at End.
	IsLastObjectUnread bool
	// ExpiredInheritance is the expired log of the archive's ancestors. A live one applies its own windows, so that is no loss.
	ExpiredInheritance ids.RangeSet
	// Writers holds the members that can write to the archive, and Uploader the one that is elected, or 0.
	Writers  []ids.MemberID
	Uploader ids.MemberID
}

// getEndPoint returns End with a lower bound for its offset.
func (h *Holder) getEndPoint() ids.Point {
	return ids.Point{Position: h.End, Offset: h.Has.Subtract(ids.NewSuffix(ids.Point{Position: h.End})).GetEnd().Offset}
}

// Input is all that Decide depends on.
type Input struct {
	Configuration *topology.Configuration
	// Locate errs on the early side, and LocateLate on the late one: no primary has released log after its result.
	Locate, LocateLate Locator
	// Holders has every member, and the archive if there is one. The primary's log has no end.
	Holders []Holder
	// Observed is that of the previous Plan of this term.
	Observed []Observation
	// Destroyed is the log that a holder has lost or damaged, rather than released. Every window that covers it is owed it.
	Destroyed ids.RangeSet
	// ConsumerHold is nil for a log that has never had a consumer.
	ConsumerHold *ConsumerHold
}

// Assignment is the result for one holder.
type Assignment struct {
	Holder
	Windows Claim
	// Missing is the log that it claims and lacks, as far as that exists or is owed.
	Missing ids.RangeSet
	// Held is the part of Missing that the nodes keep for it.
	Held ids.RangeSet
	// Unconfirmed is the log of its own window that it has by a report from before a trim or a shorter window.
	// It may have lost its disk before that change, so the nodes keep this too while they have the space.
	Unconfirmed ids.RangeSet
	// possibleClaim is the log that a member's own window or the archive's hold covers, whether or not that is known to exist.
	// It is nil if the member needs a resync.
	possibleClaim ids.RangeSet
	// AwaitingBaseline is the part of Missing that the nodes keep for a member that needs a resync,
	// until the baseline says that its window is owed that log. Its loss would otherwise not be recorded.
	AwaitingBaseline ids.RangeSet
	// IsInArchive is true if the start of its hold was left to the archive.
	IsInArchive bool
	// UsesArchive is true if any part of it was.
	UsesArchive bool
	// holdFrom is the position from which every node keeps log for it, whatever that node has.
	holdFrom ids.Position
	// KeepFrom is the position from which it keeps log for the others. The archive expires nothing after it.
	KeepFrom ids.Position
	// KeepFromForHolders is what a member's KeepFrom would be without the consumers.
	KeepFromForHolders ids.Position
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
	// ConsumerStart starts the consumers' hold, or is ids.UnboundedPoint. ConsumerHeld is the log that the holders keep for them.
	ConsumerStart ids.Point
	ConsumerHeld  ids.RangeSet
	// possibleConsumerHold is the log that their hold covers, whether or not that is known to exist.
	possibleConsumerHold ids.RangeSet
	// Owed is the log that has existed while a window covered it, less the recorded losses.
	Owed ids.RangeSet
	// Observed holds, for each window, the part that this term has seen. The rest is owed by the baseline.
	Observed []Observation
	// IsBaselineCurrent is true if the configuration says what each window is owed. If IsBaselineDue, the primary should propose Baseline.
	IsBaselineCurrent, IsBaselineDue bool
	Baseline                         topology.Baseline
	// Unavailable is the log of a window or of the consumers' hold that only a silent holder can have, and Lost what none is known to have.
	// Both have what a member that needs a resync may have got since its account.
	Unavailable, Lost ids.RangeSet
	// AwaitsListing is true if a node keeps log only because of Holder.IsListingStale.
	AwaitsListing bool
	// awaitingRepair is the damaged log that the archive is missing, and of which an unreachable member may have an intact copy.
	awaitingRepair ids.RangeSet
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
	d.locateConsumerHold()
	d.findOwed()
	d.findMissing()
	d.findKept()
	d.applyConsumerHold()
	return d.Plan
}

type decision struct {
	*Input
	*Plan
	// archive is nil if there is none.
	archive *Assignment
	// existing is the log that is owed, or that any holder is known to have had.
	existing ids.RangeSet
	// unrecorded is the log of which the baseline does not say that every window is owed it.
	unrecorded ids.RangeSet
}

// locate raises the position of a trim that precedes the primary's log to that of another holder's.
func (d *decision) locate(window topology.HistoryWindow, trimOffset ids.Offset) ids.Point {
	return d.raiseToTrim(d.Locate(window, trimOffset), trimOffset)
}

func (d *decision) raiseToTrim(start ids.Point, trimOffset ids.Offset) ids.Point {
	for _, holder := range d.Holders {
		for _, stored := range holder.Has {
			if stored.First.Offset <= trimOffset {
				start.Position = max(start.Position, stored.First.Position)
			}
			if holder.Member == topology.ArchiveHolder && stored.End.Offset <= trimOffset { // The trim is in a hole. A member's log may end inside a segment.
				start.Position = max(start.Position, stored.End.Position)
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
			member := configuration.FindMember(a.Member)
			a.Windows = ListWindows(configuration, member, locate)
			if member.History != nil && !isAbandoned(member) {
				a.possibleClaim = everything.SelectFrom(a.Windows[1])
			}
		}
	}
	if d.archive == nil {
		return
	}
	first := d.locate(topology.HistoryWindow{UntilTrim: true}, configuration.Archive.StartOffset)
	if d.hasStartedArchive() {
		unarchived := ids.NewSuffix(d.archive.getEndPoint()).Union(d.archive.Holes)
		d.archive.possibleClaim = unarchived.Subtract(configuration.GetLostRanges()).SelectFrom(first)
	}
	for _, start := range append(slices.Clip(d.Windows), d.Locate(configuration.GetArchiveWindow(), 0)) {
		d.archive.Windows = append(d.archive.Windows, start.RaiseTo(first))
	}
}

// hasStartedArchive is false until it is known where the archive starts.
func (d *decision) hasStartedArchive() bool {
	return d.archive != nil && d.Configuration.Archive.ID != ""
}

func (d *decision) findOwed() {
	var confirmed, silent, later, unknown ids.RangeSet
	isExhaustive := true
	for _, holder := range d.Holders {
		member := d.Configuration.FindMember(holder.Member)
		switch silent = silent.Union(holder.Pending); holder.Contact {
		case Confirmed:
			confirmed = confirmed.Union(holder.Has)
		case Silent:
			silent = silent.Union(holder.Has)
		case Unknown, Reachable:
		}
		if suffix := ids.NewSuffix(holder.getEndPoint()); holder.Contact == Unknown && d.mayHaveLog(&holder) {
			unknown = unknown.Union(suffix)
		} else if holder.Contact == Silent || holder.Contact == Reachable && isAbandoned(member) {
			later = later.Union(suffix)
		}
		// A member that needs a resync is sent no log, so nobody waits for a newer account.
		isExhaustive = isExhaustive && (holder.Contact >= Reachable || holder.Contact == Silent && isAbandoned(member))
	}
	held := d.listConsumerClaims()
	claimed := slices.Concat(d.Windows, held)
	windows := claimed
	if d.hasStartedArchive() {
		windows = slices.Concat(windows, d.archive.Windows)
	}
	recorded := d.Configuration.GetLostRanges()
	if d.archive != nil {
		recorded = recorded.Union(d.archive.ExpiredInheritance)
	}
	lacked := everything.Subtract(d.Available).Subtract(recorded)
	accounts := d.listWindowAccounts(confirmed, lacked)
	var absent ids.RangeSet
	for _, account := range accounts {
		d.Owed, absent = d.Owed.Union(account.owed), absent.Union(account.lacked)
		d.Plan.Observed = append(d.Plan.Observed, Observation{account.window, account.observed})
	}
	lackedByWindows, lackedByHold := absent, held.Select(lacked.Subtract(GetRecordedLosses(d.Configuration)))
	if absent = absent.Union(lackedByHold); isExhaustive {
		d.Lost = windows.Select(absent.Subtract(silent)).Union(d.selectEarlyUnreadable(lacked.Subtract(silent))).SelectRecords()
	}
	possible := later.Subtract(recorded).Union(unknown).Union(silent)
	for index := range d.Assignments {
		if a := &d.Assignments[index]; a.Contact < Confirmed && isAbandoned(d.Configuration.FindMember(a.Member)) {
			possible = possible.Union(a.Windows.Select(absent)) // It may have copied that since its account.
		}
	}
	d.Unavailable = claimed.Select(absent.Subtract(d.Lost).Union(possible).Subtract(d.Available)).SelectRecords()
	d.existing = d.Available.Union(silent).Union(absent)
	d.reviewBaseline(accounts, confirmed, lackedByWindows.Subtract(possible))
	d.Owed = d.Owed.Union(held.Select(d.Available)).Union(lackedByHold)
}

// selectEarlyUnreadable returns the part of set that archive_age covers before the start of the archive's windows, and whose object is unreadable.
func (d *decision) selectEarlyUnreadable(set ids.RangeSet) ids.RangeSet {
	if d.archive == nil || len(d.archive.EarlyUnreadable) == 0 {
		return nil
	}
	return set.Intersect(d.archive.EarlyUnreadable).SelectFrom(d.locate(d.Configuration.GetArchiveWindow(), d.Configuration.ForcedTrimOffset))
}

// mayHaveLog is false for an Unknown holder that is new, and so empty.
func (d *decision) mayHaveLog(holder *Holder) bool {
	if archive := &d.Configuration.Archive; holder.Member == topology.ArchiveHolder {
		return archive.ID != "" || len(archive.Ancestors) > 0
	}
	return !holder.IsNew
}

func isAbandoned(member *topology.Member) bool {
	return member != nil && member.State == topology.StateNeedsResync
}

// listRepairableLog returns the members' damaged log of which an unreachable member may have an intact copy.
// withLaterLog also has all log after a silent member's account, even beyond Holder.SentEnd.
func (d *decision) listRepairableLog() (repairable, withLaterLog ids.RangeSet) {
	var damaged, unreachable, later ids.RangeSet
	for _, holder := range d.Holders {
		if holder.Member == topology.ArchiveHolder {
			continue
		}
		if damaged = damaged.Union(holder.Damaged); holder.Contact == Silent {
			sent := ids.NewRangeSet(ids.Range{First: holder.getEndPoint(), End: holder.SentEnd})
			unreachable, later = unreachable.Union(holder.Has).Union(sent), later.Union(ids.NewSuffix(ids.Point{Position: holder.End}))
		} else if holder.Contact == Unknown && d.mayHaveLog(&holder) {
			unreachable = unreachable.Union(ids.NewSuffix(ids.Point{Position: holder.End}))
		}
	}
	damaged = damaged.Subtract(d.Configuration.GetLostRanges())
	return damaged.Intersect(unreachable), damaged.Intersect(unreachable.Union(later))
}

func (d *decision) findMissing() {
	d.SharedFrom = ids.UnboundedPoint.Position
	repairable, withLaterLog := d.listRepairableLog()
	for index := range d.Assignments {
		a := &d.Assignments[index]
		// An account may be older than the damaged log, which a member still needs.
		existing, unreported := d.existing, withLaterLog.Subtract(d.existing).Subtract(a.Unusable)
		if a == d.archive { // Without a ledger, no account says that this log exists.
			existing, unreported = existing.Union(repairable), nil
		}
		member, lacked := d.Configuration.FindMember(a.Member), existing.Subtract(a.Has).Subtract(a.Unusable)
		var hold ids.RangeSet
		if !a.HasNoHold {
			hold = lacked.Union(unreported).Intersect(ids.NewSuffix(ids.Point{Position: a.End}))
		}
		var holes ids.RangeSet
		if a == d.archive {
			start := d.locate(topology.HistoryWindow{UntilTrim: true}, d.Configuration.Archive.StartOffset)
			hold, holes = hold.SelectFrom(start), lacked.Intersect(a.Holes).SelectFrom(start).Union(d.selectEarlyUnreadable(lacked))
		}
		if member != nil && a.Epoch < member.LengthenedEpoch {
			lacked = d.existing // It may have released more since, by shorter windows.
		}
		a.Missing = a.Windows.Select(lacked)
		if a == d.archive {
			// No read crosses a hole, even without a record. But only one that the uploader has found, and can fill, may pin log.
			a.Missing = a.Missing.Union(holes).SelectRecords().Union(holes.Intersect(a.Unreadable).Intersect(d.Available))
		}
		if a.Missing = a.Missing.Union(hold); isAbandoned(member) {
			continue
		}
		a.Held, a.Unconfirmed = a.Missing, d.findUnconfirmed(a, member)
		if archive := d.archive; archive != nil && a != archive && a.Archive != "" && a.Archive == archive.Archive {
			archived := archive.Has
			if a.Contact >= Reachable && !a.IsOverLimit {
				archived = archived.Subtract(hold)
			}
			if archive.Contact >= Reachable && archive.Epoch >= member.WindowsEpoch && !a.IsReconnecting { // Otherwise it may be expiring that log.
				a.Held, a.Unconfirmed = a.Held.Subtract(archived), a.Unconfirmed.Subtract(archived)
			}
			// An outage of the archive stops the release of that hold, but makes no node copy it.
			_, a.IsInArchive = archived.Find(hold.GetFirst().Position)
			a.UsesArchive, hold = len(hold.Intersect(archived)) > 0, hold.Subtract(archived)
		}
		if a.Contact != Unknown {
			d.SharedFrom = min(d.SharedFrom, hold.Intersect(d.Available).GetFirst().Position)
		}
	}
	if d.archive != nil {
		d.awaitingRepair = repairable.Intersect(d.archive.Held)
	}
}

// findUnconfirmed returns Assignment.Unconfirmed. member is nil for the archive.
func (d *decision) findUnconfirmed(a *Assignment, member *topology.Member) ids.RangeSet {
	if member == nil || member.History == nil {
		return nil // Every node keeps the policy's window.
	}
	unconfirmed := d.existing.Subtract(a.Missing).Subtract(a.Unusable).SelectFrom(a.Windows[1])
	switch {
	case a.Epoch < member.WindowsEpoch:
		return unconfirmed
	case a.TrimOffset < d.Configuration.TrimOffset && member.GetScope() == topology.ScopeOwn:
		// The trims that it has reported take effect, so frequent ones do not stop the release.
		return unconfirmed.SelectFrom(d.locate(topology.HistoryWindow{UntilTrim: true}, a.TrimOffset))
	default:
		return nil
	}
}

// findKept gives each node its own limit. Log is released from the start only, so
// one limit for all would let the backfill of a long window stop every short one.
func (d *decision) findKept() {
	var held, unconfirmed, unfetchable ids.RangeSet
	if d.archive != nil { // No node can copy a cold or lost object, so it must not pin the archived log after it.
		unfetchable = everything.Subtract(ids.NewSuffix(ids.Point{Position: d.archive.End, Offset: d.archive.Has.GetEnd().Offset})).Subtract(d.Available)
	}
	claimedFrom, holdsFrom := d.Windows.GetStart().Position, ids.UnboundedPoint.Position
	for index := range d.Assignments {
		a := &d.Assignments[index]
		if a.holdFrom = ids.UnboundedPoint.Position; !a.HasNoHold {
			a.holdFrom = a.Held.Subtract(unfetchable).SelectFrom(ids.Point{Position: a.End}).GetFirst().Position
			if a.IsLastObjectUnread && a.holdFrom == a.End {
				a.holdFrom-- // The nodes keep whole segments.
			}
			holdsFrom = min(holdsFrom, a.holdFrom)
		}
		held, unconfirmed = held.Union(a.Held), unconfirmed.Union(a.Unconfirmed)
		if isAbandoned(d.Configuration.FindMember(a.Member)) {
			a.AwaitingBaseline = a.Windows.Select(a.Missing).Intersect(d.unrecorded)
			held = held.Union(a.AwaitingBaseline)
		} else if a != d.archive && !a.HasNoHold {
			claimedFrom = min(claimedFrom, a.End)
		}
	}
	for index := range d.Assignments {
		a := &d.Assignments[index]
		if a == d.archive {
			a.KeepFrom = min(claimedFrom, d.Locate(d.Configuration.GetArchiveWindow(), 0).Position)
			continue
		}
		kept := held
		if !a.IsShortOfSpace {
			kept = kept.Union(unconfirmed)
		}
		a.KeepFrom = min(holdsFrom, a.End, kept.Intersect(d.listExpectedLog(a)).GetFirst().Position)
	}
}

// listExpectedLog returns what node has, may copy or repair before it gets the next limit, or keeps for the archive until it can be repaired.
func (p *Plan) listExpectedLog(node *Assignment) ids.RangeSet {
	return node.Has.Union(node.Missing).Union(node.Pending).Union(node.Damaged.Intersect(p.Available.Union(p.awaitingRepair)))
}

// FindPin returns the limit that holder alone sets for the KeepFrom of node.
func (p *Plan) FindPin(holder, node *Assignment) ids.Position {
	return min(holder.holdFrom, holder.Held.Intersect(p.listExpectedLog(node)).GetFirst().Position)
}
