package routing

import "time"

// Grant is a link's share of the host's bandwidth. A link has one request at a time.
type Grant struct {
	// requestedAt is zero unless a request is with the host.
	requestedAt time.Time
	byteCount   int
	// networkWait and diskWait add up how long requests took.
	networkWait, diskWait time.Duration
}

// Take returns the bytes that the next frame may carry. If there are none and
// mustRequest is true, the caller asks the host, and passes its answer to Receive.
func (g *Grant) Take(now time.Time) (byteCount int, mustRequest bool) {
	byteCount, g.byteCount = g.byteCount, 0
	if mustRequest = byteCount == 0 && g.requestedAt.IsZero(); mustRequest {
		g.requestedAt = now
	}
	return byteCount, mustRequest
}

// Receive takes the host's answer, which waited diskWait for the disk and otherwise for the network.
func (g *Grant) Receive(now time.Time, byteCount int, diskWait time.Duration) {
	*g = Grant{byteCount: byteCount, networkWait: g.networkWait + now.Sub(g.requestedAt) - diskWait, diskWait: g.diskWait + diskWait}
}

// AddNetworkWait takes the time that the rest of a large batch waited for further grants.
func (g *Grant) AddNetworkWait(duration time.Duration) { g.networkWait += duration }

func (g *Grant) measureWait(now time.Time) time.Duration {
	if g.requestedAt.IsZero() {
		return g.networkWait + g.diskWait
	}
	return g.networkWait + g.diskWait + now.Sub(g.requestedAt)
}
