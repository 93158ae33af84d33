package record

import (
	"encoding/binary"
	"fmt"

	"github.com/epochlog/epochlog/internal/ids"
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
type Checkpoint struct {
	// Terms covers the batches before the checkpoint.
	Terms TermHistory
	// ExpiredBefore is above the offset of every append whose producer was
	// dropped from Producers.
	ExpiredBefore ids.Offset
	Producers     []Producer
}

// Producer is the deduplication state of one writer.
type Producer struct {
	ID ids.ProducerID
	// LastActive is the time of its last append, in Unix seconds.
	LastActive int64
	// Appends lists the appends that it may still retry, oldest first. It is
	// never empty.
	Appends []ProducerAppend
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
		body = binary.AppendUvarint(body, uint64(len(producer.Appends)))
		for _, stored := range producer.Appends {
			body = binary.AppendUvarint(body, uint64(stored.Sequence))
			body = binary.AppendUvarint(body, uint64(stored.Offset))
		}
	}
	return body
}

// ParseCheckpointTerms decodes only the term history of a checkpoint body.
func ParseCheckpointTerms(body []byte) (TermHistory, error) {
	input := decoder{data: body}
	terms := input.readTerms()
	if input.failed {
		return nil, fmt.Errorf("%w: term history extends past the checkpoint", ErrCorrupt)
	}
	return terms, nil
}

// ParseCheckpoint decodes a checkpoint body. The result does not alias it.
func ParseCheckpoint(body []byte) (Checkpoint, error) {
	input := decoder{data: body}
	checkpoint := Checkpoint{Terms: input.readTerms(), ExpiredBefore: ids.Offset(input.readUvarint())}
	for count := input.readUvarint(); count > 0 && !input.failed; count-- {
		checkpoint.Producers = append(checkpoint.Producers, input.readProducer())
	}
	if input.failed || len(input.data) > 0 {
		return Checkpoint{}, fmt.Errorf("%w: malformed checkpoint of %d bytes", ErrCorrupt, len(body))
	}
	return checkpoint, nil
}

func (d *decoder) readTerms() TermHistory {
	var terms TermHistory
	for count := d.readUvarint(); count > 0 && !d.failed; count-- {
		terms = append(terms, TermStart{
			Term:  ids.Term(d.readUvarint()),
			Start: ids.Point{Position: ids.Position(d.readUvarint()), Offset: ids.Offset(d.readUvarint())},
		})
	}
	return terms
}

func (d *decoder) readProducer() Producer {
	var producer Producer
	copy(producer.ID[:], d.readBytes(uint64(len(producer.ID))))
	producer.LastActive = int64(d.readUvarint())
	for count := d.readUvarint(); count > 0 && !d.failed; count-- {
		producer.Appends = append(producer.Appends, ProducerAppend{
			Sequence: ids.Sequence(d.readUvarint()),
			Offset:   ids.Offset(d.readUvarint()),
		})
	}
	d.failed = d.failed || len(producer.Appends) == 0
	return producer
}
