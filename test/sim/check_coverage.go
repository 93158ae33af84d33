package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// These checks compare what an operator's wait, prediction or plan would claim now with the disks.

// coverageSampleTicks is how many calls of observeDisturbances pass between two checks.
const coverageSampleTicks = 25

// maxAttachDelay is how long an undisturbed primary may take to replace its link to a process that has restarted.
const maxAttachDelay = 500 * time.Millisecond

// listConsumerClaims returns the hold of each saved consumer whose creation precedes end.
func (s *logSimulation) listConsumerClaims(end ids.Position) (claims []claim) {
	for _, c := range s.listHoldingConsumers(s.getNewest().Epoch) {
		if ids.Position(c.ID) < end {
			claims = append(claims, claim{topology.HistoryWindow{UntilTrim: true}, c.NextOffset})
		}
	}
	return claims
}

// listCommonClaims returns what every member of configuration must keep.
func (s *logSimulation) listCommonClaims(configuration *topology.View) []claim {
	return append(s.listConsumerClaims(ids.UnboundedPoint.Position), getPolicyClaim(configuration))
}

// checkCoverage applies to random runs. A scenario may change disks and objects without the ledger.
func (s *logSimulation) checkCoverage() {
	if s.coverageTickCount++; s.coverageTickCount%coverageSampleTicks != 0 || s.plan == nil || s.isDeleted() || s.getNewestTimeline().getTip() == nil {
		return
	}
	reports := s.collectReports()
	s.checkSiteProtection(reports)
	for _, site := range s.getNewest().ListMemberSites(func(*topology.Member) bool { return true }) {
		s.checkMissingLog("prediction", reports, site)
		s.checkMissingLog("recovery plan", omitSite(reports, site), site)
	}
}

// omitSite returns the reports that remain once site is lost, with the primary's only if that is elsewhere.
func omitSite(reports *retention.Reports, site string) *retention.Reports {
	remaining := &retention.Reports{Configuration: reports.Configuration, Nodes: maps.Clone(reports.Nodes)}
	maps.DeleteFunc(remaining.Nodes, func(id ids.MemberID, _ *wire.NodeStatus) bool {
		return reports.Configuration.FindMember(id).Site == site
	})
	if remaining.Nodes[reports.Configuration.Primary().Member] != nil {
		remaining.Primary = reports.Primary
	}
	return remaining
}

// getReportedLog returns the saved log on the disks of the members that serve reads, if reports can know of it: they have
// that member's own report, or its primary has had the time to pass that on.
func (s *logSimulation) getReportedLog(reports *retention.Reports) (reported ids.RangeSet) {
	for _, member := range s.getNewest().Members {
		h := s.getMemberHost(member.ID)
		r := s.getReplica(h)
		if (reports.Nodes[member.ID] != nil || r.isReachableSince(s.now-minReachableAge)) && s.getNode(h).isReadable && s.getNode(h).isCheckable() {
			reported = reported.Union(s.getCopy(h).Subtract(r.unreported))
		}
	}
	return reported
}

// getBelievedCopy returns the saved log of h, with what a fault has destroyed unless that isKnown. A flipped bit never is.
func (s *logSimulation) getBelievedCopy(h *host, isKnown bool) ids.RangeSet {
	if isKnown {
		return s.getStoredCopy(s.getDisk(h)).Union(s.getReplica(h).flippedSegments)
	}
	return s.getStoredCopy(s.getDisk(h)).Union(s.getReplica(h).destroyed)
}

// listSiteCopies returns the union of getBelievedCopy for each site.
func (s *logSimulation) listSiteCopies(configuration *topology.View, isKnown func(*host) bool) map[string]ids.RangeSet {
	copies := map[string]ids.RangeSet{}
	for _, h := range s.listMemberHosts(configuration) {
		copies[formatSite(h.site)] = copies[formatSite(h.site)].Union(s.getBelievedCopy(h, isKnown(h)))
	}
	return copies
}

// listReportedSiteCopies is listSiteCopies for an operator who has reports.
func (s *logSimulation) listReportedSiteCopies(reports *retention.Reports) map[string]ids.RangeSet {
	return s.listSiteCopies(s.getNewest(), func(h *host) bool { return reports.Nodes[s.findMember(h).ID] != nil })
}

