package commitset

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const ms = time.Millisecond

// node models a member whose flushes overlap, so that each batch takes its link and its disk's time.
type node struct {
	Status
	member                    *Member
	frozenUntil, progressedAt time.Time
	durable                   ids.Position
}

// model seals a batch every millisecond, and commits each selection at once. It has
// the primary p, the synchronous standbys a and b, a local spare c and a remote one r.
type model struct {
	selector        Selector
	cluster         Cluster
	now             time.Time
	nodes           []*node
	sealTimes       []time.Time
	reasons         []string
	isCommitDelayed bool
}

func newModel() *model {
	m := &model{now: time.Unix(1e9, 0), cluster: Cluster{Policy: &topology.Policy{SyncStandbys: 2, SyncTimeout: 500 * ms}, HasWitnessContact: true}}
	for _, name := range []string{"p", "a", "b", "c", "r"} {
		status := Status{Name: name, Fitness: Ready, IsLocal: name != "r", FlushTime: ms}
		member := &m.selector.Primary
		if name != "p" {
			member = new(Member)
			m.cluster.Standbys = append(m.cluster.Standbys, member)
		}
		m.nodes = append(m.nodes, &node{Status: status, member: member, progressedAt: m.now})
	}
	m.setLink("r", 10*ms)
	m.commit(m.cluster.Standbys[:2])
	m.runFor(3 * time.Second)
	return m
}

func (m *model) findNode(name string) *node {
	return m.nodes[slices.IndexFunc(m.nodes, func(n *node) bool { return n.Name == name })]
}

func (m *model) setLink(names string, delay time.Duration) {
	for name := range strings.FieldsSeq(names) {
		m.findNode(name).LinkDelay, m.findNode(name).RoundTrip = delay, delay
	}
}

func (m *model) setDisk(names string, delay time.Duration) {
	for name := range strings.FieldsSeq(names) {
		m.findNode(name).FlushTime = delay
	}
}

func (m *model) freeze(names string, duration time.Duration) {
	for name := range strings.FieldsSeq(names) {
		m.findNode(name).frozenUntil = m.now.Add(duration)
	}
}

func (m *model) commit(standbys []*Member) {
	for _, n := range m.nodes[1:] {
		isSelected := slices.Contains(standbys, n.member)
		n.IsInCommitSet, n.IsIncumbent, n.IsAwaited = isSelected, isSelected, isSelected
	}
}

func (m *model) formatCommitSet() string {
	var names []string
	for _, n := range m.nodes {
		if n.IsIncumbent {
			names = append(names, n.Name)
		}
	}
	return strings.Join(names, " ")
}

func (m *model) runFor(duration time.Duration) {
	for end := m.now.Add(duration); m.now.Before(end); m.now = m.now.Add(ms) {
		for _, n := range m.nodes {
			for int(n.durable) < len(m.sealTimes) && !m.now.Before(n.frozenUntil) && m.now.Sub(m.sealTimes[n.durable]) >= n.LinkDelay+n.FlushTime {
				n.durable, n.progressedAt = n.durable+1, m.now
			}
			n.Stall = m.now.Sub(n.progressedAt)
			m.selector.RecordFlush(m.now, n.member, n.durable)
			n.member.Update(m.now, n.Status)
		}
		if selected, reason := m.selector.Select(m.now, m.cluster); reason != "" {
			m.reasons = append(m.reasons, reason)
			if !m.isCommitDelayed {
				m.commit(selected)
			}
		}
		m.sealTimes = append(m.sealTimes, m.now)
		m.selector.RecordBatch(m.now, ids.Position(len(m.sealTimes)))
	}
}

