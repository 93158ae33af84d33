package vfs

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func readString(t *testing.T, fileSystem FS, path string) string {
	t.Helper()
	data, err := ReadFile(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return "missing"
	}
	require.ErrorIs(t, err, nil)
	return string(data)
}

func writeUnsynced(t *testing.T, fileSystem FS, path string, data []byte, offset int64) File {
	t.Helper()
	file, err := fileSystem.Open(path, ReadWrite|Create)
	require.ErrorIs(t, err, nil)
	_, err = file.WriteAt(data, offset)
	require.ErrorIs(t, err, nil)
	return file
}

func TestImplementationsAgree(t *testing.T) {
	for name, fileSystem := range map[string]FS{"os": OS, "memory": NewMemory(0)} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "a", "b")
			first, second := filepath.Join(directory, "first"), filepath.Join(directory, "second")
			_, err := fileSystem.Open(first, Create)
			require.ErrorIs(t, err, fs.ErrNotExist)
			require.ErrorIs(t, fileSystem.MkdirAll(directory), nil)

			file := writeUnsynced(t, fileSystem, first, []byte("abc"), 2)
			require.NoError(t, file.CheckPath(first))
			require.ErrorIs(t, fileSystem.Rename(first, second), nil)
			require.ErrorIs(t, file.CheckPath(first), ErrDetached)
			require.NoError(t, WriteFileAtomic(fileSystem, first, nil))
			require.ErrorIs(t, file.CheckPath(first), ErrDetached)
			require.NoError(t, errors.Join(file.CheckPath(second), fileSystem.Remove(first)))
			require.ErrorIs(t, errors.Join(file.Truncate(4), file.Sync(), file.DropCache(), file.Close()), nil)
			require.Equal(t, "content", readString(t, fileSystem, second), "\x00\x00ab")
			require.ErrorIs(t, fileSystem.Remove(first), fs.ErrNotExist)

			lock, err := fileSystem.Lock(first)
			require.ErrorIs(t, err, nil)
			_, err = fileSystem.Lock(first)
			require.ErrorIs(t, err, ErrLocked)
			require.ErrorIs(t, lock.Close(), nil)
			lock, err = fileSystem.Lock(first)
			require.ErrorIs(t, err, nil)
			require.ErrorIs(t, lock.Close(), nil)

			names, err := fileSystem.List(directory)
			require.ErrorIs(t, err, nil)
			require.Equal(t, "names", names, []string{"first", "second"})
			require.ErrorIs(t, fileSystem.Remove(directory), syscall.ENOTEMPTY)
		})
	}
}

func TestFilesArePrivate(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "private")
	path := filepath.Join(directory, "file")
	require.ErrorIs(t, errors.Join(OS.MkdirAll(directory), WriteFileAtomic(OS, path, nil)), nil)
	for path, expected := range map[string]fs.FileMode{directory: 0o700, path: 0o600} {
		info, err := os.Stat(path)
		require.ErrorIs(t, err, nil)
		require.Equal(t, "permissions", info.Mode().Perm(), expected)
	}
}

// collectOutcomes returns every result of observe after crashes with many seeds.
func collectOutcomes(memory *Memory, observe func(*Memory) string) map[string]bool {
	outcomes := map[string]bool{}
	for seed := range uint64(200) {
		image := memory.Clone(seed)
		image.Crash()
		outcomes[observe(image)] = true
	}
	return outcomes
}

func TestCrashTearsAndReordersSectors(t *testing.T) {
	memory := NewMemory(0)
	require.ErrorIs(t, WriteFileAtomic(memory, "/file", bytes.Repeat([]byte("o"), 2*SectorSize)), nil)
	file := writeUnsynced(t, memory, "/file", []byte("nn"), SectorSize-1)
	observe := func(image *Memory) string { return readString(t, image, "/file")[SectorSize-2 : SectorSize+2] }
	outcomes := collectOutcomes(memory, observe)
	for _, expected := range []string{"oooo", "onoo", "oono", "onno", "\x00\x00\x00\x00"} {
		require.Equal(t, "outcome "+expected, outcomes[expected], true)
		delete(outcomes, expected)
	}
	require.Equal(t, "garbage is an outcome", len(outcomes) > 0, true)
	require.ErrorIs(t, file.Sync(), nil)
	require.Equal(t, "outcomes", collectOutcomes(memory, observe), map[string]bool{"onno": true})
}

