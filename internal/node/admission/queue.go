package admission

import (
	"cmp"
	"container/heap"
	"container/list"
	"maps"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const (
	// flowLifetime is how long a producer without a queued append keeps its turn. It outlasts a client's backoff.
	flowLifetime = 5 * time.Second
	// maxOvertakingBytes bounds the small appends that go to the front for each large one that leaves.
	maxOvertakingBytes = 2 * SmallAppendBytes
)

// Queue is a weighted fair queue of appends, with one flow for each producer. An append without a producer is a flow
// of its own. A producer's appends leave in their order of arrival. The zero value is ready for use.
type Queue[Request any] struct {
	flows   map[ids.ProducerID]*flow[Request]
	sweptAt time.Time
	active  flowHeap[Request]
	// arrivals holds each *entry, the oldest first.
	arrivals     list.List
	arrivalCount uint64
	queuedBytes  int64
	// virtualBytes is the clock of the tags: what a flow that was always active would have been served.
	virtualBytes    int64
	overtakingBytes int64
}

type entry[Request any] struct {
	request     Request
	byteCount   int64
	isRefusable bool
	queuedAt    time.Time
	serial      uint64
	flow        *flow[Request]
	arrival     *list.Element
}

type flow[Request any] struct {
	entries []*entry[Request]
	// startTag is the virtualBytes at which the service of the first entry begins.
	startTag int64
	// wasRefused keeps startTag for the retry, or a large append would never get its turn.
	wasRefused bool
	emptiedAt  time.Time
	heapIndex  int
}

func (f *flow[Request]) getFinishTag() int64 { return f.startTag + f.entries[0].byteCount }

// IsEmpty reports whether no append waits.
func (q *Queue[Request]) IsEmpty() bool { return len(q.active) == 0 }

// GetBytes returns the size of the appends that wait.
func (q *Queue[Request]) GetBytes() int64 { return q.queuedBytes }

// HasProducer reports whether an append of producer waits.
func (q *Queue[Request]) HasProducer(producer ids.ProducerID) bool {
	f := q.flows[producer]
	return f != nil && len(f.entries) > 0
}

// Push adds an append. TakeExpired returns it only if it isRefusable.
func (q *Queue[Request]) Push(now time.Time, producer ids.ProducerID, request Request, byteCount int, isRefusable bool) {
	f := q.getFlow(now, producer)
	q.arrivalCount++
	added := &entry[Request]{request: request, byteCount: int64(byteCount), isRefusable: isRefusable, queuedAt: now, serial: q.arrivalCount, flow: f}
	added.arrival = q.arrivals.PushBack(added)
	q.queuedBytes += added.byteCount
	f.entries = append(f.entries, added)
	if len(f.entries) > 1 {
		return
	}
	f.startTag = q.chooseStartTag(f, added.byteCount)
	heap.Push(&q.active, f)
}

// chooseStartTag is for a flow that becomes active with an append of byteCount.
func (q *Queue[Request]) chooseStartTag(f *flow[Request], byteCount int64) int64 {
	frontTag := q.virtualBytes
	if !q.IsEmpty() {
		frontTag = min(frontTag, q.active[0].getFinishTag())
	}
	switch {
	case byteCount <= SmallAppendBytes && f.startTag <= q.virtualBytes && q.overtakingBytes < maxOvertakingBytes:
		// Hundreds of large appends can be due at once, and a light writer must not wait for them all.
		q.overtakingBytes += byteCount
		return frontTag - byteCount - 1
	case f.wasRefused:
		return max(f.startTag, frontTag-byteCount)
	default:
		return max(f.startTag, q.virtualBytes)
	}
}

func (q *Queue[Request]) getFlow(now time.Time, producer ids.ProducerID) *flow[Request] {
	if now.Sub(q.sweptAt) >= flowLifetime {
		q.sweptAt = now
		maps.DeleteFunc(q.flows, func(_ ids.ProducerID, f *flow[Request]) bool {
			return len(f.entries) == 0 && now.Sub(f.emptiedAt) >= flowLifetime
		})
	}
	if f := q.flows[producer]; f != nil {
		return f
	}
	f := new(flow[Request])
	if q.flows == nil {
		q.flows = map[ids.ProducerID]*flow[Request]{}
	}
	if producer != (ids.ProducerID{}) {
		q.flows[producer] = f
	}
	return f
}

// GetNextBytes returns the size of the append that Pop would return. The queue must not be empty.
func (q *Queue[Request]) GetNextBytes() int { return int(q.active[0].entries[0].byteCount) }

// Pop removes the append that would finish first if all flows were served at once. The queue must not be empty.
func (q *Queue[Request]) Pop(now time.Time) Request {
	f := q.active[0]
	first := f.entries[0]
	q.virtualBytes = max(q.virtualBytes+first.byteCount/int64(max(len(q.flows), len(q.active)))+1, f.startTag)
	f.startTag, f.wasRefused = f.startTag+first.byteCount, false
	if first.byteCount > SmallAppendBytes {
		q.overtakingBytes = 0
	}
	q.removeEntries(now, f, 1)
	return first.request
}

func (q *Queue[Request]) removeEntries(now time.Time, f *flow[Request], count int) {
	for _, removed := range f.entries[:count] {
		q.arrivals.Remove(removed.arrival)
		q.queuedBytes -= removed.byteCount
	}
	clear(f.entries[:count])
	if f.entries = f.entries[count:]; len(f.entries) > 0 {
		heap.Fix(&q.active, f.heapIndex)
		return
	}
	f.emptiedAt = now
	heap.Remove(&q.active, f.heapIndex)
}

// MeasureWait returns how long the oldest append has waited, or 0 if there is none.
func (q *Queue[Request]) MeasureWait(now time.Time) time.Duration {
	if q.IsEmpty() {
		return 0
	}
	return now.Sub(q.arrivals.Front().Value.(*entry[Request]).queuedAt)
}

// TakeExpired removes each refusable append that has waited for MaxWait, with the later ones of its producer, which depend on it.
func (q *Queue[Request]) TakeExpired(now time.Time) (requests []Request) {
	var expired []*flow[Request]
	for element := q.arrivals.Front(); element != nil; element = element.Next() {
		queued := element.Value.(*entry[Request])
		if now.Sub(queued.queuedAt) < MaxWait {
			break
		}
		if queued.isRefusable && queued == queued.flow.entries[0] {
			expired = append(expired, queued.flow)
		}
	}
	for _, f := range expired {
		for _, queued := range f.entries {
			requests = append(requests, queued.request)
		}
		f.wasRefused = true
		q.removeEntries(now, f, len(f.entries))
	}
	return requests
}

// TakeAll empties the queue, and returns its appends in order of arrival.
func (q *Queue[Request]) TakeAll() (requests []Request) {
	for element := q.arrivals.Front(); element != nil; element = element.Next() {
		requests = append(requests, element.Value.(*entry[Request]).request)
	}
	*q = Queue[Request]{}
	return requests
}

// flowHeap holds the flows that have an entry, by the tag at which the first would finish. It implements heap.Interface.
type flowHeap[Request any] []*flow[Request]

func (h *flowHeap[Request]) Len() int { return len(*h) }

func (h *flowHeap[Request]) Less(leftIndex, rightIndex int) bool {
	left, right := (*h)[leftIndex], (*h)[rightIndex]
	order := cmp.Compare(left.getFinishTag(), right.getFinishTag())
	return order < 0 || order == 0 && left.entries[0].serial < right.entries[0].serial
}

func (h *flowHeap[Request]) Swap(left, right int) {
	flows := *h
	flows[left], flows[right] = flows[right], flows[left]
	flows[left].heapIndex, flows[right].heapIndex = left, right
}

func (h *flowHeap[Request]) Push(element any) {
	f := element.(*flow[Request])
	f.heapIndex, *h = len(*h), append(*h, f)
}

func (h *flowHeap[Request]) Pop() any {
	last := len(*h) - 1
	f := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return f
}
