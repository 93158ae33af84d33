package vfs

import (
	"bytes"
	"io"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/lab/require"
)

// testQueue is a WriteQueue and a file of the real file system.
type testQueue struct {
	*WriteQueue
	wakeDescriptor int
	path           string
}

func newTestQueue(t *testing.T) *testQueue {
	t.Helper()
	wakeDescriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Close(wakeDescriptor)) })
	queue, err := NewWriteQueue(wakeDescriptor)
	require.NoError(t, err)
	return &testQueue{queue, wakeDescriptor, filepath.Join(t.TempDir(), "ring")}
}

func (q *testQueue) openDescriptor(t *testing.T, mode Mode) uintptr {
	t.Helper()
	file, err := OS.Open(q.path, mode|Create|Direct)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	descriptor, isUsable := GetDescriptor(file)
	require.Equal(t, "the file is usable", isUsable, true)
	return descriptor
}

// write requires that a submitted write signals once, and has exactly one result.
func (q *testQueue) write(t *testing.T, descriptor uintptr, data []byte, offset int64) (result error) {
	t.Helper()
	q.Prepare(descriptor, data, offset)
	q.requireNoResult(t)
	if result = q.Submit(); result == nil {
		var counter [8]byte
		_, err := unix.Read(q.wakeDescriptor, counter[:])
		require.NoError(t, err)
		require.Equal(t, "signal count", counter, [8]byte{1})
		var hasEnded bool
		hasEnded, result = q.TakeResult()
		require.Equal(t, "the write has ended", hasEnded, true)
	}
	q.requireNoResult(t)
	return result
}

func (q *testQueue) requireNoResult(t *testing.T) {
	t.Helper()
	hasEnded, err := q.TakeResult()
	require.NoError(t, err)
	require.Equal(t, "a write has ended", hasEnded, false)
}

func fillAligned(size int64, value byte) []byte {
	data := AllocateAligned(size)
	copy(data, bytes.Repeat([]byte{value}, len(data)))
	return data
}

func TestWriteQueueStoresEachWriteAtItsOffset(t *testing.T) {
	queue := newTestQueue(t)
	descriptor, expected := queue.openDescriptor(t, ReadWrite), make([]byte, 8*MaxBlockSize)
	for index, block := range []int64{0, 6, 1, 3, 0} {
		data := fillAligned(2*MaxBlockSize, byte(index+1))
		require.NoError(t, queue.write(t, descriptor, data, block*MaxBlockSize))
		copy(expected[block*MaxBlockSize:], data)
	}
	require.Equal(t, "the file has the writes", readString(t, OS, queue.path) == string(expected), true)
	require.NoError(t, queue.Close())
}

// No test can cut the power here, so this one has the kernel show that it reads the flags where the queue puts them.
func TestWriteQueueAsksForADurableWrite(t *testing.T) {
	queue := newTestQueue(t)
	require.Equal(t, "flags", queue.block.writeFlags, unix.RWF_DSYNC)
	queue.block.writeFlags |= 1 << 30
	require.ErrorIs(t, queue.write(t, queue.openDescriptor(t, ReadWrite), fillAligned(MaxBlockSize, 1), 0), syscall.EOPNOTSUPP)
	require.NoError(t, queue.Close())
}

func TestWriteQueueReportsFailedAndShortWrites(t *testing.T) {
	queue, data := newTestQueue(t), fillAligned(2*MaxBlockSize, 1)
	descriptor := queue.openDescriptor(t, ReadWrite)
	require.ErrorIs(t, queue.write(t, queue.openDescriptor(t, ReadOnly), data, 0), syscall.EBADF)

	var original unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &original))
	const limitBytes = 1 << 30 // The limit applies to the whole process, which writes no other file of that size.
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limitBytes, Max: original.Max}))
	t.Cleanup(func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &original)) })
	require.ErrorIs(t, queue.write(t, descriptor, data, limitBytes-MaxBlockSize), io.ErrShortWrite)
	require.ErrorIs(t, queue.write(t, descriptor, data, limitBytes), syscall.EFBIG)
	require.NoError(t, queue.write(t, descriptor, data, 0))
	require.NoError(t, queue.Close())
}

func TestWriteQueueCloseWaitsForTheWrite(t *testing.T) {
	queue, data := newTestQueue(t), fillAligned(8*MaxBlockSize, 1)
	queue.Prepare(queue.openDescriptor(t, ReadWrite), data, 0)
	require.NoError(t, queue.Submit())
	require.NoError(t, queue.Close())
	require.Equal(t, "the file has the write", readString(t, OS, queue.path) == string(data), true)
}

func TestWrappedFileIsNotBypassed(t *testing.T) {
	file, err := OS.Open(filepath.Join(t.TempDir(), "file"), Create)
	require.NoError(t, err)
	_, isUsable := GetDescriptor(struct{ File }{file})
	require.Equal(t, "the wrapper is usable", isUsable, false)
	require.NoError(t, file.Close())
}

func TestExclusiveOpenWaitsForTheWriteOfAClosedFile(t *testing.T) {
	queue, data := newTestQueue(t), fillAligned(32<<20, 1)
	require.NoError(t, WriteFileAtomic(OS, queue.path, make([]byte, len(data)))) // A write that extends a file is synchronous.
	file, err := OS.Open(queue.path, ReadWrite|Direct|Exclusive)
	require.NoError(t, err)
	descriptor, _ := GetDescriptor(file)
	queue.Prepare(descriptor, data, 0)
	require.NoError(t, queue.Submit())
	require.NoError(t, file.Close())
	reopened, err := OS.Open(queue.path, ReadWrite|Direct|Exclusive)
	require.NoError(t, err)
	last := AllocateAligned(MaxBlockSize)
	require.NoError(t, ReadPadded(reopened, last, int64(len(data)-len(last))))
	require.Equal(t, "the last byte", last[len(last)-1], 1)
	require.NoError(t, reopened.Close())
	require.NoError(t, queue.Close())
}
