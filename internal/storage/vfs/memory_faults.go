package vfs

import (
	"bytes"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"syscall"
)

// SetFault installs fault, or removes the current one if it is nil.
func (m *Memory) SetFault(fault Fault) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.fault = fault
}

// SetCapacity bounds the total size of the files. A write that would exceed
// capacityBytes fails with ENOSPC.
func (m *Memory) SetCapacity(capacityBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacity = capacityBytes
}

// SetCopyOnWrite makes an overwrite need free space too, as it does on btrfs.
func (m *Memory) SetCopyOnWrite() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isCopyOnWrite = true
}

// SetBlockSize replaces MinBlockSize as the block size of every file.
func (m *Memory) SetBlockSize(blockSize int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.blockSize = blockSize
}

// GetUsedBytes returns the total size of the files.
func (m *Memory) GetUsedBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.countUsedBytes()
}

// Kill simulates the death of the process: its files close and its locks are
// released. Unsynced changes stay visible, and a later Crash may lose them.
func (m *Memory) Kill() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.killProcess()
}

func (m *Memory) killProcess() {
	m.generation++
	clear(m.locks)
}

// Crash simulates a power loss. The process dies, and each unsynced directory
// change, truncation and written sector survives or not, independently. A
// block that was being written may also be left zeroed or with garbage.
func (m *Memory) Crash() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.killProcess()
	survives := m.drawSurvival()
	for _, change := range m.unsyncedLinks {
		if survives() {
			m.persistLink(change)
		}
	}
	m.unsyncedLinks = nil
	m.files = maps.Clone(m.durableFiles)
	for _, path := range slices.Sorted(maps.Keys(m.files)) {
		node := m.files[path]
		writtenBlocks := node.listUnsyncedBlocks(m.blockSize)
		node.persistSectors(m.drawSurvival())
		m.destroyBlocks(&node.durableData, writtenBlocks)
		node.data, node.hasLostWrites = node.durableData.clone(), false
	}
}

// drawSurvival returns a source of decisions with a random bias, so that
// losing nothing, everything, or a single sector are all likely.
func (m *Memory) drawSurvival() func() bool {
	probabilities := [...]float64{0, 0.1, 0.5, 0.5, 0.9, 1}
	probability := probabilities[m.random.IntN(len(probabilities))]
	return func() bool { return m.random.Float64() < probability }
}

// listUnsyncedBlocks returns the offsets of the blocks that unsynced writes touch.
func (n *inode) listUnsyncedBlocks(blockSize int) (offsets []int) {
	for _, change := range n.unsynced {
		for offset := change.offset - change.offset%blockSize; change.data != nil && offset < change.offset+len(change.data); offset += blockSize {
			offsets = append(offsets, offset)
		}
	}
	return offsets
}

// destroyBlocks overwrites some of the blocks at offsets, in half of the crashes.
func (m *Memory) destroyBlocks(device *fileData, offsets []int) {
	if len(offsets) == 0 || m.random.IntN(2) == 0 {
		return
	}
	survives := m.drawSurvival()
	for _, offset := range offsets {
		if offset >= device.size || survives() {
			continue
		}
		pattern := byte(m.random.IntN(2) * m.random.IntN(256))
		device.applyMutation(mutation{offset, bytes.Repeat([]byte{pattern}, min(m.blockSize, device.size-offset))})
	}
}

func (n *inode) persistSectors(survives func() bool) {
	for _, change := range n.unsynced {
		if change.data == nil && survives() {
			n.durableData.applyMutation(change)
		}
		for len(change.data) > 0 {
			length := min(len(change.data), SectorSize-change.offset%SectorSize)
			if survives() {
				n.durableData.applyMutation(mutation{change.offset, change.data[:length]})
			}
			change = mutation{change.offset + length, change.data[length:]}
		}
	}
	n.unsynced = nil
}

// Clone returns an independent copy, unsynced changes included, with no open
// file, lock or Fault. The seed decides what each Crash of the copy keeps.
func (m *Memory) Clone(seed uint64) *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	copies := map[*inode]*inode{}
	copyInode := func(node *inode) *inode {
		if copies[node] == nil {
			copies[node] = &inode{
				data:          node.data.clone(),
				durableData:   node.durableData.clone(),
				unsynced:      slices.Clone(node.unsynced),
				durablePath:   node.durablePath,
				unreadable:    slices.Clone(node.unreadable),
				hasLostWrites: node.hasLostWrites,
			}
		}
		return copies[node]
	}
	clone := NewMemory(seed)
	clone.capacity, clone.blockSize, clone.isCopyOnWrite = m.capacity, m.blockSize, m.isCopyOnWrite
	clone.directories = maps.Clone(m.directories)
	for path, node := range m.files {
		clone.files[path] = copyInode(node)
	}
	for path, node := range m.durableFiles {
		clone.durableFiles[path] = copyInode(node)
	}
	for _, change := range m.unsyncedLinks {
		change.inode = copyInode(change.inode)
		clone.unsyncedLinks = append(clone.unsyncedLinks, change)
	}
	return clone
}

// FlipBit inverts one bit of a file, both as read and on the device. Bit 0 is
// the least significant bit of the first byte.
func (m *Memory) FlipBit(path string, bitIndex int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node := m.files[filepath.Clean(path)]
	if node == nil {
		return newPathError("flip bit", path, fs.ErrNotExist)
	}
	if bitIndex/8 >= int64(node.data.size) {
		return newPathError("flip bit", path, syscall.EINVAL)
	}
	node.data.flipBit(int(bitIndex))
	node.durableData.flipBit(int(bitIndex))
	return nil
}

// MarkUnreadable makes reads of the block that holds a byte of a file fail with
// EIO, until a write replaces the whole block.
func (m *Memory) MarkUnreadable(path string, offset int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node := m.files[filepath.Clean(path)]
	if node == nil {
		return newPathError("mark unreadable", path, fs.ErrNotExist)
	}
	node.unreadable = append(node.unreadable, int(offset))
	return nil
}
