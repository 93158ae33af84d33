package wal

import (
	"path/filepath"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

func FuzzSegmentName(f *testing.F) {
	f.Add(segment{ids.Point{Position: 0xabc, Offset: 7}, 5, -1}.formatName())
	f.Fuzz(func(t *testing.T, name string) {
		if parsed, ok := parseSegmentName(name); ok {
			require.Equal(t, "name", parsed.formatName(), name)
		}
	})
}

// The next two targets seal their input, which the fuzzer could not do itself.

func FuzzManifest(f *testing.F) {
	log := newTestLog(f, 2, 1, 10)
	require.NoError(f, log.RecordSaved(log.getEnd()))
	body, _ := envelope.Parse(log.manifest.encode(blockSize), FormatVersion)
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = parseManifest(body)
		if parsed, err := parseManifest(envelope.Append(nil, FormatVersion, body)); err == nil && len(body) <= blockSize-envelope.HeaderSize {
			reparsed, err := parseManifest(parsed.encode(blockSize))
			require.NoError(t, err)
			require.Equal(t, "manifest", reparsed, parsed)
		}
	})
}

func FuzzIndex(f *testing.F) {
	owner := extent{end: ids.Point{Position: 1 << 20, Offset: 99}}
	body, _ := envelope.Parse((&index{points: []ids.Point{{}, {Position: indexInterval, Offset: 5}}}).encode(owner.end), FormatVersion)
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		if parsed := parseIndex(envelope.Append(nil, SegmentFormatVersion, body), owner); parsed != nil {
			require.Equal(t, "encoded index", parsed.encode(owner.end), envelope.Append(nil, SegmentFormatVersion, body))
		}
	})
}

// FuzzRecovery overwrites and shortens any file. The log must open, serve only
// what was appended, and report whatever it cannot serve as repairable damage.
func FuzzRecovery(f *testing.F) {
	f.Add(uint8(0), uint16(10), uint16(0), []byte("overwritten"))
	f.Add(uint8(2), uint16(700), uint16(3000), make([]byte, 100))
	f.Add(uint8(3), uint16(0), uint16(5000), []byte{1})
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset, removedBytes uint16, data []byte) {
		log := newSavedLog(t, 3)
		names, err := log.memory.List(log.directory)
		require.NoError(t, err)
		path := filepath.Join(log.directory, names[int(fileIndex)%len(names)])
		content, err := vfs.ReadFile(log.memory, path)
		require.NoError(t, err)
		copy(content[int(offset)%len(content):], data)
		require.NoError(t, vfs.WriteFileAtomic(log.memory, path, content[:max(0, len(content)-int(removedBytes))]))
		log.crashAndOpen(t)
		scrubWholeLog(t, log.Log)
		log.repairAll(t)
	})
}
