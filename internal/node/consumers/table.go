// Package consumers holds the named consumers of one log. Their states are entries of that log which take no
// offset, and each checkpoint repeats them. See journal/named-consumers.md.
package consumers

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// MaxCount bounds the consumers of one log, and so a checkpoint.
const MaxCount = 20_000

// Table is the result of a prefix of the log. Its zero value is empty.
type Table struct {
	consumers []record.Consumer
	indexes   map[string]int
}

// Reset replaces the table's contents with those of a checkpoint.
func (t *Table) Reset(consumers []record.Consumer) {
	clear(t.indexes)
	t.consumers = t.consumers[:0]
	for _, consumer := range consumers {
		t.Apply(consumer)
	}
}

// Apply stores a state, or removes the consumer of a tombstone.
func (t *Table) Apply(consumer record.Consumer) {
	switch index, isKnown := t.indexes[consumer.Name]; {
	case consumer.IsDeleted && isKnown:
		last := t.consumers[len(t.consumers)-1]
		t.consumers[index], t.indexes[last.Name] = last, index
		t.consumers = t.consumers[:len(t.consumers)-1]
		delete(t.indexes, consumer.Name)
	case consumer.IsDeleted:
	case isKnown:
		t.consumers[index] = consumer
	default:
		if t.indexes == nil {
			t.indexes = map[string]int{}
		}
		t.indexes[consumer.Name], t.consumers = len(t.consumers), append(t.consumers, consumer)
	}
}

// Find returns the consumer with that name.
func (t *Table) Find(name string) (consumer record.Consumer, isFound bool) {
	if index, isKnown := t.indexes[name]; isKnown {
		return t.consumers[index], true
	}
	return record.Consumer{}, false
}

// List returns the table's own slice, which the next Apply changes.
func (t *Table) List() []record.Consumer { return t.consumers }

// FindHold returns the lowest offset that a consumer holds, or ids.UnboundedOffset.
func (t *Table) FindHold(configuration *topology.Configuration) ids.Offset {
	hold := ids.UnboundedOffset
	for index := range t.consumers {
		hold = min(hold, GetHold(&t.consumers[index], configuration))
	}
	return hold
}

// GetHold returns the offset from which the nodes keep the log for consumer, or ids.UnboundedOffset.
func GetHold(consumer *record.Consumer, configuration *topology.Configuration) ids.Offset {
	if consumer.IsHoldDropped || consumer.NextOffset < configuration.GetConsumerFloor() {
		return ids.UnboundedOffset
	}
	return consumer.NextOffset
}

// GetState takes any later override for a divergence. That removes a consumer's last commits together with the
// records that they cover, so the stored cursor is always in the log, and cannot show what the consumer has read since.
func GetState(consumer *record.Consumer, configuration *topology.Configuration) wire.ConsumerState {
	switch {
	case !configuration.KeepsSavedLogOf(consumer.Term):
		return wire.ConsumerDiverged
	case GetHold(consumer, configuration) == ids.UnboundedOffset:
		return wire.ConsumerHoldDropped
	default:
		return wire.ConsumerActive
	}
}
