package history

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	slotsPerChunk     = 1 << 18
	chunkBytes        = slotsPerChunk * 8
	maxResidentChunks = 8
)

// table is an array of 64-bit slots, initially zero, in an unlinked file. Only
// the chunks that were mapped last stay in memory, so a run's length is bounded
// by disk space.
type table struct {
	file     *os.File
	chunks   map[uint64][]byte
	mapOrder []uint64
	// err is the first I/O error. Every slot is a scratch value from then on.
	err error
}

func newTable(directory string) (*table, error) {
	file, err := os.CreateTemp(directory, "epochlog-history-")
	if err != nil {
		return nil, err
	}
	return &table{file: file, chunks: map[uint64][]byte{}}, os.Remove(file.Name())
}

// getSlot returns a pointer that is valid until the next call.
func (t *table) getSlot(index uint64) *uint64 {
	chunk := t.chunks[index/slotsPerChunk]
	if chunk == nil && t.err == nil {
		chunk, t.err = t.mapChunk(index / slotsPerChunk)
	}
	if t.err != nil {
		return new(uint64)
	}
	return (*uint64)(unsafe.Pointer(&chunk[index%slotsPerChunk*8]))
}

func (t *table) mapChunk(number uint64) ([]byte, error) {
	if len(t.mapOrder) == maxResidentChunks {
		if err := t.unmapOldestChunk(); err != nil {
			return nil, err
		}
	}
	// Allocating first turns a full disk into an error instead of SIGBUS.
	descriptor, position := int(t.file.Fd()), int64(number*chunkBytes)
	err := unix.Fallocate(descriptor, 0, position, chunkBytes)
	for errors.Is(err, unix.EINTR) {
		err = unix.Fallocate(descriptor, 0, position, chunkBytes)
	}
	if err != nil {
		return nil, fmt.Errorf("extend the history file: %w", err)
	}
	chunk, err := unix.Mmap(descriptor, position, chunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map the history file: %w", err)
	}
	t.chunks[number], t.mapOrder = chunk, append(t.mapOrder, number)
	return chunk, nil
}

func (t *table) unmapOldestChunk() error {
	chunk := t.chunks[t.mapOrder[0]]
	delete(t.chunks, t.mapOrder[0])
	t.mapOrder = t.mapOrder[1:]
	return unix.Munmap(chunk)
}

func (t *table) close() error {
	err := t.err
	for len(t.mapOrder) > 0 {
		err = errors.Join(err, t.unmapOldestChunk())
	}
	t.err = os.ErrClosed
	return errors.Join(err, t.file.Close())
}
