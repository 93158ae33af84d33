package sim

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// storedRange is the log on one disk.
type storedRange struct {
	log storedLog
	// intact is log without the segments that have a flipped bit.
	intact       ids.RangeSet
	savedSamples []moment
}

// storedLog holds the detached ranges of a log, and then the one that follows the end.
type storedLog []ids.Range

func (l storedLog) contains(b *batch) bool {
	return slices.ContainsFunc(l, func(stored ids.Range) bool { return stored.Contains(b.Start.Position) })
}

// diskSurvey is what every node's disk stored at one moment.
type diskSurvey struct {
	moment
	stored map[*host]storedRange
}

// moment is a true time, and the end of the saved log then.
type moment struct {
	at    time.Duration
	saved ids.Position
}

func (s *logSimulation) surveyDisks() diskSurvey {
	survey := diskSurvey{moment{s.now, s.getNewestTimeline().getTip().getEnd().Position}, map[*host]storedRange{}}
	for _, h := range s.listHosts(kindNode) {
		if n := s.getReplica(h).node; n != nil && n.process == h.process {
			survey.stored[h] = storedRange{s.getDisk(h).stored, ids.NewRangeSet(s.getDisk(h).stored...).Subtract(s.getFlipped(h)), n.savedSamples}
		}
	}
	return survey
}

// isInWindow reports whether window covers b at a moment.
func (s *logSimulation) isInWindow(b *batch, window topology.HistoryWindow, when moment, trimOffset ids.Offset) bool {
	switch {
	case b.End().Offset <= trimOffset:
		return false
	case window.Bytes > 0:
		return b.End().Position+ids.Position(window.Bytes) > when.saved
	case window.Age > 0:
		return when.at-b.sealedAt < window.Age-window.Age*time.Duration(s.maxDriftPPM)/1e6
	default:
		return true
	}
}

// getOwnTrimOffset returns the trim that applies to the own window of member, which it must have.
func getOwnTrimOffset(configuration *topology.View, member *topology.Member) ids.Offset {
	if member.History.UntilTrim {
		return configuration.TrimOffset
	}
	return configuration.ForcedTrimOffset
}

// findLastCopy returns a saved batch of records that a window of the member name
// covers, and that no other member of configuration stored in survey.
func (s *logSimulation) findLastCopy(configuration *topology.View, name string, survey diskSurvey) *batch {
	subject, t := configuration.FindMemberByName(name), s.getNewestTimeline()
	if subject == nil || subject.Retiring { // The request to retire ended its window.
		return nil
	}
	stores := func(member *topology.Member, b *batch) bool {
		return survey.stored[s.hostsByAddress[member.Address]].log.contains(b)
	}
	intact := s.selectFollowed(survey.stored[s.hostsByAddress[subject.Address]].intact)
	for _, b := range t.batches {
		_, isIntact := intact.Find(b.Start.Position)
		if b.RecordCount > 0 && b.End().Position <= survey.saved && isIntact && s.isCovered(configuration, subject, b, survey.moment) && !s.isArchived(b) &&
			!slices.ContainsFunc(configuration.Members, func(other topology.Member) bool { return other.ID != subject.ID && stores(&other, b) }) {
			return b
		}
	}
	return nil
}

// isCovered reports whether the policy's window or the member's own covers b.
func (s *logSimulation) isCovered(configuration *topology.View, member *topology.Member, b *batch, when moment) bool {
	return s.isInWindow(b, configuration.Policy.History, when, configuration.TrimOffset) ||
		member.History != nil && s.isInWindow(b, *member.History, when, getOwnTrimOffset(configuration, member))
}

// checkShorterWindow runs when a change of a member is committed. The disks are
// those of the time of the request, and the members those of the commit.
func (s *logSimulation) checkShorterWindow(previous, next *topology.View, change topology.Change) {
	survey := s.getRequestSurvey(change)
	s.checkHiddenRecords(previous, next, change)
	last := s.findLastCopy(previous, change.Name, survey)
	if last == nil {
		return
	}
	last = s.getNewestTimeline().findSegmentEnd(last) // A window keeps whole segments.
	member := next.FindMemberByName(change.Name)
	isKept := slices.ContainsFunc(listClaims(next, member), func(c claim) bool {
		// A node may underestimate an age, and then keeps the log although the true clock would not.
		return c.window.Age > 0 && survey.measureKnownAge(s.hostsByAddress[member.Address], last) < c.window.Age ||
			s.isInWindow(last, c.window, survey.moment, c.trimOffset)
	})
	if !isKept && !change.AllowHistoryLoss {
		s.fail(checkCopies, "the shorter window of %s gives up the last copy of %+v; the evidence is %+v", change.Name, last.Start, change.Copies)
	} else if !isKept {
		s.count("last copy was given up on request")
	}
}

