package vfs

import (
	"errors"
	"io"
	"unsafe"
)

// AllocateAligned returns size bytes at an address that direct I/O accepts.
func AllocateAligned(size int64) []byte {
	buffer := make([]byte, size+MinBlockSize)
	return buffer[-uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))%MinBlockSize:][:size:size]
}

// ReadPadded fills destination, with zeros after the end of the file.
func ReadPadded(file File, destination []byte, offset int64) error {
	count, err := file.ReadAt(destination, offset)
	if errors.Is(err, io.EOF) {
		clear(destination[count:])
		return nil
	}
	return err
}

// maxBlockReadAttempts keeps a transient error from passing for damage.
const maxBlockReadAttempts = 4

// SalvageRange is ReadPadded for a range that is unreadable as a whole. It reads each
// block by itself and from the device, and puts zeros in place of the unreadable
// ones. It returns the end offset of the last of those, or zero.
func SalvageRange(fileSystem FS, path string, destination []byte, offset int64) (unreadableEnd int64, err error) {
	unreadableOffsets, err := salvageRange(fileSystem, path, destination, offset)
	if count := len(unreadableOffsets); count > 0 {
		unreadableEnd = unreadableOffsets[count-1] + MinBlockSize
	}
	return unreadableEnd, err
}

func salvageRange(fileSystem FS, path string, destination []byte, offset int64) (unreadableOffsets []int64, err error) {
	blockSize, err := fileSystem.GetBlockSize(path)
	if err != nil {
		return nil, err
	}
	file, err := fileSystem.Open(path, Direct)
	if err != nil {
		return nil, err
	}
	for block := AllocateAligned(blockSize); len(destination) > 0 && err == nil; {
		skippedBytes := offset % blockSize
		err = ReadPadded(file, block, offset-skippedBytes)
		// A failed read can take seconds, so the retries end with the first block that stays unreadable.
		for attempt := 1; attempt < maxBlockReadAttempts && unreadableOffsets == nil && IsUnreadable(err); attempt++ {
			err = ReadPadded(file, block, offset-skippedBytes)
		}
		if IsUnreadable(err) {
			clear(block)
			err = nil
			for start := int64(0); start < blockSize; start += MinBlockSize {
				unreadableOffsets = append(unreadableOffsets, offset-skippedBytes+start)
			}
		}
		byteCount := copy(destination, block[skippedBytes:])
		destination, offset = destination[byteCount:], offset+int64(byteCount)
	}
	return unreadableOffsets, errors.Join(err, file.Close())
}

// SalvageFile is ReadFile with zeros in place of unreadable blocks.
func SalvageFile(fileSystem FS, path string) ([]byte, error) {
	data, _, err := SalvageBlocks(fileSystem, path)
	return data, err
}

// SalvageBlocks is SalvageFile, and also returns the offset of each MinBlockSize bytes that were unreadable.
func SalvageBlocks(fileSystem FS, path string) (data []byte, unreadableOffsets []int64, err error) {
	if data, err = ReadFile(fileSystem, path); IsUnreadable(err) && data != nil {
		unreadableOffsets, err = salvageRange(fileSystem, path, data, 0)
	}
	return data, unreadableOffsets, err
}
