package sim

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// keepHistoryBeyondTrim is a configure function under which only the window of n6 outlasts a trim.
func keepHistoryBeyondTrim(p *parameters) { keepHistory(p); giveLongWindow(p) }

func (c *scenario) trimHalf() {
	c.commitChange(topology.Change{Kind: topology.KindTrim, Offset: c.getNewestTimeline().getSavedOffset() / 2})
}

// The trim offset is in the first segment, and only the window of n6 covers the records before it.
func TestShorterWindowIsRefusedIfItHidesTrimmedRecords(t *testing.T) {
	for _, window := range []string{"default", "until_trim", "1B"} {
		t.Run(window, func(t *testing.T) {
			runScenario(t, func(p *parameters) { useSteadyLoad(p); useLargeSegments(p); keepHistoryBeyondTrim(p) }, func(c *scenario) {
				c.stopLoad()
				c.trimHalf()
				c.runFor(time.Second)
				shortening := c.attachCopies(topology.Change{Kind: topology.KindSetMember, Name: c.n6.Name, Key: "history", Value: window})
				submitted := c.submitChange(c.waitForWitnessLeader(c.witnesses...), shortening)
				c.waitFor("the change of the window is answered", func() bool { return submitted.isAnswered })
				hidden := topology.FormatRanges([]topology.OffsetRange{{First: 0, End: c.getNewest().TrimOffset}})
				c.require(!submitted.isCommitted && strings.Contains(submitted.err.Error(), hidden),
					"isCommitted = %v with error %v, expected a refusal that names %s", submitted.isCommitted, submitted.err, hidden)
				c.runFor(time.Second)
				c.requireRecord(c.n6, 0)

				shortening.AllowHistoryLoss = true
				c.commitChange(c.attachCopies(shortening))
				c.runFor(time.Second)
				losses := c.getNewest().Losses
				c.require(len(losses) == 1 && topology.FormatRanges(losses[0].Hidden) == hidden,
					"the losses are %+v, expected %s", losses, hidden)
				isLost := func() bool { return len(c.getNewest().Losses[0].ListLostRecords(nil)) > 0 }
				c.require(isLost(), "%s count as restored, and no window covers them", hidden)

				c.commitChange(c.attachCopies(topology.Change{Kind: topology.KindSetMember, Name: c.n6.Name, Key: "history", Value: "1h"}))
				c.waitFor("the return of the hidden records is recorded", func() bool { return !isLost() })
				c.requireRecord(c.n6, 0)
				c.isLoadEnabled = true
			})
		})
	}
}

// windowCuts are the changes after which only the window of n6 covers the first record.
var windowCuts = map[string]func(*scenario){
	"trim":           (*scenario).trimHalf,
	"shorter policy": func(c *scenario) { c.setPolicy("history_bytes", "16KiB") },
}

func TestDeletionKeepsTheWindowOfAMemberThatHasNotReportedItsEmptyDisk(t *testing.T) {
	for name, cutWindow := range windowCuts {
		for _, isNoticed := range []bool{false, true} {
			t.Run(name+", silence is noticed: "+strconv.FormatBool(isNoticed), func(t *testing.T) {
				runScenario(t, keepHistoryBeyondTrim, func(c *scenario) {
					c.writeHistory(128 << 10)
					c.n6.cutPower()
					c.n6.wipeDisk()
					if isNoticed {
						c.runFor(5 * time.Second)
					}
					cutWindow(c)
					c.runFor(time.Second)
					c.switchOver()
					c.runFor(time.Second)
					status := c.findStandbyStatus(c.n6)
					c.require(status.UnconfirmedBytes > 0, "the status of n6 has UnconfirmedBytes %d", status.UnconfirmedBytes)
					c.n6.startProcess()
					c.waitForWholeLog(c.n6, 0)
					c.waitFor("n1 has released log", func() bool { return c.n1.getNode().first > 0 })
					c.requireCount("epoch: record_loss", 0)
				})
			})
		}
	}
}

func TestShorterWindowIsRefusedWhileTheOthersKeepItsLog(t *testing.T) {
	runScenario(t, keepHistoryBeyondTrim, func(c *scenario) {
		c.writeHistory(1 << 20)
		c.n6.wipeDisk()
		c.trimHalf()
		c.n6.bytesPerSecond = 40 << 10
		c.n6.startProcess()
		c.waitForCatchUp(c.n6)
		shortening := c.attachCopies(topology.Change{Kind: topology.KindSetMember, Name: c.n6.Name, Key: "history", Value: "default"})
		submitted := c.submitChange(c.waitForWitnessLeader(c.witnesses...), shortening)
		c.waitFor("the change of the window is answered", func() bool { return submitted.isAnswered })
		c.require(!submitted.isCommitted, "the window of n6 has ended, and no other covers the trimmed records that it had yet to copy")
		c.n6.bytesPerSecond = 0
		c.waitForWholeLog(c.n6, 0)
	})
}

