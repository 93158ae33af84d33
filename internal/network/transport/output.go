package transport

import (
	"errors"
	"sync"
)

// maxPooledOutputBytes is the largest ciphertext buffer that is reused.
const maxPooledOutputBytes = 2 << 20

var outputPool = sync.Pool{New: func() any { return new([]byte) }}

// output collects the ciphertext of a socket. crypto/tls makes one blocking system call for each
// 16 KiB record, and cannot resume a write. Collecting lets a frame go out in one call, and lets
// a goroutine that must not block send what fits and leave the rest to another.
type output struct {
	mutex sync.Mutex
	// pending is nil unless ciphertext is being collected or sent. While it is set, whatever TLS
	// writes is added to it, so records stay in order.
	pending *[]byte
}

// Write implements net.Conn.
func (s *socket) Write(ciphertext []byte) (int, error) {
	s.runQueue.yield()
	s.output.mutex.Lock()
	if s.output.pending == nil {
		s.output.mutex.Unlock()
		if polled := s.polled.Load(); polled != nil {
			return (*polled).Write(ciphertext)
		}
		return s.writeAll(ciphertext)
	}
	defer s.output.mutex.Unlock()
	*s.output.pending = append(*s.output.pending, ciphertext...)
	return len(ciphertext), nil
}

// writeSome sends a prefix of data. Unless mayWait, it returns ErrWouldBlock instead of waiting.
func (s *socket) writeSome(data []byte, mayWait bool) (int, error) {
	if polled := s.polled.Load(); polled != nil {
		return (*polled).WriteSome(data, mayWait)
	}
	return s.runtime.WriteSome(data, mayWait)
}

func (s *socket) writeAll(data []byte) (sentBytes int, err error) {
	for sentBytes < len(data) && err == nil {
		var byteCount int
		byteCount, err = s.writeWhileAdvancing(data[sentBytes:])
		sentBytes += byteCount
	}
	return sentBytes, err
}

// tryFlush sends as much pending output as fits. The caller holds output.mutex.
func (s *socket) tryFlush() (isComplete bool, err error) {
	pending := s.output.pending
	byteCount, err := s.writeSome(*pending, false)
	if errors.Is(err, ErrWouldBlock) {
		err = nil
	}
	if *pending = (*pending)[:copy(*pending, (*pending)[byteCount:])]; len(*pending) > 0 {
		return false, err
	}
	s.output.release()
	return true, nil
}

// flush blocks until the kernel has taken the pending output.
func (s *socket) flush() error {
	s.output.mutex.Lock()
	defer s.output.mutex.Unlock()
	if s.output.pending == nil {
		return nil
	}
	defer s.output.release()
	for sentBytes := 0; sentBytes < len(*s.output.pending); {
		unsent := (*s.output.pending)[sentBytes:]
		s.output.mutex.Unlock()
		byteCount, err := s.writeAll(unsent)
		s.output.mutex.Lock()
		if err != nil {
			return err
		}
		sentBytes += byteCount
	}
	return nil
}

func (c *Conn) getSocket() *socket {
	underlying, _ := c.NetConn().(*socket)
	return underlying
}

func (o *output) startCollecting() {
	if o.pending == nil {
		o.pending, _ = outputPool.Get().(*[]byte)
	}
}

func (o *output) release() {
	if cap(*o.pending) <= maxPooledOutputBytes {
		*o.pending = (*o.pending)[:0]
		outputPool.Put(o.pending)
	}
	o.pending = nil
}
