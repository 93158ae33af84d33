package transport

import (
	"slices"
	"sync"
)

// sender admits one writer at a time to a connection. Every write of a Conn passes through it,
// so the bytes of one call are contiguous in the stream, whichever goroutines call.
type sender struct {
	// writing is held throughout a call, even while it blocks.
	writing sync.Mutex

	mutex sync.Mutex
	// deferred is the plaintext of the calls of TrySend that found another writer at work.
	deferred []byte
}

// Write is Send, as an io.Writer.
func (c *Conn) Write(data []byte) (int, error) {
	if c.getSocket().polled.Load() != nil {
		return c.tlsConn.Write(data)
	}
	if err := c.Send(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Send writes parts, and blocks until the kernel has taken them. It makes one system call
// for each MiB. A frame that takes several calls needs a connection with no other caller.
func (c *Conn) Send(parts ...[]byte) error {
	c.sender.writing.Lock()
	defer c.sender.writing.Unlock()
	if err := c.encryptDeferred(); err != nil {
		return err
	}
	s := c.getSocket()
	for _, part := range parts {
		for len(part) > 0 {
			// A very large part goes out in pieces, to bound the copy.
			piece := part[:min(len(part), maxPooledOutputBytes/2)]
			if err := c.encrypt(piece); err != nil {
				return err
			}
			if part = part[len(piece):]; len(part) > 0 {
				if err := s.flush(); err != nil {
					return err
				}
			}
		}
	}
	return s.flush()
}

// TrySend is Send without blocking, and does not retain data. Unless isComplete, the caller
// must arrange for FinishSend.
func (c *Conn) TrySend(data []byte) (isComplete bool, err error) {
	if !c.sender.writing.TryLock() {
		c.sender.mutex.Lock()
		defer c.sender.mutex.Unlock()
		c.sender.deferred = append(c.sender.deferred, data...)
		return false, nil
	}
	defer c.sender.writing.Unlock()
	if err := c.encryptDeferred(); err != nil {
		return false, err
	}
	if err := c.encrypt(data); err != nil {
		return false, err
	}
	s := c.getSocket()
	s.output.mutex.Lock()
	defer s.output.mutex.Unlock()
	return s.tryFlush()
}

// FinishSend blocks until the kernel has taken what TrySend left.
func (c *Conn) FinishSend() error { return c.Send() }

func (c *Conn) encryptDeferred() error {
	c.sender.mutex.Lock()
	deferred := c.sender.deferred
	c.sender.deferred = nil
	c.sender.mutex.Unlock()
	if len(deferred) == 0 {
		return nil
	}
	return c.encrypt(deferred)
}

// encrypt adds the ciphertext of data to the socket's output, and never blocks.
func (c *Conn) encrypt(data []byte) error {
	collected := &c.getSocket().output
	collected.mutex.Lock()
	collected.startCollecting()
	// Growing by one TLS record at a time would allocate five times the total.
	*collected.pending = slices.Grow(*collected.pending, len(data)+len(data)/128)
	collected.mutex.Unlock()
	_, err := c.tlsConn.Write(data)
	return err
}
