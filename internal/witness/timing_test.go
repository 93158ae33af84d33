package witness

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// The clock is simulated, so these bounds count round trips and timeouts, and
// do not depend on the machine.
func TestProtocolLatency(t *testing.T) {
	t.Parallel()
	waitForNewTerm := func(c *cluster) time.Duration {
		previous := c.newest.Term
		return c.waitUntil("another primary has a full commit set", 10*time.Second, func() bool {
			return c.newest.Term > previous && c.newest.CommitSet[2].Member != c.genesis.Primary().Member
		})
	}
	cases := []struct {
		name  string
		limit time.Duration
		run   func(*cluster) time.Duration
	}{
		{"primary killed", 200 * time.Millisecond, func(c *cluster) time.Duration {
			c.killHost("main-1")
			return waitForNewTerm(c)
		}},
		{"primary frozen", 2200 * time.Millisecond, func(c *cluster) time.Duration {
			c.hosts["main-1"].frozen = true
			return waitForNewTerm(c)
		}},
		{"primary and witness leader frozen", 2200 * time.Millisecond, func(c *cluster) time.Duration {
			c.hosts["main-1"].frozen, c.hosts[c.findLeader()].frozen = true, true
			return waitForNewTerm(c)
		}},
		{"all witnesses restarted", time.Second, func(c *cluster) time.Duration {
			for _, name := range c.witnesses {
				c.killHost(name)
				c.startHost(name)
			}
			return c.waitUntil("the cluster is healthy", 10*time.Second, c.isHealthy)
		}},
		{"one follower restarted", 200 * time.Millisecond, func(c *cluster) time.Duration {
			c.killHost("w5")
			c.startHost("w5")
			return c.waitUntil("the cluster is healthy", 10*time.Second, c.isHealthy)
		}},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			var worst time.Duration
			for seed := range uint64(20) {
				c := newHealthyCluster(t, seed)
				c.runFor(time.Duration(c.random.Int64N(int64(time.Second))))
				worst = max(worst, testCase.run(c))
			}
			if t.Logf("worst of 20 seeds: %v", worst); worst > testCase.limit {
				t.Errorf("expected at most %v", testCase.limit)
			}
		})
	}
}

func TestWitnessesWithSlowDisksAppointAPrimary(t *testing.T) {
	t.Parallel()
	const maxFlushCount = 30
	failOver := func(flushDelay time.Duration) error {
		c := newHealthyCluster(t, 1)
		for _, name := range c.witnesses {
			c.delayFlushes(name, flushDelay)
		}
		previousTerm := c.newest.Term
		c.killHost(c.findLeader())
		c.killHost("main-1")
		if c.runFor(maxFlushCount * flushDelay); c.newest.Term == previousTerm {
			return fmt.Errorf("no primary was appointed in the time of %d flushes of %s", maxFlushCount, flushDelay)
		}
		return nil
	}
	require.NoError(t, failOver(time.Second))
	knownbug.ExpectFailure(t, "Witnesses whose disks are all very slow elect no leader", "no primary was appointed", failOver(5*time.Second))
}

func TestDetectorNeedNotWaitForTheNextTick(t *testing.T) {
	t.Parallel()
	c := newHealthyCluster(t, 1)
	c.hosts["main-1"].frozen = true
	c.runFor(time.Second)
	core := c.hosts["w1"].core
	process := core.detector.primaries[ids.DefaultLog].process
	start, remaining := core.now, core.getCluster().FailureTimeout-process.silence
	for elapsed := TickInterval; elapsed <= remaining; elapsed += TickInterval {
		require.NoError(t, core.Tick(process.host.probedAt.Add(TickInterval-time.Microsecond)))
	}
	delay, isBeforeTick := core.GetDetectorDelay()
	if !isBeforeTick || core.getUnreachableReason(ids.DefaultLog) != "" {
		t.Fatalf("the delay is %v and the verdict %q, expected less than a tick and none", delay, core.getUnreachableReason(ids.DefaultLog))
	}
	require.NoError(t, core.TickDetector(core.now.Add(delay)))
	if core.getUnreachableReason(ids.DefaultLog) == "" || core.now.Sub(start) > remaining {
		t.Errorf("the verdict after %v is %q, expected one after %v", core.now.Sub(start), core.getUnreachableReason(ids.DefaultLog), remaining)
	}
}

func TestOnlyAPrimaryWithWritersIsProbedBetweenTicks(t *testing.T) {
	t.Parallel()
	c := newHealthyCluster(t, 1)
	c.runFor(time.Second)
	core := c.hosts["w1"].core
	monitor := core.detector.primaries[ids.DefaultLog]
	report := topology.Report{Process: monitor.primary, Epoch: core.getConfiguration().Epoch, Healthy: true}
	report.Saved.Offset = monitor.savedOffset + 1
	for _, expected := range []bool{true, false} { // The second reply repeats the saved offset.
		core.handleHostReply("main-1", &wire.ProbeReply{Nonce: core.newNonce(), Boot: report.Process.Boot, Reports: []wire.LogReport{{Report: report}}})
		_, isBeforeTick := core.GetDetectorDelay()
		require.Equal(t, "a probe before the next tick", isBeforeTick, expected)
	}
}
