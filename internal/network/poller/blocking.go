package poller

import (
	"runtime"
	"time"
)

// MaxBlockedTime is how long a call of CallBlocking may keep a poller from its work.
const MaxBlockedTime = 10 * time.Millisecond

var startTime = time.Now()

// CallBlocking runs, from FinishRound, a system call that almost never blocks. If it does block,
// the next Wake after MaxBlockedTime continues the poller on a new goroutine, with a new round,
// and CallBlocking never returns. So call must not use the poller's state.
func (g *Group) CallBlocking(pollerIndex int, call func()) {
	p, since := g.pollers[pollerIndex], int64(time.Since(startTime))
	p.blockedSince.Store(since)
	if call(); !p.blockedSince.CompareAndSwap(since, 0) {
		runtime.Goexit()
	}
}

func (p *poller) replaceIfBlocked() {
	if since := p.blockedSince.Load(); since != 0 && time.Since(startTime)-time.Duration(since) >= MaxBlockedTime && p.blockedSince.CompareAndSwap(since, 0) {
		go p.run()
	}
}
