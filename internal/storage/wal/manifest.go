package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	// manifestName is as in version 1, so that a build of that version finds the
	// file and refuses the directory, instead of ignoring the doublewrite file.
	manifestName = "hint"
	// Each detached range displaces two of maxManifestTerms, down to minManifestTerms.
	maxManifestTerms, minManifestTerms = 128, 32
	// manifestFixedBytes bounds all of a manifest but its terms and detached ranges.
	manifestFixedBytes                    = 1024
	manifestTermBytes, manifestRangeBytes = 24, 32
)

const (
	manifestHasFirst = 1 << iota
	manifestIsTruncating
	manifestHasDetached
	manifestHasFence
)

// manifest is what recovery needs to know and cannot learn from the segments. It
// is overwritten in place, so that it can be stored on a full volume.
type manifest struct {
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

	// detached lists the retained ranges before first, in order.
	detached []rangeBounds
	fence    journalFence
}

func appendSegment(body []byte, s segment) []byte {
	return appendFields(appendPoint(body, s.start), uint64(s.previousPosition), uint64(s.previousUnixNano))
}

func readSegmentFields(input *record.Decoder) segment {
	return segment{input.ReadPoint(), ids.Position(input.ReadUint64()), int64(input.ReadUint64())}
}

func countManifestTerms(rangeCount int) int {
	return max(minManifestTerms, maxManifestTerms-2*rangeCount)
}

// computeManifestBytes returns the whole blocks in which any manifest with up to rangeCount detached ranges fits.
func (l *Log) computeManifestBytes(rangeCount int) int64 {
	byteCount := int64(manifestFixedBytes + manifestTermBytes*countManifestTerms(rangeCount) + manifestRangeBytes*rangeCount)
	return (byteCount + l.blockSize - 1) / l.blockSize * l.blockSize
}

// encode returns one copy of the manifest, padded to copyBytes.
func (m *manifest) encode(copyBytes int64) []byte {
	var flags uint64
	if m.hasFirst {
		flags |= manifestHasFirst
	}
	if m.isTruncating {
		flags |= manifestIsTruncating
	}
	if len(m.detached) > 0 {
		flags |= manifestHasDetached
	}
	if m.fence != (journalFence{}) {
		flags |= manifestHasFence
	}
	body := appendSegment(appendFields(nil, flags), m.first)
	body = appendSegment(appendFields(appendPoint(body, m.saved), uint64(m.savedChecksum)), m.savedSegment)
	terms := m.recentTerms[max(0, len(m.recentTerms)-countManifestTerms(len(m.detached))):]
	body = appendFields(body, uint64(len(terms)))
	for _, term := range terms {
		body = appendPoint(appendFields(body, uint64(term.Term)), term.Start)
	}
	if len(m.detached) > 0 {
		body = appendFields(body, uint64(len(m.detached)))
	}
	for _, bounds := range m.detached {
		body = appendFields(appendPoint(appendFields(body, uint64(bounds.first)), bounds.end), uint64(bounds.lastTerm))
	}
	if flags&manifestHasFence != 0 {
		body = appendFields(body, uint64(m.fence.generation), uint64(m.fence.limit))
	}
	body = appendFields(body, uint64(m.truncation.first), uint64(m.truncation.end))
	encoded := vfs.AllocateAligned(copyBytes)
	copy(encoded, envelope.Append(nil, FormatVersion, append(body, m.truncation.quarantineName...)))
	return encoded
}

