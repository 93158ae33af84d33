package receiver

import (
	"bytes"
	"context"
	"io"
	"sync"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// maxBufferedRecords bounds the memory of an embeddedReader: a record has at most 128 KiB of WAL.
	maxBufferedRecords = 64
	// maxPendingBytes is what an embeddedPipeline submits ahead of its results, as a client's connection may.
	maxPendingBytes = 8 << 20
)

// embeddedLog is the receiverLog of the primary's own replica.
type embeddedLog struct{ Replica }

// NewReader honors only From and Count, which must be positive and name saved records.
func (l embeddedLog) NewReader(options client.ReadOptions) logview.RecordReader {
	return &embeddedReader{replica: l.Replica, next: options.From, remainingCount: options.Count}
}

func (l embeddedLog) DescribePrimary(ctx context.Context) (*wire.ReceiverStatus, error) {
	return l.ReportReceiver(ctx, wire.ReceiverStatus{State: wire.ReceiverNodeQuery})
}

// embeddedReader is a recordReader, and the wire.ReadSink of its own reads.
type embeddedReader struct {
	replica Replica
	// next and remainingCount describe the records after the buffered ones.
	next           *client.Offset
	remainingCount uint64
	buffered       []client.Record
	savedOffset    client.Offset
}

func (r *embeddedReader) Next(ctx context.Context) (client.Record, error) {
	if len(r.buffered) == 0 && r.remainingCount > 0 {
		if err := r.replica.Read(ctx, wire.ReadRequest{From: r.next, Count: min(r.remainingCount, maxBufferedRecords), Follow: true}, r); err != nil {
			return client.Record{}, err
		}
	}
	if len(r.buffered) == 0 {
		return client.Record{}, io.EOF
	}
	first := r.buffered[0]
	r.buffered = r.buffered[1:]
	return first, nil
}

// Encode buffers the records of data, and has no output.
func (r *embeddedReader) Encode(data *wire.ReadData, _ io.Writer) error {
	r.savedOffset = data.SavedOffset
	for batch, err := range record.Batches(data.Batches) {
		if err == nil {
			err = batch.Verify()
		}
		if err != nil {
			return err
		}
		for offset, content := range batch.Records() {
			if offset >= data.From && offset < data.To {
				r.buffered = append(r.buffered, client.Record{
					Offset: offset, Term: batch.Term, Time: time.Unix(0, batch.UnixNano), Data: bytes.Clone(content),
				})
				r.next, r.remainingCount = new(offset+1), r.remainingCount-1
			}
		}
	}
	return nil
}

func (*embeddedReader) Send([]byte) error               { return nil }
func (*embeddedReader) GetNode() string                 { return "" }
func (r *embeddedReader) GetSavedOffset() client.Offset { return r.savedOffset }
func (*embeddedReader) Close()                          {}

// embeddedPipeline never retries, yet it needs a producer's sequence numbers. Offsets alone do not
// keep a prefix: if a fence takes the offset of one append, the next one's condition holds.
type embeddedPipeline struct {
	replica Replica
	ctx     context.Context //nolint:containedctx // As in client.Pipeline.
	source  *poller.Conn
	message wire.Append
	// start is the condition of the append at its offset.
	start wire.Condition

	mutex        sync.Mutex
	pendingCount int
	pendingBytes int
	failure      error
	// drained, if not nil, is closed when pendingCount reaches 0.
	drained chan struct{}
}

func (l embeddedLog) NewPipeline(ctx context.Context, source *poller.Conn, last client.Cursor) logview.Pipeline {
	return &embeddedPipeline{
		replica: l.Replica, ctx: ctx, source: source, start: wire.RequireLast(last),
		message: wire.Append{Producer: ids.NewProducerID(), NotBefore: wire.AnyOffset},
	}
}

// RunSource leaves input in the socket while the pipeline is full.
func (p *embeddedPipeline) RunSource(receiveMessage func() error) error {
	defer context.AfterFunc(p.ctx, p.source.Wake)()
	return p.replica.RunWALReader(p.source, func() error {
		for !p.isFull() || p.ctx.Err() != nil {
			if err := receiveMessage(); err != nil {
				return err
			}
		}
		return transport.ErrWouldBlock
	})
}

func (p *embeddedPipeline) isFull() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.pendingBytes >= maxPendingBytes
}

func (p *embeddedPipeline) AppendAt(expectedOffset client.Offset, done func(client.Offset, error), records ...[]byte) error {
	byteCount := 0
	for _, data := range records {
		byteCount += len(data)
	}
	p.mutex.Lock()
	failure := p.failure
	// Any positive count makes the primary require the previous sequence.
	p.message.UnresolvedCount = min(p.pendingCount, 1)
	p.pendingCount, p.pendingBytes = p.pendingCount+1, p.pendingBytes+byteCount
	p.mutex.Unlock()
	if failure == nil {
		condition := wire.RequireOffset(expectedOffset)
		if expectedOffset == p.start.ExpectedOffset {
			condition = p.start
		}
		p.message.Sequence++
		p.message.SetCondition(condition)
		failure = p.replica.StartWALAppend(p.message, records, func(result *wire.AppendResult) {
			var err error
			if result.Code != wire.CodeOK {
				err = &wire.Error{Code: result.Code, Message: result.Message}
			}
			done(result.Offset, err)
			p.finishAppend(byteCount, err)
		})
	}
	if failure != nil {
		p.finishAppend(byteCount, failure)
	}
	return failure
}

func (p *embeddedPipeline) finishAppend(byteCount int, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failure == nil {
		p.failure = err
	}
	if p.pendingCount--; p.pendingCount == 0 && p.drained != nil {
		close(p.drained)
	}
	if p.pendingBytes >= maxPendingBytes {
		p.source.Wake()
	}
	p.pendingBytes -= byteCount
}

// Close waits for the pending appends, or for the end of the pipeline's context.
func (p *embeddedPipeline) Close() error {
	defer p.replica.ReleaseProducer(p.message.Producer)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pendingCount > 0 {
		p.drained = make(chan struct{})
		p.mutex.Unlock()
		wait.Receive(p.ctx, p.drained)
		p.mutex.Lock()
	}
	return p.failure
}
