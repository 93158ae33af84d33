package witness

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

func newPolicyRequest(value int) Request {
	return Request{Change: topology.Change{Kind: topology.KindSetPolicy, Key: "max_hold_bytes", Value: strconv.Itoa(value) + "B"}}
}

func (c *cluster) commitChanges(count int) {
	c.t.Helper()
	for range count {
		_, err := c.submitRequest(c.findLeader(), newPolicyRequest(int(c.newest.Epoch)))
		require.NoError(c.t, err)
	}
}

// countDiskCalls counts a witness's calls from now on.
func countDiskCalls(witness *host) map[vfs.Operation]int {
	counts := map[vfs.Operation]int{}
	witness.disk.SetFault(func(operation vfs.Operation, _ string) error {
		counts[operation]++
		return nil
	})
	return counts
}

func TestOnlyThePrimaryMayPropose(t *testing.T) {
	cases := map[string]func(*wire.Peer, *topology.Change){
		"valid":                  func(*wire.Peer, *topology.Change) {},
		"another certificate":    func(from *wire.Peer, _ *topology.Change) { from.Name = "main-2" },
		"a witness certificate":  func(from *wire.Peer, _ *topology.Change) { from.IsWitness = true },
		"another boot ID":        func(_ *wire.Peer, change *topology.Change) { change.Proposer.Boot = "other" },
		"no epoch":               func(_ *wire.Peer, change *topology.Change) { change.IfEpoch = 0 },
		"an old epoch":           func(_ *wire.Peer, change *topology.Change) { change.IfEpoch-- },
		"an operator's own kind": func(_ *wire.Peer, change *topology.Change) { change.Kind = topology.KindRemoveStandby },
	}
	for name, modify := range cases {
		t.Run(name, func(t *testing.T) {
			c := newHealthyCluster(t, 1)
			before := c.newest
			from := wire.Peer{Endpoint: c.hosts["main-1"].Endpoint, Certificate: "serial"}
			change := topology.Change{Kind: topology.KindDropHold, Name: "west-1", IfEpoch: before.Epoch, Proposer: before.Primary(), Actor: "forged"}
			modify(&from, &change)
			follower := c.hosts["w5"]
			c.checkWitness(follower, follower.core.Step(c.now, from, &wire.Control{Propose: []topology.Change{change}}))
			c.runFor(time.Second)
			if isCommitted := c.newest != before; isCommitted != (name == "valid") {
				t.Fatalf("committed = %v", isCommitted)
			}
			history := follower.core.GetHistory()
			if last := history[len(history)-1].Change; name == "valid" && (last.Actor != "main-1" || last.Certificate != "serial") {
				t.Errorf("the history names actor %q and certificate %q", last.Actor, last.Certificate)
			}
		})
	}
}

func TestNodeCannotSendWitnessMessages(t *testing.T) {
	c := newHealthyCluster(t, 1)
	before, leader := c.newest, c.hosts[c.findLeader()]
	forward := message{Forward: []topology.Change{{Kind: topology.KindRemoveStandby, Name: "west-1", IfEpoch: before.Epoch}}}
	for _, isWitness := range []bool{false, true} {
		c.checkWitness(leader, leader.core.Step(c.now, wire.Peer{Endpoint: c.hosts["w5"].Endpoint, IsWitness: isWitness}, &wire.Control{Witness: encodeJSON(forward)}))
		c.runFor(time.Second)
		if isCommitted := c.newest != before; isCommitted != isWitness {
			t.Errorf("with IsWitness = %v, committed = %v", isWitness, isCommitted)
		}
	}
}

func TestDiskIsWrittenOnlyWhileTheSavedOffsetMoves(t *testing.T) {
	c := newHealthyCluster(t, 1)
	counts := countDiskCalls(c.hosts["w3"])
	if c.runFor(10 * time.Second); len(counts) != 0 {
		t.Fatalf("an idle witness made the disk calls %v", counts)
	}
	epoch := c.newest.Epoch
	for offset := range ids.Offset(100) {
		c.hosts["main-1"].node.setLog(c.newest.Term, offset+1, offset+1)
		c.runFor(100 * time.Millisecond)
	}
	c.runFor(2 * time.Second)
	recorded := c.hosts["w3"].core.GetStatus().RecordedSavedOffset
	if flushCount := counts[vfs.OperationSync]; recorded != 100 || flushCount > 11 || c.newest.Epoch != epoch {
		t.Errorf("10 s of writes recorded offset %d with %d flushes, and moved epoch %d to %d", recorded, flushCount, epoch, c.newest.Epoch)
	}
}

