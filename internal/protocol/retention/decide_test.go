package retention

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// The test's log has one record for each byte. It ends at logEnd, and position logEnd stands for all later log.
const logEnd = 24

func makePoint(position int) ids.Point {
	return ids.Point{Position: ids.Position(position), Offset: ids.Offset(position)}
}

func drawRanges() (set ids.RangeSet) {
	for range rand.N(3) {
		set = set.Union(ids.NewRangeSet(ids.Range{First: makePoint(rand.N(logEnd)), End: makePoint(rand.N(logEnd + 1))}))
	}
	return set
}

func drawWindow() topology.HistoryWindow {
	if rand.N(4) == 0 {
		return topology.HistoryWindow{UntilTrim: true}
	}
	return topology.HistoryWindow{Bytes: 1 + rand.N[int64](logEnd)}
}

func locateWindow(window topology.HistoryWindow, trimOffset ids.Offset) ids.Point {
	if window.Bytes == 0 {
		return makePoint(int(trimOffset))
	}
	return makePoint(max(logEnd-int(window.Bytes), int(trimOffset)))
}

func drawInput() *Input {
	configuration := &topology.Configuration{Policy: topology.Policy{History: drawWindow()}, TrimOffset: rand.N[ids.Offset](logEnd / 2)}
	configuration.Losses = []topology.Loss{{Ranges: drawRanges()}}
	configuration.Baseline.Absent = drawRanges()
	input := &Input{Configuration: configuration, Locate: locateWindow, LocateLate: locateWindow, Destroyed: drawRanges()}
	states := []topology.State{topology.StateActive, topology.StateActive, topology.StateJoining, topology.StateNeedsResync}
	for id := range ids.MemberID(2 + rand.N(4)) {
		holder := Holder{Account: wire.Account{Member: id}, Contact: rand.N(Confirmed + 1), HasNoHold: id > 1 && rand.N(5) == 0, IsOverLimit: rand.N(3) == 0}
		holder.Name, holder.TrimOffset, holder.IsShortOfSpace = fmt.Sprint(id), rand.N[ids.Offset](logEnd/2), rand.N(3) == 0
		if holder.Contact != Unknown {
			holder.Has = drawRanges()
			holder.End, holder.SentEnd = holder.Has.GetEnd().Position, makePoint(rand.N(logEnd))
		} else if id != topology.ArchiveHolder {
			holder.End, holder.IsNew = rand.N[ids.Position](logEnd), rand.N(2) == 0
		}
		if rand.N(4) == 0 {
			holder.Pending, holder.Damaged, holder.Unusable = drawRanges(), drawRanges(), drawRanges()
		}
		if id == topology.ArchiveHolder || rand.N(2) == 0 {
			holder.Archive = "archive"
		}
		if id == topology.ArchiveHolder {
			holder.Holes = drawRanges()
		}
		member := topology.Member{ID: id, State: states[rand.N(len(states))], WindowsEpoch: rand.N[ids.Epoch](3)}
		holder.Epoch, member.LengthenedEpoch = rand.N[ids.Epoch](4), rand.N(member.WindowsEpoch+1)
		if rand.N(3) == 0 {
			member.History = new(drawWindow())
		}
		if id == 1 {
			holder.Has, holder.End, holder.Contact, member.State = holder.Has.Union(ids.NewSuffix(makePoint(rand.N(logEnd)))), logEnd, Confirmed, topology.StateActive
		}
		if id != topology.ArchiveHolder {
			configuration.Members = append(configuration.Members, member)
		} else if configuration.Archive = (topology.Archive{ID: "archive", StartOffset: rand.N[ids.Offset](logEnd)}); rand.N(2) == 0 {
			continue
		}
		if id == topology.ArchiveHolder {
			configuration.Policy.Archive.URL = "file:///archive"
		}
		input.Holders = append(input.Holders, holder)
	}
	for _, window := range configuration.ListWindows() {
		if rand.N(3) > 0 {
			listed := topology.BaselineWindow{ScopedWindow: window, Absent: drawRanges()}
			configuration.Baseline.Windows = append(configuration.Baseline.Windows, listed)
		}
		input.Observed = append(input.Observed, Observation{window, drawRanges()})
	}
	return input
}

