package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	filePermissions      = 0o600
	directoryPermissions = 0o700
)

// OS is the operating system's file system.
var OS FS = osFS{}

type osFS struct{}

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
	file, err := os.OpenFile(path, flags, filePermissions)
	if errors.Is(err, unix.EINVAL) { // tmpfs before Linux 6.6 has no O_DIRECT.
		file, err = os.OpenFile(path, flags&^unix.O_DIRECT, filePermissions)
	}
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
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

func (osFS) List(directory string) ([]string, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	names, err := file.Readdirnames(0)
	slices.Sort(names)
	return names, errors.Join(err, file.Close())
}

func (osFS) SyncDirectory(directory string) error {
	file, err := os.Open(directory)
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
	return int64(volume.Bavail) * volume.Bsize, nil
}

type osFile struct{ *os.File }

// Sync uses fdatasync, which skips the journal commit when only the
// modification time has changed.
func (f osFile) Sync() error {
	for {
		if err := unix.Fdatasync(int(f.Fd())); !errors.Is(err, unix.EINTR) {
			return newPathError("fdatasync", f.Name(), err)
		}
	}
}

func (f osFile) DropCache() error {
	return newPathError("fadvise", f.Name(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
}

func (f osFile) GetSize() (int64, error) {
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
