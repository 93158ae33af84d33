package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

// disableReads is a configure function under which neither the scrub nor a reader finds damage.
func disableReads(p *parameters) { p.scrubInterval, p.readerCount = 1000*time.Hour, 0 }

func (h *host) damageFirstSegment() {
	h.flipBit(h.sim.defaultLog.getDisk(h).listSegmentFiles()[0], 8000)
}

func (c *scenario) waitForRemoval(h *host) {
	c.waitFor(h.Name+" is removed", func() bool { return c.findMember(h) == nil })
}

func TestRetiringMemberRepairsUndetectedDamageBeforeItLeaves(t *testing.T) {
	window := topology.HistoryWindow{Age: time.Hour}
	for name, configure := range map[string]func(*parameters){
		"policy window": keepHistory,
		"own window":    func(p *parameters) { p.ownWindows = []topology.HistoryWindow{window, window} },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) { configure(p); disableReads(p) }, func(c *scenario) {
				c.writeHistory(512 << 10)
				c.runFor(time.Second)
				applyToEach(selectElements(c.listHosts(kindNode), func(h *host) bool { return h != c.n6 && h.getNode().first == 0 }), (*host).damageFirstSegment)
				c.require(c.getReplica(c.n5).hasFlippedBit() && c.tryRemoval(c.n6), "n5 has no flipped bit, or the removal of n6 is refused")
				c.waitForRemoval(c.n6)
				c.requireCount("covered log lost its last copy", 0)
				for _, h := range c.listHosts(kindNode) {
					h.getNode().runStep(h.getNode().scrubLog)
				}
			})
		})
	}
}

func TestLogLeavesThePolicyWindowOnceTheLongerWindowIsVerified(t *testing.T) {
	for name, isPrimary := range map[string]bool{"standby": false, "primary": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) { disableReads(p); p.policy.History.Bytes = 256 << 10 }, func(c *scenario) {
				claimant := c.n6
				if isPrimary {
					claimant = c.n1
				}
				c.setOwnWindow(claimant, "1h")
				c.saveBytes(16 << 10)
				c.require(claimant.getNode().first == 0 && c.n4.getNode().first == 0, "the first segment has already left the policy's window")
				claimant.damageFirstSegment()
				c.writeHistory(320 << 10)
				c.waitFor("n4 has released the first segment", func() bool { return c.n4.getNode().first > 0 })
				c.requireCount("covered log lost its last copy", 0)
			})
		})
	}
}

func TestDelayedCommitSetProposalDoesNotRemoveTheOnlyIntactCopy(t *testing.T) {
	runScenario(t, func(p *parameters) { keepHistory(p); disableReads(p) }, func(c *scenario) {
		applyToEach([]*host{c.n4, c.n5, c.n6}, c.removeStandby)
		c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "sync_standbys", Value: "1"})
		c.writeHistory(256 << 10)
		c.stopLoad()
		c.runFor(time.Second)
		retiring := c.getMemberHost(c.getNewest().CommitSet[1].Member)
		c.n1.damageFirstSegment()
		c.delayProposals(topology.KindSetCommitSet, c.now+2*time.Second)
		c.require(c.tryRemoval(retiring), "the removal of %s is refused", retiring)
		candidate := c.waitForCandidate()
		c.waitFor("the candidate is proposed", func() bool { return len(c.proposals) > 0 })
		candidate.wipeDisk()
		c.runFor(3 * time.Second)
		candidate.startProcess()
		c.waitForRemoval(retiring)
		c.requireCount("covered log lost its last copy", 0)
	})
}

