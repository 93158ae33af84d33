package bench

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// Writers with many connections outrun a reader with one. So Follow reads the log in
	// ranges of about rangeBytes, and up to maxOpenRanges at once while it is behind.
	rangeBytes    = 8 << 20
	maxOpenRanges = 4
)

// follower is the state of one call of Follow.
type follower struct {
	target  *LogTarget
	visit   func(uint64, []byte)
	readers *errgroup.Group
	slots   *semaphore.Weighted
}

// recordRange is the work of one reader.
type recordRange struct {
	from, count uint64
	// isDue is closed once every record before from has been visited, and isDone
	// once every record of the range has.
	isDue, isDone chan struct{}
}

// Follow implements Source.
func (t *LogTarget) Follow(ctx context.Context, from uint64, visit func(uint64, []byte)) error {
	f := &follower{target: t, visit: visit, slots: semaphore.NewWeighted(maxOpenRanges)}
	f.readers, ctx = errgroup.WithContext(ctx)
	isDue := make(chan struct{})
	close(isDue)
	f.startRange(ctx, from, max(1, t.firstRangeCount), isDue)
	return f.readers.Wait()
}

func (f *follower) startRange(ctx context.Context, from, count uint64, isDue chan struct{}) {
	f.readers.Go(func() error {
		if err := f.slots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer f.slots.Release(1)
		return f.readRange(ctx, recordRange{from, count, isDue, make(chan struct{})})
	})
}

// readRange starts the next range as soon as all of this one is saved.
func (f *follower) readRange(ctx context.Context, span recordRange) error {
	options, end := f.target.ReadOptions, span.from+span.count
	options.From, options.Count, options.Follow = new(client.Offset(span.from)), span.count, true
	if span.from > 0 {
		options.MinOffset = new(client.Offset(span.from - 1))
	}
	reader := f.target.root.NewReader(options)
	defer reader.Close()
	early := backlog{from: span.from}
	isDue, hasNext, byteCount := false, false, uint64(0)
	for offset := span.from; offset < end; offset++ {
		received, err := reader.Next(ctx)
		if err != nil {
			return err
		}
		if uint64(received.Offset) != offset {
			return fmt.Errorf("the reader returned offset %d, expected %d", received.Offset, offset)
		}
		byteCount += uint64(len(received.Data)) + headerBytes
		if !hasNext && reader.Buffered() == 0 && uint64(reader.GetSavedOffset()) >= end {
			hasNext = true
			// The count grows slowly, because the next records may be much larger than these.
			f.startRange(ctx, end, min(rangeBytes*(offset+1-span.from)/byteCount+1, 2*span.count), span.isDone)
		}
		if isDue {
			f.visit(offset, received.Data)
		} else if early.add(received.Data); reader.Buffered() == 0 {
			// A reader that has every saved record could block in Next with its backlog.
			mustWait := offset+1 >= min(end, uint64(reader.GetSavedOffset())) || byteCount > 2*rangeBytes
			if isDue = isClosed(ctx, span.isDue, mustWait); isDue {
				early.drain(f.visit)
			}
		}
	}
	if isDue {
		close(span.isDone)
	}
	return ctx.Err()
}

func isClosed(ctx context.Context, signal chan struct{}, mustWait bool) bool {
	if mustWait {
		return wait.Receive(ctx, signal)
	}
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// backlog holds the records that arrived before their range was due.
type backlog struct {
	from    uint64
	payload *record.Payload
}

var backlogPool = sync.Pool{New: func() any { return new(record.Payload) }}

func (b *backlog) add(data []byte) {
	if b.payload == nil {
		b.payload, _ = backlogPool.Get().(*record.Payload)
	}
	*b.payload = b.payload.AppendRecord(data)
}

func (b *backlog) drain(visit func(uint64, []byte)) {
	for data := range b.payload.Records() {
		visit(b.from, data)
		b.from++
	}
	*b.payload = (*b.payload)[:0]
	backlogPool.Put(b.payload)
}
