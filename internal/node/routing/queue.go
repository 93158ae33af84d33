package routing

import (
	"time"

	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Path is what the round trips to one peer say about queues on the way. It outlasts a link,
// because one that was dialed through a queue would take that for its baseline.
type Path struct {
	baseline traffic.Baseline
	// queueDelay is that of the sample at sampledAt.
	queueDelay time.Duration
	sampledAt  time.Time
}

// Observe takes a round trip without the peer's serviceTime.
func (p *Path) Observe(now time.Time, delay, serviceTime time.Duration) traffic.Signal {
	signal := p.baseline.Observe(now, delay, serviceTime)
	p.queueDelay, p.sampledAt = signal.QueueDelay, now
	return signal
}

// SitePath is a Path and the site to which it leads.
type SitePath struct {
	Site string
	*Path
}

// HasLongestQueue reports whether no other site of paths has a longer queue than site. A queue on the
// way to one site delays no other, so the host's scheduler is told only of the longest.
func HasLongestQueue(now time.Time, site string, paths []SitePath) bool {
	for _, other := range paths {
		if other.Site != site && measureQueue(now, other.Site, paths) > measureQueue(now, site, paths) {
			return false
		}
	}
	return true
}

// measureQueue returns the lowest delay among the paths to site, since a slow peer delays only its own.
// It returns 0 without a recent sample.
func measureQueue(now time.Time, site string, paths []SitePath) (delay time.Duration) {
	hasSample := false
	for _, path := range paths {
		if path.Site == site && now.Sub(path.sampledAt) <= 2*closeInterval && (!hasSample || path.queueDelay < delay) {
			delay, hasSample = path.queueDelay, true
		}
	}
	return delay
}

// AckPath times a synchronous standby's acknowledgements, which queue behind what it sends to readers and peers.
type AckPath struct {
	baseline traffic.Baseline
	// echo is the stamp of the last one that was timed, and urgentLogAt when log last arrived for which writes wait.
	echo        wire.Stamp
	urgentLogAt time.Time
}

// Observe takes a ship that echoes the acknowledgement sent at ackedAt. ok is false unless it has a new sample of a commit.
func (p *AckPath) Observe(now, ackedAt time.Time, ship *wire.Ship) (signal traffic.Signal, ok bool) {
	if ship.Urgent && len(ship.Batches) > 0 {
		p.urgentLogAt = now
	}
	if !ship.Urgent || ship.Echo <= p.echo {
		return signal, false
	}
	p.echo = ship.Echo
	signal = p.baseline.Observe(now, max(0, now.Sub(ackedAt)-ship.EchoDelay), ship.EchoDelay)
	signal = p.baseline.ExcludeReturnPath(now, signal, time.Duration(ship.Stamp-ship.Echo)-ship.EchoDelay)
	return signal, now.Sub(p.urgentLogAt) <= traffic.CommitTimeout
}
