package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

// checkDroppedCopy runs when a holder has given up dropped by a decision that it took in epoch decidedIn. No
// window may lose its last copy, unless its member had lost its hold or a fault had taken the member's own copy.
// A holder that is short of space need not wait for that member's verification.
func (s *logSimulation) checkDroppedCopy(holder string, isShortOfSpace bool, dropped ids.RangeSet, decidedIn ids.Epoch) {
	newest := s.getNewest()
	gone := s.selectGone(dropped, newest)
	if len(gone) == 0 {
		return
	}
	s.ledger.gone = s.ledger.gone.Union(gone)
	gone = s.selectFollowed(gone)
	for _, h := range s.listMemberHosts(newest) {
		covered := s.selectCoveredSince(gone, h, decidedIn)
		destroyed := s.getReplica(h).destroyed.Union(s.getFlipped(h)).Union(s.objects.destroyed)
		if last := s.findRecords(covered.Subtract(destroyed)); last != nil && !s.hasLostHoldSince(h, decidedIn) {
			s.fail(checkCopies, "%s gave up the last copy of %+v, which a window of %s covers", holder, last.Start, h)
		}
		if !isShortOfSpace {
			s.checkEmptiedWindow(holder, gone, h, decidedIn)
			s.checkFlippedWindow(holder, covered, h, decidedIn)
		}
		if member := findMemberAt(newest, h); member.History != nil && s.hasLostHoldSince(h, decidedIn) {
			s.excuseOwnWindow(gone, newest, member)
		}
		s.recordLoss(covered, s.getConfiguration(decidedIn))
	}
	for _, inherited := range s.ledger.inherited {
		if last := s.findRecords(s.selectCovered(gone.Intersect(inherited.ranges), inherited.claim).Subtract(s.getAllDestroyed())); last != nil {
			s.fail(checkCopies, "%s gave up the last copy of %+v, which the window of %s would cover had that not been removed", holder, last.Start, inherited.name)
		}
	}
}

// checkEmptiedWindow requires that no trim or shorter window deletes the last copy of log that h had lost with
// its disk before that change. Only a lack of space, or the end of its hold, may.
func (s *logSimulation) checkEmptiedWindow(holder string, gone ids.RangeSet, h *host, decidedIn ids.Epoch) {
	r := s.getReplica(h)
	if r.lostDataIn == 0 || decidedIn <= r.lostDataIn || s.hasLostHoldSince(h, r.lostDataIn) {
		return
	}
	emptied := gone.Intersect(s.ledger.causes.getUnrepaired(r)).Subtract(r.flippedSegments) // Its report need not show a flipped bit.
	deleted := s.selectCovered(s.selectCoveredSince(emptied, h, r.lostDataIn), getPolicyClaim(s.getConfiguration(r.lostDataIn)))
	if last := s.findRecords(deleted); last != nil {
		s.fail(checkCopies, "%s deleted the last copy of %+v, which the window of the emptied %s covers", holder, last.Start, h)
	}
}

// maxAwaitedDisturbance is the 10 s for which the nodes wait for a silent member's verification, less the time to reconnect.
const maxAwaitedDisturbance = 6 * time.Second

// checkFlippedWindow requires that h reads the log that stays in its own window alone before the others release it. gone is
// the part of that window whose last intact copy holder has released. The read need not see a bit that flips after the policy's window.
func (s *logSimulation) checkFlippedWindow(holder string, gone ids.RangeSet, h *host, decidedIn ids.Epoch) {
	r, member := s.getReplica(h), findMemberAt(s.getNewest(), h)
	if member.History == nil || member.Retiring || s.hasLostHoldSince(h, decidedIn) || r.disturbedTime > maxAwaitedDisturbance {
		return
	}
	for _, flip := range s.getDisk(h).flips {
		lost := s.findDamagedSegment(flip).Intersect(s.getFlipped(h)).Intersect(gone).Subtract(s.objects.destroyed)
		if last := s.findRecords(lost); last != nil && flip.wasInPolicyWindow {
			s.fail(checkCopies, "%s released the last intact copy of %+v before %s had verified its own", holder, last.Start, h)
		}
	}
}

