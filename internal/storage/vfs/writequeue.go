package vfs

import (
	"errors"
	"io"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// KernelFile is a File whose writes may go straight to the kernel. A wrapper that
// embeds a File does not inherit this, so its own methods are never bypassed.
type KernelFile interface {
	// GetDescriptor returns false while the writes must go through WriteAt and Sync.
	GetDescriptor() (descriptor uintptr, isUsable bool)
}

func (f *osFile) GetDescriptor() (uintptr, bool) { return f.Fd(), true }

// GetDescriptor reports whether a WriteQueue can write to file.
func GetDescriptor(file File) (descriptor uintptr, isUsable bool) {
	if direct, isKernelFile := file.(KernelFile); isKernelFile {
		return direct.GetDescriptor()
	}
	return 0, false
}

// WriteQueue makes one durable write at a time to a file that is open for direct I/O, and no
// thread waits for it. It uses Linux AIO, because containers often forbid io_uring.
type WriteQueue struct {
	context uintptr
	block   controlBlock
	blocks  [1]*controlBlock
	// data keeps the memory that the kernel is reading.
	data []byte
}

// controlBlock is struct iocb, and completionEvent struct io_event, on a little-endian machine.
type controlBlock struct {
	_                       uint64
	_, writeFlags           uint32
	operation, _            uint16
	descriptor              uint32
	buffer, length, offset  uint64
	_                       uint64
	flags, resultDescriptor uint32
}

type completionEvent struct {
	userData, block uint64
	result, result2 int64
}

const (
	operationWrite       = 1 // IOCB_CMD_PWRITE
	flagResultDescriptor = 1 // IOCB_FLAG_RESFD
)

// NewWriteQueue returns a queue that signals the eventfd wakeDescriptor at each completion.
func NewWriteQueue(wakeDescriptor int) (*WriteQueue, error) {
	q := &WriteQueue{block: controlBlock{writeFlags: unix.RWF_DSYNC, operation: operationWrite, flags: flagResultDescriptor, resultDescriptor: uint32(wakeDescriptor)}}
	q.blocks[0] = &q.block
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil, os.NewSyscallError("io_setup", errno)
	}
	return q, nil
}

// Prepare describes the next write, and Submit starts it.
func (q *WriteQueue) Prepare(descriptor uintptr, data []byte, offset int64) {
	q.data, q.block.descriptor = data, uint32(descriptor)
	q.block.buffer, q.block.length, q.block.offset = uint64(uintptr(unsafe.Pointer(unsafe.SliceData(data)))), uint64(len(data)), uint64(offset)
}

// Submit can block, on a hung disk or a frozen file system. TakeResult may be called meanwhile.
// After an error, there is no result to take.
func (q *WriteQueue) Submit() error {
	if _, _, errno := syscall.Syscall(unix.SYS_IO_SUBMIT, q.context, 1, uintptr(unsafe.Pointer(&q.blocks))); errno != 0 {
		return os.NewSyscallError("io_submit", errno)
	}
	return nil
}

// TakeResult reports, without blocking, whether the write has ended, and how.
func (q *WriteQueue) TakeResult() (hasEnded bool, err error) {
	var event completionEvent
	var noWait unix.Timespec
	count, _, errno := syscall.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, 1, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&noWait)), 0)
	runtime.KeepAlive(q.data)
	switch {
	case errors.Is(errno, unix.EINTR), errno == 0 && count == 0:
		return false, nil
	case errno != 0:
		return true, os.NewSyscallError("io_getevents", errno)
	case event.result < 0:
		return true, os.NewSyscallError("write", syscall.Errno(-event.result))
	case event.result < int64(len(q.data)):
		return true, io.ErrShortWrite
	default:
		return true, nil
	}
}

// Close waits for the write in progress.
func (q *WriteQueue) Close() error {
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0); errno != 0 {
		return os.NewSyscallError("io_destroy", errno)
	}
	return nil
}
