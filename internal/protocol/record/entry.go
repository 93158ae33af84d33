package record

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// Payload is a sequence of records, each a uvarint length and that many bytes.
// A client encodes it, and it reaches the log unchanged.
type Payload []byte

// AppendRecord returns the payload extended by one record.
func (p Payload) AppendRecord(data []byte) Payload {
	return append(binary.AppendUvarint(p, uint64(len(data))), data...)
}

// ComputeChecksum returns the checksum with which a writer sends the payload.
func (p Payload) ComputeChecksum() Checksum { return Checksum(0).Extend(p) }

// Measure validates the payload, and returns its record count and the size of
// its largest record.
func (p Payload) Measure() (recordCount, largestBytes int, err error) {
	for input := (Decoder{data: p}); len(input.data) > 0; recordCount++ {
		largestBytes = max(largestBytes, len(input.ReadBytes(input.ReadUvarint())))
		if input.failed {
			return 0, 0, fmt.Errorf("%w: record %d extends past the payload", ErrCorrupt, recordCount)
		}
	}
	return recordCount, largestBytes, nil
}

// Cut returns the first record of a valid payload, aliasing it, and the rest.
func (p Payload) Cut() (data []byte, rest Payload) {
	input := Decoder{data: p}
	data = input.ReadBytes(input.ReadUvarint())
	return data, input.data
}

// Records iterates over the records, aliasing the payload. It stops at the
// first malformed one; Measure detects that case.
func (p Payload) Records() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for input := (Decoder{data: p}); len(input.data) > 0; {
			data := input.ReadBytes(input.ReadUvarint())
			if input.failed || !yield(data) {
				return
			}
		}
	}
}

// Entry is one atomic append inside a KindRecords batch. It is encoded as the
// 16-byte producer ID, then uvarints for the sequence, the unresolved count,
// the record count and the payload length, then the payload.
type Entry struct {
	Producer ids.ProducerID
	Sequence ids.Sequence
	// UnresolvedCount is Sequence minus the oldest sequence that the producer
	// may still retry. Deduplication forgets the older ones.
	UnresolvedCount int
	RecordCount     int
	Payload         Payload
}

// AppendTo appends the encoded entry to body.
func (e *Entry) AppendTo(body []byte) []byte { return append(e.AppendPrefix(body), e.Payload...) }

// AppendPrefix appends the encoded entry up to, but not including, its payload.
func (e *Entry) AppendPrefix(body []byte) []byte {
	body = append(body, e.Producer[:]...)
	body = binary.AppendUvarint(body, uint64(e.Sequence))
	body = binary.AppendUvarint(body, uint64(e.UnresolvedCount))
	body = binary.AppendUvarint(body, uint64(e.RecordCount))
	return binary.AppendUvarint(body, uint64(len(e.Payload)))
}

// Entries iterates over the entries of the batch, and stops after the first
// error. A control batch has none.
func (b Batch) Entries() iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		if b.Kind != KindRecords {
			return
		}
		for input := (Decoder{data: b.Body()}); len(input.data) > 0; {
			var entry Entry
			entry.Producer = input.ReadProducerID()
			entry.Sequence = ids.Sequence(input.ReadUvarint())
			entry.UnresolvedCount = int(input.ReadUvarint())
			entry.RecordCount = int(input.ReadUvarint())
			entry.Payload = input.ReadBytes(input.ReadUvarint())
			if input.failed {
				yield(Entry{}, fmt.Errorf("%w: entry extends past the batch at position %d", ErrCorrupt, b.Start.Position))
				return
			}
			if !yield(entry, nil) {
				return
			}
		}
	}
}

// ListEntryEnds appends to ends the offset after each entry of a verified batch.
func (b Batch) ListEntryEnds(ends []ids.Offset) []ids.Offset {
	offset := b.Start.Offset
	for entry, err := range b.Entries() {
		if err != nil {
			break
		}
		offset += ids.Offset(entry.RecordCount)
		ends = append(ends, offset)
	}
	return ends
}

// Records iterates over the offset and data of each record of a verified
// batch, aliasing its bytes.
func (b Batch) Records() iter.Seq2[ids.Offset, []byte] {
	return func(yield func(ids.Offset, []byte) bool) {
		offset := b.Start.Offset
		for entry, err := range b.Entries() {
			if err != nil {
				return
			}
			for data := range entry.Payload.Records() {
				if !yield(offset, data) {
					return
				}
				offset++
			}
		}
	}
}
