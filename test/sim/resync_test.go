package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/node/reads"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestNodeIsNotCompleteWhileItSkipsLog(t *testing.T) {
	runScenario(t, useArchiveWithRoom, func(c *scenario) {
		c.waitForCompletion(c.n6)
		heal := c.partitionHosts([]*host{c.n6}, []*host{c.n1})
		c.runFor(4 * time.Second) // Its link times out, so it receives none of the later log.
		c.writeHistory(256 << 10)
		c.runFor(2 * time.Second)
		heal()
		c.waitFor("n6 has detached its log", func() bool { return len(c.n6.getNode().log.ListDetached()) > 0 })
		c.require(!c.n6.getNode().getStatus().Backfill.IsComplete, "n6 calls itself complete after it has skipped log")
	})
}

// A primary that knows of no saved log starts an empty one at its own first segment, which its backfill moves.
func TestStartOfAnEmptyLogDoesNotMoveIntoItsDetachedRange(t *testing.T) {
	runScenario(t, func(p *parameters) { keepHistory(p); p.stateStorageInterval = time.Hour }, func(c *scenario) {
		incomplete, _ := c.replaceCommitSet()
		c.commitChange(topology.Change{Kind: topology.KindResyncStandby, Name: c.n6.Name})
		c.delayProposals(topology.KindSetCommitSet, c.now+6*time.Second)
		applyToEach(incomplete, (*host).cutPower)
		applyToEach(incomplete, (*host).startProcess)
		c.waitForNewTerm()
		c.n6.startProcess()
		c.n6.getNode().requestDelays = map[replication.DiskRequestKind]time.Duration{replication.DiskDiscard: 2 * time.Second}
		c.runFor(700 * time.Millisecond)
		applyToEach(incomplete, removeBandwidthLimit)
		c.waitFor("n6 has attached", func() bool { return c.findStandbyStatus(c.n6).Connected })
		start, detached := c.findStandbyStatus(c.n6).Copy.Saved.Position, c.n6.getNode().log.ListDetached()
		c.require(len(detached) == 1 && start > detached[0].End.Position, "n6 is to start at position %d, and has the detached ranges %+v", start, detached)
		c.waitForCompletion(c.n6)
	})
}

func TestMemberThatNeverReportedKeepsItsLongerWindow(t *testing.T) {
	runScenario(t, giveLongWindow, func(c *scenario) {
		c.writeHistory(256 << 10)
		applyToEach(c.listHosts(kindNode), c.cutPowerWithoutRetention)
		applyToEach(c.listHosts(kindNode)[:5], (*host).startProcess)
		c.waitForWrites()
		c.commitChange(topology.Change{Kind: topology.KindResyncStandby, Name: c.n6.Name})
		c.commitChange(topology.Change{Kind: topology.KindSetMember, Name: c.n1.Name, Key: "history", Value: "until_trim"})
		c.runFor(time.Second)
		shortening := c.attachCopies(topology.Change{Kind: topology.KindSetMember, Name: c.n6.Name, Key: "history", Value: "default"})
		_, isLost := c.getNewest().FindHistoryLoss(shortening).FindOffset(0)
		c.require(isLost, "the guard lets n6 give up the last copy of offset 0")
	})
}

func TestOverrideKeepsTheLogThatAStandbyHasJustDetached(t *testing.T) {
	for name, prepare := range map[string]func(*scenario){
		"running":   func(*scenario) {},
		"restarted": func(c *scenario) { c.n6.cutPower(); c.n6.startProcess() },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, giveLongWindow, func(c *scenario) {
				c.writeHistory(64 << 10)
				c.n6.killProcess()
				c.commitChange(topology.Change{Kind: topology.KindResyncStandby, Name: c.n6.Name})
				c.writeHistory(64 << 10)
				c.n6.startProcess()
				log := c.n6.getNode().log
				end := log.GetState().End
				c.waitFor("n6 has detached its log", func() bool { return len(log.ListDetached()) > 0 })
				others := c.listHosts(kindNode)[:5]
				applyToEach(others, (*host).cutPower)
				prepare(c)
				c.runFor(5 * time.Second)
				c.require(c.n6.getNode().log.GetState().End.Position == 0, "n6 has received new log")
				c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
				c.waitFor("n6 leads", func() bool { return c.n6.getNode().isPrimary })
				state := c.n6.getNode().log.GetState()
				c.require(state.First.Position == 0 && state.End.Offset == end.Offset, "n6 leads with the log from %+v to %+v, expected 0 to %+v", state.First, state.End, end)
				applyToEach(others, (*host).startProcess)
				c.waitForWrites()
			})
		})
	}
}

