package linkemulator

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/wait"
)

const (
	blockBytes = 64 << 10
	// maxQueuedSegments bounds one direction of a connection to 16 MiB, which
	// carries 670 MB/s over a round trip of 50 ms.
	maxQueuedSegments = 256
	// bandwidthQuantum is how much of a limited link one read may reserve, and
	// so how long a bulk transfer delays the other connections.
	bandwidthQuantum = 2 * time.Millisecond
	// egressDepth is the buffer of a limited interface. Senders fill it, as TCP does.
	egressDepth = 100 * time.Millisecond
	packetBytes = 1500
)

type block [blockBytes]byte

var blockPool = sync.Pool{New: func() any { return new(block) }}

// segment is the result of one read. Consecutive reads share a block, so that
// small messages cost little memory.
type segment struct {
	data    []byte
	arrival time.Time
	// completes is the block whose last bytes this segment holds, if any.
	completes   *block
	endOfStream bool
}

// pipe carries one direction of a connection.
type pipe struct {
	path           path // each of the two goroutines takes a copy
	source, target *net.TCPConn
	queue          chan segment
	// undeliveredCount includes the segment that is being written.
	undeliveredCount atomic.Int32
}

func newPipe(direction path, source, target *net.TCPConn) *pipe {
	return &pipe{path: direction, source: source, target: target, queue: make(chan segment, maxQueuedSegments)}
}

// receiveSegments reads the source until it ends, then calls reportClosed.
func (p *pipe) receiveSegments(ctx context.Context, reportClosed func()) {
	defer close(p.queue)
	direction := p.path
	current, usedBytes := blockPool.Get().(*block), 0
	for {
		space := current[usedBytes:]
		byteCount, err := p.source.Read(space[:min(len(space), direction.getRoute().getReadLimit())])
		route := direction.getRoute()
		if err == nil && route.isIdeal() && p.undeliveredCount.Load() == 0 {
			// An ideal link skips the queue, which saves a goroutine wake-up.
			if _, err = p.target.Write(space[:byteCount]); err == nil {
				continue
			}
			byteCount = 0
		}
		now := time.Now()
		egressWait, linkWait := route.egress.Reserve(now, byteCount).Sub(now), route.channel.queue.Reserve(now, byteCount).Sub(now)
		delay := max(egressWait, linkWait) + route.channel.sampleDelay() + route.channel.sampleLossDelay(byteCount)
		next := segment{data: space[:byteCount], arrival: now.Add(delay), endOfStream: err != nil}
		if usedBytes += byteCount; blockBytes-usedBytes < packetBytes {
			next.completes = current
			current, usedBytes = blockPool.Get().(*block), 0
		}
		p.undeliveredCount.Add(1)
		p.queue <- next
		if err != nil {
			reportClosed()
			return
		}
		if backlog := max(egressWait-egressDepth, linkWait-bandwidthQuantum) - time.Since(now); backlog > 0 {
			wait.Sleep(ctx, backlog)
		}
	}
}

func (r route) getReadLimit() int {
	limit := blockBytes
	for _, bytesPerSecond := range [...]int64{r.channel.BytesPerSecond, r.egress.BytesPerSecond} {
		if bytesPerSecond > 0 {
			limit = min(limit, int(bytesPerSecond/int64(time.Second/bandwidthQuantum)))
		}
	}
	return max(packetBytes, limit)
}

// deliverSegments writes each segment to the target at its arrival time.
func (p *pipe) deliverSegments(ctx context.Context, abandoned <-chan struct{}) {
	direction := p.path
	var timer preciseTimer
	defer timer.close()
	for next := range p.queue {
		timer.sleepUntil(ctx, next.arrival)
		if !direction.waitUntilOpen(abandoned) {
			break
		}
		if _, err := p.target.Write(next.data); err != nil || next.endOfStream {
			break
		}
		if next.completes != nil {
			blockPool.Put(next.completes)
		}
		p.undeliveredCount.Add(-1)
	}
	// The target is gone or has everything. Stop the reader, and unblock it.
	_ = p.target.CloseWrite()
	_ = p.source.SetReadDeadline(time.Unix(1, 0))
	for range p.queue {
		continue
	}
}
