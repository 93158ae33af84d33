package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// A log other than ids.DefaultLog exists from when its manifest is durable until its deletion marker is. The rules:
//
//  1. Its pages stay in the journal until the marker is durable. Until then, a crash brings back all its durable log.
//  2. The marker is removed last, so recovery finishes a deletion, and never opens a part of a log.
//  3. A log can return to a node under the same ID. Its first manifest has a fence that voids the pages of the earlier one.
//  4. Every earlier build refuses the manifest of ids.DefaultLog before such a log exists. It would run the log as a copy of that one.
const (
	deletionMarkerName = "deleted"
	newManifestName    = manifestName + ".tmp"
)

// CreateLog durably creates an empty log, and returns it. If the store has a log with id, it returns that one.
func (s *Store) CreateLog(id ids.LogID) (*Log, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lock == nil {
		return nil, ErrClosed
	}
	if l := s.findLog(id); l != nil {
		return l, l.getSnapshot().failure
	}
	l := s.newLog(id)
	err := s.finishDeletion(id)
	if err == nil {
		err = l.createManifest()
	}
	if err == nil {
		err = s.openLog(l)
	}
	if err != nil {
		return nil, fmt.Errorf("create log %d: %w", id, markNoSpace(err))
	}
	return l, nil
}

func (l *Log) createManifest() error {
	s := l.store
	if err := s.raiseFormatVersion(); err != nil {
		return err
	}
	if err := l.fs.MkdirAll(l.directory); err != nil {
		return err
	}
	first := manifest{fence: journalFence{generation: s.journal.deletedGenerations[l.id]}}
	first.fence.generation = selectContent(s.journal.recovered.pages[l.id], first.fence).generation
	return vfs.WriteFileAtomic(l.fs, filepath.Join(l.directory, manifestName), bytes.Repeat(first.encode(l.computeManifestBytes(0)), 2))
}

// raiseFormatVersion stores the manifest of ids.DefaultLog once. Recovery has done that, unless the volume was full.
func (s *Store) raiseFormatVersion() error {
	if s.hasCurrentFormat {
		return nil
	}
	first := s.logs[0]
	defer first.excludeWriters()()
	err := first.getSnapshot().failure
	if err == nil {
		err = first.storeManifest(first.manifest)
	}
	s.hasCurrentFormat = err == nil
	return err
}

// DeleteLog durably deletes a log and its metadata, but not its quarantines. Every later write of it returns ErrClosed.
// The caller must have a committed tombstone: a log that the witnesses merely do not list may be its last copy.
// No journal write of the log may be in progress. DeleteLog succeeds if there is no such log, and can be repeated after an error.
func (s *Store) DeleteLog(id ids.LogID) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lock == nil {
		return ErrClosed
	}
	if id == ids.DefaultLog {
		return errors.New("the log `default` cannot be deleted")
	}
	var err error
	if l := s.findLog(id); l != nil {
		err = l.markDeleted()
	}
	if err == nil {
		err = s.finishDeletion(id)
	}
	if err != nil {
		return fmt.Errorf("delete log %d: %w", id, markNoSpace(err))
	}
	return nil
}

func (l *Log) markDeleted() error {
	s := l.store
	_ = l.closeFiles() // Their content is not needed.
	err := s.runWithBallast(func() error {
		return updateFile(l.fs, filepath.Join(l.directory, deletionMarkerName), func(vfs.File) error { return nil })
	})
	if err == nil {
		err = l.fs.SyncDirectory(l.directory)
	}
	if err != nil {
		return err
	}
	s.journal.deletedGenerations[l.id] = l.endJournal().generation
	s.logs = slices.DeleteFunc(s.logs, func(other *Log) bool { return other == l })
	s.divideCache()
	return nil
}

// finishDeletion does nothing unless the log's directory has a deletion marker.
func (s *Store) finishDeletion(id ids.LogID) error {
	directory := s.getLogDirectory(id)
	names, err := s.fs.List(directory)
	if err != nil || !slices.Contains(names, deletionMarkerName) {
		return ignoreError(err, fs.ErrNotExist)
	}
	// A process that was killed may have left the marker visible but not durable.
	if err := s.fs.SyncDirectory(directory); err != nil {
		return err
	}
	for _, name := range names {
		if name == deletionMarkerName || name == quarantineDirectoryName {
			continue
		}
		if err := s.fs.Remove(filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	if err := s.fs.SyncDirectory(directory); err != nil {
		return err
	}
	// Lost metadata has no such key, and only the node may decide to replace that file.
	if s.metadata.hasContent() {
		if err := s.metadata.Commit(MetadataValues{FormatLogKey(id): nil}); err != nil {
			return err
		}
	}
	if err := s.fs.Remove(filepath.Join(directory, deletionMarkerName)); err != nil {
		return err
	}
	if err := s.fs.SyncDirectory(directory); err != nil {
		return err
	}
	return ignoreError(s.fs.Remove(directory), syscall.ENOTEMPTY)
}

// recoverSubdirectory needs no free space: it skips a log whose creation was interrupted, and may leave a deletion marker.
func (s *Store) recoverSubdirectory(id ids.LogID) error {
	names, err := s.fs.List(s.getLogDirectory(id))
	switch {
	case err != nil:
		return err
	case slices.Contains(names, deletionMarkerName):
		return ignoreError(markNoSpace(s.finishDeletion(id)), ErrNoSpace)
	case slices.ContainsFunc(names, func(name string) bool { return name != newManifestName && name != quarantineDirectoryName }):
		return s.openLog(s.newLog(id))
	default:
		return nil
	}
}
