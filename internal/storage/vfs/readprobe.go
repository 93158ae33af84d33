package vfs

import (
	"errors"
	"fmt"
	"path/filepath"
)

const (
	readProbeName  = "read-probe.tmp"
	readProbeCount = 32
)

// CheckReads fails if the device of directory cannot read back a block that it has just written. Its failed reads then say
// nothing about the stored bytes, so a recovery must not cut or replace them. A full volume passes, since it must still start.
func CheckReads(fileSystem FS, directory string) error {
	path := filepath.Join(directory, readProbeName)
	err := probeReads(fileSystem, path)
	_ = fileSystem.Remove(path) // The next probe reuses the file.
	if err != nil && !IsNoSpace(err) {
		return fmt.Errorf("the disk of %s cannot read back a new block, so recovery leaves its files unchanged: %w", directory, err)
	}
	return nil
}

func probeReads(fileSystem FS, path string) error {
	file, err := fileSystem.Open(path, ReadWrite|Create|Direct)
	if err != nil {
		return err
	}
	block := AllocateAligned(MaxBlockSize)
	if _, err = file.WriteAt(block, 0); err == nil {
		err = file.Sync()
	}
	for count := 0; count < readProbeCount && err == nil; count++ {
		_, err = file.ReadAt(block, 0)
	}
	return errors.Join(err, file.Close())
}
