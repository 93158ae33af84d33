package wal

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// These benchmarks measure the disk that holds TMPDIR.

const (
	benchmarkSegmentBytes   = 64 << 20
	benchmarkBytesPerSecond = 40_000_000
)

// benchmarkLog is a log on the real disk, maintained as a node would.
type benchmarkLog struct {
	*Log
	b *testing.B
	// retainedBytes is the history window.
	retainedBytes ids.Position
	buffer        []byte
}

func newBenchmarkLog(b *testing.B, retainedBytes ids.Position) *benchmarkLog {
	log, err := Open(Options{Directory: b.TempDir()})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, log.Close()) })
	repeatInBackground(b, func() time.Duration {
		more, err := log.Maintain()
		if err != nil {
			b.Error(err)
		}
		if more {
			return 10 * time.Millisecond
		}
		return 100 * time.Millisecond
	})
	return &benchmarkLog{Log: log, b: b, retainedBytes: retainedBytes}
}

// repeatInBackground calls step until the benchmark ends, with the pauses that
// it returns.
func repeatInBackground(b *testing.B, step func() time.Duration) {
	ctx, cancel := context.WithCancel(b.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for ctx.Err() == nil {
			time.Sleep(step())
		}
	})
	b.Cleanup(func() {
		cancel()
		group.Wait()
	})
}

