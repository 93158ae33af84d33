package placement

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

type failureReporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// model is a cluster whose primaries do at once what a move needs of them.
type model struct {
	t           failureReporter
	defaultView *topology.View
	logs        []*topology.Configuration
	hosts       Hosts
	load        *Load
	random      *rand.Rand
	// changeCounts counts the committed changes of the other logs.
	changeCounts map[topology.Kind]int
}

// newModel takes the nodes in the form "main=4,east=2", and names them main-1 and so on.
func newModel(t failureReporter, nodes string) *model {
	m := &model{t: t, hosts: Hosts{}, random: rand.New(rand.NewPCG(1, 2)), changeCounts: map[topology.Kind]int{}}
	counts, err := topology.ParseReplicas(nodes)
	m.requireNoError(err)
	var members []topology.Member
	for _, site := range slices.Sorted(maps.Keys(counts.Replicas)) {
		for index := range counts.Replicas[site] {
			members = append(members, m.startNode(fmt.Sprintf("%s-%d", site, index+1)))
		}
	}
	witnesses := []topology.Witness{{Name: "w1", Site: "main", Address: "w1:7400"}}
	m.defaultView, err = topology.NewGenesis("cluster", members, witnesses, topology.NewPolicy(topology.HistoryWindow{Bytes: 1 << 20}))
	m.requireNoError(err)
	m.defaultView.Term = 1
	for index := range m.defaultView.CommitSet {
		m.defaultView.CommitSet[index].Boot = "boot"
	}
	m.load = NewLoad(&m.defaultView.Configuration)
	return m
}

func (m *model) requireNoError(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatalf("%v", err)
	}
}

func (m *model) startNode(name string) topology.Member {
	m.hosts[name] = Host{Boot: "boot", Disk: "disk"}
	site, _, _ := strings.Cut(name, "-")
	return topology.Member{Name: name, Site: site, Address: name + ":7400", SyncEligible: true}
}

func (m *model) newPlanner() *Planner { return NewPlanner(&m.defaultView.Cluster, m.hosts, m.load) }

func (m *model) tryCreateLog(replicas, homeSite string, settings ...topology.Setting) error {
	request, err := topology.ParseReplicas(replicas)
	m.requireNoError(err)
	request.HomeSite = homeSite
	change, err := m.newPlanner().Place(&m.defaultView.Configuration, topology.Change{
		Kind: topology.KindCreateLog, Log: ids.NewLogID(m.random), Name: fmt.Sprintf("log-%d", len(m.logs)),
		Placement: request, Settings: settings,
	})
	if err != nil {
		return err
	}
	created, err := topology.CreateLog(&m.defaultView.Cluster, &m.defaultView.Configuration, change)
	m.requireNoError(err)
	m.requireNoError(created.Validate())
	m.logs = append(m.logs, &created.Configuration)
	m.load.SetLog(&created.Configuration)
	return nil
}

func (m *model) createLogs(count int, replicas, homeSite string) {
	m.t.Helper()
	for range count {
		m.requireNoError(m.tryCreateLog(replicas, homeSite))
	}
}

func (m *model) tryChangeCluster(change topology.Change) error {
	change.IfEpoch, change.Proposer, change.HasOtherLogs = m.defaultView.Epoch, m.defaultView.Primary(), true
	next, err := topology.Apply(m.defaultView, change)
	if err == nil {
		m.defaultView = next
		m.load.SetLog(&next.Configuration)
	}
	return err
}

func (m *model) addNode(name string) {
	m.requireNoError(m.tryChangeCluster(topology.Change{Kind: topology.KindAddStandby, Member: m.startNode(name)}))
	m.requireNoError(m.tryChangeCluster(topology.Change{Kind: topology.KindFinishJoin, Name: name}))
}

func (m *model) removeNode(name string) {
	m.requireNoError(m.tryChangeCluster(topology.Change{Kind: topology.KindRemoveStandby, Name: name}))
}

func (m *model) tryChangeLog(index int, change topology.Change) error {
	current := m.logs[index]
	change.Log, change.IfEpoch, change.Proposer = current.Log, current.Epoch, current.Primary()
	next, err := topology.Apply(topology.NewView(&m.defaultView.Cluster, current), change)
	if err == nil {
		m.logs[index] = &next.Configuration
		m.load.SetLog(m.logs[index])
		m.changeCounts[change.Kind]++
	}
	return err
}