// parseManifest decodes the first intact copy in a manifest file.
func parseManifest(data []byte) (manifest, error) {
	body, err := envelope.Parse(data, FormatVersion)
	if errors.Is(err, envelope.ErrCorrupt) {
		body, err = envelope.Parse(data[len(data)/2:], FormatVersion)
	}
	if err != nil {
		return manifest{}, fmt.Errorf("read the manifest: %w", err)
	}
	input := record.NewDecoder(body)
	flags := input.ReadUint64()
	parsed := manifest{
		hasFirst: flags&manifestHasFirst != 0, isTruncating: flags&manifestIsTruncating != 0, first: readSegmentFields(&input),
		saved: input.ReadPoint(), savedChecksum: record.Checksum(input.ReadUint64()), savedSegment: readSegmentFields(&input),
	}
	for count := min(input.ReadUint64(), maxManifestTerms); count > 0; count-- {
		parsed.recentTerms = append(parsed.recentTerms, record.TermStart{Term: ids.Term(input.ReadUint64()), Start: input.ReadPoint()})
	}
	if flags&manifestHasDetached != 0 {
		for count := input.ReadUint64(); count > 0 && !input.HasFailed(); count-- {
			parsed.detached = append(parsed.detached, rangeBounds{ids.Position(input.ReadUint64()), input.ReadPoint(), ids.Term(input.ReadUint64())})
		}
	}
	if flags&manifestHasFence != 0 {
		parsed.fence = journalFence{journalGeneration(input.ReadUint64()), ids.Position(input.ReadUint64())}
	}
	parsed.truncation = truncation{ids.Position(input.ReadUint64()), ids.Position(input.ReadUint64()), string(input.GetRemainder())}
	if input.HasFailed() {
		return manifest{}, fmt.Errorf("read the manifest: %w: a body of %d bytes is too short", envelope.ErrCorrupt, len(body))
	}
	return parsed, nil
}

// readManifest also returns the content of the file.
func readManifest(fileSystem vfs.FS, directory string) (parsed manifest, data []byte, err error) {
	if data, err = vfs.SalvageFile(fileSystem, filepath.Join(directory, manifestName)); err == nil {
		parsed, err = parseManifest(data)
	}
	return parsed, data, err
}

func isManifestLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, envelope.ErrCorrupt)
}

// recoverManifest loads the manifest, and mends its copies if there is space. Without
// one the log is still valid, but damage in its last segment looks like a torn tail.
func (l *Log) recoverManifest() error {
	path := filepath.Join(l.directory, manifestName)
	if !l.isNew {
		if err := l.syncAndDropCache(path); err != nil {
			return err
		}
	}
	stored, data, err := readManifest(l.fs, l.directory)
	if err != nil && !isManifestLost(err) {
		return err
	}
	if errors.Is(err, envelope.ErrCorrupt) && !l.isSecondRecovery {
		return errReadAgain
	}
	if errors.Is(err, fs.ErrNotExist) {
		if err := l.markOwnerIfEmptied(); err != nil {
			return err
		}
	}
	l.manifest, l.saved, l.hasManifestFirst = stored, stored.saved, stored.hasFirst
	l.manifestBytes = max(l.computeManifestBytes(len(stored.detached)), int64(len(data))/2/l.blockSize*l.blockSize)
	expected := bytes.Repeat(stored.encode(l.manifestBytes), 2)
	if len(data) != len(expected) {
		if err := vfs.WriteFileAtomic(l.fs, path, expected); err != nil {
			return err
		}
		data = expected
	}
	if l.manifestFile, err = l.fs.Open(path, vfs.ReadWrite|vfs.Direct); err != nil || bytes.Equal(data, expected) {
		return err
	}
	if _, err := envelope.Parse(data, FormatVersion); err == nil {
		l.unsafeCopy = 1
	}
	return ignoreError(l.storeManifest(stored), ErrNoSpace)
}

