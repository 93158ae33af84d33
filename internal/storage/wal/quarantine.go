package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const maxLabelBytes = 100

// LabelDiverged is the label of a quarantine whose log an override gave up.
const LabelDiverged = "diverged"

var unsafeLabelCharacters = regexp.MustCompile(`[^A-Za-z0-9._-]+`)

// Quarantine is Truncate, except that the removed log is kept in a new
// directory, which it returns and which Inspect reads. The result is empty if
// there was nothing to remove. After ErrNoSpace the log is unchanged.
func (l *Log) Quarantine(from ids.Point, label string) (directory string, err error) {
	defer l.excludeWriters()()
	if err := l.flushLocked(); err != nil {
		return "", err
	}
	view := l.getSnapshot()
	if len(view.segments) == 0 || from == view.End {
		return "", nil
	}
	isPartial := from.Position > view.First.Position
	if isPartial {
		if _, err := l.findChecksum(&view, from); err != nil {
			return "", fmt.Errorf("quarantine the log: %w", err)
		}
	}
	if err := l.recordFailure(l.prepareDoublewrite()); err != nil {
		return "", fmt.Errorf("quarantine the log: %w", err)
	}
	name, err := l.createQuarantine(label)
	if err == nil && isPartial {
		err = l.copySegmentTail(view.findExtent(from.Position), from, name)
	}
	if err != nil {
		return "", fmt.Errorf("quarantine the log: %w", err)
	}
	if err := l.truncateLocked(from, name); err != nil {
		return "", err
	}
	return l.finishQuarantine(name), nil
}

func (l *Log) getQuarantinePath(name string) string {
	return filepath.Join(l.dataDirectory, quarantineDirectoryName, formatSubdirectory(l.id), name)
}

// getInnerQuarantinePath stands in for getQuarantinePath if the log directory is a file system of its own.
func (l *Log) getInnerQuarantinePath(name string) string {
	return filepath.Join(l.directory, quarantineDirectoryName, name)
}

// listQuarantines returns the paths of the quarantines in parentDirectories, which need not exist.
func listQuarantines(fileSystem vfs.FS, parentDirectories ...string) ([]string, error) {
	paths := []string{}
	for _, parent := range parentDirectories {
		names, err := fileSystem.List(parent)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, name := range names {
			paths = append(paths, filepath.Join(parent, name))
		}
	}
	return paths, nil
}

// createQuarantine returns the name of a new directory, numbered after the others.
func (l *Log) createQuarantine(label string) (string, error) {
	paths, err := listQuarantines(l.fs, l.getQuarantinePath(""), l.getInnerQuarantinePath(""))
	if err != nil {
		return "", err
	}
	highest := 0
	for _, path := range paths {
		digits, _, _ := strings.Cut(filepath.Base(path), "-")
		if number, err := strconv.Atoi(digits); err == nil {
			highest = max(highest, number)
		}
	}
	label = unsafeLabelCharacters.ReplaceAllString(label, "-")
	name := fmt.Sprintf("%04d-%s", highest+1, label[:min(len(label), maxLabelBytes)])
	return name, markNoSpace(l.fs.MkdirAll(l.getQuarantinePath(name)))
}

// copySegmentTail copies the part of source at and after from. A whole segment
// needs no copy, because the truncation moves its file.
func (l *Log) copySegmentTail(source extent, from ids.Point, quarantineName string) error {
	if from == source.start {
		return nil
	}
	path := l.reserveSparePath()
	err := updateFile(l.fs, path, func(file vfs.File) error {
		return l.copySegment(io.NewOffsetWriter(file, 0), source.segment, Range{from.Position, source.end.Position})
	})
	if err == nil {
		err = l.moveToQuarantine(path, quarantineName, segment{from, source.start.Position, source.previousUnixNano})
	}
	if errors.Is(err, ErrNoSpace) {
		return errors.Join(err, l.fs.Remove(path), l.fs.Remove(l.getQuarantinePath(quarantineName)))
	}
	if err != nil {
		l.addGarbage(path, 0)
		return err
	}
	return l.syncQuarantine(quarantineName)
}

// moveToQuarantine gives the file at path the name of target. It never copies, so it cannot fill another volume.
func (l *Log) moveToQuarantine(path, quarantineName string, target segment) error {
	return l.store.runWithBallast(func() error {
		err := l.fs.Rename(path, filepath.Join(l.getQuarantinePath(quarantineName), target.formatName()))
		if directory := l.getInnerQuarantinePath(quarantineName); errors.Is(err, syscall.EXDEV) {
			if err = l.fs.MkdirAll(directory); err == nil {
				err = l.fs.Rename(path, filepath.Join(directory, target.formatName()))
			}
		}
		return markNoSpace(err)
	})
}

func (l *Log) syncQuarantine(name string) error {
	return errors.Join(l.fs.SyncDirectory(l.getQuarantinePath(name)), ignoreError(l.fs.SyncDirectory(l.getInnerQuarantinePath(name)), fs.ErrNotExist))
}

// finishQuarantine returns the directory that has received the files.
func (l *Log) finishQuarantine(name string) string {
	l.mutex.Lock()
	l.hasNoDiverged = false
	l.mutex.Unlock()
	if _, err := l.fs.List(l.getInnerQuarantinePath(name)); err != nil {
		return l.getQuarantinePath(name)
	}
	_ = l.fs.Remove(l.getQuarantinePath(name)) // An empty directory does no harm.
	return l.getInnerQuarantinePath(name)
}

// ListDivergedQuarantines returns, without I/O, the directories with LabelDiverged as of the last Maintain.
func (l *Log) ListDivergedQuarantines() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.diverged
}

func (l *Log) refreshDiverged(*snapshot) (bool, error) {
	l.mutex.Lock()
	isDue := !l.hasNoDiverged
	l.mutex.Unlock()
	if !isDue {
		return false, nil
	}
	paths, err := listQuarantines(l.fs, l.getQuarantinePath(""), l.getInnerQuarantinePath(""))
	if err != nil {
		return false, fmt.Errorf("list the quarantines: %w", err)
	}
	paths = slices.DeleteFunc(paths, func(path string) bool { return !strings.HasSuffix(path, "-"+LabelDiverged) })
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.diverged, l.hasNoDiverged = paths, len(paths) == 0
	return false, nil
}
