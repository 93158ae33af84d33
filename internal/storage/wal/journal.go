package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// The journal is a redo log in front of the segments of a store's logs. It makes a little log durable with one
// write to blocks that exist already and hold nothing else, and Flush later stores that log in
// large pieces. It is a ring of pages, each of which describes itself, so that no record's bytes
// are ever where recovery looks for a header:
//
//	envelope | log ID | generation | position | flush mark | the log's bytes from position | zeros
//
// Each log has its own generations and fence. The rules:
//
//  1. A page is overwritten only once its bytes are in the segments of its log, or copied as closed.go describes.
//     After a start, no page is until every log has stored what it replayed.
//  2. Within a generation, a position always has the same byte. So each start and each truncation
//     ends the generation, and the next begins only once the segments have all durable log.
//  3. A truncation stores a fence in the manifest before it removes anything. So does a start that
//     finds pages after the end of the log, which could otherwise chain to a batch that is appended again.
//  4. Recovery takes only a log's own newest generation, up to the fence, and only the batches that
//     continue the segments' checksum chain without a gap.
//  5. Writes reach the disk one at a time, in the order of their starts. A late one whose log a
//     Flush has stored could otherwise overwrite the pages of another log.
//  6. No generation is used twice, even if a start could not read its pages. None is ever more than one above
//     the fence's, because a start stores a fence before it begins one.
//
// See journal/commit-path.md and journal/host-store.md.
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
	pageHeaderBytes = envelope.HeaderSize + 3*8 + flushMarkBytes
)

// journalGeneration numbers the runs of pages, from 1.
type journalGeneration uint64

// journalFence voids the pages of earlier generations, and those of generation from limit on.
type journalFence struct {
	generation journalGeneration
	limit      ids.Position
}

// journal is the ring of a store.
type journal struct {
	path string
	// Maintain prepares file once isRequested, and then sets isReady.
	isRequested, isReady atomic.Bool
	// submittedCallID is from vfs.Monitor.StartCall. It orders PrepareSubmission before Finish, which otherwise only the kernel does.
	submittedCallID atomic.Uint64

	// The store's mutex guards these fields. The first two do not change once isReady.
	file vfs.File
	size int64
	// filledBytes is how many zeros prepareJournal has written.
	filledBytes int64
	// recovered is what the ring had at the start. It has pages only for the logs that are not open.
	recovered journalImage
	// lastGenerations holds the last generation in the ring of each log that was deleted or closed.
	lastGenerations map[ids.LogID]journalGeneration

	// The other fields belong to the caller of StartJournalWrite.
	// live holds the writes that the segments may lack, oldest first. The next one starts at nextOffset.
	live        []liveWrite
	nextOffset  int64
	freeBuffers [][]byte
}

type liveWrite struct {
	offset     int64
	log        *Log
	generation journalGeneration
	end        ids.Position
}

// journalState is one log's part of the journal. The log's mutex guards it.
type journalState struct {
	// generation is the log's newest in the ring, and end the end of its log. Unless isOpen, it has ended.
	generation journalGeneration
	end        ids.Position
	isOpen     bool
	// needsStartFence is true from a start until storeStartFence has succeeded.
	needsStartFence bool
	write           JournalWrite
}

var errJournalSync = errors.New("sync the journal")

// JournalWrite is a write that makes the log durable: Data must be written to File at Offset,
// and synced. Execute does that. A caller that does it in another way first calls PrepareSubmission, and passes the result to Finish.
type JournalWrite struct {
	File   vfs.File
	Data   []byte
	Offset int64

	log *Log
	// startMark is that of the flush before this write, and endMark that of this one.
	startMark, endMark flushMark
	// next is the write that Join has added to this one, or nil.
	next *JournalWrite
}

// StartJournalWrite returns, without I/O, the write for all log that is not durable. It returns nil
// if that is a job for Flush. Until the write is finished, the caller must not start another of this log or
// remove log. A Flush may run beside it. In one store, no two calls of it, Join and Finish may run at once.
func (l *Log) StartJournalWrite() *JournalWrite {
	w := &l.journal.write
	from, writeBytes := l.reserveJournalSpace()
	if writeBytes == 0 || l.verifyUnflushed(from, w.endMark.end.Position) != nil {
		return nil
	}
	w.Data = l.store.journal.takeBuffer(writeBytes)
	for page := range slices.Chunk(w.Data, pageBytes) {
		length := pageHeaderBytes + int(min(w.endMark.end.Position-from, pageBytes-pageHeaderBytes))
		if l.copyFromCache(page[pageHeaderBytes:length], from) != nil {
			return nil // A Flush has stored it meanwhile.
		}
		sealPage(page, length, l.id, l.journal.generation, from, w.startMark)
		from += ids.Position(length - pageHeaderBytes)
	}
	return w
}

