package sim

import (
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// siteFaultActions strike every node and witness of one site.
var siteFaultActions = []action{
	{"killed site", func(s *logSimulation) { s.crashSite((*host).killProcess) }},
	{"frozen site", func(s *logSimulation) {
		lost := s.drawSite()
		applyToEach(lost, (*host).pauseProcess)
		s.scheduleUndoAfter(s.drawSiteOutage(), func() { applyToEach(lost, (*host).resumeProcess) })
	}},
	{"isolated site", func(s *logSimulation) {
		lost := s.drawSite()
		s.scheduleUndoAfter(s.drawSiteOutage(), s.partitionHosts(lost, s.listOthers(lost...)))
	}},
	{"site without disks", (*logSimulation).wipeSite},
}

var siteActions = []action{
	{"set sync_sites", func(s *logSimulation) {
		value := strconv.Itoa(drawElement(s.random, 1, 2, 2, 2, 3))
		s.submitAnywhere(topology.Change{Kind: topology.KindSetPolicy, Key: "sync_sites", Value: value})
	}},
}

// drawSites gives the parameters of a seed two or three sites, and mostly sync_sites = 2 from the start.
func (p *parameters) drawSites(seed uint64) {
	s := deriveStream(seed, "sites")
	p.siteCount, p.policy.SyncStandbys = drawElement(s.random, 2, 3, 3, 3), drawElement(s.random, 1, 2, 2)
	p.nodeSites, p.witnessSites = nil, nil
	for index := range 2*p.policy.SyncStandbys + 1 + s.random.IntN(3) {
		p.nodeSites = append(p.nodeSites, index%p.siteCount)
	}
	p.ineligibleCount = drawElement(s.random, 0, 0, 0, 1)
	for index := range drawElement(s.random, 3, 5) {
		p.witnessSites = append(p.witnessSites, index%p.siteCount)
	}
	p.faults = slices.Concat(p.faults, siteFaultActions)
	if s.drawChance(0.3) { // No other fault hides what the loss of a site does.
		p.faults = siteFaultActions
	}
	if s.drawChance(0.8) {
		p.policy.SyncSites = 2
	}
	if p.policy.SyncSites == 0 || s.drawChance(0.3) {
		p.operatorActions = slices.Concat(p.operatorActions, siteActions, siteActions)
	}
}

func (s *logSimulation) drawSite() []*host { return s.listSite(s.drawNode().site) }

func (s *logSimulation) drawSiteOutage() time.Duration {
	return s.drawDuration(0, 2*s.getCluster().FailureTimeout+time.Second)
}

func (s *logSimulation) crashSite(crash func(*host)) []*host {
	lost := s.drawSite()
	applyToEach(lost, crash)
	s.scheduleUndoAfter(s.drawSiteOutage(), func() { applyToEach(lost, (*host).startProcess) })
	return lost
}

// wipeSite spares the disks that the fault model needs because of other faults, or of a log with sync_sites = 1.
func (s *logSimulation) wipeSite() {
	isWhole := true
	for _, h := range s.crashSite((*host).cutPower) {
		if s.mayDestroyData(h) {
			h.wipeDisk()
		} else {
			isWhole = false
		}
	}
	if isWhole {
		s.count("site lost all its disks")
	}
}

// checkSavedSites runs when tip becomes saved, before any append in it is acknowledged. Only the processes that
// could be appointed count, by the sites of their hosts.
func (s *logSimulation) checkSavedSites(claimant *nodeShell, tip *batch) {
	required, sites := claimant.configuration.Policy.SyncSites, map[int]bool{}
	if required <= 1 {
		return
	}
	for _, entry := range claimant.configuration.CommitSet {
		if n := s.findOpening(entry); n != nil && n.durable.hasPrefix(tip) {
			sites[n.host.site] = true
		}
	}
	if len(sites) < required {
		s.fail(checkSites, "%s calls %+v saved, which its commit set has in %d sites, and sync_sites is %d",
			claimant.boot, tip.End(), len(sites), required)
	}
	s.count("record was saved in several sites")
}

// checkEpochSites requires that only an operator takes a site out of the commit set that sync_sites needs.
func (s *logSimulation) checkEpochSites(previous, next *topology.View, change topology.Change) {
	countSites := func(configuration *topology.View) int {
		sites := map[int]bool{}
		for _, entry := range configuration.CommitSet {
			sites[s.getMemberHost(entry.Member).site] = true
		}
		return len(sites)
	}
	if change.Kind != topology.KindAllowDataLoss && countSites(next) < min(next.Policy.SyncSites, countSites(previous)) {
		s.fail(checkSites, "%s leaves the commit set in %d sites, and sync_sites is %d",
			change.Kind, countSites(next), next.Policy.SyncSites)
	}
}

// checkCopySites requires that window, the log of a reachable member that leaves, remains in sync_sites sites.
func (s *logSimulation) checkCopySites(leaving *host, next *topology.View, window ids.RangeSet) {
	if next.Policy.SyncSites <= 1 {
		return
	}
	copies := s.listSiteCopies(next, func(h *host) bool { return s.isKnownAtRemoval(h, leaving) })
	inFewSites := topology.SelectUnderreplicated(window, slices.Collect(maps.Values(copies)), next.Policy.SyncSites)
	if last := s.findRecords(inFewSites); last != nil {
		s.fail(checkSites, "%s is reachable, and leaves %+v in fewer than %d sites", leaving, last.Start, next.Policy.SyncSites)
	}
	s.count("member left its log in several sites")
}

// findMissingSite returns a site that needs another node for sync_sites, if there is one.
func (s *logSimulation) findMissingSite() (site int, isFound bool) {
	sites := map[int]bool{}
	for _, node := range s.getCluster().Nodes {
		h, member := s.hostsByAddress[node.Address], s.getNewest().FindMemberByName(node.Name)
		if node.SyncEligible && !node.IsLeaving && (member == nil || !member.Retiring) && !h.isDestroyed {
			sites[h.site] = true
		}
	}
	for sites[site] {
		site++
	}
	return site, s.getNewest().Policy.SyncSites > 1 && len(sites) < s.getNewest().Policy.SyncSites
}
