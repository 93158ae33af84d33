package admin

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

// archiveEventAge is for how long a gap or a fork is a finding.
const archiveEventAge = 24 * time.Hour

// ArchiveStatus summarizes the archive. A nil number is unknown.
type ArchiveStatus struct {
	URL      string `json:"url"`
	Uploader string `json:"uploader,omitempty"`
	// FirstOffset and EndOffset bound the archived records.
	FirstOffset *ids.Offset `json:"first_offset"`
	EndOffset   *ids.Offset `json:"end_offset"`
	// Ranges holds the parts of those that can be read, and Missing what should be there and is missing or damaged.
	Ranges  []topology.OffsetRange `json:"ranges"`
	Missing []topology.OffsetRange `json:"missing,omitempty"`
	// Inherited holds the records that are only under the prefix of the cluster that this one was restored from.
	Inherited []topology.OffsetRange `json:"inherited,omitempty"`
	// IsComplete is true if the archive is known to have its own intact copy of its window.
	IsComplete bool `json:"complete"`
	// LagSeconds is for how long the oldest record that is not archived has been saved.
	LagSeconds *float64 `json:"lag_seconds"`
	// HeldBytes is the log that no node may release because it is not archived.
	HeldBytes *int64 `json:"held_bytes"`
	// HeldMembers names the standbys whose holds are in the archive.
	HeldMembers []string `json:"held_members,omitempty"`
}

func (s *Status) getArchiveView() *wire.ArchiveStatus {
	if s.primary == nil {
		return nil
	}
	return s.primary.Primary.Archive
}

// findBackupStatus returns the account of the elected uploader, or nil.
func (s *Status) findBackupStatus() *wire.BackupStatus {
	for _, member := range s.Members {
		if s.Archive != nil && member.Name == s.Archive.Uploader && s.hasArchiveAccess(member.node) {
			return member.node.Archive.Backups
		}
	}
	return nil
}

// hasArchiveAccess reports whether node, which may be nil, has reached the store of the current archive.
func (s *Status) hasArchiveAccess(node *wire.NodeStatus) bool {
	return node != nil && node.Archive != nil && node.Archive.ID == s.Configuration.Archive.ID
}

// MakeArchiveRelease returns the change of `archive release`, with the log that the primary knows the archive to lack.
func (s *Status) MakeArchiveRelease() (topology.Change, error) {
	change := topology.Change{Kind: topology.KindSkipArchive}
	switch view := s.getArchiveView(); {
	case s.Archive == nil: // The witnesses refuse it.
	case view == nil:
		return change, errors.New("no primary answers, so it is unknown which log the archive lacks; no node releases log without a primary")
	case view.Release.Offset == 0:
		return change, errors.New("the primary knows of no saved record")
	default:
		change.Offset, change.Lost, change.ReleaseBasis = view.Release.Offset, view.Release.Ranges, new(view.ReleaseBasis)
	}
	return change, nil
}

// listUploadableLog returns the log of the reachable members that can write to the archive.
func (s *Status) listUploadableLog() (uploadable ids.RangeSet) {
	for _, member := range s.Members {
		if node := member.node; node != nil && member.Connected && node.Archive != nil && cmp.Or(node.Archive.Access, node.Archive.Write).Fault == "" {
			uploadable = uploadable.Union(node.Copy.Ranges)
		}
	}
	return uploadable
}

// findArchivedRanges returns the longest account of the archived log that a reachable member has.
func (s *Status) findArchivedRanges() ids.RangeSet {
	if extent := s.getReports().FindArchiveExtent(); extent != nil {
		return extent.Ranges
	}
	return nil
}

// ListOffsetRanges returns the records of set. The result is not nil.
func ListOffsetRanges(set ids.RangeSet) []topology.OffsetRange {
	ranges := []topology.OffsetRange{}
	for _, part := range set {
		ranges = append(ranges, topology.OffsetRange{First: part.First.Offset, End: part.End.Offset})
	}
	return ranges
}

// formatArchiveRanges keeps a finding short.
func formatArchiveRanges(set ids.RangeSet) string {
	const maxCount = 4
	text := topology.FormatRanges(ListOffsetRanges(set[:min(len(set), maxCount)]))
	if len(set) > maxCount {
		text += fmt.Sprintf(", and %d later ranges", len(set)-maxCount)
	}
	return text
}

