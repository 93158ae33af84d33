package wal

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

var testMetadataPath = filepath.Join(testDirectory, MetadataName)

func openMetadata(t require.Test, memory *vfs.Memory) *Metadata {
	t.Helper()
	options := newTestOptions(memory)
	options.ReserveBytes = metadataReserveDivisor * 128 << 10
	store, err := OpenStore(options)
	require.NoError(t, err)
	return store.GetMetadata()
}

// newChange sets two keys, so that a partial commit shows. Some changes exceed a block, and some delete a key.
func newChange(index int) MetadataValues {
	change := MetadataValues{
		"index":                     json.RawMessage(fmt.Sprint(index)),
		fmt.Sprint("key-", index%4): json.RawMessage(fmt.Sprintf("%q", strings.Repeat("x", index%3*blockSize/2))),
	}
	if index%5 == 4 {
		change[fmt.Sprint("key-", (index+1)%4)] = nil
	}
	return change
}

func computeValues(changeCount int) MetadataValues {
	values := MetadataValues{}
	for index := range changeCount {
		maps.Copy(values, newChange(index))
	}
	maps.DeleteFunc(values, func(_ string, value json.RawMessage) bool { return value == nil })
	return values
}

// requirePrefix checks that memory has the first changes, and returns how many.
func requirePrefix(t require.Test, memory *vfs.Memory, minCount, maxCount int) (changeCount int) {
	t.Helper()
	recovered := openMetadata(t, memory)
	if value := recovered.GetValue("index"); value != nil {
		require.NoError(t, json.Unmarshal(value, &changeCount))
		changeCount++
	}
	if changeCount < minCount || changeCount > maxCount {
		t.Fatalf("recovered %d changes, expected %d to %d (load error: %v)", changeCount, minCount, maxCount, recovered.GetLoadError())
	}
	require.NoError(t, ignoreError(recovered.GetLoadError(), fs.ErrNotExist))
	require.Equal(t, "values", recovered.values, computeValues(changeCount))
	return changeCount
}

// testChangeCount makes the file outgrow its snapshot twice.
const testChangeCount = 30

func TestMetadataSurvivesACrashAtEveryCall(t *testing.T) {
	t.Parallel()
	memory := vfs.NewMemory(0)
	metadata, committedCount, seed, renameCount := openMetadata(t, memory), 0, uint64(0), 0
	memory.SetFault(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationRename {
			renameCount++
		}
		t := labeledTest{t, fmt.Sprintf("change %d, %s %s", committedCount, operation, path)}
		for outcome := range *crashSeedCount {
			seed++
			image := memory.Clone(seed)
			if outcome > 0 { // Outcome 0 is the death of the process alone.
				image.Crash()
			}
			recoveredCount := requirePrefix(t, image, committedCount, committedCount+1)
			image.Crash() // What a start has read is durable.
			requirePrefix(t, image, recoveredCount, recoveredCount)
			image.Kill()
			continued := openMetadata(t, image)
			require.NoError(t, errors.Join(continued.Commit(newChange(recoveredCount)), continued.Commit(newChange(recoveredCount+1))))
			image.Crash()
			requirePrefix(t, image, recoveredCount+2, recoveredCount+2)
		}
		return nil
	})
	for ; committedCount < testChangeCount; committedCount++ {
		require.NoError(t, metadata.Commit(newChange(committedCount)))
	}
	require.Equal(t, "count of snapshots", renameCount, 3)
}

func TestMetadataSurvivesErrorsAtEveryCall(t *testing.T) {
	t.Parallel()
	for _, injected := range []error{syscall.EIO, syscall.ENOSPC} {
		for _, failureCount := range []int{1, 4} {
			for firstFailure, callCount := 0, 1; firstFailure < callCount; firstFailure++ {
				t := labeledTest{t, fmt.Sprintf("%d times %v from call %d", failureCount, injected, firstFailure)}
				memory := vfs.NewMemory(uint64(firstFailure))
				metadata, committedCount := openMetadata(t, memory), 0
				callCount = 0
				memory.SetFault(func(vfs.Operation, string) error {
					if callCount++; callCount > firstFailure && callCount <= firstFailure+failureCount {
						return injected
					}
					return nil
				})
				for index := range 7 {
					if metadata.Commit(newChange(index)) == nil {
						committedCount = index + 1
					}
					image := memory.Clone(uint64(index))
					image.Crash()
					requirePrefix(t, image, committedCount, index+1)
				}
			}
		}
	}
}

func newMetadataFile(t *testing.T, changeCount int) (memory *vfs.Memory, metadata *Metadata) {
	memory = vfs.NewMemory(0)
	metadata = openMetadata(t, memory)
	for index := range changeCount {
		require.NoError(t, metadata.Commit(newChange(index)))
	}
	return memory, metadata
}

func TestMetadataSurvivesDamageToAnyBlock(t *testing.T) {
	t.Parallel()
	memory, metadata := newMetadataFile(t, 6)
	for offset := int64(0); offset < metadata.fileBytes; offset += blockSize {
		flipped, unreadable := memory.Clone(0), memory.Clone(0)
		require.NoError(t, errors.Join(flipped.FlipBit(testMetadataPath, 8*(offset+20)), unreadable.MarkUnreadable(testMetadataPath, offset)))
		requirePrefix(t, flipped, 6, 6)
		requirePrefix(t, unreadable, 6, 6)
	}
}

