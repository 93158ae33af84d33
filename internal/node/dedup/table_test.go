package dedup

import (
	"encoding/binary"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func makeProducerID(number int) ids.ProducerID {
	var id ids.ProducerID
	binary.LittleEndian.PutUint64(id[:], uint64(number)+1)
	return id
}

func addAppend(table *Table, request *wire.Append, offset ids.Offset, now time.Time) {
	table.Add(&record.Entry{Producer: request.Producer, Sequence: request.Sequence, UnresolvedCount: request.UnresolvedCount, Payload: request.Payload}, offset, now.Unix())
}

func TestProducerTableKeepsOrderAndRecognizesRetries(t *testing.T) {
	table := NewTable()
	nextOffset := ids.Offset(0)
	for index, step := range []struct {
		sequence        ids.Sequence
		unresolvedCount int
		expectedCode    wire.Code
		expectedOffset  ids.Offset
	}{
		{2, 1, wire.CodeOutOfOrder, 0}, // Sequence 1 was refused.
		{1, 0, wire.CodeOK, 0},
		{2, 1, wire.CodeOK, 1},
		{1, 0, wire.CodeOK, 0}, // A retry.
		{4, 1, wire.CodeOutOfOrder, 0},
		{4, 0, wire.CodeOK, 2}, // The producer gave up on sequence 3.
		{3, 0, wire.CodeStaleSequence, 0},
		{4, 0, wire.CodeOK, 2},
	} {
		request := &wire.Append{Producer: makeProducerID(0), Sequence: step.sequence, UnresolvedCount: step.unresolvedCount}
		code, offset, isDuplicate := table.ClassifyAppend(request)
		if code == wire.CodeOK && !isDuplicate {
			offset = nextOffset
			addAppend(table, request, offset, time.Time{})
			nextOffset++
		}
		if code != step.expectedCode || offset != step.expectedOffset {
			t.Fatalf("step %d: result is %s at offset %d, expected %s at offset %d", index, code, offset, step.expectedCode, step.expectedOffset)
		}
	}
}

// Any transmission may arrive again, at any later time, whatever has expired.
func TestProducerTableNeverStoresASequenceTwice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type key struct {
			producer ids.ProducerID
			sequence ids.Sequence
		}
		table := NewTable()
		now := time.Unix(1e9, 0)
		stored := map[key]ids.Offset{}
		lastSequences := map[ids.ProducerID]ids.Sequence{}
		var transmissions []wire.Append
		deliver := func(request *wire.Append) {
			code, offset, isDuplicate := table.ClassifyAppend(request)
			original, isStored := stored[key{request.Producer, request.Sequence}]
			switch {
			case isDuplicate && (!isStored || offset != original):
				t.Fatalf("sequence %d is reported at offset %d; stored: %t, at %d", request.Sequence, offset, isStored, original)
			case code == wire.CodeOK && !isDuplicate && isStored:
				t.Fatalf("sequence %d is accepted twice", request.Sequence)
			case code == wire.CodeOK && !isDuplicate:
				addAppend(table, request, ids.Offset(len(stored)), now)
				stored[key{request.Producer, request.Sequence}] = ids.Offset(len(stored))
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) {
				producer := makeProducerID(rapid.IntRange(0, 1).Draw(t, "producer"))
				lastSequences[producer]++
				transmissions = append(transmissions, wire.Append{
					Producer:        producer,
					Sequence:        lastSequences[producer],
					UnresolvedCount: rapid.IntRange(0, min(1, int(lastSequences[producer])-1)).Draw(t, "unresolved"),
					NotBefore:       ids.Offset(len(stored)),
				})
			},
			"deliver": func(t *rapid.T) {
				if len(transmissions) == 0 {
					t.Skip()
				}
				deliver(&transmissions[rapid.IntRange(0, len(transmissions)-1).Draw(t, "transmission")])
			},
			"expire": func(*rapid.T) {
				now = now.Add(producerLifetime + time.Second)
				table.expireIdle(now)
			},
		})
	})
}

func TestProducerTableEvictsTheLeastRecentProducers(t *testing.T) {
	table := NewTable()
	const producerCount = 2 * maxProducerCount
	for number := range producerCount {
		addAppend(table, &wire.Append{Producer: makeProducerID(number), Sequence: 1}, ids.Offset(number), time.Time{})
	}
	if len(table.producers) > maxProducerCount {
		t.Errorf("table has %d producers, expected at most %d", len(table.producers), maxProducerCount)
	}
	if code, _, _ := table.ClassifyAppend(&wire.Append{Producer: makeProducerID(0), Sequence: 1}); code != wire.CodeExpired {
		t.Errorf("retry of an evicted producer gives %s, expected %s", code, wire.CodeExpired)
	}
	oldestRetained := producerCount - retainedProducerCount
	_, offset, isDuplicate := table.ClassifyAppend(&wire.Append{Producer: makeProducerID(oldestRetained), Sequence: 1})
	if !isDuplicate || offset != ids.Offset(oldestRetained) {
		t.Errorf("retry of a retained producer gives offset %d, duplicate %t; expected offset %d", offset, isDuplicate, oldestRetained)
	}
}

func TestReleaseAffectsNoOtherProducer(t *testing.T) {
	table := NewTable()
	for number := range 3 {
		addAppend(table, &wire.Append{Producer: makeProducerID(number), Sequence: 1}, ids.Offset(number), time.Time{})
	}
	table.Release(makeProducerID(0))
	table.Release(makeProducerID(9))
	addAppend(table, &wire.Append{Producer: makeProducerID(3), Sequence: 1}, 3, time.Time{})
	require.Equal(t, "producer count", len(table.producers), 3)
	for number := 1; number <= 4; number++ {
		code, offset, isDuplicate := table.ClassifyAppend(&wire.Append{Producer: makeProducerID(number), Sequence: 1})
		if code != wire.CodeOK || isDuplicate != (number < 4) || isDuplicate && offset != ids.Offset(number) {
			t.Errorf("producer %d: result is %s at offset %d, duplicate %t", number, code, offset, isDuplicate)
		}
	}
}
