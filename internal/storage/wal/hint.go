package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	hintName = "hint"
	// hintCopySize is the size of each of the two copies in the hint file.
	hintCopySize = 4096
	maxHintTerms = 128
)

const (
	hintHasFirst = 1 << iota
	hintIsTruncating
)

// hint is what recovery needs to know and cannot learn from the segments. It
// is overwritten in place, so that it can be stored on a full volume.
type hint struct {
	// first is the first retained segment. Files before it are released.
	first    segment
	hasFirst bool

	// saved is a lower bound on the durable log. The next three fields describe
	// the log up to it, in case the batches just before it are damaged.
	saved         ids.Point
	savedChecksum record.Checksum
	savedSegment  segment
	recentTerms   record.TermHistory

	// isTruncating is set while a truncation removes files, so that recovery
	// completes it instead of finding gaps.
	isTruncating bool
	truncation   truncation
}

func appendSegment(body []byte, s segment) []byte {
	return appendFields(appendPoint(body, s.start), uint64(s.previousPosition), uint64(s.previousUnixNano))
}

func (r *fieldReader) readSegment() segment {
	return segment{r.readPoint(), ids.Position(r.readField()), int64(r.readField())}
}

func (h *hint) encode() []byte {
	var flags uint64
	if h.hasFirst {
		flags |= hintHasFirst
	}
	if h.isTruncating {
		flags |= hintIsTruncating
	}
	body := appendSegment(appendFields(nil, flags), h.first)
	body = appendSegment(appendFields(appendPoint(body, h.saved), uint64(h.savedChecksum)), h.savedSegment)
	body = appendFields(body, uint64(len(h.recentTerms)))
	for _, term := range h.recentTerms {
		body = appendPoint(appendFields(body, uint64(term.Term)), term.Start)
	}
	body = appendFields(body, uint64(h.truncation.first), uint64(h.truncation.end))
	encoded := make([]byte, hintCopySize)
	copy(encoded, sealEnvelope(append(body, h.truncation.quarantineName...)))
	return encoded
}

var errCorruptHint = errors.New("both copies of the hint are corrupt")

// parseHint decodes the first intact copy in a hint file.
func parseHint(data []byte) (hint, error) {
	body, version, ok := parseEnvelope(data)
	if !ok {
		body, version, ok = parseEnvelope(data[min(hintCopySize, len(data)):])
	}
	if ok && version != FormatVersion {
		return hint{}, fmt.Errorf("the hint has format version %d, but this build reads version %d", version, FormatVersion)
	}
	input := fieldReader{data: body}
	flags := input.readField()
	parsed := hint{
		hasFirst: flags&hintHasFirst != 0, isTruncating: flags&hintIsTruncating != 0, first: input.readSegment(),
		saved: input.readPoint(), savedChecksum: record.Checksum(input.readField()), savedSegment: input.readSegment(),
	}
	for count := min(input.readField(), maxHintTerms); count > 0; count-- {
		parsed.recentTerms = append(parsed.recentTerms, record.TermStart{Term: ids.Term(input.readField()), Start: input.readPoint()})
	}
	parsed.truncation = truncation{ids.Position(input.readField()), ids.Position(input.readField()), string(input.data)}
	if input.failed {
		return hint{}, errCorruptHint
	}
	return parsed, nil
}

func readHint(fileSystem vfs.FS, directory string) (hint, error) {
	data, err := vfs.ReadFile(fileSystem, filepath.Join(directory, hintName))
	if err != nil {
		return hint{}, err
	}
	return parseHint(data)
}

func isHintLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errCorruptHint)
}

// recoverHint loads the hint and makes both copies durable. Without a hint the
// log is still valid, but damage in its last segment looks like a torn tail.
func (l *Log) recoverHint() error {
	stored, err := readHint(l.fs, l.directory)
	if isHintLost(err) {
		return vfs.WriteFileAtomic(l.fs, filepath.Join(l.directory, hintName), bytes.Repeat(l.hint.encode(), 2))
	}
	if err != nil {
		return err
	}
	return l.storeHint(stored)
}

// storeHint syncs one copy before it writes the other, so that a crash tears
// at most one, and a damaged copy never exposes an older hint.
func (l *Log) storeHint(next hint) error {
	encoded := next.encode()
	err := updateFile(l.fs, filepath.Join(l.directory, hintName), func(file vfs.File) error {
		if _, err := file.WriteAt(encoded, 0); err != nil {
			return markNoSpace(err)
		}
		if err := file.Sync(); err != nil {
			return err
		}
		_, err := file.WriteAt(encoded, hintCopySize)
		return markNoSpace(err)
	})
	if err != nil {
		return fmt.Errorf("store the hint: %w", err)
	}
	l.hint = next
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.saved = next.saved
	return nil
}

// describeFirst records the first segment, once its file exists.
func (h *hint) describeFirst(view *snapshot) {
	if view.Durable != view.First {
		h.first, h.hasFirst = view.segments[0], true
	}
}

// describeSaved records a durable point after First.
func (h *hint) describeSaved(view *snapshot, saved ids.Point, checksum record.Checksum) {
	terms := selectTermsBefore(view.Terms, saved.Position)
	h.saved, h.savedChecksum = saved, checksum
	h.savedSegment = view.findExtent(saved.Position - 1).segment
	h.recentTerms = terms[max(0, len(terms)-maxHintTerms):]
}

// RecordSaved durably raises the result of GetSaved to the lower of saved and
// Durable. It needs no free space, and does not delay Flush.
func (l *Log) RecordSaved(saved ids.Point) error {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	view := l.getSnapshot()
	if saved.Position > view.Durable.Position {
		saved = view.Durable
	}
	if view.failure != nil || saved.Position <= max(l.hint.saved.Position, view.First.Position) {
		return view.failure
	}
	checksum, err := l.findChecksum(&view, saved)
	if errors.Is(err, ErrDamaged) || errors.Is(err, ErrReleased) {
		return nil // The current hint remains a valid lower bound.
	}
	if err != nil {
		return err
	}
	next := l.hint
	next.describeFirst(&view)
	next.describeSaved(&view, saved, checksum)
	return l.storeHint(next)
}

// GetSaved returns the last point that RecordSaved stored, lowered by any
// later truncation. It may be before First.
func (l *Log) GetSaved() ids.Point {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.saved
}
