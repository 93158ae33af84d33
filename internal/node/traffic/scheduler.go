package traffic

import (
	"slices"
	"time"
)

const (
	// The rate is not limited on a device that no commit has used for commitTimeout.
	commitTimeout = 2 * time.Second

	// quantumDuration times the gain above 1 is how long a commit may wait behind one grant.
	quantumDuration = 2500 * time.Microsecond
	// maxBurstDuration is the unused time that carries over, since timers fire late.
	maxBurstDuration = 2 * time.Millisecond
	// A queue pauses the lower classes for pauseFactor times its delay, since commits go on
	// filling it. A sample without a queue ends the pause.
	pauseFactor = 4
	maxPause    = 200 * time.Millisecond
	// A class with one sender has no request waiting just after its grant. While the device is
	// full, lower classes leave it anticipation to return, or it would get no more than they do.
	anticipation = time.Millisecond
	// maxStarvation is the longest time without a grant for a class that waits.
	maxStarvation = 100 * time.Millisecond
)

// Request asks for bandwidth.
type Request struct {
	Class Class
	// ByteCount is what the caller would use. The grant may lower it to the quantum.
	ByteCount int
	// OnGrant is for the caller of TakeGrant.
	OnGrant func()
}

// Scheduler grants one device's spare bandwidth. It is not safe for concurrent use.
type Scheduler struct {
	profile *Profile
	queues  [ClassCount]classQueue
	// virtualTime is the start tag of the last grant, as in start-time fair queueing.
	virtualTime int64

	// freeAt is when the bytes so far will have passed at the limit.
	freeAt      time.Time
	limit       rateLimit
	interval    interval
	committedAt time.Time

	// pausedUntil is set by a queue, and drainedUntil by a rise of a baseline.
	pausedUntil, drainedUntil time.Time
	// hasQueue is true if the latest commit met one.
	hasQueue bool
	// grantedTime is how long the granted bytes that may still be queued take at the limit.
	grantedTime time.Duration
	jitter      jitterFilter
	queueDelays peakMeter
	stalls      stallLimit
}

// classQueue holds the requests of one class, in order of arrival.
type classQueue struct {
	requests []*Request
	// startTag orders the classes, and grows by the granted bytes over the weight.
	startTag int64
	// servedAt is the time of the last grant, or of the first request after it found the queue empty.
	servedAt time.Time
	// expectedUntil is in the future while the last grant's sender is expected to ask for more.
	expectedUntil time.Time
	usage         Usage
}

// Usage counts what one class has been granted, and for how long it has had a request waiting.
type Usage struct {
	GrantedBytes int64
	WaitTime     time.Duration
}

// NewScheduler returns a Scheduler that knows nothing about the device's capacity.
func NewScheduler(profile *Profile) *Scheduler {
	return &Scheduler{profile: profile, limit: newRateLimit()}
}

// Submit queues request until TakeGrant returns it.
func (s *Scheduler) Submit(now time.Time, request *Request) {
	queue := &s.queues[request.Class]
	if len(queue.requests) == 0 {
		queue.startTag, queue.servedAt = max(queue.startTag, s.virtualTime), now
	}
	queue.requests = append(queue.requests, request)
}

// Cancel withdraws request if it is still queued.
func (s *Scheduler) Cancel(request *Request) {
	queue := &s.queues[request.Class]
	queue.requests = slices.DeleteFunc(queue.requests, func(queued *Request) bool { return queued == request })
}

// TakeGrant returns the next request that may proceed. If there is none, retryAt is when to
// call again, or zero if no request waits. Any other method may bring that time forward.
func (s *Scheduler) TakeGrant(now time.Time) (granted *Request, retryAt time.Time) {
	var next, starved *classQueue
	for index := range s.queues {
		if queue := &s.queues[index]; len(queue.requests) > 0 {
			if next == nil || queue.startTag < next.startTag {
				next = queue
			}
			if starved == nil || queue.servedAt.Before(starved.servedAt) {
				starved = queue
			}
		}
	}
	if next == nil {
		return nil, time.Time{}
	}
	openAt := findLatest(s.freeAt, findLatest(s.pausedUntil, s.drainedUntil))
	for index := range s.queues {
		if queue := &s.queues[index]; len(queue.requests) == 0 && queue.startTag < next.startTag {
			openAt = findLatest(openAt, queue.expectedUntil)
		}
	}
	if warm := &s.queues[ClassWarm]; len(warm.requests) > 0 {
		next, openAt = warm, s.freeAt
	}
	switch starvedAt := starved.servedAt.Add(maxStarvation); {
	case !now.Before(starvedAt):
		return s.grantFirst(now, starved), time.Time{}
	case !now.Before(openAt):
		s.virtualTime = next.startTag
		return s.grantFirst(now, next), time.Time{}
	case starvedAt.Before(openAt):
		return nil, starvedAt
	default:
		return nil, openAt
	}
}

