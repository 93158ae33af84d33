package transport

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxRoundEvents is how many connections one round holds.
	maxRoundEvents = 1024
	// The cost of a visit is counted in bytes of input, plus visitOverheadBytes.
	visitOverheadBytes = 4 << 10
	// maxInlineCost is the most that a round costs before it is split among goroutines, each of
	// which gets shareCost.
	maxInlineCost = 256 << 10
	shareCost     = 128 << 10

	// maxThreadWait is the mean wait up to which a round blocks its own thread. That wakes
	// soonest, but each long wait keeps the runtime's monitor thread busy for milliseconds.
	maxThreadWait   = 2 * time.Millisecond
	maxWaitSample   = 100 * time.Millisecond
	waitSampleCount = 32
)

// Round is a set of connections that have events. Each goroutine that polls needs its own.
type Round struct {
	poller  *Poller
	events  [maxRoundEvents]unix.EpollEvent
	streams []*polledStream
	// lastWait is how long the previous Await took, and meanWait a moving average of that.
	lastWait, meanWait time.Duration
	// hasLeftRuntimePoller is true if the previous Await waited in the runtime's poller.
	hasLeftRuntimePoller bool
}

// NewRound returns an empty Round.
func (p *Poller) NewRound() *Round { return &Round{poller: p} }

// Await fills the round, and blocks while there is no event. It returns false after Poller.Stop.
// Only one Round of a Poller may use it.
//
// If the previous wait was shorter than maxSpin, it busy-polls for that long first. That takes a
// core, and saves the 50 to 100 µs in which an idle one wakes up.
func (r *Round) Await(maxSpin time.Duration) (isRunning bool) {
	p, events, startedAt, eventCount := r.poller, r.events[:], time.Now(), 0
	if r.hasLeftRuntimePoller && (r.lastWait < maxSpin || r.meanWait < maxThreadWait) {
		// This thread may have been the one that polled for the runtime, which would then notice
		// other sockets only every 10 ms. Starting a goroutine wakes a thread that takes over.
		r.hasLeftRuntimePoller = false
		go func() {}()
	}
	for eventCount == 0 && max(r.lastWait, time.Since(startedAt)) < maxSpin {
		// The kernel may have put a thread that this one woke on the same CPU.
		_, _ = unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0)
		eventCount = p.epoll.takeEvents(events)
	}
	switch {
	case eventCount > 0:
	case r.meanWait < maxThreadWait:
		eventCount = p.epoll.awaitEvents(events)
	default:
		eventCount, r.hasLeftRuntimePoller = p.waiter.awaitEvents(events), true
	}
	r.lastWait = time.Since(startedAt)
	r.meanWait += (min(r.lastWait, maxWaitSample) - r.meanWait) / waitSampleCount
	return r.collectStreams(eventCount)
}

// PollInBackground starts goroutines that visit the connections that have events. It never blocks.
func (r *Round) PollInBackground() {
	r.collectStreams(r.poller.epoll.takeEvents(r.events[:]))
	r.poller.fanOutVisits(r.streams)
	r.streams = nil
}

func (r *Round) collectStreams(eventCount int) (isRunning bool) {
	p := r.poller
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, event := range r.events[:eventCount] {
		if int(event.Fd) == p.stopDescriptor {
			return false
		}
		if stream := p.streams[event.Fd]; stream != nil && stream.noteEvents(event.Events) {
			r.streams = append(r.streams, stream)
		}
	}
	return true
}

// Visit calls onReadable for the connections of the round, and empties it. If that is much work,
// it starts goroutines for it and returns at once.
func (r *Round) Visit() {
	cost := 0
	for _, stream := range r.streams {
		cost += stream.estimateCost()
	}
	if cost <= maxInlineCost {
		r.poller.visitStreams(r.streams)
	} else {
		r.poller.fanOutVisits(slices.Clone(r.streams))
	}
	clear(r.streams)
	r.streams = r.streams[:0]
}

func (s *polledStream) estimateCost() int { return visitOverheadBytes + int(s.lastVisitBytes.Load()) }

func (p *Poller) fanOutVisits(streams []*polledStream) {
	start, cost := 0, 0
	for index, stream := range streams {
		if cost += stream.estimateCost(); cost >= shareCost || index == len(streams)-1 {
			go p.visitStreams(streams[start : index+1])
			start, cost = index+1, 0
		}
	}
}

func (p *Poller) visitStreams(streams []*polledStream) {
	for _, stream := range streams {
		if hasNewEvents := stream.visit(); hasNewEvents {
			// On a goroutine of its own, so that a busy connection cannot starve the others.
			go p.drainStream(stream)
		}
	}
	p.afterVisits()
}

func (p *Poller) drainStream(stream *polledStream) {
	for hasNewEvents := true; hasNewEvents; p.afterVisits() {
		hasNewEvents = stream.visit()
	}
}
