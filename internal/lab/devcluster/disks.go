package devcluster

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// Wipe empties the data directories of stopped processes. It changes nothing
// if one of them is not stopped.
func (c *Cluster) Wipe(names ...string) error {
	if err := c.updateProcesses(names, requireStopped); err != nil {
		return err
	}
	return c.updateProcesses(names, func(process *managedProcess) error {
		if err := c.removeDisk(process); err != nil {
			return err
		}
		return os.Mkdir(c.GetDataDirectory(process.Name), 0o700)
	})
}

// SaveImage copies the data directories of stopped or paused processes, as a
// disk snapshot would. Each process has one image, which this replaces.
func (c *Cluster) SaveImage(names ...string) error {
	return c.updateProcesses(names, func(process *managedProcess) error {
		if !process.isStopped() && !process.paused {
			return fmt.Errorf("%s is running; kill or pause it first", process.Name)
		}
		image := c.getImageDirectory(process.Name)
		if err := os.RemoveAll(image); err != nil {
			return err
		}
		if err := os.Mkdir(image, 0o700); err != nil {
			return err
		}
		return os.CopyFS(image, os.DirFS(c.GetDataDirectory(process.Name)))
	})
}

// RestoreImage rolls stopped processes back to their images, which it uses up.
func (c *Cluster) RestoreImage(names ...string) error {
	return c.updateProcesses(names, func(process *managedProcess) error {
		image := c.getImageDirectory(process.Name)
		if _, err := os.Stat(image); err != nil {
			return fmt.Errorf("%s has no saved image: %w", process.Name, err)
		}
		if err := c.removeDisk(process); err != nil {
			return err
		}
		return os.Rename(image, c.GetDataDirectory(process.Name))
	})
}

func (c *Cluster) getImageDirectory(name string) string {
	return filepath.Join(c.options.Directory, name, "image")
}

func (c *Cluster) removeDisk(process *managedProcess) error {
	if err := requireStopped(process); err != nil {
		return err
	}
	return removeGradually(c.GetDataDirectory(process.Name))
}

// removeGradually is os.RemoveAll for a disk on which other nodes commit. Their flushes wait
// while blocks are freed, so it frees a few at a time, as a node does.
func removeGradually(directory string) error {
	const stepBytes = wal.MaxDeletedBytes
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error { // RemoveAll reports what fails.
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		for size := info.Size(); size > 0 && err == nil; size -= stepBytes {
			startedAt := time.Now()
			err = os.Truncate(path, max(0, size-stepBytes))
			time.Sleep(traffic.GetRestAfter(time.Since(startedAt), true))
		}
		return err
	})
	return os.RemoveAll(directory)
}

func requireStopped(process *managedProcess) error {
	if !process.isStopped() {
		return fmt.Errorf("%s is not stopped; kill it first", process.Name)
	}
	return nil
}
