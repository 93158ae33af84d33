// Package minversion stores, in a data directory, the lowest cluster version that a build must support to open it.
// The file's format never changes, so every build can read it before it touches anything else.
package minversion

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"

	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	// FileName is absent until the first upgrade is finalized.
	FileName      = "min-version.json"
	formatVersion = 1
)

type document struct {
	MinVersion version.Cluster `json:"min_version"`
}

// readMinimum returns version.First for a damaged file too. The cluster's record then stops a build that is too old.
func readMinimum(fileSystem vfs.FS, directory string) (version.Cluster, error) {
	var stored document
	err := vfs.ReadDocument(fileSystem, filepath.Join(directory, FileName), formatVersion, &stored)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, envelope.ErrCorrupt) || vfs.IsUnreadable(err) {
		return version.First, nil
	}
	return stored.MinVersion, err
}

// CheckDirectory returns a *version.UnsupportedError if a build that supports these versions must not open directory. It only reads.
func CheckDirectory(fileSystem vfs.FS, directory string, supported version.Range) error {
	minimum, err := readMinimum(fileSystem, directory)
	if err == nil {
		err = supported.CheckMinimum(minimum)
	}
	if err != nil {
		return fmt.Errorf("data directory %s was left unchanged: %w", directory, err)
	}
	return nil
}

// Writer raises the minimum of one locked directory. Its zero value is ready, and it is safe for concurrent use.
type Writer struct {
	mutex sync.Mutex
	// durable is what this process has written. A killed one may have left its rename unsynced.
	durable version.Cluster
}

// RaiseMinimum durably refuses the builds whose newest version is below minimum. It never lowers the stored one.
func (w *Writer) RaiseMinimum(fileSystem vfs.FS, directory string, minimum version.Cluster) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if minimum <= max(w.durable, version.First) {
		return nil
	}
	stored, err := readMinimum(fileSystem, directory)
	if err != nil {
		return err
	}
	if err := vfs.WriteDocument(fileSystem, filepath.Join(directory, FileName), formatVersion, document{max(stored, minimum)}); err != nil {
		return err
	}
	w.durable = minimum
	return nil
}
