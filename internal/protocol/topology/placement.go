package topology

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/version"
)

// CancelRebalance is the Value of a KindRebalance that starts no further move.
const CancelRebalance = "cancel"

// Placement is an operator's request for the replicas of a log. If it has neither IsAll nor Replicas, package placement chooses.
type Placement struct {
	// IsAll gives every node of the cluster a replica.
	IsAll bool `json:"all,omitempty"`
	// Replicas has the count of replicas for each site. It is never modified.
	Replicas map[string]int `json:"replicas,omitempty"`
	// HomeSite is where the primary belongs. A request may leave it empty.
	HomeSite string `json:"home_site,omitempty"`
}

// ParseReplicas reads "all", "auto", "" (the same) or a list such as "main=4,east=1". The result has no HomeSite.
func ParseReplicas(text string) (Placement, error) {
	if text == "" || text == "auto" || text == "all" {
		return Placement{IsAll: text == "all"}, nil
	}
	parsed := Placement{Replicas: map[string]int{}}
	for entry := range strings.SplitSeq(text, ",") {
		site, countText, _ := strings.Cut(strings.TrimSpace(entry), "=")
		count, err := strconv.Atoi(countText)
		switch {
		case err != nil || ValidateName("site", site) != nil:
			return Placement{}, Refuse("replicas %.80q must be all, auto, or a list of SITE=COUNT such as main=4,east=1", text)
		case count < 1:
			return Placement{}, refuseReplicaCount(site, count)
		case parsed.Replicas[site] != 0:
			return Placement{}, Refuse("replicas %.80q names site %s twice", text, site)
		}
		parsed.Replicas[site] = count
	}
	return parsed, nil
}

func refuseReplicaCount(site string, count int) error {
	return Refuse("the count of replicas in site %s is %d, but must be at least 1; omit a site that is to have none", site, count)
}

// String returns the replicas as ParseReplicas accepts them.
func (p Placement) String() string {
	if p.IsAll {
		return "all"
	}
	var entries []string
	for _, site := range slices.Sorted(maps.Keys(p.Replicas)) {
		entries = append(entries, fmt.Sprintf("%s=%d", site, p.Replicas[site]))
	}
	return cmp.Or(strings.Join(entries, ","), "auto")
}

// IsZero makes an empty Replicas encode as a nil one does, so that a request equals its committed form.
func (p Placement) IsZero() bool { return p.Equal(Placement{}) }

// Equal reports whether two placements are the same request.
func (p Placement) Equal(other Placement) bool {
	return p.IsAll == other.IsAll && p.HomeSite == other.HomeSite && maps.Equal(p.Replicas, other.Replicas)
}

// AllowsSite reports whether p gives site a replica.
func (p Placement) AllowsSite(site string) bool { return len(p.Replicas) == 0 || p.Replicas[site] > 0 }

// GetPlacement returns the log's placement. That of ids.DefaultLog is every node.
func (c *Configuration) GetPlacement() Placement {
	if c.Log == ids.DefaultLog {
		return Placement{IsAll: true}
	}
	return c.Placement
}

// SiteCapacity counts the nodes of a site that can take a replica.
type SiteCapacity struct {
	NodeCount, EligibleCount int
}

// CountNodesBySite leaves out the nodes that are leaving.
func (c *Cluster) CountNodesBySite() map[string]SiteCapacity {
	sites := map[string]SiteCapacity{}
	for _, node := range c.Nodes {
		if node.IsLeaving {
			continue
		}
		capacity := sites[node.Site]
		capacity.NodeCount++
		if node.SyncEligible {
			capacity.EligibleCount++
		}
		sites[node.Site] = capacity
	}
	return sites
}

// CountEligibleNodes counts the sync_eligible nodes that are not leaving.
func (c *Cluster) CountEligibleNodes() (count int) {
	for _, capacity := range c.CountNodesBySite() {
		count += capacity.EligibleCount
	}
	return count
}

