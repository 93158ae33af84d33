package topology

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/version"
)

// MaxFailoverPause bounds a pause, so that a forgotten one ends by itself.
const MaxFailoverPause = 7 * 24 * time.Hour

// CountVotes returns how many voting witnesses of this epoch cast one of votes
// in this epoch.
func (c *View) CountVotes(votes []Vote) int {
	count := 0
	for _, witness := range c.Witnesses {
		voted := slices.ContainsFunc(votes, func(vote Vote) bool { return vote.Witness == witness.ID && vote.Epoch == c.Epoch })
		if voted && !witness.Learner {
			count++
		}
	}
	return count
}

// IsFailoverPaused reports whether automatic appointments are suspended.
func (c *View) IsFailoverPaused(now time.Time) bool {
	return c.Term != 0 && now.Before(c.FailoverPausedUntil)
}

// FindReport returns the confirmed report of a member, or nil.
func (e *Evidence) FindReport(member ids.MemberID) *Report {
	return findElement(e.Reports, func(report Report) bool {
		return report.Confirmed && report.Process.Member == member && report.Process.Boot != ""
	})
}

// GetKnownSaved returns the highest saved offset that the evidence proves. A
// log from before an override is no proof, since it may have diverged.
func (e *Evidence) GetKnownSaved(c *Configuration) ids.Offset { return e.findKnownSaved(c).Offset }

// findKnownSaved is GetKnownSaved with a lower bound for the saved position.
func (e *Evidence) findKnownSaved(c *Configuration) ids.Point {
	saved := ids.Point{Position: e.RecordedPosition, Offset: e.RecordedSaved}
	for _, report := range e.Reports {
		if c.KeepsSavedLogOf(report.LastTerm) {
			saved = saved.RaiseTo(report.Saved)
		}
	}
	return saved
}

// CanLead reports whether the reporting process is fit to be appointed.
func (r *Report) CanLead() bool { return r.Healthy && !r.Damaged }

func pauseFailover(c *View, change Change) error {
	switch pause := change.Until.Sub(change.Time); {
	case change.Until.Equal(c.FailoverPausedUntil):
		return ErrAlreadyDone
	case !change.Until.IsZero() && (pause <= 0 || pause > MaxFailoverPause):
		return Refuse("until (%s) must be in the future, by at most 7 days", change.Until.UTC().Format(time.RFC3339))
	}
	c.FailoverPausedUntil = change.Until.UTC()
	return nil
}

func failOver(c *View, change Change) error {
	if err := c.checkDeposition(change); err != nil {
		return err
	}
	return appointSuccessor(&c.Configuration, change)
}

// checkDeposition checks the evidence that the primary may be replaced without
// its consent.
func (c *View) checkDeposition(change Change) error {
	if change.Evidence == nil || change.IfEpoch == 0 {
		return Refuse("a %s change needs the evidence of a voting round, and its epoch", change.Kind)
	}
	if !change.Kind.IsOverride() && c.IsFailoverPaused(change.Time) {
		return Refuse("failover is paused until %s", c.FailoverPausedUntil.Format(time.RFC3339))
	}
	if count := c.CountVotes(change.Evidence.Votes); count < c.GetMajority() {
		return Refuse("%d of %d witnesses find primary %s unreachable, and %d must; to move a healthy primary, run `epochlog switchover`",
			count, c.CountVoters(), c.getMemberName(c.Primary().Member), c.GetMajority())
	}
	return nil
}

// appointBestLog starts a term when no running process is known to hold every
// saved record. The other entries lose their boot IDs and re-enter by a swap.
func appointBestLog(c *View, change Change) error {
	if err := c.checkDeposition(change); err != nil {
		return err
	}
	best, err := c.ChooseBestLog(change.Kind, change.Evidence)
	if err != nil {
		return err
	}
	if name := c.getMemberName(best.Process.Member); change.Name != "" && (name != change.Name || best.End.Offset < change.Offset) {
		return Refuse("the confirmed plan appoints %.80s with a log that ends at offset %d, but the best log that reports now is on %s and ends at offset %d; repeat the command",
			change.Name, change.Offset, name, best.End.Offset)
	}
	commitSet := []Process{best.Process}
	for _, process := range slices.Concat(c.CommitSet[1:], c.CommitSet[:1]) {
		if report := change.Evidence.FindReport(process.Member); report != nil && c.hasCommitSetDisk(report) {
			process.Disk = report.Process.Disk
		} else if c.Term == 0 {
			process.Disk = ids.AnyDisk
		}
		if process.Member != best.Process.Member && len(commitSet) < len(c.CommitSet) {
			commitSet = append(commitSet, Process{Member: process.Member, Disk: process.Disk})
		}
	}
	c.startTerm(commitSet)
	if best.isCut() {
		c.ForcedEnd = best.End
	}
	appointee := c.FindMember(best.Process.Member)
	appointee.State = StateActive
	if change.Kind.IsOverride() {
		c.forceTerm(0)
		c.ForcedEnd.Offset = best.End.Offset
		c.Archive.truncate(best.End)
		if version.GateInheritanceCut.IsOpen(c.GetActiveVersion()) {
			c.Archive.truncateInheritance(best.End)
		}
		c.revertReleaseOffsets(best)
		c.truncateLosses(best.End)
	}
	return nil
}