// oracle states the rules of the package for one position.
type oracle struct {
	*Input
	position ids.Position
}

func (o oracle) isIn(set ids.RangeSet) bool {
	_, found := set.Find(o.position)
	return found
}

func (o oracle) hasHolder(matches func(Holder) bool) bool {
	return slices.ContainsFunc(o.Holders, matches)
}

func (o oracle) isInWindow(h Holder) bool {
	c := o.Configuration
	member := c.FindMember(h.Member)
	if member == nil {
		return o.position >= ids.Position(c.Archive.StartOffset) // Its window is forever.
	}
	return o.position >= locateWindow(c.Policy.History, c.TrimOffset).Position ||
		member.History != nil && o.position >= locateWindow(*member.History, c.GetTrimOffset(member)).Position
}

func (o oracle) isInHold(h Holder) bool {
	return !h.HasNoHold && (o.position >= h.End || o.isIn(h.Holes)) && (h.Member != topology.ArchiveHolder || o.isInWindow(h))
}

func (o oracle) isStored(minContact, maxContact Contact) bool {
	return o.hasHolder(func(h Holder) bool {
		return h.Contact >= minContact && h.Contact <= maxContact && o.isIn(h.Has) || minContact == Silent && o.isIn(h.Pending)
	})
}

func (o oracle) isCoveredBy(window topology.ScopedWindow) bool {
	return o.position >= locateWindow(window.HistoryWindow, o.Configuration.GetStartOffset(window.Scope)).Position
}

// isListedIn reports whether baseline says that window is owed the position, if it covers that.
func (o oracle) isListedIn(baseline topology.Baseline, window topology.ScopedWindow) bool {
	return !o.isIn(baseline.Absent) && slices.ContainsFunc(baseline.Windows, func(listed topology.BaselineWindow) bool {
		return listed.ScopedWindow == window && !o.isIn(listed.Absent)
	})
}

func (o oracle) wasObservedFor(window topology.ScopedWindow) bool {
	return o.isIn(o.Destroyed) || slices.ContainsFunc(o.Observed, func(earlier Observation) bool {
		return earlier.Window.Includes(window) && o.isIn(earlier.Ranges)
	})
}

func (o oracle) wasOwedTo(window topology.ScopedWindow) bool {
	return o.isCoveredBy(window) && (o.isListedIn(o.Configuration.Baseline, window) || o.wasObservedFor(window))
}

func (o oracle) wasOwed() bool {
	return slices.ContainsFunc(o.Configuration.ListWindows(), o.wasOwedTo)
}

func (o oracle) isOwedTo(window topology.ScopedWindow) bool {
	return o.isCoveredBy(window) && o.isStored(Confirmed, Confirmed) ||
		o.wasOwedTo(window) && (o.isStored(Reachable, Confirmed) || !o.isIn(o.Configuration.GetLostRanges()))
}

func (o oracle) isAbsent() bool {
	return o.wasOwed() && !o.isStored(Reachable, Confirmed) && !o.isIn(o.Configuration.GetLostRanges())
}

func (o oracle) isLost() bool {
	return o.isAbsent() && !o.isStored(Silent, Silent) && !o.hasHolder(func(h Holder) bool {
		return h.Contact == Unknown || h.Contact == Silent && !isAbandoned(o.Configuration.FindMember(h.Member))
	})
}

func (o oracle) isUnavailable() bool {
	mayHave := func(h Holder) bool {
		member := o.Configuration.FindMember(h.Member)
		isOutdated := h.Contact == Silent || h.Contact == Reachable && isAbandoned(member)
		return o.position >= h.End && (h.Contact == Unknown && !h.IsNew || isOutdated && !o.isIn(o.Configuration.GetLostRanges())) ||
			h.Contact < Confirmed && isAbandoned(member) && o.isInWindow(h) && o.isAbsent()
	}
	return o.hasHolder(func(h Holder) bool { return h.Member != topology.ArchiveHolder && o.isInWindow(h) }) && !o.isStored(Reachable, Confirmed) &&
		(o.isAbsent() && !o.isLost() || o.isStored(Silent, Silent) || o.hasHolder(mayHave))
}

