package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// A crash may destroy every block that was being written. So a block of a
// segment that holds durable bytes is overwritten only while the doublewrite
// file holds them too, and that file is overwritten only while the segment does.
//
// Flushes alternate between the two files, so each is one write and one sync:
//
//	flush  writes to    content
//	1      doublewrite  the segment's last partial block, and batches A
//	2      segment      the same, and batches B
//	3      doublewrite  the partial block that ends B, and batches C
//
// See journal/torn-writes.md.

const (
	doublewriteName = "doublewrite"
	// maxPatchBytes is where writing the bytes twice costs more than a second sync.
	maxPatchBytes = 512 << 10
	// maxIdleDoublewriteBytes is what a suspended log among many may keep of the file.
	maxIdleDoublewriteBytes = 32 << 10
	// patchHeaderSize covers the envelope, the flush mark, the segment and the file offset.
	patchHeaderSize = envelope.HeaderSize + sealedMarkBytes + 5*8
	// The flush mark has an envelope of its own, so that it outlasts damage to the patch.
	sealedMarkBytes = envelope.HeaderSize + flushMarkBytes
)

// patch is content for a range of a segment's file. The zero value is empty.
type patch struct {
	segment segment
	offset  int64
	data    []byte
}

func (p patch) getEnd() int64 { return p.offset + int64(len(p.data)) }

// clip returns the part of p inside [from, to) of the file of target.
func (p patch) clip(target segment, from, to int64) patch {
	if from, to = max(from, p.offset), min(to, p.getEnd()); p.segment.start != target.start || from >= to {
		return patch{}
	}
	return patch{p.segment, from, p.data[from-p.offset : to-p.offset]}
}

// applyTo overlays p on content, which was read at offset of the same file.
func (p patch) applyTo(content []byte, offset int64) {
	if overlap := p.clip(p.segment, offset, offset+int64(len(content))); overlap.data != nil {
		copy(content[overlap.offset-offset:], overlap.data)
	}
}

// readPatch returns the content of the doublewrite file. A torn or unreadable
// file is empty: the segments were complete when it was being written.
// invalidBytes is then its content.
func readPatch(fileSystem vfs.FS, directory string) (stored patch, mark flushMark, invalidBytes []byte, err error) {
	content, unreadableOffsets, err := vfs.SalvageBlocks(fileSystem, filepath.Join(directory, doublewriteName))
	var data []byte
	if err == nil {
		data, err = envelope.Parse(content, FormatVersion)
	}
	if body, markError := envelope.Parse(content[min(len(content), envelope.HeaderSize):], FormatVersion); markError == nil {
		mark = readFlushMark(new(record.NewDecoder(body)))
	}
	switch {
	case errors.Is(err, envelope.ErrCorrupt) && (hasNonZeroByte(content) || len(unreadableOffsets) > 0):
		return patch{}, mark, content, nil
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, envelope.ErrCorrupt):
		return patch{}, mark, nil, nil
	case err != nil:
		return patch{}, mark, nil, fmt.Errorf("read the doublewrite file: %w", err)
	}
	if envelope.GetVersion(content) >= firstFlushMarkVersion {
		data = data[min(len(data), sealedMarkBytes):]
	}
	input := record.NewDecoder(data)
	return patch{readSegmentFields(&input), int64(input.ReadUint64()), input.GetRemainder()}, mark, nil, nil
}

// doublewrite is the open doublewrite file. flushMutex guards it.
type doublewrite struct {
	path string
	// file is nil while the volume has had no space to create it. Setting it also requires the log's mutex.
	file   vfs.File
	buffer []byte
	// fileBytes is an upper bound on the size of the file.
	fileBytes int64
	// needsSync is true after an openDoublewrite that has failed to create the file durably.
	needsSync bool
	// stored and mark are what the file may hold.
	stored patch
	mark   flushMark
	// invalidBytes is the content of a torn file, during recovery.
	invalidBytes []byte
}

