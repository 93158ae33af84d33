package wal

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// sharedModel drives several logs of one store. Each operation leaves all appended log durable.
type sharedModel struct{ logs []*model }

func (s *sharedModel) drawLog(t *rapid.T, minIndex int) *model {
	return s.logs[rapid.IntRange(minIndex, len(s.logs)-1).Draw(t, "log index")]
}

// appendAndCommit makes batches of several logs durable with shared pages, unless the journal refuses them.
func (s *sharedModel) appendAndCommit(t *rapid.T) {
	var writes []*JournalWrite
	for _, index := range rapid.SliceOfNDistinct(rapid.IntRange(0, len(s.logs)-1), 1, len(s.logs), rapid.ID).Draw(t, "log indexes") {
		m := s.logs[index]
		m.SetJournalSaved(m.getEnd())
		for range rapid.IntRange(0, 3).Draw(t, "batch count") {
			m.removed = nil
			switch kind := rapid.IntRange(0, 5).Draw(t, "kind"); {
			case m.isEmpty() || kind == 5:
				require.NoError(t, m.Append(m.addCheckpoint()))
			case kind == 4:
				require.NoError(t, m.Append(m.addTermStart()))
			default:
				require.NoError(t, m.Append(m.addRecords(rapid.IntRange(0, 5000).Draw(t, "size"))))
			}
		}
		write := m.StartJournalWrite()
		if write != nil {
			writes = append(writes, write)
		}
		if write == nil || rapid.IntRange(0, 9).Draw(t, "overtaken") == 9 {
			m.flush(t)
		}
	}
	require.NoError(t, executeWrites(writes))
}

func (s *sharedModel) restart(t *rapid.T) {
	memory := s.logs[0].memory
	rapid.SampledFrom([]func(){memory.Crash, memory.Kill}).Draw(t, "fault")()
	s.openStore(t, memory)
}

func (s *sharedModel) openStore(t *rapid.T, memory *vfs.Memory) {
	store := openLog(t, memory).store
	for _, m := range s.logs {
		m.Log, m.memory = store.logsByID[m.id], memory
	}
}

func (s *sharedModel) storeIfNeeded(t *rapid.T) {
	for _, m := range s.logs {
		if m.IsJournalSpaceNeeded() {
			m.flush(t)
		}
	}
	maintainUntilIdle(t, s.logs[0].Log)
}

// drawCrashImage returns the disk after a power loss at one of the writes and syncs of run.
func drawCrashImage(t *rapid.T, memory *vfs.Memory, run func()) *vfs.Memory {
	remainingCount, seed := rapid.IntRange(0, 40).Draw(t, "call count"), rapid.Uint64().Draw(t, "crash seed")
	image := memory.Clone(seed)
	memory.SetFault(func(operation vfs.Operation, _ string) error {
		isChange := operation == vfs.OperationWrite || operation == vfs.OperationSync || operation == vfs.OperationSyncDirectory
		if isChange && remainingCount > 0 {
			image, remainingCount = memory.Clone(seed), remainingCount-1
		}
		return nil
	})
	run()
	memory.SetFault(nil)
	image.Crash()
	return image
}

// interruptRecovery opens image twice, with a power loss during the first recovery.
func (s *sharedModel) interruptRecovery(t *rapid.T, image *vfs.Memory) {
	s.openStore(t, drawCrashImage(t, image, func() { s.openStore(t, image) }))
}

// interruptCommit cuts the power during a commit, the stores that it forces, or the growth of the ring.
func (s *sharedModel) interruptCommit(t *rapid.T) {
	var durableEnds []ids.Position
	for _, m := range s.logs {
		durableEnds = append(durableEnds, m.getEnd().Position)
	}
	s.interruptRecovery(t, drawCrashImage(t, s.logs[0].memory, func() {
		s.appendAndCommit(t)
		s.storeIfNeeded(t)
	}))
	for index, m := range s.logs {
		m.cutHistory(m.countBatchesBefore(max(durableEnds[index], m.GetState().End.Position)))
	}
}

// restartOnFullVolume may leave replayed log in the journal alone.
func (s *sharedModel) restartOnFullVolume(t *rapid.T) {
	memory := s.logs[0].memory
	memory.SetCapacity(memory.GetUsedBytes() + rapid.Int64Range(0, 5).Draw(t, "free block count")*blockSize)
	s.restart(t)
	maintainUntilIdle(t, s.logs[0].Log)
	memory.SetCapacity(vfs.DefaultMemoryCapacity)
}

// reopen closes a log, lets the ring overwrite its pages, and opens it again, sometimes after a restart.
func (s *sharedModel) reopen(t *rapid.T) {
	m := s.drawLog(t, 1)
	m.store.CloseLogs([]ids.LogID{m.id})
	if rapid.Bool().Draw(t, "maintain") {
		maintainUntilIdle(t, s.logs[0].Log)
	}
	for range rapid.IntRange(0, 8).Draw(t, "write count") {
		(&sharedModel{s.logs[:1]}).appendAndCommit(t)
	}
	if rapid.Bool().Draw(t, "restart") {
		s.restart(t)
	}
	var err error
	m.Log, err = s.logs[0].store.CreateLog(m.id)
	require.NoError(t, err)
}

