package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// idleStreamLifetime is how long a finished read's connection waits for the
// next, which spares a handshake in a search or a polling loop.
const idleStreamLifetime = 2 * time.Second

// partialFrameTimeout is the least timeout inside a frame, which the next connection would have to start again.
const partialFrameTimeout = 5 * time.Second

var errKeepalive = errors.New("the node is working on the next message")

// readStream is one connection that carries one read at a time.
type readStream struct {
	node         string
	conn         *transport.Conn
	revocations  *revocationLoader
	frames       *wire.Reader
	timeout      time.Duration
	stopWatching func() bool
	expiry       *time.Timer
	deadline     transport.RollingDeadline
	// isInFrame is true once a part of the current frame has arrived.
	isInFrame bool
	// offsetWait extends the timeout of the next frame only.
	offsetWait time.Duration
	// stallTimeout replaces a shorter timeout from a stall that the current read has outlasted until it reaches the saved offset.
	stallTimeout time.Duration
	// requestTime is just before the latest request was sent.
	requestTime time.Time
	// watch is for the context of the latest readFrame, or nil.
	watch *contextWatch
}

// contextWatch closes a connection if a context ends during a read. It outlasts
// the read, because registering with a context that many readers share is slow.
type contextWatch struct {
	done      <-chan struct{}
	stop      func() bool
	isReading atomic.Bool
}

func newReadStream(lifetime context.Context, node string, conn *transport.Conn, revocations *revocationLoader) *readStream {
	stream := &readStream{node: node, conn: conn, revocations: revocations, stopWatching: context.AfterFunc(lifetime, func() { conn.Close() })}
	stream.frames = wire.NewReader(stream)
	return stream
}

// Read times out on silence, however long a large frame or one TLS record takes on a slow link.
func (s *readStream) Read(buffer []byte) (int, error) {
	for {
		if err := s.deadline.Extend(s.timeout, s.conn.SetReadDeadline); err != nil {
			return 0, err
		}
		receivedBytes := s.conn.CountReceivedBytes()
		switch byteCount, err := s.conn.Read(buffer); {
		case byteCount > 0 || !errors.Is(err, os.ErrDeadlineExceeded):
			s.isInFrame = true
			return byteCount, err
		case s.conn.CountReceivedBytes() == receivedBytes && (!s.isInFrame || s.timeout >= partialFrameTimeout):
			return 0, err
		}
		s.timeout = max(s.timeout, partialFrameTimeout)
	}
}

func (s *readStream) readFrame(ctx context.Context, timeout time.Duration) (wire.Type, []byte, error) {
	if s.watch == nil || s.watch.done != ctx.Done() {
		s.stopContextWatch()
		watch := &contextWatch{done: ctx.Done()}
		s.watch, watch.stop = watch, context.AfterFunc(ctx, func() {
			if watch.isReading.Load() {
				s.conn.Close()
			}
		})
	}
	s.watch.isReading.Store(true)
	defer s.watch.isReading.Store(false)
	if err := ctx.Err(); err != nil {
		return 0, nil, err
	}
	s.timeout, s.isInFrame = timeout, false
	frameType, body, err := s.frames.ReadFrame(wire.MaxFrameBytes)
	return frameType, body, cmp.Or(s.revocations.checkConnection(s.conn), err)
}

func (s *readStream) receive(ctx context.Context, timeout time.Duration) (wire.ReadData, error) {
	frameType, body, err := s.readFrame(ctx, timeout)
	if err != nil {
		return wire.ReadData{}, err
	}
	if frameType == wire.TypeKeepalive {
		return wire.ReadData{}, errKeepalive
	} else if frameType != wire.TypeReadData {
		return wire.ReadData{}, fmt.Errorf("the stream ended early, with frame type %d", frameType)
	}
	return wire.ParseReadData(body)
}

func (s *readStream) stopContextWatch() {
	if s.watch != nil {
		s.watch.stop()
	}
}

func (s *readStream) close() {
	s.stopContextWatch()
	s.stopWatching()
	s.conn.Close()
}

// streamPool holds the connections of finished reads, newest last.
type streamPool struct {
	mutex   sync.Mutex
	streams []*readStream
}

// put takes a stream whose records have all arrived.
func (p *streamPool) put(stream *readStream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.streams = append(p.streams, stream)
	stream.expiry = time.AfterFunc(idleStreamLifetime, func() {
		if p.remove(func(other *readStream) bool { return other == stream }) != nil {
			stream.close()
		}
	})
}

// remove returns the newest stream that matches, or nil.
func (p *streamPool) remove(matches func(*readStream) bool) *readStream {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, stream := range slices.Backward(p.streams) {
		if matches(stream) {
			stream.expiry.Stop()
			p.streams = slices.Delete(p.streams, index, index+1)
			return stream
		}
	}
	return nil
}

// take returns a stream to node that is ready for a request, or nil.
func (p *streamPool) take(ctx context.Context, node string, timeout time.Duration) *readStream {
	stream := p.remove(func(idle *readStream) bool { return idle.node == node })
	if stream == nil {
		return nil
	}
	if frameType, _, err := stream.readFrame(ctx, timeout); err == nil && frameType == wire.TypeReadEnd {
		return stream
	}
	stream.close()
	return nil
}

// getLatestNode returns the node of the newest stream, or "".
func (p *streamPool) getLatestNode() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.streams) == 0 {
		return ""
	}
	return p.streams[len(p.streams)-1].node
}
