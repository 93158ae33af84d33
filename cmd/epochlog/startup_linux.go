package main

import (
	"os"
	"runtime/debug"
	"slices"
	"syscall"
	"unsafe"
)

// Without memory or threads, the Go runtime exits with status 2 before main, which PostgreSQL takes for the end of the WAL.
// This hook of the runtime's output, which go.dev/issue/67401 keeps available, is the only code that runs before that exit.
// The linker sets it, so its value must be a plain function.
//
//go:linkname overrideWrite runtime.overrideWrite
var overrideWrite = writeStartupOutput

// writeStartupOutput makes the fatal error that the runtime is printing end with SIGABRT. It must not allocate.
//
//go:norace
//go:nosplit
func writeStartupOutput(descriptor uintptr, data unsafe.Pointer, byteCount int32) int32 {
	if descriptor == 2 {
		debug.SetTraceback("crash")
	}
	writtenBytes, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, descriptor, uintptr(data), uintptr(byteCount))
	if errno != 0 {
		return -int32(errno)
	}
	return int32(writtenBytes)
}

// Every other command keeps the runtime's own exit status once it has started.
func init() {
	if !slices.Contains(os.Args, "restore-wal") {
		overrideWrite = nil
	}
}
