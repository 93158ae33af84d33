package witness

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func (c *cluster) listTerms() map[ids.LogID]ids.Term {
	terms := map[ids.LogID]ids.Term{}
	for id, log := range c.getLeaderState().Logs {
		terms[id] = log.Configuration.Term
	}
	return terms
}

// listLogsLedBy omits ids.DefaultLog.
func (c *cluster) listLogsLedBy(name string) (logs []ids.LogID) {
	for _, id := range c.getLeaderState().listLogsOf(name)[1:] {
		if getPrimaryMember(c.getLeaderState().findConfiguration(id)).Name == name {
			logs = append(logs, id)
		}
	}
	return logs
}

// requireFailover waits until exactly the logs in expected have left their terms in before, and returns how long that took.
func (c *cluster) requireFailover(before map[ids.LogID]ids.Term, expected []ids.LogID, timeout time.Duration) time.Duration {
	c.t.Helper()
	remaining := expected
	elapsed := c.waitUntil("the logs have new terms", timeout, func() bool {
		for len(remaining) > 0 && c.getLeaderState().findConfiguration(remaining[0]).Term > before[remaining[0]] {
			remaining = remaining[1:]
		}
		return len(remaining) == 0
	})
	c.runFor(3 * time.Second)
	changedCount := 0
	for id, term := range c.listTerms() {
		if term != before[id] {
			changedCount++
		}
	}
	require.Equal(c.t, "the count of logs with new terms", changedCount, len(expected))
	return elapsed
}

func TestAllLogsOfAKilledHostFailOverInAFewEntries(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 600)
	terms, led, index := c.listTerms(), c.listLogsLedBy("main-2"), c.getLeaderState().index
	c.killHost("main-2")
	c.requireFailover(terms, led, 150*time.Millisecond)
	c.waitUntilLogsAreHealthy(time.Second)
	if entryCount := c.getLeaderState().index - index; entryCount > 30 {
		t.Errorf("%d appointments and the swaps of 600 logs took %d entries", len(led), entryCount)
	}
}

func TestChangesOfTheNodesDelayNoMassFailover(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 30)
	terms, led := c.listTerms(), c.listLogsLedBy("main-2")
	doneCount := 0
	var submitChange func()
	submitChange = func() {
		change := topology.Change{Kind: topology.KindSetMember, Name: "west-1", Key: "sync_eligible", Value: fmt.Sprint(doneCount%2 == 1)}
		c.startRequest(c.findLeader(), Request{Change: change}, func(_ Result, err error) {
			require.NoError(t, err)
			if doneCount++; doneCount < 500 {
				c.schedule(0, submitChange)
			}
		})
	}
	submitChange()
	c.hosts["main-3"].frozen = true // A round takes successorTimeout to pass over this successor.
	c.killHost("main-2")
	c.waitUntil("the logs have new terms", 300*time.Millisecond, func() bool {
		return !slices.ContainsFunc(led, func(log ids.LogID) bool { return c.getLeaderState().findConfiguration(log).Term == terms[log] })
	})
	c.waitUntil("the changes are committed", 10*time.Second, func() bool { return doneCount == 500 })
}

func TestLogsOfAFrozenHostFailOverAfterTheTimeout(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 30)
	terms, led := c.listTerms(), c.listLogsLedBy("main-2")
	c.hosts["main-2"].frozen = true
	if elapsed := c.requireFailover(terms, led, topology.DefaultFailureTimeout+200*time.Millisecond); elapsed < topology.DefaultFailureTimeout {
		t.Errorf("the logs failed over after %v", elapsed)
	}
}

func TestMinorityOfWitnessesFailsOverNoLog(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 30)
	terms := c.listTerms()
	c.blockLinks([]string{c.findLeader()}, []string{"main-2"})
	c.runFor(2 * topology.DefaultFailureTimeout)
	c.requireFailover(terms, nil, 0)
	led := c.listLogsLedBy("main-2")
	require.Equal(t, "the count of lasting rounds", len(c.hosts[c.findLeader()].core.listRounds(led[0])), 0)
	c.killHost("main-2")
	c.requireFailover(terms, led, 150*time.Millisecond)
}

func TestPauseCoversEveryLog(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 6)
	terms, led := c.listTerms(), c.listLogsLedBy("main-2")
	c.requireDone(Request{Change: topology.Change{Kind: topology.KindPauseFailover, Until: c.now.Add(time.Hour)}})
	c.killHost("main-2")
	c.requireFailover(terms, nil, 0)
	require.Equal(t, "the command", c.hosts[c.findLeader()].core.GetLogStatus(led[0]).Command, commandResumeFailover)
	c.requireDone(Request{Change: topology.Change{Kind: topology.KindPauseFailover}})
	c.requireFailover(terms, led, 200*time.Millisecond)
}

