package record

import (
	"encoding/binary"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// Decoder reads the fields of a binary encoding, whose fixed-width integers are little-endian.
// After a read past the end it returns zero values, so that callers check HasFailed once.
type Decoder struct {
	data   []byte
	failed bool
}

// NewDecoder returns a Decoder whose results alias data.
func NewDecoder(data []byte) Decoder { return Decoder{data: data} }

// HasFailed reports whether a read went past the end of the data.
func (d *Decoder) HasFailed() bool { return d.failed }

// GetRemainder returns the bytes that have not been read.
func (d *Decoder) GetRemainder() []byte { return d.data }

// ReadBytes reads count bytes.
func (d *Decoder) ReadBytes(count uint64) []byte {
	if count > uint64(len(d.data)) {
		*d = Decoder{failed: true}
		return nil
	}
	field := d.data[:count:count]
	d.data = d.data[count:]
	return field
}

// ReadUvarint reads an unsigned LEB128 number.
func (d *Decoder) ReadUvarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		*d = Decoder{failed: true}
		return 0
	}
	d.data = d.data[size:]
	return value
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() uint8 {
	if field := d.ReadBytes(1); !d.failed {
		return field[0]
	}
	return 0
}

// ReadUint32 reads four bytes.
func (d *Decoder) ReadUint32() uint32 {
	if field := d.ReadBytes(4); !d.failed {
		return binary.LittleEndian.Uint32(field)
	}
	return 0
}

// ReadUint64 reads eight bytes.
func (d *Decoder) ReadUint64() uint64 {
	if field := d.ReadBytes(8); !d.failed {
		return binary.LittleEndian.Uint64(field)
	}
	return 0
}

// ReadPoint reads a position and an offset of eight bytes each.
func (d *Decoder) ReadPoint() ids.Point {
	return ids.Point{Position: ids.Position(d.ReadUint64()), Offset: ids.Offset(d.ReadUint64())}
}

// ReadProducerID reads sixteen bytes.
func (d *Decoder) ReadProducerID() (id ids.ProducerID) {
	copy(id[:], d.ReadBytes(uint64(len(id))))
	return id
}
