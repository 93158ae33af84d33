package replication

import "github.com/epochlog/epochlog/internal/protocol/wire"

// GetLocation tells a client where the primary is.
func (n *Node) GetLocation() wire.Location {
	if n.peers.IsAbandoned() { // Clients would follow its higher epoch.
		return wire.Location{Log: n.log.GetID(), Term: n.location.Term, IsAbandoned: true}
	}
	location := n.location
	location.Log, location.IsPrimary, location.SavedOffset = n.log.GetID(), n.primary != nil, n.saved.Offset
	return location
}