// sealPage writes the header of a page whose payload ends at index length.
func sealPage(page []byte, length int, log ids.LogID, generation journalGeneration, position ids.Position, mark flushMark) {
	appendFlushMark(appendFields(page[:envelope.HeaderSize], uint64(log), uint64(generation), uint64(position)), mark)
	envelope.Seal(page[:length], FormatVersion)
	clear(page[length:])
}

func (j *journal) takeBuffer(size int64) (buffer []byte) {
	if count := len(j.freeBuffers); count > 0 {
		buffer, j.freeBuffers = j.freeBuffers[count-1], j.freeBuffers[:count-1]
	}
	return resizeStaging(&buffer, size)
}

func (j *journal) releaseBuffer(buffer []byte) {
	j.freeBuffers = append(j.freeBuffers, buffer[:cap(buffer)])
}

// Join extends Data by that of next, if next continues it in the ring. One write to the disk
// then serves both logs, and its result must be passed to the Finish of each.
func (w *JournalWrite) Join(next *JournalWrite) bool {
	j, size := &w.log.store.journal, len(w.Data)+len(next.Data)
	if next.Offset != w.Offset+int64(len(w.Data)) || size > maxJournalWriteBytes {
		return false
	}
	if size > cap(w.Data) {
		// The largest free buffer is taken, or in time each would grow to the size of a joined write.
		slices.SortFunc(j.freeBuffers, func(left, right []byte) int { return cmp.Compare(len(left), len(right)) })
		grown := j.takeBuffer(int64(size))[:len(w.Data)]
		copy(grown, w.Data)
		j.releaseBuffer(w.Data)
		w.Data = grown
	}
	w.Data, w.next, next.next = append(w.Data, next.Data...), next, w.next
	return true
}

// reserveJournalSpace returns 0 bytes if the journal cannot take the log now.
func (l *Log) reserveJournalSpace() (from ids.Position, writeBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	j, own, state := &l.store.journal, &l.journal, &l.state
	const payloadBytes = pageBytes - pageHeaderBytes
	byteCount := int64(state.End.Position - state.Durable.Position)
	writeBytes = roundUp((byteCount+payloadBytes-1)/payloadBytes*pageBytes, l.blockSize)
	if writeBytes > maxJournalWriteBytes || len(l.indexes) > maxJournaledSegments {
		return 0, 0
	}
	if !j.isReady.Load() {
		j.isRequested.Store(true)
		return 0, 0
	}
	// Pages are replayed only onto a segment, and the segments must have room for them.
	if l.failure != nil || state.Stored == state.First || l.getFreeBytesLocked() <= 0 {
		return 0, 0
	}
	if !own.isOpen {
		if own.needsStartFence || state.Stored != state.Durable || own.end > state.Durable.Position {
			return 0, 0
		}
		own.generation, own.isOpen = own.generation+1, true
	}
	storedCount := 0
	for storedCount < len(j.live) && j.live[storedCount].isStored(l) {
		storedCount++
	}
	if storedCount > 0 {
		j.live = slices.Delete(j.live, 0, storedCount)
	}
	offset, isFound := j.findSpace(writeBytes)
	if !isFound || writeBytes == 0 {
		return 0, 0
	}
	own.end = state.End.Position
	j.live, j.nextOffset = append(j.live, liveWrite{offset, l, own.generation, own.end}), offset+writeBytes
	own.write = JournalWrite{File: j.file, Offset: offset, log: l, startMark: l.durableMark, endMark: new(l.getSnapshotLocked()).getEndMark()}
	return state.Durable.Position, writeBytes
}

