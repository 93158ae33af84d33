package replication

import (
	"reflect"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// The primary collects every holder's report, runs retention.Decide, and sends out the result:
// Limits and a Directory to each member, and the Ledger to the wait set.

// planState is the primary's latest decision.
type planState struct {
	plan *retention.Plan
	// owed is plan.Owed, or what the previous primary passed on.
	owed ids.RangeSet
	// lossRecordedAt is when a loss was last proposed.
	lossRecordedAt time.Time
}

// accountState is the primary's record of one standby's history.
type accountState struct {
	// holding is its last report in this term, or nil.
	holding *wire.Holding
	// start is where its log starts if it attached with an empty one, and otherwise zero.
	start ids.Point
	// missingFrom is the position from which it counts against max_hold_bytes.
	missingFrom ids.Position
	// unpinnedAt is the saved position at which no node last kept log for its backfill alone.
	unpinnedAt ids.Position
	// archiveID is the archive that it has read, in this term or an earlier one.
	archiveID topology.ArchiveID
	// isFinishProposed is true if it may have become active in the next epoch.
	isFinishProposed bool
	// isRestartDue is true if it is joining with a log that is far behind.
	isRestartDue bool
	// lacksSharedLog is true while it has yet to copy log that every member keeps.
	lacksSharedLog bool
	limits         wire.Limits
	// sentDirectory and sentLedger are what its current link was last sent.
	sentDirectory *wire.Directory
	sentLedger    *wire.Ledger
	// ledgerRequest is what it must acknowledge before it is proposed for the commit set.
	ledgerRequest wire.Stamp
}

// inheritOwed leaves out what a window may have passed since the ledger was stored, and the windows
// that are newer than the ledger: they may cover log that was rightly released in between.
func (p *primary) inheritOwed(now time.Time) {
	node, configuration := p.node, p.node.GetConfiguration()
	if node.ledger == nil {
		return
	}
	locate := node.newLocator(now.Add(2*maxRetentionStoreInterval), p.markerEnd)
	var windows retention.Claim
	if account := node.ledger.FindAccount(""); account != nil && account.Archive == configuration.Archive.ID {
		windows = append(windows, locate(configuration.Policy.Archive.GetWindow(), configuration.Archive.StartOffset))
	}
	for index := range configuration.Members {
		windows = append(windows, retention.ListWindows(configuration, &configuration.Members[index], func(window topology.HistoryWindow, trimOffset ids.Offset) ids.Point {
			if !slices.Contains(node.ledger.Windows, window) {
				return ids.UnboundedPoint
			}
			return locate(window, trimOffset)
		})...)
	}
	// Those windows have covered the log that was written after the ledger, too.
	written := ids.Range{First: ids.Point{Position: node.ledger.Saved, Offset: node.ledger.SavedOffset}, End: node.log.GetState().End}
	p.owed = windows.Select(node.ledger.Owed.Union(ids.NewRangeSet(written)))
}

// inheritAccount does not count the log that was saved between the ledger and this term as missing.
func (p *primary) inheritAccount(member *topology.Member) accountState {
	state, ledger := accountState{missingFrom: p.markerEnd, unpinnedAt: max(p.markerEnd, p.node.saved.Position)}, p.node.ledger
	if account := ledger.FindAccount(member.Name); account != nil {
		state.archiveID = account.Archive
		state.missingFrom -= min(state.missingFrom, ids.Position(measureDistance(account.End, ledger.Saved)))
	}
	return state
}

// describeHolder gives a standby that has not reported in this term the account of the last ledger.
func (p *primary) describeHolder(s *standby) retention.Holder {
	node := p.node
	var holder retention.Holder
	if s.holding != nil {
		end := findEarliestPoint(s.ack.Durable, node.saved)
		holder.Has, holder.End = s.holding.Ranges.Union(ids.NewRangeSet(ids.Range{First: s.getTail(), End: end})), max(end.Position, s.start.Position)
		holder.Epoch, holder.Pending, holder.Contact = s.holding.Epoch, s.holding.Pending, retention.Silent
		holder.Damaged = findDamagedLog(s.ack.First, s.holding)
	} else if account := node.ledger.FindAccount(s.member.Name); account != nil {
		holder.Account, holder.Contact = *account, retention.Silent
	}
	if s.attached {
		if holder.Contact = retention.Reachable; s.holding.Epoch == node.getEpoch() {
			holder.Contact = retention.Confirmed
		}
		_, isFilling := p.findFillingDisk(s, holder.End)
		holder.IsOverLimit = !s.isAwaited && !p.isCaughtUp(s) && (isFilling || p.exceedsMaxHold(s, holder.End))
	}
	isCurrent := func(process topology.Process) bool { return process.Member == s.member.ID && process.Boot != "" }
	if s.holding == nil && !p.isSavedKnown() && slices.ContainsFunc(node.GetConfiguration().CommitSet, isCurrent) {
		// By the invariant, it has received all saved log since its account.
		if holder.Contact != retention.Unknown {
			holder.Has = extendRanges(&holder.Account, node.log.FindSegmentStart(holder.End), node.saved)
		}
		holder.End = max(holder.End, node.saved.Position)
	}
	holder.Member, holder.Name, holder.Archive = s.member.ID, s.member.Name, s.archiveID
	holder.HasNoHold = s.member.State == topology.StateJoining && !s.attached && !s.isFinishProposed
	return holder
}

// extendRanges returns account.Has with the log from account.End to saved. An empty log has no range that ends there, so the
// offset is that of checkpoint, the primary's at account.End or else its first. A lower one would pass that position for the start of a window.
func extendRanges(account *wire.Account, checkpoint, saved ids.Point) ids.RangeSet {
	first := account.Has.GetEnd()
	if first.Position < account.End {
		first = ids.Point{Position: account.End, Offset: checkpoint.Offset}
	}
	return account.Has.Union(ids.NewRangeSet(ids.Range{First: first, End: saved}))
}

// findDamagedLog returns what holding omits of the finished segments of a log that starts at first.
func findDamagedLog(first ids.Point, holding *wire.Holding) ids.RangeSet {
	return ids.NewRangeSet(ids.Range{First: first, End: holding.Tail}).Subtract(holding.Ranges)
}

// getTail allows for a report from before an empty log was started.
func (s *standby) getTail() ids.Point {
	if s.holding.Tail.Position < s.ack.First.Position {
		return s.ack.First
	}
	return s.holding.Tail
}

func (p *primary) describeArchiveHolder() retention.Holder {
	agreed, a := &p.node.GetConfiguration().Archive, &p.archive
	holder := retention.Holder{Account: wire.Account{Member: topology.ArchiveHolder, Archive: agreed.ID}}
	if a.isExtentCurrent && a.generation == agreed.Generation {
		if holder.Has, holder.End, holder.Contact = a.extent.Ranges, a.extent.End.Position, retention.Silent; a.failure.Fault == "" && !a.extent.IsPartial {
			holder.Contact = retention.Reachable
		}
		if holder.Epoch, holder.Pending = a.extentEpoch, a.extent.Cold; holder.Contact == retention.Reachable && holder.Epoch == p.node.getEpoch() {
			holder.Contact = retention.Confirmed
		}
	} else if account := p.node.ledger.FindAccount(""); account != nil && account.Archive == agreed.ID {
		holder.Account, holder.Contact = *account, retention.Silent
	}
	// Only a whole listing of this term shows the holes. Until then, all that it lacks and is not known to have expired may be one.
	switch {
	case a.extent == nil || a.generation != agreed.Generation:
		holder.Holes = ids.NewSuffix(ids.Point{})
	case !a.isExtentCurrent || a.extent.IsPartial:
		holder.Holes = ids.NewSuffix(a.extent.Expired).Subtract(a.extent.Cold)
	default:
		holder.Holes = a.extent.Missing
	}
	return holder
}

// updatePlan runs periodically, and whenever a member or the configuration is new.
func (p *primary) updatePlan(now time.Time) {
	node, configuration := p.node, p.node.GetConfiguration()
	own, saved := node.describeHolding(), node.saved
	input := retention.Input{Configuration: configuration, Locate: node.newLocator(now, saved.Position), Owed: p.owed}
	input.Holders = append(input.Holders, retention.Holder{Contact: retention.Confirmed, Pending: own.Pending, Damaged: findDamagedLog(node.log.GetState().First, own), Account: wire.Account{
		Member: node.member.ID, Name: node.member.Name, Epoch: own.Epoch, Has: own.Ranges.Union(ids.NewSuffix(own.Tail)), End: saved.Position, Archive: node.archive.report.ID,
	}})
	for _, s := range p.standbys {
		input.Holders = append(input.Holders, p.describeHolder(s))
	}
	if configuration.Policy.Archive.URL != "" {
		input.Holders = append(input.Holders, p.describeArchiveHolder())
	}
	p.plan = retention.Decide(&input)
	// After a restart, the holders may have more saved log than anyone knows to be saved.
	p.owed, p.plan.Lost = p.plan.Owed, p.plan.Lost.Subtract(ids.NewSuffix(saved))

	node.ledger = &wire.Ledger{Owed: p.owed, Windows: configuration.ListHistoryWindows(), Saved: saved.Position, SavedOffset: saved.Offset}
	for _, holder := range input.Holders {
		if holder.Contact != retention.Unknown {
			holder.Has = holder.Has.Subtract(ids.NewSuffix(saved))
			node.ledger.Accounts = append(node.ledger.Accounts, holder.Account)
		}
	}
	sources := p.listSources(own)
	node.limits, node.backfill.directory = p.makeLimits(now, node.member), p.makeDirectory(node.member, sources)
	for _, s := range p.standbys {
		if p.measurePinnedBytes(s) == 0 {
			s.unpinnedAt = saved.Position
		}
		if !s.attached {
			continue
		}
		assignment, directory := p.plan.Find(s.member.ID), p.makeDirectory(s.member, sources)
		shared := retention.Claim{assignment.Windows[0], {Position: p.plan.SharedFrom}}
		s.limits, s.lacksSharedLog = p.makeLimits(now, s.member), len(shared.Select(p.findLackedLog(assignment))) > 0
		if !reflect.DeepEqual(directory, s.sentDirectory) {
			s.sentDirectory = directory
			s.link.send(directory)
		}
		s.sendLedger()
	}
}

// requestLedgerStorage runs once for a candidate. Without a stored ledger, one that restarts and then
// succeeds a destroyed primary would not know what the windows were owed, and could not record their loss.
func (s *standby) requestLedgerStorage(now time.Time) {
	ledger := *s.node.ledger
	ledger.StoreRequest = max(1, s.node.getStamp(now))
	s.sentLedger, s.ledgerRequest = s.node.ledger, ledger.StoreRequest
	s.link.send(&ledger)
}

func (s *standby) hasStoredLedger() bool {
	return s.ledgerRequest != 0 && s.ack.StoredLedger == s.ledgerRequest
}

// sendLedger serves only the wait set, because the next primary comes from it.
func (s *standby) sendLedger() {
	if ledger := s.node.ledger; s.attached && s.isAwaited && !reflect.DeepEqual(ledger, s.sentLedger) {
		s.sentLedger = ledger
		s.link.send(ledger)
	}
}

func (p *primary) makeLimits(now time.Time, member *topology.Member) wire.Limits {
	node := p.node
	limits := wire.Limits{
		Epoch: node.getEpoch(), KeepFrom: p.plan.Find(member.ID).KeepFrom,
		PolicyFrom: node.findWindowPosition(now, node.saved.Position, node.getPolicy().History),
	}
	if member.History != nil {
		limits.OwnFrom = node.findWindowPosition(now, node.saved.Position, *member.History)
	}
	return limits
}

func (p *primary) listSources(own *wire.Holding) []wire.Source {
	sources := []wire.Source{{Member: p.node.member.ID, Holding: *own, IsCaughtUp: true}}
	for _, s := range p.standbys {
		if s.attached {
			source := wire.Source{Member: s.member.ID, Holding: *s.holding, IsCaughtUp: p.isSavedKnown() && !s.ack.Impaired && !s.isFull() && s.isShippable() && p.isCaughtUp(s)}
			if source.Tail = s.getTail(); s.ack.Received.Position == 0 {
				source.Tail = s.start
			}
			sources = append(sources, source)
		}
	}
	if archive := p.plan.Find(topology.ArchiveHolder); archive != nil && archive.Contact >= retention.Reachable {
		sources = append(sources, wire.Source{Member: topology.ArchiveHolder, Holding: wire.Holding{Ranges: archive.Has, Tail: ids.UnboundedPoint}})
	}
	return sources
}

// findLackedLog returns the log that a member could copy, other than what shipping brings it.
func (p *primary) findLackedLog(member *retention.Assignment) ids.RangeSet {
	// The offset at End is unknown. With 0, the log before an empty one would seem to hold no record.
	return p.plan.Available.Subtract(member.Has).Subtract(ids.NewSuffix(ids.Point{Position: member.End, Offset: ids.UnboundedPoint.Offset}))
}

// makeDirectory lists only the sources that concern recipient, so its size does not grow with the number of members.
func (p *primary) makeDirectory(recipient *topology.Member, sources []wire.Source) *wire.Directory {
	configuration, assignment := p.node.GetConfiguration(), p.plan.Find(recipient.ID)
	directory := &wire.Directory{Epoch: configuration.Epoch, SharedFrom: ids.UnboundedPoint.Position, Unavailable: p.plan.Unavailable}
	directory.Absent = ids.NewRangeSet(ids.Range{End: p.node.saved}).Subtract(p.plan.Available).Subtract(p.plan.Unavailable)
	lacked, shared := p.findLackedLog(assignment), ids.Point{Position: p.plan.SharedFrom}
	if len(lacked.SelectFrom(shared)) > 0 {
		directory.SharedFrom = shared.Position
	}
	toFetch, toForward := append(slices.Clip(assignment.Windows), shared).Select(lacked), p.plan.Windows.Select(lacked)
	for _, source := range sources {
		member := configuration.FindMember(source.Member)
		isUseful := len(toFetch) > 0 || member != nil && (member.History != nil || len(source.Ranges.Intersect(toForward)) > 0)
		if isUseful && source.Member != recipient.ID {
			if source.Pending = nil; len(toFetch) == 0 || member == nil || member.Site != recipient.Site {
				source.Backfill, source.IsImporting = ids.Range{}, false
			}
			directory.Sources = append(directory.Sources, source)
		}
	}
	return directory
}

// findStart returns the newest checkpoint that is saved, at which an empty log starts.
func (p *primary) findStart() ids.Point {
	if saved := p.node.saved.Position; saved > p.copyStart.Position {
		return p.node.log.FindSegmentStart(saved - 1)
	}
	return p.copyStart
}
