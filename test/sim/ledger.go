package sim

import (
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// The ledger is the simulator's own answer to who has which saved log, and who claims it. It uses the
// saved log, the true clock, the committed configurations, the disks and the store, and no report of the product.

// ledger is what the checks remember of log that lost its last copy.
type ledger struct {
	// unfollowed is the log from before the newest override that its appointee lacked. Until that has saved a batch, it is all log.
	unfollowed ids.RangeSet
	// gone is the log that has lost its last known copy, until a member has brought it back and reported it.
	gone ids.RangeSet
	// lost holds, for each current window, the part of gone that it covered then. A new window is owed only the log that exists when it is set.
	lost map[topology.HistoryWindow]ids.RangeSet
	// recorded is what any configuration has listed as lost, and none as restored since.
	recorded ids.RangeSet
	// inherited holds the windows of members that left without --allow-history-loss.
	inherited []inheritedClaim
	// causes says which log may be recorded as lost.
	causes lossCauses
	// unknownEndEpoch is the last in which a primary proposed to drop the archive's hold without knowing where the archive ends.
	unknownEndEpoch ids.Epoch
	// unnamed is the unarchived log whose hold a release has ended without knowing where the archive ends.
	unnamed ids.RangeSet
	// isLossAllowed is set when a holder leaves with a last copy, by --allow-history-loss.
	isLossAllowed bool
}

// claim is one history window, without the log before trimOffset.
type claim struct {
	window     topology.HistoryWindow
	trimOffset ids.Offset
}

// inheritedClaim is the window of a removed member, over the log that it had.
type inheritedClaim struct {
	claim
	name   string
	ranges ids.RangeSet
}

func getPolicyClaim(configuration *topology.View) claim {
	return claim{configuration.Policy.History, configuration.TrimOffset}
}

// listClaims returns nil if member is nil.
func listClaims(configuration *topology.View, member *topology.Member) []claim {
	switch {
	case member == nil:
		return nil
	case member.History == nil:
		return []claim{getPolicyClaim(configuration)}
	default:
		return []claim{getPolicyClaim(configuration), {*member.History, getOwnTrimOffset(configuration, member)}}
	}
}

func listAllClaims(configuration *topology.View) (claims []claim) {
	for index := range configuration.Members {
		claims = append(claims, listClaims(configuration, &configuration.Members[index])...)
	}
	return claims
}

// selectCovered returns the saved log of set that one of claims covers now.
func (s *logSimulation) selectCovered(set ids.RangeSet, claims ...claim) (covered ids.RangeSet) {
	t := s.getNewestTimeline()
	end := t.getTip().getEnd()
	for _, c := range claims {
		index := sort.Search(len(t.batches), func(index int) bool {
			return s.isInWindow(t.batches[index], c.window, moment{s.now, end.Position}, c.trimOffset)
		})
		if index < len(t.batches) {
			covered = covered.Union(set.Intersect(ids.RangeSet{{First: t.batches[index].Start, End: end}}))
		}
	}
	return covered
}

// selectCoveredSince returns the part of set that a window of the member at h has covered in every epoch from since on.
func (s *logSimulation) selectCoveredSince(set ids.RangeSet, h *host, since ids.Epoch) ids.RangeSet {
	for _, e := range s.listEpochsFrom(since) {
		set = s.selectCovered(set, listClaims(e.configuration, findMemberAt(e.configuration, h))...)
	}
	return set
}

// findMemberAt returns nil if h is not a member.
func findMemberAt(configuration *topology.View, h *host) *topology.Member {
	if member := configuration.FindMemberByName(h.Name); member != nil && member.Address == h.Address {
		return member
	}
	return nil
}

func (s *logSimulation) listMemberHosts(configuration *topology.View) (hosts []*host) {
	for _, member := range configuration.Members {
		hosts = append(hosts, s.hostsByAddress[member.Address])
	}
	return hosts
}

// findRecords returns the first saved batch in set that has a record, or nil.
func (s *logSimulation) findRecords(set ids.RangeSet) *batch {
	t := s.getNewestTimeline()
	for _, r := range set {
		index := sort.Search(len(t.batches), func(index int) bool {
			b := t.batches[index]
			return b.End().Position > r.First.Position && b.End().Offset > r.First.Offset
		})
		if index < len(t.batches) && t.batches[index].Start.Position < r.End.Position {
			return t.batches[index]
		}
	}
	return nil
}

// getStoredCopy returns the saved log that the disk has flushed, whether or not a process runs on it.
func (s *logSimulation) getStoredCopy(d *diskLog) ids.RangeSet {
	t, saved := s.getNewestTimeline(), d.lastDurable
	for saved != nil && !t.contains(saved) {
		saved = saved.parent
	}
	return ids.NewRangeSet(d.stored...).Subtract(ids.NewSuffix(saved.getEnd()))
}

// getCopy is getStoredCopy without the segments that have a flipped bit.
func (s *logSimulation) getCopy(h *host) ids.RangeSet {
	return s.getStoredCopy(s.getDisk(h)).Subtract(s.getFlipped(h))
}

// getFlipped returns the segments in which a read now finds a flipped bit.
func (s *logSimulation) getFlipped(h *host) (flipped ids.RangeSet) {
	if !s.getReplica(h).hasFlippedBit() {
		return nil
	}
	for _, flip := range s.getDisk(h).flips {
		if h.disk.readByte(flip.path, flip.offset) == int(flip.value) {
			flipped = flipped.Union(s.findDamagedSegment(flip))
		}
	}
	return flipped
}

// findDamagedSegment returns nil if the bit is in the index that follows a segment's batches.
func (s *logSimulation) findDamagedSegment(flip bitFlip) ids.RangeSet {
	if segment := s.findSegmentRange(flip.path); flip.offset < segment.CountBytes() {
		return segment
	}
	return nil
}

// findSegmentRange returns the log of the segment file at path, or nil for any other file. An unfinished segment has no end.
func (s *logSimulation) findSegmentRange(path string) ids.RangeSet {
	t := s.getNewestTimeline()
	digits, _, _ := strings.Cut(filepath.Base(path), "-")
	start, err := strconv.ParseUint(digits, 16, 64)
	index := sort.Search(len(t.batches), func(index int) bool { return t.batches[index].Start.Position >= ids.Position(start) })
	if err != nil || index == len(t.batches) {
		return nil
	}
	first := t.batches[index]
	if last := t.findSegmentEnd(first); last != t.getTip() {
		return ids.RangeSet{{First: first.Start, End: last.End()}}
	}
	return ids.NewSuffix(first.Start)
}

// getArchivedCopy returns the saved log that the store has intact, if configuration has an archive.
func (s *logSimulation) getArchivedCopy(configuration *topology.View) ids.RangeSet {
	if configuration.Policy.Archive.URL == "" {
		return nil
	}
	var ranges []ids.Range
	for _, segment := range s.objects.segments {
		if s.getNewestTimeline().contains(s.batches[batchKey{segment.End.Position, segment.Checksum}]) {
			ranges = append(ranges, ids.Range{First: segment.Start, End: segment.End})
		}
	}
	return ids.NewRangeSet(ranges...)
}

// selectGone returns the part of set that no holder of configuration has.
func (s *logSimulation) selectGone(set ids.RangeSet, configuration *topology.View) ids.RangeSet {
	for _, h := range s.listMemberHosts(configuration) {
		if len(set) > 0 {
			set = set.Subtract(s.getCopy(h))
		}
	}
	if len(set) > 0 {
		set = set.Subtract(s.getArchivedCopy(configuration))
	}
	return set
}

// selectUnknown returns the part of set that no holder has, other than a member whose restart has found it again, and that has yet to report it.
func (s *logSimulation) selectUnknown(set ids.RangeSet) ids.RangeSet {
	for _, h := range s.listMemberHosts(s.getNewest()) {
		set = set.Subtract(s.getCopy(h).Subtract(s.getReplica(h).unreported.Subtract(s.getReplica(h).admitted)))
	}
	return set.Subtract(s.getArchivedCopy(s.getNewest()))
}

// getDestroyed returns the log that faults took from h, and that it has not copied again.
func (s *logSimulation) getDestroyed(h *host) ids.RangeSet {
	if len(s.getReplica(h).destroyed) == 0 {
		return s.getFlipped(h)
	}
	return s.getReplica(h).destroyed.Subtract(s.getCopy(h)).Union(s.getFlipped(h))
}

func (s *logSimulation) getAllDestroyed() (destroyed ids.RangeSet) {
	for _, h := range s.hosts {
		destroyed = destroyed.Union(s.getDestroyed(h))
	}
	return destroyed.Union(s.objects.destroyed)
}

// recordDestruction runs after a fault has taken destroyed from the disk of h.
func (s *logSimulation) recordDestruction(h *host, destroyed ids.RangeSet) {
	s.getReplica(h).destroyed = s.getReplica(h).destroyed.Union(destroyed)
	s.ledger.gone = s.ledger.gone.Union(s.selectUnknown(destroyed))
	s.ledger.causes.recordFault(s.getReplica(h), destroyed)
	if s.findMember(h) != nil {
		s.recordLoss(s.selectGone(destroyed, s.getNewest()).Subtract(s.getReplica(h).getUnknownTo(s.getPrimaryHost())), s.getNewest())
	}
}

// recordLoss runs when gone has lost its last copy for a valid cause.
func (s *logSimulation) recordLoss(gone ids.RangeSet, configuration *topology.View) {
	s.ledger.gone = s.ledger.gone.Union(gone)
	if covered := s.selectCovered(gone, listAllClaims(configuration)...); s.findRecords(covered) != nil {
		s.count("covered log lost its last copy")
		s.trace(nil, "a window has lost %+v", covered)
		if s.ledger.lost == nil {
			s.ledger.lost = map[topology.HistoryWindow]ids.RangeSet{}
		}
		for _, c := range listAllClaims(configuration) {
			s.ledger.lost[c.window] = s.ledger.lost[c.window].Union(s.selectCovered(gone, c))
		}
	}
}

// updateLedger runs when change has made next the newest configuration.
func (s *logSimulation) updateLedger(previous, next *topology.View, change topology.Change) {
	l := &s.ledger
	maps.DeleteFunc(l.lost, func(window topology.HistoryWindow, _ ids.RangeSet) bool {
		return !slices.ContainsFunc(listAllClaims(next), func(c claim) bool { return c.window == window })
	})
	l.recorded = l.recorded.Subtract(change.Restored).Union(next.GetLostRanges())
	for _, member := range next.Members {
		if h := s.hostsByAddress[member.Address]; findMemberAt(previous, h) == nil {
			s.getReplica(h).admitted, s.getReplica(h).admittedIn, s.getReplica(h).admittedAt = s.getCopy(h), next.Epoch, s.now
			s.getReplica(h).unreported = s.getReplica(h).admitted
		}
	}
	s.recordUnnamedRelease(previous, change)
	isLimit := slices.Contains([]topology.Kind{topology.KindDropHold, topology.KindDropArchiveHold, topology.KindSkipArchive}, change.Kind)
	isWindowChanged := previous.Policy.History != next.Policy.History || previous.Policy.Archive != next.Policy.Archive ||
		change.Kind == topology.KindSetMember && !reflect.DeepEqual(previous.FindMemberByName(change.Name).History, next.FindMemberByName(change.Name).History)
	if isLimit || isWindowChanged || change.Kind == topology.KindTrim || change.Kind == topology.KindRemoveStandby && change.AllowHistoryLoss {
		l.inherited = nil // The change may end the window of whoever took them over.
	}
}
