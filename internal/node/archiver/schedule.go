package archiver

import (
	"cmp"
	"time"
)

// A host starts at most one check, and one audit of an idle log, in each of these spacings for each store.
const (
	checkSpacing = 100 * time.Millisecond
	auditSpacing = 250 * time.Millisecond
)

// Schedule makes the logs of a host take turns at their periodic requests, so that the rate of those
// does not grow with the count of logs. It is not safe for concurrent use.
type Schedule struct {
	// AuditSpacing replaces auditSpacing unless it is 0. With a long one, a few logs wait as thousands would.
	AuditSpacing time.Duration
	queuesByURL  map[string]*storeQueues
}

// storeQueues are separate for each store, so that one in an outage delays no other.
type storeQueues struct{ checks, audits queue }

// getQueues returns empty ones if s is nil.
func (s *Schedule) getQueues(url string) *storeQueues {
	if s == nil {
		s = new(Schedule)
	}
	if s.queuesByURL == nil {
		s.queuesByURL = map[string]*storeQueues{}
	}
	if s.queuesByURL[url] == nil {
		s.queuesByURL[url] = &storeQueues{queue{spacing: checkSpacing}, queue{spacing: cmp.Or(s.AuditSpacing, auditSpacing)}}
	}
	return s.queuesByURL[url]
}

// queue gives turns in the order of their requests.
type queue struct {
	spacing time.Duration
	// nextAt is the time of the next free turn. It is at most checkInterval in the past, which permits a burst.
	nextAt time.Time
	// changedAt is when a log last found that the store has failed, recovered or lost objects. Every other then looks at once.
	changedAt time.Time
}

// turn is one log's state in a queue.
type turn struct {
	// dueAt is zero unless the log is waiting.
	dueAt, takenAt time.Time
	// isUrgent is true if a request of the log itself has failed.
	isUrgent bool
}

// take reports whether the log may start its work now. Otherwise it reserves a turn for a later call.
func (q *queue) take(now time.Time, t *turn) bool {
	if !t.isUrgent && !t.takenAt.Before(q.changedAt) {
		if t.dueAt.IsZero() {
			if earliest := now.Add(-checkInterval); q.nextAt.Before(earliest) {
				q.nextAt = earliest
			}
			t.dueAt, q.nextAt = q.nextAt, q.nextAt.Add(q.spacing)
		}
		if now.Before(t.dueAt) {
			return false
		}
		t.dueAt = time.Time{}
	}
	t.takenAt, t.isUrgent = now, false // An unused reservation stays, or each change would lengthen the queue.
	return true
}