func TestStandbyReportsADetachedLogOnlyUpToDamageInItsLastSegment(t *testing.T) {
	runScenario(t, giveLongWindow, func(c *scenario) {
		c.writeHistory(64 << 10)
		c.n6.killProcess()
		c.commitChange(topology.Change{Kind: topology.KindResyncStandby, Name: c.n6.Name})
		c.writeHistory(64 << 10)
		c.n6.startProcess()
		log := c.n6.getNode().log
		end := log.GetState().End
		c.waitFor("n6 has detached its log", func() bool { return len(log.ListDetached()) > 0 })
		others := c.listHosts(kindNode)[:5]
		applyToEach(others, (*host).cutPower)
		c.n6.killProcess()
		c.n6.damageLastSegment()
		c.n6.startProcess()
		c.runFor(2 * time.Second)
		reported := c.n6.getNode().getStatus().Report.End
		c.require(0 < reported.Position && reported.Position < end.Position, "n6 reports the end %+v, expected one between 0 and %+v", reported, end)
		applyToEach(others, (*host).startProcess)
		c.waitForWrites()
	})
}

func TestReadOfAFullyDetachedLogReturnsRecordsOrAnError(t *testing.T) {
	runScenario(t, giveLongWindow, func(c *scenario) {
		c.detachLogAndPausePrimary()
		c.runFor(2 * time.Second)
		n := c.n6.getNode()
		detached := n.log.ListDetached()[0]
		c.require(detached.First.Offset == 0 && n.log.GetState().End.Position == 0, "n6 has the detached range %+v and the log %+v, expected only a range from offset 0", detached, n.log.GetState())

		view, request := n.core.GetReadView(n.readClock()), wire.ReadRequest{From: new(ids.Offset(0)), AllowUnconfirmed: true}
		if view.CheckRequest(&request) == nil {
			cursor, refusal := reads.NewCursor(n.log, &view, request)
			c.require(refusal != nil || !cursor.IsFinished(), "the read from offset 0 ended with no record and no error, although n6 stores the offsets before %d", detached.End.Offset)
		}
		applyToEach(c.listHosts(kindNode)[:5], (*host).resumeProcess)
		c.waitForWrites()
	})
}

func TestUnconfirmedReadWithoutAStartSkipsNoDetachedRange(t *testing.T) {
	runScenario(t, giveLongWindow, func(c *scenario) {
		c.writeHistory(64 << 10)
		c.n6.killProcess()
		c.commitChange(topology.Change{Kind: topology.KindResyncStandby, Name: c.n6.Name})
		c.writeHistory(64 << 10)
		c.n6.startProcess()
		n := c.n6.getNode()
		n.requestDelays = map[replication.DiskRequestKind]time.Duration{replication.DiskAdopt: time.Hour} // The gap stays.
		c.waitFor("n6 has stored a saved offset after a detached range", func() bool {
			return len(n.log.ListDetached()) > 0 && n.log.GetState().First.Offset > 0 && n.log.GetSaved().Offset > n.log.GetState().First.Offset
		})
		c.n6.killProcess()
		heal := c.partitionHosts([]*host{c.n6}, c.listOthers(c.n6))
		c.n6.startProcess()
		c.runFor(time.Second)

		n = c.n6.getNode()
		view, first := n.core.GetReadView(n.readClock()), n.log.GetState().First.Offset
		if cursor, refusal := reads.NewCursor(n.log, view.IncludeAllHolders(), wire.ReadRequest{AllowUnconfirmed: true}); refusal == nil {
			c.require(cursor.Next == 0, "the read starts at offset %d, although n6 also stores %+v", cursor.Next, n.log.ListDetached())
		}
		_, refusal := reads.NewCursor(n.log, view.IncludeAllHolders(), wire.ReadRequest{From: &first, AllowUnconfirmed: true})
		c.require(refusal == nil, "a read from offset %d is refused: %v", first, refusal)
		heal()
		c.waitForWrites()
	})
}