// recoverDoublewrite makes the stored patch pending if its segment differs from it, or ends before it.
func (l *Log) recoverDoublewrite() (err error) {
	l.doublewrite.path = filepath.Join(l.directory, doublewriteName)
	if err := l.syncAndDropCache(l.doublewrite.path); err != nil {
		return err
	}
	stored, mark, invalidBytes, err := readPatch(l.fs, l.directory)
	l.doublewrite.stored, l.doublewrite.mark, l.doublewrite.invalidBytes = stored, mark, invalidBytes
	if err != nil || len(stored.data) == 0 || !slices.Contains(l.segments, stored.segment) {
		return err
	}
	if err := l.syncAndDropCache(l.getPath(stored.segment)); err != nil {
		return err
	}
	actual := make([]byte, len(stored.data))
	err = l.readFileRange(stored.segment, actual, stored.offset)
	var fileBytes int64
	if err == nil { // The read pads the file with zeros, but a scan stops at its end.
		err = l.scanSegment(stored.segment, func(s *scanner) { fileBytes = s.getFileOffset(s.fileEnd) })
	}
	if err == nil && (fileBytes < stored.getEnd() || !bytes.Equal(actual, stored.data)) {
		l.pending = stored
	}
	return ignoreError(err, fs.ErrNotExist)
}

