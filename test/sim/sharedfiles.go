package sim

import (
	"bytes"
	"encoding/binary"
	"path/filepath"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// These faults flip a bit in a file that the logs of a host share. A node reads both files only when it starts.

// readBlocks returns nil if the file does not exist.
func (d *disk) readBlocks(path string) [][]byte {
	var data []byte
	d.inspect(func() { data, _ = vfs.ReadFile(d.memory, path) })
	return slices.Collect(slices.Chunk(data, vfs.MinBlockSize))
}

func (s *simulation) drawUsedBit(blocks [][]byte, index int) int64 {
	usedBytes := len(bytes.TrimRight(blocks[index], "\x00"))
	return int64(8*index*vfs.MinBlockSize + s.random.IntN(8*usedBytes))
}

// journalEntry is the part of one log that a page of the journal holds.
type journalEntry struct {
	log      ids.LogID
	from, to ids.Position
}

// parseJournalPage follows docs/internals/formats.md. It returns nil for an invalid page.
func parseJournalPage(page []byte) (entries []journalEntry) {
	const positionOffset, lengthOffset, headerBytes = 16, 152, 160
	body, err := envelope.Parse(page, wal.FormatVersion)
	for err == nil && len(body) >= headerBytes {
		from, length := binary.LittleEndian.Uint64(body[positionOffset:]), binary.LittleEndian.Uint64(body[lengthOffset:])
		if binary.LittleEndian.Uint64(body[8:]) == 0 { // The generation of padding.
			break
		}
		entries = append(entries, journalEntry{ids.LogID(binary.LittleEndian.Uint64(body)), ids.Position(from), ids.Position(from + length)})
		body = body[headerBytes+length:]
	}
	return entries
}

// flipJournalBit aims at the newest pages of the log. The checks permit only the logs in that page to lose anything.
func (s *logSimulation) flipJournalBit() {
	faultTarget, path := s.drawNode(), filepath.Join(dataDirectory, "log", "journal")
	s.crashHost(faultTarget, drawElement(s.random, (*host).killProcess, (*host).cutPower))
	blocks := faultTarget.disk.readBlocks(path)
	var indexes []int
	positions := map[int]ids.Position{}
	for index, block := range blocks {
		for _, entry := range parseJournalPage(block) {
			if entry.log == s.id {
				indexes, positions[index] = append(indexes, index), entry.from
			}
		}
	}
	if len(indexes) == 0 {
		return
	}
	slices.SortStableFunc(indexes, func(left, right int) int { return int(positions[right]) - int(positions[left]) })
	index := drawElement(s.random, indexes[:min(len(indexes), 4)]...)
	entries := parseJournalPage(blocks[index])
	owners := selectElements(faultTarget.listReplicas(), func(r *replica) bool {
		return slices.ContainsFunc(entries, func(entry journalEntry) bool { return entry.log == r.sim.id })
	})
	if slices.ContainsFunc(owners, func(r *replica) bool { return !r.sim.mayFlipBit(faultTarget) }) {
		return
	}
	s.count("bit of the journal was flipped")
	for _, r := range owners {
		r.getDisk().hasLostJournalPage = true
		own := selectElements(entries, func(entry journalEntry) bool { return entry.log == r.sim.id })
		r.flippedEntries = append(r.flippedEntries, own...)
	}
	faultTarget.flipBitOfReplicas(path, s.drawUsedBit(blocks, index), owners)
}

// isCutAtFlippedEntry reports whether a flipped page of the journal had a part of the first batch of previous that tip lacks.
func (r *replica) isCutAtFlippedEntry(previous, tip *batch) bool {
	for previous.parent != nil && previous.Start.Position > tip.End().Position {
		previous = previous.parent
	}
	return slices.ContainsFunc(r.flippedEntries, func(entry journalEntry) bool {
		return entry.from < previous.End().Position && previous.Start.Position < entry.to
	})
}

// flipMetadataBit damages one of a record's two copies. The checks are not told, so no log may lose anything.
func (s *logSimulation) flipMetadataBit() {
	faultTarget, path := s.drawNode(), filepath.Join(dataDirectory, wal.MetadataName)
	s.crashHost(faultTarget, drawElement(s.random, (*host).killProcess, (*host).cutPower))
	blocks := faultTarget.disk.readBlocks(path)
	data := bytes.Join(blocks, nil)
	var indexes []int
	for index := range blocks {
		start := index * vfs.MinBlockSize
		body, err := envelope.Parse(data[start:], wal.MetadataFormatVersion)
		if err != nil {
			continue
		}
		end := start + envelope.HeaderSize + len(body)
		if bytes.Count(data, data[start:end]) == 2 {
			for used := index; used*vfs.MinBlockSize < end; used++ {
				indexes = append(indexes, used)
			}
		}
	}
	if len(indexes) > 0 {
		s.count("bit of the metadata was flipped")
		faultTarget.flipBitOfReplicas(path, s.drawUsedBit(blocks, drawElement(s.random, indexes...)), nil)
	}
}
