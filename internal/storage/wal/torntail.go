package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// A crash may leave anything in the blocks that were being written. So recovery cannot tell
// an unfinished last flush from a finished one that was damaged since, and cuts both off. It first
// copies those bytes to a file, which is reported until a peer's log makes it irrelevant.
const (
	// tornTailFormat takes the position and offset of the recovered end, and the source of the bytes.
	tornTailFormat = "torn-%016x-%016x.%s"
	// dismissedTornTailName, with the source, is the last such file that is no longer reported.
	dismissedTornTailName = "torn-last"
	segmentSourceName     = "segment"

	headerLengthOffset, headerPreviousChecksumOffset = 4, 8
)

// errReadAgain makes a store repeat its recovery once, because the invalid bytes may come from a transient fault of a read.
var errReadAgain = errors.New("recovery has read invalid bytes")

// TornTail describes invalid bytes that a recovery found after the log.
type TornTail struct {
	// End is where that recovery ended the log.
	End ids.Point
	// Path is the copy of the bytes. On a full volume it may be short or missing.
	Path string

	hasFile, isDismissed bool
}

// ListTornTails returns, without I/O, the torn tails that were neither dismissed nor deleted.
func (l *Log) ListTornTails() []TornTail {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(l.tornTails), func(tail TornTail) bool { return tail.isDismissed })
}

// DismissTornTails ends the report of the torn tails at End, for a log that a peer is about to continue. It does no I/O.
func (l *Log) DismissTornTails() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, tail := range l.tornTails {
		l.tornTails[index].isDismissed = tail.isDismissed || tail.End == l.state.End
	}
}

func hasNonZeroByte(data []byte) bool {
	return bytes.Count(data, []byte{0}) < len(data)
}

// findTornEnd returns the end of the bytes after recovered that may have been whole batches, or else recovered.End.
func (s *scanner) findTornEnd(recovered State) ids.Position {
	end := recovered.End.Position
	if end == s.start.Position {
		return s.fileEnd // Its first batch was durable before the file got its name.
	}
	staleEnd := s.findStaleEnd(end)
	next := s.peek(end, record.HeaderSize)
	isChained := next != nil && record.Checksum(binary.LittleEndian.Uint32(next[headerPreviousChecksumOffset:])) == recovered.LastChecksum
	header, err := record.ParseHeader(next)
	if batchEnd := header.End().Position; err == nil && isChained && staleEnd == end+record.HeaderSize && s.unreadableEnd <= end {
		// Any kill can end the writes at a block boundary inside a batch.
		lastBlock := batchEnd - 1 - ids.Position(s.getFileOffset(batchEnd-1)%vfs.MinBlockSize)
		if lastBlock > end && !hasNonZeroByte(s.peekRange(Range{lastBlock, batchEnd})) && !s.isBatchWithWrongLength(header) {
			return end
		}
	}
	if staleEnd = max(staleEnd, s.unreadableEnd); staleEnd == end && !isChained {
		return end
	}
	return min(s.fileEnd, staleEnd+record.MaxBatchBytes)
}

// isBatchWithWrongLength reports whether the batch of header verifies once one bit of its length is cleared.
func (s *scanner) isBatchWithWrongLength(header record.Header) bool {
	data := s.peekRange(Range{header.Start.Position, header.End().Position})
	for candidate := 1; candidate < header.Length; candidate <<= 1 {
		if length := header.Length &^ candidate; length >= record.HeaderSize && length <= len(data) {
			corrected := slices.Clone(data[:length])
			binary.LittleEndian.PutUint32(corrected[headerLengthOffset:], uint32(length))
			if batch, err := record.Parse(corrected); err == nil && batch.Verify() == nil {
				return true
			}
		}
	}
	return false
}

// peekRange returns the part of span that is inside the file.
func (s *scanner) peekRange(span Range) []byte {
	length := int(max(span.From, min(span.To, s.fileEnd)) - span.From)
	data := s.peek(span.From, length)
	return data[:min(length, len(data))]
}