func (l *benchmarkLog) appendBatch(kind record.Kind, batchBytes int) {
	if len(l.buffer) < batchBytes {
		l.buffer = make([]byte, batchBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(l.buffer[record.HeaderSize+1:])
	}
	state := l.GetState()
	header := record.Header{Kind: kind, Term: 1, Start: state.End, PreviousChecksum: state.LastChecksum, RecordCount: batchBytes / 1024}
	if err := l.Append(record.Seal(l.buffer[:batchBytes], header).Bytes); err != nil {
		l.b.Error(err)
	}
}

// appendRecords appends byteCount in batches of up to 32 KiB.
func (l *benchmarkLog) appendRecords(byteCount int) {
	for ; byteCount > 0; byteCount -= 32 << 10 {
		if state := l.GetState(); state.End.Position == 0 || state.End.Position-state.LastCheckpoint.Position >= benchmarkSegmentBytes {
			l.appendBatch(record.KindCheckpoint, record.HeaderSize+1)
			l.Release(state.End.Position - min(state.End.Position, l.retainedBytes))
		}
		l.appendBatch(record.KindRecords, min(byteCount, 32<<10))
	}
}

func (l *benchmarkLog) flush() {
	if err := l.Flush(); err != nil {
		l.b.Error(err)
	}
}

func (l *benchmarkLog) write(byteCount int) {
	l.appendRecords(byteCount)
	l.flush()
}

func (l *benchmarkLog) fill(byteCount int) *benchmarkLog {
	for range byteCount >> 22 {
		l.write(1 << 22)
	}
	return l
}

func newPacer(stepBytes, bytesPerSecond int) (getPause func() time.Duration) {
	interval := time.Duration(stepBytes) * time.Second / time.Duration(bytesPerSecond)
	next := time.Now().Add(rand.N(interval))
	return func() time.Duration {
		next = next.Add(interval)
		return time.Until(next)
	}
}

func writeSimultaneously(logs []*benchmarkLog, byteCount int) {
	var group sync.WaitGroup
	for _, log := range logs {
		group.Go(func() { log.write(byteCount) })
	}
	group.Wait()
}

func newCommitSet(b *testing.B, retainedBytes ids.Position) []*benchmarkLog {
	logs := make([]*benchmarkLog, 3)
	for index := range logs {
		logs[index] = newBenchmarkLog(b, retainedBytes)
	}
	return logs
}

func reportLatencies(b *testing.B, prepare, operation func()) {
	var latencies []time.Duration
	for b.Loop() {
		prepare()
		start := time.Now()
		operation()
		latencies = append(latencies, time.Since(start))
	}
	slices.Sort(latencies)
	for unit, percent := range map[string]int{"p50-µs": 50, "p99-µs": 99, "max-µs": 100} {
		b.ReportMetric(float64(latencies[(len(latencies)-1)*percent/100].Microseconds()), unit)
	}
}

// BenchmarkCommit times the slowest of three simultaneous flushes.
func BenchmarkCommit(b *testing.B) {
	const flushBytes = 16 << 10
	measure := func(b *testing.B, logs []*benchmarkLog, flushBytes int) {
		reportLatencies(b, func() {}, func() { writeSimultaneously(logs, flushBytes) })
	}
	for _, flushBytes := range []int{1 << 10, flushBytes} {
		b.Run(fmt.Sprintf("new/%dKiB", flushBytes>>10), func(b *testing.B) { measure(b, newCommitSet(b, noLimit), flushBytes) })
	}
	b.Run("recycled", func(b *testing.B) {
		logs := newCommitSet(b, 1)
		for range 3 * benchmarkSegmentBytes >> 20 {
			writeSimultaneously(logs, 1<<20)
		}
		measure(b, logs, flushBytes)
	})
	for _, asyncBytes := range []int{256 << 10, 4 << 20} {
		b.Run(fmt.Sprintf("async/%dKiB", asyncBytes>>10), func(b *testing.B) {
			for range 6 {
				standby, getPause := newBenchmarkLog(b, noLimit), newPacer(asyncBytes, benchmarkBytesPerSecond)
				repeatInBackground(b, func() time.Duration {
					standby.write(asyncBytes)
					return getPause()
				})
			}
			measure(b, newCommitSet(b, noLimit), flushBytes)
		})
	}
	b.Run("seeding", func(b *testing.B) {
		source := newBenchmarkLog(b, noLimit).fill(1 << 30)
		var position ids.Position
		buffer, getPause := make([]byte, 1<<20), newPacer(1<<20, 5*benchmarkBytesPerSecond)
		repeatInBackground(b, func() time.Duration {
			data, err := source.Read(buffer[:0], position, noLimit, len(buffer))
			if position += ids.Position(len(data)); err != nil {
				b.Error(err)
			}
			return getPause()
		})
		measure(b, newCommitSet(b, noLimit), flushBytes)
	})
	b.Run("deleting", func(b *testing.B) {
		newBenchmarkLog(b, noLimit).fill(2 << 30).Release(noLimit)
		measure(b, newCommitSet(b, noLimit), flushBytes)
	})
}

// BenchmarkDoublewrite times flushes that end inside a block, in turn with ones
// that are padded to its end and so never use the doublewrite file.
func BenchmarkDoublewrite(b *testing.B) {
	for _, flushBytes := range []int{200, 1 << 10, 20_000, 200_000, 2_000_000} {
		b.Run(fmt.Sprint(flushBytes), func(b *testing.B) {
			logs, sizes := newCommitSet(b, 1)[:2], [...]int{flushBytes, int(roundUp(int64(flushBytes), blockSize))}
			var latencies [2][]time.Duration
			for b.Loop() {
				for index, log := range logs {
					log.appendRecords(sizes[index])
					if state := log.GetState(); index == 1 && (state.End.Position-state.LastCheckpoint.Position)%blockSize != 0 {
						log.appendRecords(2*blockSize - int(state.End.Position-state.LastCheckpoint.Position)%blockSize)
					}
					start := time.Now()
					log.flush()
					latencies[index] = append(latencies[index], time.Since(start))
				}
			}
			for index, name := range []string{"doublewrite", "padded"} {
				slices.Sort(latencies[index])
				for _, percent := range []int{50, 75, 99} {
					b.ReportMetric(float64(latencies[index][(b.N-1)*percent/100].Microseconds()), fmt.Sprintf("%s-p%d-µs", name, percent))
				}
			}
		})
	}
}

// BenchmarkBulk compares three logs with direct writes to three plain files.
func BenchmarkBulk(b *testing.B) {
	const flushBytes = 4 << 20
	b.Run("log", func(b *testing.B) {
		logs := newCommitSet(b, noLimit)
		writeSimultaneously(logs, DefaultCacheBytes)
		b.SetBytes(3 * flushBytes)
		for b.Loop() {
			var group sync.WaitGroup
			for _, log := range logs { // A node appends while it flushes.
				group.Go(func() { log.appendRecords(flushBytes) })
				group.Go(log.flush)
			}
			group.Wait()
		}
	})
	b.Run("file", func(b *testing.B) {
		data, files := vfs.AllocateAligned(flushBytes), make([]vfs.File, 3)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		for index := range files {
			file, err := vfs.OS.Open(filepath.Join(b.TempDir(), "file"), vfs.ReadWrite|vfs.Create|vfs.Direct)
			require.NoError(b, err)
			b.Cleanup(func() { require.NoError(b, file.Close()) })
			files[index] = file
		}
		b.SetBytes(3 * flushBytes)
		for offset := int64(0); b.Loop(); offset += flushBytes {
			var group sync.WaitGroup
			for _, file := range files {
				group.Go(func() {
					if _, err := file.WriteAt(data, offset); errors.Join(err, file.Sync()) != nil {
						b.Errorf("write or sync at offset %d failed: %v", offset, err)
					}
				})
			}
			group.Wait()
		}
	})
}

// BenchmarkCold reads 1 GiB that is not in the page cache.
func BenchmarkCold(b *testing.B) {
	log := newBenchmarkLog(b, noLimit).fill(1 << 30)
	view, buffer := log.getSnapshot(), vfs.AllocateAligned(4<<20)
	measure := func(name string, read func(*testing.B)) {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(view.End.Position))
			for b.Loop() {
				b.StopTimer()
				for _, source := range view.segments {
					log.dropCache(source)
				}
				b.StartTimer()
				read(b)
			}
		})
	}
	measure("file", func(b *testing.B) {
		for _, source := range view.segments {
			file, err := vfs.OS.Open(log.getPath(source), vfs.Direct)
			require.NoError(b, err)
			for offset := int64(0); err == nil; offset += int64(len(buffer)) {
				_, err = file.ReadAt(buffer, offset)
			}
			require.NoError(b, file.Close())
		}
	})
	for _, maxBytes := range []int{256 << 10, 1 << 20} {
		measure(fmt.Sprintf("read/%dKiB", maxBytes>>10), func(b *testing.B) {
			for position := ids.Position(0); position < view.End.Position; {
				data, err := log.Read(buffer[:0], position, noLimit, maxBytes)
				require.NoError(b, err)
				position += ids.Position(len(data))
			}
		})
	}
	measure("digest", func(b *testing.B) {
		_, err := log.Digest(0, view.End.Position)
		require.NoError(b, err)
	})
	b.Run("seek", func(b *testing.B) {
		var offset ids.Offset
		reportLatencies(b, func() {
			offset = rand.N(view.End.Offset)
			log.dropCache(view.segments[findSegmentByOffset(view.segments, offset)])
		}, func() {
			_, err := log.Seek(offset)
			require.NoError(b, err)
		})
	})
}

