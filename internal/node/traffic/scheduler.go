package traffic

import (
	"slices"
	"time"
)

const (
	// CommitTimeout is how long after its last commit a device is still scheduled for them.
	CommitTimeout = 2 * time.Second

	// targetDelay is the queue that the lower classes may keep. One grant takes quantumTime.
	targetDelay = 500 * time.Microsecond
	quantumTime = targetDelay / 2
	// They may add the age of the latest confirmed commit over probeDivisor. That finds unused
	// capacity, however slow or rare the samples are. minInterval keeps a gap in them from allowing a burst.
	probeDivisor = 3
	// An unexplained delay pauses them for pauseFactor times its peak, since commits go on
	// filling the queue. A sample without one ends the pause.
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
	// Priority, if set, can raise Class while the request is queued. See PromoteRequests.
	Priority  *Priority
	isAwaited bool
	// ByteCount is what the caller would use. The grant may lower it to the quantum.
	ByteCount int
	// IsExclusive is for one short operation, which is granted whole. No other grant follows until FinishOperation.
	IsExclusive bool
	// OnGrant is for the caller of TakeGrant.
	OnGrant func()
}

// Scheduler grants one device's spare bandwidth. It is not safe for concurrent use.
type Scheduler struct {
	profile *Profile
	queues  [ClassCount]classQueue
	// virtualTime is the start tag of the last grant, as in start-time fair queueing.
	virtualTime int64
	// waitTime is the total time in which some request has waited, as of the last grant.
	waitTime time.Duration

	committedAt, peerCommittedAt, grantedAt time.Time
	capacity                                capacity
	backlog                                 backlog
	headroom                                headroom
	jitterMeter                             jitterMeter
	shortage                                processorShortage
	// pausedUntil is set by an unexplained delay, and drainedUntil by a rise of a baseline.
	pausedUntil, drainedUntil time.Time
	// busyUntil is in the future during an exclusive operation, and restUntil during the rest after it.
	busyUntil, restUntil time.Time
	stalls               stallLimit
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
	return &Scheduler{profile: profile, capacity: newCapacity(initialBytesPerSecond)}
}

// Submit queues request until TakeGrant returns it.
func (s *Scheduler) Submit(now time.Time, request *Request) {
	request.Class, request.isAwaited = request.Priority.raiseClass(request.Class)
	queue := &s.queues[request.Class]
	if len(queue.requests) == 0 {
		queue.startTag, queue.servedAt = max(queue.startTag, s.virtualTime), now
	}
	if request.isAwaited {
		queue.requests = slices.Insert(queue.requests, 0, request)
	} else {
		queue.requests = append(queue.requests, request)
	}
}

// PromoteRequests moves each queued request to the class of its Priority, if that is higher now.
// One that commits wait for is granted by the next TakeGrant.
func (s *Scheduler) PromoteRequests(now time.Time) {
	for index := range s.queues[:ClassStandby+1] {
		for _, request := range slices.Clone(s.queues[index].requests) {
			if class, isAwaited := request.Priority.raiseClass(request.Class); class < request.Class || isAwaited {
				s.removeRequest(request)
				s.Submit(now, request)
			}
		}
	}
}

// Cancel withdraws request if it is still queued.
func (s *Scheduler) Cancel(request *Request) {
	s.removeRequest(request)
	s.shortage.dueAt = time.Time{} // The timer may have been for it.
}

func (s *Scheduler) removeRequest(request *Request) {
	queue := &s.queues[request.Class]
	queue.requests = slices.DeleteFunc(queue.requests, func(queued *Request) bool { return queued == request })
}

// TakeGrant returns the next request that may proceed. If there is none, retryAt is when to
// call again, or zero if no request waits. Any other method may bring that time forward.
func (s *Scheduler) TakeGrant(now time.Time) (granted *Request, retryAt time.Time) {
	s.shortage.observeRunning(now)
	granted, retryAt = s.selectGrant(now)
	if s.hasCommits(now) {
		return granted, s.shortage.startTimer(now, retryAt)
	}
	s.shortage = processorShortage{}
	return granted, retryAt
}