func describeArchive(status *Status) *ArchiveStatus {
	described := &ArchiveStatus{URL: status.Configuration.Policy.Archive.URL}
	if described.URL == "" {
		return nil
	}
	for _, member := range status.Configuration.Members {
		if view := status.findStandbyView(member.ID); view != nil && view.IsHeldInArchive {
			described.HeldMembers = append(described.HeldMembers, member.Name)
		}
	}
	if view := status.getArchiveView(); view != nil {
		described.Uploader, described.HeldBytes, described.LagSeconds = view.Uploader, new(view.HeldBytes), new(view.Lag.Seconds())
		if extent := view.Extent; extent != nil {
			described.FirstOffset, described.EndOffset = new(extent.First.Offset), new(extent.End.Offset)
			described.Ranges, described.Missing, described.Inherited = ListOffsetRanges(extent.Ranges), ListOffsetRanges(extent.Missing.Union(extent.Damaged)), ListOffsetRanges(extent.Inherited)
			described.IsComplete = !extent.IsPartial && view.Failure.Fault == "" && len(described.Missing)+len(described.Inherited) == 0
		}
	}
	return described
}

func (l *findingList) diagnoseArchive(status *Status) {
	if status.Archive == nil {
		return
	}
	if archive := &status.Configuration.Archive; archive.RetiringEpoch != 0 {
		l.add(SeverityWarning, "archive_retiring", "", "archive_url becomes %s once the members that keep the archived log have verified it, and no log is released until then; "+
			"to cancel that, set archive_url to %s", cmp.Or(archive.NextURL, "none"), status.Archive.URL)
	}
	for _, name := range status.Archive.HeldMembers {
		l.add(SeverityOK, "hold_in_archive", "", "the hold of %s is in the archive, from which it catches up", name)
	}
	view := cmp.Or(status.getArchiveView(), new(wire.ArchiveStatus))
	for _, member := range status.Members {
		if member.node != nil && member.node.Archive != nil {
			l.diagnoseArchiveAccess(member.Name, member.node.Archive, view)
		}
	}
	l.diagnoseUploads(status, view)
	if view.HasSecondUploader {
		l.add(SeverityWarning, "archive_second_uploader", "epochlog verify",
			"another process has been storing the segments of %s first; they are identical, and nothing was overwritten; look for a node that is cut off from the primary", view.Uploader)
	}
	l.diagnoseInheritance(status, view.Extent)
	if view.Extent == nil {
		return
	}
	l.diagnoseObjects(view.Extent, status.listUploadableLog())
	if gap := view.Extent.FindGivenUp(&status.Configuration.Archive); gap != nil && status.Time.Sub(gap.Time) < archiveEventAge {
		l.add(SeverityWarning, "archive_gap", "", "offsets %d to %d were given up while the archive lacked them, and nothing can be restored across them; take a new base backup",
			gap.First.Offset, gap.End.Offset-1)
	}
	if fork := view.Extent.Fork; fork != nil && status.Time.Sub(fork.Time) < archiveEventAge {
		l.add(SeverityWarning, "archive_fork", "", "the archive forks at offset %d: an override gave up log that it has up to offset %d; readers follow the new branch, and the old objects stay until archive_age",
			fork.First.Offset, fork.End.Offset)
	}
}

// diagnoseObjects reports what the uploader has not replaced, which it does within seconds if a node has the log.
func (l *findingList) diagnoseObjects(extent *wire.ArchiveExtent, uploadable ids.RangeSet) {
	const remedy = "unless a node has them, restore the objects from the bucket's versions or a backup, or take a new base backup and accept the gap"
	if len(extent.Missing) > 0 && len(extent.Missing.Subtract(uploadable)) == 0 {
		l.add(SeverityWarning, "archive_log_missing", "", "the archive has no object for %s; a node has that log, and uploads it", formatArchiveRanges(extent.Missing))
	} else if len(extent.Missing) > 0 {
		l.add(SeverityCritical, "archive_log_missing", "epochlog archive release", "the archive has no object for %s; %s", formatArchiveRanges(extent.Missing), remedy)
	}
	if len(extent.Damaged) > 0 {
		l.add(SeverityCritical, "archive_damaged", "epochlog verify", "the archive's objects for %s are damaged; %s", formatArchiveRanges(extent.Damaged), remedy)
	}
	if len(extent.Cold) > 0 {
		l.add(SeverityOK, "archive_cold", "", "the archive's objects for %s are in cold storage, and must be restored there before they can be read", formatArchiveRanges(extent.Cold))
	}
	if extent.ExpiryFailure != "" {
		l.add(SeverityWarning, "archive_expiry", "", "log that is older than archive_age is not deleted (%s); permit the nodes to delete, or set archive_age to forever; uploads go on", extent.ExpiryFailure)
	}
}

