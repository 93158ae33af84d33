package wal

import (
	"cmp"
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

// journalContent is what the recovery of one log may take from a journal.
type journalContent struct {
	generation journalGeneration
	end        ids.Position
	// entries is in order of position.
	entries []journalEntry
	// mark and saved are the latest in entries.
	mark  flushMark
	saved ids.Point
}

// journalImage is the content of a journal's file.
type journalImage struct {
	entries map[ids.LogID][]journalEntry
	// invalidPages holds the torn and the unreadable pages, by offset.
	invalidPages map[int64][]byte
	// invalidEntries holds what the headers in those pages claim.
	invalidEntries map[ids.LogID][]journalEntry
	// destroyedOffsets has the invalid pages whose headers no torn write explains. Any log may have had an entry there.
	destroyedOffsets []int64
	fileBytes        int64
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
	image := journalImage{
		entries: map[ids.LogID][]journalEntry{}, invalidPages: map[int64][]byte{}, invalidEntries: map[ids.LogID][]journalEntry{},
	}
	for page := range slices.Chunk(data, pageBytes) {
		offset, entries := image.fileBytes, image.entries
		image.fileBytes += int64(len(page))
		body, err := envelope.Parse(page, FormatVersion)
		version := uint32(FormatVersion)
		if err == nil {
			version = envelope.GetVersion(page)
		} else if _, isUnreadable := slices.BinarySearch(unreadableOffsets, offset); isUnreadable || hasNonZeroByte(page) {
			image.invalidPages[offset] = slices.Clone(page)
			body, entries = page[min(len(page), envelope.HeaderSize):], image.invalidEntries
			if isUnreadable || !hasIntactStart(page) {
				image.destroyedOffsets = append(image.destroyedOffsets, offset)
			}
		}
		for log, entry := range parseEntries(body, version) {
			entry.offset = offset
			entries[log] = append(entries[log], entry)
		}
	}
	return image, nil
}

// hasIntactStart reports whether the first header of page is whole or blank, as it is after a torn write.
func hasIntactStart(page []byte) bool {
	for range parseEntries(page[min(len(page), envelope.HeaderSize):], FormatVersion) {
		return true
	}
	return !hasNonZeroByte(page[:min(len(page), pageHeaderBytes)])
}

// selectTornPages returns the log in content's entries after end, and each invalid page that may have the next entry of log.
func (image *journalImage) selectTornPages(log ids.LogID, content *journalContent, end ids.Position) (data []byte) {
	offsets := []int64{0, 0} // The ring restarts there at its end, and at each start.
	for _, entry := range content.entries {
		if entry.position < end || len(entry.data) == 0 {
			offsets[0] = entry.offset + pageBytes
		}
		if entry.getEnd() > end {
			data = append(data, entry.data[max(end, entry.position)-entry.position:]...)
		}
	}
	for _, entry := range image.invalidEntries[log] {
		if entry.generation >= content.generation && entry.position <= end && end < entry.getEnd() {
			offsets = append(offsets, entry.offset)
		}
	}
	// In a ring that has only this log, the next page is known.
	if _, hasOwn := image.entries[log]; len(image.entries) > 1 || len(image.entries) == 1 && !hasOwn {
		offsets = append(offsets, image.destroyedOffsets...)
	}
	for index, offset := range offsets {
		if !slices.Contains(offsets[:index], offset) {
			data = append(data, image.invalidPages[offset]...)
		}
	}
	return data
}

// selectContent returns the newest generation among the entries of one log, up to fence.
func selectContent(entries []journalEntry, fence journalFence) journalContent {
	content := journalContent{generation: fence.generation}
	for _, entry := range entries {
		content.generation = max(content.generation, entry.generation)
	}
	limit := noLimit
	if content.generation == fence.generation {
		limit = fence.limit
	}
	for _, entry := range entries {
		if entry.generation == content.generation && entry.position < limit {
			entry.data = entry.data[:min(entry.getEnd(), limit)-entry.position]
			if entry.mark.end.Position > limit { // The mark of a copied page may follow its log.
				entry.mark, entry.saved = flushMark{}, ids.Point{}
			}
			content.entries, content.end = append(content.entries, entry), max(content.end, entry.getEnd())
			if entry.mark.end.Position > content.mark.end.Position {
				content.mark = entry.mark
			}
			if entry.saved.Position > content.saved.Position {
				content.saved = entry.saved
			}
		}
	}
	slices.SortFunc(content.entries, func(left, right journalEntry) int { return cmp.Compare(left.position, right.position) })
	return content
}

// describesLog reports whether the marks and the saved point are those of the log that m belongs to. Without its fence, the entries may be those
// of a truncated log. A generation that breaks rule 6 shows that the log's directory is an older copy, whose tail may have been truncated since.
func (c *journalContent) describesLog(m *manifest) bool {
	return m.hasFirst && !m.isTruncating && c.generation <= m.fence.generation+1
}

// selectSaved returns the saved point, if the entries describe the log.
func (c *journalContent) selectSaved(m *manifest) ids.Point {
	if !c.describesLog(m) {
		return ids.Point{}
	}
	return c.saved
}

// listSegments returns, in order, segments that include each one of which c has a byte.
func (c *journalContent) listSegments() (segments []segment) {
	for _, entry := range c.entries {
		segments = append(segments, entry.mark.segment)
		if entry.lastSegment.start.Position < c.end { // A truncation may have removed any other, and kept the start of its write.
			segments = append(segments, entry.lastSegment)
		}
	}
	slices.SortFunc(segments, func(left, right segment) int { return cmp.Compare(left.start.Position, right.start.Position) })
	return slices.Compact(segments)
}

// readContiguous returns the bytes from position up to the first that no entry has.
func (c *journalContent) readContiguous(position ids.Position) (data []byte) {
	for _, entry := range c.entries {
		if next := position + ids.Position(len(data)); entry.position <= next && next < entry.getEnd() {
			data = append(data, entry.data[next-entry.position:]...)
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
	image, err := s.readJournalFromDevice()
	if err == nil && len(image.invalidPages) > 0 { // The fault may be transient, and such a page may name no log that could ask for this.
		image, err = s.readJournalFromDevice()
	}
	if j.recovered = image; err != nil || image.fileBytes == 0 {
		return err
	}
	return s.openJournal(image.fileBytes)
}

func (s *Store) readJournalFromDevice() (journalImage, error) {
	if err := s.syncAndDropCache(s.journal.path); err != nil {
		return journalImage{}, err
	}
	return readJournal(s.fs, s.directory)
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

// recoverJournaledSaved stores the saved point of content, once the segments have what was replayed.
func (l *Log) recoverJournaledSaved(content *journalContent) error {
	saved := content.saved
	if saved.Position > l.state.End.Position {
		return nil
	}
	// The next start takes the manifest's terms as exact up to its saved point.
	if exactEnd, isUncertain := l.FindUncertainTerms(); isUncertain && exactEnd.Position < saved.Position {
		saved = exactEnd
	}
	return ignoreError(ignoreError(l.RecordSaved(saved), ErrNoSpace), ErrOutOfRange)
}

// pinRing refuses all writes until l has stored its log before end, whose pages may be anywhere.
// A live write at nextOffset leaves no space in the ring.
func (j *journal) pinRing(l *Log, end ids.Position) {
	j.live = append(j.live, liveWrite{j.nextOffset, l, l.journal.generation, end})
}