// detachLogAndPausePrimary leaves n6 with only a detached log, and an open link to a silent primary. It returns the bounds of its last segment.
func (c *scenario) detachLogAndPausePrimary() (start, end ids.Point) {
	c.writeHistory(64 << 10)
	return c.detachExistingLogAndPausePrimary()
}

func (c *scenario) detachExistingLogAndPausePrimary() (start, end ids.Point) {
	c.n6.killProcess()
	c.commitChange(topology.Change{Kind: topology.KindResyncStandby, Name: c.n6.Name})
	c.writeHistory(64 << 10)
	c.n6.startProcess()
	log := c.n6.getNode().log
	start, end = log.GetState().LastCheckpoint, log.GetState().End
	c.waitFor("n6 has detached its log", func() bool { return len(log.ListDetached()) > 0 })
	applyToEach(c.listHosts(kindNode)[:5], (*host).pauseProcess)
	return start, end
}

func (h *host) damageLastSegment() {
	paths := h.sim.defaultLog.getDisk(h).listSegmentFiles()
	h.flipBit(paths[len(paths)-1], 0)
}

func TestStandbyScansItsDetachedLogWhileThePrimaryIsSilent(t *testing.T) {
	runScenario(t, giveLongWindow, func(c *scenario) {
		_, end := c.detachLogAndPausePrimary()
		c.n6.damageLastSegment()
		c.runFor(2 * time.Second)
		reported := c.n6.getNode().getStatus().Report.End
		c.require(0 < reported.Position && reported.Position < end.Position, "n6 reports the end %+v, expected one between 0 and %+v", reported, end)
		applyToEach(c.listHosts(kindNode)[:5], (*host).resumeProcess)
		c.waitForWrites()
	})
}

func TestAppointeeStartsNoTermBelowTheEndThatItReported(t *testing.T) {
	runScenario(t, func(p *parameters) { giveLongWindow(p); p.maxFaultDuration = time.Second }, func(c *scenario) {
		c.detachLogAndPausePrimary()
		others := c.listHosts(kindNode)[:5]
		applyToEach(others, (*host).cutPower)
		c.runFor(5 * time.Second)
		c.n6.damageLastSegment() // After the scan.
		appointee := c.n6.getNode()
		c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
		c.waitFor("n6 leads or exits", func() bool { return appointee.isPrimary || appointee.hasEnded })
		c.require(!appointee.isPrimary, "n6 leads with a log that ends at %+v", appointee.log.GetState().End)
		c.n6.startProcess()
		c.runFor(5 * time.Second)
		c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
		applyToEach(others, (*host).startProcess)
		c.waitForWrites()
	})
}

// truncateTailOfAppointee lets a returning primary truncate the unsaved tail of the node that an override appoints.
// It calls beforeOverride while that primary is writable, and returns once the appointee leads or has exited.
func (c *scenario) truncateTailOfAppointee(beforeOverride func()) *nodeShell {
	others := []*host{c.sync2, c.n4, c.n5, c.n6}
	heal := c.partitionHosts([]*host{c.n1, c.sync1}, slices.Concat(others, c.witnesses))
	c.runFor(5 * time.Second)
	c.waitForWrites()
	beforeOverride()
	c.n1.cutPower()
	applyToEach(others, (*host).pauseProcess)
	heal()
	c.runFor(5 * time.Second)
	appointee := c.sync1.getNode()
	end := appointee.log.GetState().End
	appointee.requestDelays = map[replication.DiskRequestKind]time.Duration{replication.DiskDiscard: 5 * time.Second}
	submitted := c.submitChange(c.waitForWitnessLeader(c.witnesses...), topology.Change{Kind: topology.KindAllowDataLoss})
	c.runFor(400 * time.Millisecond) // It has reported, and the round still waits for the others.
	heal = c.partitionHosts(append(others, c.sync1), c.witnesses)
	c.waitFor("the override is committed", func() bool { return submitted.isCommitted })
	applyToEach(others, (*host).resumeProcess)
	c.waitFor("it truncates its tail", func() bool { return appointee.getStatus().Report.End.Offset < end.Offset })
	heal()
	c.waitFor("it leads or exits", func() bool { return appointee.isPrimary || appointee.hasEnded })
	return appointee
}