// diagnoseInheritance warns until a restored cluster needs no object of its ancestors. extent may be nil.
func (l *findingList) diagnoseInheritance(status *Status, extent *wire.ArchiveExtent) {
	ancestors := status.Configuration.Archive.Ancestors
	if len(ancestors) == 0 {
		return
	}
	state := "no primary has confirmed that the archive has a copy of its own of the log that it inherited; until one has"
	if extent != nil && !extent.IsPartial {
		if len(extent.Inherited) == 0 {
			return
		}
		state = "the archive has no copy of its own of " + formatArchiveRanges(extent.Inherited) + " yet; until it has"
	}
	var clusters []string
	for _, ancestor := range ancestors {
		clusters = append(clusters, "of cluster "+string(ancestor.Cluster))
	}
	l.add(SeverityWarning, "archive_inherited", "", "%s, keep the objects %s", state, strings.Join(clusters, " and "))
}

// diagnoseArchiveAccess leaves out a failure that diagnoseUploads reports for the whole cluster.
func (l *findingList) diagnoseArchiveAccess(name string, report *wire.ArchiveReport, view *wire.ArchiveStatus) {
	if report.Write.Fault != "" && report.Access.Fault == "" {
		l.add(SeverityWarning, "archive_no_access", "", "%s may not write to the archive, and so cannot take over the uploads: %s", name, report.Write.Message)
	}
	switch failure := cmp.Or(report.Access, report.Read); failure.Fault {
	case "", view.Failure.Fault, wire.ArchiveCold:
	case wire.ArchiveDamaged:
		l.add(SeverityCritical, "archive_damaged", "epochlog verify", "%s read from the archive: %s", name, failure.Message)
	case wire.ArchiveNoAccess:
		l.add(SeverityWarning, "archive_no_access", "", "%s serves no archived log, and its hold cannot move to the archive: %s", name, failure.Message)
	default:
		l.add(SeverityWarning, "archive_unreachable", "", "%s cannot read the archive: %s", name, failure.Message)
	}
}

func isArchiveKeepingUp(view *wire.ArchiveStatus, policy topology.ArchivePolicy) bool {
	return view.Failure.Fault == "" && view.Lag <= policy.GetLagLimit()
}

// diagnoseUploads is critical once the archive's hold would fill a disk within criticalTimeLeft.
func (l *findingList) diagnoseUploads(status *Status, view *wire.ArchiveStatus) {
	policy := status.Configuration.Policy.Archive
	if isArchiveKeepingUp(view, policy) {
		return
	}
	severity, command, outlook := SeverityWarning, "", "the nodes hold "+units.FormatBytes(view.HeldBytes)+" for it"
	if rate := status.primary.Primary.WriteBytesPerSecond; rate > 0 || status.primary.FreeBytes <= 0 {
		seconds := float64(max(status.primary.FreeBytes, 0)) / float64(max(rate, 1))
		consequence := "writes stop"
		if policy.AllowsGap {
			consequence = "it gets a gap"
		}
		if outlook += ", and " + consequence + " in " + FormatSeconds(seconds); seconds < criticalTimeLeft.Seconds() {
			severity, command = SeverityCritical, "epochlog archive release"
		}
	}
	switch failure := view.Failure; failure.Fault {
	case "":
		l.add(severity, "archive_slow", command, "the archive is %s behind, and archive_interval is %s; %s", FormatSeconds(view.Lag.Seconds()), units.Duration(policy.GetInterval()), outlook)
	case wire.ArchiveDamaged:
		l.add(SeverityCritical, "archive_damaged", "epochlog verify", "the store returns other bytes than were uploaded (%s); %s", failure.Message, outlook)
	default:
		l.add(severity, "archive_"+string(failure.Fault), command, "uploads to the archive fail (%s); %s", failure.Message, outlook)
	}
}

