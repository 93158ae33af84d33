package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Cluster is what the primary knows at one moment.
type Cluster struct {
	Replica
	// IsSavedKnown is true once the term's start marker is saved.
	IsSavedKnown bool
	// Start is the checkpoint at which an empty log would start.
	Start               ids.Point
	WriteBytesPerSecond int64
	// Standbys has every other member.
	Standbys []Standby
	// ConsumerHold is that of retention.Input.
	ConsumerHold *retention.ConsumerHold
}

// Standby is the primary's view of another member.
type Standby struct {
	*topology.Member
	// Disk is that of the process that last attached in this term.
	Disk ids.DiskID
	// Holding and Ack are its last reports in this term. Holding is nil before the first.
	Holding *wire.Holding
	Ack     *wire.Ack
	AckedAt time.Time
	// AnsweredUntil is the time before which Holding reflects every order.
	AnsweredUntil time.Time
	// Start is where its log starts if it attached with an empty one, and otherwise zero.
	Start ids.Point
	// IsShippable is true if the primary's log continues its own, and IsAwaited if writes wait for it.
	IsAttached, IsShippable, IsCaughtUp, IsAwaited bool
	// IsFinishProposed is true if it may have become active in the next epoch.
	IsFinishProposed bool
}

func (c *Cluster) findStandby(member ids.MemberID) *Standby {
	if index := slices.IndexFunc(c.Standbys, func(s Standby) bool { return s.ID == member }); index >= 0 {
		return &c.Standbys[index]
	}
	return nil
}

// GetTail returns where its unfinished segments start. Its report may be from before an empty log was started.
func (s *Standby) GetTail() ids.Point {
	if s.Holding.Tail.Position < s.Ack.First.Position {
		return s.Ack.First
	}
	return s.Holding.Tail
}

// Planner runs retention.Decide for one term.
type Planner struct {
	// keeper is the primary's own. Its ledger is the previous primary's until the first Update.
	keeper *Keeper
	// markerEnd ends the term's start marker. A member that has not reported by reportDeadline is taken for dead.
	markerEnd      ids.Position
	reportDeadline time.Time
	plan           *retention.Plan
	// initialFirst started the primary's log when the term began. All log before it is saved, even if a restart has left Cluster.Saved lower.
	initialFirst ids.Point
	// FollowsSwitchover is true if the term began by a switchover. Set it before the first Update.
	FollowsSwitchover bool
	// untrimmedStart is the result of findUntrimmedStart for plan.
	untrimmedStart ids.Position
	// configuration is that of plan, or nil.
	configuration *topology.Configuration
	// destroyed is that of wire.Ledger.
	destroyed      ids.RangeSet
	members        map[ids.MemberID]*memberState
	startedAt      time.Time
	lossProposedAt time.Time
	verification   wire.Verification
	handovers      map[ids.MemberID]handover
	// readers holds the members that verify the log of retiring ones, for the verification of readersEpoch.
	readers      map[ids.MemberID]*reader
	readersEpoch ids.Epoch
	// claimantVerification replaces verification for the members with windows of their own.
	claimantVerification wire.Verification
	// expiring holds wire.Directory.Expiring for each member, and unverifiedExpiring the part that it has yet to read.
	expiring, unverifiedExpiring map[ids.MemberID]ids.RangeSet
	// deletionEpoch is that of the first wire.Verification that counts for an unverified deletion, or 0.
	deletionEpoch ids.Epoch
	// freeingUntil has the nodes that are releasing unconfirmed log for lack of space.
	freeingUntil map[ids.MemberID]time.Time
	// listedLimits holds the position up to which each member could release when the archive's listing was last current.
	listedLimits map[ids.MemberID]ids.Position
	// verificationEnd was the end of the log when the latest verification began, and unverifiedArchive is that of wire.Directory.
	verificationEnd   ids.Point
	unverifiedArchive ids.RangeSet
}

// memberState is what the planner remembers of a standby, beyond its reports.
type memberState struct {
	// missingFrom is the position from which it counts against max_hold_bytes.
	missingFrom ids.Position
	// unpinnedAt is the saved position at which no node last kept log for its backfill alone.
	unpinnedAt ids.Position
	// archiveID is the archive that it has read, in this term or an earlier one.
	archiveID topology.ArchiveID
	// isNew is true if it was added in this term, and has never been a member.
	isNew bool
	// isReconnecting and sentEnd are those of retention.Holder. wasAttached is as of the last plan.
	isReconnecting, wasAttached bool
	sentEnd                     ids.Point
	// offers holds the log that it may have copied since its report, because it was told where that is.
	offers []offer
	// verificationEpoch is that of the first wire.Verification that counts for its departure, or 0.
	verificationEpoch ids.Epoch
}