// selectFollowed leaves out the log that the newest override may have given up.
func (s *logSimulation) selectFollowed(set ids.RangeSet) ids.RangeSet {
	return set.Subtract(s.ledger.unfollowed)
}

func (s *logSimulation) isFollowed(position ids.Position) bool {
	_, isUnfollowed := s.ledger.unfollowed.Find(position)
	return !isUnfollowed
}

func (s *logSimulation) hasLostHoldSince(h *host, since ids.Epoch) bool {
	return slices.ContainsFunc(s.listEpochsFrom(since), func(e *epoch) bool {
		member := findMemberAt(e.configuration, h)
		return member != nil && member.State == topology.StateNeedsResync
	})
}

// observeCopy runs when the log of n may have changed. mayBeDamage is true after a restart or a truncation.
func (n *nodeShell) observeCopy(mayBeDamage bool) {
	s, d := n.sim, n.getDisk()
	var before ids.RangeSet
	if !isExtension(d.stored, n.stored) {
		before = s.getCopy(n.host).Subtract(d.lastFlipped) // A flipped bit goes with its file, which a start may have deleted already.
	}
	d.lastFlipped = s.getFlipped(n.host)
	if d.stored = n.stored; d.durable != nil {
		d.lastDurable = d.durable
	}
	if revived := ids.NewRangeSet(d.stored...).Subtract(ids.NewRangeSet(n.replica.lastStored...)); mayBeDamage && n.replica.isImageUnread {
		n.replica.unreported, n.replica.isImageUnread = n.replica.unreported.Union(revived), false
	} else if mayBeDamage { // The node has reported a release that was not durable as pending.
		s.ledger.gone = s.ledger.gone.Subtract(revived.Intersect(s.getCopy(n.host)).Subtract(n.replica.unreported))
	}
	if n.replica.lastStored = d.stored; len(before) == 0 {
		return
	}
	switch dropped := before.Subtract(s.getStoredCopy(d)); {
	case mayBeDamage && d.hasRegressed && n.replica.lostDataIn > 0:
		s.recordDestruction(n.host, dropped)
	case s.findMember(n.host) != nil:
		s.ledger.causes.recordRelease(n.replica, dropped)
		s.checkDroppedCopy(string(n.boot), n.replica.wasShortOfSpace, dropped, max(1, n.getEpoch()))
	}
}

// isExtension reports whether later differs from earlier only by log at its end.
func isExtension(earlier, later storedLog) bool {
	last := len(later) - 1
	return len(earlier) == len(later) && slices.Equal(earlier[:last], later[:last]) &&
		earlier[last].First == later[last].First && earlier[last].End.Position <= later[last].End.Position
}

// getEpoch returns 0 if the node knows no configuration.
func (n *nodeShell) getEpoch() ids.Epoch {
	if configuration := n.core.GetConfiguration(); configuration != nil {
		return configuration.Epoch
	}
	return 0
}

// checkExpiry runs when n has deleted expired from the archive, by a request that it made in epoch decidedIn.
// The archive claims every member's window, and its own.
func (s *logSimulation) checkExpiry(n *nodeShell, expired ids.RangeSet, decidedIn ids.Epoch) {
	covered := expired.Subtract(s.getArchivedCopy(s.getNewest()))
	for _, e := range s.listEpochsFrom(decidedIn) {
		age := e.configuration.Policy.Archive.Age
		own := claim{topology.HistoryWindow{Age: age, UntilTrim: age == 0}, e.configuration.ForcedTrimOffset}
		own.window.Age -= min(max(0, age-1), 2*s.maxClockOffset) // It compares two wall clocks.
		covered = s.selectCovered(covered, slices.Concat(listAllClaims(e.configuration), s.listConsumerClaims(ids.UnboundedPoint.Position), []claim{own})...)
	}
	if last := s.findRecords(s.selectFollowed(covered)); last != nil {
		s.fail(checkArchive, "%s expired %+v, which a window covers", n.boot, last.Start)
	}
	s.checkDroppedCopy("the archive", false, expired, decidedIn)
}

