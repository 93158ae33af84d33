// Package dedup recognizes retried appends, so that each is stored once.
package dedup

import (
	"slices"
	"sort"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/epochlog/epochlog/internal/node/consumers"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// A producer is remembered until it is released, has been idle for
	// producerLifetime, or is no longer among the retainedProducerCount most
	// recent ones.
	producerLifetime      = time.Hour
	retainedProducerCount = 1 << 16
	// maxProducerCount leaves room, so that eviction scans the table rarely.
	maxProducerCount = retainedProducerCount + retainedProducerCount/16
	// A longer step between two batches than maxClockStep is not idle time: it may be another clock, or one that was set.
	maxClockStep = time.Minute
	// maxCheckpointBytes bounds the table in a checkpoint.
	maxCheckpointBytes = 16 << 20
)

// Table deduplicates appends. A new primary gets it from a
// Replay.
type Table struct {
	// Consumers is here because the same checkpoints and the same Replay carry it.
	Consumers consumers.Table
	// producers is in no order. The elements beyond its length keep their
	// Appends for reuse.
	producers     []record.Producer
	indexes       map[ids.ProducerID]int
	expiredBefore ids.Offset
	// unixSeconds is the time of the last append or checkpoint.
	unixSeconds int64
	// lastProducer appended the last record. It is zero if that had no producer, or precedes the replayed checkpoint.
	lastProducer ids.ProducerID
}

// HasAppendedLast reports whether the producer is known to have appended the log's last record.
func (t *Table) HasAppendedLast(id ids.ProducerID) bool {
	return id == t.lastProducer && id != ids.ProducerID{}
}

// NewTable returns the table of an empty log.
func NewTable() *Table {
	return &Table{indexes: map[ids.ProducerID]int{}}
}

// reset empties the table and keeps its memory.
func (t *Table) reset(expiredBefore ids.Offset) {
	clear(t.indexes)
	t.producers, t.expiredBefore, t.lastProducer = t.producers[:0], expiredBefore, ids.ProducerID{}
}

// insert returns the index of a new entry, which has no append yet.
func (t *Table) insert(id ids.ProducerID) int {
	index := len(t.producers)
	t.producers = slices.Grow(t.producers, 1)[:index+1]
	t.producers[index] = record.Producer{ID: id, Appends: t.producers[index].Appends[:0]}
	t.indexes[id] = index
	return index
}

// restore copies a producer of a checkpoint into the table.
func (t *Table) restore(source *record.Producer) {
	index := t.insert(source.ID)
	producer := &t.producers[index]
	producer.LastActive, producer.Appends = source.LastActive, append(producer.Appends, source.Appends...)
	producer.LastChecksum, producer.HasLastChecksum = source.LastChecksum, source.HasLastChecksum
}

// remove puts the last entry at index.
func (t *Table) remove(index int) {
	lastIndex := len(t.producers) - 1
	t.producers[index], t.producers[lastIndex] = t.producers[lastIndex], t.producers[index]
	t.indexes[t.producers[index].ID] = index
	delete(t.indexes, t.producers[lastIndex].ID)
	t.producers = t.producers[:lastIndex]
}

// Release forgets a producer of which no transmission can arrive any more.
// Unlike an expiry it leaves expiredBefore alone, which would make the retries
// of other producers' first appends end as unknown.
func (t *Table) Release(id ids.ProducerID) (wasKnown bool) {
	index, wasKnown := t.indexes[id]
	if wasKnown {
		t.remove(index)
	}
	return wasKnown
}

// ClassifyAppend looks up a request. With CodeOK it is new, unless isDuplicate says
// that it is already stored at offset. With CodeChecksumMismatch, another append has its
// sequence, and is stored at offset.
func (t *Table) ClassifyAppend(request *wire.Append) (code wire.Code, offset ids.Offset, isDuplicate bool) {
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
				if stored.Sequence != request.Sequence {
					continue
				}
				// Callers choose sequences only over HTTP, where only the last one can be retried.
				hasOtherPayload := stored.Sequence == lastSequence && producer.HasLastChecksum && producer.LastChecksum != hashPayload(request.Payload)
				if hasOtherPayload {
					return wire.CodeChecksumMismatch, stored.Offset, false
				}
				return wire.CodeOK, stored.Offset, true
			}
			return wire.CodeStaleSequence, 0, false
		}
	}
	if request.UnresolvedCount > 0 {
		return wire.CodeOutOfOrder, 0, false
	}
	return wire.CodeOK, 0, false
}