// findPrimaryChange returns what the primary of c would propose, or the witnesses in its stead if it is unreachable.
func (m *model) findPrimaryChange(c *topology.Configuration) (change topology.Change, isFound bool) {
	isUsable := m.newPlanner().isUsable
	members := c.ListMembersInOrder()
	standbys := members[1:len(c.CommitSet)]
	swapIn := func(index int, member *topology.Member) (topology.Change, bool) {
		change = topology.Change{Kind: topology.KindSetCommitSet, CommitSet: slices.Clone(c.CommitSet)}
		change.CommitSet[index+1] = topology.Process{Member: member.ID, Boot: "boot"}
		for _, other := range members {
			change.Retained = append(change.Retained, other.ID)
		}
		return change, true
	}
	if target := c.FindMember(c.SwitchoverTarget); target != nil && !c.IsInCommitSet(target.ID) {
		return swapIn(0, target)
	}
	for index, member := range standbys {
		spareIndex := slices.IndexFunc(members[len(c.CommitSet):], isUsable)
		switch {
		case c.CommitSet[index+1].Boot == "" && m.hosts.isReachable(member.Name):
			return swapIn(index, member)
		case member.ID == c.SwitchoverTarget || c.SwitchoverTarget == 0 && isUsable(member) && !isUsable(members[0]):
			return topology.Change{Kind: topology.KindSwitchover, Successor: c.CommitSet[index+1]}, c.CommitSet[index+1].Boot != ""
		case !isUsable(member) && spareIndex >= 0:
			return swapIn(index, members[len(c.CommitSet)+spareIndex])
		}
	}
	for _, member := range members {
		switch {
		case c.IsRemovalDue(member) && (member.MayLoseHistory || c.HasWindowSuccessor(member)):
			return topology.Change{Kind: topology.KindFinishRemoval, Name: member.Name, AllowHistoryLoss: member.MayLoseHistory}, true
		case member.State == topology.StateJoining && m.hosts.isReachable(member.Name):
			return topology.Change{Kind: topology.KindFinishJoin, Name: member.Name}, true
		}
	}
	return change, false
}

// takeStep reports whether it committed a change. The planner goes first, so that it sees every state in between.
func (m *model) takeStep(index int) bool {
	change := m.newPlanner().PlanLog(m.logs[index]).Change
	isFound := change.Kind != ""
	if !isFound && m.logs[index].Term != 0 {
		change, isFound = m.findPrimaryChange(m.logs[index])
	}
	if isFound {
		m.requireNoError(m.tryChangeLog(index, change))
	}
	return isFound
}

func (m *model) runSteps() {
	m.t.Helper()
	for index := range m.logs {
		for stepCount := 0; m.takeStep(index); stepCount++ {
			if stepCount > 200 {
				m.t.Fatalf("the steps of %+v do not end", m.logs[index])
			}
		}
	}
}

func (m *model) requireSettled() {
	m.t.Helper()
	for _, configuration := range m.logs {
		if step := m.newPlanner().PlanLog(configuration); !step.IsSettled() {
			m.t.Fatalf("the next step is %q, expected none: %+v", string(step.Change.Kind)+step.WaitingFor, configuration)
		}
	}
}

// runRebalance repeats as the witnesses do, and returns the first plan.
func (m *model) runRebalance() (first []Move) {
	m.t.Helper()
	for range 10 {
		moves := m.newPlanner().PlanRebalance(m.logs)
		if len(moves) == 0 {
			return first
		}
		if first == nil {
			first = moves
		}
		for _, move := range moves {
			index := slices.IndexFunc(m.logs, func(c *topology.Configuration) bool { return c.Log == move.Log })
			if change, isDue := m.newPlanner().PlanMove(m.logs[index], move); isDue {
				m.requireNoError(m.tryChangeLog(index, change))
			}
			for m.takeStep(index) {
			}
		}
	}
	m.t.Fatalf("the rebalance does not end: %+v", m.newPlanner().PlanRebalance(m.logs))
	return nil
}

// countByNode counts from the records, not from the Load.
func (m *model) countByNode(isCounted func(*topology.Configuration, topology.Member) bool) map[string]int {
	counts := map[string]int{}
	for _, configuration := range m.logs {
		for _, member := range configuration.Members {
			if isCounted(configuration, member) {
				counts[member.Name]++
			}
		}
	}
	return counts
}

func isReplica(*topology.Configuration, topology.Member) bool { return true }

func isPrimary(c *topology.Configuration, member topology.Member) bool {
	return c.Primary().Member == member.ID
}

// requireEven compares the nodes whose names start with prefix.
func (m *model) requireEven(counts map[string]int, prefix string, maxDifference int) {
	m.t.Helper()
	var values []int
	for _, node := range m.defaultView.Nodes {
		if strings.HasPrefix(node.Name, prefix) && !node.IsLeaving {
			values = append(values, counts[node.Name])
		}
	}
	if slices.Max(values)-slices.Min(values) > maxDifference {
		m.t.Fatalf("the counts %v differ by more than %d", counts, maxDifference)
	}
}

func formatSites(c *topology.Configuration) string {
	counts := map[string]int{}
	for _, member := range c.Members {
		counts[member.Site]++
	}
	return topology.Placement{Replicas: counts}.String()
}

func isRefusal(err error) bool {
	_, isFound := errors.AsType[*topology.RefusalError](err)
	return isFound || errors.Is(err, topology.ErrAlreadyDone)
}