// describeArchiveChange adds what any change means for the archive.
func (p planner) describeArchiveChange() {
	previous, next := p.previous.Policy.Archive, p.next.Policy.Archive
	if p.next.Archive.RetiringEpoch > p.previous.Epoch {
		next.URL = p.next.Archive.NextURL
	}
	if location, err := url.Parse(next.URL); err == nil && location.Scheme == "file" && next.URL != previous.URL {
		if _, err := os.Stat(location.Path); errors.Is(err, fs.ErrNotExist) {
			p.addNote("%s does not exist on this machine; the nodes create it if its parent exists, so check that it is on the shared volume", location.Path)
		}
	}
	switch {
	case p.change.Kind == topology.KindSkipArchive:
		p.describeArchiveRelease()
	case p.change.Kind.IsOverride() && previous.URL != "":
		p.addNote("the archive may reach further than any node knows; 'epochlog archive show %s' says where it ends", previous.URL)
	case previous.URL != next.URL && previous.URL != "":
		p.addRisk("the log at %s is no longer read, extended or expired; its objects stay", previous.URL)
	case previous.URL != next.URL:
		p.addNote("every node keeps the log until it is archived; 'epochlog status' shows whether the nodes reach the store")
	case next.RecoveryWindow != previous.RecoveryWindow:
		p.describeRecoveryWindow()
	case p.next.GetRecoveryWindow() > 0 && next.Age != previous.Age:
		p.addNote("archive_age has no effect while recovery_window is set")
	case next.Age > 0 && (previous.Age == 0 || next.Age < previous.Age) && next.URL != "":
		p.addRisk("archived log that is older than %s is deleted", units.Duration(next.Age))
	case next.AllowsGap && !previous.AllowsGap:
		p.addRisk("log that the archive cannot take before a disk fills is given up")
	}
}

func (p planner) describeRecoveryWindow() {
	previous, next := p.previous.GetRecoveryWindow(), p.next.GetRecoveryWindow()
	switch age := p.next.Policy.Archive.Age; {
	case next == 0 && p.next.Policy.Archive.RecoveryWindow > 0:
		p.addNote("recovery_window takes effect once the log holds WAL and has an archive_url")
	case next == 0 && previous > 0 && age > 0:
		p.addRisk("archive_age applies again: trimmed WAL that is older than %s is deleted, even if a backup needs it", units.Duration(age))
	case next > 0 && (previous == 0 || next < previous):
		p.addRisk("the backups and the WAL that no restore to a time in the last %s needs are deleted; "+
			"another tool's backups count only after `epochlog postgres backup register`", units.Duration(next))
	}
	if next > 0 && p.next.Policy.History.UntilTrim {
		p.addNote("the nodes and the archive keep all WAL that is not trimmed, until you set history_age or history_bytes")
	}
}

func (p planner) describeArchiveRelease() {
	p.addRisk("the nodes stop holding the log before offset %d for the archive", p.change.Offset)
	if released := topology.ListOffsetRanges(p.change.Lost); len(released) > 0 {
		p.addRisk("what the archive lacks of %s is given up, and nothing can be restored across such a gap", topology.FormatRanges(released))
	}
	view := p.status.getArchiveView()
	if view == nil {
		return
	}
	if view.IsEndUnknown {
		p.addRisk("it is unknown where the archive ends, so what it lacks is reported as missing once the store answers; " +
			"run the command again then")
	} else if view.Extent != nil {
		if intact := view.Extent.Ranges.Intersect(p.change.Lost); len(intact) > 0 {
			p.addRisk("that includes %s, whose objects are not known to be bad; a loss of one before the store accepts writes is a gap too",
				formatArchiveRanges(intact))
		}
	}
	if view.OmittedLossCount > 0 {
		p.addNote("%d more ranges do not fit into this change, and stay held or reported; run the command again", view.OmittedLossCount)
	}
}