// hashPayload is no CRC32C, which is equal for all records of one length that end with their own.
func hashPayload(payload record.Payload) record.Checksum {
	return record.Checksum(xxhash.Sum64(payload))
}

// Add records that entry was stored at offset.
func (t *Table) Add(entry *record.Entry, offset ids.Offset, unixSeconds int64) {
	t.lastProducer = entry.Producer
	if t.advanceClock(unixSeconds); entry.Producer == (ids.ProducerID{}) {
		return
	}
	index, isKnown := t.indexes[entry.Producer]
	if !isKnown {
		if len(t.producers) >= maxProducerCount {
			t.keepMostRecent(retainedProducerCount)
		}
		index = t.insert(entry.Producer)
	}
	producer := &t.producers[index]
	// A pipelined append is not from HTTP, so it needs no hash.
	if producer.LastActive, producer.LastChecksum, producer.HasLastChecksum = unixSeconds, 0, entry.UnresolvedCount == 0; producer.HasLastChecksum {
		producer.LastChecksum = hashPayload(entry.Payload)
	}
	producer.Appends = slices.DeleteFunc(producer.Appends, func(stored record.ProducerAppend) bool {
		return entry.Sequence-stored.Sequence > ids.Sequence(entry.UnresolvedCount)
	})
	producer.Appends = append(producer.Appends, record.ProducerAppend{Sequence: entry.Sequence, Offset: offset})
}

func (t *Table) advanceClock(unixSeconds int64) {
	if step := unixSeconds - t.unixSeconds; max(step, -step) > int64(maxClockStep/time.Second) {
		for index := range t.producers {
			t.producers[index].LastActive += step
		}
	}
	t.unixSeconds = unixSeconds
}

// expireIdle forgets idle producers. A wrong clock cannot cause a duplicate,
// only a CodeExpired.
func (t *Table) expireIdle(now time.Time) {
	cutoff := now.Add(-producerLifetime).Unix()
	t.expire(func(producer *record.Producer) bool { return producer.LastActive < cutoff })
}

// keepMostRecent finds its cutoff by bisection, which is several times faster than sorting.
func (t *Table) keepMostRecent(count int) {
	offsets := make([]ids.Offset, len(t.producers))
	for index := range t.producers {
		offsets[index] = getLastAppend(&t.producers[index]).Offset
	}
	oldest := slices.Min(offsets)
	cutoff := oldest + ids.Offset(sort.Search(int(slices.Max(offsets)-oldest), func(distance int) bool {
		return countOffsetsAbove(offsets, oldest+ids.Offset(distance)) <= count
	}))
	t.expire(func(producer *record.Producer) bool { return getLastAppend(producer).Offset <= cutoff })
}

func countOffsetsAbove(offsets []ids.Offset, limit ids.Offset) (count int) {
	for _, offset := range offsets {
		if offset > limit {
			count++
		}
	}
	return count
}

func (t *Table) expire(isExpired func(*record.Producer) bool) {
	for index := len(t.producers) - 1; index >= 0; index-- {
		if producer := &t.producers[index]; isExpired(producer) {
			t.expiredBefore = max(t.expiredBefore, getLastAppend(producer).Offset+1)
			t.remove(index)
		}
	}
}

func getLastAppend(producer *record.Producer) record.ProducerAppend {
	return producer.Appends[len(producer.Appends)-1]
}

// AppendCheckpoint expires the producers that are idle or do not fit, and appends a checkpoint's body to buffer.
func (t *Table) AppendCheckpoint(now time.Time, buffer []byte, terms record.TermHistory) []byte {
	t.advanceClock(now.Unix())
	t.expireIdle(now)
	for start := len(buffer); ; t.keepMostRecent(len(t.producers) / 2) {
		checkpoint := record.Checkpoint{Terms: terms, ExpiredBefore: t.expiredBefore, Producers: t.producers, Consumers: t.Consumers.List()}
		if buffer = checkpoint.AppendTo(buffer[:start]); len(buffer) <= maxCheckpointBytes {
			return buffer
		}
	}
}
