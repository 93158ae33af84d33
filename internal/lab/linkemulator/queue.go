package linkemulator

import (
	"sync"
	"time"
)

// Queue serves bytes in order of arrival at a limited rate. It holds no data,
// only the time at which it will be empty. It is safe for concurrent use.
type Queue struct {
	// BytesPerSecond is the rate. Zero means no limit.
	BytesPerSecond int64

	mutex     sync.Mutex
	busyUntil time.Time
}

// Reserve returns the time at which the last of byteCount bytes, offered at
// now, has left the queue.
func (q *Queue) Reserve(now time.Time, byteCount int) time.Time {
	if q.BytesPerSecond <= 0 {
		return now
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.busyUntil.Before(now) {
		q.busyUntil = now
	}
	q.busyUntil = q.busyUntil.Add(time.Duration(byteCount) * time.Second / time.Duration(q.BytesPerSecond))
	return q.busyUntil
}
