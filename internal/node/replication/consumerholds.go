package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/consumers"
	"github.com/epochlog/epochlog/internal/node/history"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// This file describes the named consumers to package history and to operators.

func (p *primary) hasConsumers() bool {
	return p.sequencer.producers != nil && len(p.sequencer.producers.Consumers.List()) > 0
}

// mustEnableConsumers is also true if the witnesses have lost that change.
func (p *primary) mustEnableConsumers() bool {
	return !p.node.GetConfiguration().HasConsumers && (p.isEnablingConsumers || p.hasConsumers())
}

// describeConsumerHold returns nil for a log that has never had a consumer.
func (p *primary) describeConsumerHold() *retention.ConsumerHold {
	switch configuration := p.node.GetConfiguration(); {
	case !configuration.HasConsumers && !p.hasConsumers():
		return nil
	case !p.hasSavedConsumers():
		return &retention.ConsumerHold{Offset: configuration.GetConsumerFloor(), IsUnknown: true}
	default:
		return &retention.ConsumerHold{Offset: p.findConsumerHold()}
	}
}

// findConsumerHold returns the lowest offset that a consumer holds, whichever of the unsaved requests survive.
func (p *primary) findConsumerHold() ids.Offset {
	configuration := p.node.GetConfiguration()
	hold := p.sequencer.producers.Consumers.FindHold(configuration)
	for _, waiter := range p.consumerWaiters {
		if waiter.previousHold >= configuration.GetConsumerFloor() {
			hold = min(hold, waiter.previousHold)
		}
	}
	return hold
}

// consumerDescriber has what the descriptions of one moment share.
type consumerDescriber struct {
	primary     *primary
	replica     history.Replica
	policyStart ids.Position
}

func (p *primary) newConsumerDescriber(now time.Time) *consumerDescriber {
	d := &consumerDescriber{primary: p, replica: p.node.describeReplica(now)}
	d.policyStart = p.node.keeper.FindPolicyStart(&d.replica)
	return d
}

func (d *consumerDescriber) describe(consumer *record.Consumer) wire.ConsumerStatus {
	configuration, next := d.replica.Configuration, consumer.NextOffset
	status := wire.ConsumerStatus{
		Name: consumer.Name, ID: consumer.ID, Owner: consumer.Owner, State: consumers.GetState(consumer, configuration),
		NextOffset: next, LagRecords: uint64(d.replica.Saved.Offset - min(d.replica.Saved.Offset, next)),
		HeldBytes: d.primary.planner.MeasureConsumerHold(&d.replica, d.policyStart, consumers.GetHold(consumer, configuration)),
	}
	if next > 0 {
		cursor := wire.Cursor{Offset: next - 1, Term: d.primary.findTerm(next - 1), Cluster: configuration.Cluster}
		status.Cursor = cursor.InLog(configuration.Log, configuration.Name)
	}
	return status
}

func (p *primary) listConsumers(now time.Time) []wire.ConsumerStatus {
	all, describer := p.sequencer.producers.Consumers.List(), p.newConsumerDescriber(now)
	statuses := make([]wire.ConsumerStatus, len(all))
	for index := range all {
		statuses[index] = describer.describe(&all[index])
	}
	return statuses
}

// summarizeConsumers returns nil unless the log is known to have one, or the hold of one.
func (p *primary) summarizeConsumers(now time.Time) *wire.ConsumerSummary {
	if !p.hasSavedConsumers() || !p.hasConsumers() && p.findConsumerHold() == ids.UnboundedOffset {
		return nil
	}
	all, describer, configuration := p.sequencer.producers.Consumers.List(), p.newConsumerDescriber(now), p.node.GetConfiguration()
	summary := &wire.ConsumerSummary{Count: len(all), Slowest: []wire.ConsumerStatus{}}
	var slowest []*record.Consumer
	compareLag := func(left, right *record.Consumer) int {
		return cmp.Or(cmp.Compare(left.NextOffset, right.NextOffset), cmp.Compare(left.Name, right.Name))
	}
	for index := range all {
		consumer := &all[index]
		switch consumers.GetState(consumer, configuration) {
		case wire.ConsumerDiverged:
			summary.DivergedCount++
		case wire.ConsumerHoldDropped:
			summary.HoldDroppedCount++
		case wire.ConsumerActive:
		}
		isSlower := len(slowest) < wire.MaxSlowestConsumers || compareLag(consumer, slowest[len(slowest)-1]) < 0
		if isSlower && consumers.GetHold(consumer, configuration) != ids.UnboundedOffset {
			rank, _ := slices.BinarySearchFunc(slowest, consumer, compareLag)
			slowest = slices.Insert(slowest, rank, consumer)[:min(len(slowest)+1, wire.MaxSlowestConsumers)]
		}
	}
	for _, consumer := range slowest {
		summary.Slowest = append(summary.Slowest, describer.describe(consumer))
	}
	summary.HeldBytes = p.planner.MeasureConsumerHold(&describer.replica, describer.policyStart, p.findConsumerHold())
	return summary
}