func TestMemberWithAShorterWindowRepairsUndetectedDamageBeforeItReleases(t *testing.T) {
	window := topology.HistoryWindow{Age: time.Hour}
	for name, injectFault := range map[string]func(*scenario){
		"same term": func(*scenario) {},
		"failover":  func(c *scenario) { c.n1.killProcess() },
		"slow verification": func(c *scenario) {
			c.n5.getNode().requestDelays = map[replication.DiskRequestKind]time.Duration{replication.DiskVerify: 4 * time.Second}
			c.runFor(time.Second)
			c.require(c.n1.getNode().getStatus().Primary.HandoverBytes >= 512<<10, "the status does not show the log that n6 keeps")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) { disableReads(p); p.ownWindows = []topology.HistoryWindow{window, window} }, func(c *scenario) {
				c.writeHistory(512 << 10)
				c.runFor(time.Second)
				c.n5.damageFirstSegment()
				c.commitChange(c.attachCopies(topology.Change{Kind: topology.KindSetMember, Name: c.n6.Name, Key: "history", Value: "default"}))
				injectFault(c)
				c.waitFor("n6 has released log", func() bool { return c.n6.getNode().first > 256<<10 })
				c.requireCount("covered log lost its last copy", 0)
			})
		})
	}
}

// A change of the commit set can leave only members whose damage no read has found yet.
func TestDamagedCommitSetRecoversFromAnAsyncStandby(t *testing.T) {
	runScenario(t, func(p *parameters) { useLargeSegments(p); disableReads(p) }, func(c *scenario) {
		applyToEach([]*host{c.n1, c.sync1}, (*host).damageFirstSegment)
		c.sync2.killProcess()
		c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "sync_standbys", Value: "1"})
		c.waitFor("the commit set has two members", func() bool { return len(c.getNewest().CommitSet) == 2 })
		applyToEach(c.listHosts(kindNode), (*host).cutPower)
		applyToEach(c.listHosts(kindNode), (*host).startProcess)
		c.waitForNewTerm()
		c.waitForWrites()
	})
}

func TestArchiveIsVerifiedBeforeItHasTheOnlyCopy(t *testing.T) {
	removal := topology.Change{Kind: topology.KindRemoveStandby, Name: "n6"}
	shortening := topology.Change{Kind: topology.KindSetMember, Name: "n6", Key: "history", Value: "default"}
	for name, changes := range map[string][]topology.Change{"removal": {removal}, "shorter window": {shortening}, "both": {shortening, removal}} {
		t.Run(name, func(t *testing.T) {
			configure := func(p *parameters) {
				useArchiveWithRoom(p)
				giveLongWindow(p)
				p.policy.Archive.Age = 0
			}
			runScenario(t, configure, func(c *scenario) {
				c.writeHistory(256 << 10)
				c.waitFor("n1 has released log", func() bool { return c.n1.getNode().first > 256<<10 })
				damaged := c.objects.segments[slices.Sorted(maps.Keys(c.objects.segments))[2]]
				c.flipObjectBit(damaged.Key)
				for _, change := range changes {
					c.waitFor("every node knows the newest epoch", func() bool {
						return !slices.ContainsFunc(c.listHosts(kindNode), func(h *host) bool { return h.getNode().getEpoch() != c.getNewest().Epoch })
					})
					c.commitChange(c.attachCopies(change))
				}
				c.waitFor("n6 has given up that segment", func() bool { return c.findMember(c.n6) == nil || c.n6.getNode().first >= damaged.End.Position })
				isReplacement := func(segment archive.Segment) bool { return segment.End == damaged.End && segment.Key != damaged.Key }
				c.require(slices.ContainsFunc(slices.Collect(maps.Values(c.objects.segments)), isReplacement), "the damaged object has not been replaced")
			})
		})
	}
}

