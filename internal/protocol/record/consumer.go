package record

import (
	"encoding/binary"
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const (
	consumerDeleted = 1 << iota
	consumerHoldDropped
)

// Consumer is the state of a named consumer. It is encoded as uvarints for the flags, ID, NextOffset
// and Term, and then Name and Owner, each with a uvarint length.
type Consumer struct {
	Name string
	// Owner is the name of the certificates that may commit.
	Owner string
	// ID tells apart the consumers that have had Name. A reset changes it.
	ID uint64
	// NextOffset follows the last record that it has committed.
	NextOffset ids.Offset
	// Term is that in which this state was written.
	Term ids.Term
	// IsHoldDropped is true if it has committed since its hold was dropped, without regaining one.
	IsHoldDropped bool
	// IsDeleted makes this state a tombstone.
	IsDeleted bool
}

func (c *Consumer) appendTo(buffer []byte) []byte {
	var flags uint64
	if c.IsDeleted {
		flags |= consumerDeleted
	}
	if c.IsHoldDropped {
		flags |= consumerHoldDropped
	}
	for _, field := range [...]uint64{flags, c.ID, uint64(c.NextOffset), uint64(c.Term)} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	buffer = append(binary.AppendUvarint(buffer, uint64(len(c.Name))), c.Name...)
	return append(binary.AppendUvarint(buffer, uint64(len(c.Owner))), c.Owner...)
}

func (d *Decoder) readConsumer() (c Consumer) {
	flags := d.ReadUvarint()
	c.IsDeleted, c.IsHoldDropped = flags&consumerDeleted != 0, flags&consumerHoldDropped != 0
	c.ID, c.NextOffset, c.Term = d.ReadUvarint(), ids.Offset(d.ReadUvarint()), ids.Term(d.ReadUvarint())
	c.Name = string(d.ReadBytes(d.ReadUvarint()))
	c.Owner = string(d.ReadBytes(d.ReadUvarint()))
	d.failed = d.failed || c.Name == ""
	return c
}

// AppendEntries appends c to the body of a KindRecords batch, as entryCount entries without records. Readers of
// every release skip those only if the payload is empty, so each has a piece of the encoding in place of its
// producer, and the number of bytes from that piece on as its sequence.
func (c *Consumer) AppendEntries(body []byte) (extended []byte, entryCount int) {
	var storage [192]byte
	for rest := c.appendTo(storage[:0]); len(rest) > 0; entryCount++ {
		entry := Entry{Sequence: ids.Sequence(len(rest))}
		rest = rest[copy(entry.Producer[:], rest):]
		body = entry.AppendPrefix(body)
	}
	return body, entryCount
}

// IsConsumerPiece reports whether the entry is from Consumer.AppendEntries. Any other entry without records releases its producer.
func (e *Entry) IsConsumerPiece() bool { return e.RecordCount == 0 && e.Sequence > 0 }

// ConsumerDecoder joins the entries of Consumer.AppendEntries. Its zero value is ready for use.
type ConsumerDecoder struct{ encoded []byte }

// AddPiece takes the next entry for which IsConsumerPiece is true. The last piece of a consumer sets isComplete.
func (d *ConsumerDecoder) AddPiece(entry *Entry) (consumer Consumer, isComplete bool, err error) {
	pieceBytes := ids.Sequence(len(entry.Producer))
	if d.encoded = append(d.encoded, entry.Producer[:min(entry.Sequence, pieceBytes)]...); entry.Sequence > pieceBytes {
		return Consumer{}, false, nil
	}
	input := Decoder{data: d.encoded}
	if consumer, d.encoded = input.readConsumer(), d.encoded[:0]; input.failed || len(input.data) > 0 {
		return Consumer{}, false, fmt.Errorf("%w: malformed state of a consumer", ErrCorrupt)
	}
	return consumer, true, nil
}
