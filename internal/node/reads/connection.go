package reads

import (
	"context"
	"errors"
	"io"
	"math"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// deliveryTimeout is when a reader that takes no data loses its connection. A
// client resumes where it was.
const deliveryTimeout = 10 * time.Second

const maxRequestBytes = 16 << 10

// ReadFunc answers one request from a Service.
type ReadFunc func(context.Context, *Service) error

// RunRead calls read with the Service of the log of request, for as long as client may read that. Otherwise it returns a *wire.Error.
type RunRead func(ctx context.Context, client *pki.Identity, request *wire.ReadRequest, read ReadFunc) error

// NewConnHandler returns the handler of wire.ServiceRead.
func NewConnHandler(runRead RunRead) func(context.Context, *transport.Conn) {
	return func(ctx context.Context, conn *transport.Conn) { serveConn(ctx, conn, runRead) }
}

// serveConn answers a connection's requests in turn. It keeps reading during
// each, to notice when the client disconnects.
func serveConn(ctx context.Context, conn *transport.Conn, runRead RunRead) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	requests := make(chan *wire.ReadRequest)
	go func() {
		defer close(requests)
		for ctx.Err() == nil {
			request, err := receiveReadRequest(conn)
			if err != nil {
				cancel(err)
				return
			}
			select {
			case requests <- request:
			case <-ctx.Done():
			}
		}
	}()
	for request := range requests {
		err := runRead(ctx, &conn.Peer, request, func(ctx context.Context, service *Service) error {
			return service.read(ctx, *request, &frameSink{conn: conn}, true, false)
		})
		if finishRead(conn, err) != nil {
			return
		}
	}
	if refusal, ok := errors.AsType[*wire.Error](context.Cause(ctx)); ok {
		conn.Refuse(refusal)
	}
}

// finishRead sends the result of a read. It returns an error if the connection must end.
func finishRead(conn *transport.Conn, err error) error {
	var last wire.Message = wire.Signal(wire.TypeReadEnd)
	if refusal, ok := errors.AsType[*wire.Error](err); ok {
		last = refusal
	} else if err != nil {
		return err
	}
	return errors.Join(err, conn.SetWriteDeadline(time.Now().Add(deliveryTimeout)), wire.WriteMessage(conn, last))
}

// frameSink is the wire.ReadSink of the native protocol.
type frameSink struct {
	conn   *transport.Conn
	prefix []byte

	// mutex serializes Send with the keepalives, and guards the fields below.
	mutex    sync.Mutex
	deadline transport.RollingDeadline
	sentAt   time.Time
	// unsentBytes is the rest of the current frame.
	unsentBytes int
}

func (f *frameSink) Encode(data *wire.ReadData, output io.Writer) error {
	f.prefix = data.AppendPrefix(f.prefix[:0], len(data.Batches))
	if _, err := output.Write(f.prefix); err != nil {
		return err
	}
	_, err := output.Write(data.Batches)
	return err
}

func (f *frameSink) Send(piece []byte) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.sendLocked(piece)
}

func (f *frameSink) sendLocked(piece []byte) error {
	if f.unsentBytes == 0 && len(piece) < wire.FrameHeaderSize {
		f.unsentBytes = math.MaxInt // No later frame boundary is known.
	} else if f.unsentBytes == 0 {
		_, bodyBytes := wire.ParseFrameHeader([wire.FrameHeaderSize]byte(piece))
		f.unsentBytes = wire.FrameHeaderSize + bodyBytes
	}
	f.unsentBytes, f.sentAt = f.unsentBytes-len(piece), time.Now()
	if err := f.deadline.Extend(deliveryTimeout, f.conn.SetWriteDeadline); err != nil {
		return err
	}
	return f.conn.Send(piece)
}

func receiveReadRequest(conn *transport.Conn) (*wire.ReadRequest, error) {
	frameType, body, err := conn.Frames.ReadFrame(maxRequestBytes)
	if err != nil {
		return nil, err
	}
	if frameType != wire.TypeReadRequest {
		return nil, wire.NewError(wire.CodeMalformed, "frame type %d is not a read request", frameType)
	}
	return wire.ParseJSON[wire.ReadRequest](body)
}
