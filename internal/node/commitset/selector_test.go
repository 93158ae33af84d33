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
	*Member
	name                      string
	frozenUntil, progressedAt time.Time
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
	configuration := &topology.Configuration{Policy: topology.Policy{SyncStandbys: 2, SyncTimeout: 500 * ms}, Members: make([]topology.Member, 5)}
	m := &model{now: time.Unix(1e9, 0), cluster: Cluster{Configuration: configuration, IsWritable: true, HasWitnessContact: true, TermAge: time.Hour}}
	var processes []topology.Process
	for index, name := range []string{"p", "a", "b", "c", "r"} {
		member := &configuration.Members[index]
		*member = topology.Member{ID: ids.MemberID(index + 1), Name: name, Site: "main", SyncEligible: true, State: topology.StateActive}
		processes = append(processes, topology.Process{Member: member.ID, Boot: "first"})
		status := Status{Member: member, Process: processes[index], IsConnected: true, IsServing: true, FlushTime: ms}
		m.nodes = append(m.nodes, &node{Member: &Member{Status: status}, name: name, progressedAt: m.now})
		m.cluster.Standbys = append(m.cluster.Standbys, m.nodes[index].Member)
	}
	m.cluster.Standbys, configuration.CommitSet, configuration.Members[4].Site = m.cluster.Standbys[1:], processes[:1], "east"
	m.setLink("r", 10*ms)
	m.commit(processes[1:3])
	m.runFor(3 * time.Second)
	return m
}

func (m *model) findNode(name string) *node {
	return m.nodes[slices.IndexFunc(m.nodes, func(n *node) bool { return n.name == name })]
}

func (m *model) update(names string, change func(*Status)) {
	for name := range strings.FieldsSeq(names) {
		change(&m.findNode(name).Status)
	}
}

func (m *model) disconnect(names string) {
	m.update(names, func(s *Status) { s.IsConnected, s.IsServing = false, false })
}

func (m *model) setLink(names string, delay time.Duration) {
	m.update(names, func(s *Status) { s.LinkDelay, s.RoundTrip = delay, delay })
}

func (m *model) setDisk(names string, delay time.Duration) {
	m.update(names, func(s *Status) { s.FlushTime = delay })
}

func (m *model) setBacklog(names string, byteCount int64) {
	m.update(names, func(s *Status) { s.BacklogBytes = byteCount })
}

func (m *model) freeze(names string, duration time.Duration) {
	for name := range strings.FieldsSeq(names) {
		m.findNode(name).frozenUntil = m.now.Add(duration)
	}
}

func (m *model) commit(standbys []topology.Process) {
	configuration := m.cluster.Configuration
	configuration.CommitSet = slices.Concat(configuration.CommitSet[:1], standbys)
	for _, n := range m.nodes {
		n.IsAwaited = slices.Contains(standbys, n.Process)
	}
}

// formatCommitSet lists the standbys in the order of succession.
func (m *model) formatCommitSet() string {
	return strings.Join(m.cluster.Configuration.ListCommitSetNames()[1:], " ")
}

