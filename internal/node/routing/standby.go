package routing

import (
	"time"

	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// A standby is close to a position if it lacks no more than closeBytes plus what is written in
// closeInterval and a round trip.
const (
	closeBytes    = 1 << 20
	closeInterval = 50 * time.Millisecond
)

// Link is the primary's link to a standby. A new connection is another Link.
type Link interface {
	// SendOrder does nothing once the link is closed.
	SendOrder(order *wire.RelayOrder)
	GetGrant() *Grant
}

// Status is what the primary knows of a standby.
type Status struct {
	Member *topology.Member
	// Link is nil unless the standby is attached. Cursor is the next position that it would carry.
	Link   Link
	Cursor ids.Position
	// Ack is its latest acknowledgement, which arrived at AckedAt.
	Ack       *wire.Ack
	AckedAt   time.Time
	RoundTrip time.Duration
	// IsShippable is false if the primary's log cannot extend the standby's.
	IsShippable bool
	// IsFetching is true while it fetches the next log from its peers.
	IsFetching bool
	// IsAwaited is true in the wait set, and IsWarm during a trial for it.
	IsAwaited, IsWarm bool
}

// Standby is the route of one standby. Its owner updates Status before each use.
type Standby struct {
	Status
	order
	relayState
	priority
}

// IsRelayed reports whether the primary may leave the log to a relay. It goes on
// shipping until the standby says that this has connected.
func (s *Standby) IsRelayed() bool {
	return s.source != nil && s.Ack.RelayAssignment == s.assignment && !s.IsAwaited && (!s.IsWarm || s.sharesBacklog)
}

// GetRelayName returns "" if the primary itself feeds s.
func (s *Standby) GetRelayName() string {
	if !s.IsRelayed() {
		return ""
	}
	return s.source.Member.Name
}

// GetClass returns the traffic class of the log on the standby's link.
func (s *Standby) GetClass() traffic.Class {
	switch {
	case s.IsWarm || s.hasWarmTarget:
		return traffic.ClassWarm
	case s.carriesCandidate:
		return traffic.ClassCandidate
	default:
		return traffic.ClassStandby
	}
}

// GetThrottle returns why the standby is held back, or "".
func (s *Standby) GetThrottle() wire.Throttle {
	if s.throttle == "" && s.isLagging && s.IsRelayed() && s.source.throttle != wire.ThrottleOwnDisk {
		return s.source.throttle
	}
	return s.throttle
}

// IsCloseTo reports whether the standby would reach position almost at once.
func (s *Status) IsCloseTo(position ids.Position, writeBytesPerSecond int64) bool {
	allowedBytes := closeBytes + float64(writeBytesPerSecond)*(closeInterval+s.RoundTrip).Seconds()
	return position <= s.Ack.Received.Position+ids.Position(allowedBytes)
}

func (s *Status) isFedAtOnce() bool { return s.IsAwaited || s.IsWarm }

func (s *Status) getReceived() ids.Position { return s.Ack.Received.Position }

func findLatest(left, right time.Time) time.Time {
	if left.After(right) {
		return left
	}
	return right
}
