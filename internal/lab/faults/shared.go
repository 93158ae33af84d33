package faults

import (
	"context"
	cryptorand "crypto/rand"
	"math"
	"math/rand/v2"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	sharedClientCount = 2
	// sharedBufferBytes is small, so that any stall overflows it.
	sharedBufferBytes = 256 << 10
	// maxSmallBytes divides the sizes of the ordinary writers from those of the large one.
	maxSmallBytes = 32 << 10
	// largeBytesPerSecond paces the large records, and so bounds the disk that holds can take.
	largeBytesPerSecond = 4 << 20
	// minRecordLimit is the lowest max_record_bytes that an episode sets.
	minRecordLimit = 8 << 20
)

// newRecord returns random bytes or, half of the time, bytes that compress.
func newRecord(byteCount int) []byte {
	data := make([]byte, byteCount)
	randomCount := byteCount >> (3 * rand.N(2))
	_, _ = cryptorand.Read(data[:randomCount]) // It never fails.
	for filled := randomCount; filled > 0 && filled < byteCount; {
		filled += copy(data[filled:], data[:filled])
	}
	return data
}

// pickSize makes each power of two from minimum to maximum equally likely.
func pickSize(minimum, maximum int) int {
	return int(float64(minimum+1)*math.Pow(float64(maximum+1)/float64(minimum+1), rand.Float64())) - 1
}

func (s *logSession) newSharedClient() (*client.Client, error) {
	options, err := client.LoadOptions(s.options.ContextPath)
	if err != nil {
		return nil, err
	}
	options.Log, options.BufferBytes = s.name, sharedBufferBytes
	return client.New(options)
}

// startSharedWriters starts the goroutines that use the shared clients for
// everything at once, as those of an application do.
func (s *logSession) startSharedWriters(ctx, calling context.Context) {
	for _, shared := range s.sharedClients {
		s.writers.Go(func() { s.querySavedOffsetRepeatedly(ctx, shared) })
	}
	// Together they make about a quarter of Rate in calls.
	meanInterval := 4 * time.Second * time.Duration(s.options.SharedWriters) / time.Duration(s.options.Rate)
	for index := range s.options.SharedWriters {
		s.writers.Go(func() {
			for wait.Sleep(ctx, time.Duration(rand.ExpFloat64()*float64(meanInterval))) == nil {
				s.callSharedClient(calling, s.sharedClients[index%sharedClientCount])
			}
		})
	}
	if s.options.MaxRecordBytes > maxSmallBytes {
		s.writers.Go(func() {
			for byteCount := s.getRecordLimit(); ctx.Err() == nil; byteCount = s.pickLargeSize() {
				s.appendLargeRecord(calling, byteCount)
				wait.Sleep(ctx, time.Duration(byteCount)*time.Second/largeBytesPerSecond)
			}
		})
	}
}

func (s *logSession) callSharedClient(ctx context.Context, shared *client.Client) {
	w := &writer{log: s, client: shared, records: s.newRecords()}
	switch rand.N(16) {
	case 0:
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		s.readToEndWith(ctx, shared)
	case 1, 2:
		s.querySavedOffset(ctx, shared)
	case 3, 4, 5:
		w.appendPipelined(ctx)
	case 6, 7:
		w.appendWithShortTimeout(ctx)
	case 8:
		w.appendConditionally(ctx)
	default:
		w.appendRecords(ctx, 1+rand.N(atomicSize))
	}
}

func (s *logSession) getRecordLimit() int {
	return min(s.options.MaxRecordBytes, int(s.admin.LearnConfiguration(nil).Policy.MaxRecordBytes))
}

func (s *logSession) pickLargeSize() int {
	limit := s.getRecordLimit()
	if rand.N(5) == 0 {
		return limit
	}
	return pickSize(min(maxSmallBytes, limit), limit)
}

// appendLargeRecord also reads the record back, since a small history window may
// release it before the followers have it.
func (s *logSession) appendLargeRecord(ctx context.Context, byteCount int) {
	s.largeRecordMutex.Lock()
	defer s.largeRecordMutex.Unlock()
	w, data := &writer{log: s, client: s.sharedClients[rand.N(sharedClientCount)]}, newRecord(byteCount)
	call := s.checker.BeginAppend(data)
	offset, err := w.client.Append(ctx, data)
	if byteCount > minRecordLimit && isTooLarge(err) {
		s.checker.RecordRefused(call)
		return
	}
	if w.recordOutcome(ctx, call, offset, err); err == nil {
		_ = s.readRecords(ctx, &readCursor{client: w.client, next: offset}, client.ReadOptions{Count: 1})
	}
}

// suspendLargeRecords is for the episodes that measure waits or bytes.
func (s *logSession) suspendLargeRecords() (resume func()) {
	s.largeRecordMutex.Lock()
	return s.largeRecordMutex.Unlock
}

// waitForSharedClients returns once each has saved an append behind its backlog.
func (s *logSession) waitForSharedClients(ctx context.Context) error {
	for _, shared := range s.sharedClients {
		if err := s.appendChecked(ctx, shared, newRecord(maxSmallBytes)); err != nil {
			return describeFailure("a shared client did not recover", err)
		}
	}
	return nil
}

// appendChecked appends one record, and tells the checker.
func (s *logSession) appendChecked(ctx context.Context, through *client.Client, data []byte) error {
	call := s.checker.BeginAppend(data)
	offset, err := through.Append(ctx, data)
	(&writer{log: s}).recordOutcome(ctx, call, offset, err)
	return err
}
