package placement

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Planner decides under one record of the cluster.
type Planner struct {
	cluster *topology.Cluster
	sites   map[string]topology.SiteCapacity
	hosts   Hosts
	load    *Load
}

// NewPlanner returns a Planner that reads load, and adds the logs that it places to that.
func NewPlanner(cluster *topology.Cluster, hosts Hosts, load *Load) *Planner {
	return &Planner{cluster: cluster, sites: cluster.CountNodesBySite(), hosts: hosts, load: load}
}

// candidate is a node that could have a replica of one log.
type candidate struct {
	*topology.Node
	// rank orders the candidates before their load does. The lowest is the best.
	rank   int
	weight float64
	// tieBreaker differs between logs, so that equally loaded nodes do not form the same groups every time.
	tieBreaker uint64
}

// Place returns change, a topology.KindCreateLog whose Log is set, with its Replicas, and adds that log to the load.
// Its cost does not depend on the count of logs. Its error is a *topology.RefusalError.
func (p *Planner) Place(defaultConfiguration *topology.Configuration, change topology.Change) (topology.Change, error) {
	policy, err := topology.CheckCreation(p.cluster, defaultConfiguration, change)
	if err != nil {
		return change, err
	}
	request := change.Placement
	candidates := p.listCandidates(change.Log, func(node *topology.Node) int { return countFalse(p.hosts.isReachable(node.Name)) })
	primary := p.choosePrimary(request, policy, candidates)
	request.HomeSite = primary.Site
	others := slices.DeleteFunc(candidates, func(other candidate) bool { return other.Node == primary.Node })
	replicas := p.selectNodes(request, policy, append([]candidate{primary}, others...))
	p.orderStandbys(primary, replicas[1:])
	spanSites(policy, replicas)

	placed := logLoad{commitSetCount: policy.SyncStandbys + 1}
	change.Replicas = nil
	for index, replica := range replicas {
		initial := topology.InitialReplica{Node: replica.Name}
		if index < placed.commitSetCount && p.hosts.isReachable(replica.Name) {
			initial.Boot, initial.Disk = p.hosts[replica.Name].Boot, p.hosts[replica.Name].Disk
		}
		change.Replicas, placed.nodes = append(change.Replicas, initial), append(placed.nodes, replica.Name)
	}
	p.load.replaceLog(change.Log, placed)
	return change, nil
}

// listCandidates returns the nodes that are not leaving, the best first.
func (p *Planner) listCandidates(log ids.LogID, computeRank func(*topology.Node) int) []candidate {
	candidates := make([]candidate, 0, len(p.cluster.Nodes))
	for index := range p.cluster.Nodes {
		if node := &p.cluster.Nodes[index]; !node.IsLeaving {
			candidates = append(candidates, candidate{node, computeRank(node), p.load.getWeight(node.Name), hashPair(log, node.Name)})
		}
	}
	slices.SortFunc(candidates, func(left, right candidate) int {
		return cmp.Or(left.rank-right.rank, cmp.Compare(left.weight, right.weight), cmp.Compare(left.tieBreaker, right.tieBreaker))
	})
	return candidates
}

// choosePrimary returns the reachable node with the fewest primaries, among the sites that have the most of the commit set and its spare.
func (p *Planner) choosePrimary(request topology.Placement, policy topology.Policy, candidates []candidate) candidate {
	countLocal := func(site string) int {
		if len(request.Replicas) > 0 {
			return request.CountEligibleReplicas(site, p.sites[site])
		}
		return min(p.sites[site].EligibleCount, policy.SyncStandbys+2)
	}
	eligible := slices.DeleteFunc(slices.Clone(candidates), func(node candidate) bool {
		return !node.SyncEligible || !request.AllowsSite(node.Site) || request.HomeSite != "" && node.Site != request.HomeSite
	})
	return slices.MinFunc(eligible, func(left, right candidate) int {
		return cmp.Or(left.rank-right.rank, countLocal(right.Site)-countLocal(left.Site),
			p.load.getNode(left.Name).primaryCount-p.load.getNode(right.Name).primaryCount)
	})
}

