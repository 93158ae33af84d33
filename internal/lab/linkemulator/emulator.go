// Package linkemulator is a TCP relay that adds delay, jitter, loss, bandwidth
// limits and partitions to the links between processes on one machine, without root.
//
// Each host has a port of its own on the emulator, which identifies the source
// of a connection. The dialer writes "TARGET_ADDRESS\n" and reads one byte:
// 'C' (connected), 'R' (the target refused) or 'D' (dial the target directly).
//
// A partition behaves as it does for TCP: nothing is reset, no byte or end of
// stream crosses it, senders meet backpressure, and whatever was sent is
// delivered in order if the connection outlives it.
package linkemulator

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	replyConnected = 'C'
	replyRefused   = 'R'
	replyDirect    = 'D'

	maxAddressBytes = 256
	acceptBackoff   = 10 * time.Millisecond
)

// Emulator relays connections between hosts. It is safe for concurrent use.
type Emulator struct {
	directLocal bool
	conditions  atomic.Pointer[conditions]
	hosts       sync.Map // address to Host
	updateMutex sync.Mutex

	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// New returns an emulator with ideal links. With directLocal, connections
// inside a site bypass it, so no link or partition applies to them.
func New(directLocal bool) *Emulator {
	emulator := &Emulator{directLocal: directLocal}
	emulator.lifetime, emulator.cancel = context.WithCancel(context.Background())
	emulator.conditions.Store(&conditions{egress: map[string]*Queue{}, replaced: make(chan struct{})})
	return emulator
}

// AddHost makes host a valid target, and relays the connections that it opens
// to listener. Close closes the listener.
func (e *Emulator) AddHost(host Host, listener net.Listener) {
	e.hosts.Store(host.Address, host)
	e.goroutines.Go(func() {
		<-e.lifetime.Done()
		_ = listener.Close()
	})
	e.goroutines.Go(func() {
		for e.lifetime.Err() == nil {
			connection, err := listener.Accept()
			if err != nil {
				time.Sleep(acceptBackoff)
				continue
			}
			e.goroutines.Go(func() { e.relayConnection(host, connection.(*net.TCPConn)) })
		}
	})
}

// SetLink shapes a link, including its open connections. Where links overlap,
// the latest applies.
func (e *Emulator) SetLink(link Link) {
	e.updateConditions(func(next *conditions) { next.setLink(link) })
}

// ResetLinks replaces every link by links.
func (e *Emulator) ResetLinks(links []Link) {
	e.updateConditions(func(next *conditions) {
		next.channels = nil
		for _, link := range links {
			next.setLink(link)
		}
	})
}

// SetEgress limits all that the named host sends, or with 0 lifts the limit. Its
// connections share one first-in, first-out queue, so a bulk transfer that fills
// the queue delays every other message by the queue's depth.
func (e *Emulator) SetEgress(name string, bytesPerSecond int64) {
	e.updateConditions(func(next *conditions) { next.egress[name] = &Queue{BytesPerSecond: bytesPerSecond} })
}

// AddPartition adds a partition to those in effect.
func (e *Emulator) AddPartition(partition Partition) {
	e.updateConditions(func(next *conditions) { next.partitions = append(next.partitions, partition) })
}

// Heal ends every partition. Links keep their shapes.
func (e *Emulator) Heal() {
	e.updateConditions(func(next *conditions) { next.partitions = nil })
}

// Close closes every listener and connection, and waits for the relays to end.
func (e *Emulator) Close() {
	e.cancel()
	e.goroutines.Wait()
}

func (e *Emulator) updateConditions(update func(*conditions)) {
	e.updateMutex.Lock()
	defer e.updateMutex.Unlock()
	previous := e.conditions.Load()
	next := &conditions{
		channels:   slices.Clone(previous.channels),
		partitions: slices.Clone(previous.partitions),
		egress:     maps.Clone(previous.egress),
		replaced:   make(chan struct{}),
	}
	update(next)
	e.conditions.Store(next)
	close(previous.replaced)
}

// path is one direction between two hosts. It caches its route, so it belongs
// to one goroutine.
type path struct {
	emulator       *Emulator
	source, target Host
	cached         route
}

func (p *path) getRoute() route {
	if current := p.emulator.conditions.Load(); current != p.cached.version {
		p.cached = current.resolveRoute(p.source, p.target)
	}
	return p.cached
}

// waitUntilOpen returns true once no partition blocks the path, or false if
// abandoned is closed while one does.
func (p *path) waitUntilOpen(abandoned <-chan struct{}) bool {
	for p.getRoute().blocked {
		select {
		case <-p.cached.version.replaced:
		case <-abandoned:
			return false
		}
	}
	return true
}
