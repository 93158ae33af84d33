package admin

import (
	"cmp"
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

// findArchivedRange returns the offsets that a reachable member knows to be archived, without a gap.
func (s *Status) findArchivedRange() (archived topology.OffsetRange) {
	for _, member := range s.Members {
		if node := member.node; node != nil && node.ArchiveExtent != nil && node.ArchiveExtent.End.Offset > archived.End {
			archived = topology.OffsetRange{First: node.ArchiveExtent.GetContiguousStart().Offset, End: node.ArchiveExtent.End.Offset}
		}
	}
	return archived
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
		if view.Extent != nil {
			described.FirstOffset, described.EndOffset = new(view.Extent.First.Offset), new(view.Extent.End.Offset)
		}
	}
	return described
}

func (l *findingList) diagnoseArchive(status *Status) {
	if status.Archive == nil {
		return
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
	if view.Extent == nil {
		return
	}
	if gap := view.Extent.Gap; gap != nil && gap.First.Position > 0 && status.Time.Sub(gap.Time) < archiveEventAge {
		l.add(SeverityWarning, "archive_gap", "", "offsets %d to %d were released before they were archived, and nothing can be restored across them; take a new base backup",
			gap.First.Offset, gap.End.Offset-1)
	}
	if fork := view.Extent.Fork; fork != nil && status.Time.Sub(fork.Time) < archiveEventAge {
		l.add(SeverityWarning, "archive_fork", "", "the archive forks at offset %d: an override gave up log that it has up to offset %d; readers follow the new branch, and the old objects stay until archive_age",
			fork.First.Offset, fork.End.Offset)
	}
}

// diagnoseArchiveAccess leaves out a failure that diagnoseUploads reports for the whole cluster.
func (l *findingList) diagnoseArchiveAccess(name string, report *wire.ArchiveReport, view *wire.ArchiveStatus) {
	switch failure := cmp.Or(report.Access, report.Read); failure.Fault {
	case "", view.Failure.Fault:
	case wire.ArchiveDamaged:
		l.add(SeverityCritical, "archive_damaged", "epochlog verify", "%s read from the archive: %s", name, failure.Message)
	case wire.ArchiveNoAccess:
		l.add(SeverityWarning, "archive_no_access", "", "%s serves no archived log, and its hold cannot move to the archive: %s", name, failure.Message)
	default:
		l.add(SeverityWarning, "archive_unreachable", "", "%s cannot read the archive: %s", name, failure.Message)
	}
}

// diagnoseUploads is critical once the archive's hold would fill a disk within criticalTimeLeft.
func (l *findingList) diagnoseUploads(status *Status, view *wire.ArchiveStatus) {
	policy := status.Configuration.Policy.Archive
	if view.Failure.Fault == "" && view.Lag <= policy.GetLagLimit() {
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
		l.add(SeverityCritical, "archive_damaged", "epochlog verify", "uploads have stopped (%s); nothing is overwritten, so delete that object for it to be uploaded again; %s", failure.Message, outlook)
	case wire.ArchiveLogMissing:
		l.add(severity, "archive_log_missing", "epochlog archive release", "uploads have stopped (%s); start a node that has that log, or accept a gap; %s", failure.Message, outlook)
	default:
		l.add(severity, "archive_"+string(failure.Fault), command, "uploads to the archive fail (%s); %s", failure.Message, outlook)
	}
}

// describeArchiveChange adds what any change means for the archive.
func (p planner) describeArchiveChange() {
	previous, next, view := p.previous.Policy.Archive, p.next.Policy.Archive, p.status.getArchiveView()
	switch {
	case p.change.Kind == topology.KindSkipArchive:
		p.addRisk("the log before offset %d may be released without being archived, and nothing can be restored across such a gap", p.change.Offset)
	case p.change.Kind.IsOverride() && previous.URL != "":
		p.addNote("the archive may reach further than any node knows; 'epochlog archive show %s' says where it ends", previous.URL)
	case previous.URL != next.URL && previous.URL != "":
		p.addRisk("the log at %s is no longer read, extended or expired; its objects stay", previous.URL)
	case previous.URL != next.URL:
		p.addNote("every node keeps the log until it is archived; 'epochlog status' shows whether the nodes reach the store")
	case next.Age > 0 && (previous.Age == 0 || next.Age < previous.Age) && view != nil:
		p.addRisk("archived log that is older than %s is deleted", units.Duration(next.Age))
	case next.AllowsGap && !previous.AllowsGap:
		p.addRisk("log that the archive cannot take before a disk fills is given up")
	}
}