func (s *Scheduler) selectGrant(now time.Time) (granted *Request, retryAt time.Time) {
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
	freeAt := findLatest(s.getFreeTime(now), findLatest(s.busyUntil, s.restUntil))
	openAt := findLatest(freeAt, findLatest(s.pausedUntil, s.drainedUntil))
	for index := range s.queues {
		if queue := &s.queues[index]; len(queue.requests) == 0 && queue.startTag < next.startTag {
			openAt = findLatest(openAt, queue.expectedUntil)
		}
	}
	if warm := &s.queues[ClassWarm]; len(warm.requests) > 0 {
		if warm.requests[0].isAwaited {
			return s.grantFirst(now, warm), time.Time{}
		}
		next, openAt = warm, findLatest(freeAt, s.pausedUntil)
	}
	switch starvedAt := starved.servedAt.Add(maxStarvation); {
	case !now.Before(starvedAt):
		return s.grantFirst(now, starved), time.Time{}
	case !now.Before(openAt):
		s.virtualTime = next.startTag
		s.jitterMeter.observeGrant(now)
		return s.grantFirst(now, next), time.Time{}
	case starvedAt.Before(openAt):
		openAt = starvedAt
	}
	s.capacity.isLimiting = true
	return nil, openAt
}

// getFreeTime returns when the predicted queue is short enough for a grant.
func (s *Scheduler) getFreeTime(now time.Time) time.Time {
	if !s.hasCommits(now) {
		return s.stalls.freeAt
	}
	freeAt := s.backlog.emptyAt.Add(-targetDelay)
	// The age includes that commit's queue, which must lower the allowance and not raise it.
	queue := max(0, s.backlog.confirmedEmptyAt.Sub(s.backlog.confirmed.at))
	allowance := min(max(0, freeAt.Sub(s.backlog.confirmed.at)-2*queue)/(probeDivisor+1), minInterval)
	if now.Sub(s.capacity.lateAt) < linkWindow && s.jitterMeter.jitter < minInterval { // The device was full a moment ago.
		allowance /= 2
	}
	return findLatest(s.headroom.getFreeTime(now), freeAt.Add(-max(allowance, s.shortage.getAllowance(now))))
}

func (s *Scheduler) grantFirst(now time.Time, queue *classQueue) *Request {
	request := queue.requests[0]
	queue.requests = slices.Delete(queue.requests, 0, 1)
	queue.expectedUntil = time.Time{}
	if request.IsExclusive {
		s.busyUntil = now.Add(maxStarvation) // An operation that hangs or fails stops the others no longer.
	} else if quantum := s.getQuantum(now); request.ByteCount > quantum {
		if request.ByteCount = quantum; now.After(queue.servedAt) {
			queue.expectedUntil = now.Add(anticipation)
		}
	}
	// The bound keeps grants during a long pause from counting against the class afterward.
	queue.startTag = min(queue.startTag, s.virtualTime) + int64(request.ByteCount)*classes[0].weight/classes[request.Class].weight
	queue.usage.GrantedBytes += int64(request.ByteCount)
	queue.usage.WaitTime += now.Sub(queue.servedAt)
	s.waitTime += now.Sub(findLatest(queue.servedAt, s.grantedAt))
	queue.servedAt, s.grantedAt = now, now
	s.Charge(now, request.ByteCount)
	return request
}

func (s *Scheduler) getQuantum(now time.Time) int {
	switch {
	case s.hasCommits(now):
	case s.IsContended(now), now.Sub(s.pausedUntil) < CommitTimeout: // Another process is using the device.
		return s.profile.minQuantumBytes
	default:
		return s.profile.maxQuantumBytes
	}
	byteCount := int(s.capacity.bytesPerSecond * quantumTime.Seconds())
	return min(max(byteCount, s.profile.minQuantumBytes), s.profile.maxQuantumBytes)
}

// FinishOperation ends an exclusive grant. A host does not see the delay of a peer's commits,
// so beside those it leaves the device alone for most of the time. Timers are late, so it may catch up on that a little.
func (s *Scheduler) FinishOperation(now time.Time, class Class, byteCount int) {
	if s.busyUntil.After(now) && !s.hasCommits(now) {
		bytesPerSecond := float64(maxSharedBytesPerSecond)
		if class == ClassScrub {
			bytesPerSecond = maxSharedScrubBytesPerSecond
		}
		s.restUntil = advanceFreeTime(s.restUntil, now, byteCount, bytesPerSecond)
	}
	s.busyUntil = time.Time{}
}