type offer struct {
	ranges ids.RangeSet
	sentAt time.Time
}

// NewPlanner starts a term, in which a running member reports within reportTimeout.
func NewPlanner(now time.Time, keeper *Keeper, markerEnd ids.Position, reportTimeout time.Duration) *Planner {
	p := &Planner{keeper: keeper, markerEnd: markerEnd, startedAt: now, reportDeadline: now.Add(reportTimeout), plan: &retention.Plan{}}
	p.initialFirst, p.freeingUntil = keeper.log.GetState().First, map[ids.MemberID]time.Time{}
	if p.untrimmedStart = ids.UnboundedPoint.Position; keeper.ledger != nil {
		p.destroyed = keeper.ledger.Destroyed
	}
	return p
}

// GetPlan returns the result of the latest Update, or an empty plan.
func (p *Planner) GetPlan() *retention.Plan { return p.plan }

// HandleAttached takes the first report on a link, which s already has, and the standby's ages of the log.
func (p *Planner) HandleAttached(r *Replica, s *Standby, ages []wire.LogAge) {
	for _, sample := range decodeAges(r.Now, ages) {
		p.keeper.ages.insert(sample) // Its log is a prefix of the primary's.
	}
	for _, earlier := range p.listEarlierCopies(r.Configuration, s.Name) {
		// A log that was empty on this disk may have stayed so for further epochs, so a later EmptyEpoch proves no loss.
		if account := p.keeper.ledger.FindAccount(s.Name); len(earlier.Ranges) == 0 && account.WasEmptyOn(s.Disk) {
			earlier.EmptyEpoch = s.Holding.EmptyEpoch
		}
		p.destroyed = p.destroyed.Union(findDestroyedLog(&earlier, s, p.keeper.log.GetState().First))
	}
	if p.members[s.ID].missingFrom = 0; s.State == topology.StateJoining || s.Ack.Received.Position == 0 {
		p.members[s.ID].missingFrom = r.Saved.Position // It is not at fault for what it lacks at first.
	}
}

// listEarlierCopies returns what the member name had by the ledger, and by the baseline, which outlasts any ledger.
func (p *Planner) listEarlierCopies(configuration *topology.Configuration, name string) (copies []topology.SilentCopy) {
	if account := p.keeper.ledger.FindAccount(name); account != nil {
		copies = append(copies, account.DescribeSilentCopy())
	}
	if silent := configuration.Baseline.FindSilentCopy(name); silent != nil {
		copies = append(copies, *silent)
	}
	return copies
}

// findDestroyedLog returns what s had by an earlier report, and neither has nor can have released. primaryFirst starts the primary's log.
func findDestroyedLog(earlier *topology.SilentCopy, s *Standby, primaryFirst ids.Point) ids.RangeSet {
	holding := s.Holding
	lacked := earlier.Ranges.Subtract(describeReport(holding, s.GetTail(), s.Ack.Received).Has)
	isEmpty := holding.First == 0 && len(holding.Ranges) == 0 && s.Ack.Received.Position == 0
	if !isEmpty && earlier.EmptyEpoch == holding.EmptyEpoch {
		return lacked.Intersect(ids.NewSuffix(ids.Point{Position: holding.First})) // Log is released from the start only.
	}
	// The report may be old. While s had a hold on the nodes, they released only log that it had flushed.
	if earlier.HasLaterLog && earlier.Member == s.ID && s.State == topology.StateActive {
		lacked = lacked.Union(ids.NewRangeSet(ids.Range{First: earlier.Ranges.GetEnd(), End: primaryFirst}))
	}
	return lacked
}

// HandleArchiveReport ignores an outage, which says nothing about the member's access.
func (p *Planner) HandleArchiveReport(member ids.MemberID, report *wire.ArchiveReport) {
	if report.ID != "" || report.Access.Fault == wire.ArchiveNoAccess {
		p.members[member].archiveID = report.ID
	}
}