// countReplicas returns the replicas that request asks of each site, and how many in all are to be sync_eligible.
func (p *Planner) countReplicas(request topology.Placement, policy topology.Policy) (counts map[string]int, eligibleCount int) {
	counts, eligibleCount = map[string]int{}, policy.SyncStandbys+2
	if len(request.Replicas) > 0 {
		requestedCount := 0
		for _, count := range request.Replicas {
			requestedCount += count
		}
		return maps.Clone(request.Replicas), max(policy.SyncStandbys+1, min(eligibleCount, requestedCount))
	}
	for site, capacity := range p.sites {
		switch {
		case request.IsAll:
			counts[site] = capacity.NodeCount
		case site == request.HomeSite:
			counts[site] = max(1, min(capacity.EligibleCount, eligibleCount))
		default:
			counts[site] = 1
		}
	}
	return counts, eligibleCount
}

// selectNodes returns the earliest of candidates that meet request, as far as they can.
func (p *Planner) selectNodes(request topology.Placement, policy topology.Policy, candidates []candidate) []candidate {
	if len(request.Replicas) == 0 { // The replicas of a lost site may have the only copy of some records, and the way back needs them.
		policy.SyncStandbys = policy.GetNormalSyncStandbys()
	}
	if policy.SyncSites > 1 && !request.IsAll {
		return p.selectNodesAcrossSites(request, policy, candidates)
	}
	counts, eligibleCount := p.countReplicas(request, policy)
	spareCount := eligibleCount - policy.SyncStandbys - 1
	isSelected, selected := make([]bool, len(candidates)), []candidate(nil)
	selectWhere := func(isNeeded func(candidate) bool) {
		for index, node := range candidates {
			if !isSelected[index] && isNeeded(node) {
				isSelected[index], selected = true, append(selected, node)
				counts[node.Site]--
				eligibleCount -= countFalse(!node.SyncEligible)
			}
		}
	}
	isNeededEligible := func(node candidate) bool { return node.SyncEligible && eligibleCount > 0 }
	selectWhere(func(node candidate) bool {
		return isNeededEligible(node) && counts[node.Site] > 0 && node.Site == request.HomeSite
	})
	selectWhere(func(node candidate) bool { return isNeededEligible(node) && counts[node.Site] > 0 })
	selectWhere(func(node candidate) bool { return counts[node.Site] > 0 })
	// Other sites make up for a site that has too few nodes. An operator's counts are exceeded only if they can no longer be met.
	if len(request.Replicas) > 0 && slices.Max(slices.Collect(maps.Values(counts))) <= 0 {
		eligibleCount -= spareCount
	}
	selectWhere(isNeededEligible)
	return selected
}

// orderStandbys sorts the synchronous standbys first. The successor is the node to which the fewest logs of primary fail over.
func (p *Planner) orderStandbys(primary candidate, standbys []candidate) {
	compareFitness := func(left, right candidate) int {
		return cmp.Or(countFalse(left.SyncEligible)-countFalse(right.SyncEligible), left.rank-right.rank,
			countFalse(left.Site == primary.Site)-countFalse(right.Site == primary.Site))
	}
	successorCounts := p.load.getNode(primary.Name).successorCounts
	slices.SortStableFunc(standbys, func(left, right candidate) int {
		return cmp.Or(compareFitness(left, right), successorCounts[left.Name]-successorCounts[right.Name])
	})
	slices.SortStableFunc(standbys[min(1, len(standbys)):], func(left, right candidate) int {
		return cmp.Or(compareFitness(left, right), p.load.getNode(left.Name).commitSetCount-p.load.getNode(right.Name).commitSetCount)
	})
}

func countFalse(condition bool) int {
	if condition {
		return 0
	}
	return 1
}

func hashPair(log ids.LogID, name string) uint64 {
	var buffer [80]byte
	digest := sha256.Sum256(append(binary.LittleEndian.AppendUint64(buffer[:0], uint64(log)), name...))
	return binary.LittleEndian.Uint64(digest[:])
}