// checkHiddenRecords requires a permission for ending the only window that outlasts a trim. Other
// members may store its records, in the segment of the trim offset, but they do not serve those.
func (s *logSimulation) checkHiddenRecords(previous, next *topology.View, change topology.Change) {
	outlastsTrim := func(member topology.Member) bool { return member.History != nil && !member.History.UntilTrim }
	subject, survey := previous.FindMemberByName(change.Name), s.getRequestSurvey(change)
	if change.AllowHistoryLoss || previous.TrimOffset == previous.ForcedTrimOffset || subject.Retiring ||
		!outlastsTrim(*subject) || slices.ContainsFunc(next.Members, outlastsTrim) {
		return
	}
	stored := s.selectFollowed(survey.stored[s.hostsByAddress[subject.Address]].intact).Subtract(ids.NewSuffix(ids.Point{Position: survey.saved}))
	trimmed := s.findRecordRange(previous.TrimOffset - 1).Intersect(stored)
	if next.Policy.Archive.URL != "" && next.Archive.StartOffset < previous.TrimOffset { // The nodes hold what it has yet to store.
		trimmed = trimmed.Subtract(s.selectCovered(trimmed, claim{next.GetArchiveWindow(), next.ForcedTrimOffset}))
	}
	hidden := s.findRecords(s.selectCovered(trimmed, listClaims(previous, subject)[1]))
	if hidden != nil && !s.isArchived(hidden) {
		s.fail(checkCopies, "the shorter window of %s hides %+v, which it covered; the evidence is %+v", change.Name, hidden.Start, change.Copies)
	}
}

// measureKnownAge returns the lowest age that a node may give b: the time since its process
// knew b to be saved, less the precision of its samples and the age of its last report.
func (survey diskSurvey) measureKnownAge(h *host, b *batch) time.Duration {
	for _, sample := range survey.stored[h].savedSamples {
		if sample.saved >= b.End().Position {
			return (survey.at-sample.at)*15/16 - 2*replication.IdleTickInterval
		}
	}
	return 0
}

// sampleSaved starts once the node is confirmed, as its own measure of ages does.
func (n *nodeShell) sampleSaved() {
	if len(n.savedSamples) == 0 && !n.getStatus().Report.Confirmed {
		return
	}
	if saved := n.saved.getEnd().Position; len(n.savedSamples) == 0 || saved > n.savedSamples[len(n.savedSamples)-1].saved {
		n.savedSamples = append(n.savedSamples, moment{n.sim.now, saved})
	}
}

// findSegmentEnd returns the last saved batch of the segment that holds b.
func (t *timeline) findSegmentEnd(b *batch) *batch {
	for b.depth+1 < len(t.batches) && t.batches[b.depth+1].Kind != record.KindCheckpoint {
		b = t.batches[b.depth+1]
	}
	return b
}

// checkDiscard runs when the node has emptied its log, which ended with previous. That must
// be detached: no rejoin and no resync discards saved log.
func (n *nodeShell) checkDiscard(previous *batch) {
	s, kept := n.sim, storedLog(n.log.ListDetached())
	if saved := s.getNewestTimeline().findSavedPrefix(previous, n.configuration.Term); !n.replica.hasUnrepairedFault() && len(s.timelines) == 1 && saved != nil && n.stored.contains(saved) && !kept.contains(saved) {
		s.fail(checkHistory, "%s discarded its saved log up to %+v", n.boot, saved.End())
	}
	if len(kept) > 0 {
		s.count("log was detached")
		n.checkSkippedLog(previous)
	}
	if !n.replica.hasUnrepairedFault() && len(s.timelines) == 1 && n.configuration.ForcedTerm == 0 && n.countQuarantines() > n.quarantineCount {
		s.fail(checkHistory, "%s quarantined log that has not diverged", n.boot)
	}
}