func (m *model) runFor(duration time.Duration) {
	for end := m.now.Add(duration); m.now.Before(end); m.now = m.now.Add(ms) {
		for _, n := range m.nodes {
			for int(n.Durable) < len(m.sealTimes) && !m.now.Before(n.frozenUntil) && m.now.Sub(m.sealTimes[n.Durable]) >= n.LinkDelay+n.FlushTime {
				n.Durable, n.progressedAt = n.Durable+1, m.now
			}
			n.Stall = m.now.Sub(n.progressedAt)
		}
		m.selector.RecordOwnFlush(m.now, m.nodes[0].Durable)
		m.cluster.FlushTime = m.nodes[0].FlushTime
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

// skipTime leaves the log idle for duration.
func (m *model) skipTime(duration time.Duration) {
	for _, n := range m.nodes {
		n.Durable = ids.Position(len(m.sealTimes))
		m.selector.RecordFlush(m.now, n.Member, n.Durable)
	}
	m.selector.RecordOwnFlush(m.now, m.nodes[0].Durable)
	m.now = m.now.Add(duration)
	for _, n := range m.nodes {
		n.progressedAt = m.now
	}
}

func TestSelect(t *testing.T) {
	for _, test := range []struct {
		name     string
		inject   func(*model)
		duration time.Duration
		// expected is the commit set, and reason the start of that of the last swap.
		expected, reason string
	}{
		{"healthy", func(*model) {}, time.Second, "a b", ""},
		{"disconnected", func(m *model) { m.disconnect("a") }, ms, "b c", "a is not connected; c enters"},
		{"too few are fit", func(m *model) { m.disconnect("a c r") }, time.Second, "a b", ""},
		{"beyond sync_timeout", func(m *model) { m.findNode("a").IsServing = false }, ms, "b c", "a has stalled; c enters"},
		{"beyond sync_timeout, but all are as slow", func(m *model) {
			m.setDisk("a b c r", 600*ms)
			m.update("a b", func(s *Status) { s.IsServing, s.IsResponsive = false, true })
		}, 5 * time.Second, "a b", ""},
		{"restarted", func(m *model) { m.findNode("a").Process.Boot = "second" }, ms, "a b", "a has a new process"},
		{"full", func(m *model) { m.findNode("a").IsFull = true }, ms, "b c", "a has a full disk; c enters"},
		{"full, and so are the spares", func(m *model) { m.update("a c r", func(s *Status) { s.IsFull = true }) }, time.Second, "a b", ""},
		{"retiring", func(m *model) { m.findNode("a").Status.Member.Retiring = true }, ms, "b c", "a is retiring"},
		{"retiring, with log that others need", func(m *model) {
			m.update("a", func(s *Status) { s.Member.Retiring, s.HasUniqueLog = true, true })
		}, time.Second, "a b", ""},
		{"retiring, lagging spares", func(m *model) { m.findNode("a").Status.Member.Retiring = true; m.setBacklog("c r", 1<<30) }, time.Second, "a b", ""},
		{"retiring, full spares, writes are refused", func(m *model) {
			m.findNode("a").Status.Member.Retiring, m.cluster.IsWritable = true, false
			m.update("c r", func(s *Status) { s.IsFull = true })
		}, time.Second, "a b", ""},
		{"retiring, the spares lack space for the history", func(m *model) {
			m.findNode("a").Status.Member.Retiring = true
			m.update("c r", func(s *Status) { s.LacksHistorySpace = true })
		}, time.Second, "a b", ""},
		{"new term, full spares", func(m *model) {
			m.disconnect("a")
			m.update("c r", func(s *Status) { s.IsFull = true })
			m.cluster.TermAge, m.cluster.IsWritable = 500*ms, false
		}, ms, "a b", ""},
		{"disconnected, the spares lack space for the history", func(m *model) {
			m.disconnect("a")
			m.update("c r", func(s *Status) { s.LacksHistorySpace = true })
		}, ms, "b c", "a is not connected; c enters"},
		{"spare without a login", func(m *model) { m.disconnect("a"); m.findNode("c").LacksLogin = true }, ms, "b r", "a is not connected; r enters"},
		{"incomplete spare", func(m *model) { m.disconnect("a"); m.findNode("c").LacksHistory = true }, ms, "b r", "a is not connected; r enters"},
		{"impaired spare", func(m *model) { m.disconnect("a"); m.findNode("c").IsImpaired = true }, ms, "b r", "a is not connected; r enters"},
		{"ineligible spare", func(m *model) { m.disconnect("a"); m.findNode("c").Status.Member.SyncEligible = false }, ms, "b r", "a is not connected; r enters"},
		{"blocked, lagging spares", func(m *model) { m.disconnect("a"); m.setBacklog("c", 1<<30); m.setBacklog("r", 1<<25) }, ms, "b r", "a is not connected"},
		{"new term, local standbys are connecting", func(m *model) { m.disconnect("a c"); m.cluster.TermAge = ms }, ms, "a b", ""},
		{"new term, local standbys have failed", func(m *model) {
			m.disconnect("a c")
			m.update("a c", func(s *Status) { s.HasFailed = true })
			m.cluster.TermAge = ms
		}, ms, "b r", "a is not connected; r enters"},
		{"restart, a member is still starting", func(m *model) {
			m.disconnect("a")
			m.findNode("a").HasFailed, m.cluster.TermAge, m.cluster.IsRestart = true, 500*ms, true
		}, ms, "a b", ""},
		{"requested", func(m *model) { m.cluster.Configuration.SwitchoverTarget = m.findNode("r").Process.Member }, time.Second, "a r", "b is no longer needed; r enters"},
		{"short stall", func(m *model) { m.freeze("a", 20*ms) }, time.Second, "a b", ""},
		{"frozen", func(m *model) { m.freeze("a", time.Hour) }, 30 * ms, "b c", "a stalled for 2"},
		{"both frozen", func(m *model) { m.freeze("a b", time.Hour) }, 75 * ms, "c r", "b stalled for 7"},
		{"frozen in turn", func(m *model) { m.freeze("a", time.Hour); m.runFor(20 * ms); m.freeze("b", time.Hour) }, 75 * ms, "c r", "b stalled for 7"},
		{"all frozen", func(m *model) { m.freeze("p a b c r", 300*ms) }, time.Second, "a b", ""},
		{"frozen without witnesses", func(m *model) { m.freeze("a", time.Hour); m.cluster.HasWitnessContact = false }, 400 * ms, "a b", ""},
		{"slow link", func(m *model) { m.setLink("a", 20*ms) }, time.Second, "b c", "a has a slow link"},
		{"slow disk", func(m *model) { m.setDisk("a", 20*ms) }, time.Second, "b c", "a has a slow disk"},
		{"slightly slow", func(m *model) { m.setLink("a", 9*ms) }, 10 * time.Second, "a b", ""},
		{"slow alike", func(m *model) { m.setDisk("a b c r", 100*ms) }, 10 * time.Second, "a b", ""},
		{"slow primary too", func(m *model) { m.setDisk("p a", 100*ms) }, 10 * time.Second, "a b", ""},
		{"spares no faster", func(m *model) { m.setLink("a", 40*ms); m.setLink("c r", 30*ms) }, 10 * time.Second, "a b", ""},
		{"long sync_timeout", func(m *model) { m.setLink("a", 100*ms); m.cluster.Configuration.Policy.SyncTimeout = 10 * time.Second }, 10 * time.Second, "a b", ""},
		{"stall after a needless swap", func(m *model) {
			m.freeze("a", 40*ms)
			m.runFor(10 * time.Second)
			m.freeze("b", 150*ms)
		}, time.Second, "b c", "a stalled"},
		{"stall after a needless swap whose loser paused again", func(m *model) {
			for range 4 {
				m.freeze("a", 80*ms)
				m.runFor(400 * ms)
			}
			m.runFor(10 * time.Second)
			m.freeze("b", 150*ms)
		}, time.Second, "b c", "a stalled"},
		{"stall at the end of the cooldown", func(m *model) {
			m.freeze("a", 40*ms)
			m.runFor(10 * time.Second)
			m.skipTime(swapCooldown - time.Minute)
			m.freeze("b", 150*ms)
		}, time.Second, "b c", "a stalled"},
		{"stall after the cooldown", func(m *model) {
			m.freeze("a", 40*ms)
			m.runFor(10 * time.Second)
			m.skipTime(swapCooldown)
			m.freeze("b", time.Hour)
		}, 30 * ms, "c a", "b stalled"},
		{"stall after a justified swap", func(m *model) {
			m.freeze("a", time.Second)
			m.runFor(10 * time.Second)
			m.freeze("b", time.Hour)
		}, 30 * ms, "c a", "b stalled"},
		{"repeated stalls after a needless swap", func(m *model) {
			m.freeze("a", 40*ms)
			for range 8 {
				m.runFor(time.Second)
				m.freeze("b", 100*ms)
			}
		}, time.Second, "c a", "b is slow"},
		{"return to the site", func(m *model) { m.freeze("a b", 500*ms) }, 3 * time.Second, "c a", "r is in another site than the primary; a enters"},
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
	spare := m.findNode("c")
	require.Equal(t, "warm while healthy", spare.IsWarm(m.now), false)
	m.freeze("a", 20*ms)
	m.runFor(20 * ms)
	require.Equal(t, "warm during a stall", spare.IsWarm(m.now), true)
	m.runFor(2 * candidateTimeout)
	require.Equal(t, "warm after it", spare.IsWarm(m.now), false)
}

func TestProbationGrowsWithEachFailure(t *testing.T) {
	m := newModel()
	flapping := m.findNode("a")
	m.disconnect("c")
	for _, expected := range []time.Duration{2 * time.Second, 8 * time.Second, 32 * time.Second, 64 * time.Second} {
		m.disconnect("a")
		m.runFor(10 * ms)
		flapping.IsConnected, flapping.IsServing = true, true
		probation := flapping.GetRemainingProbation(m.now)
		require.Equal(t, "probation", probation.Round(time.Second), expected)
		m.runFor(probation - 10*ms)
		require.Equal(t, "commit set during the probation", m.formatCommitSet(), "b r")
		m.runFor(20 * ms)
		require.Equal(t, "commit set after it", m.formatCommitSet(), "b a")
	}
	m.skipTime(swapCooldown)
	m.disconnect("a")
	m.runFor(10 * ms)
	require.Equal(t, "probation after a long time without a failure", flapping.GetRemainingProbation(m.now).Round(time.Second), 2*time.Second)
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