func TestAppointeeLeadsAfterAReturningPrimaryHasTruncatedItsUnsavedTail(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.require(c.truncateTailOfAppointee(func() {}).isPrimary, "the appointee has exited")
		c.waitForWrites()
	})
}

func TestAppointeeLeadsAfterATruncationBelowATrim(t *testing.T) {
	configure := func(p *parameters) { p.maxFaultDuration = time.Second }
	runKnownBugScenario(t, "An override can halt the node that it appoints", "the appointee has exited", configure, func(c *scenario) {
		appointee := c.truncateTailOfAppointee(func() {
			offset := c.sync1.getNode().log.GetState().End.Offset
			c.waitFor("the new term has saved the offset of the trim", func() bool { return c.getPrimaryHost().getNode().log.GetSaved().Offset >= offset })
			c.commitChange(topology.Change{Kind: topology.KindTrim, Offset: offset, AllowHistoryLoss: true})
		})
		c.require(appointee.isPrimary, "the appointee has exited")
		c.waitForWrites()
	})
}

func TestAppointeeStartsNoTermIfAScanHasShortenedItsLogSinceItsReport(t *testing.T) {
	runScenario(t, func(p *parameters) { giveLongWindow(p); p.maxFaultDuration = time.Second }, func(c *scenario) {
		_, end := c.detachLogAndPausePrimary()
		appointee := c.n6.getNode()
		appointee.requestDelays = map[replication.DiskRequestKind]time.Duration{replication.DiskRead: 10 * time.Second}
		c.n6.damageLastSegment()
		others := c.listHosts(kindNode)[:5]
		applyToEach(others, (*host).cutPower)
		c.runFor(5 * time.Second)
		appointee.requestDelays = nil
		submitted := c.submitChange(c.waitForWitnessLeader(c.witnesses...), topology.Change{Kind: topology.KindAllowDataLoss})
		c.runFor(400 * time.Millisecond) // n6 has reported, and the round still waits for the others.
		heal := c.partitionHosts([]*host{c.n6}, c.witnesses)
		c.waitFor("the override is committed", func() bool { return submitted.isCommitted })
		c.waitFor("n6 has scanned its log", func() bool { return appointee.getStatus().Report.End.Position < end.Position })
		c.require(appointee.getStatus().Term < c.getNewest().Term, "n6 has learned of its appointment before the end of its scan")
		heal()
		c.waitFor("n6 leads or exits", func() bool { return appointee.isPrimary || appointee.hasEnded })
		if appointee.isPrimary { // The damaged segment can have only a checkpoint.
			actual := appointee.log.GetState().End
			c.require(actual.Offset >= end.Offset, "n6 leads with a log that ends at %+v, and was appointed with %+v", actual, end)
		} else {
			c.n6.startProcess()
			c.runFor(5 * time.Second)
			c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
		}
		applyToEach(others, (*host).startProcess)
		c.waitForWrites()
	})
}

