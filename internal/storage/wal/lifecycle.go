package wal

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// A log other than ids.DefaultLog exists from when its manifest is durable until its deletion marker is. The rules:
//
//  1. Its pages stay in the journal until the marker is durable. Until then, a crash brings back all its durable log.
//  2. The marker is removed last, so recovery finishes a deletion, and never opens a part of a log.
//  3. A log can return to a node under the same ID. Its first manifest has a fence that voids the pages of the earlier one,
//     even if the last start could not read them.
//  4. Every earlier build refuses the manifest of ids.DefaultLog before such a log exists. It would run the log as a copy of that one.
const deletionMarkerName = "deleted"

// deletedGenerationKey is the key in the metadata of a journalGeneration that no page of a deleted log exceeds.
const deletedGenerationKey = "deleted-generation"

// maxConcurrentLogs is how many logs are opened or deleted at once. The file system shares their syncs.
const maxConcurrentLogs = 32

// RunForEach calls run with each index below count, for work on that many logs, whose syncs may then overlap.
func (s *Store) RunForEach(count int, run func(index int)) {
	var takenCount atomic.Int64
	runRemaining := func() {
		for index := int(takenCount.Add(1) - 1); index < count; index = int(takenCount.Add(1) - 1) {
			run(index)
		}
	}
	if count > 0 {
		s.runTasks(slices.Repeat([]func(){runRemaining}, min(count, maxConcurrentLogs)))
	}
}

// ListLogIDs returns, in order, the logs that are open or closed.
func (s *Store) ListLogIDs() []ids.LogID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	logIDs := slices.AppendSeq(slices.Collect(maps.Keys(s.logsByID)), maps.Keys(s.closedLogs))
	slices.Sort(logIDs)
	return logIDs
}

// HasLog reports whether OpenLogs would find the files of a log, and so not create an empty one. It finishes an interrupted deletion.
func (s *Store) HasLog(id ids.LogID) (bool, error) {
	names, err := s.fs.List(s.getLogDirectory(id))
	if slices.Contains(names, deletionMarkerName) {
		return false, s.DeleteLog(id)
	}
	return hasLogFiles(names), ignoreError(err, fs.ErrNotExist)
}

func hasLogFiles(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return name == manifestName || isSegmentName(name) })
}

// CreateLog is OpenLogs for one log.
func (s *Store) CreateLog(id ids.LogID) (*Log, error) {
	logs, logErrors := s.OpenLogs([]ids.LogID{id})
	return logs[0], logErrors[0]
}

// OpenLogs returns each log or its error. It recovers a log that is closed, and durably creates one that has no files.
// The IDs must differ. A call can be repeated after an error.
func (s *Store) OpenLogs(logIDs []ids.LogID) (logs []*Log, logErrors []error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	logs, logErrors = make([]*Log, len(logIDs)), make([]error, len(logIDs))
	storeError := ErrClosed
	if s.lock != nil {
		storeError = s.raiseFormatVersion()
	}
	if storeError == nil {
		storeError = s.makeLogDirectories(logIDs)
	}
	s.RunForEach(len(logIDs), func(index int) {
		id, err := logIDs[index], storeError
		if l := s.logsByID[id]; l != nil {
			logs[index], logErrors[index] = l, l.getSnapshot().failure
			return
		}
		if err == nil {
			logs[index], err = s.openLog(id)
		}
		if err != nil {
			logErrors[index] = fmt.Errorf("open %s: %w", s.getLogDirectory(id), markNoSpace(err))
		}
	})
	for _, l := range logs {
		if l != nil && s.logsByID[l.id] == nil {
			s.addLog(l)
			s.releaseClosedLog(l.id)
		}
	}
	s.divideCache()
	return logs, logErrors
}

// makeLogDirectories shares one sync among the directories. It leaves any that it cannot make to openLog, which has an error for each log.
func (s *Store) makeLogDirectories(logIDs []ids.LogID) error {
	for _, id := range logIDs {
		if s.logsByID[id] == nil {
			_ = s.fs.MakeDirectory(s.getLogDirectory(id))
		}
	}
	return s.fs.SyncDirectory(s.directory)
}

