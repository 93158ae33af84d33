package wait

import "sync"

// Broadcast wakes any number of goroutines. To miss no event, subscribe first,
// then check the condition, then wait.
type Broadcast struct {
	mutex sync.Mutex
	next  chan struct{}
}

// Subscribe returns a channel that the next WakeAll closes.
func (b *Broadcast) Subscribe() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next == nil {
		b.next = make(chan struct{})
	}
	return b.next
}

// WakeAll closes the channel of the current subscribers.
func (b *Broadcast) WakeAll() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next != nil {
		close(b.next)
		b.next = nil
	}
}
