package archive

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// While Advance is busy, new segments are staged: they are sent from memory at once, and committed in their
// turn. So only a backlog is read from disk, and it shrinks at any spare bandwidth.

// staging is shared by Stage and Advance.
type staging struct {
	// diskSurplus is by how many nanoseconds Advance has lately waited longer for the disk than for the store. It is 0 without a backlog.
	diskSurplus atomic.Int64

	mutex sync.Mutex
	// claimedEnd is the end of the last segment that Stage or Advance has begun to send.
	claimedEnd ids.Position
	// segments holds functions that wait for Stage, and return nil if it failed.
	segments map[ids.Range]func() *pendingSegment
}

// CanStage reports whether Stage has work.
func (u *Uploader) CanStage(source SegmentFinder, task *Task) bool {
	u.staging.mutex.Lock()
	defer u.staging.mutex.Unlock()
	_, isFound := u.findStageable(source, task)
	return isFound
}

// CountStaged returns the number of segments that Stage has begun, and Advance has yet to reach.
func (u *Uploader) CountStaged() int {
	u.staging.mutex.Lock()
	defer u.staging.mutex.Unlock()
	return len(u.staging.segments)
}

// findStageable returns the oldest finished segment that is in memory and unclaimed. It requires the mutex.
func (u *Uploader) findStageable(source SegmentFinder, task *Task) (oldest ids.Range, isFound bool) {
	if u.staging.diskSurplus.Load() < 0 || u.isStopped.Load() {
		return oldest, false
	}
	for end := task.listLocalRanges(source).GetEnd().Position; end > u.staging.claimedEnd; end = oldest.First.Position {
		bounds, isStored := source.FindSegment(end - 1)
		if !isStored || !source.IsCached(bounds.First.Position) {
			break
		}
		oldest, isFound = bounds, true
	}
	return oldest, isFound
}

// Stage sends one segment without committing it. It may overlap a call of Advance, which repeats the work if it fails.
func (u *Uploader) Stage(ctx context.Context, a *Archive, source Source, task *Task) {
	s := &u.staging
	s.mutex.Lock()
	bounds, isFound := u.findStageable(source, task)
	if !isFound {
		s.mutex.Unlock()
		return
	}
	ctx = u.observeProgress(ctx)
	send := sync.OnceValue(func() *pendingSegment {
		l := a.GetLog(task.Branch.Terms)
		segment, err := l.describeSegment(ctx, source, bounds, nil)
		if err != nil {
			return nil
		}
		pending, err := u.sendSegment(ctx, l, source, segment, task.KeyID)
		if err == nil && pending.upload.Flush() != nil {
			pending.upload.Abort()
			return nil
		}
		return pending
	})
	if s.claimedEnd = bounds.End.Position; s.segments == nil {
		s.segments = map[ids.Range]func() *pendingSegment{}
	}
	s.segments[bounds] = send
	s.mutex.Unlock()
	send()
}

// claimSegment returns the staged segment with bounds. If that is nil, the caller must send it.
func (s *staging) claimSegment(bounds ids.Range) *pendingSegment {
	s.mutex.Lock()
	await := s.segments[bounds]
	delete(s.segments, bounds)
	s.claimedEnd = max(s.claimedEnd, bounds.End.Position)
	s.mutex.Unlock()
	if await == nil {
		return nil
	}
	return await()
}

// abortSegments discards the staged segments that end by end. It does not wait for the store.
func (s *staging) abortSegments(end ids.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var aborted []func() *pendingSegment
	for bounds, await := range s.segments {
		if bounds.End.Position <= end {
			aborted = append(aborted, await)
			delete(s.segments, bounds)
		}
	}
	if len(aborted) == 0 {
		return
	}
	go func() {
		for _, await := range aborted {
			if pending := await(); pending != nil {
				pending.upload.Abort()
			}
		}
	}()
}

// timedSource measures diskSurplus for one segment. Staging beside a backlog that the store
// limits would only take bandwidth from it, and so delay the release of log.
type timedSource struct {
	Source
	diskSurplus *atomic.Int64
	readClock   func() time.Time
	readAt      time.Time
}

// newTimedSource halves the weight of the earlier segments.
func (s *staging) newTimedSource(source Source, task *Task) *timedSource {
	s.diskSurplus.Store(s.diskSurplus.Load() / 2)
	timed := &timedSource{Source: source, diskSurplus: &s.diskSurplus, readClock: task.ReadClock}
	timed.readAt = timed.readClock()
	return timed
}

// Read takes all time between its calls for a wait for the store.
func (s *timedSource) Read(buffer []byte, from, to ids.Position, maxBytes int) ([]byte, error) {
	isCached, startedAt := s.IsCached(from), s.readClock()
	buffer, err := s.Source.Read(buffer, from, to, maxBytes)
	storeTime := startedAt.Sub(s.readAt)
	if s.readAt = s.readClock(); isCached {
		s.diskSurplus.Store(0)
	} else {
		s.diskSurplus.Add(int64(s.readAt.Sub(startedAt) - storeTime))
	}
	return buffer, err
}