// ChooseBestLog returns the report of the process that a change of kind
// KindRecover, KindTrustDisks or KindAllowDataLoss appoints: the highest last
// term and end position among undamaged or repairable logs, and the earliest of equals.
// KindAllowDataLoss takes any other damaged log too, rather than give up its intact records.
// If the last segment of that cannot be repaired, the result ends before the damage. The other kinds
// take such a part only if it is better than an undamaged log that could itself be appointed.
// KindRecover gives up no record of a damaged log, unless a process of the commit set still runs.
func (c *Configuration) ChooseBestLog(kind Kind, evidence *Evidence) (*Report, error) {
	var best *Report
	var missing []string
	var usable, skipped []*Report
	compareReports := func(left, right *Report) int { return c.compareReports(kind, left, right) }
	for _, member := range c.listAppointmentCandidates(kind) {
		report := evidence.FindReport(member)
		if report != nil && kind == KindAllowDataLoss && report.IntactEnd.Position > 0 && !evidence.canRepairTail(report) {
			report = report.cutAtDamage()
		}
		switch {
		case report == nil:
			missing = append(missing, c.getMemberName(member))
		case report.Process == c.Primary() && report.Healthy:
			return nil, Refuse("primary %s is running and healthy; to move it, run `epochlog switchover`", c.getMemberName(member))
		case report.Damaged && !evidence.canRepairLog(c, report) && (kind != KindAllowDataLoss || !evidence.canRepairTail(report)), !report.Healthy && kind.IsOverride():
			skipped = append(skipped, report)
		default:
			usable = append(usable, report)
			if best == nil || compareReports(report, best) > 0 {
				best = report
			}
		}
	}
	// The best of the others may be shorter because it has lost saved records. If that is
	// known, nothing shows that the log after a cut was unsaved.
	saved := evidence.findKnownSaved(c)
	for _, report := range skipped {
		switch {
		case best == nil || c.endsBefore(best.End, saved) || !report.Healthy || report.TailDamageEnd == 0:
		case report.IntactEnd.Position > 0:
			best = slices.MaxFunc([]*Report{best, report.cutAtDamage()}, compareReports)
		case report.IsIntactEndPending && compareReports(report, best) > 0 && kind == KindRecover:
			return nil, Refuse("%s has the longest log, and is still finding where its damage starts", c.getMemberName(report.Process.Member))
		}
	}
	// A log without a record of this cluster has nothing to lose.
	hasNoRecord := func(report *Report) bool {
		return best != nil && !c.endsBefore(best.End, report.End) && report.End.Offset <= c.Archive.GetInheritedEnd()
	}
	withRecords := slices.DeleteFunc(slices.Clone(skipped), hasNoRecord)
	hasCommitSetDisk := slices.ContainsFunc(slices.Concat(usable, skipped), func(report *Report) bool {
		return c.hasCommitSetDisk(report) && !slices.Contains(withRecords, report)
	})
	switch {
	case kind == KindRecover && len(missing) > 0:
		return nil, Refuse("every commit set member must report its log; start or reconnect %s, and override only if that is impossible", strings.Join(missing, ", "))
	case best == nil && kind == KindAllowDataLoss:
		return nil, Refuse("no data node reports an undamaged log")
	case best == nil:
		return nil, Refuse("no commit set member reports an undamaged log; only `epochlog failover --allow-data-loss` can appoint another node")
	case !best.Healthy:
		return nil, Refuse("%s has the best log, but its flushes do not complete; restart or stop it", c.getMemberName(best.Process.Member))
	case c.Term == 0 && best.End.Offset < c.Archive.GetInheritedEnd():
		return nil, Refuse("the cluster continues an archive that ends at offset %d, but the best log, on %s, ends at offset %d; "+
			"stop the nodes, and replace each data_directory's content with that of data/ in its bundle from `epochlog init`",
			c.Archive.GetInheritedEnd(), c.getMemberName(best.Process.Member), best.End.Offset)
	case kind != KindAllowDataLoss && c.endsBefore(best.End, saved):
		return nil, Refuse("the best log in the commit set, on %s, %s; only `epochlog failover --allow-data-loss` can proceed",
			c.getMemberName(best.Process.Member), describeShortEnd(best.End, saved))
	case kind != KindAllowDataLoss && !hasCommitSetDisk && len(withRecords) > 0: // The known saved offset lags, so it does not rule out a loss.
		return nil, Refuse("the log of %s is damaged or cannot be flushed, and the rest of the commit set restarted with an empty data_directory; "+
			"start a node that can repair it, or else only `epochlog failover --allow-data-loss` can proceed", c.getMemberName(withRecords[0].Process.Member))
	case kind != KindAllowDataLoss && !hasCommitSetDisk:
		return nil, Refuse("every commit set member that reports has restarted with an empty data_directory and has not caught up since, " +
			"so saved records may be lost; only `epochlog failover --allow-data-loss` can proceed")
	}
	if longer := c.findLongerLog(best, withRecords); longer != nil && kind == KindRecover {
		return nil, Refuse("the log of %s is damaged, and its end (offset %d, term %d) is beyond every intact log or prefix (offset %d, term %d), and the other disks could be older copies; "+
			"start a node that can repair it, or run `epochlog failover --trust-disks` if no disk was emptied or restored",
			c.getMemberName(longer.Process.Member), longer.End.Offset, longer.LastTerm, best.End.Offset, best.LastTerm)
	}
	return best, nil
}