// checkDepartures runs when change is committed, before next is the newest configuration.
func (s *logSimulation) checkDepartures(previous, next *topology.View, change topology.Change) {
	if member := previous.FindMemberByName(change.Name); change.Kind == topology.KindRemoveStandby {
		h := s.hostsByAddress[member.Address]
		if s.getReplica(h).mayLoseHistory = change.AllowHistoryLoss; !member.Retiring {
			s.getReplica(h).removalRequestedAt = s.getRequestSurvey(change).moment
			s.inheritClaim(previous, member, change)
		}
	}
	for _, h := range s.listMemberHosts(previous) {
		if findMemberAt(next, h) == nil {
			// Log that was lost before, and that a start has just brought back, is in no report yet.
			revived := s.getReplica(h).getUnknownTo(s.getPrimaryHost()).Intersect(s.ledger.gone)
			gone := s.checkLastCopies(h.Name, s.getCopy(h).Subtract(revived), next, s.getReplica(h).mayLoseHistory)
			if s.getReplica(h).mayLoseHistory {
				s.ledger.causes.excuseLastReport(s.getReplica(h))
				// The primary may have a report of revived already. The permission covers those last copies too.
				s.ledger.causes.excused = s.ledger.causes.excused.Union(s.selectGone(revived.Intersect(s.getCopy(h)), next))
			}
			// A node that is added again may bring log that the members release before it reports. No later window is owed that.
			unowed := s.getReplica(h).getUnknownTo(s.getPrimaryHost()).Intersect(previous.Baseline.Absent).Subtract(s.getAllDestroyed())
			s.recordLoss(gone.Subtract(unowed), next)
			s.checkCopyCount(h, next)
		}
	}
	if previous.Policy.Archive.URL != next.Policy.Archive.URL {
		s.recordLoss(s.checkLastCopies("the archive", s.getArchivedCopy(previous), next, change.AllowHistoryLoss), next)
	}
}

// inheritClaim covers what the member had when the guard examined it. Its backfill may have gone on since.
func (s *logSimulation) inheritClaim(configuration *topology.View, member *topology.Member, change topology.Change) {
	if h := s.hostsByAddress[member.Address]; member.History != nil && !change.AllowHistoryLoss {
		had := s.getCopy(h).Intersect(ids.NewRangeSet(s.getRequestSurvey(change).stored[h].log...))
		had = had.Subtract(ids.NewSuffix(ids.Point{Position: s.getReplica(h).removalRequestedAt.saved}))
		s.ledger.inherited = append(s.ledger.inherited, inheritedClaim{listClaims(configuration, member)[1], member.Name, had})
	}
}

// checkLastCopies runs when a holder that has had is no part of next. It returns the log that no other holder has.
func (s *logSimulation) checkLastCopies(holder string, had ids.RangeSet, next *topology.View, isLossAllowed bool) ids.RangeSet {
	gone := s.selectGone(had, next)
	covered := s.selectCovered(gone, s.listConsumerClaims(ids.UnboundedPoint.Position)...)
	for _, member := range next.Members {
		if member.State != topology.StateNeedsResync { // That member has lost its claim at a stated limit.
			covered = covered.Union(s.selectCovered(s.selectFollowed(gone), listClaims(next, &member)...))
		}
	}
	for _, inherited := range s.ledger.inherited {
		covered = covered.Union(s.selectCovered(s.selectFollowed(gone).Intersect(inherited.ranges), inherited.claim))
	}
	if last := s.findRecords(covered.Subtract(s.getAllDestroyed())); last != nil && !isLossAllowed {
		s.fail(checkCopies, "%s leaves with the last copy of %+v, which a window covers", holder, last.Start)
	} else if last != nil {
		s.count("last copy was given up on request")
	}
	s.ledger.gone = s.ledger.gone.Union(gone)
	if isLossAllowed {
		s.ledger.causes.excused = s.ledger.causes.excused.Union(gone)
	}
	for _, member := range selectElements(next.Members, hasLostOwnWindow) {
		s.excuseOwnWindow(gone, next, &member)
	}
	s.ledger.isLossAllowed = s.ledger.isLossAllowed || isLossAllowed && len(gone) > 0
	return gone
}

func hasLostOwnWindow(member topology.Member) bool {
	return member.State == topology.StateNeedsResync && member.History != nil
}