// openDoublewrite allocates the space for a patch of one block, so that a
// truncation needs none.
func (l *Log) openDoublewrite() error {
	if err := l.resumeFiles(); err != nil || l.doublewrite.file != nil {
		return err
	}
	file, err := l.fs.Open(l.doublewrite.path, vfs.ReadWrite|vfs.Create|vfs.Direct)
	if err != nil {
		return markNoSpace(err)
	}
	size, err := file.GetSize()
	// Recovery has synced the name of a file that it found.
	if d := &l.doublewrite; err == nil && (size < l.getMinDoublewriteBytes() || d.needsSync) {
		d.needsSync = true
		if err = writeZeros(file, roundUp(size, l.blockSize), l.getMinDoublewriteBytes()); err == nil {
			err = file.Sync() // A later crash could otherwise leave what looks like a torn patch.
		}
		if err == nil {
			err = l.fs.SyncDirectory(l.directory)
		}
		d.needsSync = err != nil
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.doublewrite.file, l.doublewrite.fileBytes = file, max(size, l.getMinDoublewriteBytes())
	return nil
}

// shrinkDoublewrite gives back what large patches have added to the file, once the volume is down to its reserve.
func (l *Log) shrinkDoublewrite(*snapshot) (bool, error) {
	if l.getSpace().volumeFreeBytes > l.reserveBytes || !l.flushMutex.TryLock() {
		return false, nil
	}
	defer l.flushMutex.Unlock()
	if l.doublewrite.fileBytes <= l.getMinDoublewriteBytes() {
		return false, nil
	}
	err := l.resetDoublewrite()
	return err == nil, err
}

func (l *Log) getMinDoublewriteBytes() int64 { return 2 * l.blockSize }

// resetDoublewrite leaves the file with its flush mark, and its least size. The caller holds flushMutex.
func (l *Log) resetDoublewrite() error {
	if err := l.recordFailure(l.stageBytes(patch{})); err != nil {
		return err
	}
	if err := l.doublewrite.file.Truncate(l.getMinDoublewriteBytes()); err != nil {
		return markNoSpace(err)
	}
	l.doublewrite.fileBytes = l.getMinDoublewriteBytes()
	return nil
}

// hasSpaceForPatch reports whether a patch with byteCount of new log leaves the reserve alone.
func (l *Log) hasSpaceForPatch(byteCount int64) bool {
	growthBytes := byteCount + l.blockSize + patchHeaderSize - l.doublewrite.fileBytes
	return growthBytes <= 0 || growthBytes < l.GetFreeBytes()
}

// stagePatch durably stores a patch of byteCount bytes, which it gets from
// fill. The patch is pending until the segment holds it too.
func (l *Log) stagePatch(target segment, offset int64, byteCount int, fill func([]byte) error) error {
	if err := l.prepareDoublewrite(); err != nil {
		return err
	}
	d, length := &l.doublewrite, patchHeaderSize+byteCount
	size := roundUp(int64(length), l.blockSize)
	if size > int64(len(d.buffer)) {
		d.buffer = vfs.AllocateAligned(roundUp(size+size/4, l.blockSize))
	}
	encoded := d.buffer[:size]
	staged := patch{target, offset, encoded[patchHeaderSize:length]}
	if err := fill(staged.data); err != nil {
		return err
	}
	header := appendFlushMark(encoded[:2*envelope.HeaderSize], l.storedMark)
	envelope.Seal(header[envelope.HeaderSize:], FormatVersion)
	appendFields(appendSegment(header, target), uint64(offset))
	envelope.Seal(encoded[:length], FormatVersion)
	clear(encoded[length:])
	d.fileBytes = max(d.fileBytes, int64(len(encoded)))
	if l.storedMark.end.Position > d.mark.end.Position {
		d.mark = l.storedMark // A write that fails may still store it.
	}
	if _, err := d.file.WriteAt(encoded, 0); err != nil {
		return markNoSpace(err)
	}
	if err := d.file.Sync(); err != nil {
		return err
	}
	d.stored, d.mark = staged, l.storedMark
	l.setPending(staged)
	return nil
}

// stageBytes is stagePatch for bytes that the caller already has.
func (l *Log) stageBytes(staged patch) error {
	return l.stagePatch(staged.segment, staged.offset, len(staged.data), func(data []byte) error {
		copy(data, staged.data)
		return nil
	})
}

// prepareDoublewrite leaves the doublewrite file open and free to be overwritten.
func (l *Log) prepareDoublewrite() error {
	if err := l.openDoublewrite(); err != nil {
		return err
	}
	return l.applyPending()
}

func (l *Log) setPending(pending patch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pending = pending
}

// copyPending returns what a read of [from, to) of a segment's file must
// overlay. It must be called before that read.
func (l *Log) copyPending(source segment, from, to int64) patch {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	overlap := l.pending.clip(source, from, to)
	overlap.data = slices.Clone(overlap.data)
	return overlap
}

// applyPending durably writes the pending patch to its segment, unless that was removed.
func (l *Log) applyPending() error {
	if len(l.pending.data) == 0 {
		return nil
	}
	whole, err := l.expandToBlocks(l.pending)
	if err == nil {
		err = l.writeBlocks(whole)
	}
	if err = ignoreError(err, fs.ErrNotExist); err == nil {
		l.setPending(patch{})
	}
	return err
}

// applyPendingIfIdle lets a verification read all of the log from the segments.
// A flush in progress makes that unnecessary, so it does not wait for one.
func (l *Log) applyPendingIfIdle() error {
	if !l.flushMutex.TryLock() {
		return nil
	}
	defer l.flushMutex.Unlock()
	if l.getSnapshot().failure != nil {
		return nil
	}
	return ignoreError(l.recordFailure(l.applyPending()), ErrNoSpace)
}

// expandToBlocks returns the whole blocks of a segment with partial applied.
func (l *Log) expandToBlocks(partial patch) (patch, error) {
	from := partial.offset - partial.offset%l.blockSize
	whole := patch{partial.segment, from, vfs.AllocateAligned(roundUp(partial.getEnd(), l.blockSize) - from)}
	err := l.readFileRange(whole.segment, whole.data, from)
	partial.applyTo(whole.data, from)
	return whole, err
}

func (l *Log) writeBlocks(whole patch) (err error) {
	var file *writableFile
	if l.writer != nil && l.writer.segment == whole.segment {
		file = l.writer.file // It must know how far the file was written.
	} else {
		if file, err = l.openWritable(l.getPath(whole.segment), 0); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, file.Close()) }()
	}
	if err := file.write(whole.data, whole.offset); err != nil {
		return err
	}
	return file.Sync()
}

// overwriteSegment durably stores data at an offset of a segment's file, which
// must exist. A crash preserves the bytes around it. The caller holds flushMutex.
func (l *Log) overwriteSegment(target segment, data []byte, offset int64) error {
	for piece := range slices.Chunk(data, maxWriteBytes) {
		whole, err := l.expandToBlocks(patch{target, offset, piece})
		if err == nil {
			err = l.stageBytes(whole)
		}
		if err == nil {
			err = l.applyPending()
		}
		if err != nil {
			return err
		}
		offset += int64(len(piece))
	}
	return nil
}