// isKnownAtRemoval reports whether the primary has had the report of the present disk of h since the removal of leaving was requested.
// A scenario can delay that report by means that the ledger does not see.
func (s *logSimulation) isKnownAtRemoval(h, leaving *host) bool {
	return s.plan != nil && s.getReplica(h).isReachableSince(s.getReplica(leaving).removalRequestedAt.at-maxAttachDelay)
}

// checkSiteProtection requires that `policy set sync_sites` ends only once the loss of a site can lose no record that every member must keep.
func (s *logSimulation) checkSiteProtection(reports *retention.Reports) {
	newest := s.getNewest()
	if newest.Policy.SyncSites <= 1 || newest.LacksSyncSites() || reports.Primary == nil {
		return
	}
	if len(reports.NewCoverage(topology.ArchiveHolder).FindUnprotected()) > 0 {
		s.count("sync_sites waited for history")
		return
	}
	common := s.selectCovered(s.getReportedLog(reports), s.listCommonClaims(newest)...)
	inFewSites := topology.SelectUnderreplicated(common, slices.Collect(maps.Values(s.listReportedSiteCopies(reports))), newest.Policy.SyncSites)
	if first := s.findRecords(inFewSites); first != nil {
		s.fail(checkSites, "the wait for sync_sites ends, and %+v is in fewer than %d sites", first.Start, newest.Policy.SyncSites)
	}
}

// checkMissingLog requires that reports name each record which must be kept, precedes the end of the survivors' logs, and goes with site.
func (s *logSimulation) checkMissingLog(subject string, reports *retention.Reports, site string) {
	newest := s.getNewest()
	var end ids.Position
	for id, node := range reports.Nodes {
		if newest.FindMember(id).Site != site && node.Readable && node.Report.LastTerm >= newest.ForcedTerm && !node.Report.Damaged {
			end = max(end, node.Copy.Saved.Position)
		}
	}
	lost := s.getReportedLog(reports).Subtract(ids.NewSuffix(ids.Point{Position: end}))
	for other, stored := range s.listReportedSiteCopies(reports) {
		if other != site {
			lost = lost.Subtract(stored)
		}
	}
	if len(lost) == 0 {
		return
	}
	lost = lost.Subtract(s.getArchivedCopy(newest)).Subtract(s.objects.destroyed).Subtract(s.objects.deleted)
	lost = s.selectCovered(lost, append(s.listConsumerClaims(end), listAllClaims(newest)...)...)
	if s.findRecords(lost) == nil {
		return
	}
	missing := reports.NewCoverage(topology.ArchiveHolder).FindMissing(func(member *topology.Member) bool { return member.Site != site })
	for _, part := range lost.SelectRecords() { // An operator sees offsets. A window or a hold may start inside a batch.
		if listed, _ := missing.FindOffset(s.findRecords(ids.RangeSet{part}).End().Offset - 1); listed.End.Offset < part.End.Offset {
			s.fail(checkSites, "only %s has %+v, but the %s lists %+v as missing", site, part, subject, missing)
		}
	}
	s.count(subject + " named missing history")
}

// findFalseCoverageAlarm requires that a settled cluster is said to lack nothing, with and without the primary's report.
func (s *logSimulation) findFalseCoverageAlarm() string {
	reports := s.collectReports()
	if unprotected := reports.NewCoverage(topology.ArchiveHolder).FindUnprotected(); len(unprotected) > 0 && reports.Configuration.Policy.SyncSites > 1 {
		return fmt.Sprintf("the wait for sync_sites does not end, because of %+v", unprotected)
	}
	for _, reports.Primary = range []*wire.PrimaryStatus{reports.Primary, nil} {
		if missing := reports.NewCoverage(topology.ArchiveHolder).FindMissing(func(*topology.Member) bool { return true }); len(missing) > 0 {
			return fmt.Sprintf("a plan calls %+v missing", missing)
		}
	}
	return ""
}

// findUnreportedHoldLoss requires a recorded loss of each held record that no holder has.
func (s *logSimulation) findUnreportedHoldLoss() string {
	newest := s.getNewest()
	held := s.selectCovered(ids.NewSuffix(ids.Point{}), s.listConsumerClaims(ids.UnboundedPoint.Position)...)
	gone := s.selectGone(held, newest)
	if first := s.findRecords(gone.Subtract(retention.GetRecordedLosses(&newest.Configuration))); first != nil {
		return fmt.Sprintf("a consumer has lost %+v, and no loss is recorded", first.Start)
	} else if s.findRecords(gone) != nil {
		s.count("loss of a consumer's records was recorded")
	}
	return ""
}