// keepTornTails runs before anything after the end of the log is erased.
func (l *Log) keepTornTails(journaled *journalContent) error {
	if l.writer == nil || l.manifest.isTruncating {
		return nil
	}
	recovered := journaled.computeReplayedState(l.state)
	if recovered.LastCheckpoint == l.writer.start {
		if err := l.keepTornSegment(l.writer.segment, recovered); err != nil {
			return err
		}
	}
	pages := l.store.journal.recovered.selectTornPages(l.id, journaled, recovered.End.Position)
	if err := l.keepTornTail(recovered.End, journalName, pages); err != nil {
		return err
	}
	defer func() { l.doublewrite.invalidBytes = nil }()
	return l.keepTornTail(recovered.End, doublewriteName, l.doublewrite.invalidBytes)
}

func (l *Log) keepTornSegment(last segment, recovered State) error {
	var data []byte
	if err := l.scanSegment(last, func(s *scanner) { data = s.peekRange(Range{recovered.End.Position, s.findTornEnd(recovered)}) }); err != nil {
		return err
	}
	return l.keepTornTail(recovered.End, segmentSourceName, data)
}

// keepTornTail does nothing if data is empty. The copy takes at most half of the free space.
func (l *Log) keepTornTail(end ids.Point, source string, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	if !l.isSecondRecovery {
		return errReadAgain
	}
	freeBytes, err := l.fs.GetFreeBytes(l.directory)
	if err != nil {
		return err
	}
	data = bytes.TrimRight(data[:min(int64(len(data)), freeBytes/2)], "\x00")
	added := TornTail{End: end, Path: filepath.Join(l.directory, fmt.Sprintf(tornTailFormat, end.Position, end.Offset, source))}
	err = updateFile(l.fs, added.Path, func(file vfs.File) error {
		added.hasFile = true
		_, err := file.WriteAt(data, 0)
		return markNoSpace(err)
	})
	if err = ignoreError(err, ErrNoSpace); err != nil {
		return fmt.Errorf("keep a torn tail: %w", err)
	}
	l.tornTails = append(slices.DeleteFunc(l.tornTails, func(tail TornTail) bool { return tail.Path == added.Path }), added)
	return l.fs.SyncDirectory(l.directory)
}

// recoverTornTails lists the files of earlier recoveries.
func (l *Log) recoverTornTails() error {
	names, err := l.fs.List(l.directory)
	for _, name := range names {
		tail := TornTail{Path: filepath.Join(l.directory, name), hasFile: true}
		if _, err := fmt.Sscanf(name, tornTailFormat, &tail.End.Position, &tail.End.Offset, new(string)); err == nil {
			l.tornTails = append(l.tornTails, tail)
		}
	}
	return err
}

// pruneTornTails renames the files of dismissed torn tails, and forgets those that an operator has deleted.
func (l *Log) pruneTornTails(*snapshot) (bool, error) {
	l.mutex.Lock()
	tails := slices.Clone(l.tornTails)
	l.mutex.Unlock()
	for _, tail := range tails {
		isGone := tail.isDismissed
		if tail.isDismissed {
			err := l.fs.Rename(tail.Path, filepath.Join(l.directory, dismissedTornTailName+filepath.Ext(tail.Path)))
			if err = ignoreError(err, fs.ErrNotExist); err != nil {
				return false, markNoSpace(err)
			}
		} else if file, err := l.fs.Open(tail.Path, vfs.ReadOnly); err == nil {
			_ = file.Close() // Nothing was written.
		} else {
			isGone = tail.hasFile && errors.Is(err, fs.ErrNotExist)
		}
		l.mutex.Lock()
		l.tornTails = slices.DeleteFunc(l.tornTails, func(other TornTail) bool { return isGone && other.Path == tail.Path })
		l.mutex.Unlock()
	}
	return false, nil
}
