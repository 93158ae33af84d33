package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// createNamedLog returns the scenario of a new log, at the moment when it is committed. Its n1 is the first primary.
func (c *scenario) createNamedLog(name, replicas string, settings ...topology.Setting) *scenario {
	placement, err := topology.ParseReplicas(replicas)
	c.require(err == nil, "parse the replicas: %v", err)
	c.commitChange(topology.Change{Kind: topology.KindCreateLog, Name: name, Placement: placement, Settings: settings})
	created := &scenario{logSimulation: c.logs[len(c.logs)-1], witnesses: c.witnesses}
	commitSet := created.getNewest().CommitSet
	created.n1, created.sync1 = created.getPrimaryHost(), created.getMemberHost(commitSet[min(1, len(commitSet)-1)].Member)
	created.sync2 = created.getMemberHost(commitSet[len(commitSet)-1].Member)
	return created
}

// startNamedLog is createNamedLog, and waits until every replica has records.
func (c *scenario) startNamedLog(name, replicas string, settings ...topology.Setting) *scenario {
	created := c.createNamedLog(name, replicas, settings...)
	created.waitForWrites()
	applyToEach(created.listMemberHosts(created.getNewest()), created.waitForCatchUp)
	return created
}

// useLightLoad keeps the cost of a scenario with several logs near that of one.
func useLightLoad(p *parameters) {
	p.writerCount, p.appendInterval, p.readInterval = 1, 100*time.Millisecond, 100*time.Millisecond
}

var oneSyncStandby = topology.Setting{Key: "sync_standbys", Value: "1"}

// moveReplicas returns once the members are those that replicas asks for.
func (c *scenario) moveReplicas(replicas string) {
	placement, err := topology.ParseReplicas(replicas)
	c.require(err == nil, "parse the replicas: %v", err)
	c.commitChange(topology.Change{Kind: topology.KindSetPlacement, Placement: placement})
	c.waitUntil(checkScenario, 30*time.Second, 10*time.Millisecond, c.findMisplacement)
}

func (c *scenario) hasSegmentFiles(h *host) bool { return len(c.getDisk(h).listSegmentFiles()) > 0 }

// If the primary forgot its proposal, it would save records without the candidate, which that proposal then puts into the commit set.
func TestClusterEpochEndsNoProposalOfAnotherLog(t *testing.T) {
	runScenario(t, useLightLoad, func(c *scenario) {
		lab := c.startNamedLog("lab", "site0=3", oneSyncStandby)
		until := c.now + 4*time.Second
		c.delayControl = func(_ route, message *wire.Control) time.Duration {
			if slices.ContainsFunc(message.Propose, func(change topology.Change) bool { return change.Log == lab.id }) {
				return max(0, until-c.now)
			}
			return 0
		}
		heal := c.partitionHosts([]*host{lab.n1}, []*host{lab.sync1})
		c.waitFor("the primary proposes a swap", func() bool { return len(lab.proposals) > 0 })
		candidate, epoch := lab.getMemberHost(lab.proposals[0][1].Member), lab.getNewest().Epoch
		heal()
		healCandidate := c.partitionHosts([]*host{lab.n1}, []*host{candidate})
		c.waitFor("writes wait for the candidate", func() bool { return !lab.getNode(lab.n1).getStatus().Primary.Writable })
		c.setPolicy("failure_timeout", "3s")
		c.waitFor("the primary knows the cluster's epoch", func() bool {
			return lab.getNode(lab.n1).core.GetView().ClusterEpoch == c.getCluster().ClusterEpoch
		})
		c.require(c.now < until-time.Second, "the proposal has not been delayed for long enough")
		c.waitFor("the swap is committed", func() bool { return lab.getNewest().Epoch > epoch })
		healCandidate()
		lab.waitForWrites()
	})
}

func TestLogWhoseFilesFailStopsNoOtherAndDoesNotResumeItsTerm(t *testing.T) {
	runScenario(t, useLightLoad, func(c *scenario) {
		lab, other := c.startNamedLog("lab", "all"), c.startNamedLog("orders", "all")
		c.commitChange(topology.Change{Kind: topology.KindPauseFailover, Until: startTime.Add(time.Hour)})
		first, term, since := lab.getNode(lab.n1), lab.getNewest().Term, c.now
		first.failingOperation, first.failingLog = vfs.OperationSync, lab.logSimulation
		c.waitFor("the replica is closed", func() bool { return first.hasEnded })
		c.require(lab.n1.isRunning(), "the process has ended")
		c.waitFor("the replica is open again", func() bool { return lab.getNode(lab.n1) != nil })
		c.require(lab.getNode(lab.n1).process == first.process, "the process has restarted")
		c.runFor(2 * time.Second)
		c.require(!lab.getNode(lab.n1).isPrimary, "the reopened replica leads")
		c.commitChange(topology.Change{Kind: topology.KindPauseFailover})
		lab.waitForWrites()
		c.require(lab.getNewest().Term > term, "term %d continues", term)
		for _, unaffected := range []*scenario{c, other} {
			c.require(unaffected.measureWorstPause(since) <= maxPause, "a write to %v waited for %v", unaffected, unaffected.measureWorstPause(since))
		}
	})
}