// Update makes a new plan and ledger, and gives the primary's keeper its part. It returns the order for each of
// c.Standbys. own is the primary's report, and ownArchive the archive that it reads. archive is nil if there is none.
func (p *Planner) Update(c *Cluster, own *wire.Holding, ownArchive topology.ArchiveID, archive *retention.Holder) []Order {
	p.observeConsumerFloor(c)
	p.updateMembers(c)
	self := describeReport(own, own.Tail, c.Saved)
	self.Member, self.Name, self.Archive, self.Contact = c.Member.ID, c.Member.Name, ownArchive, retention.Confirmed
	holders := []retention.Holder{self}
	for index := range c.Standbys {
		holders = append(holders, p.describeStandby(c, &c.Standbys[index]))
	}
	if archive != nil {
		holders = append(holders, *archive)
	}
	ledger := &wire.Ledger{Epoch: c.getEpoch(), Saved: c.Saved.Position}
	if previous := p.keeper.ledger; previous != nil {
		ledger.VerifiedDeletion = previous.VerifiedDeletion
	}
	destroyed := p.destroyed
	for index, holder := range holders {
		holders[index].IsShortOfSpace = p.isShortOfSpace(c, holder.Member)
		if account := holder.Account; len(holder.Uncommitted) > 0 {
			account.Damaged, account.IsUnknown = holder.Uncommitted, holder.Contact == retention.Unknown
			ledger.Accounts = append(ledger.Accounts, account)
		} else if holder.Contact != retention.Unknown || holder.IsUnknown {
			ledger.Accounts = append(ledger.Accounts, account)
		}
		if holder.Contact == retention.Confirmed { // Damage is a loss even if it precedes the baseline.
			destroyed = destroyed.Union(holder.Damaged)
		}
	}
	later := c.Saved // The primary also has all later log.
	if self.End > later.Position {
		later = own.Tail
	}
	holders[0].Has = self.Has.Union(ids.NewSuffix(later))
	p.plan = retention.Decide(&retention.Input{
		Configuration: c.Configuration, Holders: holders, Observed: p.plan.Observed, Destroyed: destroyed, ConsumerHold: c.ConsumerHold,
		Locate:     p.keeper.newLocator(&c.Replica, c.Now, c.Saved.Position),
		LocateLate: p.newLateLocator(c),
	})
	// After a restart, the holders may have more saved log than anyone knows to be saved.
	if p.plan.Lost = p.plan.Lost.Subtract(ids.NewSuffix(c.Saved)); p.plan.IsBaselineCurrent {
		p.destroyed = nil
	}
	ledger.Destroyed, p.keeper.ledger = p.destroyed, ledger
	for id, state := range p.members {
		if p.measurePinnedBytes(id) == 0 {
			state.unpinnedAt = c.Saved.Position
		}
	}
	p.holdExpiringLog(c)
	if p.updateVerification(c); archive != nil {
		p.holdStalledLog(c, archive.Stalled)
		p.holdUntilListed(c, archive.IsListingStale)
	}
	p.updateDeletion(c, ledger)
	p.updateFreeingNodes(c.Now)
	p.untrimmedStart = p.findUntrimmedStart(c)
	return p.makeOrders(c, own)
}

// holdStalledLog makes the members keep their copies of objects that may turn out to be unreadable. That is no reason to fill a disk.
func (p *Planner) holdStalledLog(c *Cluster, stalled ids.RangeSet) {
	for _, member := range c.Configuration.Members {
		if node := p.plan.Find(member.ID); len(stalled) > 0 && !p.isFilling(c, member.ID) {
			node.KeepFrom = min(node.KeepFrom, stalled.Intersect(node.Has).GetFirst().Position)
		}
	}
}

// newLateLocator allows that an earlier primary's index of ages was more precise, and that this one's is from before a restart.
func (p *Planner) newLateLocator(c *Cluster) retention.Locator {
	locate := p.keeper.newLocator(&c.Replica, c.Now, max(c.Saved.Position, p.markerEnd))
	return func(window topology.HistoryWindow, trimOffset ids.Offset) ids.Point {
		if window.Age == 0 {
			return locate(window, trimOffset)
		}
		releasedEnd := p.findReleasedEnd(c, window)
		if window.Age -= 2 * (window.Age/agePrecision + maxStoreInterval); window.Age <= 0 {
			return ids.UnboundedPoint
		}
		start := locate(window, trimOffset)
		start.Position = max(start.Position, releasedEnd)
		return start
	}
}