// growManifest replaces the file with a larger one, if rangeCount detached ranges would not fit. The file
// never shrinks, so only a further range needs free space. After ErrNoSpace the file is unchanged.
func (l *Log) growManifest(rangeCount int) error {
	copyBytes, path := l.computeManifestBytes(rangeCount), filepath.Join(l.directory, manifestName)
	if err := l.resumeFiles(); err != nil || copyBytes <= l.manifestBytes {
		return err
	}
	l.manifestFileMutex.Lock()
	defer l.manifestFileMutex.Unlock()
	previous := l.manifestFile
	err := previous.CheckPath(path) // The rename would hide that the directory was emptied or replaced.
	if err == nil {
		err = vfs.WriteFileAtomic(l.fs, path, bytes.Repeat(l.manifest.encode(copyBytes), 2))
	}
	var grown vfs.File
	if err == nil {
		grown, err = l.fs.Open(path, vfs.ReadWrite|vfs.Direct)
	} else if previous.CheckPath(path) == nil {
		err = markNoSpace(err)
	}
	if err != nil {
		return fmt.Errorf("grow the manifest for %d detached ranges: %w", rangeCount, err)
	}
	l.manifestFile, l.manifestBytes = grown, copyBytes
	return previous.Close()
}

// storeManifest syncs one copy before it writes the other, so that a crash tears
// at most one, and a damaged copy never exposes an older manifest.
func (l *Log) storeManifest(next manifest) error {
	if err := l.resumeFiles(); err != nil {
		return err
	}
	encoded := next.encode(l.manifestBytes)
	for _, l.unsafeCopy = range [...]int64{l.unsafeCopy, 1 - l.unsafeCopy} {
		_, err := l.manifestFile.WriteAt(encoded, l.unsafeCopy*l.manifestBytes)
		if err = markNoSpace(err); err == nil {
			err = l.manifestFile.Sync()
		}
		if err != nil {
			return l.recordFailure(fmt.Errorf("store the manifest: %w", err))
		}
	}
	l.manifest = next
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.saved, l.hasManifestFirst = next.saved, next.hasFirst
	l.unstoredRelease = l.unstoredRelease.Intersect(ids.NewSuffix(ids.Point{Position: next.getRetainedStart()}))
	return nil
}

// getRetainedStart returns the position before which a recovery finds no log.
func (m *manifest) getRetainedStart() ids.Position {
	switch {
	case len(m.detached) > 0:
		return m.detached[0].first
	case m.hasFirst:
		return m.first.start.Position
	default:
		return noLimit
	}
}

// describeFirst records the first segment, once its file exists, and with it the detached ranges.
func (m *manifest) describeFirst(view *snapshot) {
	if view.Stored != view.First {
		m.first, m.hasFirst, m.detached = view.segments[0], true, listBounds(view.detached)
	}
}

// storeRetained stores the manifest if log was released since the last time.
func (l *Log) storeRetained(view *snapshot) error {
	next := l.manifest
	if next.describeFirst(view); next.first == l.manifest.first && next.hasFirst == l.manifest.hasFirst && slices.Equal(next.detached, l.manifest.detached) {
		return nil
	}
	return l.storeManifest(next)
}

// describeSaved records a durable point after First.
func (m *manifest) describeSaved(view *snapshot, saved ids.Point, checksum record.Checksum) {
	terms := selectTermsBefore(view.Terms, saved.Position)
	m.saved, m.savedChecksum = saved, checksum
	m.savedSegment = view.findExtent(saved.Position - 1).segment
	m.recentTerms = terms[max(0, len(terms)-maxManifestTerms):]
}

// RecordSaved durably raises the result of GetSaved to the lower of saved and
// Stored. It needs no free space, and does not delay Flush.
func (l *Log) RecordSaved(saved ids.Point) error {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	view := l.getSnapshot()
	if saved.Position > view.Stored.Position {
		saved = view.Stored
	}
	if view.failure != nil || saved.Position <= max(l.manifest.saved.Position, view.First.Position) {
		return view.failure
	}
	checksum, err := l.findChecksum(&view, saved)
	if errors.Is(err, ErrDamaged) || errors.Is(err, ErrReleased) {
		return nil // The current manifest remains a valid lower bound.
	}
	if err != nil {
		return err
	}
	next := l.manifest
	next.describeFirst(&view)
	next.describeSaved(&view, saved, checksum)
	return l.storeManifest(next)
}

// GetSaved returns the last point that RecordSaved stored, lowered by any
// later truncation. It may be before First.
func (l *Log) GetSaved() ids.Point {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.saved
}
