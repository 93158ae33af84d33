package wal

import (
	"iter"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// Each page of the journal describes itself, so that no record's bytes are ever where recovery looks for a header:
//
//	page   envelope | entries | zeros
//	entry  log ID | generation | position | flush mark | last segment | saved point | length | the log's bytes from position
//
// Before firstSharedPageVersion a page was one entry, without the three fields after the mark.
const (
	firstSharedPageVersion = 6

	pageBytes        = vfs.MinBlockSize
	entryHeaderBytes = 3*8 + flushMarkBytes + 4*8 + 2*8 + 8
	// pageHeaderBytes precedes the log in a page with one entry.
	pageHeaderBytes = envelope.HeaderSize + entryHeaderBytes
)

type journalEntry struct {
	generation journalGeneration
	position   ids.Position
	// mark is that of the flush before the entry's write, and lastSegment the one in which that write ends. No write has a third segment.
	mark        flushMark
	lastSegment segment
	// saved is not after mark.end.
	saved ids.Point
	// data is empty in an entry that was written for its mark.
	data []byte
	// offset is that of the page in the file.
	offset int64
}

func (e journalEntry) getEnd() ids.Position { return e.position + ids.Position(len(e.data)) }

// parseEntries yields the entries in the body of a page, up to the first that it does not hold whole.
func parseEntries(body []byte, version uint32) iter.Seq2[ids.LogID, journalEntry] {
	return func(yield func(ids.LogID, journalEntry) bool) {
		for len(body) > 0 {
			input := record.NewDecoder(body)
			log := ids.LogID(input.ReadUint64())
			entry := journalEntry{generation: journalGeneration(input.ReadUint64()), position: ids.Position(input.ReadUint64())}
			if version >= firstFlushMarkVersion {
				entry.mark = readFlushMark(&input)
			}
			length := uint64(len(input.GetRemainder()))
			if version >= firstSharedPageVersion {
				entry.lastSegment, entry.saved, length = readSegmentFields(&input), input.ReadPoint(), input.ReadUint64()
			}
			if body = input.GetRemainder(); input.HasFailed() || entry.generation == 0 || length > uint64(len(body)) {
				return
			}
			if entry.data, body = body[:length], body[length:]; !yield(log, entry) {
				return
			}
		}
	}
}

// pageBuffer encodes entries in memory for direct I/O. The zero value is empty.
type pageBuffer struct {
	data []byte
	// length is the end of the last entry.
	length int
}

// findEntryStart returns where an entry starts if the last one ends at end. It has room for a byte of log.
func findEntryStart(end int) int {
	if usedBytes := end % pageBytes; usedBytes == 0 || usedBytes+entryHeaderBytes >= pageBytes {
		return int(roundUp(int64(end), pageBytes)) + envelope.HeaderSize
	}
	return end
}

// computeEntriesEnd returns the length of a pageBuffer that ends at end, after addEntry with byteCount.
func computeEntriesEnd(end, byteCount int) int {
	start := findEntryStart(end) + entryHeaderBytes
	const payloadBytes = pageBytes - pageHeaderBytes
	furtherPageCount := (byteCount - (pageBytes - start%pageBytes) + payloadBytes - 1) / payloadBytes
	return start + byteCount + max(0, furtherPageCount)*pageHeaderBytes
}

// addEntry adds the byteCount bytes of log from header.position, as one entry in each page that they take.
// It gets them from fill, and adds nothing if that returns false.
func (b *pageBuffer) addEntry(log ids.LogID, header *journalEntry, byteCount int, fill func([]byte, ids.Position) bool) (isAdded bool) {
	if size := computeEntriesEnd(b.length, byteCount); size > len(b.data) {
		grown := allocateStaging(int64(max(size, 2*b.length)))
		copy(grown, b.data[:b.length])
		b.data = grown
	}
	end, position := b.length, header.position
	for isFirst := true; isFirst || byteCount > 0; isFirst = false {
		start := findEntryStart(end)
		clear(b.data[end:start])
		length := min(byteCount, pageBytes-start%pageBytes-entryHeaderBytes)
		fields := appendFlushMark(appendFields(b.data[:start], uint64(log), uint64(header.generation), uint64(position)), header.mark)
		fields = appendFields(appendPoint(appendSegment(fields, header.lastSegment), header.saved), uint64(length))
		if end = len(fields) + length; !fill(b.data[len(fields):end], position) {
			return false
		}
		position, byteCount = position+ids.Position(length), byteCount-length
	}
	b.length = end
	return true
}

// seal returns the pages, padded to a multiple of blockSize.
func (b *pageBuffer) seal(blockSize int64) []byte {
	for page := range slices.Chunk(b.data[:b.length], pageBytes) {
		envelope.Seal(page, FormatVersion)
	}
	padded := b.data[:roundUp(int64(b.length), blockSize)]
	clear(padded[b.length:])
	return padded
}
