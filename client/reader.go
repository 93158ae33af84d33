package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// unbounded is the end of a Reader that follows, or has not yet learned its end.
const unbounded Offset = math.MaxUint64

// ReadOptions selects what a Reader returns, and from where. The zero value
// reads every retained record that was saved before the first call of Next.
type ReadOptions struct {
	// From is the first offset to read. Nil means the first retained one.
	From *Offset
	// After, unless it is zero, replaces From: the read resumes after that record.
	// It fails with [ErrDiverged] if a failover with data loss removed the record,
	// or it is another cluster's, where From would skip the new records at the offsets that were reused.
	// A cursor of another log gives [ErrWrongLog].
	After Cursor
	// Since, if From and After are not set, starts at the first record whose Time is not before it.
	// It fails with [ErrReleased] if records of that time may have been released, and are not archived.
	Since time.Time
	// IncludeArchive makes a read without From, After or Since start at the oldest record
	// of the archive or of any member's history window. Those three reach such records by themselves.
	IncludeArchive bool
	// PrefersStored makes any other read without a start begin with the records that the node stores itself, if it has any.
	// A node that still copies its history then needs no other node.
	PrefersStored bool
	// Count, if positive, ends the read after that many records.
	Count uint64
	// Follow waits for new records instead of ending at the saved offset.
	Follow bool

	// Node restricts the read to one node, and Site to the nodes of one site.
	// Either works without a primary, and ends at the saved offset that the
	// node knows, which may be stale. So does AnyNode, which prefers standbys.
	Node    string
	Site    string
	AnyNode bool
	// MinOffset, if set, requires a node that has the record at that offset.
	MinOffset *Offset
	// MaxLag, if positive, requires a node that is provably no more stale.
	MaxLag time.Duration
	// AllowUnconfirmed accepts a node that has not confirmed its membership
	// since it started, as when the main site is lost.
	AllowUnconfirmed bool

	// Timeout, if positive, bounds each period in which no node serves the
	// read. Unlike a context's deadline, it does not limit a wait for records.
	Timeout time.Duration
}

// Record is one saved record.
type Record struct {
	Offset Offset
	// Term is that of the primary which sequenced the record.
	Term Term
	// Time is the primary's wall clock when it sequenced the record.
	Time time.Time
	// Data is valid until the next call of Next or Close.
	Data []byte
	// IsContinued is true if the next record was stored atomically with this one. A reader that applies records only up to one
	// for which it is false never applies half of an append. Concurrent or pipelined appends of one Client may be stored as one.
	IsContinued bool

	source *Client
}

// Lag is how far a node is behind the primary: Records, Bytes, and Staleness,
// an upper bound on the age of any saved record that the node lacks.
type Lag = wire.Lag

// UnknownStaleness is the Staleness of a node that can prove no bound.
const UnknownStaleness = wire.UnknownStaleness

// Reader streams saved records in order. When its node fails or is cut off from the
// primary, it continues on another without a gap or repeat. It is not safe for concurrent use.
type Reader struct {
	client  *Client
	options ReadOptions
	// lifetime ends when the Reader or its Client is closed, or the log is deleted.
	lifetime    context.Context //nolint:containedctx // It bounds a fetch, which outlives a call of Next.
	endLifetime context.CancelFunc
	// While isFetching, a goroutine runs fetchRecords, and owns the fields from stream on.
	isFetching  bool
	fetchResult chan error

	// statusMutex guards the writing of status, and its reading outside a fetch.
	statusMutex sync.Mutex
	status      readStatus

	stream *readStream
	// workDuration is how long a node last sent keepalives, until connect has accounted for it.
	workDuration time.Duration
	// next is the offset after the last decoded record. It and end are fixed
	// by the first node that answers, which sets hasStarted and startTime.
	next, end  Offset
	hasStarted bool
	startTime  time.Time
	// previousTerm is the term of the record before next, or 0 if unknown.
	previousTerm Term
	// previousCluster is that of ReadOptions.After, until a record has been read.
	previousCluster ClusterID
	// The spans from spanIndex on hold the bufferedCount records before next.
	spans         []span
	spanIndex     int
	bufferedCount int
}

// readStatus is the last answer of a node, and the failure that has delayed the read since.
type readStatus struct {
	node        string
	lag         Lag
	savedOffset Offset
	lastErr     error
}

// span is consecutive records of one append, still encoded, so that a message
// of tiny records takes no more memory than its bytes.
type span struct {
	payload     record.Payload
	recordCount int
	term        Term
	time        time.Time
	// isCut is true if the append has more records than the span, which ends with the read or the message.
	isCut bool
}

// NewReader returns a Reader, which connects at the first call of Next. The
// caller must close it.
func (c *Client) NewReader(options ReadOptions) *Reader {
	if options.After != (Cursor{}) {
		options.From = new(options.After.Offset + 1)
	}
	r := &Reader{client: c, options: options, fetchResult: make(chan error, 1), end: unbounded, previousTerm: options.After.Term, previousCluster: options.After.Cluster}
	r.lifetime, r.endLifetime = context.WithCancel(c.lifetime)
	return r
}