// findReleasedEnd returns the position before which a member has seen the log leave window. Ages from old metadata can be too low by any amount.
func (p *Planner) findReleasedEnd(c *Cluster, window topology.HistoryWindow) (end ids.Position) {
	for _, member := range c.Configuration.Members {
		released := p.keeper.released
		if s := c.findStandby(member.ID); s != nil {
			released = cmp.Or(s.Holding, &wire.Holding{}).Released
		}
		keepsWindow := c.Configuration.Policy.History.Includes(window) || member.History != nil && member.History.Includes(window)
		if keepsWindow && released.Epoch >= member.WindowsEpoch && released.End.Offset > c.Configuration.TrimOffset {
			end = max(end, released.End.Position)
		}
	}
	return end
}

// updateMembers follows the configuration alone, so a removal cannot leave a claim behind.
func (p *Planner) updateMembers(c *Cluster) {
	ledger, members := p.keeper.ledger, map[ids.MemberID]*memberState{}
	for _, s := range c.Standbys {
		if members[s.ID] = p.members[s.ID]; members[s.ID] != nil {
			continue
		}
		state := &memberState{missingFrom: p.markerEnd, unpinnedAt: max(p.markerEnd, c.Saved.Position), sentEnd: p.keeper.log.GetState().End}
		// A resync changes the ID, but neither the name nor the disk.
		state.isNew = p.configuration != nil && !mayHaveBeenRemoved(p.configuration, s.Name) &&
			!slices.ContainsFunc(p.plan.Assignments, func(a retention.Assignment) bool { return a.Name == s.Name && !a.IsNew })
		if account := ledger.FindAccount(s.Name); account != nil && !account.IsUnknown {
			// The log that was saved between the ledger and this term does not count as missing.
			state.missingFrom -= min(state.missingFrom, ids.Position(measureDistance(account.End, ledger.Saved)))
			state.archiveID = account.Archive
			state.isReconnecting = p.FollowsSwitchover && account.Archive != "" && account.End >= p.keeper.log.GetState().First.Position
		} else if s.ArchiveHold != nil {
			state.archiveID = c.Configuration.Archive.ID
		}
		members[s.ID] = state
	}
	p.members, p.configuration = members, c.Configuration
	for _, tombstone := range c.Configuration.Tombstones {
		for _, earlier := range p.listEarlierCopies(c.Configuration, tombstone.Member.Name) {
			if tombstone.Removed > c.Configuration.GetWindowsEpoch() {
				p.destroyed = p.destroyed.Union(earlier.Ranges)
			}
		}
	}
}

// mayHaveBeenRemoved reports whether a node that is added as name may bring the log of an earlier membership.
func mayHaveBeenRemoved(configuration *topology.Configuration, name string) bool {
	return configuration.FindTombstone(name) != nil || len(configuration.Tombstones) == topology.MaxTombstones
}

// describeReport returns the account of a log that is finished up to tail. After a restart,
// end, up to which the primary knows it to be saved, may precede tail.
func describeReport(holding *wire.Holding, tail, end ids.Point) retention.Holder {
	holder := retention.Holder{
		Account: wire.Account{
			Epoch: holding.Epoch, TrimOffset: holding.TrimOffset, EmptyEpoch: holding.EmptyEpoch,
			Has: holding.Ranges, Pending: holding.Pending, Damaged: holding.Damaged, End: max(end.Position, tail.Position),
		},
		Contact: retention.Silent, Unusable: holding.Unusable,
	}
	if !holding.IsTailDamaged {
		holder.Has = holder.Has.Union(ids.NewRangeSet(ids.Range{First: tail, End: end}))
	}
	return holder
}

