package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	filePermissions      = 0o600
	directoryPermissions = 0o700

	// An open waits up to descriptorTimeout for a free file descriptor.
	descriptorTimeout    = 10 * time.Second
	descriptorRetryDelay = 10 * time.Millisecond
)

// OS is the operating system's file system.
var OS FS = osFS{}

type osFS struct{}

// openFile outlasts a short lack of file descriptors, because a failed open during a flush stops the process.
func openFile(path string, flags int) (*os.File, error) {
	for waitTime := time.Duration(0); ; waitTime += descriptorRetryDelay {
		file, err := os.OpenFile(path, flags, filePermissions)
		if waitTime >= descriptorTimeout || !errors.Is(err, unix.EMFILE) && !errors.Is(err, unix.ENFILE) {
			return file, err
		}
		time.Sleep(descriptorRetryDelay)
	}
}

func (osFS) Open(path string, mode Mode) (File, error) {
	flags := os.O_RDONLY
	if mode&ReadWrite != 0 {
		flags = os.O_RDWR
	}
	if mode&Create != 0 {
		flags |= os.O_CREATE
	}
	if mode&Direct != 0 {
		flags |= unix.O_DIRECT
	}
	file, err := openFile(path, flags)
	if errors.Is(err, unix.EINVAL) { // tmpfs before Linux 6.6 has no O_DIRECT.
		file, err = openFile(path, flags&^unix.O_DIRECT)
	}
	if err != nil {
		return nil, err
	}
	if mode&Exclusive != 0 {
		if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
			return nil, errors.Join(newPathError("lock", path, err), file.Close())
		}
	}
	opened := &osFile{File: file, getID: sync.OnceValues(func() (fileID, error) {
		return readFileID(int(file.Fd()), "")
	})}
	if mode&ReadWrite != 0 {
		_, _ = opened.getID() // CheckPath needs the result after Close, and reports any error.
	}
	return opened, nil
}

func (osFS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func (osFS) Remove(path string) error { return os.Remove(path) }

func (o osFS) MkdirAll(path string) error {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil
	}
	parent := filepath.Dir(filepath.Clean(path))
	if parent != path {
		if err := o.MkdirAll(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, directoryPermissions); err != nil {
		return err
	}
	return o.SyncDirectory(parent)
}

func (osFS) MakeDirectory(path string) error { return os.Mkdir(path, directoryPermissions) }

func (osFS) List(directory string) ([]string, error) {
	file, err := openFile(directory, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	names, err := file.Readdirnames(0)
	slices.Sort(names)
	return names, errors.Join(err, file.Close())
}

func (osFS) SyncDirectory(directory string) error {
	file, err := openFile(directory, os.O_RDONLY)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (osFS) Lock(path string) (io.Closer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, filePermissions)
	if err != nil {
		return nil, err
	}
	err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrLocked
	}
	if err != nil {
		return nil, errors.Join(newPathError("lock", path, err), file.Close())
	}
	return file, nil
}

func (osFS) GetFreeBytes(path string) (int64, error) {
	var volume unix.Statfs_t
	if err := unix.Statfs(path, &volume); err != nil {
		return 0, newPathError("statfs", path, err)
	}
	return int64(volume.Bavail) * volume.Frsize, nil
}

func (osFS) GetBlockSize(path string) (int64, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_DIOALIGN, &status)
	if status.Dio_offset_align > MaxBlockSize {
		err = fmt.Errorf("sectors have %d bytes, which exceeds the limit of %d", status.Dio_offset_align, MaxBlockSize)
	}
	// The field is zero before Linux 6.1, which has no sectors over 4 KiB on x86.
	return max(MinBlockSize, int64(status.Dio_offset_align)), newPathError("statx", path, err)
}

// IsMemoryBacked reports whether path exists, and a flush in it reaches no disk.
func IsMemoryBacked(path string) bool {
	var volume unix.Statfs_t
	return unix.Statfs(path, &volume) == nil && (volume.Type == unix.TMPFS_MAGIC || volume.Type == unix.RAMFS_MAGIC)
}

type osFile struct {
	*os.File
	getID func() (fileID, error)
}

// fileID is unique among the files that exist or are open. A new file may reuse the inode of a
// closed and deleted one, and then differs in birthTime, if the file system stores that.
type fileID struct {
	deviceMajor, deviceMinor uint32
	inode                    uint64
	birthTime                unix.StatxTimestamp
}

// readFileID asks for no time of change. Since Linux 6.13, reading one makes the
// next write update the inode. Each commit calls it, and unix.Statx would allocate.
func readFileID(descriptor int, path string) (fileID, error) {
	var status unix.Statx_t
	name := append(append(make([]byte, 0, 256), path...), 0)
	_, _, errno := unix.Syscall6(unix.SYS_STATX, uintptr(descriptor), uintptr(unsafe.Pointer(&name[0])), unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, uintptr(unsafe.Pointer(&status)), 0)
	if errno != 0 {
		return fileID{}, errno
	}
	return fileID{status.Dev_major, status.Dev_minor, status.Ino, status.Btime}, nil
}

func (f *osFile) CheckPath(path string) error {
	expected, err := f.getID()
	if err != nil {
		return newPathError("statx", path, err)
	}
	actual, err := readFileID(unix.AT_FDCWD, path)
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || err == nil && actual != expected {
		err = ErrDetached
	}
	return newPathError("check", path, err)
}

// Sync uses fdatasync, which skips the journal commit when only the
// modification time has changed.
func (f *osFile) Sync() error {
	for {
		if err := unix.Fdatasync(int(f.Fd())); !errors.Is(err, unix.EINTR) {
			return newPathError("fdatasync", f.Name(), err)
		}
	}
}

func (f *osFile) Allocate(size int64) error {
	return newPathError("fallocate", f.Name(), unix.Fallocate(int(f.Fd()), 0, 0, size))
}

func (f *osFile) DropCache() error {
	return newPathError("fadvise", f.Name(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
}

func (f *osFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// newPathError returns nil if err is nil.
func newPathError(operation Operation, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: string(operation), Path: path, Err: err}
}
