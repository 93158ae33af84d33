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
}

// LoadOwner refuses a data directory whose log another cluster has claimed. The owner is zero if the claim is missing or damaged.
func LoadOwner(fileSystem vfs.FS, dataDirectory string, cluster ids.ClusterID) (owner Owner, err error) {
	directory := filepath.Join(dataDirectory, logDirectoryName)
	switch err := vfs.ReadDocument(fileSystem, filepath.Join(directory, ownerName), ownerFormatVersion, &owner); {
	case errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err) || errors.Is(err, envelope.ErrCorrupt):
		return Owner{}, nil
	case err != nil:
		return Owner{}, err
	case owner.Cluster != cluster:
		return Owner{}, fmt.Errorf("%s holds the log of cluster %s, not of cluster %s: move it away, and the node copies the log from its peers",
			directory, owner.Cluster, cluster)
	}
	return owner, fileSystem.SyncDirectory(directory) // A killed process may have left its rename unsynced.
}

// IsLogMissing reports whether a data directory has neither a claim nor a segment, as after the deletion of its log directory.
func IsLogMissing(fileSystem vfs.FS, dataDirectory string) (bool, error) {
	names, err := fileSystem.List(filepath.Join(dataDirectory, logDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	}
	return !slices.ContainsFunc(names, func(name string) bool { return name == ownerName || strings.HasSuffix(name, segmentSuffix) }), err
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