func TestChangeOfArchiveVerifiesTheCopyOfAMember(t *testing.T) {
	configure := func(p *parameters) {
		useArchiveWithRoom(p)
		disableReads(p)
		p.policy.Archive.Age, p.ownWindows = 0, []topology.HistoryWindow{{UntilTrim: true}}
	}
	for name, injectFault := range map[string]func(*scenario){
		"same term": func(*scenario) {},
		"failover":  func(c *scenario) { c.n1.killProcess() },
		"stopped member": func(c *scenario) {
			c.n6.killProcess()
			c.waitFor("n1 knows of the change", func() bool { return c.n1.getNode().getEpoch() == c.getNewest().Epoch })
			saved := c.n1.getNode().saved.getEnd().Position
			c.saveBytes(256 << 10)
			c.runPastHolderTimeout()
			c.require(c.n1.getNode().first <= saved, "n1 has released log that the next archive needs")
			c.n6.startProcess()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, configure, func(c *scenario) {
				c.writeHistory(256 << 10)
				c.waitFor("n1 has released log", func() bool { return c.n1.getNode().first > 256<<10 })
				c.n6.damageFirstSegment()
				c.commitChange(c.attachCopies(topology.Change{Kind: topology.KindSetPolicy, Key: "archive_url", Value: "none"}))
				injectFault(c)
				c.waitFor("archive_url is none", func() bool { return c.getNewest().Policy.Archive.URL == "" })
				c.policy.Archive.URL = ""
				c.requireCount("covered log lost its last copy", 0)
			})
		})
	}
}

// runPastHolderTimeout idles until the primary no longer expects a stopped member back.
func (c *scenario) runPastHolderTimeout() {
	c.stopLoad()
	c.runFor(12 * time.Second)
	c.isLoadEnabled = true
}

// giveTwoLongWindows is a configure function under which n5 and n6 keep all log, and nothing reads it.
func giveTwoLongWindows(p *parameters) {
	disableReads(p)
	p.ownWindows = []topology.HistoryWindow{{Age: time.Hour}, {Age: time.Hour}}
}

func TestCopyIsKeptWhileItsSuccessorIsStopped(t *testing.T) {
	for name, change := range map[string]topology.Change{
		"removal":        {Kind: topology.KindRemoveStandby, Name: "n6"},
		"shorter window": {Kind: topology.KindSetMember, Name: "n6", Key: "history", Value: "default"},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, giveTwoLongWindows, func(c *scenario) {
				c.writeHistory(512 << 10)
				c.runFor(time.Second)
				c.n5.damageFirstSegment()
				guarded := c.attachCopies(change)
				c.n5.killProcess()
				c.commitChange(guarded)
				c.runPastHolderTimeout()
				c.n5.startProcess()
				c.waitFor("n6 has given up its copy", func() bool { return c.findMember(c.n6) == nil || c.n6.getNode().first > 256<<10 })
				c.requireCount("covered log lost its last copy", 0)
			})
		})
	}
}

func TestStoppedMemberWithTheOnlyIntactCopyIsNotRemoved(t *testing.T) {
	runScenario(t, giveTwoLongWindows, func(c *scenario) {
		c.writeHistory(512 << 10)
		c.runFor(time.Second)
		c.n5.damageFirstSegment()
		c.n6.killProcess()
		c.require(c.tryRemoval(c.n6), "the removal of n6 is refused")
		c.runPastHolderTimeout()
		c.require(c.findMember(c.n6) != nil, "n6 is removed with the only intact copy of the first segment")
		c.n6.startProcess()
		c.waitForRemoval(c.n6)
		c.requireCount("covered log lost its last copy", 0)
	})
}

// No report of n6 survives the restart, so the primary does not know which log the others must verify in its place.
func TestUnreportedMemberWithTheOnlyIntactCopyIsNotRemoved(t *testing.T) {
	runScenario(t, giveTwoLongWindows, func(c *scenario) {
		c.writeHistory(512 << 10)
		c.runFor(time.Second)
		c.n6.killProcess()
		c.restartWithoutLedger(c.listHosts(kindNode)[:5])
		c.runFor(time.Second)
		c.n5.damageFirstSegment()
		c.require(c.tryRemoval(c.n6), "the removal of n6 is refused")
		c.runPastHolderTimeout()
		c.require(c.findMember(c.n6) != nil, "n6 is removed with the only intact copy of the first segment")
		c.n6.startProcess()
		c.waitForRemoval(c.n6)
		c.requireCount("covered log lost its last copy", 0)
	})
}

