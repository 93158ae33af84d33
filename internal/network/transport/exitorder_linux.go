package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// The duplicates of closeFirstOnExit are among the last highDescriptorCount descriptors
	// below the process's limit, or below maxHighDescriptor, which keeps its table small.
	highDescriptorCount = 64
	maxHighDescriptor   = 1 << 16
)

// closeFirstOnExit makes socket close before the clients' connections if the process is
// killed, which is how the witnesses learn of that. Linux releases a process's files from
// the highest descriptor down, and takes 30 ms or more for 3,000 connections. The socket
// stays open until release is called. A failure costs only that time, so it is ignored.
func closeFirstOnExit(socket any) (release func()) {
	release = func() {}
	file, isFile := socket.(syscall.Conn)
	limit, err := getDescriptorLimit()
	if !isFile || err != nil {
		return release
	}
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if duplicate, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, min(limit, maxHighDescriptor)-highDescriptorCount); err == nil {
				release = func() { _ = unix.Close(duplicate) }
			}
		})
	}
	return release
}
