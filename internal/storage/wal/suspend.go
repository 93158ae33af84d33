package wal

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// Suspend closes the files of an idle log, frees its write buffers and gives up its share of the
// cache. The next call that writes opens them again. It does nothing while the segments lack any log.
//
// A closed vfs.File still answers CheckPath. So a suspended log takes journal writes, and
// fails as an open one does if its files are deleted or replaced.
func (l *Log) Suspend() error {
	if l.isSuspended.Load() {
		return nil
	}
	defer l.excludeWriters()()
	if view := l.getSnapshot(); view.failure != nil || view.Stored != view.End {
		return view.failure
	}
	if err := l.recordFailure(l.applyPending()); err != nil {
		return ignoreError(err, ErrNoSpace)
	}
	if l.GetLogCount() > maxSmallStoreLogs && l.doublewrite.fileBytes > max(maxIdleDoublewriteBytes, l.getMinDoublewriteBytes()) {
		_ = l.resetDoublewrite() // It records an error that is final.
	}
	return l.recordFailure(l.suspendFiles())
}

// suspendFiles requires that the writers are excluded.
func (l *Log) suspendFiles() (err error) {
	if l.isSuspended.Swap(true) {
		return nil
	}
	l.mutex.Lock()
	d := &l.doublewrite
	files := []vfs.File{l.manifestFile, d.file}
	for _, spare := range l.space.spares {
		files = append(files, spare)
	}
	if d.file = nil; l.writer != nil {
		files = append(files, l.writer.file)
	}
	l.mutex.Unlock()
	d.buffer, d.stored.data = nil, make([]byte, min(1, len(d.stored.data))) // After recovery, it matters only whether it is empty.
	for _, file := range files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// resumeFiles precedes each use of an open file. The caller holds flushMutex or maintenanceMutex,
// either of which excludes Suspend. An error is final.
func (l *Log) resumeFiles() error {
	if !l.isSuspended.Load() {
		return nil
	}
	l.manifestFileMutex.Lock()
	defer l.manifestFileMutex.Unlock()
	if err := l.getSnapshot().failure; err != nil || !l.isSuspended.Load() {
		return err
	}
	defer l.isSuspended.Store(false) // Also after an error, so that Close finds the files that are open.
	if err := l.reopenFiles(); err != nil {
		return l.recordFailure(fmt.Errorf("reopen the files of an idle log: %w", err))
	}
	return nil
}

// reopenFiles leaves the doublewrite file to openDoublewrite.
func (l *Log) reopenFiles() (err error) {
	reopen := func(closed vfs.File, path string) vfs.File {
		opened, openError := l.fs.Open(path, vfs.ReadWrite|vfs.Direct)
		if err = errors.Join(err, closed.CheckPath(path), openError); openError != nil {
			return closed
		}
		return opened
	}
	// Other goroutines read a writableFile without a lock, so it is replaced and not modified.
	reopenWritable := func(closed *writableFile, path string) *writableFile {
		opened := &writableFile{File: reopen(closed.File, path), path: path}
		opened.size.Store(closed.size.Load())
		opened.allocatedBytes.Store(closed.allocatedBytes.Load())
		return opened
	}
	l.manifestFile = reopen(l.manifestFile, filepath.Join(l.directory, manifestName))
	writer, spares := l.writer, slices.Clone(l.getSpace().spares)
	if writer != nil {
		writer = new(*writer)
		writer.file = reopenWritable(writer.file, writer.path)
	}
	for index, spare := range spares {
		spares[index] = reopenWritable(spare, spare.path)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writer, l.space.spares = writer, spares
	return err
}
