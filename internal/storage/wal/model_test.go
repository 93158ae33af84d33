package wal

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// model drives a Log and a history with the same random operations.
type model struct {
	testLog
	// removed is the last truncated suffix. Appending part of it again must not
	// resurrect the remainder.
	removed []record.Batch
	// writtenEnd is the end of the log at the last WriteBehind, up to which a restart may find it.
	writtenEnd ids.Position
}

func (m *model) isEmpty() bool { return m.firstIndex == len(m.batches) }

func (m *model) drawIndex(t *rapid.T) int {
	return len(m.batches) - rapid.IntRange(0, len(m.batches)-m.firstIndex).Draw(t, "distance from the end")
}

func (m *model) appendBatches(t *rapid.T) {
	m.removed = nil
	var data []byte
	for range rapid.IntRange(1, 5).Draw(t, "batch count") {
		switch kind := rapid.IntRange(0, 9).Draw(t, "kind"); {
		case m.isEmpty() || kind == 9 || kind == 8:
			data = append(data, m.addCheckpoint()...)
		case kind == 7:
			data = append(data, m.addTermStart()...)
		case kind == 6:
			data = append(data, m.addRecords(rapid.IntRange(30_000, 140_000).Draw(t, "size"))...)
		default:
			data = append(data, m.addRecords(rapid.IntRange(0, 3000).Draw(t, "size"))...)
		}
	}
	require.NoError(t, m.Append(data))
	switch rapid.IntRange(0, 5).Draw(t, "write") {
	case 4:
		m.writeBehind(t)
	case 5:
		m.commit(t)
		m.writeBehind(t)
	case 1:
		m.flush(t)
	case 2, 3:
		m.commit(t)
	}
}

func (m *model) appendRemovedBatch(t *rapid.T) {
	if len(m.removed) == 0 || m.removed[0].Start != m.getEnd() {
		t.Skip("no removed batch continues the log")
	}
	require.NoError(t, m.Append(m.removed[0].Bytes))
	rapid.SampledFrom([]func(*rapid.T){m.flush, m.commit}).Draw(t, "write")(t)
	m.batches, m.removed = append(m.batches, m.removed[0]), m.removed[1:]
}

func (m *model) flush(t *rapid.T) {
	require.NoError(t, m.Flush())
	require.Equal(t, "Durable", m.GetState().Durable, m.GetState().End)
}

func (m *model) writeBehind(t *rapid.T) {
	require.NoError(t, m.WriteBehind(nil))
	m.writtenEnd = m.GetState().End.Position
}

// commit uses the journal if that takes the log, sometimes with a Flush in the middle of its write.
func (m *model) commit(t *rapid.T) {
	write := m.StartJournalWrite()
	if write == nil || rapid.IntRange(0, 5).Draw(t, "overtaken") == 5 {
		m.flush(t)
	}
	if write != nil {
		require.NoError(t, write.Execute())
	}
	require.Equal(t, "Durable", m.GetState().Durable, m.GetState().End)
}

func (m *model) truncate(t *rapid.T) {
	index := m.drawIndex(t)
	if rapid.Bool().Draw(t, "quarantine") {
		_, err := m.Quarantine(m.getPoint(index), "model")
		require.NoError(t, err)
	} else {
		require.NoError(t, m.Truncate(m.getPoint(index)))
	}
	m.cutHistory(index)
}

func (m *model) cutHistory(index int) {
	if index < len(m.batches) {
		m.batches, m.removed = slices.Clip(m.batches[:index]), m.batches[index:]
	}
	m.writtenEnd = min(m.writtenEnd, m.getEnd().Position)
}

func (m *model) release(t *rapid.T) {
	index, stored := m.drawIndex(t), m.GetState().Stored
	m.Release(m.getPoint(index).Position)
	for ; index > m.firstIndex; index-- {
		if index < len(m.batches) && m.batches[index].Kind == record.KindCheckpoint && m.getPoint(index).Position < stored.Position {
			m.firstIndex = index
		}
	}
}

func (m *model) restart(t *rapid.T) {
	before, saved := m.GetState(), m.GetSaved()
	if rapid.Bool().Draw(t, "power loss") {
		m.memory.Crash()
	} else {
		m.memory.Kill()
	}
	m.Log = openLog(t, m.memory)
	require.Equal(t, "saved manifest", m.GetSaved(), saved)
	if before.Durable == before.First {
		m.cutHistory(m.firstIndex)
		return
	}
	m.cutHistory(m.countBatchesBefore(max(before.Durable.Position, min(m.writtenEnd, m.GetState().End.Position))))
	// A release is durable only after Maintain.
	m.firstIndex = min(m.firstIndex, m.countBatchesBefore(m.GetState().First.Position))
}

func TestLogMatchesModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		memory := vfs.NewMemory(rapid.Uint64().Draw(t, "seed"))
		memory.SetBlockSize(rapid.SampledFrom([]int{blockSize, blockSize, 2 * blockSize}).Draw(t, "block size"))
		m := &model{testLog: testLog{openLog(t, memory), &history{}, memory}}
		if rapid.IntRange(0, 3).Draw(t, "journal") < 3 {
			createJournal(t, m.Log)
		}
		t.Repeat(map[string]func(*rapid.T){
			"append":         m.appendBatches,
			"append more":    m.appendBatches,
			"append removed": m.appendRemovedBatch,
			"flush":          m.flush,
			"write behind":   m.writeBehind,
			"commit":         m.commit,
			"truncate":       m.truncate,
			"release":        m.release,
			"suspend":        func(t *rapid.T) { require.NoError(t, m.Suspend()) },
			"restart":        m.restart,
			"maintain":       func(t *rapid.T) { maintainUntilIdle(t, m.Log) },
			"record saved":   func(t *rapid.T) { require.NoError(t, m.RecordSaved(m.getPoint(m.drawIndex(t)))) },
			"scrub": func(t *rapid.T) {
				_, err := m.Scrub(rapid.IntRange(1, 100_000).Draw(t, "max bytes"))
				require.NoError(t, err)
			},
			"": func(t *rapid.T) { requireContent(t, m.Log, m.history) },
		})
	})
}