// describeStandby gives one that has not reported in this term the account of the last ledger.
func (p *Planner) describeStandby(c *Cluster, s *Standby) (holder retention.Holder) {
	switch account := p.keeper.ledger.FindAccount(s.Name); {
	case s.Holding != nil:
		end := c.Saved
		if end.Position < p.initialFirst.Position {
			end = p.initialFirst
		}
		if s.Ack.Durable.Position <= end.Position {
			end = s.Ack.Durable
		}
		holder = describeReport(s.Holding, s.GetTail(), end)
		holder.End = max(holder.End, s.Start.Position)
		if len(holder.Has) == 0 {
			holder.EmptyDisk = s.Disk
		}
	case p.members[s.ID].isNew:
		holder.IsUnknown, holder.IsNew, holder.End = true, true, c.Start.Position
	case account != nil:
		if holder.Account = *account; !account.IsUnknown {
			holder.Contact = retention.Silent
		}
		// A term is the epoch that began it. In an epoch that the ledger has missed, the member may have copied any log.
		if p.keeper.ledger.Epoch+1 < ids.Epoch(c.Configuration.Term) {
			holder.Pending = newPrefix(account.End)
		}
	case s.ArchiveHold != nil && s.State == topology.StateActive:
		holder.Contact, holder.End, holder.Pending = retention.Silent, *s.ArchiveHold, newPrefix(*s.ArchiveHold)
	}
	if s.IsAttached {
		if holder.Contact = retention.Reachable; holder.Epoch == c.getEpoch() {
			holder.Contact = retention.Confirmed
		}
		holder.IsOverLimit = !s.IsAwaited && !s.IsCaughtUp && (p.findFillingMember(c, s.ID, holder.End) != nil || p.exceedsMaxHold(c, s.ID, holder.End))
	}
	isCurrent := func(process topology.Process) bool { return process.Member == s.ID && process.Boot != "" }
	if s.Holding == nil && !c.IsSavedKnown && slices.ContainsFunc(c.Configuration.CommitSet, isCurrent) {
		// By the invariant of package replication, it has received all saved log since its account.
		if holder.Contact != retention.Unknown {
			holder.Has = extendRanges(&holder.Account, p.keeper.log.FindSegmentStart(holder.End), c.Saved)
		}
		holder.End = max(holder.End, c.Saved.Position)
	}
	state := p.members[s.ID]
	state.offers = slices.DeleteFunc(state.offers, func(sent offer) bool { return sent.sentAt.Before(s.AnsweredUntil) })
	for _, sent := range state.offers {
		holder.Pending = holder.Pending.Union(sent.ranges)
	}
	if s.IsAttached || state.wasAttached {
		state.sentEnd = p.keeper.log.GetState().End
	}
	state.wasAttached, holder.SentEnd = s.IsAttached, state.sentEnd
	state.isReconnecting = state.isReconnecting && c.Now.Before(p.reportDeadline) && (!s.IsAttached || !s.IsCaughtUp)
	holder.Member, holder.Name, holder.Archive, holder.IsReconnecting = s.ID, s.Name, state.archiveID, state.isReconnecting
	holder.HasNoHold = s.State == topology.StateJoining && !s.IsAttached && !s.IsFinishProposed
	return holder
}

// newPrefix returns all log before end, whose offset is unknown.
func newPrefix(end ids.Position) ids.RangeSet {
	return ids.NewRangeSet(ids.Range{End: ids.Point{Position: end, Offset: ids.UnboundedOffset}})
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

// FillStatus adds the account of history to status, whose standbys are those of c.
func (p *Planner) FillStatus(c *Cluster, status *wire.PrimaryStatus) {
	if archive := p.plan.Find(topology.ArchiveHolder); archive != nil {
		status.ArchiveCopy = new(p.plan.DescribeCopy(archive, c.getEpoch()))
	}
	if c.IsSavedKnown {
		status.Unavailable, status.Lost = p.plan.Unavailable.Subtract(p.plan.Lost), p.plan.Lost
	}
	for index := range c.Standbys {
		s, shown := &c.Standbys[index], &status.Standbys[index]
		assignment := p.plan.Find(s.ID)
		shown.Copy, shown.IsHeldInArchive = p.plan.DescribeCopy(assignment, c.getEpoch()), assignment.IsInArchive && assignment.End < assignment.Windows[0].Position
		shown.Copy.Damaged, shown.AwaitedHolders = assignment.Damaged, p.listAwaitedHolders(s)
		pinnedBytes := max(p.measurePinnedBytes(s.ID), p.measureKeptBytes(assignment, assignment.AwaitingBaseline, false))
		if ledger := p.keeper.ledger; pinnedBytes > 0 && ledger != nil { // The windows have moved since the plan.
			pinnedBytes += measureDistance(ledger.Saved, c.Saved.Position)
		}
		shown.UnconfirmedBytes, shown.ReportEpoch = p.measureUnconfirmedBytes(assignment), assignment.Epoch
		heldBytes := measureDistance(p.findHoldStart(s), c.Saved.Position)
		shown.HeldBytes = max(heldBytes, pinnedBytes, p.measureArchivedHold(assignment, c.Saved), shown.UnconfirmedBytes, p.measureExpiringBytes(assignment))
	}
	if own := p.plan.Find(c.Member.ID); own != nil {
		status.HandoverBytes = p.measureExpiringBytes(own)
	}
	for _, current := range p.handovers {
		if current.verificationEpoch != 0 {
			status.HandoverBytes = max(status.HandoverBytes, measureDistance(current.keepFrom, c.Saved.Position))
		}
	}
}
