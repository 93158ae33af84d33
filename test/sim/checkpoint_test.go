package sim

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// addIdleProducers makes producerCount producers append one record each. None is released, as with HTTP writers.
func (c *scenario) addIdleProducers(producerCount int) {
	primary := c.n1.getNode()
	session := &nodeSession{shell: primary.hostShell, sim: c.logSimulation, socket: &socket{isClosed: true}}
	for index := range producerCount {
		id := ids.ProducerID{len(ids.ProducerID{}) - 1: 1}
		binary.LittleEndian.PutUint64(id[:], uint64(index))
		data := binary.LittleEndian.AppendUint32(nil, uint32(len(c.calls)))
		c.calls = append(c.calls, &call{
			index: len(c.calls), log: c.logSimulation, records: [][]byte{data}, expectedOffset: wire.AnyOffset,
			timeline: c.getNewestTimeline(), isComplete: true,
		})
		payload := record.Payload(nil).AppendRecord(data)
		session.serveAppend(primary, wire.Append{
			Producer: id, Sequence: 1, NotBefore: wire.AnyOffset, ExpectedOffset: wire.AnyOffset, Checksum: payload.ComputeChecksum(), Payload: payload,
		})
		if index%1000 == 0 {
			c.runFor(time.Millisecond)
		}
	}
}

// Each segment starts with a checkpoint of the producer table. One copy of it takes 17 ms, and all eleven take 183 ms.
func TestCheckpointDelaysCommitsOnlyByTheCopiesOfTheCommitSet(t *testing.T) {
	runScenario(t, func(p *parameters) {
		configureBulkLoad(p)
		p.nodeSites = []int{0, 0, 0, 0, 0, 0, 1, 1, 1, 2, 2, 2}
		p.policy.ForbidsAutomaticRelay, p.policy.SegmentBytes = true, 9<<20
	}, func(c *scenario) {
		c.n1.egress.bytesPerSecond = 125_000_000
		c.addIdleProducers(1 << 16)
		log := c.n1.getNode().log
		previous := log.GetState().LastCheckpoint
		c.waitFor("a segment starts", func() bool { return log.GetState().LastCheckpoint != previous })
		since, checkpointBytes := c.now-time.Millisecond, log.GetState().End.Position-log.GetState().LastCheckpoint.Position
		c.require(checkpointBytes > 2_000_000, "the checkpoint has %d bytes, expected over 2 MB", checkpointBytes)
		added := c.measureInterface(c.n1, 400*time.Millisecond).addedDelay
		c.require(added <= maxQueueDelay, "lower classes add %v to the queue, expected at most %v", added, maxQueueDelay)
		c.require(c.measureWorstPause(since) <= maxPause/2, "writes paused for %v, expected at most %v", c.measureWorstPause(since), maxPause/2)
	})
}
