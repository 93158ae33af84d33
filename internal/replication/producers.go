package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/ids"
	"github.com/epochlog/epochlog/internal/record"
	"github.com/epochlog/epochlog/internal/wire"
)

const (
	// A producer is remembered until it has been idle for producerLifetime, or
	// is no longer among the retainedProducerCount most recent ones.
	producerLifetime      = time.Hour
	retainedProducerCount = 1 << 16
	// maxProducerCount leaves room, so that eviction sorts rarely.
	maxProducerCount = retainedProducerCount + retainedProducerCount/4
)

// producerTable deduplicates appends. A new primary gets it from a
// producerReplay.
type producerTable struct {
	producers     []record.Producer
	indexes       map[ids.ProducerID]int
	expiredBefore ids.Offset
}

func newProducerTable(checkpoint record.Checkpoint) *producerTable {
	table := &producerTable{producers: checkpoint.Producers, expiredBefore: checkpoint.ExpiredBefore}
	table.rebuildIndexes()
	return table
}

func (t *producerTable) rebuildIndexes() {
	t.indexes = make(map[ids.ProducerID]int, len(t.producers))
	for index := range t.producers {
		t.indexes[t.producers[index].ID] = index
	}
}

// classifyAppend looks up a request. With CodeOK it is new, unless isDuplicate says
// that it is already stored at offset.
func (t *producerTable) classifyAppend(request *wire.Append) (code wire.Code, offset ids.Offset, isDuplicate bool) {
	if request.Producer == (ids.ProducerID{}) {
		return wire.CodeOK, 0, false
	}
	index, isKnown := t.indexes[request.Producer]
	if !isKnown && request.NotBefore < t.expiredBefore {
		return wire.CodeExpired, 0, false
	}
	if isKnown {
		producer := &t.producers[index]
		lastSequence := getLastAppend(producer).Sequence
		if request.Sequence == lastSequence+1 {
			return wire.CodeOK, 0, false
		}
		if request.Sequence <= lastSequence {
			for _, stored := range producer.Appends {
				if stored.Sequence == request.Sequence {
					return wire.CodeOK, stored.Offset, true
				}
			}
			return wire.CodeStaleSequence, 0, false
		}
	}
	if request.UnresolvedCount > 0 {
		return wire.CodeOutOfOrder, 0, false
	}
	return wire.CodeOK, 0, false
}

// add records that entry was stored at offset.
func (t *producerTable) add(entry *record.Entry, offset ids.Offset, unixSeconds int64) {
	if entry.Producer == (ids.ProducerID{}) {
		return
	}
	index, isKnown := t.indexes[entry.Producer]
	if !isKnown {
		if len(t.producers) >= maxProducerCount {
			t.keepMostRecent(retainedProducerCount)
		}
		index = len(t.producers)
		t.indexes[entry.Producer] = index
		t.producers = append(t.producers, record.Producer{ID: entry.Producer})
	}
	producer := &t.producers[index]
	producer.LastActive = unixSeconds
	producer.Appends = slices.DeleteFunc(producer.Appends, func(stored record.ProducerAppend) bool {
		return entry.Sequence-stored.Sequence > ids.Sequence(entry.UnresolvedCount)
	})
	producer.Appends = append(producer.Appends, record.ProducerAppend{Sequence: entry.Sequence, Offset: offset})
}

// expireIdle forgets idle producers. A wrong clock cannot cause a duplicate,
// only a CodeExpired.
func (t *producerTable) expireIdle(now time.Time) {
	cutoff := now.Add(-producerLifetime).Unix()
	t.expire(func(producer *record.Producer) bool { return producer.LastActive < cutoff })
}

func (t *producerTable) keepMostRecent(count int) {
	slices.SortFunc(t.producers, func(left, right record.Producer) int {
		return cmp.Compare(getLastAppend(&right).Offset, getLastAppend(&left).Offset)
	})
	cutoff := getLastAppend(&t.producers[count]).Offset
	t.expire(func(producer *record.Producer) bool { return getLastAppend(producer).Offset <= cutoff })
}

func (t *producerTable) expire(isExpired func(*record.Producer) bool) {
	previousCount := len(t.producers)
	kept := t.producers[:0]
	for index := range t.producers {
		if producer := &t.producers[index]; isExpired(producer) {
			t.expiredBefore = max(t.expiredBefore, getLastAppend(producer).Offset+1)
		} else {
			kept = append(kept, *producer)
		}
	}
	clear(t.producers[len(kept):])
	t.producers = kept
	if len(kept) < previousCount {
		t.rebuildIndexes()
	}
}

func getLastAppend(producer *record.Producer) record.ProducerAppend {
	return producer.Appends[len(producer.Appends)-1]
}
