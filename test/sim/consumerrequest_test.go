package sim

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func newCreation(settings wire.ConsumerSettings) replication.ConsumerRequest {
	return replication.ConsumerRequest{Operation: replication.ConsumerCreate, Settings: settings}
}

// callWithRevision acts as the Go client does, and returns the attempt that has succeeded.
func (c *scenario) callWithRevision(request replication.ConsumerRequest) replication.ConsumerRequest {
	request.Revision = &wire.ConsumerRevision{}
	conflict := c.callConsumer(request)
	c.require(conflict.Refusal != nil && conflict.Refusal.Code == wire.CodeConflict, "the first attempt gives %+v, expected a conflict", conflict)
	request.Revision = &conflict.Revision
	result := c.callConsumer(request)
	c.require(result.IsChanged, "the second attempt changed nothing: %v", result.Refusal)
	return request
}

func TestLateCopyOfAConsumerRequestChangesNothing(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		var sent []replication.ConsumerRequest
		repeatSent := func() {
			for index, late := range sent {
				c.require(!c.callConsumer(late).IsChanged, "request %d of %d was applied again", index, len(sent))
			}
		}
		creation, deletion := newCreation(wire.ConsumerSettings{AtEnd: true}), replication.ConsumerRequest{Operation: replication.ConsumerDelete}
		for _, request := range []replication.ConsumerRequest{creation, newCreation(wire.ConsumerSettings{AtEnd: true, Reset: true}), deletion, creation, deletion} {
			sent = append(sent, c.callWithRevision(request))
			repeatSent()
			c.switchOver()
			repeatSent()
		}
	})
}

func TestResetWithoutAStartSkipsNoHeldRecord(t *testing.T) {
	runScenario(t, keepHistory, func(c *scenario) {
		created := c.createStoppedConsumer()
		for _, settings := range []wire.ConsumerSettings{{Reset: true, Owner: "owner"}, {Reset: true, Owner: "owner"}, {Reset: true}} {
			reset := c.callConsumer(newCreation(settings)).Consumer
			c.require(reset.NextOffset == created.NextOffset && reset.State == wire.ConsumerActive, "%+v gives %+v, expected offset %d", settings, reset, created.NextOffset)
			c.commitChange(topology.Change{Kind: topology.KindTrim, Offset: c.getNewestTimeline().getSavedOffset()})
			c.runFor(time.Second)
		}
		c.deleteConsumer()
	})
}

func TestLongerWindowRestoresDroppedHolds(t *testing.T) {
	runScenario(t, func(p *parameters) { giveLongWindow(p); p.policy.MaxHoldBytes = 16 << 10 }, func(c *scenario) {
		c.createStoppedConsumer()
		c.waitFor("the hold is dropped", func() bool { return c.getNewest().ConsumerFloor > 0 })
		c.setPolicy("history_until_trim", "true")
		c.waitFor("the hold is restored", func() bool { return c.resumeConsumer().Consumer.State == wire.ConsumerActive })
		c.deleteConsumer()
		created := c.callConsumer(newCreation(wire.ConsumerSettings{})).Consumer
		c.require(created.NextOffset == 0 && created.State == wire.ConsumerActive, "a new consumer is %+v, expected it at offset 0", created)
		c.deleteConsumer()
	})
}

func TestLongerWindowRestoresTheHoldOfAConsumerThatHasCommittedWithoutOne(t *testing.T) {
	runScenario(t, func(p *parameters) { giveLongWindow(p); p.policy.MaxHoldBytes = 16 << 10 }, func(c *scenario) {
		created := c.createStoppedConsumer()
		c.waitFor("the hold is dropped", func() bool { return c.getNewest().ConsumerFloor > created.NextOffset+1 })
		commit := wire.ConsumerCommit{ID: created.ID, Cursor: wire.Cursor{Offset: created.NextOffset, Term: created.Cursor.Term}}
		committed := c.callConsumer(replication.ConsumerRequest{Operation: replication.ConsumerCommit, Commit: commit})
		c.require(committed.Consumer.State == wire.ConsumerHoldDropped, "the commit gives %+v, refusal %v", committed.Consumer, committed.Refusal)
		c.stopLoad()
		c.setPolicy("history_until_trim", "true")
		c.waitFor("the hold is restored", func() bool { return !c.getNewestTimeline().consumers[scenarioConsumer].IsHoldDropped })
		c.isLoadEnabled = true
		c.deleteConsumer()
	})
}

func TestConsumerStartsInTheArchiveWithoutAHold(t *testing.T) {
	runScenario(t, useArchiveForever, func(c *scenario) {
		c.saveBytes(48 << 10)
		c.waitFor("the primary has released log", func() bool { return c.n1.getNode().first > 16<<10 })
		creation := newCreation(wire.ConsumerSettings{From: new(ids.Offset(1)), Reset: true})
		result := c.callConsumer(creation)
		c.require(result.Consumer.NextOffset == 1 && result.Consumer.State == wire.ConsumerHoldDropped, "the result is %+v, refusal %v", result.Consumer, result.Refusal)
		c.commitChange(topology.Change{Kind: topology.KindTrim, Offset: 2, AllowHistoryLoss: true})
		c.runFor(time.Second)
		refusal := c.callConsumer(creation).Refusal
		c.require(refusal != nil && refusal.Code == wire.CodeReleased, "after a forced trim, the refusal is %v, expected released", refusal)
		c.deleteConsumer()
	})
}