func describeShortEnd(end, saved ids.Point) string {
	if end.Offset < saved.Offset {
		return fmt.Sprintf("ends at offset %d, but offset %d was saved", end.Offset, saved.Offset)
	}
	return fmt.Sprintf("ends at position %d, but position %d was saved, so it may lack changes of consumers", end.Position, saved.Position)
}

// findLongerLog returns one of the damaged logs that may have saved records which best lacks, or nil.
// Only a process of the commit set proves that they were unsaved: a restarted one may have an older copy of its disk.
func (c *Configuration) findLongerLog(best *Report, damaged []*Report) *Report {
	for _, report := range damaged {
		if !c.hasSavedLog(best) && (report.LastTerm > best.LastTerm || report.LastTerm == best.LastTerm && c.endsBefore(best.End, report.End)) {
			return report
		}
	}
	return nil
}

func (c *Configuration) hasSavedLog(report *Report) bool {
	return slices.Contains(c.CommitSet, report.Process) && !report.isCut()
}

// cutAtDamage returns the report of the log up to IntactEnd.
func (r *Report) cutAtDamage() *Report {
	cut := *r
	cut.End, cut.LastTerm, cut.TailDamageEnd = r.IntactEnd, r.IntactTerm, 0
	return &cut
}

// isCut reports whether r is a result of cutAtDamage.
func (r *Report) isCut() bool { return r.IntactEnd.Position > 0 && r.End == r.IntactEnd }

// canRepairLog reports whether another reporting node can supply all that damaged cannot read, once that is the primary.
func (e *Evidence) canRepairLog(c *Configuration, damaged *Report) bool {
	from, to := damaged.DamageStart, max(damaged.DamageEnd, damaged.TailDamageEnd)
	return damaged.Healthy && damaged.DamageEnd > 0 && slices.ContainsFunc(e.Reports, func(other Report) bool {
		sharedEnd := other.End.Position
		if other.LastTerm != damaged.LastTerm {
			sharedEnd = min(sharedEnd, other.Saved.Position)
		}
		isIntact := other.DamageEnd <= from && (other.DamageEnd > 0 || !other.Damaged) || other.DamageStart >= to
		return other.Confirmed && other.Healthy && min(other.LastTerm, damaged.LastTerm) >= c.ForcedTerm && isIntact && other.First.Position <= from && to <= sharedEnd
	})
}

// canRepairTail reports whether the log after the last checkpoint of damaged is intact there, or on another reporting node.
func (e *Evidence) canRepairTail(damaged *Report) bool {
	return damaged.TailDamageEnd == 0 || slices.ContainsFunc(e.Reports, func(other Report) bool {
		return other.Confirmed && other.CanLead() && other.LastTerm == damaged.LastTerm && other.End.Position >= damaged.TailDamageEnd
	})
}

func (c *Configuration) listAppointmentCandidates(kind Kind) []ids.MemberID {
	var candidates []ids.MemberID
	for _, process := range c.CommitSet {
		candidates = append(candidates, process.Member)
	}
	for _, member := range c.Members {
		if kind == KindAllowDataLoss && !c.IsInCommitSet(member.ID) {
			candidates = append(candidates, member.ID)
		}
	}
	return candidates
}

// compareReports ranks a process that the commit set names above any restarted
// one: it holds every saved record, even those saved since it reported. A part of its log need not.
// KindAllowDataLoss prefers an abandoned log to an empty one. For the other kinds, its length could hide a loss.
func (c *Configuration) compareReports(kind Kind, left, right *Report) int {
	isPreferredToEmpty := func(report *Report) bool { return kind == KindAllowDataLoss && report.End.Position > 0 }
	return cmp.Or(
		compareBools(c.hasSavedLog(left), c.hasSavedLog(right)),
		compareBools(isPreferredToEmpty(left), isPreferredToEmpty(right)),
		compareBools(c.KeepsSavedLogOf(left.LastTerm), c.KeepsSavedLogOf(right.LastTerm)),
		cmp.Compare(left.LastTerm, right.LastTerm),
		cmp.Compare(left.End.Position, right.End.Position),
		compareBools(left.Healthy, right.Healthy),
		compareBools(!left.Damaged, !right.Damaged),
		compareBools(c.FindMember(left.Process.Member).SyncEligible, c.FindMember(right.Process.Member).SyncEligible),
	)
}

func compareBools(left, right bool) int {
	switch {
	case left == right:
		return 0
	case left:
		return 1
	default:
		return -1
	}
}