func TestUnreportedMemberLeavesOnceItsSuccessorIsVerified(t *testing.T) {
	runScenario(t, giveTwoLongWindows, func(c *scenario) {
		c.writeHistory(512 << 10)
		c.runFor(time.Second)
		c.n6.killProcess()
		c.restartWithoutLedger(c.listHosts(kindNode)[:5])
		c.runFor(time.Second)
		c.require(c.tryRemoval(c.n6), "the removal of n6 is refused")
		c.runPastHolderTimeout()
		c.waitForRemoval(c.n6)
		c.requireCount("covered log lost its last copy", 0)
	})
}

func TestFinishedHandoverIsNotRepeatedInALaterTerm(t *testing.T) {
	runScenario(t, giveTwoLongWindows, func(c *scenario) {
		c.writeHistory(128 << 10)
		c.commitChange(c.attachCopies(topology.Change{Kind: topology.KindSetMember, Name: c.n6.Name, Key: "history", Value: "default"}))
		waitForRelease := func() {
			end := c.getNewestTimeline().getTip().getEnd().Position
			c.waitFor("n6 has released the log that was saved", func() bool { return c.n6.getNode().first > end })
		}
		waitForRelease()
		waitForRelease()
		c.n5.getNode().requestDelays = map[replication.DiskRequestKind]time.Duration{replication.DiskVerify: 5 * time.Second}
		c.commitChange(topology.Change{Kind: topology.KindRequestSwitchover})
		c.waitForNewTerm()
		c.waitForWrites()
		for range 30 {
			c.runFor(100 * time.Millisecond)
			c.require(c.getPrimaryStatus().HandoverBytes == 0, "n6 keeps %d bytes for a handover", c.getPrimaryStatus().HandoverBytes)
		}
		c.n5.getNode().requestDelays = nil
		waitForRelease()
	})
}

func TestUnverifiedArchiveDoesNotReplaceTheCopyOfASuccessor(t *testing.T) {
	runScenario(t, func(p *parameters) { useArchiveForever(p); giveTwoLongWindows(p) }, func(c *scenario) {
		c.writeHistory(256 << 10)
		c.waitFor("n1 has released log", func() bool { return c.n1.getNode().first > 128<<10 })
		c.n5.damageFirstSegment()
		key := c.findObject(0).Key
		c.flipObjectBit(key)
		c.n5.getNode().requestDelays = map[replication.DiskRequestKind]time.Duration{replication.DiskVerify: 2 * time.Second}
		c.require(c.tryRemoval(c.n6), "the removal of n6 is refused")
		c.waitForRemoval(c.n6)
		c.require(!c.getReplica(c.n5).hasFlippedBit(), "n6 has left with the only intact copy of the first segment")
		c.flipObjectBit(key)
	})
}

func TestArchivedLogBeforeItsStartOffsetIsVerifiedToo(t *testing.T) {
	for name, change := range map[string]topology.Change{
		"removal":        {Kind: topology.KindRemoveStandby, Name: "n6"},
		"shorter window": {Kind: topology.KindSetMember, Name: "n6", Key: "history", Value: "default"},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) { giveLongWindow(p); p.policy.Archive.Interval = time.Second }, func(c *scenario) {
				c.writeHistory(64 << 10)
				c.waitFor("n1 has released log", func() bool { return c.n1.getNode().first > 64<<10 })
				c.setPolicy("archive_url", archiveURL)
				c.waitFor("the old log is archived", func() bool {
					status := c.getArchiveStatus()
					return status != nil && status.Extent != nil && status.Extent.Ranges.GetFirst().Position == 0
				})
				c.runFor(2 * time.Second)
				c.flipObjectBit(c.findObject(0).Key)
				c.commitChange(c.attachCopies(change))
				c.waitFor("n6 has given up its copy", func() bool { return c.findMember(c.n6) == nil || c.n6.getNode().first > 0 })
				isReplacement := func(segment archive.Segment) bool { return segment.Start.Position == 0 && segment.CopyNumber > 0 }
				c.require(slices.ContainsFunc(slices.Collect(maps.Values(c.objects.segments)), isReplacement), "the damaged object has not been replaced")
				c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "archive_url", Value: "none", AllowHistoryLoss: true})
			})
		})
	}
}
