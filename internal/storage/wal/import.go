package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// The log grows backward, and replaces damaged history, by whole segments. An Import checks
// one segment and writes it to a file with a spare's name, which a restart deletes. Adopt
// checks it against its neighbors, and only then makes it part of the log.

// ExportedSegment describes a segment that a peer is about to copy.
type ExportedSegment struct {
	ids.Range
	// Previous is the start of the segment before it, or its own if that is unknown.
	Previous ids.Position
}

// FindSegmentEndingBy returns, without I/O, the newest segment that ends at or before
// position and takes no further batch.
func (l *Log) FindSegmentEndingBy(position ids.Position) (ExportedSegment, bool) {
	view := l.getSnapshot()
	if count := countSegmentsBefore(view.segments, min(position, view.Stored.Position)+1) - 1; count > 0 {
		return view.getExtent(count - 1).export(), true
	}
	for _, run := range slices.Backward(view.detached) {
		if run.end.Position <= position {
			return extent{run.segments[len(run.segments)-1], run.end}.export(), true
		}
		if count := countSegmentsBefore(run.segments, position+1) - 1; count > 0 {
			return extent{run.segments[count-1], run.segments[count].start}.export(), true
		}
	}
	return ExportedSegment{}, false
}

func (e extent) export() ExportedSegment {
	return ExportedSegment{ids.Range{First: e.start, End: e.end}, e.previousPosition}
}

// Import receives one segment. It is not safe for concurrent use. It ends with Adopt or Discard.
type Import struct {
	// Throttle, if set, schedules the writes.
	Throttle Throttle

	log   *Log
	terms record.TermHistory
	path  string
	// file is nil once Finish or Discard has run.
	file      vfs.File
	fileBytes int64
	// unwritten starts at fileBytes, in aligned memory.
	unwritten []byte

	// The first batch sets these fields.
	segment          segment
	index            *index
	previousChecksum record.Checksum
	chain            State
	latestUnixNano   int64
}

// StartImport begins a segment whose predecessor starts at previous. buffer is optional
// memory from an earlier Finish.
func (l *Log) StartImport(previous ids.Position, buffer []byte) (*Import, error) {
	path := l.reserveSparePath()
	file, err := l.fs.Open(path, vfs.ReadWrite|vfs.Create|vfs.Direct)
	if err != nil {
		return nil, markNoSpace(err)
	}
	return &Import{log: l, terms: l.GetState().Terms, path: path, file: file, unwritten: buffer[:0], segment: segment{previousPosition: previous}}, nil
}

// GetRange returns what has been written.
func (i *Import) GetRange() ids.Range { return ids.Range{First: i.segment.start, End: i.chain.End} }

// Write verifies the segment's next whole batches: their checksums, their chain, and their
// terms against the log's term history.
func (i *Import) Write(batches []byte) error {
	for batch, err := range record.Batches(batches) {
		if err == nil {
			err = batch.Verify()
		}
		if err == nil {
			err = i.addBatch(batch.Header)
		}
		if err != nil {
			return err
		}
	}
	for piece := range slices.Chunk(batches, maxImportWriteBytes) {
		if err := i.writeBlocks(piece, false); err != nil {
			return err
		}
	}
	return nil
}

const maxImportWriteBytes = 1 << 20

func (i *Import) addBatch(header record.Header) error {
	isFirst, position := i.index == nil, header.Start.Position
	if isFirst != (header.Kind == record.KindCheckpoint) {
		return fmt.Errorf("%w: the batch at position %d has kind %d, and a segment has one checkpoint, at its start", ErrDiscontinuous, position, header.Kind)
	}
	if expected := i.terms.FindTermBefore(position + 1); header.Term != expected {
		return fmt.Errorf("%w: term at position %d is %d, expected %d", ErrDiscontinuous, position, header.Term, expected)
	}
	if isFirst {
		i.segment = segment{header.Start, min(i.segment.previousPosition, position), header.UnixNano}
		i.index, i.previousChecksum = newIndex(header.Start), header.PreviousChecksum
	} else if err := i.chain.checkSuccessor(header); err != nil {
		return err
	}
	i.index.add(header)
	i.chain.advance(header)
	i.latestUnixNano = i.index.latestUnixNano
	return nil
}

// writeBlocks adds data to the file. It keeps a partial block back, unless isLast.
func (i *Import) writeBlocks(data []byte, isLast bool) error {
	blockSize, length := i.log.blockSize, int64(len(i.unwritten)+len(data))
	if size := roundUp(length, blockSize); size > int64(cap(i.unwritten)) {
		i.unwritten = append(allocateStaging(size)[:0], i.unwritten...)
	}
	i.unwritten = append(i.unwritten, data...)
	writeBytes := length - length%blockSize
	if isLast {
		writeBytes = roundUp(length, blockSize)
		clear(i.unwritten[length:writeBytes])
	}
	if writeBytes == 0 {
		return nil
	}
	err := runThrottled(i.Throttle, i.unwritten[:writeBytes], int(blockSize), func(piece []byte, offset int) error {
		_, err := i.file.WriteAt(piece, i.fileBytes+int64(offset))
		return err
	})
	if err != nil {
		return markNoSpace(err)
	}
	i.fileBytes += writeBytes
	i.unwritten = i.unwritten[:copy(i.unwritten, i.unwritten[min(writeBytes, length):])]
	return nil
}

// Finish makes the file durable, and returns its buffer for the next StartImport.
func (i *Import) Finish() (buffer []byte, err error) {
	if i.index == nil {
		return nil, fmt.Errorf("%w: the segment has no batch", ErrDiscontinuous)
	}
	if err = i.writeBlocks(i.index.encode(i.chain.End), true); err == nil {
		err = i.file.Sync()
	}
	err = errors.Join(err, i.file.Close())
	buffer, i.file, i.unwritten, i.index = i.unwritten, nil, nil, nil
	return buffer, err
}

// Discard leaves the file to Maintain. After Finish it does no I/O, and after Adopt nothing.
func (i *Import) Discard() {
	if i.file != nil {
		_ = i.file.Close() // Its content no longer matters.
	}
	if i.path != "" {
		i.log.addGarbage(i.path, i.fileBytes)
	}
	i.file, i.path = nil, ""
}
