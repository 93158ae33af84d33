package sim

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"
)

var measuresRecoveryFlag = flag.Bool("measure-recovery", false, "print what each fault costs writes, over -scenario-seeds seeds")

// recoveryTrial injects a fault, and returns what it cost: a time in milliseconds, or a count.
type recoveryTrial struct {
	name      string
	configure func(*parameters)
	run       func(*scenario) float64
}

// useDenseLoad leaves writes no gaps that could hide a wait.
func useDenseLoad(configure func(*parameters)) func(*parameters) {
	return func(p *parameters) {
		configure(p)
		p.appendInterval = 2 * time.Millisecond
	}
}

func measurePause(inject func(*scenario)) func(*scenario) float64 {
	return func(c *scenario) float64 {
		c.runFor(2 * time.Second) // The writers connect to the successor.
		normal, since := c.measureLatency(time.Second, 0.5), c.now
		inject(c)
		c.runFor(c.failureTimeout + time.Second)
		return 1000 * (c.measureWorstPause(since-normal) - normal).Seconds()
	}
}

func measureReplacement(inject func(*scenario)) func(*scenario) float64 {
	return func(c *scenario) float64 {
		since := c.now
		inject(c)
		c.waitFor("the standby is replaced", func() bool { return !c.isInCommitSet(c.sync1) })
		return 1000 * (c.now - since).Seconds()
	}
}

func countFlapStalls(c *scenario) (stallCount float64) {
	for range 120 {
		if c.isInCommitSet(c.sync1) {
			stallCount++
		}
		c.schedule(1200*time.Millisecond, c.partitionHosts([]*host{c.sync1}, c.listOthers(c.sync1)))
		c.runFor(5 * time.Second)
	}
	return stallCount
}

// countSwaps pauses a random node about every two seconds, for up to 80 ms.
func countSwaps(c *scenario) float64 {
	epoch := c.getNewest().Epoch
	for end := c.now + 30*time.Minute; c.now < end; c.runFor(c.drawDuration(100*time.Millisecond, 4*time.Second)) {
		c.pauseFor(drawElement(c.random, c.listHosts(kindNode)...), c.drawScale(time.Millisecond, 80*time.Millisecond))
	}
	return float64(c.getNewest().Epoch - epoch)
}

func listRecoveryTrials() []recoveryTrial {
	withSpare, withoutSpare := useDenseLoad(addLocalSpare), useDenseLoad(useSteadyLoad)
	lightLoad := func(p *parameters) {
		addLocalSpare(p)
		p.appendInterval, p.writerCount = 50*time.Millisecond, 1
	}
	trials := []recoveryTrial{
		{"stalls in 10 minutes of flapping", func(p *parameters) { p.appendInterval, p.readInterval = 300*time.Millisecond, time.Second }, countFlapStalls},
		{"swaps in 30 minutes on busy machines", lightLoad, countSwaps},
		{"ms to replace, 5% loss", withSpare, measureReplacement(func(c *scenario) { c.linkFaults[c.sync1] = linkFault{lossRate: 0.05} })},
	}
	for _, delay := range []time.Duration{20 * time.Millisecond, 400 * time.Millisecond} {
		trials = append(trials,
			recoveryTrial{fmt.Sprint("ms to replace, disk ", delay), withSpare, measureReplacement(func(c *scenario) { c.sync1.disk.extraSyncLatency = delay })},
			recoveryTrial{fmt.Sprint("ms to replace, link ", delay), withSpare, measureReplacement(func(c *scenario) { c.linkFaults[c.sync1] = linkFault{extraRoundTrip: delay} })})
	}
	for name, inject := range map[string]func(*scenario){
		"standby frozen":  func(c *scenario) { c.sync1.pauseProcess() },
		"standby cut off": func(c *scenario) { c.partitionHosts([]*host{c.sync1}, c.listOthers(c.sync1)) },
		"primary killed":  func(c *scenario) { c.n1.killProcess() },
		"primary frozen":  func(c *scenario) { c.n1.pauseProcess() },
	} {
		trials = append(trials,
			recoveryTrial{"ms of pause, " + name + ", local spare", withSpare, measurePause(inject)},
			recoveryTrial{"ms of pause, " + name + ", no local spare", withoutSpare, measurePause(inject)})
	}
	return trials
}

// TestMeasureRecovery reports the protocol's share of each wait. The simulator charges nothing for CPU time.
func TestMeasureRecovery(t *testing.T) {
	if !*measuresRecoveryFlag {
		t.Skip("a measurement; run it with -measure-recovery -scenario-seeds 20 -v")
	}
	for _, trial := range listRecoveryTrials() {
		t.Run(trial.name, func(t *testing.T) {
			var mutex sync.Mutex
			var costs []float64
			runSeeds(t, func(seed uint64) *violation {
				c := newScenario(seed)
				return c.catchViolation(func() {
					c.start(trial.configure)
					cost := trial.run(c)
					mutex.Lock()
					defer mutex.Unlock()
					costs = append(costs, cost)
				})
			})
			if slices.Sort(costs); !t.Failed() {
				t.Logf("%s: median %.0f, worst %.0f", trial.name, costs[len(costs)/2], costs[len(costs)-1])
			}
		})
	}
}