func TestDamagedLogStopsNoOther(t *testing.T) {
	runScenario(t, func(p *parameters) { keepHistory(p); p.scrubInterval = 200 * time.Millisecond }, func(c *scenario) {
		lab := c.startNamedLog("lab", "all")
		c.runFor(2 * time.Second)
		since, term := c.now, c.getNewest().Term
		for _, h := range []*host{lab.n1, lab.sync1} {
			paths := lab.getDisk(h).listSegmentFiles()
			h.flipBit(paths[0], 8*100)
			h.flipBit(paths[len(paths)-1], 0)
		}
		c.runFor(5 * time.Second)
		c.requireTerm(term)
		c.require(c.measureWorstPause(since) <= maxPause, "a write to the default log waited for %v", c.measureWorstPause(since))
		c.require(lab.n1.startCount == 1 && lab.sync1.startCount == 1, "a process has restarted")
	})
}

// The witnesses lose a log's creation, or its move to the nodes of a remote site, which are fewer than half of all.
func TestWitnessesWithOldDisksAdoptALogFromItsFewNodes(t *testing.T) {
	for name, losesCreation := range map[string]bool{"creation": true, "move": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useLightLoad, func(c *scenario) {
				if losesCreation {
					applyToEach(c.witnesses, (*host).saveImage)
				}
				lab := c.startNamedLog("lab", "site0=2", oneSyncStandby)
				if !losesCreation {
					applyToEach(c.witnesses, (*host).saveImage)
				}
				lab.moveReplicas("site1=2")
				c.runFor(time.Second)
				members, epoch := lab.listMemberHosts(lab.getNewest()), lab.getNewest().Epoch
				heal := c.partitionHosts(members, c.witnesses)
				applyToEach(c.witnesses, func(h *host) { h.restoreImage(0) })
				applyToEach(c.witnesses, (*host).startProcess)
				members[0].killProcess() // It will ask about a log or an epoch that the witnesses lack.
				members[0].startProcess()
				c.runFor(10 * time.Second)
				c.require(lab.getNewest().Epoch == epoch, "the log has changed without its members")
				heal()
				leader := c.waitForWitnessLeader(c.witnesses...)
				c.waitFor("the witnesses halt", func() bool { return c.getWitnessStatus(leader).Halted })
				c.commitChange(topology.Change{Kind: topology.KindTrustDisks})
				c.waitFor("the log is adopted", func() bool { return lab.getWitnessStatus(leader).Epoch >= epoch })
				for _, h := range members {
					c.require(lab.hasSegmentFiles(h), "%s has deleted its replica", h)
				}
				lab.getPrimaryHost().killProcess()
				lab.getPrimaryHost().startProcess()
				lab.waitForNewTerm()
			})
		})
	}
}

func TestReplicaThatWasMovedAwayServesNothingAndIsDeleted(t *testing.T) {
	for name, returnsWithImage := range map[string]bool{"after a partition": false, "with an old disk": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useLightLoad, func(c *scenario) {
				lab := c.startNamedLog("lab", "site0=3,site2=1")
				if returnsWithImage {
					c.n6.saveImage()
				} else {
					c.n6.killProcess()
				}
				lab.moveReplicas("site0=3")
				if returnsWithImage {
					c.waitUntil(checkScenario, 10*time.Second, 10*time.Millisecond, lab.findUndeletedFiles)
					c.runFor(2 * time.Second)
					c.n6.restoreImage(0)
				}
				heal := c.partitionHosts([]*host{c.n6}, c.witnesses)
				c.n6.startProcess()
				c.runFor(3 * time.Second)
				n := lab.getNode(c.n6)
				c.require(lab.hasSegmentFiles(c.n6) && (n == nil || !n.isReadable), "n6 has deleted its replica without a verdict, or serves it")
				heal()
				c.waitUntil(checkScenario, 10*time.Second, 10*time.Millisecond, lab.findUndeletedFiles)
				lab.moveReplicas("site0=3,site2=1")
				lab.waitForCatchUp(c.n6)
			})
		})
	}
}

func TestRecreatedLogSharesNothingWithTheDeletedOne(t *testing.T) {
	runScenario(t, func(p *parameters) { useArchive(p); useLightLoad(p) }, func(c *scenario) {
		deleted := c.startNamedLog("lab", "all")
		c.waitFor("a segment is archived", func() bool { return len(deleted.objects.segments) > 0 })
		c.n6.killProcess()
		deleted.commitChange(topology.Change{Kind: topology.KindDeleteLog})
		created := c.createNamedLog("lab", "all")
		c.require(created.id != deleted.id, "the ID %d is reused", created.id)
		created.waitForWrites()
		c.n6.startProcess()
		created.waitForCatchUp(c.n6)
		c.waitFor("a segment of the new log is archived", func() bool { return len(created.objects.segments) > 0 })
		c.waitUntil(checkScenario, 10*time.Second, 10*time.Millisecond, deleted.findUndeletedFiles)
	})
}

