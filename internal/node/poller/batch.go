package poller

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxEventBatchEvents is how many connections one EventBatch holds.
	maxEventBatchEvents = 1024
	// The cost of reading a connection is counted in bytes of input, plus readOverheadBytes.
	readOverheadBytes = 4 << 10
	// maxInlineCost is the most that a batch costs before it is split among goroutines, each of
	// which gets shareCost.
	maxInlineCost = 256 << 10
	shareCost     = 128 << 10

	// maxThreadWait is the mean wait up to which Await blocks its own thread. That wakes
	// soonest, but each long wait keeps the runtime's monitor thread busy for milliseconds.
	maxThreadWait   = 2 * time.Millisecond
	maxWaitSample   = 100 * time.Millisecond
	waitSampleCount = 32
)

// EventBatch is a set of connections that have events. Each goroutine that polls needs its own.
type EventBatch struct {
	poller  *Poller
	events  [maxEventBatchEvents]unix.EpollEvent
	streams []*polledStream
	// lastWait is how long the previous Await took, and meanWait a moving average of that.
	lastWait, meanWait time.Duration
	// hasLeftRuntimePoller is true if the previous Await waited in the runtime's poller.
	hasLeftRuntimePoller bool
}

// NewEventBatch returns an empty EventBatch.
func (p *Poller) NewEventBatch() *EventBatch { return &EventBatch{poller: p} }

// Await fills the batch, and blocks while there is no event. It returns false after Poller.Stop.
// Only one EventBatch of a Poller may use it.
//
// If the previous wait was shorter than maxSpin, it busy-polls for that long first. That takes a
// core, and saves the 50 to 100 µs in which an idle one wakes up.
func (b *EventBatch) Await(maxSpin time.Duration) (isRunning bool) {
	p, events, startedAt, eventCount := b.poller, b.events[:], time.Now(), 0
	if b.hasLeftRuntimePoller && (b.lastWait < maxSpin || b.meanWait < maxThreadWait) {
		// This thread may have been the one that polled for the runtime, which would then notice
		// other sockets only every 10 ms. Starting a goroutine wakes a thread that takes over.
		b.hasLeftRuntimePoller = false
		go func() {}()
	}
	for eventCount == 0 && max(b.lastWait, time.Since(startedAt)) < maxSpin {
		// The kernel may have put a thread that this one woke on the same CPU.
		_, _ = unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0)
		eventCount = p.epoll.takeEvents(events)
	}
	switch {
	case eventCount > 0:
	case b.meanWait < maxThreadWait:
		eventCount = p.epoll.awaitEvents(events)
	default:
		eventCount, b.hasLeftRuntimePoller = p.waiter.awaitEvents(events), true
	}
	b.lastWait = time.Since(startedAt)
	b.meanWait += (min(b.lastWait, maxWaitSample) - b.meanWait) / waitSampleCount
	return b.collectStreams(eventCount)
}

// PollInBackground starts goroutines that read the connections that have events. It never blocks.
func (b *EventBatch) PollInBackground() {
	b.collectStreams(b.poller.epoll.takeEvents(b.events[:]))
	b.poller.fanOutReads(b.streams)
	b.streams = nil
}

func (b *EventBatch) collectStreams(eventCount int) (isRunning bool) {
	p := b.poller
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, event := range b.events[:eventCount] {
		if int(event.Fd) == p.stopDescriptor {
			return false
		}
		if stream := p.streams[event.Fd]; stream != nil && stream.noteEvents(event.Events) {
			b.streams = append(b.streams, stream)
		}
	}
	return true
}

// ReadConnections calls onReadable for the connections of the batch, and empties it. If that is much work,
// it starts goroutines for it and returns at once.
func (b *EventBatch) ReadConnections() {
	cost := 0
	for _, stream := range b.streams {
		cost += stream.estimateCost()
	}
	if cost <= maxInlineCost {
		b.poller.readStreams(b.streams)
	} else {
		b.poller.fanOutReads(slices.Clone(b.streams))
	}
	clear(b.streams)
	b.streams = b.streams[:0]
}

func (s *polledStream) estimateCost() int { return readOverheadBytes + int(s.lastReadBytes.Load()) }

func (p *Poller) fanOutReads(streams []*polledStream) {
	start, cost := 0, 0
	for index, stream := range streams {
		if cost += stream.estimateCost(); cost >= shareCost || index == len(streams)-1 {
			go p.readStreams(streams[start : index+1])
			start, cost = index+1, 0
		}
	}
}

func (p *Poller) readStreams(streams []*polledStream) {
	for _, stream := range streams {
		if hasNewEvents := stream.handleReadable(); hasNewEvents {
			// On a goroutine of its own, so that a busy connection cannot starve the others.
			go p.drainStream(stream)
		}
	}
	p.afterReads()
}

func (p *Poller) drainStream(stream *polledStream) {
	for hasNewEvents := true; hasNewEvents; p.afterReads() {
		hasNewEvents = stream.handleReadable()
	}
}