// Next returns the next record, or io.EOF at the end of the read. It blocks
// until a record arrives or ctx ends. After an error, a later call reconnects
// and resumes at the same record. If ctx ends, the Reader keeps waiting for that
// record in the background until it is closed, so any deadline makes progress.
func (r *Reader) Next(ctx context.Context) (Record, error) {
	if r.Buffered() == 0 {
		if err := r.awaitFetch(ctx); err != nil {
			return Record{}, err
		}
	}
	current := &r.spans[r.spanIndex]
	result := Record{Offset: r.next - Offset(r.bufferedCount), Term: current.term, Time: current.time, source: r.client}
	result.Data, current.payload = current.payload.Cut()
	r.bufferedCount--
	if current.recordCount--; current.recordCount == 0 {
		r.spanIndex++
	}
	result.IsContinued = current.recordCount > 0 || current.isCut
	return result, nil
}

// awaitFetch starts a fetch, unless one is left from an earlier call, and waits for its result.
func (r *Reader) awaitFetch(ctx context.Context) error {
	if !r.isFetching {
		if err := r.checkEnd(); err != nil {
			return err
		} else if ctx.Err() != nil {
			return getContextError(ctx)
		}
		r.isFetching, r.status.lastErr = true, nil
		go func() { r.fetchResult <- r.fetchRecords(r.lifetime) }()
	}
	select {
	case err := <-r.fetchResult:
		r.isFetching = false
		return err
	case <-ctx.Done():
		return r.explainDelay(getContextError(ctx))
	}
}

func (r *Reader) explainDelay(cause error) error {
	if !r.client.log.isBound() {
		return fmt.Errorf("%w: %w", cause, r.client.log.explainLookupDelay())
	}
	if lastErr := r.getStatus().lastErr; lastErr != nil {
		return fmt.Errorf("%w: %w", cause, lastErr)
	}
	return cause
}

// Buffered returns the number of records that Next can return without I/O.
func (r *Reader) Buffered() int {
	if r.isFetching {
		return 0
	}
	return r.bufferedCount
}

// GetNode returns the name of the node that answered last.
func (r *Reader) GetNode() string { return r.getStatus().node }

// GetLag returns that node's lag at the time of its last answer.
func (r *Reader) GetLag() Lag { return r.getStatus().lag }

// GetSavedOffset returns the end of what that node could serve at that time.
func (r *Reader) GetSavedOffset() Offset { return r.getStatus().savedOffset }

func (r *Reader) getStatus() readStatus {
	r.statusMutex.Lock()
	defer r.statusMutex.Unlock()
	return r.status
}

func (r *Reader) setStatus(status readStatus) {
	r.statusMutex.Lock()
	defer r.statusMutex.Unlock()
	r.status = status
}

func (r *Reader) setLastError(err error) {
	status := r.status
	status.lastErr = err
	r.setStatus(status)
}

// Close releases the Reader's connection.
func (r *Reader) Close() {
	if r.endLifetime(); r.isFetching {
		_ = <-r.fetchResult //nolint:staticcheck // Nobody waits for the result any more.
	}
	r.closeStream()
	r.isFetching, r.spans, r.bufferedCount = false, nil, 0
}

func (r *Reader) closeStream() {
	if r.stream != nil && r.hasStarted && r.next >= r.end {
		r.client.idleStreams.put(r.stream)
	} else if r.stream != nil {
		r.stream.close()
	}
	r.stream = nil
}

// getCloseCause returns ErrClosed or ErrLogDeleted once the lifetime has ended.
func (r *Reader) getCloseCause() error {
	if cause := context.Cause(r.lifetime); errors.Is(cause, ErrLogDeleted) {
		return cause
	}
	return ErrClosed
}

// checkEnd returns ErrClosed, ErrLogDeleted or io.EOF if there is nothing more to fetch.
func (r *Reader) checkEnd() error {
	switch {
	case r.lifetime.Err() != nil:
		return r.getCloseCause()
	case r.hasStarted && r.next >= r.end:
		r.closeStream()
		return io.EOF
	}
	return nil
}

