package admin

import (
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/placement"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// countUsableSites counts the sites of listUsableMembers.
func countUsableSites(status *Status, configuration *topology.View) int {
	usable := listUsableMembers(status, configuration)
	return len(configuration.ListMemberSites(func(member *topology.Member) bool { return slices.Contains(usable, member.Name) }))
}

// countMissingSites returns by how many the sites of the usable members fall short of a sync_sites above 1.
func countMissingSites(status *Status, configuration *topology.View) int {
	if configuration.Policy.SyncSites <= 1 {
		return 0
	}
	return max(0, configuration.Policy.SyncSites-countUsableSites(status, configuration))
}

// findSitesObstacle is the part of findObstacle for sync_sites.
func findSitesObstacle(status *Status, previous, next *topology.View) string {
	if countMissingSites(status, next) <= countMissingSites(status, previous) {
		return ""
	}
	return fmt.Sprintf("the synchronous set could not be met: sync_sites %d needs reachable sync-eligible members in %[1]d sites, "+
		"and the change leaves %s; first add or start a standby in another site",
		next.Policy.SyncSites, formatNames(listUsableMembers(status, next)))
}

// findUnprotectedLog returns what must happen before the loss of a site can lose none of the log, or "" if nothing must.
func findUnprotectedLog(status *Status) string {
	configuration := status.Configuration
	siteCount := configuration.Policy.SyncSites
	if siteCount <= 1 {
		return ""
	}
	if configuration.LacksSyncSites() {
		return fmt.Sprintf("the commit set to span %d sites", siteCount)
	}
	if unprotected := status.getCoverage().FindUnprotected(); len(unprotected) > 0 {
		return fmt.Sprintf("members in %d sites to have %s", siteCount, topology.FormatRanges(topology.ListOffsetRanges(unprotected)))
	}
	return ""
}

// diagnoseSites reports where a log falls short of what its sync_sites promises.
func diagnoseSites(status *Status) []Finding {
	configuration := status.Configuration
	findings := findingList(CheckSiteLoss(configuration))
	if missing := findUnprotectedLog(status); missing != "" && status.Writable {
		findings.add(SeverityWarning, "sync_sites_pending", "", "the loss of a site could lose older records; waiting for %s", missing)
	}
	if configuration.Policy.SyncSites > 1 && configuration.Log == ids.DefaultLog {
		findings = append(findings, CheckWitnessPlacement(configuration)...)
	}
	return findings
}

// CheckSiteLoss warns if writes would not resume after the loss of some site, although sync_sites is above 1.
func CheckSiteLoss(configuration *topology.View) []Finding {
	var findings findingList
	if weakness := placement.FindSiteWeakness(configuration); weakness != "" {
		findings.add(SeverityWarning, "site_loss_stops_writes", "epochlog standby add NAME --site SITE --address HOST:PORT", "%s", weakness)
	}
	return findings
}

func (p planner) describeSyncSites() {
	switch previous, next := p.previous.Policy.GetSyncSites(), p.next.Policy.GetSyncSites(); {
	case next < previous:
		p.addRisk("a write is saved in %d of the sites instead of %d, and is lost if those are", next, previous)
	case next > previous:
		p.addNote("every write waits for %d sites; older records are as safe once this command has finished waiting", next)
		if placed := p.next.GetPlacement(); !placed.IsAll && len(placed.Replicas) == 0 {
			p.addNote("the witnesses then move replicas, so that the loss of any site leaves a whole commit set")
		}
		for _, finding := range slices.Concat(CheckSiteLoss(p.next), CheckWitnessPlacement(p.next)) {
			p.addNote("%s", finding.Message)
		}
	}
}