func TestLogThatAwaitsAReportIsReleasedBeforeAHoldIsDropped(t *testing.T) {
	for name, cutWindow := range windowCuts {
		t.Run(name, func(t *testing.T) {
			runScenario(t, keepHistoryBeyondTrim, func(c *scenario) {
				c.writeHistory(2 << 20)
				c.runFor(10 * time.Second) // The measured write rate falls.
				c.n6.killProcess()
				c.runFor(3 * time.Second)
				cutWindow(c)
				c.runFor(time.Second)
				c.require(c.n4.getNode().first == 0, "n4 has released log before n6 has reported")
				c.hasSmallDisk = true
				c.n4.disk.memory.SetCapacity(c.n4.disk.memory.GetUsedBytes() + c.reserveBytes + 2<<10)
				c.runFor(3 * time.Second)
				c.require(c.n4.getNode().first > 0, "n4 is short of space, and has released no log")
				c.require(c.n5.getNode().first == 0, "n5 has space, and has released log")
				c.requireCount("epoch: drop_hold", 0)
				c.n4.disk.memory.SetCapacity(c.diskBytes)
				c.n6.startProcess()
			})
		})
	}
}

// Each trim is committed before n6 has reported the previous one.
func TestFrequentTrimsReleaseLogBesideALongerWindow(t *testing.T) {
	runScenario(t, keepHistoryBeyondTrim, func(c *scenario) {
		c.writeHistory(128 << 10)
		c.linkFaults[c.n6] = linkFault{extraRoundTrip: 300 * time.Millisecond}
		for deadline := c.now + 3*time.Second; c.n1.getNode().first == 0; {
			c.require(c.now < deadline, "n1 has released no log up to the trim offset %d", c.getNewest().TrimOffset)
			offset := min(c.getNewest().TrimOffset+3, c.getNewestTimeline().getSavedOffset())
			c.commitChange(topology.Change{Kind: topology.KindTrim, Offset: offset})
		}
		delete(c.linkFaults, c.n6)
	})
}

func TestDeletionWaitsUntilALongerWindowHasRepairedUndetectedDamage(t *testing.T) {
	delayVerification := func(c *scenario) {
		c.n6.getNode().requestDelays = map[replication.DiskRequestKind]time.Duration{replication.DiskVerify: 4 * time.Second}
	}
	faults := map[string]func(*scenario){
		"no other fault": func(*scenario) {},
		"switchover":     func(c *scenario) { delayVerification(c); c.runFor(time.Second); c.switchOver() },
		"restart after the report": func(c *scenario) {
			delayVerification(c)
			c.runFor(time.Second)
			c.n6.killProcess()
			c.switchOver()
			c.runFor(3 * time.Second)
			c.n6.startProcess()
		},
	}
	for cutName, cutWindow := range windowCuts {
		for faultName, injectFault := range faults {
			t.Run(cutName+", "+faultName, func(t *testing.T) {
				runScenario(t, func(p *parameters) { keepHistoryBeyondTrim(p); disableReads(p) }, func(c *scenario) {
					c.writeHistory(512 << 10)
					c.runFor(time.Second)
					c.n6.damageFirstSegment()
					cutWindow(c)
					injectFault(c)
					c.waitFor("every other node has released log", func() bool {
						return !slices.ContainsFunc(c.listHosts(kindNode)[:5], func(h *host) bool { return h.getNode().first == 0 })
					})
					c.requireCount("covered log lost its last copy", 0)
					c.requireRecord(c.n6, 0)
				})
			})
		}
	}
}

// The trim precedes the log of the primary, which therefore cannot locate it.
func TestTrimOfAMembersWindowWaitsUntilALongerOneHasRepairedUndetectedDamage(t *testing.T) {
	windows := []topology.HistoryWindow{{Age: time.Hour}, {UntilTrim: true}}
	runScenario(t, func(p *parameters) { disableReads(p); p.ownWindows = windows }, func(c *scenario) {
		c.writeHistory(1 << 20)
		c.runFor(time.Second)
		c.n6.damageFirstSegment()
		c.trimHalf()
		c.waitFor("n5 has released log", func() bool { return c.n5.getNode().first > 0 })
		c.requireCount("covered log lost its last copy", 0)
		c.requireRecord(c.n6, 0)
	})
}

// The ledger says that the trim was verified, so no later primary waits for n6 again.
func TestVerifiedDeletionKeepsNoLogForAStoppedMember(t *testing.T) {
	runScenario(t, keepHistoryBeyondTrim, func(c *scenario) {
		c.writeHistory(512 << 10)
		c.trimHalf()
		c.setPolicy("history_bytes", "128KiB")
		c.runFor(3 * time.Second)
		c.n6.killProcess()
		first := c.n4.getNode().first
		c.switchOver()
		c.writeHistory(256 << 10)
		c.waitFor("n4 has released log that n6 has", func() bool { return c.n4.getNode().first > first+64<<10 })
		c.require(c.findStandbyStatus(c.n6).UnconfirmedBytes == 0, "the nodes keep log until n6 reports")
		c.n6.startProcess()
	})
}
