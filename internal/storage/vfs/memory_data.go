package vfs

import (
	"bytes"
	"slices"
	"sort"
)

// fileData is the bytes of a file, as extents that are never modified. So a write is copied once,
// and the page cache, the device and every Clone share that copy.
type fileData struct {
	size int
	// extents ascend and do not overlap. The bytes between them are zero.
	extents []mutation
}

// mutation is a write of data at offset, or a truncation to offset if data is
// nil. It is immutable.
type mutation struct {
	offset int
	data   []byte
}

// zeros is shared by the writes that fill a file in advance.
var zeros = make([]byte, 1<<20)

// newWrite returns a mutation that does not refer to the caller's buffer.
func newWrite(offset int, data []byte) mutation {
	if bytes.HasPrefix(zeros, data) {
		return mutation{offset, zeros[:len(data)]}
	}
	return mutation{offset, bytes.Clone(data)}
}

func (m mutation) getEnd() int { return m.offset + len(m.data) }

func (d *fileData) clone() fileData { return fileData{d.size, slices.Clone(d.extents)} }

// findExtent returns the index of the first extent that ends after offset.
func (d *fileData) findExtent(offset int) int {
	return sort.Search(len(d.extents), func(index int) bool { return d.extents[index].getEnd() > offset })
}

// splitExtent makes offset a boundary of extents, and returns the index of the first one after it.
func (d *fileData) splitExtent(offset int) int {
	index := d.findExtent(offset)
	if index == len(d.extents) || d.extents[index].offset >= offset {
		return index
	}
	whole := d.extents[index]
	d.extents[index].data = whole.data[:offset-whole.offset]
	d.extents = slices.Insert(d.extents, index+1, mutation{offset, whole.data[offset-whole.offset:]})
	return index + 1
}

func (d *fileData) applyMutation(change mutation) {
	first := d.splitExtent(change.offset)
	if change.data == nil {
		d.size, d.extents = change.offset, slices.Delete(d.extents, first, len(d.extents))
		return
	}
	end := d.splitExtent(change.getEnd())
	d.size, d.extents = max(d.size, change.getEnd()), slices.Replace(d.extents, first, end, change)
}

// readAt returns the number of bytes that it has copied into buffer.
func (d *fileData) readAt(buffer []byte, offset int) int {
	buffer = buffer[:max(0, min(len(buffer), d.size-offset))]
	filled := 0
	for _, extent := range d.extents[d.findExtent(offset):] {
		start := max(0, extent.offset-offset)
		if start >= len(buffer) {
			break
		}
		clear(buffer[filled:start])
		filled = start + copy(buffer[start:], extent.data[offset+start-extent.offset:])
	}
	clear(buffer[filled:])
	return len(buffer)
}

// flipBit does nothing if bitIndex is beyond the end.
func (d *fileData) flipBit(bitIndex int) {
	if flipped := []byte{0}; d.readAt(flipped, bitIndex/8) == 1 {
		flipped[0] ^= 1 << (bitIndex % 8)
		d.applyMutation(mutation{bitIndex / 8, flipped})
	}
}