// isStored reports whether the segments have all of the write that no fence voids. The caller
// holds the mutex of locked. Nothing else holds the mutexes of two logs, so they need no order.
func (w *liveWrite) isStored(locked *Log) bool {
	l := w.log
	if l != locked {
		l.mutex.Lock()
		defer l.mutex.Unlock()
	}
	return w.generation < l.journal.generation || min(w.end, l.journal.end) <= l.state.Stored.Position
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
func (w *JournalWrite) Execute() error { return w.Finish(w.WriteAndSync()) }

// WriteAndSync returns the argument for Finish. Any goroutine may call it.
func (w *JournalWrite) WriteAndSync() error {
	if _, err := w.File.WriteAt(w.Data, w.Offset); err != nil {
		return err
	}
	if err := w.File.Sync(); err != nil {
		return fmt.Errorf("%w: %w", errJournalSync, err)
	}
	w.checkFiles()
	return nil
}

// PrepareSubmission precedes a write that bypasses File. It may block, and any goroutine may call it.
// It runs after the log was appended, so files that vanish later could as well have vanished after the write.
func (w *JournalWrite) PrepareSubmission() {
	callID := w.log.fs.StartCall()
	w.checkFiles()
	w.log.store.journal.submittedCallID.Store(callID)
}

// checkFiles fails each log of the write whose files a restart would not find.
func (w *JournalWrite) checkFiles() {
	err := w.File.CheckPath(w.log.store.journal.path)
	for joined := w; joined != nil; joined = joined.next {
		if joined.log.recordDetachment(err) == nil {
			_ = joined.log.checkWrittenFiles() // Finish returns the failure.
		}
	}
}

// Finish advances State.Durable, without I/O, unless err is set. Its errors are those of Flush. A full volume
// is no final error, even from a write that includes its sync, because a retry writes every byte again.
func (w *JournalWrite) Finish(err error) error {
	l, j := w.log, &w.log.store.journal
	l.fs.FinishCall(j.submittedCallID.Load())
	j.releaseBuffer(w.Data)
	if w.Data = nil; errors.Is(err, errJournalSync) {
		return l.recordFailure(err)
	} else if err != nil {
		return l.recordFailure(fmt.Errorf("write the journal: %w", markNoSpace(err)))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure == nil && w.endMark.end.Position > l.state.Durable.Position {
		l.state.Durable, l.durableMark = w.endMark.end, w.endMark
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

// storeStartFence voids every generation that an earlier process may have used, once the segments have what
// was replayed. The log's position exceeds those of a build without rule 6, and of a lost manifest.
func (l *Log) storeStartFence(*snapshot) (bool, error) {
	l.mutex.Lock()
	j, durable := &l.journal, l.state.Durable.Position
	isDue := j.needsStartFence && l.state.Stored.Position == durable
	next := l.manifest
	next.fence = journalFence{max(j.generation, next.fence.generation+1, journalGeneration(durable)), durable}
	l.mutex.Unlock()
	if !isDue {
		return false, nil
	}
	if err := l.storeManifest(next); err != nil {
		return false, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	j.generation, j.end, j.needsStartFence = next.fence.generation, durable, false
	return true, nil
}

// endJournal returns the fence for a log that becomes empty.
func (l *Log) endJournal() journalFence {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.journal.end, l.journal.isOpen = 0, false
	return journalFence{generation: l.journal.generation}
}

// prepareJournal writes the next zeros of a new journal in the log's directory. It reports whether it did anything.
func (l *Log) prepareJournal(*snapshot) (bool, error) {
	j := &l.store.journal
	if !j.isRequested.Load() || j.file != nil || l.getSpace().volumeFreeBytes+j.filledBytes-l.reserveBytes < journalSpaceDivisor*j.size {
		return false, nil
	}
	path, size := filepath.Join(l.directory, newJournalName), roundUp(j.size, l.blockSize)
	if end := min(size, j.filledBytes+maxFillBytes); end > j.filledBytes {
		err := updateFile(l.fs, path, func(file vfs.File) error { return writeZeros(file, j.filledBytes, end) })
		if err == nil {
			j.filledBytes = end
		}
		return err == nil, err
	}
	j.filledBytes = 0
	if err := l.fs.Rename(path, j.path); err != nil {
		return false, markNoSpace(err)
	}
	if err := l.fs.SyncDirectory(l.directory); err != nil {
		return true, l.recordFailure(err)
	}
	return true, l.store.openJournal(size)
}

func (s *Store) openJournal(size int64) error {
	file, err := s.fs.Open(s.journal.path, vfs.ReadWrite|vfs.Direct|vfs.Exclusive)
	if err != nil {
		return err
	}
	_ = file.DropCache() // Only advice: a direct write would first have to evict the cached pages.
	s.journal.file, s.journal.size = file, size-size%s.blockSize
	s.journal.isReady.Store(true)
	return nil
}

// journalContent is what the recovery of one log may take from a journal.
type journalContent struct {
	generation journalGeneration
	end        ids.Position
	// pages is in order of position.
	pages []journalPage
	// mark is the latest in pages.
	mark flushMark
}

type journalPage struct {
	generation journalGeneration
	position   ids.Position
	mark       flushMark
	data       []byte
	// offset is that of the page in the file.
	offset int64
}

// journalImage is the content of a journal's file.
type journalImage struct {
	pages map[ids.LogID][]journalPage
	// invalidPages holds the torn and the unreadable pages, by offset.
	invalidPages map[int64][]byte
	fileBytes    int64
}

// readJournal reads the ring, and the pages that were copied out of it.
func readJournal(fileSystem vfs.FS, directory string) (journalImage, error) {
	image, err := readPages(fileSystem, filepath.Join(directory, journalName))
	if err == nil {
		err = image.addCopiedPages(fileSystem, directory)
	}
	return image, err
}

// readPages returns an empty result if there is no file.
func readPages(fileSystem vfs.FS, path string) (journalImage, error) {
	data, unreadableOffsets, err := vfs.SalvageBlocks(fileSystem, path)
	if err = ignoreError(err, fs.ErrNotExist); err != nil {
		return journalImage{}, fmt.Errorf("read the journal: %w", err)
	}
	image := journalImage{pages: map[ids.LogID][]journalPage{}, invalidPages: map[int64][]byte{}}
	for page := range slices.Chunk(data, pageBytes) {
		body, err := envelope.Parse(page, FormatVersion)
		input, offset := record.NewDecoder(body), image.fileBytes
		log, generation, position := ids.LogID(input.ReadUint64()), journalGeneration(input.ReadUint64()), ids.Position(input.ReadUint64())
		var mark flushMark
		if err == nil && envelope.GetVersion(page) >= firstFlushMarkVersion {
			mark = readFlushMark(&input)
		}
		if err == nil && !input.HasFailed() {
			image.pages[log] = append(image.pages[log], journalPage{generation, position, mark, input.GetRemainder(), offset})
		} else if hasNonZeroByte(page) || slices.Contains(unreadableOffsets, offset) {
			image.invalidPages[offset] = slices.Clone(page)
		}
		image.fileBytes += int64(len(page))
	}
	return image, nil
}

// selectTornPages returns the log in content's pages after end, and an invalid page where the write after its last would be.
func (j *journal) selectTornPages(content *journalContent, end ids.Position) (data []byte) {
	var nextOffset int64
	for _, page := range content.pages {
		if page.position < end || len(page.data) == 0 {
			nextOffset = page.offset + pageBytes
		}
		if page.getEnd() > end {
			data = append(data, page.data[max(end, page.position)-page.position:]...)
		}
	}
	if nextOffset > 0 {
		data = append(data, j.recovered.invalidPages[nextOffset]...)
	}
	return append(data, j.recovered.invalidPages[0]...) // The ring restarts there at its end, and at each start.
}

// selectContent returns the newest generation among the pages of one log, up to fence.
func selectContent(pages []journalPage, fence journalFence) journalContent {
	content := journalContent{generation: fence.generation}
	for _, page := range pages {
		content.generation = max(content.generation, page.generation)
	}
	limit := noLimit
	if content.generation == fence.generation {
		limit = fence.limit
	}
	for _, page := range pages {
		if page.generation == content.generation && page.position < limit {
			page.data = page.data[:min(page.getEnd(), limit)-page.position]
			content.pages, content.end = append(content.pages, page), max(content.end, page.getEnd())
			if page.mark.end.Position > content.mark.end.Position {
				content.mark = page.mark
			}
		}
	}
	slices.SortFunc(content.pages, func(left, right journalPage) int { return cmp.Compare(left.position, right.position) })
	return content
}

func (p journalPage) getEnd() ids.Position { return p.position + ids.Position(len(p.data)) }

// readContiguous returns the bytes from position up to the first that no page has.
func (c *journalContent) readContiguous(position ids.Position) (data []byte) {
	for _, page := range c.pages {
		if next := position + ids.Position(len(data)); page.position <= next && next < page.getEnd() {
			data = append(data, page.data[next-page.position:]...)
		}
	}
	return data
}

// selectBatches returns the whole batches that continue the log which state describes.
func (c *journalContent) selectBatches(state State) []byte {
	data, validBytes := c.readContiguous(state.End.Position), 0
	for batch, err := range record.Batches(data) {
		if err != nil || batch.Verify() != nil || state.checkSuccessor(batch.Header) != nil {
			break
		}
		state.advance(batch.Header)
		validBytes += batch.Length
	}
	return data[:validBytes]
}

func (s *Store) loadJournal() error {
	j := &s.journal
	// The last write of a killed process may still be in progress.
	if previous, err := s.fs.Open(j.path, vfs.ReadWrite|vfs.Exclusive); err == nil {
		_ = previous.Close() // Nothing was written.
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := s.syncAndDropCache(j.path); err != nil {
		return err
	}
	image, err := readJournal(s.fs, s.directory)
	if j.recovered = image; err != nil || image.fileBytes == 0 {
		return err
	}
	return s.openJournal(image.fileBytes)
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

// pinRing refuses all writes until l has stored its log before end, whose pages may be anywhere.
// A live write at nextOffset leaves no space in the ring.
func (j *journal) pinRing(l *Log, end ids.Position) {
	j.live = append(j.live, liveWrite{j.nextOffset, l, l.journal.generation, end})
}
