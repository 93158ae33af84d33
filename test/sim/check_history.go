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
	log          storedLog
	savedSamples []moment
	// isSilent is true if no report of the node was current.
	isSilent bool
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

func (s *simulation) surveyDisks() diskSurvey {
	survey := diskSurvey{moment{s.now, s.getNewestTimeline().getTip().getEnd().Position}, map[*host]storedRange{}}
	for _, h := range s.listHosts(kindNode) {
		if n := s.nodesByBoot[h.getBoot()]; n != nil {
			survey.stored[h] = storedRange{n.stored, n.savedSamples, n.isPaused || n.hasEnded || n.getStatus().Copy.Epoch != s.getNewest().Epoch}
		}
	}
	return survey
}

func (h *host) getBoot() ids.BootID {
	if h.process == nil {
		return ""
	}
	return h.process.boot
}

// isInWindow reports whether window covers b at a moment.
func (s *simulation) isInWindow(b *batch, window topology.HistoryWindow, when moment, trimOffset ids.Offset) bool {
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
func getOwnTrimOffset(configuration *topology.Configuration, member *topology.Member) ids.Offset {
	if member.History.UntilTrim {
		return configuration.TrimOffset
	}
	return configuration.ForcedTrimOffset
}

// findLastCopy returns a saved batch of records that a window of the member name
// covers, and that no other member of configuration stored in survey.
func (s *simulation) findLastCopy(configuration *topology.Configuration, name string, survey diskSurvey) *batch {
	subject, t := configuration.FindMemberByName(name), s.getNewestTimeline()
	if subject == nil || s.hasLostDisk {
		return nil
	}
	stores := func(member *topology.Member, b *batch) bool {
		return survey.stored[s.hostsByAddress[member.Address]].log.contains(b)
	}
	isGuarded := func(b *batch) bool {
		if subject.History != nil && s.isInWindow(b, *subject.History, survey.moment, getOwnTrimOffset(configuration, subject)) {
			return true
		}
		// A silent member is not assumed to have log that its peers may have released under an earlier policy.
		isSilent := survey.stored[s.hostsByAddress[subject.Address]].isSilent
		return s.isCovered(configuration, subject, b, survey.moment) && (!isSilent || !s.hasPolicyWindowChangedSince(b.sealedAt))
	}
	for _, b := range t.batches {
		if b.RecordCount > 0 && b.End().Position <= survey.saved && stores(subject, b) && isGuarded(b) && !s.isArchived(b) &&
			!slices.ContainsFunc(configuration.Members, func(other topology.Member) bool { return other.ID != subject.ID && stores(&other, b) }) {
			return b
		}
	}
	return nil
}

func (s *simulation) hasPolicyWindowChangedSince(at time.Duration) bool {
	for index, e := range s.epochs[1:] {
		if e.committedAt >= at && e.configuration.Policy.History != s.epochs[index].configuration.Policy.History {
			return true
		}
	}
	return false
}

// checkRetirements repeats the check of a removal when a retiring member leaves. Stopped nodes count too.
func (s *simulation) checkRetirements(previous, next *topology.Configuration) {
	for _, member := range previous.Members {
		if !member.Retiring || next.FindMember(member.ID) != nil || slices.ContainsFunc(s.epochs, func(e *epoch) bool {
			return e.change.AllowHistoryLoss && isRetiring(e.configuration.FindMember(member.ID))
		}) {
			continue
		}
		survey := s.surveyDisks()
		for _, h := range s.listHosts(kindNode) {
			survey.stored[h] = storedRange{log: h.disk.stored, isSilent: true}
		}
		configuration := *previous
		configuration.Members = slices.Clone(previous.Members)
		configuration.FindMember(member.ID).History = nil // The request ended its own window.
		if last := s.findLastCopy(&configuration, member.Name, survey); last != nil {
			s.fail(checkHistory, "%s retires with the last copy of %+v, inside the policy's window", member.Name, last.Start)
		}
	}
}

func isRetiring(member *topology.Member) bool { return member != nil && member.Retiring }

// isCovered reports whether the policy's window or the member's own covers b.
func (s *simulation) isCovered(configuration *topology.Configuration, member *topology.Member, b *batch, when moment) bool {
	return s.isInWindow(b, configuration.Policy.History, when, configuration.TrimOffset) ||
		member.History != nil && s.isInWindow(b, *member.History, when, getOwnTrimOffset(configuration, member))
}

// checkHistoryChange runs when a change is committed. The disks are
// those of the time of the request, and the members those of the commit.
func (s *simulation) checkHistoryChange(previous, next *topology.Configuration, change topology.Change) {
	s.checkRetirements(previous, next)
	if change.Kind.GetOrigin() != topology.OriginOperator {
		return
	}
	survey := s.operations[change.Request].disks
	last := s.findLastCopy(previous, change.Name, survey)
	switch change.Kind {
	case topology.KindRemoveStandby:
		if last != nil && isRetiring(next.FindMemberByName(change.Name)) && !change.AllowHistoryLoss &&
			s.isInWindow(last, previous.Policy.History, survey.moment, previous.TrimOffset) {
			return // It stays until the others have the log that is held for them, which checkRetirements checks.
		}
	case topology.KindSetMember:
		if last != nil {
			last = s.getNewestTimeline().findSegmentEnd(last) // A window keeps whole segments.
		}
		keeps := func(window topology.HistoryWindow, trimOffset ids.Offset) bool {
			// A node may underestimate an age, and then keeps the log although the true clock would not.
			return window.Age > 0 && survey.measureKnownAge(s.hostsByAddress[previous.FindMemberByName(change.Name).Address], last) < window.Age ||
				s.isInWindow(last, window, survey.moment, trimOffset)
		}
		if member := next.FindMemberByName(change.Name); last == nil || keeps(next.Policy.History, next.TrimOffset) ||
			member.History != nil && keeps(*member.History, getOwnTrimOffset(next, member)) {
			return
		}
	default:
		return
	}
	if last != nil && !change.AllowHistoryLoss {
		s.fail(checkHistory, "%s of %s gives up the last copy of %+v, inside its history window", change.Kind, change.Name, last.Start)
	} else if last != nil {
		s.count("last copy was given up on request")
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
	if saved := s.getNewestTimeline().findSavedPrefix(previous, n.configuration.Term); !s.hasLostDisk && saved != nil && n.stored.contains(saved) && !kept.contains(saved) {
		s.fail(checkHistory, "%s discarded its saved log up to %+v", n.boot, saved.End())
	}
	if len(kept) > 0 {
		s.count("log was detached")
	}
	if !s.hasLostDisk && len(s.timelines) == 1 && n.configuration.ForcedTerm == 0 && n.countQuarantines() > n.quarantineCount {
		s.fail(checkHistory, "%s quarantined log that has not diverged", n.boot)
	}
}