// The primary may need that log for a repair, so the standby must not delete it to copy it again.
func TestStandbyContinuesADetachedLogThatEndsInTheLastSegmentOfANewPrimary(t *testing.T) {
	for name, isLonger := range map[string]bool{"same end": false, "longer": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, giveLongWindow, func(c *scenario) {
				c.writeHistory(64 << 10)
				c.isLoadEnabled = false
				c.runFor(3 * time.Second)
				end := c.n6.getNode().log.GetState().End
				if c.n5.killProcess(); isLonger {
					c.waitForOutcome(c.writers[0].submitCall(false))
					c.runFor(3 * time.Second)
				}
				c.n6.killProcess()
				c.commitChange(topology.Change{Kind: topology.KindResyncStandby, Name: c.n6.Name})
				c.isLoadEnabled = true
				c.writeHistory(64 << 10)
				c.n6.startProcess()
				c.waitFor("n6 has detached its log", func() bool { return len(c.n6.getNode().log.ListDetached()) > 0 })
				others := c.listHosts(kindNode)[:4]
				applyToEach(others, (*host).cutPower)
				c.n6.killProcess()
				c.n5.startProcess()
				c.runFor(5 * time.Second)
				c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
				c.waitFor("n5 leads", func() bool { return c.n5.getNode().isPrimary })
				c.n6.startProcess()
				log := c.n6.getNode().log
				c.waitFor("n6 has a contiguous log", func() bool { return log.GetState().End.Position > 0 })
				state := log.GetState()
				c.require(state.First.Position == 0 && state.End.Position >= end.Position, "n6 restarted its log from %+v to %+v, expected 0 to %+v", state.First, state.End, end)
				applyToEach(others, (*host).startProcess)
				c.waitForWrites()
			})
		})
	}
}

func TestStandbyThatIsAppointedWhileItDetachesLeadsWithItsWholeLog(t *testing.T) {
	runScenario(t, func(p *parameters) { giveLongWindow(p); p.failureTimeout = 15 * time.Second }, func(c *scenario) {
		c.writeHistory(64 << 10)
		c.n6.killProcess()
		c.commitChange(topology.Change{Kind: topology.KindResyncStandby, Name: c.n6.Name})
		c.writeHistory(64 << 10)
		c.n6.startProcess()
		appointee := c.n6.getNode()
		end := appointee.log.GetState().End
		appointee.requestDelays = map[replication.DiskRequestKind]time.Duration{replication.DiskDiscard: 8 * time.Second}
		c.runFor(2 * time.Second)
		others := c.listHosts(kindNode)[:5]
		applyToEach(others, (*host).killProcess)
		c.runFor(2 * time.Second)
		c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
		c.require(len(appointee.log.ListDetached()) == 0, "n6 has detached its log before its appointment")
		c.waitFor("n6 has detached its log", func() bool { return len(appointee.log.ListDetached()) > 0 })
		appointee.requestDelays = nil
		c.waitFor("n6 leads or exits", func() bool { return appointee.isPrimary || appointee.hasEnded })
		c.require(appointee.isPrimary && appointee.log.GetState().End.Offset == end.Offset, "n6 does not lead with the log up to %+v", end)
		applyToEach(others, (*host).startProcess)
		c.waitForWrites()
	})
}

func TestAppointeeWithAFullDiskRetriesItsReattachmentAfterADelay(t *testing.T) {
	runScenario(t, giveLongWindow, func(c *scenario) {
		c.writeHistory(64 << 10)
		c.waitFor("n6 has flushed records after its last checkpoint", func() bool {
			state := c.n6.getNode().log.GetState()
			return state.Durable == state.End && state.End.Offset > state.LastCheckpoint.Offset
		})
		start, end := c.detachExistingLogAndPausePrimary()
		others := c.listHosts(kindNode)[:5]
		applyToEach(others, (*host).cutPower)
		c.n6.killProcess()
		paths := c.getDisk(c.n6).listSegmentFiles()
		c.n6.flipBit(paths[len(paths)-1], 8*int64(end.Position-1-start.Position)) // The tail needs a copy, unlike a whole segment.
		c.n6.startProcess()
		c.runFor(5 * time.Second)
		c.n6.getNode().requestDelays = map[replication.DiskRequestKind]time.Duration{replication.DiskDiscard: 300 * time.Millisecond}
		c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
		c.runFor(250 * time.Millisecond)
		c.n6.getNode().requestDelays = nil
		c.n6.disk.memory.SetCapacity(1)
		c.runFor(3 * time.Second)
		count := c.counts["discard lacked space"]
		c.require(count > 0 && count <= 4, "%d reattachments lacked space within 3s, expected 1 to 4", count)
		c.n6.disk.memory.SetCapacity(1 << 30)
		c.waitFor("n6 leads", func() bool { return c.n6.getNode().isPrimary })
		applyToEach(others, (*host).startProcess)
		c.waitForWrites()
	})
}
