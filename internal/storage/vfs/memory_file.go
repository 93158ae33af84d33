package vfs

import (
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// inode is the content of a file in a Memory.
type inode struct {
	// data is what readers see, as from the page cache.
	data fileData
	// durableData is what the device holds.
	durableData fileData
	unsynced    []mutation
	durablePath string
	// unreadable holds the offsets of bytes whose blocks fail reads until they are overwritten.
	unreadable []int
	// hasLostWrites is set while data shows writes that a failed sync dropped.
	hasLostWrites bool
}

type memoryFile struct {
	memory     *Memory
	inode      *inode
	path       string
	mode       Mode
	generation int
	holdsLock  bool
	closed     bool
}

func (f *memoryFile) isClosed() bool { return f.closed || f.generation != f.memory.generation }

func (f *memoryFile) run(operation Operation, action func() error) error {
	return f.memory.run(operation, f.path, func() error {
		if f.isClosed() {
			return fs.ErrClosed
		}
		return action()
	})
}

func (f *memoryFile) isMisaligned(offset int64, length int) bool {
	return f.mode&Direct != 0 && (int(offset)|length)%f.memory.blockSize != 0
}

func (f *memoryFile) touchesUnreadable(offset, length int) bool {
	return slices.ContainsFunc(f.inode.unreadable, func(byteOffset int) bool {
		block := byteOffset - byteOffset%f.memory.blockSize
		return length > 0 && offset < block+f.memory.blockSize && block < offset+length
	})
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.run(OperationRead, func() error {
		if f.isMisaligned(offset, len(buffer)) {
			return syscall.EINVAL
		}
		if f.touchesUnreadable(int(offset), len(buffer)) {
			return syscall.EIO
		}
		count = f.inode.data.readAt(buffer, int(offset))
		return nil
	})
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

// WriteAt stores the part of data that fits when the volume fills up.
func (f *memoryFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.run(OperationWrite, func() error {
		if f.mode&ReadWrite == 0 {
			return syscall.EBADF
		}
		if f.isMisaligned(offset, len(data)) {
			return syscall.EINVAL
		}
		if f.memory.isCopyOnWrite && int64(len(data)) > f.memory.countFreeBytes() {
			return syscall.ENOSPC
		}
		// To change a part of a block, the kernel must read it.
		f.inode.unreadable = slices.DeleteFunc(f.inode.unreadable, func(byteOffset int) bool {
			block := byteOffset - byteOffset%f.memory.blockSize
			return int(offset) <= block && block+f.memory.blockSize <= int(offset)+len(data)
		})
		if f.touchesUnreadable(int(offset), len(data)) {
			return syscall.EIO
		}
		count = len(data)
		if growth := offset + int64(count-f.inode.data.size); growth > 0 && f.memory.capacity != DefaultMemoryCapacity {
			count = max(0, count-int(max(0, growth-f.memory.countFreeBytes())))
		}
		if count < len(data) && f.mode&Direct != 0 {
			count -= count % f.memory.blockSize // A file system allocates whole blocks.
		}
		if count > 0 {
			f.mutate(newWrite(int(offset), data[:count]))
		}
		if count < len(data) {
			return syscall.ENOSPC
		}
		return nil
	})
	return count, err
}

func (f *memoryFile) mutate(change mutation) {
	f.inode.data.applyMutation(change)
	f.inode.unsynced = append(f.inode.unsynced, change)
}

// Sync, when it fails, marks the unsynced writes clean as Linux does: they
// stay readable until a Crash or DropCache, and no later Sync stores them.
func (f *memoryFile) Sync() error {
	return newPathError(OperationSync, f.path, f.memory.runWithFault(OperationSync, f.path, func(injected error) error {
		if f.isClosed() {
			return fs.ErrClosed
		}
		for _, change := range f.inode.unsynced {
			if injected == nil || change.data == nil {
				f.inode.durableData.applyMutation(change)
			}
		}
		f.inode.unsynced, f.inode.hasLostWrites = nil, f.inode.hasLostWrites || injected != nil
		return injected
	}))
}

func (f *memoryFile) GetSize() (size int64, err error) {
	err = f.run(OperationGetSize, func() error {
		size = int64(f.inode.data.size)
		return nil
	})
	return size, err
}

func (f *memoryFile) Truncate(size int64) error {
	return f.run(OperationTruncate, func() error {
		if f.mode&ReadWrite == 0 {
			return syscall.EBADF
		}
		f.mutate(mutation{offset: int(size)})
		f.inode.unreadable = slices.DeleteFunc(f.inode.unreadable, func(byteOffset int) bool { return byteOffset >= int(size) })
		return nil
	})
}

func (f *memoryFile) Allocate(size int64) error {
	return f.run(OperationTruncate, func() error {
		switch growth := size - int64(f.inode.data.size); {
		case f.mode&ReadWrite == 0:
			return syscall.EBADF
		case growth > f.memory.countFreeBytes():
			return syscall.ENOSPC
		case growth > 0:
			f.mutate(mutation{offset: int(size)})
		}
		return nil
	})
}

func (f *memoryFile) DropCache() error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if node := f.inode; node.hasLostWrites && !f.isClosed() {
		node.data, node.hasLostWrites = node.durableData.clone(), false
		for _, change := range node.unsynced {
			node.data.applyMutation(change)
		}
	}
	return nil
}

func (f *memoryFile) CheckPath(path string) error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if f.memory.files[path] != f.inode {
		return newPathError("check", path, ErrDetached)
	}
	return nil
}

func (f *memoryFile) Close() error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if f.isClosed() {
		return newPathError("close", f.path, fs.ErrClosed)
	}
	f.closed = true
	if f.holdsLock {
		delete(f.memory.locks, f.path)
	}
	return nil
}
