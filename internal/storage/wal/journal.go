package wal

import (
	"cmp"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// The journal is a redo log in front of the segments. It makes a little log durable with one
// write to blocks that exist already and hold nothing else, and Flush later stores that log in
// large pieces. It is a ring of pages, each of which describes itself, so that no record's bytes
// are ever where recovery looks for a header:
//
//	envelope | log ID | generation | position | the log's bytes from position | zeros
//
// Its rules:
//
//  1. A page is overwritten only once its bytes are in the segments.
//  2. Within a generation, a position always has the same byte. So each start and each truncation
//     ends the generation, and the next begins only once the segments have all durable log.
//  3. A truncation stores a fence in the manifest before it removes anything. So does a start that
//     finds pages after the end of the log, which could otherwise chain to a batch that is appended again.
//  4. Recovery takes only the newest generation, up to the fence, and only the batches that
//     continue the segments' checksum chain without a gap.
//
// See journal/commit-path.md.
const (
	journalName = "journal"
	// newJournalName is the journal while it is being filled with zeros.
	newJournalName = journalName + ".tmp"
	// DefaultJournalBytes lasts for over half a second at 40 MB/s.
	DefaultJournalBytes = 32 << 20
	// maxJournalWriteBytes bounds what StartJournalWrite copies on its caller's thread.
	maxJournalWriteBytes = 2 << 20
	// maxJournaledSegments bounds the files that the next Flush must create, and so its duration.
	maxJournaledSegments = 2
	// A journal is created only if it takes at most 1/journalSpaceDivisor of the free space.
	journalSpaceDivisor = 8
	// maxFillBytes is how many of its zeros one step of Maintain writes.
	maxFillBytes = 1 << 20

	pageBytes       = vfs.MinBlockSize
	pageHeaderBytes = envelope.HeaderSize + 3*8
)

// journalGeneration numbers the runs of pages, from 1.
type journalGeneration uint64

// journalFence voids the pages of earlier generations, and those of generation from limit on.
type journalFence struct {
	generation journalGeneration
	limit      ids.Position
}

// journal is guarded by the log's mutex.
type journal struct {
	// file is nil until Maintain has prepared it, which it does once isWanted.
	file     vfs.File
	path     string
	size     int64
	isWanted bool
	// generation is the newest in the ring, and end the end of its log. Unless isOpen, it has ended.
	generation journalGeneration
	end        ids.Position
	isOpen     bool
	// live holds the writes that the segments may lack, oldest first. The next one starts at nextOffset.
	live       []liveWrite
	nextOffset int64
	write      JournalWrite
}

type liveWrite struct {
	offset int64
	end    ids.Position
}

// JournalWrite is a write that makes the log durable: Data must be written to File at Offset,
// and synced. Execute does that. A caller that does it in another way passes the result to Finish.
type JournalWrite struct {
	File   vfs.File
	Data   []byte
	Offset int64

	log *Log
	end ids.Point
}

// StartJournalWrite returns, without I/O, the write for all log that is not durable. It returns nil
// if that is a job for Flush. Until the write is finished, the caller must not start another or
// remove log. A Flush may run beside it.
func (l *Log) StartJournalWrite() *JournalWrite {
	j, w := &l.journal, &l.journal.write
	from, writeBytes := l.reserveJournalSpace()
	if writeBytes == 0 || l.verifyUnflushed(from, w.end.Position) != nil {
		return nil
	}
	if int64(cap(w.Data)) < writeBytes {
		w.Data = allocateStaging(writeBytes)
	}
	w.Data = w.Data[:writeBytes]
	for page := range slices.Chunk(w.Data, pageBytes) {
		length := pageHeaderBytes + int(min(w.end.Position-from, pageBytes-pageHeaderBytes))
		if l.copyFromCache(page[pageHeaderBytes:length], from) != nil {
			return nil // A Flush has stored it meanwhile.
		}
		appendFields(page[:envelope.HeaderSize], uint64(ids.DefaultLog), uint64(j.generation), uint64(from))
		envelope.Seal(page[:length], FormatVersion)
		clear(page[length:])
		from += ids.Position(length - pageHeaderBytes)
	}
	return w
}

// reserveJournalSpace returns 0 bytes if the journal cannot take the log now.
func (l *Log) reserveJournalSpace() (from ids.Position, writeBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	j, state := &l.journal, &l.state
	const payloadBytes = pageBytes - pageHeaderBytes
	byteCount := int64(state.End.Position - state.Durable.Position)
	writeBytes = roundUp((byteCount+payloadBytes-1)/payloadBytes*pageBytes, l.blockSize)
	if writeBytes > maxJournalWriteBytes || len(l.indexes) > maxJournaledSegments {
		return 0, 0
	}
	// Pages are replayed only onto a segment, and the segments must have room for them.
	if j.isWanted = true; j.file == nil || l.failure != nil || state.Stored == state.First || l.space.appendableBytes <= 0 {
		return 0, 0
	}
	if !j.isOpen {
		if state.Stored != state.Durable || j.end > state.Durable.Position {
			return 0, 0
		}
		j.generation, j.isOpen, j.live = j.generation+1, true, j.live[:0]
	}
	storedCount := 0
	for storedCount < len(j.live) && j.live[storedCount].end <= state.Stored.Position {
		storedCount++
	}
	if storedCount > 0 {
		j.live = slices.Delete(j.live, 0, storedCount)
	}
	offset, isFound := j.findSpace(writeBytes)
	if !isFound || writeBytes == 0 {
		return 0, 0
	}
	j.live, j.nextOffset, j.end = append(j.live, liveWrite{offset, state.End.Position}), offset+writeBytes, state.End.Position
	j.write = JournalWrite{File: j.file, Data: j.write.Data, Offset: offset, log: l, end: state.End}
	return state.Durable.Position, writeBytes
}

// findSpace leaves the end of the ring unused rather than split a write.
func (j *journal) findSpace(byteCount int64) (offset int64, isFound bool) {
	switch {
	case len(j.live) > 0 && j.nextOffset <= j.live[0].offset:
		return j.nextOffset, j.nextOffset+byteCount <= j.live[0].offset
	case j.nextOffset+byteCount <= j.size:
		return j.nextOffset, true
	case len(j.live) > 0:
		return 0, byteCount <= j.live[0].offset
	default:
		return 0, byteCount <= j.size
	}
}

// Execute does the write, and finishes it.
func (w *JournalWrite) Execute() error {
	if _, err := w.File.WriteAt(w.Data, w.Offset); err != nil {
		return w.Finish(err)
	}
	if err := w.File.Sync(); err != nil {
		return w.log.recordFailure(fmt.Errorf("sync the journal: %w", err))
	}
	return w.Finish(nil)
}

// Finish advances State.Durable unless err is set. Its errors are those of Flush. A full volume
// is no final error, even from a write that includes its sync, because a retry writes every byte again.
func (w *JournalWrite) Finish(err error) error {
	l := w.log
	if err != nil {
		return l.recordFailure(fmt.Errorf("write the journal: %w", markNoSpace(err)))
	}
	if err := cmp.Or(l.recordDetachment(w.File.CheckPath(l.journal.path)), l.checkWrittenFiles()); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure == nil && w.end.Position > l.state.Durable.Position {
		l.state.Durable = w.end
	}
	return l.failure
}

// fenceJournal durably keeps the journal's log from limit on out of any recovery. The caller excludes
// the writers. After any error, even ErrNoSpace, a restart may find the fence.
func (l *Log) fenceJournal(limit ids.Position) error {
	l.mutex.Lock()
	j := &l.journal
	fence, isNeeded := journalFence{j.generation, limit}, j.end > limit
	l.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	next := l.manifest
	next.fence = fence
	if err := l.storeManifest(next); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	j.end, j.isOpen = limit, false
	return nil
}

// fenceStalePages voids the pages that a crash left after the durable log. Open does that,
// unless the volume is full. The caller holds flushMutex.
func (l *Log) fenceStalePages() error {
	l.mutex.Lock()
	durable := l.state.Durable.Position
	isNeeded := l.failure == nil && !l.journal.isOpen && l.journal.end > durable
	l.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	return l.recordFailure(l.fenceJournal(durable))
}

// endJournal returns the fence for a log that becomes empty.
func (l *Log) endJournal() journalFence {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.journal.end, l.journal.isOpen = 0, false
	return journalFence{generation: l.journal.generation}
}

// prepareJournal writes the next zeros of a new journal. It reports whether it did anything.
func (l *Log) prepareJournal(*snapshot) (bool, error) {
	l.mutex.Lock()
	isDue := l.journal.isWanted && l.journal.file == nil
	hasSpace := l.space.volumeFreeBytes+l.newJournalBytes-l.reserveBytes >= journalSpaceDivisor*l.journalBytes
	l.mutex.Unlock()
	if !isDue || !hasSpace {
		return false, nil
	}
	path, size := filepath.Join(l.directory, newJournalName), roundUp(l.journalBytes, l.blockSize)
	if end := min(size, l.newJournalBytes+maxFillBytes); end > l.newJournalBytes {
		err := updateFile(l.fs, path, func(file vfs.File) error { return writeZeros(file, l.newJournalBytes, end) })
		if err == nil {
			l.newJournalBytes = end
		}
		return true, err
	}
	l.newJournalBytes = 0
	if err := l.fs.Rename(path, l.journal.path); err != nil {
		return true, markNoSpace(err)
	}
	if err := l.fs.SyncDirectory(l.directory); err != nil {
		return true, l.recordFailure(err)
	}
	return true, l.openJournal(size)
}

func (l *Log) openJournal(size int64) error {
	file, err := l.fs.Open(l.journal.path, vfs.ReadWrite|vfs.Direct)
	if err != nil {
		return err
	}
	_ = file.DropCache() // Only advice: a direct write would first have to evict the cached pages.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.journal.file, l.journal.size = file, size-size%l.blockSize
	return nil
}

// journalContent is what recovery may take from a journal.
type journalContent struct {
	fileBytes  int64
	generation journalGeneration
	// pages is in order of position.
	pages []journalPage
}

type journalPage struct {
	position ids.Position
	data     []byte
}

// readJournal skips torn and unreadable pages. It returns an empty result if there is no file.
func readJournal(fileSystem vfs.FS, directory string, fence journalFence) (journalContent, error) {
	data, err := vfs.SalvageFile(fileSystem, filepath.Join(directory, journalName))
	if err = ignoreError(err, fs.ErrNotExist); err != nil {
		return journalContent{}, fmt.Errorf("read the journal: %w", err)
	}
	content := journalContent{fileBytes: int64(len(data)), generation: fence.generation}
	for page := range slices.Chunk(data, pageBytes) {
		body, err := envelope.Parse(page, FormatVersion)
		input := record.NewDecoder(body)
		log, generation, position := ids.LogID(input.ReadUint64()), journalGeneration(input.ReadUint64()), ids.Position(input.ReadUint64())
		if err != nil || input.HasFailed() || log != ids.DefaultLog || generation < content.generation {
			continue
		}
		if generation > content.generation {
			content.generation, content.pages = generation, nil
		}
		if logBytes := input.GetRemainder(); generation > fence.generation {
			content.pages = append(content.pages, journalPage{position, logBytes})
		} else if position < fence.limit {
			content.pages = append(content.pages, journalPage{position, logBytes[:min(ids.Position(len(logBytes)), fence.limit-position)]})
		}
	}
	slices.SortFunc(content.pages, func(left, right journalPage) int { return cmp.Compare(left.position, right.position) })
	return content, nil
}

func (p journalPage) getEnd() ids.Position { return p.position + ids.Position(len(p.data)) }

// selectBatches returns the whole batches that continue the log which state describes.
func (c *journalContent) selectBatches(state State) []byte {
	var data []byte
	for _, page := range c.pages {
		if next := state.End.Position + ids.Position(len(data)); page.position <= next && next < page.getEnd() {
			data = append(data, page.data[next-page.position:]...)
		}
	}
	validBytes := 0
	for batch, err := range record.Batches(data) {
		if err != nil || batch.Verify() != nil || state.checkSuccessor(batch.Header) != nil {
			break
		}
		state.advance(batch.Header)
		validBytes += batch.Length
	}
	return data[:validBytes]
}

// loadJournal runs before anything can store a fence.
func (l *Log) loadJournal() (journalContent, error) {
	l.journal.path = filepath.Join(l.directory, journalName)
	if err := l.syncAndDropCache(l.journal.path); err != nil {
		return journalContent{}, err
	}
	content, err := readJournal(l.fs, l.directory, l.manifest.fence)
	for _, page := range content.pages {
		l.journal.end = max(l.journal.end, page.getEnd())
	}
	if l.journal.generation = content.generation; err != nil || content.fileBytes == 0 {
		return content, err
	}
	return content, l.openJournal(content.fileBytes)
}

// replayJournal runs once the segments are recovered. It needs no space: what the segments
// cannot take stays in the cache and in the journal, as it did before the restart.
func (l *Log) replayJournal(content *journalContent) error {
	if len(l.segments) == 0 {
		return nil
	}
	if err := l.Append(content.selectBatches(l.state)); err != nil {
		return err
	}
	l.state.Durable = l.state.End
	return ignoreError(l.Flush(), ErrNoSpace)
}
