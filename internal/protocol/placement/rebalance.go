package placement

import (
	"cmp"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// bytesTolerance is the difference between two nodes, as a share of their mean bytes, for which no replica moves.
// Sizes keep changing, so a rebalance would not end without it.
const bytesTolerance = 0.05

// Move takes a replica, or the primary, of one log from one node to another.
type Move struct {
	Log       ids.LogID `json:"log_id"`
	LogName   string    `json:"log"`
	From      string    `json:"from"`
	To        string    `json:"to"`
	IsPrimary bool      `json:"primary,omitempty"`
}

// IsMoving reports whether a move of the log's primary, or of one of its replicas, has started and not ended.
func IsMoving(configuration *topology.Configuration) bool {
	isMoving := func(member topology.Member) bool { return member.Retiring || member.Replaces != "" }
	return configuration.Log != ids.DefaultLog && !configuration.IsDeleted &&
		(configuration.SwitchoverTarget != 0 || slices.ContainsFunc(configuration.Members, isMoving))
}

// IsStalled reports whether a log, whose next step is step, copies nothing and may wait for an operator or for an unreachable node.
// It must not keep other logs from moving.
func (p *Planner) IsStalled(configuration *topology.Configuration, step *Step) bool {
	isCopying := func(member topology.Member) bool {
		return member.State == topology.StateJoining && p.hosts.isReachable(member.Name)
	}
	isAbsent := func(member topology.Member) bool { return member.Retiring && !p.hosts.isReachable(member.Name) }
	return step.Change.Kind == "" && (step.IsBlocked || slices.ContainsFunc(configuration.Members, isAbsent)) &&
		!slices.ContainsFunc(configuration.Members, isCopying)
}

// rebalance is a plan in the making.
type rebalance struct {
	*Planner
	logs  []*topology.Configuration
	sites map[string][]*topology.Node
	// replicaMoves has at most one move for each log.
	replicaMoves map[ids.LogID]Move
	moves        []Move
}

// shares is a quantity that is to be even within each site.
type shares struct {
	byNode, meanBySite map[string]float64
}

// PlanRebalance returns the moves that even the replicas within each site, and then those that take each primary to its home site and
// even the primaries there. Each narrows a difference, so none is undone. It leaves alone ids.DefaultLog, unreachable nodes, logs that
// lack their placement or are moving, and replicas with a history window of their own. The load must have logs, and stays as it is.
func (p *Planner) PlanRebalance(logs []*topology.Configuration) []Move {
	r := &rebalance{Planner: p, sites: map[string][]*topology.Node{}, replicaMoves: map[ids.LogID]Move{}}
	for index := range p.cluster.Nodes {
		if node := &p.cluster.Nodes[index]; !node.IsLeaving && p.hosts.isReachable(node.Name) {
			r.sites[node.Site] = append(r.sites[node.Site], node)
		}
	}
	r.logs = slices.DeleteFunc(slices.Clone(logs), func(configuration *topology.Configuration) bool { return !p.isMovable(configuration) })
	slices.SortFunc(r.logs, func(left, right *topology.Configuration) int { return cmp.Compare(left.Log, right.Log) })
	r.evenReplicas()
	r.evenPrimaries()
	return r.moves
}

func (p *Planner) isMovable(configuration *topology.Configuration) bool {
	return configuration.Log != ids.DefaultLog && !configuration.IsDeleted && configuration.Term != 0 && !IsMoving(configuration) &&
		p.hosts.isReachable(configuration.FindMember(configuration.Primary().Member).Name)
}

func (p *Planner) isSettled(configuration *topology.Configuration) bool {
	step := p.PlanLog(configuration)
	return step.IsSettled()
}

func (r *rebalance) computeShares(getShare func(name string) float64, isCounted func(*topology.Node) bool) shares {
	computed := shares{map[string]float64{}, map[string]float64{}}
	for site, nodes := range r.sites {
		sum, count := 0.0, 0.0
		for _, node := range nodes {
			if isCounted(node) {
				computed.byNode[node.Name] = getShare(node.Name)
				sum, count = sum+getShare(node.Name), count+1
			}
		}
		computed.meanBySite[site] = sum / max(1, count)
	}
	return computed
}

// isNarrowed reports whether moving weight narrows the difference between two nodes of site by more than tolerance.
// A strict move takes neither node past the mean. Those go first, since no later move need make up for them.
func (s *shares) isNarrowed(site, from, to string, weight, tolerance float64, isStrict bool) bool {
	const epsilon = 1e-6
	source, target, mean := s.byNode[from], s.byNode[to], s.meanBySite[site]
	if isStrict && (source-weight < mean-epsilon || target+weight > mean+epsilon) {
		return false
	}
	return source > mean && target < mean && source-target > weight+tolerance*mean+epsilon
}

func (s *shares) transfer(from, to string, weight float64) {
	s.byNode[from] -= weight
	s.byNode[to] += weight
}

func (r *rebalance) evenReplicas() {
	weights := r.computeShares(r.load.getWeight, func(*topology.Node) bool { return true })
	// A primary's replica goes last, since that takes a switchover. A node may have no other that can move.
	for _, pass := range []struct{ isPrimary, isStrict bool }{{false, true}, {false, false}, {true, false}} {
		for _, configuration := range r.logs {
			sources := configuration.ListMembersInOrder()
			if !pass.isPrimary || configuration.Policy.SyncStandbys == 0 {
				sources = sources[1:]
			}
			if _, isMoved := r.replicaMoves[configuration.Log]; !isMoved {
				r.moveReplica(configuration, sources, &weights, pass.isStrict)
			}
		}
	}
}

// moveReplica takes the one of sources on the most loaded node, and the last among equals.
func (r *rebalance) moveReplica(configuration *topology.Configuration, sources []*topology.Member, weights *shares, isStrict bool) {
	weight, total := r.load.computeWeight(1, r.load.logs[configuration.Log].bytes), &r.load.total
	tolerance := bytesTolerance * r.load.computeWeight(0, total.bytes) / r.load.computeWeight(total.replicaCount, total.bytes)
	var best Move
	for _, member := range slices.Backward(sources) {
		source, isCounted := weights.byNode[member.Name]
		if !isCounted || member.History != nil || source <= weights.meanBySite[member.Site] {
			continue
		}
		for _, node := range r.sites[member.Site] {
			isFit := (node.SyncEligible || !member.SyncEligible) &&
				weights.isNarrowed(member.Site, member.Name, node.Name, weight, tolerance, isStrict)
			isBetter := best.To == "" || source-weights.byNode[node.Name] > weights.byNode[best.From]-weights.byNode[best.To]
			if isFit && isBetter && configuration.FindMemberByName(node.Name) == nil {
				best = Move{Log: configuration.Log, LogName: configuration.Name, From: member.Name, To: node.Name}
			}
		}
	}
	if best.To != "" && r.isSettled(configuration) {
		weights.transfer(best.From, best.To, weight)
		r.replicaMoves[best.Log], r.moves = best, append(r.moves, best)
	}
}

func (r *rebalance) evenPrimaries() {
	getCount := func(name string) float64 { return float64(r.load.getNode(name).primaryCount) }
	isEligible := func(node *topology.Node) bool { return node.SyncEligible }
	counts := r.computeShares(getCount, isEligible)
	// A primary whose replica moves hands over to a synchronous standby. The next plan sees to which.
	r.logs = slices.DeleteFunc(r.logs, func(configuration *topology.Configuration) bool {
		members := configuration.ListMembersInOrder()
		isMoved := r.replicaMoves[configuration.Log].From == members[0].Name
		if isMoved {
			counts.byNode[members[0].Name]--
			if _, isCounted := counts.byNode[members[1].Name]; isCounted {
				counts.byNode[members[1].Name]++
			}
		}
		return isMoved
	})
	// movePrimaries moves each log at most once.
	movePrimaries := func(getSite func(*topology.Configuration, *topology.Member) string, isDue func(from *topology.Member, to string) bool) {
		r.logs = slices.DeleteFunc(r.logs, func(configuration *topology.Configuration) bool {
			primary := configuration.FindMember(configuration.Primary().Member)
			target := r.findLeastLoadedSuccessor(configuration, getSite(configuration, primary), &counts)
			if target == "" || !isDue(primary, target) || !r.isSettled(configuration) {
				return false
			}
			counts.transfer(primary.Name, target, 1)
			r.moves = append(r.moves, Move{Log: configuration.Log, LogName: configuration.Name, From: primary.Name, To: target, IsPrimary: true})
			return true
		})
	}
	movePrimaries(func(configuration *topology.Configuration, _ *topology.Member) string {
		return configuration.Placement.HomeSite
	},
		func(from *topology.Member, to string) bool { return r.cluster.FindNode(to).Site != from.Site })
	counts = r.computeShares(func(name string) float64 { return counts.byNode[name] }, isEligible)
	for _, isStrict := range []bool{true, false} {
		movePrimaries(func(_ *topology.Configuration, primary *topology.Member) string { return primary.Site },
			func(from *topology.Member, to string) bool {
				return counts.isNarrowed(from.Site, from.Name, to, 1, 0, isStrict)
			})
	}
}

// findLeastLoadedSuccessor chooses among the replicas in site that the log has after its planned move. It returns "" if none can lead.
func (r *rebalance) findLeastLoadedSuccessor(configuration *topology.Configuration, site string, counts *shares) (best string) {
	if configuration.Policy.SyncStandbys == 0 {
		return ""
	}
	for _, member := range r.listSuccessors(configuration, site) {
		name := member.Name
		if move := r.replicaMoves[configuration.Log]; move.From == name {
			name = move.To
		}
		if count, isCounted := counts.byNode[name]; isCounted && (best == "" || count < counts.byNode[best]) {
			best = name
		}
	}
	return best
}

// PlanMove returns the change that starts move. isDue is false if the log or the nodes have changed so that it no longer applies.
func (p *Planner) PlanMove(configuration *topology.Configuration, move Move) (change topology.Change, isDue bool) {
	const reason = "a rebalance"
	source := configuration.FindMemberByName(move.From)
	if !p.isSettled(configuration) || source == nil || !p.isMovable(configuration) || !p.hosts.isReachable(move.To) {
		return change, false
	}
	change = newAddition(move.To, source, reason+" needs this replica")
	if move.IsPrimary {
		change = topology.Change{Kind: topology.KindRequestSwitchover, Name: move.To, Reason: reason + " moves the primary"}
	}
	l := &logPlanner{Planner: p, view: topology.NewView(p.cluster, configuration)}
	if source.ID == configuration.Primary().Member {
		isDue = configuration.Policy.SyncStandbys > 0 && l.propose(change)
	} else {
		isDue = !move.IsPrimary && l.propose(change)
	}
	return l.step.Change, isDue
}
