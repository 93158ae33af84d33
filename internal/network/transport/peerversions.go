package transport

import (
	"context"
	"maps"
	"sync"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

type peerVersionsKey struct{}

// peerVersions holds, by name, the protocol version of each node or witness whose latest Hello had another than this build's.
type peerVersions struct {
	mutex    sync.Mutex
	versions map[string]int
}

func (p *peerVersions) recordHello(conn *Conn) {
	if !conn.Peer.Role.IsServer() || conn.Hello.Service.GetProtocolVersion() != wire.ProtocolVersion {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.versions == nil {
		p.versions = map[string]int{}
	}
	if conn.Hello.Protocol == wire.ProtocolVersion {
		delete(p.versions, conn.Peer.Name)
	} else {
		p.versions[conn.Peer.Name] = conn.Hello.Protocol
	}
}

// ListIncompatiblePeers returns, for the context of a request to a Server, the protocol version
// of each node or witness that the Server has last refused for it.
func ListIncompatiblePeers(ctx context.Context) map[string]int {
	p, _ := ctx.Value(peerVersionsKey{}).(*peerVersions)
	if p == nil {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return maps.Clone(p.versions)
}
