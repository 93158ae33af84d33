package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	ownerName          = "owner.json"
	ownerFormatVersion = 1
)

// owner is stored inside the log directory, so that it moves with the segments.
type owner struct {
	Cluster ids.ClusterID `json:"cluster"`
}

// CheckOwner refuses a data directory whose log another cluster has claimed. It
// reports whether cluster has claimed it: the claim may be missing or damaged.
func CheckOwner(fileSystem vfs.FS, dataDirectory string, cluster ids.ClusterID) (isClaimed bool, err error) {
	directory := filepath.Join(dataDirectory, logDirectoryName)
	var stored owner
	switch err := vfs.ReadDocument(fileSystem, filepath.Join(directory, ownerName), ownerFormatVersion, &stored); {
	case errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err) || errors.Is(err, envelope.ErrCorrupt):
		return false, nil
	case err != nil:
		return false, err
	case stored.Cluster != cluster:
		return false, fmt.Errorf("%s holds the log of cluster %s, not of cluster %s: move it away, and the node copies the log from its peers",
			directory, stored.Cluster, cluster)
	}
	return true, nil
}

// StoreOwner claims the log in a data directory for cluster.
func StoreOwner(fileSystem vfs.FS, dataDirectory string, cluster ids.ClusterID) error {
	directory := filepath.Join(dataDirectory, logDirectoryName)
	if err := fileSystem.MkdirAll(directory); err != nil {
		return err
	}
	return vfs.WriteDocument(fileSystem, filepath.Join(directory, ownerName), ownerFormatVersion, owner{cluster})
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
