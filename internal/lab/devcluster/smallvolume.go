package devcluster

import (
	"io/fs"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// smallVolume bounds the size of the files in one directory, as a volume of its own would.
// Unlike a tmpfs, it needs no privilege, outlasts the process and can be resized.
type smallVolume struct {
	vfs.FS
	directory string
	// capacityBytes is zero if there is no bound.
	capacityBytes atomic.Int64
}

// MeasureDisk returns the size of the files in the data directory of the named process.
func (c *Cluster) MeasureDisk(name string) int64 { return measureDirectory(c.GetDataDirectory(name)) }

func measureDirectory(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			byteCount += info.Size()
		}
		return nil // A file may vanish meanwhile.
	})
	return byteCount
}

func (v *smallVolume) contains(path string) bool {
	return strings.HasPrefix(path+"/", v.directory+"/")
}

func (v *smallVolume) GetFreeBytes(path string) (int64, error) {
	if capacityBytes := v.capacityBytes.Load(); capacityBytes > 0 && v.contains(path) {
		return max(0, capacityBytes-measureDirectory(v.directory)), nil
	}
	return v.FS.GetFreeBytes(path)
}

func (v *smallVolume) Open(path string, mode vfs.Mode) (vfs.File, error) {
	file, err := v.FS.Open(path, mode)
	if err != nil || !v.contains(path) {
		return file, err
	}
	return &boundedFile{file, v}, nil
}

type boundedFile struct {
	vfs.File
	volume *smallVolume
}

// checkGrowth returns ENOSPC if the volume has no space for the file to have newSize.
func (f *boundedFile) checkGrowth(newSize int64) error {
	capacityBytes := f.volume.capacityBytes.Load()
	if capacityBytes == 0 {
		return nil
	}
	size, err := f.GetSize()
	if err == nil && newSize > size && measureDirectory(f.volume.directory)+newSize-size > capacityBytes {
		return syscall.ENOSPC
	}
	return err
}

func (f *boundedFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.checkGrowth(offset + int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *boundedFile) Allocate(size int64) error {
	if err := f.checkGrowth(size); err != nil {
		return err
	}
	return f.File.Allocate(size)
}

// GetDescriptor implements vfs.KernelFile. Such writes do not extend a file.
func (f *boundedFile) GetDescriptor() (uintptr, bool) { return vfs.GetDescriptor(f.File) }
