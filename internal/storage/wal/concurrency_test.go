package wal

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// readAtRandom seeks and reads, and checks that the result is a valid chain.
func readAtRandom(log *Log) error {
	state := log.GetState()
	start, err := log.Seek(state.First.Offset + rand.N(state.End.Offset-state.First.Offset+1))
	var data []byte
	if err == nil {
		data, err = log.Read(nil, start.Position, noLimit, 300_000)
	}
	if errors.Is(err, ErrReleased) || errors.Is(err, ErrOutOfRange) {
		return nil // A release or truncation came first.
	}
	for batch, err := range record.Batches(data) {
		if err = errors.Join(err, batch.Verify()); err != nil || batch.Start.Position != start.Position {
			return errors.Join(err, fmt.Errorf("invalid batch at position %d", start.Position))
		}
		start = batch.End()
	}
	return err
}

func TestConcurrentUse(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]Options{
		"memory": {FS: vfs.NewMemory(0), Directory: testDirectory},
		"real":   {Directory: t.TempDir()},
	} {
		t.Run(name, func(t *testing.T) {
			options.CacheBytes, options.ReserveBytes, options.JournalBytes = 200_000, 1, 256<<10
			log, err := Open(options)
			require.NoError(t, err)
			ctx, cancel := context.WithCancel(t.Context())
			var group sync.WaitGroup
			for _, step := range []func() error{
				log.Flush,
				func() error { return readAtRandom(log) },
				func() error { return readAtRandom(log) },
				func() error { _, err := log.Maintain(); return err },
				func() error { _, err := log.Scrub(50_000); return err },
				func() error {
					err := log.RecordSaved(log.GetState().Durable)
					if errors.Is(err, ErrOutOfRange) {
						return nil // A truncation came first.
					}
					return err
				},
			} {
				group.Go(func() {
					for ctx.Err() == nil {
						if err := step(); err != nil {
							t.Error(err)
							return
						}
					}
				})
			}
			defer group.Wait()
			defer cancel()
			expected := writeAtRandom(t, log)
			cancel()
			group.Wait()
			requireContent(t, log, expected)
			require.NoError(t, errors.Join(log.Flush(), log.Close()))
			log, err = Open(options)
			require.NoError(t, err)
			expected.firstIndex = expected.countBatchesBefore(log.GetState().First.Position)
			requireContent(t, log, expected)
			require.NoError(t, log.Close())
		})
	}
}

func writeAtRandom(t *testing.T, log *Log) *history {
	expected := &history{}
	require.NoError(t, log.Append(expected.addCheckpoint()))
	for range 1000 {
		switch choice := rand.N(20); choice {
		case 0, 1:
			require.NoError(t, log.Append(expected.addCheckpoint()))
		case 2:
			index := max(expected.firstIndex+1, len(expected.batches)-rand.N(8))
			require.NoError(t, log.Truncate(expected.getPoint(index)))
			expected.batches = expected.batches[:index]
		case 3:
			end := expected.getEnd().Position
			log.Release(end - min(end, ids.Position(500_000)))
			expected.firstIndex = expected.countBatchesBefore(log.GetState().First.Position)
		default:
			require.NoError(t, log.Append(expected.addRecords(rand.N(20_000))))
			if write := log.StartJournalWrite(); write != nil {
				require.NoError(t, write.Execute())
			}
		}
	}
	return expected
}

// If one of these calls waited for the disk, the test would deadlock.
func TestMemoryOperationsDoNotWaitForTheDisk(t *testing.T) {
	t.Parallel()
	for name, operation := range map[string]func(*testLog) error{
		"Flush":       func(log *testLog) error { return log.Flush() },
		"RecordSaved": func(log *testLog) error { return log.RecordSaved(log.GetState().End) },
		"Maintain":    func(log *testLog) error { _, err := log.Maintain(); return err },
	} {
		log, t := newTestLog(t, 2, 2, 100), labeledTest{t, name}
		require.NoError(t, log.Append(log.addRecords(100)))
		callCount := 0
		log.memory.SetFault(func(vfs.Operation, string) error {
			callCount++
			start := log.getEnd().Position
			require.NoError(t, log.Append(log.addTermStart()))
			actual, err := log.Read(nil, start, noLimit, 0)
			require.NoError(t, err)
			require.Equal(t, "batch", actual, log.batches[len(log.batches)-1].Bytes)
			log.Release(0)
			log.GetFreeBytes()
			log.GetSaved()
			log.GetDamage()
			return nil
		})
		require.NoError(t, operation(log))
		require.Equal(t, "used the disk", callCount > 0, true)
	}
}

func TestReadThatOverlapsAChangeReportsNoDamage(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*testLog){
		"truncation": func(log *testLog) {
			require.NoError(t, log.Truncate(log.getPoint(1)))
			log.batches = log.batches[:1]
		},
		"release": func(log *testLog) {
			log.Release(noLimit)
			maintainUntilIdle(t, log.Log)
			log.firstIndex = 8
		},
	} {
		log, t := newSavedLog(t, 3), labeledTest{t, name}
		log.memory.SetFault(func(vfs.Operation, string) error {
			log.memory.SetFault(nil)
			change(log)
			return nil
		})
		data, err := log.Read(nil, log.getPoint(1).Position, noLimit, 0)
		if len(data) > 0 || err != nil && !errors.Is(err, ErrReleased) {
			t.Fatalf("Read returned %d bytes and %v, expected nothing or %v", len(data), err, ErrReleased)
		}
		requireContent(t, log.Log, log.history)
	}
}