func (s *Scheduler) grantFirst(now time.Time, queue *classQueue) *Request {
	request := queue.requests[0]
	queue.requests = slices.Delete(queue.requests, 0, 1)
	queue.expectedUntil = time.Time{}
	if quantum := s.getQuantum(now); request.ByteCount > quantum {
		if request.ByteCount = quantum; s.isContended(now) {
			queue.expectedUntil = now.Add(anticipation)
		}
	}
	// The bound keeps grants during a long pause from counting against the class afterward.
	queue.startTag = min(queue.startTag, s.virtualTime) + int64(request.ByteCount)*classes[0].weight/classes[request.Class].weight
	queue.usage.GrantedBytes += int64(request.ByteCount)
	queue.usage.WaitTime += now.Sub(queue.servedAt)
	queue.servedAt = now
	if s.Charge(now, request.ByteCount); s.HasCommits(now) {
		s.interval.grantedBytes += request.ByteCount
		s.grantedTime += s.limit.getDuration(request.ByteCount)
	}
	return request
}

func (s *Scheduler) getQuantum(now time.Time) int {
	switch {
	case s.HasCommits(now):
	case s.isContended(now): // Another process is using the device.
		return s.profile.minQuantumBytes
	default:
		return s.profile.maxQuantumBytes
	}
	byteCount := int(s.limit.getBytesPerSecond() * (s.limit.gain - 1) * quantumDuration.Seconds())
	return min(max(byteCount, s.profile.minQuantumBytes), s.profile.maxQuantumBytes)
}

func (s *Scheduler) isContended(now time.Time) bool { return now.Sub(s.pausedUntil) < commitTimeout }

// HasCommits reports whether a commit of this host has used the device lately.
func (s *Scheduler) HasCommits(now time.Time) bool { return now.Sub(s.committedAt) < commitTimeout }

// Charge counts bytes that were used without a grant. A negative byteCount returns an unused part of one.
func (s *Scheduler) Charge(now time.Time, byteCount int) {
	if !s.HasCommits(now) {
		s.freeAt = findLatest(s.freeAt, now.Add(-maxBurstDuration)).Add(s.stalls.charge(now, byteCount))
		return
	}
	if now.Sub(s.interval.startedAt) >= rateInterval {
		s.endInterval(now)
	}
	s.interval.totalBytes += byteCount
	s.freeAt = findLatest(s.freeAt, now.Add(-maxBurstDuration)).Add(s.limit.getDuration(byteCount))
	if latest := now.Add(rateInterval); s.freeAt.After(latest) {
		s.freeAt = latest // Commits can exceed the rate. If that builds a queue, its delay shows it.
	}
}

func (s *Scheduler) endInterval(now time.Time) {
	queueDelay := s.queueDelays.takePeak(now)
	if !s.hasQueue {
		queueDelay = 0
	}
	s.limit.update(s.profile, now, s.interval, queueDelay)
	s.jitter.decay()
	s.interval = interval{startedAt: now, hasPause: now.Before(s.pausedUntil), isContended: s.isContended(now)}
}

// ObserveCommit takes the delay of an operation that writes wait for.
func (s *Scheduler) ObserveCommit(now time.Time, signal Signal) {
	s.committedAt = now
	if s.hasQueue = s.jitter.observe(now, signal, now.Before(s.pausedUntil)); !s.hasQueue {
		signal.QueueDelay, s.interval.hasClearSample = 0, true
		s.grantedTime = min(s.grantedTime, signal.Duration) // All that was granted before it began has passed.
	}
	s.queueDelays.observe(now, signal.QueueDelay)
	if signal.QueueDelay == 0 && now.Before(s.pausedUntil) {
		s.pausedUntil, s.freeAt = now, findLatest(s.freeAt, now)
	}
	if s.profile.isBuffered {
		// A pause drains only what the lower classes have queued. Any further delay has another cause.
		signal.QueueDelay = min(signal.QueueDelay, s.grantedTime)
	}
	s.pause(now, signal)
}

// ObserveLowerClass takes the delay of a granted operation. It is all that shows the commits
// of another process on the same device.
func (s *Scheduler) ObserveLowerClass(now time.Time, signal Signal) {
	if signal.QueueDelay >= minStall && s.stalls.byteCount > 0 {
		s.stalls.observeStall(now)
		signal.QueueDelay = s.profile.minTolerance // A long pause as well would waste the next budget.
	}
	s.pause(now, signal)
}

func (s *Scheduler) pause(now time.Time, signal Signal) {
	if signal.QueueDelay > 0 {
		s.pausedUntil, s.interval.hasPause = now.Add(min(pauseFactor*signal.QueueDelay, maxPause)), true
	}
	if signal.BaselineRise > 0 {
		s.drainedUntil = now.Add(min(pauseFactor*signal.BaselineRise, maxPause))
	}
}

// GetUsage returns the totals of class.
func (s *Scheduler) GetUsage(class Class) Usage { return s.queues[class].usage }

func findLatest(left, right time.Time) time.Time {
	if left.After(right) {
		return left
	}
	return right
}
