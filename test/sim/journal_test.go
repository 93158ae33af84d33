package sim

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// useLargeJournal keeps a full ring or a new segment from causing a flush to the segments.
func useLargeJournal(p *parameters) { p.journalBytes, p.policy.SegmentBytes = 16<<20, 64<<20 }

// delayRequests lasts until the process ends, or is called again.
func delayRequests(kind replication.DiskRequestKind, delay time.Duration, hosts ...*host) {
	for _, h := range hosts {
		h.getNode().requestDelays = map[replication.DiskRequestKind]time.Duration{kind: delay}
	}
}

// measureBacklog returns the bytes of log that are in the journal alone.
func (h *host) measureBacklog() ids.Position {
	state := h.getNode().log.GetState()
	return state.Durable.Position - state.Stored.Position
}

// saveOneCall returns at the moment when the writer learns that its call is saved.
func (c *scenario) saveOneCall() {
	c.writers[0].submitCall(false)
	c.waitForWrites()
}

func TestSavedLogSurvivesInTheJournalsAlone(t *testing.T) {
	runScenario(t, useLargeJournal, func(c *scenario) {
		c.stopLoad()
		c.saveOneCall()
		commitSet := []*host{c.n1, c.sync1, c.sync2}
		for _, h := range commitSet {
			c.require(h.measureBacklog() > 0, "%s has the saved log in its segments already", h)
		}
		applyToEach(c.listHosts(kindNode), (*host).cutPower)
		applyToEach(commitSet, (*host).startProcess) // checkRecovery requires the log of each.
		c.isLoadEnabled = true
	})
}

func TestJournalsLogReachesTheSegments(t *testing.T) {
	// After a checkpoint or much log, that is well before the time limit of 200 ms.
	for name, test := range map[string]struct {
		segmentBytes, recordBytes int
		minBacklog                ids.Position
		timeout                   time.Duration
	}{
		"after a time":       {64 << 20, 200, 1, 300 * time.Millisecond},
		"after a checkpoint": {4 << 10, 8 << 10, 8 << 10, 50 * time.Millisecond},
		"after 8 MiB":        {64 << 20, 80 << 10, 8 << 20, 160 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) { useLargeJournal(p); p.policy.SegmentBytes = int64(test.segmentBytes) }, func(c *scenario) {
				c.stopLoad()
				c.maxRecordBytes = test.recordBytes
				log := c.n1.getNode().log
				limit := log.GetState().End.Position + test.minBacklog
				stored := log.GetState().Stored
				for deadline := c.now + test.timeout; log.GetState().Stored == stored; c.runFor(time.Millisecond) {
					c.require(c.now < deadline, "the segments lack %d bytes after %v", c.n1.measureBacklog(), test.timeout)
					for count := 0; log.GetState().End.Position < limit && count < 2; count++ {
						c.writers[0].submitCall(false)
					}
				}
				c.maxRecordBytes, c.isLoadEnabled = 200, true
			})
		})
	}
}

func TestSlowStoreDelaysNoWriteUntilItFallsBehind(t *testing.T) {
	runScenario(t, func(p *parameters) { useLargeJournal(p); forbidRemoteSync(p) }, func(c *scenario) {
		since := c.now
		delayRequests(replication.DiskStore, 150*time.Millisecond, c.n1, c.sync1, c.sync2)
		c.runFor(2 * time.Second)
		c.require(c.measureWorstPause(since) < 50*time.Millisecond, "writes paused for %v", c.measureWorstPause(since))

		delayRequests(replication.DiskStore, 1500*time.Millisecond, c.n1)
		c.runFor(time.Second)
		backlog := c.n1.measureBacklog()
		c.runFor(400 * time.Millisecond)
		c.require(c.n1.measureBacklog() == backlog, "the backlog grew from %d to %d bytes", backlog, c.n1.measureBacklog())
		delayRequests(replication.DiskStore, 0, c.n1, c.sync1, c.sync2)
	})
}

// One write is enough, even if no commit waits for the request that hangs.
func TestPrimaryIsDeposedWhicheverRequestHangs(t *testing.T) {
	for name, kind := range map[string]replication.DiskRequestKind{
		"journal": replication.DiskJournal, "store": replication.DiskStore, "identity": replication.DiskStoreIdentity,
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useLargeJournal, func(c *scenario) {
				c.stopLoad()
				delayRequests(kind, time.Hour, c.n1)
				c.writers[0].submitCall(false)
				c.runFor(100 * time.Millisecond)
				c.commitOrdinaryEpoch()
				c.waitForNewTerm()
				c.n1.killProcess()
				c.isLoadEnabled = true
			})
		})
	}
}

func (c *scenario) commitOrdinaryEpoch() {
	c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "max_hold_bytes", Value: "1GiB"})
}

func TestOrdinaryEpochDelaysNoWrite(t *testing.T) {
	runScenario(t, useLargeJournal, func(c *scenario) {
		since, epoch := c.now, c.getNewest().Epoch
		delayRequests(replication.DiskStoreIdentity, time.Second, c.n1, c.sync1)
		c.commitOrdinaryEpoch()
		c.runFor(3 * time.Second)
		c.require(c.measureWorstPause(since) < 50*time.Millisecond, "writes paused for %v", c.measureWorstPause(since))
		c.require(c.getNewest().Epoch == epoch+1, "%d epochs were committed, expected 1", c.getNewest().Epoch-epoch)
	})
}

// checkStoredEpoch is the assertion. The slow storage leaves time for writes that it would catch.
func TestChangeOfRoleIsStoredBeforeTheNextWrite(t *testing.T) {
	for name, change := range map[string]func(*scenario){
		"new term":       func(c *scenario) { c.n1.killProcess(); c.waitForNewTerm() },
		"new commit set": func(c *scenario) { c.sync1.killProcess() },
		"proposal that an ordinary epoch ends": func(c *scenario) {
			c.delayProposals(topology.KindSetCommitSet, c.now+3*time.Second)
			c.sync1.pauseProcess()
			c.waitFor("n1 proposes a commit set", func() bool { return c.n1.getNode().proposalEpoch == c.getNewest().Epoch })
			c.sync1.resumeProcess()
			c.runFor(500 * time.Millisecond)
			c.commitOrdinaryEpoch()
		},
		"new member ID": func(c *scenario) {
			c.removeStandby(c.n5)
			c.runFor(time.Second)
			c.addStandby(c.n5)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(c *scenario) {
				delayRequests(replication.DiskStoreIdentity, 500*time.Millisecond, c.listHosts(kindNode)...)
				change(c)
				c.runFor(4 * time.Second)
				c.waitForWrites()
			})
		})
	}
}
