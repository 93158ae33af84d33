package topology

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// This file has the arithmetic of the policy key sync_sites. See docs/concepts/sites.md and journal/sync-sites.md.

// GetSyncSites returns the least count of sites that the commit set spans.
func (p *Policy) GetSyncSites() int { return max(1, p.SyncSites) }

// SetSyncSites stores the default as 0, so that a policy from before the key existed equals one that names it.
func (p *Policy) SetSyncSites(count int) error {
	if err := checkRange("sync_sites", count, 1, maxSyncStandbys+1); err != nil {
		return err
	}
	p.SyncSites = count
	if count == 1 {
		p.SyncSites = 0
	}
	return nil
}

func (p *Policy) validateSyncSites() error {
	if p.GetSyncSites() > p.SyncStandbys+1 {
		return Refuse("sync_sites = %d needs sync_standbys of at least %d, not %d; raise sync_standbys or lower sync_sites first",
			p.SyncSites, p.SyncSites-1, p.SyncStandbys)
	}
	return nil
}

// SiteSet holds the names of sites, each once.
type SiteSet []string

// With returns the set that also has site. It may reuse the memory of s.
func (s SiteSet) With(site string) SiteSet {
	if slices.Contains(s, site) {
		return s
	}
	return append(s, site)
}

// SelectAcrossSites returns the earliest count of candidates that span siteCount sites together with covered.
// isComplete is false if there are no such candidates.
func SelectAcrossSites[T any](
	candidates []T, getSite func(T) string, count int, covered SiteSet, siteCount int,
) (selected []T, isComplete bool) {
	covered = slices.Clip(covered)
	for _, candidate := range candidates {
		site, freeCount := getSite(candidate), count-len(selected)
		if freeCount > 0 && (freeCount > siteCount-len(covered) || !slices.Contains(covered, site)) {
			selected, covered = append(selected, candidate), covered.With(site)
		}
	}
	return selected, len(selected) == count && len(covered) >= siteCount
}

// ListMemberSites returns the sites of the members that match.
func (c *Configuration) ListMemberSites(matches func(*Member) bool) (sites SiteSet) {
	for index := range c.Members {
		if member := &c.Members[index]; matches(member) {
			sites = sites.With(member.Site)
		}
	}
	return sites
}

// ListProcessSites returns the sites of the processes that have a boot ID. Each must be of a member.
func (c *Configuration) ListProcessSites(processes []Process) SiteSet {
	return c.addProcessSites(nil, processes)
}

func (c *Configuration) addProcessSites(sites SiteSet, processes []Process) SiteSet {
	for _, process := range processes {
		if process.Boot != "" {
			sites = sites.With(c.FindMember(process.Member).Site)
		}
	}
	return sites
}

// LacksSyncSites reports whether the commit set spans too few sites. Nothing is saved in such an epoch. It follows only
// an appointment from disks, or a higher sync_sites: Apply accepts no other commit set that does.
func (c *Configuration) LacksSyncSites() bool {
	var buffer [4]string // A primary calls this at each tick.
	return c.Policy.SyncSites > 1 && len(c.addProcessSites(buffer[:0], c.CommitSet)) < c.Policy.SyncSites
}

// CanFillCommitSet reports whether the members that match are enough for sync_standbys and sync_sites.
func (c *Configuration) CanFillCommitSet(matches func(*Member) bool) bool {
	count := 0
	sites := c.ListMemberSites(func(member *Member) bool {
		isMatch := matches(member)
		if isMatch {
			count++
		}
		return isMatch
	})
	return count > c.Policy.SyncStandbys && len(sites) >= c.Policy.GetSyncSites()
}

// checkRaisedSyncSites refuses a sync_sites under which writes would wait for a replica to be added.
func (c *View) checkRaisedSyncSites() error {
	if !c.GetPlacement().IsAll {
		if err := c.Placement.validateSites(c.CountNodesBySite(), c.Policy); err != nil {
			return err
		}
	}
	sites := c.ListMemberSites(func(member *Member) bool {
		node := c.FindNode(member.Name)
		return member.CanEnterCommitSet() && node != nil && node.SyncEligible && !node.IsLeaving
	})
	if len(sites) >= c.Policy.SyncSites {
		return nil
	}
	command := "epochlog standby add NAME --site SITE --address HOST:PORT"
	if !c.GetPlacement().IsAll {
		command = "epochlog log place " + c.Name + " --replicas SITE=COUNT,... --wait"
	}
	return Refuse("sync_sites = %d needs active replicas on sync_eligible data nodes in %[1]d sites, and they are in %d; first run `%s`",
		c.Policy.SyncSites, len(sites), command)
}

// CountEligibleBySite returns the most replicas that p allows on the sync_eligible nodes of each site that can have one.
func (p Placement) CountEligibleBySite(sites map[string]SiteCapacity) map[string]int {
	counts := map[string]int{}
	for site, capacity := range sites {
		if count := p.CountEligibleReplicas(site, capacity); count > 0 {
			counts[site] = count
		}
	}
	return counts
}

// FindIndispensableSite returns the first site without which counts, the replicas in each site, leave no commit set for p, or "".
func (p *Policy) FindIndispensableSite(counts map[string]int) (found string) {
	total := 0
	for _, count := range counts {
		total += count
	}
	for site, count := range counts {
		isIndispensable := total-count <= p.SyncStandbys || len(counts) <= p.GetSyncSites()
		if isIndispensable && (found == "" || site < found) {
			found = site
		}
	}
	return found
}

// validateSites refuses a placement that cannot meet sync_sites, or that needlessly stops writes after the loss of a site.
func (p Placement) validateSites(sites map[string]SiteCapacity, policy Policy) error {
	if policy.GetSyncSites() == 1 {
		return nil
	}
	counts := p.CountEligibleBySite(sites)
	if len(counts) < policy.SyncSites {
		return Refuse("sync_sites = %d needs replicas on sync_eligible data nodes in %[1]d sites, and replicas %s allows them in %d; "+
			"ask for replicas in another site, add a standby there or lower sync_sites", policy.SyncSites, p, len(counts))
	}
	site := policy.FindIndispensableSite(counts)
	if site != "" && policy.FindIndispensableSite(Placement{}.CountEligibleBySite(sites)) == "" {
		return Refuse("with sync_sites = %d, writes must resume after the loss of any site, but without site %s, replicas %s leaves no "+
			"%d sync_eligible replicas in %[1]d sites; use `--replicas auto`, or ask for more replicas in the other sites",
			policy.SyncSites, site, p, policy.SyncStandbys+1)
	}
	return nil
}

// SelectUnderreplicated returns the part of log that fewer than count of copies have.
func SelectUnderreplicated(log ids.RangeSet, copies []ids.RangeSet, count int) ids.RangeSet {
	if count == 0 {
		return nil
	}
	// uncopied[index] is the log that has at most index copies.
	uncopied := slices.Repeat([]ids.RangeSet{log}, count)
	for _, copied := range copies {
		for index := count - 1; index > 0; index-- {
			uncopied[index] = uncopied[index].Subtract(copied).Union(uncopied[index-1])
		}
		uncopied[0] = uncopied[0].Subtract(copied)
	}
	return uncopied[count-1]
}
