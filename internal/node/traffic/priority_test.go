package traffic

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestRestOfAFrameFollowsThePriorityOfItsLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, priority := newLimiter(Network, time.Now), NewPriority(ClassStandby)
		var pieceSizes []int64
		writer := limiter.NewPriorityWriter(t.Context(), priority, transferFunc(func(piece []byte) (int, error) {
			pieceSizes = append(pieceSizes, int64(len(piece)))
			priority.Set(ClassCandidate, len(pieceSizes) > 1)
			return len(piece), nil
		}))
		writtenBytes, err := writer.Write(make([]byte, 16<<20))
		require.NoError(t, err)
		require.Equal(t, "written bytes", writtenBytes, 16<<20)
		require.Equal(t, "piece count", len(pieceSizes), 3)
		require.Equal(t, "bytes granted to a standby", limiter.GetUsage(ClassStandby).GrantedBytes, pieceSizes[0])
		require.Equal(t, "bytes granted to a candidate", limiter.GetUsage(ClassCandidate).GrantedBytes, pieceSizes[1])
	})
}

func TestQueuedRequestFollowsThePriorityOfItsLink(t *testing.T) {
	now, scheduler := time.Unix(1, 0), NewScheduler(Network)
	scheduler.ObserveCommit(now, Signal{StartedAt: now})
	scheduler.Charge(now, 1<<20) // The predicted queue takes 70 ms.
	var requests [3]*Request
	for index := range requests {
		requests[index] = &Request{Class: ClassStandby, Priority: NewPriority(ClassStandby), ByteCount: 1000}
		scheduler.Submit(now, requests[index])
	}
	require.Equal(t, "the priority of the candidate is raised", requests[1].Priority.Set(ClassWarm, false), true)
	require.Equal(t, "the priority of the awaited link is raised", requests[2].Priority.Set(ClassStandby, true), true)
	scheduler.PromoteRequests(now)

	granted, _ := scheduler.TakeGrant(now)
	require.Equal(t, "the grant beside a queue", granted, requests[2])
	granted, retryAt := scheduler.TakeGrant(now)
	require.Equal(t, "the next grant beside a queue", granted, nil)
	for granted == nil {
		granted, retryAt = scheduler.TakeGrant(retryAt)
	}
	require.Equal(t, "the first grant after the queue", granted, requests[1])
}
