// Package rawio reads and writes non-blocking sockets outside the Go scheduler's system call
// protocol. Such a call often outlasts the 20 µs after which the runtime may hand the processor
// to another thread, and that hand-off costs more than the call.
package rawio

import (
	"io"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read makes one read. It returns syscall.EAGAIN, unwrapped, if there is no input.
func Read(descriptor uintptr, buffer []byte) (int, error) {
	return transfer("read", syscall.SYS_READ, descriptor, buffer)
}

// Write makes one write. It returns syscall.EAGAIN, unwrapped, if the socket's buffer is full.
func Write(descriptor uintptr, data []byte) (int, error) {
	return transfer("write", syscall.SYS_WRITE, descriptor, data)
}

func transfer(name string, call, descriptor uintptr, buffer []byte) (int, error) {
	for {
		byteCount, _, errno := syscall.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		switch {
		case errno == syscall.EINTR:
		case errno == syscall.EAGAIN:
			return 0, syscall.EAGAIN
		case errno != 0:
			return 0, os.NewSyscallError(name, errno)
		case byteCount == 0 && len(buffer) > 0:
			return 0, io.EOF
		default:
			return int(byteCount), nil
		}
	}
}

// MeasureQueueDelay returns how far a TCP socket's smoothed round trip is above its minimum, or 0 if that is unknown.
func MeasureQueueDelay(descriptor uintptr) time.Duration {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return ComputeQueueDelay(info)
}

// ComputeQueueDelay returns how far the smoothed round trip in info is above its minimum.
func ComputeQueueDelay(info *unix.TCPInfo) time.Duration {
	return time.Duration(info.Rtt-min(info.Rtt, info.Min_rtt)) * time.Microsecond
}
