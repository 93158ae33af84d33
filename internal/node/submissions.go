package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
)

// One acquisition of the state machine's mutex submits maxSubmitBytes, counting
// submitOverheadBytes for each append. Sealed batches are not shipped meanwhile.
const (
	maxSubmitBytes      = 64 << 10
	submitOverheadBytes = 1 << 10
)

// submission is a validated append of a session, and the buffer that holds its payload.
type submission struct {
	request replication.Request
	body    *[]byte
	next    *submission
}

var submissionPool = sync.Pool{New: func() any { return new(submission) }}

// submissionQueue collects the appends of all sessions, so that many enter the state machine
// with one acquisition of its mutex. One queue keeps each session's appends in order, whichever
// goroutines read them.
type submissionQueue struct {
	newest atomic.Pointer[submission]
	// submitting is held from takeAll until the submissions taken are in the state machine.
	submitting sync.Mutex
}

func (q *submissionQueue) push(request *replication.Request, body *[]byte) {
	pushed, _ := submissionPool.Get().(*submission)
	pushed.request, pushed.body = *request, body
	for {
		if pushed.next = q.newest.Load(); q.newest.CompareAndSwap(pushed.next, pushed) {
			return
		}
	}
}

// takeAll empties the queue, and returns the oldest submission.
func (q *submissionQueue) takeAll() (oldest *submission) {
	for taken := q.newest.Swap(nil); taken != nil; {
		taken.next, oldest, taken = oldest, taken, taken.next
	}
	return oldest
}

// submitQueued must follow every push. If another goroutine is submitting, it leaves the queue
// to that one, because waiters would compete with the flusher and the links for the mutex.
// Otherwise it runs until the queue is empty, so the caller must hold no lock and have no other work.
func (s *Server) submitQueued() {
	queue := &s.submissions
	for queue.newest.Load() != nil && queue.submitting.TryLock() {
		s.submitInOrder(queue.takeAll())
		queue.submitting.Unlock()
	}
}

// awaitSubmitted returns when every append that was pushed before the call is in the state machine.
// It is called in a visit, so the submitQueued after that takes what was left to this goroutine.
func (s *Server) awaitSubmitted() {
	s.submissions.submitting.Lock()
	s.submitInOrder(s.submissions.takeAll())
	s.submissions.submitting.Unlock()
}

func (s *Server) submitInOrder(oldest *submission) {
	for next := oldest; next != nil; {
		s.updateAndSend(s.clientLoop, func(now time.Time) {
			for byteCount := 0; next != nil && byteCount < maxSubmitBytes; next = next.next {
				s.core.Submit(now, &next.request)
				byteCount += len(next.request.Payload) + submitOverheadBytes
			}
			if next == nil && s.submissions.newest.Load() == nil {
				s.core.EndSubmissions(now)
			}
		})
		for oldest != next {
			submitted := oldest
			oldest = submitted.next
			putBuffer(submitted.body)
			*submitted = submission{}
			submissionPool.Put(submitted)
		}
	}
}
