// Package vfs is the file system interface of everything that epochlog stores.
// OS is the real file system. Memory simulates one, with crashes and faults.
//
// A write is durable only after File.Sync, and a change to a directory
// (create, rename, remove) only after FS.SyncDirectory.
package vfs

import (
	"errors"
	"io"
	"path/filepath"
)

// SectorSize is the least that a device writes. A crash leaves each sector of
// an unsynced write with its old or its new content, independently of the others.
const SectorSize = 512

// A block is the unit of direct I/O and of damage: a crash may also leave
// anything in every block that an unsynced write touched, even in the bytes
// that the write did not change. FS.GetBlockSize is within these bounds.
const (
	MinBlockSize = 4 << 10
	MaxBlockSize = 64 << 10
)

// ErrDetached reports an open file that a restarted process would not find.
var ErrDetached = errors.New("the file was deleted, replaced or unmounted while it was open")

// ErrLocked reports a lock file that another process holds.
var ErrLocked = errors.New("locked by another process")

// Mode says how a file is opened. The zero value is read-only.
type Mode uint8

// Flags of a Mode.
const (
	ReadOnly Mode = 0
	// ReadWrite allows writes.
	ReadWrite Mode = 1 << iota
	// Create creates the file if it does not exist.
	Create
	// Direct bypasses the page cache. Offsets and lengths must be multiples of
	// the block size, and buffers must come from AllocateAligned.
	Direct
	// Exclusive makes Open wait until no other Exclusive file of that inode is open. A write
	// from a WriteQueue keeps its file open, even after the end of the process that submitted it.
	Exclusive
)

// FS is a file system. It is safe for concurrent use. Errors match
// fs.ErrNotExist and syscall.ENOSPC where those apply.
type FS interface {
	Open(path string, mode Mode) (File, error)
	// Rename atomically moves a file, replacing any file at newPath.
	Rename(oldPath, newPath string) error
	// Remove deletes a file or an empty directory.
	Remove(path string) error
	// MkdirAll creates a directory and its missing parents, durably.
	MkdirAll(path string) error
	// MakeDirectory creates a directory in an existing one. It is durable after SyncDirectory of that parent.
	MakeDirectory(path string) error
	// List returns the sorted names in a directory.
	List(directory string) ([]string, error)
	SyncDirectory(directory string) error
	// Lock creates and exclusively locks a file until the result is closed or
	// the process ends. It returns ErrLocked instead of waiting.
	Lock(path string) (io.Closer, error)
	// GetFreeBytes returns the space available on the volume that holds path.
	GetFreeBytes(path string) (int64, error)
	// GetBlockSize returns the block size of the regular file at path.
	GetBlockSize(path string) (int64, error)
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the content and size durable. After a failure, the unsynced
	// writes may stay readable and yet never reach the device.
	Sync() error
	GetSize() (int64, error)
	Truncate(size int64) error
	// Allocate extends a shorter file to size with blocks that read as zeros, and writes none of them.
	Allocate(size int64) error
	// DropCache makes later reads of synced content come from the device.
	DropCache() error
	// CheckPath returns ErrDetached unless path leads to this file. Writes and
	// syncs of a deleted file succeed, so only this shows that they are lost.
	// A ReadWrite file answers it after Close too.
	CheckPath(path string) error
}

// ReadFile returns the content of a file.
func ReadFile(fileSystem FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path, ReadOnly)
	if err != nil {
		return nil, err
	}
	size, err := file.GetSize()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	data := make([]byte, size)
	return data, errors.Join(ReadPadded(file, data, 0), file.Close())
}

// WriteFileAtomic durably replaces the content of a file. A crash leaves the
// old content or the new.
func WriteFileAtomic(fileSystem FS, path string, data []byte) error {
	temporaryPath := path + ".tmp"
	file, err := fileSystem.Open(temporaryPath, ReadWrite|Create)
	if err != nil {
		return err
	}
	if err := errors.Join(replaceContent(file, data), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

func replaceContent(file File, data []byte) error {
	if err := file.Truncate(0); err != nil {
		return err
	}
	if _, err := file.WriteAt(data, 0); err != nil {
		return err
	}
	return file.Sync()
}