// CheckNodeMayGo refuses to let the node name leave, or lose its sync_eligible, if no move could take it out of the
// log's commit set. eligibleCount is the CountEligibleNodes that remains, and siteCount the count of their sites.
func (c *Configuration) CheckNodeMayGo(name string, eligibleCount, siteCount int, isReachable bool) error {
	switch syncStandbys := c.Policy.SyncStandbys; {
	case eligibleCount <= syncStandbys:
		return Refuse("without %s, %d sync_eligible data nodes would remain, but the primary and sync_standbys = %d of log %s need %d; "+
			"add a standby, or run `epochlog policy set --log %[4]s sync_standbys COUNT` first",
			name, eligibleCount, syncStandbys, c.Name, syncStandbys+1)
	case siteCount < c.Policy.GetSyncSites():
		return Refuse("without %s, the sync_eligible data nodes would span fewer sites than sync_sites = %d of log %s; "+
			"add a standby in another site, or run `epochlog policy set --log %[3]s sync_sites COUNT` first",
			name, c.Policy.SyncSites, c.Name)
	case syncStandbys == 0 && !isReachable && c.getMemberName(c.Primary().Member) == name:
		return Refuse("%s is unreachable, and is the primary of log %s, which has no synchronous standby to take over; start %[1]s, "+
			"or if it is lost for good, run the override that `epochlog status --log %[2]s` names", name, c.Name)
	}
	return nil
}

// validate refuses a placement that the nodes of cluster cannot meet, or under which a log with policy cannot save a write.
func (p Placement) validate(cluster *Cluster, policy Policy) error {
	if p.IsAll && len(p.Replicas) > 0 {
		return Refuse("a placement has either all nodes or counts of replicas by site, not both")
	}
	sites := cluster.CountNodesBySite()
	refuseSite := func(site string) error {
		return Refuse("site %.80q has no data node; the sites are %s", site, strings.Join(slices.Sorted(maps.Keys(sites)), ", "))
	}
	for _, site := range slices.Sorted(maps.Keys(p.Replicas)) {
		switch count, nodeCount := p.Replicas[site], sites[site].NodeCount; {
		case nodeCount == 0:
			return refuseSite(site)
		case count < 1:
			return refuseReplicaCount(site, count)
		case count > nodeCount:
			return Refuse("site %s is to have %d replicas, but has only %d data nodes that are not being removed", site, count, nodeCount)
		}
	}
	switch home := sites[p.HomeSite]; {
	case p.HomeSite == "":
	case home.NodeCount == 0:
		return refuseSite(p.HomeSite)
	case !p.AllowsSite(p.HomeSite):
		return Refuse("home site %s has no replica in %s", p.HomeSite, p)
	case home.EligibleCount == 0:
		return Refuse("home site %s has no sync_eligible data node, so it cannot have the primary", p.HomeSite)
	}
	eligibleCount := 0
	for site, capacity := range sites {
		eligibleCount += p.CountEligibleReplicas(site, capacity)
	}
	if eligibleCount <= policy.SyncStandbys {
		return Refuse("the primary and sync_standbys = %d need %d replicas on sync_eligible data nodes, and replicas %s allows only %d; "+
			"ask for more replicas, add a standby or lower sync_standbys", policy.SyncStandbys, policy.SyncStandbys+1, p, eligibleCount)
	}
	return p.validateSites(sites, policy)
}

// CountEligibleReplicas returns the most replicas that p allows on the sync_eligible nodes of site.
func (p Placement) CountEligibleReplicas(site string, capacity SiteCapacity) int {
	if len(p.Replicas) == 0 {
		return capacity.EligibleCount
	}
	return min(capacity.EligibleCount, p.Replicas[site])
}

// HomeSiteKey is the Key of a KindSetPlacement that changes only the home site, and keeps the replicas of the newest epoch.
const HomeSiteKey = "home_site"