func TestUnfitPrimaryIsReplacedAlone(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		unfitCount int
		makeUnfit  func(*topology.Report)
	}{
		"unhealthy": {1, func(report *topology.Report) { report.Healthy = false }},
		"reopened":  {1, func(report *topology.Report) { report.Process.Incarnation++ }},
		"stopped":   {1, func(report *topology.Report) { *report = topology.Report{Epoch: report.Epoch} }},
		"overflow":  {wire.MaxUnfitLogs + 20, func(report *topology.Report) { report.Healthy = false }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, _ := newClusterWithCreatedLogs(t, 3*test.unfitCount+15)
			terms, unfit := c.listTerms(), c.listLogsLedBy("main-2")[:test.unfitCount]
			for _, log := range unfit {
				test.makeUnfit(&c.hosts["main-2"].node.replicas[log].report)
			}
			c.requireFailover(terms, unfit, 300*time.Millisecond)
		})
	}
}

func TestPrimaryThatHasRecoveredIsReachableAgain(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 3)
	c.requireDone(Request{Change: topology.Change{Kind: topology.KindPauseFailover, Until: c.now.Add(time.Hour)}})
	log := c.listLogsLedBy("main-2")[0]
	for _, expected := range []string{ReasonUnhealthy, ""} {
		c.hosts["main-2"].node.replicas[log].report.Healthy = expected == ""
		c.runFor(4 * TickInterval)
		require.Equal(t, "the verdict", c.hosts["w3"].core.GetLogStatus(log).PrimaryUnreachable, expected)
	}
}

// The silence of a host before a term began says nothing about that term.
func TestNewTermGetsItsOwnTimeout(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 12)
	led := c.listLogsLedBy("main-3")
	c.blockLinks([]string{"w3"}, []string{"main-3"})
	c.runFor(topology.DefaultFailureTimeout + time.Second)
	c.killHost("main-2")
	c.runFor(time.Second)
	core, verdicts := c.hosts["w3"].core, map[bool]int{}
	for _, log := range c.listLogsLedBy("main-3") {
		verdicts[core.getUnreachableReason(log) != ""]++
	}
	if verdicts[true] != len(led) || verdicts[false] == 0 {
		t.Errorf("w3 votes against %d logs and for %d, expected against only the %d with earlier terms", verdicts[true], verdicts[false], len(led))
	}
}

func TestVotesAndRoundsEndWithTheClusterEpoch(t *testing.T) {
	t.Parallel()
	c, logs := newClusterWithCreatedLogs(t, 1)
	leader, voter := c.hosts[c.findLeader()], c.hosts["w3"]
	var active *round
	c.checkWitness(leader, leader.core.runEvent(c.now, func() { active = leader.core.renewRound(logs[0], nil) }))
	decidedOn := leader.core.getBasis()
	c.requireDone(Request{Change: topology.Change{Kind: topology.KindRevoke, Revocation: topology.Revocation{Serial: "1"}}})
	require.Equal(t, "whether the round is current", leader.core.isRoundCurrent(active), false)

	voteCount := 0
	voter.core.options.Send = func(_ wire.Endpoint, control *wire.Control) {
		voteCount += strings.Count(string(control.Witness), "vote_reply")
	}
	for expected, clusterEpoch := range []ids.ClusterEpoch{active.clusterEpoch, voter.core.getCluster().ClusterEpoch} {
		request := &voteRequest{Nonce: active.nonce, ClusterEpoch: clusterEpoch, Logs: []requestedVote{{Log: logs[0], Epoch: active.epoch}}}
		c.deliverControl(leader, voter, encodeJSON(wire.Control{Witness: encodeJSON(message{VoteRequest: request})}))
		require.Equal(t, "the count of votes", voteCount, expected)
	}

	index, change := leader.core.replica.index, leader.core.replica.newProposal(logs[0])
	c.checkWitness(leader, leader.core.runEvent(c.now, func() { leader.core.queueChanges([]topology.Change{change}, &decidedOn) }))
	c.runFor(100 * time.Millisecond)
	require.Equal(t, "the count of entries for a change from the earlier epoch", leader.core.replica.index-index, 0)
}

func TestEveryLogRecoversFromAPowerCut(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, maxRounds+100)
	for _, name := range c.names {
		c.killHost(name)
	}
	for _, name := range c.names {
		c.startHost(name)
	}
	t.Log(c.waitUntilLogsAreHealthy(5 * time.Second))
}

