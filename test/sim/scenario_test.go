package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
)

// maxPause is the longest wait that a change of asynchronous standbys may cause.
const maxPause = 200 * time.Millisecond

// scenario is a scripted run on the reference cluster, under load:
//
//	site0  n1 (primary), n2, n3 (synchronous)  w1, w2
//	site1  n4, n5                              w3, w4
//	site2  n6                                  w5
//
// Every check of a random run applies too, that of progress included. The seed
// varies only latencies and what a power cut loses.
type scenario struct {
	*logSimulation
	n1, n4, n5, n6 *host
	// sync1 and sync2 are n2 and n3, in their order of succession.
	sync1, sync2 *host
	witnesses    []*host
}

func newScenario(seed uint64) *scenario {
	return &scenario{logSimulation: newSimulation(seed, newFlagTracer()).defaultLog}
}

// getNode returns the running replica of the default log, or nil.
func (h *host) getNode() *nodeShell { return h.sim.defaultLog.getNode(h) }

func runScenario(t *testing.T, configure func(*parameters), script func(*scenario)) {
	t.Helper()
	runFilteredScenario(t, configure, script, func(failure *violation) *violation { return failure })
}

// runKnownBugScenario requires that each seed ends in a violation that matches pattern.
func runKnownBugScenario(t *testing.T, issue, pattern string, configure func(*parameters), script func(*scenario)) {
	t.Helper()
	runFilteredScenario(t, configure, script, func(failure *violation) *violation {
		var err error
		if failure != nil {
			err = failure
		}
		knownbug.ExpectFailure(t, issue, pattern, err)
		return nil
	})
}

// runFilteredScenario passes each seed's violation, or nil, to filter, and fails t if that returns one.
func runFilteredScenario(t *testing.T, configure func(*parameters), script func(*scenario), filter func(*violation) *violation) {
	t.Helper()
	if testing.Short() {
		t.Skip("short mode is for the race detector, and a scenario runs on one goroutine")
	}
	t.Parallel()
	runSeeds(t, func(seed uint64) *violation {
		c := newScenario(seed)
		return filter(c.catchViolation(func() {
			c.start(configure)
			script(c)
			c.healCluster()
			c.checkProgress()
		}))
	})
}

// runSeeds fails t for the first seed that ends in a failure.
func runSeeds(t *testing.T, run func(seed uint64) *violation) {
	t.Helper()
	forEachSeed(*firstSeedFlag, *scenarioSeedCountFlag, func(seed uint64) bool {
		if failure := run(seed); failure != nil {
			t.Errorf("seed %d: %v", seed, failure)
		}
		return !t.Failed()
	})
}

func (c *scenario) start(configure func(*parameters)) {
	chosen := newReferenceParameters()
	if configure != nil {
		configure(&chosen)
	}
	c.startCluster(chosen)
	nodes := c.listHosts(kindNode)
	c.n1, c.n4, c.n5, c.n6 = nodes[0], nodes[3], nodes[4], nodes[5]
	c.witnesses = c.listHosts(kindWitness)
	c.waitForWrites()
	c.runFor(2 * time.Second)
	commitSet := c.getNewest().CommitSet
	c.require(c.isCommitSetInMainSite(), "the first commit set is %v", commitSet)
	c.sync1, c.sync2 = c.getMemberHost(commitSet[1].Member), c.getMemberHost(commitSet[2].Member)
}

func (c *scenario) isCommitSetInMainSite() bool {
	commitSet := c.getNewest().CommitSet
	isRemote := func(process topology.Process) bool { return c.getMemberHost(process.Member).site != 0 }
	return c.getPrimaryHost() == c.n1 && len(commitSet) == 3 && !slices.ContainsFunc(commitSet, isRemote)
}

// keepHistory is a configure function under which no log is released.
func keepHistory(p *parameters) { p.policy.History = topology.HistoryWindow{UntilTrim: true} }

// forbidRemoteSync is a configure function under which n2 and n3 have no replacement.
func forbidRemoteSync(p *parameters) { p.ineligibleCount = 3 }

func (c *scenario) require(condition bool, format string, arguments ...any) {
	if !condition {
		c.fail(checkScenario, format, arguments...)
	}
}