func TestMetadataWithAGapIsCorrupt(t *testing.T) {
	t.Parallel()
	for recordIndex := range int64(2) {
		memory, _ := newMetadataFile(t, 3)
		for copyIndex := range int64(2) {
			require.NoError(t, memory.FlipBit(testMetadataPath, 8*((2*recordIndex+copyIndex)*blockSize+20)))
		}
		memory.Crash()
		metadata := openMetadata(t, memory)
		require.ErrorIs(t, metadata.GetLoadError(), envelope.ErrCorrupt)
		require.Equal(t, "values", metadata.values, MetadataValues{})
		require.NoError(t, metadata.Commit(newChange(0)))
		memory.Crash()
		requirePrefix(t, memory, 1, 1)
	}
}

func TestMetadataIgnoresTheBlocksOfAnEarlierFile(t *testing.T) {
	t.Parallel()
	memory, _ := newMetadataFile(t, 3)
	earlier, err := vfs.ReadFile(memory, testMetadataPath)
	memory.Crash()
	require.NoError(t, errors.Join(err, openMetadata(t, memory).Commit(newChange(3))))
	current, err := vfs.ReadFile(memory, testMetadataPath)
	require.NoError(t, errors.Join(err, vfs.WriteFileAtomic(memory, testMetadataPath, append(current, earlier...))))
	memory.Crash()
	requirePrefix(t, memory, 4, 4)
}

func TestMetadataIsWrittenAgainIfItsFileWasDeletedOrReplaced(t *testing.T) {
	t.Parallel()
	memory, metadata := newMetadataFile(t, 1)
	earlier, err := vfs.ReadFile(memory, testMetadataPath)
	require.NoError(t, errors.Join(err, memory.Remove(testMetadataPath), metadata.Commit(newChange(1)), metadata.Commit(newChange(2))))
	requirePrefix(t, memory.Clone(0), 3, 3)
	require.NoError(t, errors.Join(vfs.WriteFileAtomic(memory, testMetadataPath, earlier), metadata.Commit(newChange(3))))
	requirePrefix(t, memory.Clone(0), 4, 4)
}

func TestMetadataOfALaterVersionIsRefused(t *testing.T) {
	t.Parallel()
	memory, _ := newMetadataFile(t, 1)
	require.NoError(t, vfs.WriteFileAtomic(memory, testMetadataPath, envelope.Append(nil, MetadataFormatVersion+1, []byte("{}"))))
	memory.Crash()
	if _, err := Open(newTestOptions(memory)); err == nil || !strings.Contains(err.Error(), "format version") {
		t.Fatalf("error is %v, expected one that names the format version", err)
	}
}

func TestConcurrentCommitsShareOneSmallWrite(t *testing.T) {
	t.Parallel()
	const keyCount, commitCount = 3000, 20
	memory, metadata := newMetadataFile(t, 0)
	all := MetadataValues{}
	for index := range keyCount {
		all[fmt.Sprint(index)] = json.RawMessage(fmt.Sprintf("%q", strings.Repeat("x", 100)))
	}
	require.NoError(t, metadata.Commit(all))
	snapshotBytes, errs := metadata.fileBytes, make([]error, commitCount)
	calls := countCalls(memory, func() {
		var commits sync.WaitGroup
		metadata.setWriting(true) // As during an earlier write.
		for index := range commitCount {
			commits.Go(func() { errs[index] = metadata.Commit(MetadataValues{fmt.Sprint(index): json.RawMessage("1")}) })
		}
		for waitingCount := 0; waitingCount < commitCount; runtime.Gosched() {
			metadata.mutex.Lock()
			waitingCount = len(metadata.unwritten)
			metadata.mutex.Unlock()
		}
		metadata.setWriting(false)
		commits.Wait()
	})
	require.NoError(t, errors.Join(errs...))
	require.Equal(t, "writes and syncs", []int{calls[vfs.OperationWrite], calls[vfs.OperationSync]}, []int{1, 1})
	require.Equal(t, "appended bytes", metadata.fileBytes-snapshotBytes, 2*blockSize)
	memory.Crash()
	require.Equal(t, "values", openMetadata(t, memory).values, metadata.values)
}

func TestMetadataGrowsOnlyWithinTheReserve(t *testing.T) {
	t.Parallel()
	memory := vfs.NewMemory(0)
	options := newTestOptions(memory)
	options.ReserveBytes = 256 << 10
	log, err := Open(options)
	require.NoError(t, err)
	change := MetadataValues{"key": json.RawMessage("1")}
	require.NoError(t, log.store.GetMetadata().Commit(change))
	maintainUntilIdle(t, log)
	freeBytes, maxUsedBytes := log.GetFreeBytes(), memory.GetUsedBytes()+options.ReserveBytes/metadataReserveDivisor
	for range 20 {
		require.NoError(t, log.store.GetMetadata().Commit(change))
		maintainUntilIdle(t, log)
		require.Equal(t, "free bytes", log.GetFreeBytes(), freeBytes)
		require.Equal(t, "whether the file is within its bound", memory.GetUsedBytes() <= maxUsedBytes, true)
	}
}

func (m *Metadata) setWriting(isWriting bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isWriting = isWriting
	m.writeEnded.Broadcast()
}