func TestBlockedLogsDelayNoOtherFailover(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	var requests []Request
	for index := range maxRounds + 2 {
		request := newCreation("log-" + strings.ToLower(string(ids.NewBootID())))
		request.Change.Settings = []topology.Setting{{Key: "sync_standbys", Value: "1"}}
		request.Change.Placement = topology.Placement{HomeSite: "east", Replicas: map[string]int{"east": 1, "west": 1}}
		if index == 0 {
			request.Change.Placement = topology.Placement{Replicas: map[string]int{"main": 3}}
		}
		requests = append(requests, request)
	}
	log := c.submitRequests("w1", requests...)[0].Result.Current
	c.waitUntilLogsAreHealthy(5 * time.Second)
	c.killHost("east-1")
	c.killHost("west-1")
	c.runFor(roundLifetime + time.Second)
	terms := c.listTerms()
	c.killHost(getPrimaryMember(&log.Configuration).Name)
	c.requireFailover(terms, []ids.LogID{log.Log}, 150*time.Millisecond)
}

func TestRepetitionsOfRoundsAreBoundedAndTakeTurns(t *testing.T) {
	t.Parallel()
	c, logs := newClusterWithCreatedLogs(t, 7*maxRepeatedRounds)
	for _, name := range []string{"main-1", "main-2", "main-3"} {
		c.killHost(name)
	}
	c.runFor(roundLifetime / 4)
	leader, repeated := c.hosts[c.findLeader()].core, map[ids.LogID]bool{}
	send := leader.options.Send
	var probeCount int
	leader.options.Send = func(to wire.Endpoint, control *wire.Control) {
		if send(to, control); control.Probe != nil && to.Name == "main-1" {
			for _, log := range control.Probe.Logs {
				if log != ids.DefaultLog {
					repeated[log], probeCount = true, probeCount+1
				}
			}
		}
	}
	const tickCount = 20
	c.runFor(tickCount * TickInterval)
	if probeCount > tickCount*maxRepeatedRounds || len(repeated) != len(logs) {
		t.Errorf("%d probes of %d logs, expected at most %d of %d", probeCount, len(repeated), tickCount*maxRepeatedRounds, len(logs))
	}
}

func TestOverridesAppointAPrimaryForOneLog(t *testing.T) {
	t.Parallel()
	for kind, command := range map[topology.Kind]string{topology.KindTrustDisks: commandTrustDisks, topology.KindAllowDataLoss: commandAllowDataLoss} {
		c, logs := newClusterWithCreatedLogs(t, 2)
		terms := c.listTerms()
		for _, name := range []string{"main-1", "main-2", "main-3"} {
			c.killHost(name)
		}
		if kind == topology.KindTrustDisks {
			c.startHost("main-1")
		}
		c.requireFailover(terms, nil, 0)
		require.Equal(t, "the command", c.hosts[c.findLeader()].core.GetLogStatus(logs[0]).Command, command)
		result := c.requireDone(Request{LogName: "log-0", Change: topology.Change{Kind: kind}})
		require.Equal(t, "the appointee", result.Evidence.Appointee, getPrimaryMember(&result.Current.Configuration).Name)
		c.requireFailover(terms, logs[:1], time.Second)
	}
}

func TestSavedOffsetsOfAllLogsShareEntries(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 3*wire.MaxSavedOffsets+30)
	for _, offset := range []ids.Offset{10, 20} {
		s := c.getLeaderState()
		index, led := s.index, c.listLogsLedBy("main-2")
		for _, log := range led {
			c.hosts["main-2"].node.savedOffsets.Set(log, s.findConfiguration(log).Term, ids.Point{Offset: offset, Position: 7 * ids.Position(offset)})
		}
		c.runFor(2 * savedOffsetInterval)
		for _, log := range led {
			require.Equal(t, "the recorded offset", s.Logs[log].RecordedSaved, offset)
			require.Equal(t, "the recorded position", s.Logs[log].RecordedPosition, 7*ids.Position(offset))
		}
		if entryCount := s.index - index; entryCount > 2 {
			t.Errorf("the offsets of %d logs took %d entries", len(led), entryCount)
		}
	}
}

func TestIdleTrafficDoesNotGrowWithTheLogs(t *testing.T) {
	t.Parallel()
	measureBytes := func(logCount int) int {
		c, _ := newClusterWithCreatedLogs(t, logCount)
		c.runFor(time.Second)
		c.messageBytes = 0
		c.runFor(5 * time.Second)
		return c.messageBytes
	}
	if fewBytes, manyBytes := measureBytes(6), measureBytes(600); manyBytes > fewBytes+fewBytes/50 {
		t.Errorf("an idle cluster sends %d bytes with 6 logs, and %d with 600", fewBytes, manyBytes)
	}
}
