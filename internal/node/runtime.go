package node

import (
	"os"
	"runtime"
	"runtime/debug"

	"github.com/epochlog/epochlog/internal/affinity"
	"github.com/epochlog/epochlog/internal/network/poller"
)

const (
	// gcPercent replaces Go's default of 100. Most of the heap is the tail of
	// the log, which has no pointers and so costs the collector nothing to keep.
	gcPercent = 40
	// maxSpinningPollers bounds the cores that busy-polling takes. spareCoreCount are left for all other work.
	maxSpinningPollers = 3
	spareCoreCount     = 2
	// pollerTargetShare is high, because a poller that busy-polls takes a core whatever its load.
	pollerTargetShare = 0.7
)

// coreCount allows for the process's CPU affinity and for the quota of its control group.
var coreCount = runtime.GOMAXPROCS(0)

// countPollers includes the committer.
func countPollers() int { return 1 + max(2, coreCount/2) }

// TuneRuntime adapts the Go runtime to a process that is a data node.
func TuneRuntime() {
	// A goroutine that blocks in a system call keeps its processor for up to
	// 10 ms. The pollers and the flushes mostly do, so they get their own.
	runtime.GOMAXPROCS(max(coreCount, countPollers()+2+min(coreCount, 4)))
	affinity.AllowReservations()
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}

// getWaitKind lets only the pollers that a commit waits for busy-poll.
func (h *Host) getWaitKind(pollerIndex int) poller.WaitKind {
	switch isCommitter := pollerIndex == committerIndex; {
	case h.process.NeverPolls, pollerIndex >= min(maxSpinningPollers, coreCount-spareCoreCount), isCommitter && h.awaitedCount == 0:
		return poller.WaitWithoutPolling
	case isCommitter && (h.writingCount > 0 || h.unsaved.usedBytes.Load() > 0):
		return poller.WaitForCompletion
	default:
		return poller.WaitForRequest
	}
}