// ObservePeerCommit notes that another member's commits use the device.
func (s *Scheduler) ObservePeerCommit(now time.Time) { s.peerCommittedAt = now }

// IsContended reports whether a commit of this host or of a peer has used the device lately.
func (s *Scheduler) IsContended(now time.Time) bool {
	return s.hasCommits(now) || now.Sub(s.peerCommittedAt) < CommitTimeout
}

// hasCommits reports whether a commit of this host has used the device lately.
func (s *Scheduler) hasCommits(now time.Time) bool { return now.Sub(s.committedAt) < CommitTimeout }

// Charge counts bytes that were used without a grant. A negative byteCount returns an unused part of one.
func (s *Scheduler) Charge(now time.Time, byteCount int) {
	if s.hasCommits(now) {
		s.backlog.add(now, byteCount, &s.capacity)
		s.headroom.charge(now, byteCount)
	} else {
		s.stalls.charge(now, byteCount)
	}
}

// ObserveCommit takes the delay of an operation that writes wait for. Of several that began
// together, the first to end counts: a queue delays them all, and a slow peer only its own.
func (s *Scheduler) ObserveCommit(now time.Time, signal Signal) {
	s.committedAt = now
	if signal.BaselineRise > 0 {
		s.drainedUntil = getPauseEnd(now, signal.BaselineRise)
	}
	startedAt := signal.StartedAt
	if !startedAt.After(s.backlog.confirmed.at) {
		return
	}
	if s.shortage.observeRunning(now); s.shortage.isActive(now) {
		// The process sends in bursts, so its mean rate is far below the capacity.
		s.capacity.observeRate(s.backlog.measureBurstRate(startedAt, now))
	}
	unexplained := s.backlog.confirm(startedAt, signal.QueueDelay, max(0, s.jitterMeter.jitter-minInterval), &s.capacity)
	unexplained = max(0, unexplained-s.shortage.measureSuspendedTime(startedAt))
	// A queue that ends with this sample counts as jitter if it has recurred, but must first lower the capacity.
	earlierJitter := s.jitterMeter.jitter
	isLate := s.jitterMeter.observe(now, startedAt, unexplained) && now.Sub(s.grantedAt) < CommitTimeout
	latest := delivery{startedAt, startedAt.Add(signal.QueueDelay), s.backlog.confirmed.byteCount, isLate}
	if s.shortage.measureSuspendedTime(s.capacity.onTime.enteredAt) > s.capacity.lateDelay/2 {
		earlierJitter = max(earlierJitter, minInterval) // The device may have been idle meanwhile, so its rate is no capacity.
	}
	s.capacity.observe(latest, earlierJitter)
	s.headroom.observe(now, latest, s.waitTime, max(s.jitterMeter.jitter, s.shortage.measureSuspendedTime(now.Add(-jitterTimeout))))
	s.backlog.predict(&s.capacity)
	if s.pausedUntil = now; isLate {
		s.pausedUntil = getPauseEnd(now, s.capacity.lateDelay)
	}
}

// ObserveLowerClass takes the delay of a granted operation. It is all that shows the commits
// of another process on the same device.
func (s *Scheduler) ObserveLowerClass(now time.Time, signal Signal) {
	if signal.QueueDelay >= minStall && s.stalls.byteCount > 0 {
		s.stalls.observeStall(now)
		signal.QueueDelay = targetDelay // A long pause as well would waste the next budget.
	}
	if signal.QueueDelay > 0 {
		s.pausedUntil = getPauseEnd(now, signal.QueueDelay)
	}
}

func getPauseEnd(now time.Time, delay time.Duration) time.Time {
	return now.Add(min(pauseFactor*delay, maxPause))
}

// GetUsage returns the totals of class.
func (s *Scheduler) GetUsage(class Class) Usage { return s.queues[class].usage }

func findLatest(left, right time.Time) time.Time {
	if left.After(right) {
		return left
	}
	return right
}
