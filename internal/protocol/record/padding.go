package record

import "encoding/binary"

// PaddingUnit is the block size of the disks that padding protects.
const PaddingUnit = 4096

// SealPadded is Seal, but first extends the batch with zeros to a multiple of
// PaddingUnit. Every batch then starts a block on every replica, so no flush,
// repair or truncation writes to a block that holds another batch.
func SealPadded(encoded []byte, header Header) Batch {
	paddingBytes := -len(encoded) & (PaddingUnit - 1)
	batch := Seal(append(encoded, make([]byte, paddingBytes)...), header)
	binary.LittleEndian.PutUint16(batch.Bytes[50:], uint16(paddingBytes))
	batch.Checksum = computeChecksum(batch.Bytes)
	binary.LittleEndian.PutUint32(batch.Bytes, uint32(batch.Checksum))
	return batch
}

// countPaddingBytes reads the header field that is zero in an unpadded batch.
func (b Batch) countPaddingBytes() int {
	return min(int(binary.LittleEndian.Uint16(b.Bytes[50:])), len(b.Bytes)-HeaderSize)
}
