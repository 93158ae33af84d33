package node

import (
	"context"
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/transport"
	"github.com/epochlog/epochlog/internal/wire"
)

// serveRead answers a connection's requests in turn. It keeps reading during
// each, to notice when the client disconnects.
func (s *Server) serveRead(ctx context.Context, conn *transport.Conn) {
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
		if s.answerRead(ctx, conn, request) != nil {
			return
		}
	}
	if refusal, ok := errors.AsType[*wire.Error](context.Cause(ctx)); ok {
		conn.Refuse(refusal)
	}
}

// answerRead returns an error if the connection must end.
func (s *Server) answerRead(ctx context.Context, conn *transport.Conn, request *wire.ReadRequest) error {
	var prefix []byte
	err := s.Read(ctx, *request, func(data *wire.ReadData) error {
		if err := conn.SetWriteDeadline(time.Now().Add(deliveryTimeout)); err != nil {
			return err
		}
		prefix = data.AppendPrefix(prefix[:0])
		return sendInPieces(conn, prefix, data.Batches)
	})
	var last wire.Message = wire.Signal(wire.TypeReadEnd)
	if refusal, ok := errors.AsType[*wire.Error](err); ok {
		last = refusal
	} else if err != nil {
		return err
	}
	return errors.Join(err, conn.SetWriteDeadline(time.Now().Add(deliveryTimeout)), wire.WriteMessage(conn, last))
}

func receiveReadRequest(conn *transport.Conn) (*wire.ReadRequest, error) {
	frameType, body, err := conn.Frames.ReadFrame(maxHeadBytes)
	if err != nil {
		return nil, err
	}
	if frameType != wire.TypeReadRequest {
		return nil, wire.NewError(wire.CodeMalformed, "frame type %d is not a read request", frameType)
	}
	return wire.ParseJSON[wire.ReadRequest](body)
}