func BenchmarkTruncate(b *testing.B) {
	log := newBenchmarkLog(b, noLimit).fill(32 << 20)
	end := log.GetState().End
	for b.Loop() {
		b.StopTimer()
		log.write(256 << 10)
		b.StartTimer()
		require.NoError(b, log.Truncate(end))
	}
}

// BenchmarkOpen opens a log with as many segments as 10 TB has. Only the last
// one has content, since Open reads no other.
func BenchmarkOpen(b *testing.B) {
	const segmentCount = 160_000
	options := Options{Directory: b.TempDir()}
	log, err := Open(options)
	require.NoError(b, err)
	var last segment
	for index := range segmentCount {
		last = segment{start: ids.Point{Position: ids.Position(index) * benchmarkSegmentBytes}, previousPosition: last.start.Position}
		if index == segmentCount-1 {
			break
		}
		require.NoError(b, os.WriteFile(log.getPath(last), nil, 0o600))
	}
	checkpoint := record.Seal(make([]byte, record.HeaderSize+1), record.Header{Kind: record.KindCheckpoint, Term: 1, Start: last.start})
	appendAndFlush(b, log, checkpoint.Bytes)
	(&benchmarkLog{Log: log, b: b, retainedBytes: noLimit}).fill(benchmarkSegmentBytes - 4<<20)
	require.NoError(b, os.Rename(log.getPath(log.segments[0]), log.getPath(last)))
	for b.Loop() {
		require.NoError(b, log.Close())
		log, err = Open(options)
		require.NoError(b, err)
	}
	require.Equal(b, "segment count", len(log.segments), segmentCount)
	require.NoError(b, log.Close())
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties chunkPool.
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "MiB-without-cache")
	runtime.KeepAlive(log)
}
