package archive

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"math/bits"
	"sort"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const (
	// A Reader asks for a quarter of its window in one request, up to maxChunkBytes.
	maxChunkBytes   = 2 << 20
	maxReadRequests = 16
	// The window exceeds the requests in progress, so the others go on while the oldest is slow.
	maxWindowBytes = 4 * maxReadRequests * maxChunkBytes
	// BudgetBytes is a size for a Reader's budget: it lets two read at full speed.
	BudgetBytes = 2*maxWindowBytes + reservedBytes
	// reservedBytes of a budget go only to the smallest requests of readers that have none, so that
	// a new reader does not wait for others to use up their windows.
	reservedBytes = maxWindowBytes / 4
)

// chunkBuffers holds buffers by the logarithm of their capacity.
var chunkBuffers [bits.UintSize]sync.Pool

// Reader streams verified batches. It reads ahead in parallel, in a window that grows
// whenever Next has to wait, so a short or slow read takes little memory. It is not safe
// for concurrent use.
type Reader struct {
	archive  *Archive
	isQueued atomic.Bool
	// log is nil for a reader of one given object.
	log    *Log
	budget *semaphore.Weighted
	ctx    context.Context //nolint:containedctx // It is the lifetime of the read-ahead.
	cancel context.CancelFunc

	// next is the first offset that no chunk has, and the read ends at end.
	next, end ids.Offset
	// index and entry locate the next chunk. upcoming loads the index of the segment after that.
	index       *segmentIndex
	entry       int
	upcoming    func() (*segmentIndex, error)
	pullSegment func() (Segment, error, bool)
	stopListing func()
	// failure ends the read after the queue.
	failure error

	queue                    []*chunk
	queuedBytes, windowBytes int
	// unsent holds the chunks of queue that wait for one of requestSlots, oldest first.
	unsent       chan *chunk
	requestSlots chan struct{}
	// current is the last result of Next.
	current *chunk
	last    *chain
}

// chunk is one request. Its result is set before done is closed.
type chunk struct {
	segment *Segment
	start   ids.Point
	buffer  *[]byte
	done    chan struct{}
	chain   chain
	err     error
}

// NewReader returns a Reader of the records from the offset from up to end. Readers that
// share budget, which may be nil, take at most that many bytes. The caller must close it.
func (l *Log) NewReader(ctx context.Context, from, end ids.Offset, budget *semaphore.Weighted) *Reader {
	r := l.archive.newReader(ctx, budget)
	r.log, r.next, r.end, r.windowBytes = l, from, end, indexInterval
	return r
}

// newSegmentReader returns a Reader of all batches of one object, also of those after its last record.
func newSegmentReader(ctx context.Context, a *Archive, x *segmentIndex, budget *semaphore.Weighted) *Reader {
	r := a.newReader(ctx, budget)
	r.index, r.end, r.windowBytes = x, ids.UnboundedOffset, maxWindowBytes
	r.upcoming = func() (*segmentIndex, error) { return nil, io.EOF }
	return r
}

func (a *Archive) newReader(ctx context.Context, budget *semaphore.Weighted) *Reader {
	r := &Reader{
		archive: a, budget: cmp.Or(budget, semaphore.NewWeighted(BudgetBytes)),
		unsent: make(chan *chunk, maxWindowBytes/indexInterval), requestSlots: make(chan struct{}, maxReadRequests),
	}
	r.ctx, r.cancel = context.WithCancel(ctx)
	return r
}

// Next returns whole batches, which may begin before the first offset and go beyond the last.
// They are valid until the next call. It returns io.EOF after the last offset, an *AbsentError at a
// hole or at the archive's end, and an *UnreadableError at a bad object. Any error is final.
func (r *Reader) Next() ([]byte, error) {
	r.releaseChunk(r.current)
	r.current = nil
	if r.fillQueue(); len(r.queue) == 0 {
		return nil, r.failure
	}
	c := r.queue[0]
	select {
	case <-c.done:
	default:
		r.windowBytes = min(4*r.windowBytes, maxWindowBytes)
		<-c.done
	}
	if c.err == nil && r.last != nil && (r.last.end != c.start || r.last.last != c.chain.previous) {
		c.err = fmt.Errorf("%w %s: the batch at offset %d does not continue the log before it", ErrDamaged, c.segment.Key, c.start.Offset)
	}
	if c.err != nil && r.log != nil {
		return nil, r.log.handleReadFailure(r.ctx, c.segment, c.err)
	} else if c.err != nil {
		return nil, c.err
	}
	r.queue, r.queuedBytes, r.current, r.last = r.queue[1:], r.queuedBytes-len(*c.buffer), c, &c.chain
	return *c.buffer, nil
}