// waitFor polls so often that the script goes on at almost the same moment.
func (c *scenario) waitFor(description string, condition func() bool) {
	c.waitUntil(checkScenario, 20*time.Second, 100*time.Microsecond, func() string {
		if condition() {
			return ""
		}
		return "it is still not true that " + description
	})
}

func (c *scenario) waitForWrites() {
	since := c.now
	c.waitFor("a new append is saved", func() bool { return c.lastSavedCall != nil && c.lastSavedCall.submittedAt >= since })
}

func (c *scenario) waitForNewTerm() {
	term := c.getNewest().Term
	c.waitFor("a new term has begun", func() bool { return c.getNewest().Term > term })
}

func (c *scenario) waitForCatchUp(h *host) {
	tip := c.getNewestTimeline().getTip()
	c.waitFor(h.label+" has caught up", func() bool {
		n := c.getNode(h)
		return n != nil && n.isReadable && n.durable.hasPrefix(tip)
	})
}

func (c *scenario) waitForWitnessLeader(candidates ...*host) (leader *host) {
	c.waitFor("the witnesses have a leader", func() bool {
		for _, leader = range candidates {
			if w := leader.getWitness(); w != nil && w.core.GetStatus().State == witness.StateLeader {
				return true
			}
		}
		return false
	})
	return leader
}

// commitChange returns at the moment when the change is committed.
func (c *scenario) commitChange(change topology.Change) {
	submitted := c.submitChange(c.waitForWitnessLeader(c.witnesses...), change)
	c.waitFor(fmt.Sprint(change.Kind, " is answered"), func() bool { return submitted.isCommitted || submitted.isAnswered })
	c.require(submitted.isCommitted, "%s is not committed: %v", change.Kind, submitted.err)
}

func (c *scenario) removeStandby(h *host) {
	c.commitChange(topology.Change{Kind: topology.KindRemoveStandby, Name: h.Name})
}

func (c *scenario) addStandby(h *host) {
	c.commitChange(topology.Change{Kind: topology.KindAddStandby, Member: h.describeMember(true)})
}

// delayProposals holds back the primary's proposals of one kind until a time.
func (c *scenario) delayProposals(kind topology.Kind, until time.Duration) {
	c.delayControl = func(_ route, message *wire.Control) time.Duration {
		if slices.ContainsFunc(message.Propose, func(change topology.Change) bool { return change.Kind == kind }) {
			return max(0, until-c.now)
		}
		return 0
	}
}

// waitForCandidate returns the first standby outside the commit set that the
// primary, n1, makes writes wait for.
func (c *scenario) waitForCandidate() (candidate *host) {
	c.waitFor("the primary has a candidate", func() bool {
		for _, standby := range c.n1.getNode().getStatus().Primary.Standbys {
			if standby.InWaitSet && !c.getNewest().IsInCommitSet(standby.Member) {
				candidate = c.findHost(standby.Name)
			}
		}
		return candidate != nil
	})
	return candidate
}

// findStandbyStatus returns the current primary's view of a standby, or nil.
func (c *scenario) findStandbyStatus(h *host) *wire.StandbyStatus {
	standbys := c.getNode(c.getPrimaryHost()).getStatus().Primary.Standbys
	for index := range standbys {
		if standbys[index].Name == h.Name {
			return &standbys[index]
		}
	}
	return nil
}

// measureWorstPause returns the longest wait of the calls made since a time.
func (c *scenario) measureWorstPause(since time.Duration) (worst time.Duration) {
	for _, made := range c.calls {
		if made.submittedAt < since || made.log != c.logSimulation {
			continue
		}
		c.require(made.err == nil, "call %d failed: %v", made.index, made.err)
		if made.isComplete {
			worst = max(worst, made.completedAt-made.submittedAt)
		} else {
			worst = max(worst, c.now-made.submittedAt)
		}
	}
	return worst
}

func (c *scenario) requireTerm(expected ids.Term) {
	c.require(c.getNewest().Term == expected, "the term is %d, expected %d", c.getNewest().Term, expected)
}

func (c *scenario) requireCount(state string, expected int) {
	c.require(c.counts[state] == expected, "%q happened %d times, expected %d", state, c.counts[state], expected)
}

func (w *writer) cancelCalls() {
	w.producer.Cancel(nil, errCanceled)
	w.advanceProducer()
}