// excuseOwnWindow permits the loss of the segments of gone that the own window of member reaches. It has lost its hold.
func (s *logSimulation) excuseOwnWindow(gone ids.RangeSet, configuration *topology.View, member *topology.Member) {
	own := listClaims(configuration, member)[1]
	if own.window.Age > 0 { // A node that has restarted underestimates ages, without a bound.
		own.window = topology.HistoryWindow{UntilTrim: true}
	}
	first := s.findRecords(s.selectCovered(ids.NewSuffix(ids.Point{}), own))
	for first != nil && first.parent != nil && first.Kind != record.KindCheckpoint {
		first = first.parent
	}
	if first != nil {
		s.ledger.causes.excused = s.ledger.causes.excused.Union(gone.Intersect(ids.NewSuffix(first.Start)))
	}
}

// checkCopyCount requires that a reachable member leaves the policy's window and the consumers' hold with sync_standbys + 1
// copies, or one on each reachable member if those are fewer.
func (s *logSimulation) checkCopyCount(leaving *host, next *topology.View) {
	if !s.getReplica(leaving).isReachableSince(s.getReplica(leaving).removalRequestedAt.at - minReachableAge) {
		return
	}
	// uncopied[count] is the log that has fewer than count + 1 copies.
	window := s.selectCovered(s.selectFollowed(s.getCopy(leaving)), s.listCommonClaims(next)...)
	window = window.Subtract(ids.NewSuffix(ids.Point{Position: s.getReplica(leaving).removalRequestedAt.saved}))
	s.checkCopySites(leaving, next, window)
	uncopied, reachableCount := slices.Repeat([]ids.RangeSet{window}, next.Policy.SyncStandbys+1), 0
	for _, h := range s.listMemberHosts(next) {
		if !findMemberAt(next, h).Retiring && s.getReplica(h).isReachableSince(s.now-minReachableAge) {
			reachableCount++
		}
		copied := s.getBelievedCopy(h, s.isKnownAtRemoval(h, leaving))
		for count := len(uncopied) - 1; count > 0; count-- {
			uncopied[count] = uncopied[count].Subtract(copied.Subtract(uncopied[count-1]))
		}
		uncopied[0] = uncopied[0].Subtract(copied)
	}
	if expected := min(len(uncopied), reachableCount); expected > 0 {
		if last := s.findRecords(uncopied[expected-1]); last != nil {
			s.fail(checkCopies, "%s is reachable, and leaves %+v with fewer than %d copies", leaving, last.Start, expected)
		}
		s.count("reachable member left the window its copies")
	}
}

// minReachableAge is how long the cluster may take to notice that a member is reachable again.
const minReachableAge = 2 * time.Second

func (r *replica) isReachableSince(since time.Duration) bool {
	return r.isRunning() && max(r.process.startedAt, r.disturbedAt) < since
}

const disturbanceInterval = 20 * time.Millisecond

// observeDisturbances notes the nodes that a fault may keep from answering.
func (s *logSimulation) observeDisturbances() {
	s.schedule(disturbanceInterval, s.observeDisturbances)
	isNetworkFaulty := len(s.cutCounts) > 0 || s.control != controlFaults{} || len(s.linkFaults) > 0
	primary := s.getPrimaryHost()
	for _, h := range s.hosts {
		if h.kind == kindNode && (isNetworkFaulty || s.isDisturbed(h) || s.isDisturbed(primary)) {
			s.getReplica(h).disturbedAt = s.now
			s.getReplica(h).disturbedTime += disturbanceInterval
		}
	}
	s.checkCoverage()
	// Once every member has heard of a node's log, no later fault makes it unknown again.
	members := s.listMemberHosts(s.getNewest())
	for _, h := range members {
		r := s.getReplica(h)
		s.ledger.causes.forgetReportedReleases(r)
		if r.unreported != nil && !slices.ContainsFunc(members, func(observer *host) bool { return r.getUnknownTo(observer) != nil }) {
			s.ledger.gone = s.ledger.gone.Subtract(s.getCopy(h).Intersect(r.unreported))
			r.unreported, r.admitted = nil, nil
		}
	}
}

