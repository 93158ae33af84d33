package archive

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const (
	// stallThreshold is the silence after which a read counts as stalled.
	stallThreshold = time.Second
	// maxRetryCount bounds the repetitions of abandoned reads that are in progress.
	maxRetryCount = maxReadRequests
)

// Stalls holds the objects that have a stalled read. They may be intact, so the uploader does not check them,
// but the nodes keep their log until that read has a result. Its zero value is empty, and it is safe for concurrent use.
type Stalls struct {
	mutex sync.Mutex
	// readCounts counts the stalled reads by the range of their object, and retried holds those ranges with a repetition in progress.
	readCounts map[ids.Range]int
	retried    []ids.Range
}

// ListRanges returns the log of those objects.
func (s *Stalls) ListRanges() ids.RangeSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return ids.NewRangeSet(slices.Collect(maps.Keys(s.readCounts))...)
}

func (s *Stalls) addReads(object ids.Range, count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.readCounts == nil {
		s.readCounts = map[ids.Range]int{}
	}
	if s.readCounts[object] += count; s.readCounts[object] == 0 {
		delete(s.readCounts, object)
	}
}

// runRetry calls retry, unless object has one in progress or there are maxRetryCount.
func (s *Stalls) runRetry(object ids.Range, retry func()) {
	s.mutex.Lock()
	isAdmitted := len(s.retried) < maxRetryCount && !slices.Contains(s.retried, object)
	if isAdmitted {
		s.retried = append(s.retried, object)
	}
	s.mutex.Unlock()
	if isAdmitted {
		retry()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.retried = slices.DeleteFunc(s.retried, func(other ids.Range) bool { return other == object })
	}
}

// readObject is diagnoseRead, and lists the object in Stalls while no byte has moved for stallThreshold.
// A reader gives up before the diagnosis ends, so a stalled read that is canceled is repeated in the background.
func (a *Archive) readObject(ctx context.Context, segment *Segment, offset int64, buffer []byte) (int, error) {
	if a.Stalls == nil {
		return a.diagnoseRead(ctx, segment.Key, offset, buffer)
	}
	object, key, counted := segment.GetRange(), segment.Key, make(chan struct{})
	var isStopped atomic.Bool // The first of the timer and the end of the read sets it.
	timer := time.AfterFunc(stallThreshold, func() {
		if !isStopped.Swap(true) {
			a.Stalls.addReads(object, 1)
			close(counted)
		}
	})
	defer timer.Stop()
	byteCount, err := a.diagnoseRead(observeProgress(ctx, func() {
		if noteProgress(ctx); !isStopped.Load() {
			timer.Reset(stallThreshold)
		}
	}), key, offset, buffer)
	if !isStopped.Swap(true) {
		return byteCount, err
	}
	<-counted
	finish := func(err error) {
		if isUnreadable(err) {
			a.reportSuspect(object)
		}
		a.Stalls.addReads(object, -1)
	}
	if err == nil || ctx.Err() == nil {
		finish(err)
		return byteCount, err
	}
	go func() {
		var retryError error
		a.Stalls.runRetry(object, func() {
			_, retryError = a.diagnoseRead(observeProgress(context.WithoutCancel(ctx), func() {}), key, offset, make([]byte, len(buffer)))
		})
		finish(retryError)
	}()
	return byteCount, err
}
