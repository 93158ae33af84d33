package transport

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// One TLS connection is as fast as one core can encrypt and write. Stripes are further
// connections that carry one ordered stream of bytes, in pieces that take them in turn, so
// that each end works on several pieces at once. See journal/bulk-throughput.md.

const (
	// stripeTimeout is how long a stripe may withhold a piece that is due.
	stripeTimeout = 3 * time.Second
	// stripeTimeout is counted in steps of stripeCheckInterval, so that it leaves out idle time and pauses of this process.
	stripeCheckInterval = 100 * time.Millisecond
)

func (c *Conn) exportID() ([]byte, error) {
	return new(c.ConnectionState()).ExportKeyingMaterial("EXPERIMENTAL epochlog stripes", nil, 16)
}

// StripeWriter is the sending end of a connection's stripes. It has one caller at a time.
type StripeWriter struct {
	// lifetime ends with the first failure.
	lifetime context.Context //nolint:containedctx // Write implements io.Writer.
	stripes  [wire.StripeCount]chan outgoingPiece
	index    int
	// PieceBytes bounds a piece, which is of no use until all of it has arrived. It is at most wire.MaxStripePieceBytes.
	PieceBytes int
}

// outgoingPiece is a frame in parts, and what to call once they are no longer needed.
type outgoingPiece struct {
	parts   [][]byte
	release func()
}

// DialStripes opens the stripes of main, which was dialed to endpoint and is registered there.
// They last until ctx ends. If one fails after this call, it calls fail.
func (d *Dialer) DialStripes(ctx context.Context, endpoint wire.Endpoint, main *Conn, fail func(error)) (*StripeWriter, error) {
	id, err := main.exportID()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	w := &StripeWriter{lifetime: ctx, PieceBytes: wire.MaxStripePieceBytes}
	for index := range w.stripes {
		conn, err := d.joinStripe(ctx, endpoint, &wire.StripeJoin{Connection: id, Index: index})
		if err != nil {
			cancel(err)
			return nil, fmt.Errorf("open stripe %d to %s: %w", index, endpoint.Name, err)
		}
		w.stripes[index] = make(chan outgoingPiece)
		go func() {
			if err := sendPieces(ctx, conn, w.stripes[index]); ctx.Err() == nil {
				cancel(err)
				fail(fmt.Errorf("send on stripe %d: %w", index, err))
			}
		}()
	}
	context.AfterFunc(ctx, func() { cancel(nil) })
	return w, nil
}

func (d *Dialer) joinStripe(ctx context.Context, endpoint wire.Endpoint, join *wire.StripeJoin) (*Conn, error) {
	conn, err := d.Dial(ctx, endpoint, wire.ServiceStripe)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if err = conn.SetReadDeadline(time.Now().Add(handshakeTimeout)); err == nil {
		err = wire.WriteMessage(conn, join)
	}
	if err == nil {
		_, _, err = conn.Frames.ReadFrame(maxHelloBytes)
	}
	return conn, err
}