func TestNewLogBecomesWritableAfterAFaultOfItsFirstCommitSet(t *testing.T) {
	faults := map[string]func(*scenario){
		"killed primary":    func(lab *scenario) { lab.n1.killProcess() },
		"emptied primary":   func(lab *scenario) { restartEmpty(lab.n1) },
		"emptied successor": func(lab *scenario) { restartEmpty(lab.sync1) },
		"failed creation": func(lab *scenario) {
			lab.n1.process.failingOperation, lab.n1.process.failingLog = vfs.OperationRename, lab.logSimulation
		},
		"power cut": func(lab *scenario) {
			applyToEach(lab.listHosts(kindNode), (*host).cutPower)
			applyToEach(lab.listHosts(kindNode), (*host).startProcess)
		},
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useLightLoad, func(c *scenario) {
				lab := c.createNamedLog("lab", "auto")
				c.runFor(c.drawScale(10*time.Microsecond, 20*time.Millisecond))
				inject(lab)
				lab.waitForWrites()
				c.require(lab.getNewest().ForcedTerm == 0, "the log needed an override")
			})
		})
	}
}

// The witnesses know no saved offset, and the log is still in its first epoch. Only the disk IDs tell these replicas from new ones.
func TestEmptiedReplicasDoNotStartANewLogAgain(t *testing.T) {
	runScenario(t, useLightLoad, func(c *scenario) {
		lab := c.createNamedLog("lab", "site1=2", oneSyncStandby)
		members := []*host{lab.n1, lab.sync1}
		c.waitFor("both replicas are confirmed", func() bool {
			return !slices.ContainsFunc(members, func(h *host) bool { return lab.getNode(h) == nil || !lab.getNode(h).getStatus().Report.Confirmed })
		})
		heal := c.partitionHosts(members, c.witnesses)
		lab.waitForWrites()
		term := lab.getNewest().Term
		applyToEach(members, restartEmpty)
		heal()
		c.runFor(10 * time.Second)
		lab.requireTerm(term)
		lab.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
		lab.waitForWrites()
	})
}

func TestHostFindsTheChangesWhoseAnnouncementsWereLost(t *testing.T) {
	runScenario(t, useLightLoad, func(c *scenario) {
		deleted, changed := c.startNamedLog("lab", "all"), c.startNamedLog("orders", "all")
		heal := c.cutRoutes(c.witnesses, []*host{c.n6})
		deleted.commitChange(topology.Change{Kind: topology.KindDeleteLog})
		changed.setPolicy("max_record_bytes", "1KiB")
		created := c.createNamedLog("ward", "all")
		c.runFor(5 * time.Second)
		heal()
		created.waitForWrites()
		created.waitForCatchUp(c.n6)
		c.waitUntil(checkScenario, 10*time.Second, 10*time.Millisecond, deleted.findUndeletedFiles)
		c.waitFor("n6 has the newest record", func() bool { return changed.getNode(c.n6).getEpoch() == changed.getNewest().Epoch })
	})
}

func TestRemovedNodeLeavesEveryLog(t *testing.T) {
	for name, isReachable := range map[string]bool{"reachable": true, "unreachable": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useLightLoad, func(c *scenario) {
				logs := []*scenario{c.startNamedLog("lab", "auto"), c.startNamedLog("orders", "all"), c.startNamedLog("ward", "site0=2", oneSyncStandby)}
				removed := logs[2].n1
				if !isReachable {
					removed.killProcess()
					c.waitForWrites()
					c.runFor(3 * time.Second) // The guard for last copies needs a report of the next primary.
				}
				c.commitChange(c.attachCopies(topology.Change{Kind: topology.KindRemoveStandby, Name: removed.Name}))
				c.waitFor("the node has left", func() bool { return c.findMember(removed) == nil })
				for _, log := range logs {
					log.waitForWrites()
					c.require(log.findStandbyStatus(removed) == nil, "%v holds log for %s", log, removed)
				}
			})
		})
	}
}

func TestNewLogWaitsForItsPlacedStandbyButNotForALostOne(t *testing.T) {
	runScenario(t, useLightLoad, func(c *scenario) {
		slow := c.createNamedLog("slow", "all")
		heal := c.partitionHosts([]*host{slow.n1}, []*host{slow.sync2})
		c.runFor(2 * time.Second)
		heal()
		slow.waitForWrites()
		c.require(slow.getNewest().Epoch == 1, "the log has changed its commit set to %v", slow.getNewest().ListCommitSetNames())

		lab := c.createNamedLog("lab", "all")
		lab.waitForWrites()
		since := c.now
		lab.sync2.killProcess()
		lab.waitForWrites()
		c.require(c.now-since < 1500*time.Millisecond, "writes waited for %v after the loss of a standby that had connected", c.now-since)

		lab.sync2.startProcess()
		c.runFor(3 * time.Second)
		lost := c.createNamedLog("lost", "all")
		lost.sync2.killProcess()
		lost.waitForWrites()
	})
}
