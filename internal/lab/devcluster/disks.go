package devcluster

import (
	"fmt"
	"os"
	"path/filepath"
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
	return os.RemoveAll(c.GetDataDirectory(process.Name))
}

func requireStopped(process *managedProcess) error {
	if !process.isStopped() {
		return fmt.Errorf("%s is not stopped; kill it first", process.Name)
	}
	return nil
}
