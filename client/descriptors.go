package client

import (
	"context"
	"sync"

	"github.com/epochlog/epochlog/internal/wait"
)

// descriptorBudget makes a dial wait for connections that are still closing. The sessions stay
// within the limit on links, but on a busy machine a socket outlives its link for long.
type descriptorBudget struct {
	mutex sync.Mutex
	// balance is negative while connections use more descriptors than their Clients own.
	balance int64
	raised  wait.Broadcast
}

func (b *descriptorBudget) add(count int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.balance += count
	b.raised.WakeAll()
}

// acquire takes one descriptor, which may be among sharedCount that no Client owns. It returns false if ctx ends first.
func (b *descriptorBudget) acquire(ctx context.Context, sharedCount int64) bool {
	b.mutex.Lock()
	for b.balance <= -sharedCount {
		raised := b.raised.Subscribe()
		if b.mutex.Unlock(); !wait.Receive(ctx, raised) {
			return false
		}
		b.mutex.Lock()
	}
	defer b.mutex.Unlock()
	b.balance--
	return true
}
