package node

import (
	"sync"

	"github.com/epochlog/epochlog/internal/wait"
)

// signal wakes one goroutine. Raising it again before that goroutine has
// received has no further effect.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() { wait.Notify(s) }

// broadcast wakes any number of goroutines. To miss no event, subscribe first,
// then check the condition, then wait.
type broadcast struct {
	mutex sync.Mutex
	next  chan struct{}
}

// subscribe returns a channel that the next wakeAll closes.
func (b *broadcast) subscribe() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next == nil {
		b.next = make(chan struct{})
	}
	return b.next
}

func (b *broadcast) wakeAll() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next != nil {
		close(b.next)
		b.next = nil
	}
}