func TestCommitCostsOneFlush(t *testing.T) {
	t.Parallel()
	const changeCount = 1200
	c := newCluster(t, 1, "main", "main", "main")
	c.waitUntil("the cluster is healthy", 5*time.Second, c.isHealthy)
	c.waitUntil("the survey has ended", time.Second, func() bool { return c.hosts["w2"].core.replica.Recovery.SettledIndex > 0 })
	counts := countDiskCalls(c.hosts["w2"])
	for range changeCount / 100 {
		c.commitChanges(100)
		c.runFor(TickInterval)
	}
	snapshotCount := counts[vfs.OperationRename]
	if flushCount := counts[vfs.OperationSync]; snapshotCount != 2 || flushCount != changeCount+snapshotCount {
		t.Errorf("%d changes took %d flushes and %d snapshots", changeCount, flushCount, snapshotCount)
	}
}

func TestLaggingWitnessInstallsSnapshot(t *testing.T) {
	t.Parallel()
	c := newHealthyCluster(t, 1)
	c.blockLinks([]string{"w5"}, c.witnesses)
	c.commitChanges(minSnapshotEntries + 10)
	counts := countDiskCalls(c.hosts["w5"])
	clear(c.blocked)
	c.waitUntil("w5 has caught up", 2*time.Second, c.isHealthy)
	if counts[vfs.OperationRename] != 1 {
		t.Errorf("w5 replaced its file %d times, expected once", counts[vfs.OperationRename])
	}
	c.commitChanges(2)
	c.runFor(time.Second)
	c.killHost("w5")
	c.startHost("w5")
	// The commit index of the last entry is not flushed.
	if history := c.hosts["w5"].core.GetHistory(); len(history) < int(c.newest.Epoch)-1 {
		t.Errorf("w5 restarted with %d of %d epochs", len(history), c.newest.Epoch)
	}
}

func TestLeadershipMovesToThePrimary(t *testing.T) {
	for expectedSite, sites := range map[string][]string{"main": {"west", "east", "main"}, "east": {"west", "west", "east"}} {
		c := newCluster(t, 1, sites...)
		c.waitUntil("the cluster is healthy", 5*time.Second, c.isHealthy)
		c.hosts[c.findLeader()].core.group.node.TransferLeader(uint64(c.genesis.Witnesses[0].ID))
		c.waitUntil("w1 leads", time.Second, func() bool { return c.findLeader() == "w1" })
		c.waitUntil("the leader is in "+expectedSite, 15*time.Second, func() bool { return c.findLeader() == "w3" })
		term := c.hosts["w3"].core.group.term
		if c.runFor(30 * time.Second); c.hosts["w3"].core.group.term != term {
			t.Errorf("leadership left site %s again", expectedSite)
		}
	}
}

func TestRestartedFollowerCausesNoElection(t *testing.T) {
	c := newHealthyCluster(t, 1)
	leader := c.hosts[c.findLeader()].core
	term := leader.group.term
	for _, name := range []string{"w3", "w4", "w5"} {
		c.killHost(name)
		c.startHost(name)
		c.waitUntil(name+" is admitted", time.Second, c.isHealthy)
	}
	if leader.group.term != term {
		t.Errorf("the Raft term went from %d to %d", term, leader.group.term)
	}
}

func TestConcurrentRequestsAllCommit(t *testing.T) {
	const requestCount = 50
	c := newHealthyCluster(t, 1)
	var epochs []ids.Epoch
	for index := range requestCount {
		c.startRequest(c.witnesses[index%5], newPolicyRequest(index+1), func(result Result, err error) {
			require.NoError(t, err)
			if result.Current.Policy.MaxHoldBytes != int64(index+1) || result.Current.Epoch != result.Previous.Epoch+1 {
				t.Errorf("request %d received the result of another change: %+v", index, result)
			}
			epochs = append(epochs, result.Current.Epoch)
		})
	}
	c.waitUntil("every request finishes", 5*time.Second, func() bool { return len(epochs) == requestCount })
	if slices.Sort(epochs); len(slices.Compact(epochs)) != requestCount {
		t.Errorf("requests share epochs: %v", epochs)
	}
}

func TestUnconfirmedProposalHasUnknownOutcome(t *testing.T) {
	c := newHealthyCluster(t, 1)
	leader := c.hosts[c.findLeader()]
	var outcome error
	c.startRequest(leader.Name, newPolicyRequest(1), func(_ Result, err error) { outcome = err })
	c.waitUntil("the change is proposed", time.Second, func() bool { return leader.core.isInFlight(ids.DefaultLog) })
	c.blockLinks([]string{leader.Name}, c.witnesses)
	c.waitUntil("the request finishes", submitTimeout+time.Second, func() bool { return outcome != nil })
	if !errors.Is(outcome, ErrOutcomeUnknown) || c.newest.Policy.MaxHoldBytes != 1 {
		t.Errorf("the outcome is %q, and max_hold_bytes is %d", outcome, c.newest.Policy.MaxHoldBytes)
	}
}