func TestCrashSparesBlocksThatWereNotWritten(t *testing.T) {
	memory := NewMemory(0)
	require.NoError(t, WriteFileAtomic(memory, "/file", bytes.Repeat([]byte("o"), 3*MinBlockSize)))
	writeUnsynced(t, memory, "/file", bytes.Repeat([]byte("n"), MinBlockSize), MinBlockSize)
	require.Equal(t, "outcomes", collectOutcomes(memory, func(image *Memory) string {
		content := readString(t, image, "/file")
		return content[:MinBlockSize] + content[2*MinBlockSize:]
	}), map[string]bool{string(bytes.Repeat([]byte("o"), 2*MinBlockSize)): true})
}

func TestCrashReordersDirectoryChanges(t *testing.T) {
	memory := NewMemory(0)
	require.ErrorIs(t, errors.Join(WriteFileAtomic(memory, "/a", []byte("a")), WriteFileAtomic(memory, "/b", []byte("b"))), nil)
	require.ErrorIs(t, errors.Join(memory.Remove("/a"), memory.Rename("/b", "/c")), nil)
	observe := func(image *Memory) string {
		return readString(t, image, "/a") + " " + readString(t, image, "/b") + " " + readString(t, image, "/c")
	}
	require.Equal(t, "outcomes", collectOutcomes(memory, observe),
		map[string]bool{"a b missing": true, "missing b missing": true, "a missing b": true, "missing missing b": true})
	require.ErrorIs(t, memory.SyncDirectory("/"), nil)
	require.Equal(t, "outcomes", collectOutcomes(memory, observe), map[string]bool{"missing missing b": true})
}

func TestCrashIsDeterministic(t *testing.T) {
	memory := NewMemory(0)
	for _, path := range []string{"/a", "/b", "/c"} {
		writeUnsynced(t, memory, path, bytes.Repeat([]byte("n"), 50*SectorSize), 0)
	}
	for seed := range uint64(20) {
		left, right := memory.Clone(seed), memory.Clone(seed)
		left.Crash()
		right.Crash()
		require.Equal(t, "files", left.files, right.files)
	}
}

func TestFailedSyncLosesVisibleWrites(t *testing.T) {
	memory := NewMemory(0)
	require.ErrorIs(t, WriteFileAtomic(memory, "/file", []byte("old")), nil)
	file := writeUnsynced(t, memory, "/file", []byte("new"), 0)
	memory.SetFault(func(Operation, string) error { return syscall.EIO })
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	memory.SetFault(nil)
	require.ErrorIs(t, file.Sync(), nil)
	require.Equal(t, "content", readString(t, memory, "/file"), "new")
	memory.Crash()
	require.Equal(t, "content", readString(t, memory, "/file"), "old")
}

func TestKillClosesFilesAndKeepsWrites(t *testing.T) {
	memory := NewMemory(0)
	file := writeUnsynced(t, memory, "/file", []byte("a"), 0)
	_, err := memory.Lock("/lock")
	require.ErrorIs(t, err, nil)
	memory.Kill()
	require.ErrorIs(t, file.Sync(), fs.ErrClosed)
	_, err = memory.Lock("/lock")
	require.ErrorIs(t, err, nil)
	require.ErrorIs(t, memory.FlipBit("/file", 1), nil)
	require.Equal(t, "content", readString(t, memory, "/file"), "c")
}

func TestFullVolumeAllowsOverwrites(t *testing.T) {
	memory := NewMemory(0)
	memory.SetCapacity(4)
	file := writeUnsynced(t, memory, "/file", []byte("abc"), 0)
	count, err := file.WriteAt([]byte("xyz"), 2)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, "bytes written", count, 2)
	writeUnsynced(t, memory, "/file", []byte("1"), 0)
	require.Equal(t, "content", readString(t, memory, "/file"), "1bxy")
}

func TestWriteFileAtomicSurvivesCrashes(t *testing.T) {
	memory, newContent := NewMemory(0), string(bytes.Repeat([]byte("n"), 3*SectorSize))
	require.ErrorIs(t, WriteFileAtomic(memory, "/file", []byte("old")), nil)
	observe := func(image *Memory) string { return readString(t, image, "/file") }
	outcomes := map[string]bool{}
	memory.SetFault(func(Operation, string) error {
		for outcome := range collectOutcomes(memory, observe) {
			outcomes[outcome] = true
		}
		return nil
	})
	require.ErrorIs(t, WriteFileAtomic(memory, "/file", []byte(newContent)), nil)
	require.Equal(t, "outcomes during the call", outcomes, map[string]bool{"old": true, newContent: true})
	require.Equal(t, "outcomes after the call", collectOutcomes(memory, observe), map[string]bool{newContent: true})
}