func TestSelect(t *testing.T) {
	setFitness := func(m *model, name string, fitness Fitness) {
		m.findNode(name).Fitness, m.findNode(name).Fault = fitness, "has failed"
	}
	for _, test := range []struct {
		name     string
		inject   func(*model)
		duration time.Duration
		// expected is the commit set, and reason the start of that of the last swap.
		expected, reason string
	}{
		{"healthy", func(*model) {}, time.Second, "a b", ""},
		{"unfit", func(m *model) { setFitness(m, "a", Unfit) }, ms, "b c", "a has failed; c enters"},
		{"unfit, incomplete spare", func(m *model) { setFitness(m, "a", Unfit); setFitness(m, "c", Reserve) }, ms, "b r", "a has failed; r enters"},
		{"leaving, lagging spares", func(m *model) { setFitness(m, "a", Leaving); setFitness(m, "c", Lagging); setFitness(m, "r", Lagging) }, time.Second, "a b", ""},
		{"blocked, lagging spare", func(m *model) {
			setFitness(m, "a", Unfit)
			setFitness(m, "c", Lagging)
			setFitness(m, "r", Unfit)
			m.cluster.IsBlocked = true
		}, ms, "b c", "a has failed"},
		{"requested", func(m *model) { setFitness(m, "r", Requested) }, time.Second, "a r", "b is no longer needed; r enters"},
		{"short stall", func(m *model) { m.freeze("a", 20*ms) }, time.Second, "a b", ""},
		{"frozen", func(m *model) { m.freeze("a", time.Hour) }, 30 * ms, "b c", "a stalled for 2"},
		{"both frozen", func(m *model) { m.freeze("a b", time.Hour) }, 55 * ms, "c r", "b stalled for 5"},
		{"all frozen", func(m *model) { m.freeze("p a b c r", 300*ms) }, time.Second, "a b", ""},
		{"frozen without witnesses", func(m *model) { m.freeze("a", time.Hour); m.cluster.HasWitnessContact = false }, 400 * ms, "a b", ""},
		{"slow link", func(m *model) { m.setLink("a", 20*ms) }, time.Second, "b c", "a has a slow link"},
		{"slow disk", func(m *model) { m.setDisk("a", 20*ms) }, time.Second, "b c", "a has a slow disk"},
		{"slightly slow", func(m *model) { m.setLink("a", 9*ms) }, 10 * time.Second, "a b", ""},
		{"slow alike", func(m *model) { m.setDisk("a b c r", 100*ms) }, 10 * time.Second, "a b", ""},
		{"slow primary too", func(m *model) { m.setDisk("p a", 100*ms) }, 10 * time.Second, "a b", ""},
		{"spares no faster", func(m *model) { m.setLink("a", 40*ms); m.setLink("c r", 30*ms) }, 10 * time.Second, "a b", ""},
		{"long sync_timeout", func(m *model) { m.setLink("a", 100*ms); m.cluster.Policy.SyncTimeout = 10 * time.Second }, 10 * time.Second, "a b", ""},
		{"stall after a needless swap", func(m *model) {
			m.freeze("a", 40*ms)
			m.runFor(10 * time.Second)
			m.freeze("b", 150*ms)
		}, time.Second, "b c", "a stalled"},
		{"stall after a justified swap", func(m *model) {
			m.freeze("a", time.Second)
			m.runFor(10 * time.Second)
			m.freeze("b", time.Hour)
		}, 30 * ms, "a c", "b stalled"},
		{"repeated stalls after a needless swap", func(m *model) {
			m.freeze("a", 40*ms)
			for range 8 {
				m.runFor(time.Second)
				m.freeze("b", 100*ms)
			}
		}, time.Second, "a c", "b has a slow link"},
		{"return to the site", func(m *model) { m.freeze("a b", 500*ms) }, 3 * time.Second, "a c", "r is in another site than the primary; a enters"},
	} {
		t.Run(test.name, func(t *testing.T) {
			m := newModel()
			test.inject(m)
			m.runFor(test.duration)
			require.Equal(t, "commit set", m.formatCommitSet(), test.expected)
			if last := slices.Concat([]string{""}, m.reasons)[len(m.reasons)]; !strings.HasPrefix(last, test.reason) || test.reason == "" && last != "" {
				t.Errorf("the swaps had the reasons %q, expected the last to start with %q", m.reasons, test.reason)
			}
		})
	}
}

func TestCandidateIsWarmOnlyWhileAMemberIsLate(t *testing.T) {
	m := newModel()
	spare := m.findNode("c").member
	require.Equal(t, "warm while healthy", spare.IsWarm(m.now), false)
	m.freeze("a", 20*ms)
	m.runFor(20 * ms)
	require.Equal(t, "warm during a stall", spare.IsWarm(m.now), true)
	m.runFor(2 * warmDuration)
	require.Equal(t, "warm after it", spare.IsWarm(m.now), false)
}

func TestProbationGrowsWithEachFailure(t *testing.T) {
	m := newModel()
	flapping := m.findNode("a")
	m.findNode("c").Fitness = Unfit
	for _, expected := range []time.Duration{2 * time.Second, 8 * time.Second, 32 * time.Second, maxProbation} {
		flapping.Fitness = Unfit
		m.runFor(10 * ms)
		flapping.Fitness = Ready
		probation := flapping.member.GetRemainingProbation(m.now)
		require.Equal(t, "probation", probation.Round(time.Second), expected)
		m.runFor(probation - 10*ms)
		require.Equal(t, "commit set during the probation", m.formatCommitSet(), "b r")
		m.runFor(20 * ms)
		require.Equal(t, "commit set after it", m.formatCommitSet(), "a b")
	}
}

func TestFindBottleneck(t *testing.T) {
	for expected, inject := range map[string]func(*model){
		"":                                func(m *model) { m.setDisk("p a b c r", 50*ms) },
		"disk of p":                       func(m *model) { m.setDisk("p", 50*ms) },
		"link of p":                       func(m *model) { m.setLink("a b c r", 50*ms) },
		"link of a":                       func(m *model) { m.setLink("a", 50*ms); m.setDisk("a", 20*ms) },
		"disk of b, disk of p":            func(m *model) { m.setDisk("p", 50*ms); m.setDisk("b", 60*ms) },
		"link of a, disk of b":            func(m *model) { m.setLink("a", 60*ms); m.setDisk("b", 50*ms) },
		"disk of p, disk of a, disk of b": func(m *model) { m.setDisk("p a b", 50*ms) },
		"disk of a, disk of p":            func(m *model) { m.setDisk("p", 50*ms); m.setDisk("a", 200*ms) },
	} {
		t.Run(expected, func(t *testing.T) {
			m := newModel()
			m.cluster.HasWitnessContact = false
			inject(m)
			m.runFor(3 * time.Second)
			var outliers []string
			for _, slow := range m.selector.FindBottleneck(m.now).ListMembers() {
				if slow.IsOutlier() {
					outliers = append(outliers, fmt.Sprintf("%s of %s", slow.Resource, slow.Name))
				}
			}
			require.Equal(t, "outliers", strings.Join(outliers, ", "), expected)
			if found := m.selector.FindBottleneck(m.now.Add(time.Minute)); found != nil {
				t.Errorf("an idle log has the bottleneck %+v", found)
			}
		})
	}
}

// A winner is proposed only once it has stored the primary's ledger, and the loser may be on time meanwhile.
func TestResultOfATrialLastsUntilTheWinnerCanBeProposed(t *testing.T) {
	m := newModel()
	m.isCommitDelayed = true
	m.freeze("a", 30*ms)
	m.runFor(100 * ms)
	require.Equal(t, "selections of the winner", len(m.reasons) >= 70, true)
	m.runFor(maxStall)
	m.reasons = nil
	m.runFor(time.Second)
	require.Equal(t, "selections after the result has expired", len(m.reasons), 0)
}
