package wal

import (
	"path/filepath"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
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

func FuzzHint(f *testing.F) {
	log := newTestLog(f, 2, 1, 10)
	require.NoError(f, log.RecordSaved(log.getEnd()))
	body, _, _ := parseEnvelope(log.hint.encode())
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = parseHint(body)
		if parsed, err := parseHint(sealEnvelope(body)); err == nil && len(body) <= hintCopySize-envelopeHeaderSize {
			reparsed, err := parseHint(parsed.encode())
			require.NoError(t, err)
			require.Equal(t, "hint", reparsed, parsed)
		}
	})
}

func FuzzIndex(f *testing.F) {
	owner := extent{end: ids.Point{Position: 1 << 20, Offset: 99}}
	body, _, _ := parseEnvelope((&index{points: []ids.Point{{}, {Position: indexInterval, Offset: 5}}}).encode(owner.end))
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		if parsed := parseIndex(sealEnvelope(body), owner); parsed != nil {
			require.Equal(t, "encoded index", parsed.encode(owner.end), sealEnvelope(body))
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
