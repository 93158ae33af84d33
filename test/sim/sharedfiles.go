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

// flipJournalBit aims at the newest pages of the log. The checks permit no other log of the host to lose anything.
func (s *logSimulation) flipJournalBit() {
	faultTarget, path := s.drawNode(), filepath.Join(dataDirectory, "log", "journal")
	s.crashHost(faultTarget, drawElement(s.random, (*host).killProcess, (*host).cutPower))
	blocks := faultTarget.disk.readBlocks(path)
	var indexes []int
	positions := map[int]uint64{}
	for index, block := range blocks {
		// A page's body starts with its log, generation and position.
		if body, err := envelope.Parse(block, wal.FormatVersion); err == nil && ids.LogID(binary.LittleEndian.Uint64(body)) == s.id {
			indexes, positions[index] = append(indexes, index), binary.LittleEndian.Uint64(body[16:])
		}
	}
	if len(indexes) == 0 || !s.mayDestroyReplica(faultTarget) {
		return
	}
	slices.SortStableFunc(indexes, func(left, right int) int { return int(positions[right]) - int(positions[left]) })
	s.count("bit of the journal was flipped")
	s.getDisk(faultTarget).hasLostJournalPage = true
	index := drawElement(s.random, indexes[:min(len(indexes), 4)]...)
	faultTarget.flipBitOfReplicas(path, s.drawUsedBit(blocks, index), []*replica{s.getReplica(faultTarget)})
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