func TestChangesDoNotDelayFailover(t *testing.T) {
	t.Parallel()
	c := newHealthyCluster(t, 1)
	term, requestCount := c.newest.Term, 0
	var submitNext func()
	submitNext = func() {
		requestCount++
		c.startRequest("w1", newPolicyRequest(requestCount), func(Result, error) { c.schedule(0, submitNext) })
	}
	for range 3 {
		submitNext()
	}
	c.hosts["main-1"].frozen = true
	c.waitUntil("a new term starts", c.newest.FailureTimeout+200*time.Millisecond, func() bool { return c.newest.Term > term })
	if requestCount < 100 {
		t.Errorf("only %d changes ran meanwhile", requestCount)
	}
}

func TestDelayedReplyOfAnEarlierProcessIsIgnored(t *testing.T) {
	c := newHealthyCluster(t, 1)
	witness, successor := c.hosts["w3"], c.hosts["main-2"]
	earlier := wire.LogReport{Report: topology.Report{Process: topology.Process{Boot: "earlier"}}}
	delayed := &wire.ProbeReply{Nonce: witness.core.newNonce(), Reports: []wire.LogReport{earlier}}
	c.killHost("main-1")
	c.runFor(time.Second)
	c.checkWitness(witness, witness.core.Step(c.now, wire.Peer{Endpoint: successor.Endpoint}, &wire.Control{ProbeReply: delayed}))
	if verdict := witness.core.GetStatus().PrimaryUnreachable; verdict != "" || c.newest.Primary() != successor.node.report.Process {
		t.Errorf("the verdict on primary %v is %q", c.newest.Primary(), verdict)
	}
}

func TestFailedFlushIsPermanent(t *testing.T) {
	c := newCluster(t, 1, "main")
	c.waitUntil("the cluster is healthy", 5*time.Second, c.isHealthy)
	only, injected := c.hosts["w1"], errors.New("injected")
	only.disk.SetFault(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync {
			return injected
		}
		return nil
	})
	var outcome error
	cancel, err := only.core.Submit(c.now, newPolicyRequest(1), func(_ Result, err error) { outcome = err })
	only.disk.SetFault(nil)
	cancel()
	if !errors.Is(err, injected) || !errors.Is(only.core.Tick(c.now), injected) || !errors.Is(outcome, ErrOutcomeUnknown) {
		t.Errorf("Submit returned %v, and the outcome is %v", err, outcome)
	}
	if only.core.GetConfiguration() != c.newest {
		t.Error("the witness applied a change that it could not flush")
	}
}

func TestOversizedRequestIsRefused(t *testing.T) {
	c := newHealthyCluster(t, 1)
	request := newPolicyRequest(1)
	request.Change.Member.Name = strings.Repeat("x", maxChangeBytes)
	_, err := c.submitRequest("w1", request)
	if _, isRefusal := errors.AsType[*topology.RefusalError](err); !isRefusal {
		t.Errorf("expected a refusal, actual %v", err)
	}
}

func FuzzWitnessMessage(f *testing.F) {
	for _, seed := range []string{
		`{"raft":{"message":"CAgQBhgHIGNA/wE="}}`, `{"restart_query":{"empty":true,"include_image":true}}`,
		`{"disk_report":{"nonce":{"boot":"boot-9","count":1},"last_term":99,"image":"AA==","witnesses":[{"name":"w3","address":"w3:7400"}]}}`,
		`{"admission":{"nonce":{"boot":"boot-9","count":1},"image":""}}`, `{"suspicion":2}`, `{"vote_request":{"epoch":3}}`,
		`{"vote_reply":{"vote":{"witness":7,"epoch":3,"reason":"x"}}}`, `{"halt":{"epoch":9}}`,
		`{"forward":{"kind":"failover","if_epoch":3,"evidence":{"reports":[{}]}}}`, `{"forward":{"kind":"set_commit_set","if_epoch":3}}`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		c := newCluster(t, 1, "main", "main", "main")
		c.waitUntil("the cluster is healthy", 5*time.Second, c.isHealthy)
		c.killHost("w3")
		c.startHost("w3")
		for _, name := range c.witnesses {
			from := wire.Peer{Endpoint: c.hosts["w2"].Endpoint, IsWitness: true}
			c.checkWitness(c.hosts[name], c.hosts[name].core.Step(c.now, from, &wire.Control{Witness: data}))
		}
	})
}
