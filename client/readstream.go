package client

import (
	"context"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/transport"
	"github.com/epochlog/epochlog/internal/wire"
)

// readStream is one connection that carries one read.
type readStream struct {
	node         string
	conn         *transport.Conn
	frames       *wire.Reader
	timeout      time.Duration
	stopWatching func() bool
}

func newReadStream(lifetime context.Context, node string, conn *transport.Conn) *readStream {
	stream := &readStream{node: node, conn: conn, stopWatching: context.AfterFunc(lifetime, func() { conn.Close() })}
	stream.frames = wire.NewReader(stream)
	return stream
}

// Read times out on silence, however long a large frame takes on a slow link.
func (s *readStream) Read(buffer []byte) (int, error) {
	if err := s.conn.SetReadDeadline(time.Now().Add(s.timeout)); err != nil {
		return 0, err
	}
	return s.conn.Read(buffer)
}

func (s *readStream) receive(ctx context.Context, timeout time.Duration) (wire.ReadData, error) {
	defer context.AfterFunc(ctx, func() { s.conn.Close() })()
	s.timeout = timeout
	frameType, body, err := s.frames.ReadFrame(wire.MaxFrameBytes)
	if err != nil {
		return wire.ReadData{}, err
	}
	if frameType != wire.TypeReadData {
		return wire.ReadData{}, fmt.Errorf("the stream ended early, with frame type %d", frameType)
	}
	return wire.ParseReadData(body)
}

func (s *readStream) close() {
	s.stopWatching()
	s.conn.Close()
}
