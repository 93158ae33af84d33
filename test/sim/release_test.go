package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// countCheckpointProducers reads the last checkpoint of the saved log.
func (c *scenario) countCheckpointProducers() (count int) {
	checkpoint := c.getNewestTimeline().getTip()
	for checkpoint.Kind != record.KindCheckpoint {
		checkpoint = checkpoint.parent
	}
	for reader := record.NewCheckpointReader(checkpoint.Body()); reader.HasProducer(); count++ {
		err := reader.ReadProducer(new(record.Producer))
		c.require(err == nil, "the checkpoint is malformed: %v", err)
	}
	return count
}

func (c *scenario) stopLoad() {
	c.isLoadEnabled = false
	c.runFor(time.Second)
}

func (c *scenario) waitForOutcome(submitted *call) {
	c.waitFor("the call has completed", func() bool { return submitted.isComplete })
	c.require(submitted.err == nil, "call %d failed: %v", submitted.index, submitted.err)
}

func TestClosedProducersLeaveTheCheckpoints(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		const closedCount = 30
		c.stopLoad()
		for range closedCount {
			c.waitForOutcome(c.writers[0].submitCall(false))
			c.require(c.writers[0].replaceProducer(), "a producer with every result is not released")
		}
		c.isLoadEnabled = true
		c.runFor(2 * time.Second)
		// Closing a connection may lose the release.
		actual, expected := c.countCheckpointProducers(), closedCount+len(c.writers)-c.counts["producer was released"]
		c.require(actual == expected && actual < closedCount/2, "the checkpoint has %d producers, expected %d", actual, expected)
		c.requireCount("append result: expired", 0)
	})
}

func TestDelayedDuplicateOfAClosedProducerIsNotStored(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.stopLoad()
		w := c.writers[0]
		for range 5 { // Closing a connection may lose the duplicate.
			c.waitForOutcome(w.submitCall(false))
			getWriterLink(w.session.GetActiveLink()).socket.peer.stalledUntil = c.now + 3*time.Second
			retried := w.submitCall(false)
			w.disconnect()
			c.waitForOutcome(retried)
			w.replaceProducer()
		}
		c.runFor(4 * time.Second)
		c.require(c.counts["retry was deduplicated"] > 0, "no duplicate has arrived")
		c.isLoadEnabled = true
	})
}

func TestLogThatARestartBringsBackIsNotReleased(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		n := c.n6.getNode()
		n.isMaintenanceSuspended, n.requestDelays = true, map[replication.DiskRequestKind]time.Duration{replication.DiskRecordSaved: time.Hour}
		c.runFor(time.Second)
		offset := n.log.GetState().End.Offset
		c.writeHistory(64 << 10)
		c.waitFor("every node has released the record", func() bool {
			return !slices.ContainsFunc(c.listHosts(kindNode), func(h *host) bool { return h.getNode().log.GetState().First.Offset <= offset })
		})
		c.runFor(time.Second)
		c.n6.killProcess()
		c.setPolicy("history_until_trim", "true")
		c.runFor(2 * time.Second)
		view := c.n4.getNode().core.GetReadView(c.n4.getNode().readClock())
		c.require(!view.IsReleased(offset), "n4 calls offset %d released, which the disk of n6 has", offset)
		c.n6.startProcess()
		c.require(c.n6.getNode().log.GetState().First.Offset <= offset, "the restart has not brought offset %d back", offset)
		c.waitFor("n4 has copied the record", func() bool { return c.n4.getNode().log.GetState().First.Offset <= offset })
	})
}
