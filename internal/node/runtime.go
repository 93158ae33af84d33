package node

import (
	"os"
	"runtime"
	"runtime/debug"
)

// gcPercent replaces Go's default of 100. Most of the heap is the tail of
// the log, which has no pointers and so costs the collector nothing to keep.
const gcPercent = 40

var coreCount = runtime.GOMAXPROCS(0)

// blockingGoroutineCount counts the event loops and the flusher.
const blockingGoroutineCount = 3

// TuneRuntime adapts the Go runtime to a process that is a data node.
func TuneRuntime() {
	// A goroutine that blocks in a system call keeps its processor for up to
	// 10 ms. The event loops and the flusher mostly do, so they get their own.
	runtime.GOMAXPROCS(max(coreCount, blockingGoroutineCount+min(coreCount, 4)))
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}