// fillQueue waits for memory only with none in hand, so readers cannot deadlock.
func (r *Reader) fillQueue() {
	for r.failure == nil && r.queuedBytes < r.windowBytes && len(r.queue) < cap(r.unsent) {
		if r.next >= r.end {
			r.failure = io.EOF
			return
		}
		if r.index == nil || r.entry == len(r.index.entries)-1 {
			r.failure = r.advanceSegment()
			continue
		}
		entries, count := r.index.entries[r.entry:], 1
		measure := func(count int) int { return int(entries[count].Position - entries[0].Position) }
		for count+1 < len(entries) && entries[count].Offset < r.end && measure(count+1) <= min(r.windowBytes/4, maxChunkBytes) {
			count++
		}
		sizeClass := bits.Len(uint(measure(count) - 1))
		switch {
		case r.budget.TryAcquire(1<<sizeClass + reservedBytes):
			r.budget.Release(reservedBytes)
		case len(r.queue) == 0:
			count, sizeClass = 1, bits.Len(uint(measure(1)-1))
			r.isQueued.Store(true)
			r.failure = r.budget.Acquire(r.ctx, 1<<sizeClass)
			r.isQueued.Store(false)
		default:
			return
		}
		if r.failure == nil {
			r.startChunk(entries[0].Point, measure(count), sizeClass)
			r.entry, r.next = r.entry+count, max(r.next, entries[count].Offset)
		}
	}
}

func (r *Reader) startChunk(start ids.Point, byteCount, sizeClass int) {
	c := &chunk{segment: &r.index.Segment, start: start, done: make(chan struct{})}
	if c.buffer, _ = chunkBuffers[sizeClass].Get().(*[]byte); c.buffer == nil {
		c.buffer = new(make([]byte, 1<<sizeClass))
	}
	*c.buffer = (*c.buffer)[:byteCount]
	r.queue, r.queuedBytes = append(r.queue, c), r.queuedBytes+byteCount
	r.unsent <- c
	go r.fetchOldestChunk()
}

func (r *Reader) fetchOldestChunk() {
	r.requestSlots <- struct{}{}
	c := <-r.unsent
	c.chain, c.err = r.archive.readBatches(r.ctx, c.segment, c.start, *c.buffer)
	<-r.requestSlots
	close(c.done)
}

func (r *Reader) releaseChunk(c *chunk) {
	if c != nil {
		<-c.done
		r.budget.Release(int64(cap(*c.buffer)))
		if c.err == nil { // Otherwise the store may still write to it.
			chunkBuffers[bits.Len(uint(cap(*c.buffer)-1))].Put(c.buffer)
		}
	}
}

// advanceSegment moves to the segment that holds next, and starts on the one after it.
func (r *Reader) advanceSegment() error {
	isFirst := r.index == nil
	if isFirst {
		r.upcoming = func() (*segmentIndex, error) {
			segment, err := r.log.FindNext(r.ctx, r.next)
			return r.loadIndex(segment, r.next, err)
		}
	}
	x, err := r.upcoming()
	if err != nil {
		return err
	}
	if r.index, r.entry = x, 0; isFirst {
		r.entry = sort.Search(len(x.entries), func(index int) bool { return x.entries[index].Offset > r.next }) - 1
		if x.Start.Offset == r.next {
			r.entry = 0 // With the checkpoint, however long that is.
		}
		r.pullSegment, r.stopListing = iter.Pull2(r.log.listAfter(r.ctx, x.End))
	}
	r.upcoming = sync.OnceValues(func() (*segmentIndex, error) {
		if segment, err, isFound := r.pullSegment(); isFound {
			return r.loadIndex(&segment, x.End.Offset, err)
		}
		return r.loadIndex(nil, x.End.Offset, nil)
	})
	if x.End.Offset < r.end {
		go r.upcoming() //nolint:errcheck // The next call gets the result.
	}
	return nil
}

// loadIndex takes the result of a search for the segment that holds offset.
func (r *Reader) loadIndex(segment *Segment, offset ids.Offset, err error) (*segmentIndex, error) {
	if err := cmp.Or(err, checkContains(segment, offset)); err != nil {
		return nil, err
	}
	x, err := r.archive.loadIndex(r.ctx, *segment)
	if err != nil {
		return nil, r.log.handleReadFailure(r.ctx, segment, err)
	}
	return x.selectServed(segment), nil
}

// Interrupt makes Next fail. Unlike the other methods, it may overlap a call.
func (r *Reader) Interrupt() { r.cancel() }

// IsQueued reports whether Next waits for memory, and not for the store. It is safe for concurrent use.
func (r *Reader) IsQueued() bool { return r.isQueued.Load() }

// Close waits for the requests in progress.
func (r *Reader) Close() {
	r.cancel()
	for _, c := range append(r.queue, r.current) {
		r.releaseChunk(c)
	}
	if r.index != nil && r.index.End.Offset < r.end {
		_, _ = r.upcoming() // It must not use the listing after this.
	}
	if r.stopListing != nil {
		r.stopListing()
	}
	r.queue, r.current, r.index, r.failure = nil, nil, nil, context.Canceled
}
