package reads

import (
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// Writers that saturate a node leave no spare bandwidth, and would starve the reader that they
// write for until its log is released. So the readers of recent log, which was saved in the last
// one to two creditIntervals, share creditFactor times its size. See journal/bulk-throughput.md.
const (
	creditFactor   = 1.25
	creditInterval = 500 * time.Millisecond
)

// readCredit is what may be read without a grant. The zero value has none.
type readCredit struct {
	interval atomic.Pointer[savedInterval]
	// The credit is the recent log after spent.
	spent atomic.Uint64
}

// savedInterval holds the saved position at startedAt, and one interval before.
type savedInterval struct {
	startedAt          time.Time
	recentStart, start ids.Position
}

// observe must follow each change of the saved position.
func (c *readCredit) observe(now time.Time, saved ids.Position) {
	switch last := c.interval.Load(); {
	case saved == 0: // It is not known yet.
	case last == nil || saved < last.start:
		c.spent.Store(0)
		c.interval.Store(&savedInterval{now, saved, saved})
	case now.Sub(last.startedAt) >= creditInterval:
		c.interval.CompareAndSwap(last, &savedInterval{now, last.start, saved})
	}
}

func (c *readCredit) isRecent(position ids.Position) bool {
	interval := c.interval.Load()
	return interval != nil && position >= interval.recentStart
}

// trySpend requires that isRecent has been true.
func (c *readCredit) trySpend(saved ids.Position, byteCount int) bool {
	for {
		spent := c.spent.Load()
		next := max(spent, uint64(c.interval.Load().recentStart)) + uint64(float64(byteCount)/creditFactor)
		if next > uint64(saved) || c.spent.CompareAndSwap(spent, next) {
			return next <= uint64(saved)
		}
	}
}