// setPlacement keeps the home site, unless the request names one or gives it no replica.
func setPlacement(c *View, change Change) error {
	if c.Log == ids.DefaultLog {
		return Refuse("the log `default` is on every node; to change the nodes, run `epochlog standby add` or `epochlog standby remove`")
	}
	requested := change.Placement
	if change.Key == HomeSiteKey {
		requested = c.Placement
		requested.HomeSite = change.Placement.HomeSite
	} else if change.Key != "" {
		return Refuse("key is %.64q, expected none or %q", change.Key, HomeSiteKey)
	}
	if err := requested.validate(&c.Cluster, c.Policy); err != nil {
		return err
	}
	if requested.HomeSite == "" {
		sites := c.CountNodesBySite()
		count := func(site string) int { return requested.CountEligibleReplicas(site, sites[site]) }
		requested.HomeSite = c.Placement.HomeSite
		if count(requested.HomeSite) == 0 {
			requested.HomeSite = slices.MaxFunc(slices.Sorted(maps.Keys(sites)), func(left, right string) int { return count(left) - count(right) })
		}
	}
	if requested.Equal(c.Placement) {
		return ErrAlreadyDone
	}
	c.IsHomeSitePending = c.IsHomeSitePending || requested.HomeSite != c.Placement.HomeSite
	c.Placement = requested
	return nil
}

// completeMoves clears the marks of the moves that have ended.
func (c *Configuration) completeMoves() {
	c.IsHomeSitePending = c.IsHomeSitePending && c.FindMember(c.Primary().Member).Site != c.Placement.HomeSite
	for index := range c.Members {
		if member := &c.Members[index]; member.Replaces != "" && c.FindMemberByName(member.Replaces) == nil {
			member.Replaces = ""
		}
	}
}

func cancelMove(c *Configuration, change Change) error {
	member := c.FindMemberByName(change.Name)
	if member == nil || member.Replaces == "" {
		return Refuse("%.80q replaces no member", change.Name)
	}
	member.Replaces = ""
	return nil
}

// MayUndoRetirement reports whether member retires only because of a move, so that it may stay outside the commit set too.
func (c *View) MayUndoRetirement(member *Member) bool {
	return member.AwaitsGuard && !member.MayLoseHistory && version.GateReadiness.IsOpen(c.GetActiveVersion())
}

// cancelRetirement never applies to ids.DefaultLog, whose retiring members are the leaving nodes.
func cancelRetirement(c *View, change Change) error {
	member, node := c.FindMemberByName(change.Name), c.FindNode(change.Name)
	if member == nil || !member.Retiring || !c.IsInCommitSet(member.ID) && !c.MayUndoRetirement(member) || node == nil || node.IsLeaving {
		return Refuse("%.80q is not a retiring member of the commit set whose node stays", change.Name)
	}
	member.Retiring, member.MayLoseHistory, member.AwaitsGuard = false, false, false
	return nil
}

func requestRebalance(c *View, change Change) error {
	if change.Value != "" && change.Value != CancelRebalance {
		return Refuse("the value of a rebalance is %.64q; expected none or %s", change.Value, CancelRebalance)
	}
	if c.IsRebalancing == (change.Value == "") {
		return ErrAlreadyDone
	}
	c.IsRebalancing = !c.IsRebalancing
	return nil
}

func finishRebalance(c *View, _ Change) error {
	if !c.IsRebalancing {
		return Refuse("no rebalance is in progress")
	}
	c.IsRebalancing = false
	return nil
}

func finishDrain(c *Configuration, change Change) error {
	member := c.FindMemberByName(change.Name)
	if member == nil || !member.IsDraining {
		return Refuse("the removal of %.80q does not wait for other logs", change.Name)
	}
	member.IsDraining = false
	return nil
}

// describeReplica completes requested, a new member of a log other than ids.DefaultLog, from its node.
func (c *View) describeReplica(requested Member) (Member, error) {
	switch node := c.FindNode(requested.Name); {
	case node == nil:
		return requested, Refuse("no data node is named %.80q; a replica of log %s needs a node of the cluster", requested.Name, c.Name)
	case node.IsLeaving:
		return requested, Refuse("%s is being removed from the cluster, so it cannot take a replica of log %s", node.Name, c.Name)
	case c.FindMemberByName(node.Name) != nil:
		return requested, Refuse("%s already has a replica of log %s", node.Name, c.Name)
	default:
		requested.Site, requested.Address, requested.SyncEligible = node.Site, node.Address, node.SyncEligible
		if c.FindMemberByName(requested.Replaces) == nil {
			requested.Replaces = ""
		}
		return requested, nil
	}
}
