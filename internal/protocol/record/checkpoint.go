package record

import (
	"encoding/binary"
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// Checkpoint is the body of a KindCheckpoint batch: all that a node needs to
// know about the log before it. Every segment starts with one, so releasing
// older segments loses no state and seeding copies nothing but log.
//
// Every field is a uvarint, except the 16-byte producer ID:
//
//	term count, then for each: term, position, offset
//	expired-before offset
//	producer count, then for each: ID, last-active time, append count,
//	    then for each append: sequence, offset
//	only if there are consumers: their count, then each Consumer
//
// LastChecksum is encoded as the offset of a leading append of sequence 0, which no
// producer uses. A build that does not know it drops it at the producer's next append.
type Checkpoint struct {
	// Terms covers the batches before the checkpoint.
	Terms TermHistory
	// ExpiredBefore is above the offset of every append whose producer was
	// dropped from Producers.
	ExpiredBefore ids.Offset
	Producers     []Producer
	Consumers     []Consumer
}

// Producer is the deduplication state of one writer.
type Producer struct {
	ID ids.ProducerID
	// LastActive is the time of its last append, in Unix seconds.
	LastActive int64
	// Appends lists the appends that it may still retry, oldest first. It is
	// never empty.
	Appends []ProducerAppend
	// LastChecksum is the lower half of the XXH64 of the last append's payload. Earlier releases stored none.
	LastChecksum    Checksum
	HasLastChecksum bool
}

// ProducerAppend maps a sequence to the first offset that it was given.
type ProducerAppend struct {
	Sequence ids.Sequence
	Offset   ids.Offset
}

// AppendTo appends the encoded checkpoint to body.
func (c *Checkpoint) AppendTo(body []byte) []byte {
	body = binary.AppendUvarint(body, uint64(len(c.Terms)))
	for _, term := range c.Terms {
		body = binary.AppendUvarint(body, uint64(term.Term))
		body = binary.AppendUvarint(body, uint64(term.Start.Position))
		body = binary.AppendUvarint(body, uint64(term.Start.Offset))
	}
	body = binary.AppendUvarint(body, uint64(c.ExpiredBefore))
	body = binary.AppendUvarint(body, uint64(len(c.Producers)))
	for index := range c.Producers {
		producer := &c.Producers[index]
		body = append(body, producer.ID[:]...)
		body = binary.AppendUvarint(body, uint64(producer.LastActive))
		if producer.HasLastChecksum {
			body = binary.AppendUvarint(body, uint64(len(producer.Appends)+1))
			body = binary.AppendUvarint(binary.AppendUvarint(body, 0), uint64(producer.LastChecksum))
		} else {
			body = binary.AppendUvarint(body, uint64(len(producer.Appends)))
		}
		for _, stored := range producer.Appends {
			body = binary.AppendUvarint(body, uint64(stored.Sequence))
			body = binary.AppendUvarint(body, uint64(stored.Offset))
		}
	}
	if len(c.Consumers) > 0 {
		body = binary.AppendUvarint(body, uint64(len(c.Consumers)))
	}
	for index := range c.Consumers {
		body = c.Consumers[index].appendTo(body)
	}
	return body
}

// ParseCheckpointTerms decodes only the term history of a checkpoint body.
func ParseCheckpointTerms(body []byte) (TermHistory, error) {
	input := Decoder{data: body}
	terms := input.readTerms()
	if input.failed {
		return nil, fmt.Errorf("%w: term history extends past the checkpoint", ErrCorrupt)
	}
	return terms, nil
}

// CheckpointReader decodes the deduplication state of a checkpoint one producer
// at a time, so that a large one need not be decoded in one step.
type CheckpointReader struct {
	ExpiredBefore ids.Offset
	// Consumers is complete once HasProducer is false.
	Consumers      []Consumer
	remainingCount uint64
	input          Decoder
}

// NewCheckpointReader returns a reader that aliases body.
func NewCheckpointReader(body []byte) *CheckpointReader {
	r := &CheckpointReader{input: Decoder{data: body}}
	r.input.readTerms()
	r.ExpiredBefore = ids.Offset(r.input.ReadUvarint())
	r.remainingCount = r.input.ReadUvarint()
	r.readConsumersIfNext()
	return r
}

func (r *CheckpointReader) readConsumersIfNext() {
	if r.remainingCount > 0 || len(r.input.data) == 0 {
		return
	}
	for count := r.input.ReadUvarint(); count > 0 && !r.input.failed; count-- {
		r.Consumers = append(r.Consumers, r.input.readConsumer())
	}
	r.input.failed = r.input.failed || len(r.Consumers) == 0
}

// HasProducer reports whether ReadProducer must be called again, for a producer
// or for the error of a malformed checkpoint.
func (r *CheckpointReader) HasProducer() bool {
	return r.remainingCount > 0 || r.input.failed || len(r.input.data) > 0
}

// ReadProducer overwrites producer with the next one, reusing its Appends.
func (r *CheckpointReader) ReadProducer(producer *Producer) error {
	if r.input.readProducer(producer); r.input.failed || r.remainingCount == 0 {
		return fmt.Errorf("%w: malformed producer in a checkpoint", ErrCorrupt)
	}
	r.remainingCount--
	r.readConsumersIfNext()
	return nil
}

func (d *Decoder) readTerms() TermHistory {
	var terms TermHistory
	for count := d.ReadUvarint(); count > 0 && !d.failed; count-- {
		terms = append(terms, TermStart{
			Term:  ids.Term(d.ReadUvarint()),
			Start: ids.Point{Position: ids.Position(d.ReadUvarint()), Offset: ids.Offset(d.ReadUvarint())},
		})
	}
	return terms
}

func (d *Decoder) readProducer(producer *Producer) {
	*producer = Producer{Appends: producer.Appends[:0]}
	producer.ID = d.ReadProducerID()
	producer.LastActive = int64(d.ReadUvarint())
	for count := d.ReadUvarint(); count > 0 && !d.failed; count-- {
		sequence, value := ids.Sequence(d.ReadUvarint()), d.ReadUvarint()
		if sequence == 0 && count > 1 && !producer.HasLastChecksum {
			producer.LastChecksum, producer.HasLastChecksum = Checksum(value), true
		} else {
			producer.Appends = append(producer.Appends, ProducerAppend{Sequence: sequence, Offset: ids.Offset(value)})
		}
	}
	d.failed = d.failed || len(producer.Appends) == 0
}