func (o oracle) isDamaged() bool {
	return !o.isIn(o.Configuration.GetLostRanges()) &&
		o.hasHolder(func(h Holder) bool { return h.Member != topology.ArchiveHolder && o.isIn(h.Damaged) })
}

func (o oracle) isRepairableFromLaterLog() bool {
	return o.isDamaged() &&
		o.hasHolder(func(h Holder) bool {
			return h.Member != topology.ArchiveHolder && h.Contact == Silent && o.position >= h.End
		})
}

func (o oracle) isRepairable() bool {
	return o.isDamaged() &&
		o.hasHolder(func(h Holder) bool {
			wasSent := o.isIn(h.Has) || o.position >= h.End && o.position < h.SentEnd.Position
			return h.Member != topology.ArchiveHolder && (h.Contact == Silent && wasSent || h.Contact == Unknown && !h.IsNew && o.position >= h.End)
		})
}

func (o oracle) isMissing(h Holder) bool {
	member := o.Configuration.FindMember(h.Member)
	if member != nil && o.isInHold(h) && !o.isIn(h.Has) && !o.isIn(h.Unusable) && (o.isRepairable() || o.isRepairableFromLaterLog()) {
		return true
	}
	isOutdated := member != nil && h.Epoch < member.LengthenedEpoch
	return ((o.isInWindow(h) || o.isInHold(h)) && !o.isIn(h.Has) && !o.isIn(h.Unusable) || o.isInWindow(h) && isOutdated) &&
		(o.isStored(Silent, Confirmed) || o.isAbsent() || member == nil && o.isRepairable())
}

func (o oracle) isArchivedFor(h Holder) bool {
	return h.Archive != "" && o.hasHolder(func(a Holder) bool {
		return a.Member == topology.ArchiveHolder && a.Contact >= Reachable && o.isIn(a.Has) &&
			h.Member != topology.ArchiveHolder && a.Epoch >= o.Configuration.FindMember(h.Member).WindowsEpoch
	})
}

func (o oracle) isUnconfirmed(h Holder) bool {
	c := o.Configuration
	member := c.FindMember(h.Member)
	if member == nil || member.History == nil || isAbandoned(member) || o.isMissing(h) || o.isIn(h.Unusable) || o.isArchivedFor(h) {
		return false
	}
	isTrimUnreported := h.TrimOffset < c.TrimOffset && !member.History.UntilTrim && o.position >= ids.Position(h.TrimOffset)
	return o.isIn(h.Has) && (o.isStored(Silent, Confirmed) || o.isAbsent()) && (h.Epoch < member.WindowsEpoch || isTrimUnreported) &&
		o.position >= locateWindow(*member.History, c.GetTrimOffset(member)).Position
}

func (o oracle) isHeld(h Holder) bool {
	isShipped := o.isInHold(h) && !o.isIn(h.Has) && !o.isIn(h.Unusable) && h.Contact >= Reachable && !h.IsOverLimit
	return o.isMissing(h) && !isAbandoned(o.Configuration.FindMember(h.Member)) && (!o.isArchivedFor(h) || isShipped)
}

// compareWindows adds each window's actual and expected values to results.
func (o oracle) compareWindows(plan *Plan, results map[string][2]bool) (isUnrecorded bool) {
	isUnrecorded = !o.Configuration.HasCompleteBaseline() || o.isIn(o.Configuration.Baseline.Absent)
	for index, window := range o.Configuration.ListWindows() {
		isObserved := o.isOwedTo(window) && (o.wasObservedFor(window) || o.isStored(Confirmed, Confirmed))
		results[fmt.Sprint("observed for window ", index)] = [2]bool{o.isIn(plan.Observed[index].Ranges), isObserved}
		isUnrecorded = isUnrecorded || o.isCoveredBy(window) && !o.isListedIn(o.Configuration.Baseline, window)
		if !plan.IsBaselineDue || !o.isCoveredBy(window) {
			continue
		}
		// Log that no holder can have is owed to every window or to none, so only one direction is required of it.
		if isListed := o.isListedIn(plan.Baseline, window); o.isOwedTo(window) || o.isStored(Silent, Confirmed) || !o.wasOwed() {
			results[fmt.Sprint("listed for window ", index)] = [2]bool{isListed, o.isOwedTo(window)}
		}
	}
	if plan.IsBaselineDue && o.isStored(Confirmed, Confirmed) {
		results["absent"] = [2]bool{o.isIn(plan.Baseline.Absent), false}
	}
	return isUnrecorded
}

