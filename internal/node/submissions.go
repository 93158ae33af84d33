package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/replication"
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

// submitQueued hands the queued appends to the state machine. It must follow every push.
func (s *Server) submitQueued() {
	if s.submissions.newest.Load() == nil {
		return
	}
	var oldest *submission
	s.updateAndSend(s.clientLoop, func(now time.Time) {
		oldest = s.submissions.takeAll() // Under the mutex, or a later take could be submitted first.
		for queued := oldest; queued != nil; queued = queued.next {
			s.core.Submit(now, &queued.request)
		}
	})
	for oldest != nil {
		submitted := oldest
		oldest = submitted.next
		putBuffer(submitted.body)
		*submitted = submission{}
		submissionPool.Put(submitted)
	}
}
