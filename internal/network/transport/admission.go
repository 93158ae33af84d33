package transport

import (
	"cmp"
	"container/list"
	"sync"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// DefaultMaxConnections is the limit on client connections of a Server that sets none.
	DefaultMaxConnections = 50000
	// adminReserve is the number of connections beyond the limit that are open to the HTTP
	// requests of admins, so that an operator can inspect and repair a full server.
	adminReserve = 64
	// handshakeReserve is the number of handshakes that even a full server has room for.
	handshakeReserve = 256
	// reservedDescriptors covers both reserves, the cluster's connections and the log's files.
	reservedDescriptors = 1024
)

// connectionClass selects the limit that applies to an authenticated connection.
type connectionClass int

const (
	classClient connectionClass = iota
	classAdmin
	classCluster
)

// connectionTable holds a server's open sockets, and enforces the limits on their number.
type connectionTable struct {
	maxClients int
	// reserveDivisor, if above 1, shrinks adminReserve and handshakeReserve for a low RLIMIT_NOFILE.
	reserveDivisor int

	mutex sync.Mutex
	// pending holds the sockets that are not admitted yet, oldest first.
	pending     list.List
	entries     map[*socket]tableEntry
	clientCount int
}

type tableEntry struct {
	pending  *list.Element
	isClient bool
}

// computeConnectionLimit lowers the configured limit to what RLIMIT_NOFILE allows, so that
// clients can never take the descriptors that the log needs.
func computeConnectionLimit(configured int) (int, error) {
	descriptorCount, err := getDescriptorLimit()
	return min(cmp.Or(configured, DefaultMaxConnections), max(descriptorCount-reservedDescriptors, descriptorCount/4)), err
}

// computeReserveDivisor keeps the reserves at the share of RLIMIT_NOFILE that they have of reservedDescriptors.
func computeReserveDivisor() int {
	descriptorCount, _ := getDescriptorLimit() // computeConnectionLimit reports its error.
	return 1 + (reservedDescriptors-1)/max(descriptorCount, 1)
}

// addSocket records a new socket. In a full table it closes the oldest pending one instead of
// refusing the new one, so that idle sockets cannot keep an authenticated peer out.
func (t *connectionTable) addSocket(accepted *socket) {
	t.mutex.Lock()
	t.entries[accepted] = tableEntry{pending: t.pending.PushBack(accepted)}
	oldest := t.pending.Front().Value.(*socket)
	isFull := t.pending.Len()+t.clientCount > t.maxClients+(adminReserve+handshakeReserve)/t.reserveDivisor
	t.mutex.Unlock()
	if isFull {
		_ = oldest.Close()
	}
}

// admitSocket counts a pending socket against the limit of its class.
func (t *connectionTable) admitSocket(accepted *socket, class connectionClass) *wire.Error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry, isOpen := t.entries[accepted]
	if !isOpen || class == classClient && t.clientCount >= t.maxClients || class == classAdmin && t.clientCount >= t.maxClients+adminReserve/t.reserveDivisor {
		return wire.NewError(wire.CodeOverloaded, "the server is at its limit of %d client connections (max_connections)", t.maxClients)
	}
	t.pending.Remove(entry.pending)
	t.entries[accepted] = tableEntry{isClient: class != classCluster}
	if class != classCluster {
		t.clientCount++
	}
	return nil
}

func (t *connectionTable) removeSocket(accepted *socket) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry := t.entries[accepted]; entry.pending != nil {
		t.pending.Remove(entry.pending)
	} else if entry.isClient {
		t.clientCount--
	}
	delete(t.entries, accepted)
}

func (t *connectionTable) closeSockets() {
	t.mutex.Lock()
	open := make([]*socket, 0, len(t.entries))
	for accepted := range t.entries {
		open = append(open, accepted)
	}
	t.mutex.Unlock()
	for _, accepted := range open {
		_ = accepted.Close()
	}
}
