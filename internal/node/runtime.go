package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"
)

const (
	// gcPercent replaces Go's default of 100. Most of the heap is the tail of
	// the log, which has no pointers and so costs the collector nothing to keep.
	gcPercent = 40

	// While the mean flush is below maxSpinFlushBytes, there are few writers and they wait for
	// each commit. A node with minSpinCoreCount cores then busy-polls its sockets for up to
	// maxPollSpin. With larger flushes, that only costs CPU time.
	maxSpinFlushBytes = 6 << 10
	minSpinCoreCount  = 8
	maxPollSpin       = time.Millisecond
)

var coreCount = runtime.GOMAXPROCS(0)

func countClientLoops() int { return max(1, coreCount/2) }

// TuneRuntime adapts the Go runtime to a process that is a data node.
func TuneRuntime() {
	// A goroutine that blocks in a system call keeps its processor for up to
	// 10 ms. The client loops and the flushes mostly do, so they get their own.
	runtime.GOMAXPROCS(max(coreCount, countClientLoops()+2+min(coreCount, 4)))
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}

// spinPolicy decides whether busy-polling pays.
type spinPolicy struct {
	// meanFlushBytes is a moving average.
	meanFlushBytes atomic.Int64
}

func (p *spinPolicy) recordFlush(byteCount int64) {
	p.meanFlushBytes.Add((byteCount - p.meanFlushBytes.Load()) / 8)
}

func (p *spinPolicy) getMaxSpin() time.Duration {
	if coreCount < minSpinCoreCount || p.meanFlushBytes.Load() >= maxSpinFlushBytes {
		return 0
	}
	return maxPollSpin
}