func (o oracle) findMismatch(plan *Plan) string {
	results := map[string][2]bool{
		"lost":        {o.isIn(plan.Lost), o.isLost()},
		"unavailable": {o.isIn(plan.Unavailable), o.isUnavailable()},
		"owed":        {o.isIn(plan.Owed), slices.ContainsFunc(o.Configuration.ListWindows(), o.isOwedTo)},
	}
	isUnrecorded := o.compareWindows(plan, results)
	for index, h := range o.Holders {
		a := &plan.Assignments[index]
		results[fmt.Sprint("missing from ", h.Member)] = [2]bool{o.isIn(a.Missing), o.isMissing(h)}
		results[fmt.Sprint("held for ", h.Member)] = [2]bool{o.isIn(a.Held), o.isHeld(h)}
		results[fmt.Sprint("unconfirmed by ", h.Member)] = [2]bool{o.isIn(a.Unconfirmed), o.isUnconfirmed(h)}
		isAwaitingReport := !h.IsShortOfSpace && o.hasHolder(o.isUnconfirmed)
		isNeeded := o.hasHolder(o.isHeld) || isAwaitingReport || isUnrecorded && o.hasHolder(func(other Holder) bool {
			return isAbandoned(o.Configuration.FindMember(other.Member)) && o.isInWindow(other) && o.isMissing(other)
		})
		if h.Member == topology.ArchiveHolder {
			isNeeded = o.hasHolder(o.isInWindow)
		}
		awaitsRepair := o.isRepairable() && o.hasHolder(func(a Holder) bool { return a.Member == topology.ArchiveHolder && o.isHeld(a) })
		if isNeeded && (o.isIn(h.Has) || o.isIn(h.Pending) || o.isIn(h.Damaged) && (o.isStored(Reachable, Confirmed) || awaitsRepair)) {
			results[fmt.Sprint("kept by ", h.Member)] = [2]bool{o.position >= a.KeepFrom, true}
		}
		// Nothing is pinned without a reason.
		if h.Member != topology.ArchiveHolder && o.position == a.KeepFrom && o.position != h.End {
			results[fmt.Sprint("pinned on ", h.Member)] = [2]bool{true, o.hasHolder(o.isMissing) || isAwaitingReport}
		}
	}
	for name, result := range results {
		if result[0] != result[1] {
			return fmt.Sprintf("position %d is %s: %t, expected %t", o.position, name, result[0], result[1])
		}
	}
	return ""
}

// The archive has the start of a segment, without the term's start marker that ends it.
func TestArchiveHoldsAHoleWithoutARecordThatANodeCanFill(t *testing.T) {
	marker := ids.RangeSet{{First: makePoint(5), End: ids.Point{Position: 6, Offset: 5}}}
	archived := ids.NewRangeSet(ids.Range{End: makePoint(logEnd)}).Subtract(marker)
	configuration := &topology.Configuration{Members: []topology.Member{{ID: 1}}, Archive: topology.Archive{ID: "archive"}}
	configuration.Policy.History.Bytes = 1
	plan := Decide(&Input{Configuration: configuration, Locate: locateWindow, LocateLate: locateWindow, Holders: []Holder{
		{Account: wire.Account{Member: 1, Has: everything, End: logEnd}, Contact: Confirmed},
		{Account: wire.Account{Has: archived, End: logEnd}, Contact: Confirmed, Holes: marker, Unreadable: marker},
	}})
	if keepFrom := plan.Find(1).KeepFrom; keepFrom != 5 {
		t.Errorf("the node keeps the log from position %d, expected 5", keepFrom)
	}
}

func TestDecideAgreesWithTheRulesForEachPosition(t *testing.T) {
	for range 20_000 {
		input := drawInput()
		plan := Decide(input)
		for position := range ids.Position(logEnd + 1) {
			if mismatch := (oracle{input, position}).findMismatch(plan); mismatch != "" {
				t.Fatalf("%s\ninput: %+v\nconfiguration: %+v\nplan: %+v", mismatch, input, input.Configuration, plan)
			}
		}
	}
}