func (s *logSimulation) isDisturbed(h *host) bool {
	const minBytesPerSecond = 25 << 10
	isSlow := func(bytesPerSecond int) bool {
		return bytesPerSecond > 0 && bytesPerSecond < max(minBytesPerSecond, s.maxRecordBytes*101)
	}
	n, now := s.getNode(h), s.now
	return n == nil || n.isPaused || h.disk.hungUntil > now || h.disk.syncFactor > 1 || h.disk.extraSyncLatency > 0 ||
		isSlow(h.bytesPerSecond) || isSlow(h.egress.bytesPerSecond) ||
		slices.ContainsFunc(n.sockets, func(open *socket) bool {
			return open.isBroken || open.stalledUntil > now || open.peer != nil && (open.peer.isBroken || open.peer.stalledUntil > now)
		})
}

// checkRecordedLoss requires that what the primary records as lost is lost, and for a cause.
func (s *logSimulation) checkRecordedLoss(previous *topology.View, change topology.Change) {
	recorded := s.selectFollowed(change.Lost)
	if kept := s.findRecords(recorded.Subtract(s.ledger.gone).Subtract(s.selectGone(recorded, previous))); kept != nil {
		s.fail(checkCopies, "%+v is recorded as lost, and a holder has it", kept.Start)
	}
	for _, lost := range change.Lost { // A window's start may have an earlier position than its first record.
		unexplained := s.selectUnexplained(s.selectFollowed(ids.RangeSet{lost})).SelectFrom(lost.First)
		if s.findRecords(unexplained) != nil {
			s.fail(checkCopies, "%+v is recorded as lost, without a disk fault, a limit or an operator's permission", unexplained)
		}
	}
}

// findUnrecordedLoss requires that the configuration shows what a window has lost.
func (s *logSimulation) findUnrecordedLoss() string {
	newest := s.getNewest()
	var lost ids.RangeSet
	for _, c := range listAllClaims(newest) {
		lost = lost.Union(s.selectCovered(s.selectGone(s.selectFollowed(s.ledger.lost[c.window]), newest), c))
	}
	if last := s.findRecords(lost.Subtract(s.ledger.recorded).SelectRecords()); last != nil {
		return fmt.Sprintf("a window has lost %+v, and no loss is recorded", last.Start)
	}
	return ""
}

// findWrongArchiveWindow requires that the archive has what any window covers and a member has, and that its oldest segment is claimed.
func (s *logSimulation) findWrongArchiveWindow() string {
	newest := s.getNewest()
	if newest.Policy.Archive.URL == "" {
		return ""
	}
	archived, claims := s.getArchivedCopy(newest), append(listAllClaims(newest), claim{newest.GetArchiveWindow(), newest.ForcedTrimOffset})
	for _, h := range s.listMemberHosts(newest) {
		lacked := s.getCopy(h).Subtract(archived).SelectFrom(ids.Point{Offset: newest.Archive.StartOffset})
		if first := s.findRecords(s.selectCovered(lacked, claims...)); first != nil {
			return fmt.Sprintf("the archive lacks %+v, which a window covers and %s has", first.Start, h)
		}
	}
	return s.findUnexpiredSegment(claims)
}

// findUnexpiredSegment applies only if the wall clocks are right. The archive also measures ages by the store's time of its last upload.
func (s *logSimulation) findUnexpiredSegment(claims []claim) string {
	age, segments := s.getNewest().Policy.Archive.Age, slices.Collect(maps.Values(s.objects.segments))
	if len(segments) == 0 || age == 0 || s.maxClockOffset > 0 || s.isEnabled("clock step") || len(s.timelines) > 1 {
		return ""
	}
	byKey := func(left, right archive.Segment) int { return cmp.Compare(left.Key, right.Key) }
	oldest, newest := slices.MinFunc(segments, byKey), slices.MaxFunc(segments, byKey)
	if newest.StoredAt.Sub(oldest.StoredAt) > age && len(s.selectCovered(ids.RangeSet{oldest.GetRange()}, claims...)) == 0 {
		return fmt.Sprintf("the archive has not expired %+v", oldest.GetRange())
	}
	return ""
}
