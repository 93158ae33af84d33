package client

import (
	"runtime"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/network/transport"
)

// The first maxOwnReaders connections of a Client and its clones have a goroutine each, which
// answers soonest. With thousands, the scheduler would take several times as long as their
// replies, so the others share pollers, if minPollingCores leave a processor for those.
const (
	maxOwnReaders   = 64
	minPollingCores = 4
	// pollerTargetShare is low, because replies arrive in bursts, and an idle poller sleeps.
	pollerTargetShare = 0.3
)

// readerGroup reads the connections of a Client and its clones.
type readerGroup struct {
	busyPolls             bool
	mutex                 sync.Mutex
	ownCount, polledCount int
	// pollers is nil while polledCount is 0.
	pollers *poller.Group
}

// add returns the function that starts reading conn, and may block. From then on read is
// called for each new input, until it reports that the connection has failed. handleClosed follows the closing of its descriptor.
func (g *readerGroup) add(conn *transport.Conn, handleClosed func(), read func() (isOpen bool)) (start func()) {
	pollers := g.acquire()
	if pollers == nil {
		return func() {
			defer g.release(&g.ownCount)
			read()
			conn.Close()
			handleClosed()
		}
	}
	isOpen := true
	var socket *poller.Socket
	handle := func() {
		if isOpen && !read() {
			isOpen = false
			conn.Close()
			if socket != nil {
				socket.Post(handleClosed)
			} else {
				handleClosed()
			}
			g.release(&g.polledCount)
		}
	}
	socket, err := pollers.Adopt(conn, handle)
	if err != nil {
		conn.Close()
		return handle
	}
	return socket.Start
}

// acquire counts a connection, and returns its pollers, or nil if it gets a goroutine.
func (g *readerGroup) acquire() *poller.Group {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	coreCount := runtime.GOMAXPROCS(0)
	isPolled := (g.busyPolls || g.ownCount >= maxOwnReaders) && coreCount >= minPollingCores
	if isPolled && g.pollers == nil {
		// It fails only for lack of descriptors, which a goroutine does not need.
		options := poller.Options{PollerCount: coreCount / 2, TargetShare: pollerTargetShare}
		if g.busyPolls {
			options.GetWaitKind = func(int) poller.WaitKind { return poller.WaitForCompletion }
		}
		if g.pollers, _ = poller.NewGroup(options); g.pollers != nil {
			go g.pollers.Run()
		}
	}
	if !isPolled || g.pollers == nil {
		g.ownCount++
		return nil
	}
	g.polledCount++
	return g.pollers
}

// expectBurst prepares for input on every connection at once, within duration.
func (g *readerGroup) expectBurst(duration time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.pollers != nil {
		g.pollers.Expand(duration)
	}
}

func (g *readerGroup) release(count *int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if *count--; g.polledCount == 0 && g.pollers != nil {
		g.pollers.Stop()
		g.pollers = nil
	}
}