// openLog changes nothing in the store, so several calls may run at once.
func (s *Store) openLog(id ids.LogID) (*Log, error) {
	if err := s.finishDeletion(id); err != nil {
		return nil, err
	}
	l := s.newLog(id)
	names, err := s.fs.List(l.directory)
	if l.isNew = !hasLogFiles(names); ignoreError(err, fs.ErrNotExist) != nil {
		return nil, err
	}
	if l.isNew {
		if err := l.createManifest(); err != nil {
			return nil, err
		}
	}
	l.isSecondRecovery = false
	if err = l.recoverSuspended(); errors.Is(err, errReadAgain) {
		l = s.newLog(id)
		l.isSecondRecovery = true
		if err = vfs.CheckReads(s.fs, l.directory); err == nil {
			err = l.recoverSuspended()
		}
	}
	if err == nil && l.state.Stored != l.state.End { // Only the closed log keeps the replayed pages from being overwritten.
		err = errors.Join(ErrNoSpace, l.closeFiles())
	}
	if err != nil {
		return nil, err
	}
	return l, nil
}

// recoverSuspended bounds the memory and the files that many logs take at once. After an error, l is closed.
func (l *Log) recoverSuspended() error {
	l.cache.capacity /= maxConcurrentLogs
	err := l.recoverLog()
	if err == nil {
		err = l.Suspend()
	}
	if err != nil {
		return errors.Join(err, l.closeFiles())
	}
	return nil
}

