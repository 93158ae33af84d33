package reads

import (
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/backoff"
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

// maxQueueDelay is the queue in the network from which a reader loses the credit, for one of queuePauses.
// They grow while the queue returns with the credit. The first leaves the reader within the recent log.
const maxQueueDelay = time.Millisecond

var queuePauses = backoff.Policy{Min: creditInterval / 5, Max: 8 * creditInterval}

// queueGuard keeps one reader's credit to the case that it is for: writers that have filled the
// processors or the buffers. On a full network, each of its bytes would delay the commits.
type queueGuard struct {
	measureDelay func() time.Duration
	// The credit returned, or will, at resumesAt, after pause. The delay is measured again at nextAt.
	resumesAt, nextAt time.Time
	pause             time.Duration
}

func (g *queueGuard) isClear(now time.Time) bool {
	if !now.Before(g.resumesAt) && !now.Before(g.nextAt) {
		if g.nextAt = now.Add(maxQueueDelay); g.measureDelay() > maxQueueDelay {
			if now.Sub(g.resumesAt) > queuePauses.Min {
				g.pause = 0
			}
			g.pause = queuePauses.GetNextDelay(g.pause)
			g.resumesAt = now.Add(g.pause)
		}
	}
	return !now.Before(g.resumesAt)
}
