package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const maxLabelBytes = 100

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
	directory = l.getQuarantinePath(name)
	if err == nil && isPartial {
		err = l.copySegmentTail(view.findExtent(from.Position), from, directory)
	}
	if err != nil {
		return "", fmt.Errorf("quarantine the log: %w", err)
	}
	return directory, l.truncateLocked(from, name)
}

func (l *Log) getQuarantinePath(name string) string {
	return filepath.Join(l.dataDirectory, quarantineDirectoryName, formatSubdirectory(l.id), name)
}

// createQuarantine returns the name of a new directory, numbered after the others.
func (l *Log) createQuarantine(label string) (string, error) {
	names, err := l.fs.List(l.getQuarantinePath(""))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	highest := 0
	for _, name := range names {
		digits, _, _ := strings.Cut(name, "-")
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
func (l *Log) copySegmentTail(source extent, from ids.Point, directory string) error {
	if from == source.start {
		return nil
	}
	path := filepath.Join(directory, segment{from, source.start.Position, source.previousUnixNano}.formatName())
	err := updateFile(l.fs, path, func(file vfs.File) error {
		return l.copySegment(io.NewOffsetWriter(file, 0), source.segment, Range{from.Position, source.end.Position})
	})
	if errors.Is(err, ErrNoSpace) {
		return errors.Join(err, l.fs.Remove(path), l.fs.Remove(directory))
	}
	if err != nil {
		return err
	}
	return l.fs.SyncDirectory(directory)
}

// moveSegment renames the file of source to path, or copies it if that is on another file system.
func (l *Log) moveSegment(source segment, path string) error {
	err := l.fs.Rename(l.getPath(source), path)
	if !errors.Is(err, syscall.EXDEV) {
		return err
	}
	data, err := vfs.SalvageFile(l.fs, l.getPath(source))
	if err == nil {
		err = vfs.WriteFileAtomic(l.fs, path, data)
	}
	if err != nil {
		return err
	}
	return l.fs.Remove(l.getPath(source))
}