func (l *Log) createManifest() error {
	s := l.store
	if err := l.fs.MkdirAll(l.directory); err != nil {
		return err
	}
	first := manifest{fence: journalFence{generation: max(s.findLastGeneration(l.id), s.getDeletedGeneration())}}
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

// DeleteLog is DeleteLogs for one log.
func (s *Store) DeleteLog(id ids.LogID) error { return s.DeleteLogs([]ids.LogID{id})[0] }

// DeleteLogs durably deletes each log and its metadata, but not its quarantines, and returns the error of each. Every later
// write of it returns ErrClosed. The caller must have a committed tombstone: a log that the witnesses merely do not list may
// be its last copy. No journal write of the log may be in progress. A deletion succeeds if there is no such log, and can be
// repeated after an error. The IDs must differ.
func (s *Store) DeleteLogs(logIDs []ids.LogID) (logErrors []error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	logErrors = make([]error, len(logIDs))
	s.closeLogs(logIDs)
	s.raiseDeletedGeneration(logIDs)
	s.RunForEach(len(logIDs), func(index int) { logErrors[index] = s.markDeleted(logIDs[index]) })
	for index, id := range logIDs {
		if logErrors[index] == nil {
			s.releaseDeletedPages(id)
		}
	}
	s.RunForEach(len(logIDs), func(index int) {
		id, err := logIDs[index], logErrors[index]
		if err == nil {
			err = s.finishDeletion(id)
		}
		if err != nil {
			logErrors[index] = fmt.Errorf("delete %s: %w", s.getLogDirectory(id), markNoSpace(err))
		}
	})
	return logErrors
}

func (s *Store) getDeletedGeneration() (generation journalGeneration) {
	_ = json.Unmarshal(s.metadata.GetValue(deletedGenerationKey), &generation) // It is absent until the first deletion.
	return generation
}

// raiseDeletedGeneration preserves what the fences of logIDs, which are closed, say about their pages.
func (s *Store) raiseDeletedGeneration(logIDs []ids.LogID) {
	var highest journalGeneration
	for _, id := range logIDs {
		highest = max(highest, s.findLastGeneration(id)+1) // Pages that the start could not read may be one above the fence.
	}
	if s.lock != nil && highest > s.getDeletedGeneration() && s.metadata.hasContent() {
		// A full volume needs the deletion, whose own commit then includes this.
		_ = s.metadata.Commit(MetadataValues{deletedGenerationKey: strconv.AppendUint(nil, uint64(highest), 10)})
	}
}

// findLastGeneration is for a log that is not open.
func (s *Store) findLastGeneration(id ids.LogID) journalGeneration {
	return selectContent(s.journal.recovered.entries[id], journalFence{generation: s.journal.lastGenerations[id]}).generation
}

// markDeleted also marks a log that has lost its files, because only finishDeletion deletes its metadata.
func (s *Store) markDeleted(id ids.LogID) error {
	switch {
	case s.lock == nil:
		return ErrClosed
	case id == ids.DefaultLog:
		return errors.New("the log `default` cannot be deleted")
	}
	directory := s.getLogDirectory(id)
	names, err := s.fs.List(directory)
	if err = ignoreError(err, fs.ErrNotExist); err != nil || len(names) == 0 && s.metadata.GetValue(FormatLogKey(id)) == nil {
		return err
	}
	err = s.runWithBallast(func() error {
		if err := s.fs.MkdirAll(directory); err != nil {
			return markNoSpace(err)
		}
		return updateFile(s.fs, filepath.Join(directory, deletionMarkerName), func(vfs.File) error { return nil })
	})
	if err != nil {
		return err
	}
	return s.fs.SyncDirectory(directory)
}

// releaseDeletedPages lets the ring overwrite the pages of a log that no start will recover.
func (s *Store) releaseDeletedPages(id ids.LogID) {
	j, last := &s.journal, s.findLastGeneration(id)
	if delete(j.recovered.entries, id); last > 0 {
		j.lastGenerations[id] = last
	}
	s.releaseClosedLog(id)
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

// removeLeftovers keeps those for which the disk refuses. No tombstone brings the host back to them, since it knows no such log.
func (s *Store) removeLeftovers() {
	s.leftovers = slices.DeleteFunc(s.leftovers, func(id ids.LogID) bool {
		if s.logsByID[id] != nil || s.closedLogs[id] != nil {
			return true
		}
		directory := s.getLogDirectory(id)
		err := s.finishDeletion(id)
		if err == nil {
			err = ignoreError(s.fs.Remove(filepath.Join(directory, manifestName+".tmp")), fs.ErrNotExist)
		}
		if err == nil {
			err = ignoreError(ignoreError(s.fs.Remove(directory), fs.ErrNotExist), syscall.ENOTEMPTY)
		}
		return err == nil
	})
}

// recoverOtherLogs returns an error only if the store should be recovered again. It keeps the pages of a log that fails.
func (s *Store) recoverOtherLogs() error {
	names, err := s.fs.List(s.directory)
	if err != nil {
		return err
	}
	var logs []*Log
	var copies []ids.LogID
	for _, name := range names {
		if id, isLog := parseLogName(name, logDirectoryFormat); isLog {
			logs = append(logs, s.newLog(id))
		} else if id, isCopy := parseLogName(name, copiedPagesFormat); isCopy {
			copies = append(copies, id)
		}
	}
	isFound, logErrors := make([]bool, len(logs)), make([]error, len(logs))
	s.RunForEach(len(logs), func(index int) { isFound[index], logErrors[index] = logs[index].recoverSubdirectory(len(logs)) })
	for index, l := range logs {
		switch logError := logErrors[index]; {
		case errors.Is(logError, errReadAgain) || vfs.IsNoSpace(logError) && s.ballast.getAllocatedBytes() > 0:
			err = logError
		case errors.Is(logError, errLeftover):
			s.leftovers = append(s.leftovers, l.id)
		case logError != nil:
			s.addUnrecoveredLog(l)
		case isFound[index]:
			s.addRecoveredLog(l)
			if l.state.Stored == l.state.End && slices.Contains(copies, l.id) {
				s.releaseClosedLog(l.id)
			}
		}
	}
	if err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(s.journal.recovered.entries)) {
		if s.closedLogs[id] == nil {
			s.releaseDeletedPages(id)
		}
	}
	s.journal.recovered.invalidPages, s.journal.recovered.invalidEntries = nil, nil // They say nothing about a later opening.
	if s.divideCache(); len(logs) == 0 {
		return nil
	}
	return s.refreshSpace(s.logs)
}

// parseLogName returns the log in a name of the store's directory that has format.
func parseLogName(name, format string) (id ids.LogID, isMatch bool) {
	_, err := fmt.Sscanf(name, format, &id)
	return id, err == nil && id != ids.DefaultLog && name == fmt.Sprintf(format, id)
}

// errLeftover is for a directory that holds no log, and that Maintain must remove.
var errLeftover = errors.New("the creation or deletion of the log was interrupted")

// recoverSubdirectory needs no free space.
func (l *Log) recoverSubdirectory(logCount int) (isFound bool, err error) {
	names, err := l.fs.List(l.directory)
	switch {
	case err != nil:
		return false, err
	case slices.Contains(names, deletionMarkerName):
		if err = l.store.finishDeletion(l.id); vfs.IsNoSpace(err) {
			return false, errLeftover
		}
		return false, err
	case !hasLogFiles(names):
		return false, errLeftover
	}
	err = l.recoverSuspended()
	l.resizeCache(l.store.cacheBytes / ids.Position(logCount))
	return true, err
}
