package retention

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Observation is the log that a Confirmed holder has had while Window covered it.
type Observation struct {
	Window topology.ScopedWindow
	Ranges ids.RangeSet
}

// windowAccount is the log that one window is owed. Each has its own, because a silent member
// releases log by the windows that it knows: what it has is owed to those, and to no newer one.
type windowAccount struct {
	window topology.ScopedWindow
	start  ids.Point
	// isFormer is true for a window that only the baseline has.
	isFormer bool
	// absent is the log that it is not owed by the baseline.
	absent ids.RangeSet
	// observed is the part of owed that this term has seen, and lacked the part that no reachable holder has.
	owed, observed, lacked ids.RangeSet
}

// listWindowAccounts takes the log of the Confirmed holders, and the log that is neither available nor recorded as lost.
func (d *decision) listWindowAccounts(confirmed, lacked ids.RangeSet) (accounts []windowAccount) {
	baseline, currentCount := &d.Configuration.Baseline, len(d.Configuration.ListWindows())
	for index, window := range d.Configuration.ListTrackedWindows() {
		if window.Scope == topology.ScopeArchive && !d.hasStartedArchive() {
			continue
		}
		offset := d.Configuration.GetStartOffset(window.Scope)
		account := windowAccount{window: window, start: d.locate(window.HistoryWindow, offset), isFormer: index >= currentCount}
		observed := d.Destroyed.Union(d.collectObserved(window))
		// Each selection follows its subtraction, since a window's start is no bound for the records of a range that it begins.
		account.lacked = lacked.Intersect(observed).SelectFrom(account.start)
		account.observed = d.Available.Intersect(observed).Union(confirmed).SelectFrom(account.start).Union(account.lacked)
		account.owed, account.absent = account.observed, everything
		listed := slices.IndexFunc(baseline.Windows, func(listed topology.BaselineWindow) bool { return listed.ScopedWindow == window })
		if listed >= 0 {
			account.absent = baseline.Absent.Union(baseline.Windows[listed].Absent)
			lateStart := d.raiseToTrim(d.LocateLate(window.HistoryWindow, offset), offset)
			selectInherited := func(set ids.RangeSet) ids.RangeSet {
				return set.Subtract(account.absent).SelectFrom(lateStart).SelectFrom(account.start)
			}
			account.lacked = account.lacked.Union(selectInherited(lacked))
			account.owed = account.owed.Union(selectInherited(d.Available)).Union(account.lacked)
		}
		accounts = append(accounts, account)
	}
	return accounts
}

// collectObserved returns what the previous plan has observed for the windows that include window.
func (d *decision) collectObserved(window topology.ScopedWindow) (observed ids.RangeSet) {
	for _, earlier := range d.Input.Observed {
		if earlier.Window.Includes(window) {
			observed = observed.Union(earlier.Ranges)
		}
	}
	return observed
}

// reviewBaseline finds out whether the baseline is current, and what should replace it. lost is the owed log that no holder can have.
func (d *decision) reviewBaseline(accounts []windowAccount, confirmed, lost ids.RangeSet) {
	baseline := &d.Configuration.Baseline
	d.IsBaselineCurrent, d.unrecorded = d.Configuration.HasCompleteBaseline(), baseline.Absent
	if !d.IsBaselineCurrent {
		d.unrecorded = everything
	}
	isReportDue := false // One that is about to add to the owed log would cost another epoch.
	for _, account := range accounts {
		d.IsBaselineCurrent = d.IsBaselineCurrent && len(account.owed.Intersect(account.absent)) == 0
		d.unrecorded = d.unrecorded.Union(account.absent.SelectFrom(account.start))
		isReportDue = isReportDue || len(d.Available.Subtract(account.owed).SelectFrom(account.start)) > 0
	}
	for _, silent := range baseline.SilentCopies {
		isSilent := func(holder Holder) bool { return holder.Name == silent.Name && holder.Contact < Confirmed }
		d.IsBaselineCurrent = d.IsBaselineCurrent && slices.ContainsFunc(d.Holders, isSilent)
	}
	d.IsBaselineDue = !d.IsBaselineCurrent && !isReportDue
	if d.IsBaselineDue {
		d.Baseline = d.makeBaseline(accounts, confirmed.Union(lost))
	}
}

// makeBaseline takes the log that every window which covers it is owed, since no silent holder can release it.
func (d *decision) makeBaseline(accounts []windowAccount, settled ids.RangeSet) topology.Baseline {
	baseline := topology.Baseline{Absent: everything.Subtract(d.Owed).Subtract(settled)}
	var owed, unowed ids.RangeSet
	for _, account := range accounts { // The current windows come first.
		if account.isFormer && len(account.owed.Subtract(owed).Subtract(settled)) == 0 {
			continue
		}
		absent := d.Owed.Subtract(account.owed).Subtract(settled)
		baseline.Windows = append(baseline.Windows, topology.BaselineWindow{ScopedWindow: account.window, Absent: absent})
		owed, unowed = owed.Union(account.owed), unowed.Union(baseline.Absent.Union(absent).SelectFrom(account.start))
	}
	for _, holder := range d.Holders {
		if holder.Member == topology.ArchiveHolder || holder.Contact == Confirmed {
			continue
		}
		silent := holder.DescribeSilentCopy()
		if earlier := d.Configuration.Baseline.FindSilentCopy(holder.Name); earlier != nil {
			silent = *earlier // The ledger may have been lost since.
		}
		possible := silent.Ranges
		if silent.HasLaterLog && len(possible) > 0 {
			possible = possible.Union(ids.NewSuffix(possible.GetEnd()))
		}
		if len(possible.Intersect(unowed)) > 0 {
			baseline.SilentCopies = append(baseline.SilentCopies, silent)
		}
	}
	return baseline
}
