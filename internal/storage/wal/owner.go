package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	ownerName          = "owner.json"
	ownerFormatVersion = 2
)

// Owner is stored inside the log directory, so that it moves with the segments.
type Owner struct {
	Cluster ids.ClusterID `json:"cluster"`
	// Disk is empty in version 1.
	Disk ids.DiskID `json:"disk,omitempty"`
	// IsEmptied is true from a recovery that finds this file without its log, until a new Disk is stored.
	IsEmptied bool `json:"emptied,omitempty"`
}

// LoadOwner refuses a data directory whose log another cluster has claimed. The owner is zero if the claim is missing or damaged.
func LoadOwner(fileSystem vfs.FS, dataDirectory string, cluster ids.ClusterID) (owner Owner, err error) {
	directory := filepath.Join(dataDirectory, logDirectoryName)
	switch owner, err = readOwner(fileSystem, directory); {
	case err != nil || owner.Cluster == "":
		return Owner{}, err
	case owner.Cluster != cluster:
		return Owner{}, fmt.Errorf("%s holds the log of cluster %s, not of cluster %s: move it away, and the node copies the log from its peers",
			directory, owner.Cluster, cluster)
	}
	return owner, fileSystem.SyncDirectory(directory) // A killed process may have left its rename unsynced.
}

// readOwner returns the zero Owner if the file is missing or damaged.
func readOwner(fileSystem vfs.FS, logDirectory string) (owner Owner, err error) {
	err = vfs.ReadDocument(fileSystem, filepath.Join(logDirectory, ownerName), ownerFormatVersion, &owner)
	if errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err) || errors.Is(err, envelope.ErrCorrupt) {
		return Owner{}, nil
	}
	return owner, err
}

// IsLogMissing reports whether the log of a data directory was deleted: its claim says so, or it has neither a claim nor a segment.
func IsLogMissing(fileSystem vfs.FS, dataDirectory string) (bool, error) {
	directory := filepath.Join(dataDirectory, logDirectoryName)
	names, err := fileSystem.List(directory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return true, nil
	case err != nil || slices.ContainsFunc(names, isSegmentName):
		return false, err
	case !slices.Contains(names, ownerName):
		return true, nil
	}
	owner, err := readOwner(fileSystem, directory)
	return owner.IsEmptied, err
}

func isSegmentName(name string) bool { return strings.HasSuffix(name, segmentSuffix) }

// markOwnerIfEmptied is for a log without a manifest, which is written before the owner. Without a segment too, its files
// were deleted, and the owner must record that before a new manifest hides it.
func (l *Log) markOwnerIfEmptied() error {
	names, err := l.fs.List(l.directory)
	if err != nil || !slices.Contains(names, ownerName) || slices.ContainsFunc(names, isSegmentName) {
		return err
	}
	owner, err := readOwner(l.fs, l.directory)
	if err != nil || owner.Cluster == "" {
		return err
	}
	return StoreOwner(l.fs, l.dataDirectory, Owner{Cluster: owner.Cluster, IsEmptied: true})
}

// StoreOwner claims the log in a data directory.
func StoreOwner(fileSystem vfs.FS, dataDirectory string, owner Owner) error {
	directory := filepath.Join(dataDirectory, logDirectoryName)
	if err := fileSystem.MkdirAll(directory); err != nil {
		return err
	}
	return vfs.WriteDocument(fileSystem, filepath.Join(directory, ownerName), ownerFormatVersion, owner)
}

// checkDirectory fails the log if its directory was deleted, replaced or unmounted.
func (l *Log) checkDirectory() error {
	l.manifestFileMutex.RLock()
	defer l.manifestFileMutex.RUnlock()
	return l.recordDetachment(l.manifestFile.CheckPath(filepath.Join(l.directory, manifestName)))
}

// checkWrittenFiles fails the log unless a restart would find what the last flush has
// written, onto which it would replay the journal.
func (l *Log) checkWrittenFiles() error {
	for {
		writer, patchFile := l.getWrittenFiles()
		err := writer.file.CheckPath(writer.path)
		if err == nil && patchFile != nil {
			err = patchFile.CheckPath(l.doublewrite.path)
		}
		if err == nil {
			return nil
		}
		if current, _ := l.getWrittenFiles(); current == writer { // Otherwise a concurrent Flush may have closed the file.
			return l.recordDetachment(err)
		}
	}
}

// getWrittenFiles returns the doublewrite file only while it has log that the segment lacks.
func (l *Log) getWrittenFiles() (writer *segmentWriter, patchFile vfs.File) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.pending.data) > 0 {
		patchFile = l.doublewrite.file
	}
	return l.writer, patchFile
}

func (l *Log) recordDetachment(err error) error {
	if err == nil {
		return nil
	}
	return l.recordFailure(fmt.Errorf("the log's storage is gone: %w", err))
}
