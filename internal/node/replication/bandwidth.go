package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/routing"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// BandwidthRequest asks the host's schedulers for log that no write waits for.
type BandwidthRequest struct {
	Link  *Link
	Class traffic.Class
	// Priority is nil, or can raise Class while the request is queued.
	Priority *traffic.Priority
	// Position is the start of the log, which needs the disk too unless it is cached.
	Position ids.Position
	// ByteCount is the log that is waiting. The host lowers it to what it grants.
	ByteCount int
	// DiskWait is set by the host to how long the grant waited for the disk.
	DiskWait time.Duration
}

// NetworkSignal is a link's delay, for the host's network scheduler.
type NetworkSignal struct {
	traffic.Signal
	// BulkLink is set if the link carries log of a lower class. Its delay then includes its own
	// buffers, which no commit passes, so the host counts only the part that is in the network.
	BulkLink *Link
}

// takeGrant returns the bytes of log before limit that the next frame may carry. If that is
// 0 for lack of a grant, it asks for one, which wakes the link.
func (l *Link) takeGrant(now time.Time, limit ids.Position, priority *traffic.Priority) int {
	if l.cursor >= limit {
		return 0
	}
	byteCount, mustRequest := l.grant.Take(now)
	if mustRequest {
		class, _ := priority.Get()
		request := &BandwidthRequest{Link: l, Class: class, Priority: priority, Position: l.cursor, ByteCount: int(min(limit-l.cursor, MaxShipBytes))}
		l.node.ready.BandwidthRequests = append(l.node.ready.BandwidthRequests, request)
	}
	return byteCount
}

// HandleGrant reports that the host has granted request.
func (n *Node) HandleGrant(now time.Time, request *BandwidthRequest) {
	request.Link.grant.Receive(now, request.ByteCount, request.DiskWait)
	request.Link.wake()
}

// observeLinkDelay takes a new s.linkDelay, and reports it to the host while there are writes. Without
// a wait set, commits meet only the primary's own queue, on their way to the writers. Any link that keeps up shows that.
func (p *primary) observeLinkDelay(now time.Time, s *standby, serviceTime time.Duration) {
	signal := s.path.Observe(now, s.linkDelay, serviceTime)
	if !p.hasRecentWrites(now) {
		return
	}
	if !s.isAwaited {
		if len(p.waitSet) == 0 && p.isCaughtUp(s) {
			p.node.ready.NetworkSignals = append(p.node.ready.NetworkSignals, NetworkSignal{signal, s.link})
		}
		return
	}
	p.paths = p.paths[:0]
	for _, entry := range p.waitSet {
		p.paths = append(p.paths, routing.SitePath{Site: entry.standby.member.Site, Path: &entry.standby.path})
	}
	if routing.HasLongestQueue(now, s.member.Site, p.paths) {
		p.node.ready.NetworkSignals = append(p.node.ready.NetworkSignals, NetworkSignal{Signal: signal})
	}
}

func (p *primary) hasRecentWrites(now time.Time) bool {
	return now.Sub(p.sealedAt) <= traffic.CommitTimeout
}

func (p *primary) sharesDiskWithCommits(now time.Time, s *standby) bool {
	return !s.isAwaited && s.deviceID != "" && p.hasRecentWrites(now) &&
		(s.deviceID == p.node.deviceID || slices.ContainsFunc(p.waitSet, func(entry waitEntry) bool { return entry.standby.deviceID == s.deviceID }))
}

// observeContention tells the host what ship says about commits on its network and its disk.
func (f *follower) observeContention(now time.Time, ship *wire.Ship) {
	ready := &f.node.ready
	ready.HasPeerCommits = ready.HasPeerCommits || ship.IsDiskShared
	if signal, ok := f.ackPath.Observe(now, f.node.getStampTime(ship.Echo), ship); ok {
		ready.NetworkSignals = append(ready.NetworkSignals, NetworkSignal{Signal: signal})
	}
}