// fetchRecords blocks until at least one record is buffered.
func (r *Reader) fetchRecords(ctx context.Context) error {
	stale := staleWatch{stopSearch: func() {}}
	defer func() { stale.stopSearch() }()
	for attempt := (readAttempt{}); r.bufferedCount == 0; {
		err := r.checkEnd()
		switch {
		case err != nil:
		case r.stream == nil:
			err = r.connect(ctx, &attempt)
		default:
			if failure := r.receiveMessage(ctx, wire.ReadHeartbeatInterval+attempt.getTimeout(), &attempt); failure == nil {
				attempt, r.workDuration = readAttempt{hasFallback: r.leaveStaleNode(&stale)}, 0
			} else if ctx.Err() == nil {
				err = r.recordFailure(&attempt, r.status.node, failure)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// receiveMessage applies one message of the stream, and closes the stream on failure.
func (r *Reader) receiveMessage(ctx context.Context, timeout time.Duration, attempt *readAttempt) error {
	startTime := time.Now()
	data, err := r.stream.receive(ctx, max(timeout+r.stream.offsetWait, r.stream.stallTimeout))
	for r.stream.offsetWait = 0; errors.Is(err, errKeepalive); {
		r.workDuration = time.Since(startTime)
		stallTimeout := max(r.stream.stallTimeout, attempt.getStallTimeout(r.options.Timeout))
		data, err = r.stream.receive(r.lifetime, max(timeout, stallTimeout)) //nolint:contextcheck // ReadOptions.Timeout does not apply to a node that is working.
		if time.Since(startTime)-r.workDuration > minReadTimeout {
			r.stream.stallTimeout = stallTimeout // The store's next object is probably as slow.
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			err = fmt.Errorf("it began the read and then fell silent, as when its disk or the archive's store stalls: %w", err)
		}
	}
	if err == nil {
		if data.To >= data.SavedOffset {
			r.stream.stallTimeout = 0 // The read has left the archive.
		}
		status := readStatus{node: r.stream.node, lag: data.Lag, savedOffset: data.SavedOffset}
		if err = r.applyMessage(data); err != nil {
			status.lastErr = r.status.lastErr
		}
		r.setStatus(status)
	}
	if err != nil {
		r.stream.close()
		r.stream = nil
	}
	return err
}

func (r *Reader) applyMessage(data wire.ReadData) error {
	options := &r.options
	if !r.hasStarted {
		if options.Follow && options.From == nil && !options.Since.IsZero() && data.From == data.To {
			return nil // Only a record of that time shows where the read starts.
		}
		r.setRange(data)
	}
	switch lacksRecords := !options.Follow && r.next < r.end && max(data.To, data.SavedOffset) <= r.next; {
	case !lacksRecords:
		return r.decodeMessage(data)
	case data.Lag.Staleness < r.stream.requestTime.Sub(r.startTime):
		return wire.NewError(wire.CodeDiverged, "offsets %d to %d were saved when the read began: a failover with data loss removed them", r.next, r.end-1)
	default:
		return wire.NewError(wire.CodeUnavailable, "it has saved records only before offset %d, and the read ends at offset %d", data.SavedOffset, r.end)
	}
}

// setRange fixes the range of the read from the first message.
func (r *Reader) setRange(first wire.ReadData) {
	r.hasStarted, r.startTime, r.next = true, time.Now(), first.From
	if r.options.From != nil {
		r.next = *r.options.From
	}
	if !r.options.Follow {
		r.end = first.SavedOffset
	}
	if count := Offset(r.options.Count); count > 0 && r.next < r.end {
		r.end = r.next + min(count, r.end-r.next)
	}
}

// decodeMessage verifies a message and buffers its records. It advances the Reader
// only if the whole message is valid.
func (r *Reader) decodeMessage(data wire.ReadData) error {
	if data.From != r.next {
		return fmt.Errorf("%w: the stream continues at offset %d, expected %d", record.ErrCorrupt, data.From, r.next)
	}
	next, end, term := r.next, min(data.To, r.end), r.previousTerm
	r.spans, r.spanIndex = r.spans[:0], 0
	for batch, err := range record.Batches(data.Batches) {
		if err == nil {
			err = batch.Verify()
		}
		if err != nil {
			return err
		}
		if reached := r.addSpans(batch, next, end); reached > next {
			next, term = reached, batch.Term
		}
	}
	if next < end {
		return fmt.Errorf("%w: the message lacks offset %d", record.ErrCorrupt, next)
	}
	if next > r.next {
		r.previousCluster = ""
	}
	r.bufferedCount, r.next, r.previousTerm = int(next-r.next), next, term
	return nil
}

// addSpans buffers the batch's records from next up to end, and returns the
// offset that it reached.
func (r *Reader) addSpans(batch record.Batch, next, end Offset) Offset {
	offset, sequenced := batch.Start.Offset, time.Unix(0, batch.UnixNano)
	for entry, err := range batch.Entries() {
		recordCount, _, payloadErr := entry.Payload.Measure()
		if err != nil || payloadErr != nil {
			break // The caller reports the missing records.
		}
		entryEnd := offset + Offset(recordCount)
		if last := min(entryEnd, end); offset <= next && next < last {
			for ; offset < next; offset++ {
				_, entry.Payload = entry.Payload.Cut()
			}
			r.spans = append(r.spans, span{
				payload: entry.Payload, recordCount: int(last - next), term: batch.Term, time: sequenced, isCut: last < entryEnd,
			})
			next = last
		}
		offset = entryEnd
	}
	return next
}