func sendPieces(ctx context.Context, conn *Conn, pieces <-chan outgoingPiece) error {
	for {
		select {
		case piece := <-pieces:
			if err := conn.Send(piece.parts...); err != nil {
				return err
			}
			piece.release()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// WriteParts sends parts from their own memory, and calls release once it has, unless a
// stripe fails. It blocks only while the next stripe is busy with its last piece.
func (w *StripeWriter) WriteParts(parts [][]byte, release func()) error {
	var referenceCount atomic.Int64
	dropReference := func() {
		if referenceCount.Add(-1) == 0 {
			release()
		}
	}
	referenceCount.Add(1)
	defer dropReference()
	for piece := range splitIntoPieces(parts, w.PieceBytes) {
		referenceCount.Add(1)
		select {
		case w.stripes[w.index] <- outgoingPiece{piece, dropReference}:
			w.index = (w.index + 1) % wire.StripeCount
		case <-w.lifetime.Done():
			return context.Cause(w.lifetime)
		}
	}
	return nil
}

// splitIntoPieces iterates over the parts of frames that carry the bytes of parts.
func splitIntoPieces(parts [][]byte, pieceBytes int) iter.Seq[[][]byte] {
	return func(yield func([][]byte) bool) {
		piece, byteCount := [][]byte{nil}, 0
		yieldPiece := func() bool {
			piece[0] = wire.AppendStripePiecePrefix(nil, byteCount)
			return yield(piece)
		}
		for _, part := range parts {
			for data := range slices.Chunk(part, pieceBytes) {
				if byteCount+len(data) > pieceBytes {
					if !yieldPiece() {
						return
					}
					piece, byteCount = [][]byte{nil}, 0
				}
				piece, byteCount = append(piece, data), byteCount+len(data)
			}
		}
		if byteCount > 0 {
			yieldPiece()
		}
	}
}

// Write is WriteParts for a copy of data.
func (w *StripeWriter) Write(data []byte) (int, error) {
	copied, _ := outputPool.Get().(*[]byte)
	*copied = append(*copied, data...)
	return len(data), w.WriteParts([][]byte{*copied}, func() {
		if *copied = (*copied)[:0]; cap(*copied) <= maxPooledOutputBytes {
			outputPool.Put(copied)
		}
	})
}

// StripeRegistry joins accepted stripes to their connections. The zero value is ready for use.
type StripeRegistry struct{ readers sync.Map }

// StripeReader is the receiving end of a connection's stripes. It has one caller at a time.
type StripeReader struct {
	// lifetime ends with the first failure.
	lifetime context.Context //nolint:containedctx // Read implements io.Reader.
	fail     context.CancelCauseFunc
	stripes  [wire.StripeCount]stripeBuffer
	isJoined [wire.StripeCount]atomic.Bool
	index    int
	// unread is the rest of the piece of the stripe at index.
	unread []byte
	// IsReadingAhead suspends stripeTimeout, while the sender has announced no further bytes. Any goroutine may set it.
	IsReadingAhead atomic.Bool
}

// stripeBuffer lends a stripe's one piece to the StripeReader.
type stripeBuffer struct {
	full  chan []byte
	empty chan struct{}
}

// Register accepts stripes for main until ctx ends.
func (s *StripeRegistry) Register(ctx context.Context, main *Conn) (*StripeReader, error) {
	id, err := main.exportID()
	if err != nil {
		return nil, err
	}
	r := new(StripeReader)
	for index := range r.stripes {
		r.stripes[index] = stripeBuffer{full: make(chan []byte, 1), empty: make(chan struct{}, 1)}
	}
	r.lifetime, r.fail = context.WithCancelCause(ctx)
	s.readers.Store(string(id), r)
	context.AfterFunc(r.lifetime, func() { s.readers.Delete(string(id)) })
	return r, nil
}

// ServeConn is the handler of wire.ServiceStripe.
func (s *StripeRegistry) ServeConn(ctx context.Context, conn *Conn) {
	r, index, err := s.acceptJoin(conn)
	if err != nil {
		conn.Refuse(wire.NewError(wire.CodeMalformed, "cannot join a stripe: %v", err))
		return
	}
	defer context.AfterFunc(r.lifetime, func() { _ = conn.Close() })()
	conn.BufferInput()
	if err = wire.WriteMessage(conn, wire.Signal(wire.TypeKeepalive)); err == nil {
		err = r.stripes[index].receivePieces(ctx, conn)
	}
	r.fail(fmt.Errorf("receive on stripe %d: %w", index, err))
}

func (s *StripeRegistry) acceptJoin(conn *Conn) (*StripeReader, int, error) {
	defer time.AfterFunc(handshakeTimeout, func() { _ = conn.Close() }).Stop()
	body, err := readFrameOfType(conn, wire.TypeStripeJoin, maxHelloBytes)
	if err != nil {
		return nil, 0, err
	}
	join, err := wire.ParseJSON[wire.StripeJoin](body)
	if err != nil {
		return nil, 0, err
	}
	registered, _ := s.readers.Load(string(join.Connection))
	r, isOpen := registered.(*StripeReader)
	if !isOpen || join.Index < 0 || join.Index >= wire.StripeCount || r.isJoined[join.Index].Swap(true) {
		return nil, 0, fmt.Errorf("no open connection of that ID lacks stripe %d", join.Index)
	}
	return r, join.Index, nil
}

func readFrameOfType(conn *Conn, expected wire.Type, maxBytes int) ([]byte, error) {
	frameType, body, err := conn.Frames.ReadFrame(maxBytes)
	if err == nil && (frameType != expected || len(body) == 0) {
		err = fmt.Errorf("frame has type %d and %d bytes, expected type %d and a body", frameType, len(body), expected)
	}
	return body, err
}

func (b stripeBuffer) receivePieces(ctx context.Context, conn *Conn) error {
	for {
		piece, err := readFrameOfType(conn, wire.TypeStripePiece, wire.MaxStripePieceBytes)
		if err != nil {
			return err
		}
		b.full <- piece
		select {
		case <-b.empty:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Read fails if bytes that the sender has announced do not arrive.
func (r *StripeReader) Read(buffer []byte) (int, error) {
	stripe := r.stripes[r.index]
	for overdueTime := time.Duration(0); len(r.unread) == 0; {
		select {
		case r.unread = <-stripe.full:
		case <-r.lifetime.Done():
			return 0, context.Cause(r.lifetime)
		case <-time.After(stripeCheckInterval):
			if overdueTime += stripeCheckInterval; r.IsReadingAhead.Load() {
				overdueTime = 0
			} else if overdueTime > stripeTimeout {
				return 0, fmt.Errorf("stripe %d has delivered no piece for %s", r.index, stripeTimeout)
			}
		}
	}
	byteCount := copy(buffer, r.unread)
	if r.unread = r.unread[byteCount:]; len(r.unread) == 0 {
		stripe.empty <- struct{}{}
		r.index = (r.index + 1) % wire.StripeCount
	}
	return byteCount, nil
}