// recreate deletes a log, which returns under its ID with a prefix to which its old entries would chain.
func (s *sharedModel) recreate(t *rapid.T) {
	m := s.drawLog(t, 1)
	require.NoError(t, m.store.DeleteLog(m.id))
	var err error
	m.Log, err = m.store.CreateLog(m.id)
	require.NoError(t, err)
	if m.cutHistory(m.drawIndex(t)); !m.isEmpty() {
		appendAndFlush(t, m.Log, m.getBytes(0, len(m.batches)))
	}
}

// damageAndRepair flips a bit in a stored batch before the last flush. That must cost no other batch.
func (s *sharedModel) damageAndRepair(t *rapid.T) {
	m := s.drawLog(t, 0)
	if m.isEmpty() {
		t.Skip("the log is empty")
	}
	m.flush(t)
	maintainUntilIdle(t, m.Log)
	index := min(m.drawIndex(t), len(m.batches)-1)
	m.removed = nil
	for range 2 { // Only every other flush stores a mark.
		appendAndFlush(t, m.Log, m.addRecords(100))
	}
	m.flipBit(t, index, rapid.IntRange(0, m.batches[index].Length-1).Draw(t, "byte index"))
	for range rapid.IntRange(1, 2).Draw(t, "restart count") {
		s.restart(t)
	}
	s.repairLogs(t)
}

// damagePage flips a bit in a page of the journal that precedes the last flush mark of each log.
func (s *sharedModel) damagePage(t *rapid.T) {
	maintainUntilIdle(t, s.logs[0].Log)
	memory, j := s.logs[0].memory, &s.logs[0].store.journal
	for _, m := range slices.Concat(s.logs, s.logs) {
		m.SetJournalSaved(m.getEnd())
		require.NoError(t, commitLog(m.Log))
	}
	offset := rapid.Int64Range(0, j.ringBytes.Load()/pageBytes-1).Draw(t, "page index") * pageBytes
	require.NoError(t, memory.FlipBit(j.path, 8*offset+rapid.Int64Range(0, 16*pageHeaderBytes).Draw(t, "bit index")))
	memory.Crash()
	s.interruptRecovery(t, memory)
	s.repairLogs(t)
}

func (s *sharedModel) repairLogs(t *rapid.T) {
	for _, m := range s.logs {
		require.Equal(t, "End", m.GetState().End, m.getEnd())
		scrubWholeLog(t, m.Log)
		if _, isUncertain := m.FindUncertainTerms(); !isUncertain {
			require.Equal(t, "terms", m.GetState().Terms, m.getState().Terms)
		}
		for range m.batches {
			if from, _, isFound := m.GetDamage(); isFound {
				require.NoError(t, m.Repair(m.batches[m.countBatchesBefore(from)].Bytes))
			}
		}
	}
	s.restart(t)
}

func TestSharedJournalMatchesModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		memory := vfs.NewMemory(rapid.Uint64().Draw(t, "seed"))
		memory.SetBlockSize(rapid.SampledFrom([]int{blockSize, blockSize, 2 * blockSize}).Draw(t, "block size"))
		first, s := openLog(t, memory), &sharedModel{}
		createJournal(t, first)
		for id := range rapid.SampledFrom([]ids.LogID{3, maxSmallStoreLogs + 1}).Draw(t, "log count") {
			log, err := first.store.CreateLog(id)
			if require.NoError(t, err); id < 3 {
				s.logs = append(s.logs, &model{testLog: testLog{log, &history{}, memory}})
			}
		}
		runOnOneLog := func(operate func(*model, *rapid.T)) func(*rapid.T) {
			return func(t *rapid.T) { operate(s.drawLog(t, 0), t) }
		}
		t.Repeat(map[string]func(*rapid.T){
			"commit":         s.appendAndCommit,
			"commit more":    s.appendAndCommit,
			"commit again":   s.appendAndCommit,
			"append removed": runOnOneLog((*model).appendRemovedBatch),
			"flush":          runOnOneLog((*model).flush),
			"truncate":       runOnOneLog((*model).truncate),
			"suspend":        runOnOneLog(func(m *model, t *rapid.T) { require.NoError(t, m.Suspend()) }),
			"restart":        s.restart,
			"reopen":         s.reopen,
			"recreate":       s.recreate,
			"damage":         s.damageAndRepair,
			"damage page":    s.damagePage,
			"power loss":     s.interruptCommit,
			"full volume":    s.restartOnFullVolume,
			"store":          s.storeIfNeeded,
			"": func(t *rapid.T) {
				for _, m := range s.logs {
					requireContent(t, m.Log, m.history)
				}
			},
		})
	})
}
