package linkemulator

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// retransmissionTimeout is the minimum of Linux.
const retransmissionTimeout = 200 * time.Millisecond

// Host is one process on the emulated network.
type Host struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	Address string `json:"address"`
}

// Selector is a list of host names and site names.
type Selector []string

// Matches reports whether the selector names the host or its site.
func (s Selector) Matches(host Host) bool {
	return slices.Contains(s, host.Name) || slices.Contains(s, host.Site)
}

// Shape describes a link. The zero value is an ideal link.
type Shape struct {
	RoundTrip time.Duration `json:"round_trip_ns,omitempty"`
	// Jitter is the upper bound of a uniform random addition to RoundTrip.
	Jitter time.Duration `json:"jitter_ns,omitempty"`
	// BytesPerSecond, if positive, limits each direction. All connections that
	// cross the link share it.
	BytesPerSecond int64 `json:"bytes_per_second,omitempty"`
	// Loss is the fraction of packets that are lost in each direction.
	Loss float64 `json:"loss,omitempty"`
}

// Link gives a shape to the traffic between two hosts or sites.
type Link struct {
	A string `json:"a"`
	B string `json:"b"`
	Shape
}

// Connects reports whether the link joins source and target, in that order.
func (l Link) Connects(source, target Host) bool {
	return Selector{l.A}.Matches(source) && Selector{l.B}.Matches(target)
}

// Partition drops the traffic between two sides.
type Partition struct {
	From Selector `json:"from"`
	// To is the other side. If it is empty, that is every host not in From.
	To Selector `json:"to,omitempty"`
	// OneWay drops only what From sends.
	OneWay bool `json:"one_way,omitempty"`
}

// Blocks reports whether the partition drops what source sends to target.
func (p Partition) Blocks(source, target Host) bool {
	return p.separates(source, target) || !p.OneWay && p.separates(target, source)
}

func (p Partition) separates(from, to Host) bool {
	if len(p.To) == 0 {
		return p.From.Matches(from) && !p.From.Matches(to)
	}
	return p.From.Matches(from) && p.To.Matches(to)
}

// channel is one direction of a Link.
type channel struct {
	Link
	queue Queue
}

func newChannel(from, to string, shape Shape) *channel {
	return &channel{Link: Link{A: from, B: to, Shape: shape}, queue: Queue{BytesPerSecond: shape.BytesPerSecond}}
}

// sampleDelay returns a one-way propagation delay.
func (c *channel) sampleDelay() time.Duration {
	if c.Jitter <= 0 {
		return c.RoundTrip / 2
	}
	return (c.RoundTrip + rand.N(c.Jitter)) / 2
}

// sampleLossDelay returns the time that TCP needs to repair the losses in one
// write: a round trip if later packets reveal them, and else a timeout.
func (c *channel) sampleLossDelay(byteCount int) time.Duration {
	switch {
	case c.Loss <= 0 || byteCount == 0:
		return 0
	case rand.Float64() < c.Loss:
		return retransmissionTimeout + c.RoundTrip
	case rand.Float64() >= math.Pow(1-c.Loss, float64((byteCount-1)/packetBytes)):
		return c.RoundTrip
	}
	return 0
}

// conditions is an immutable version of the network's rules.
type conditions struct {
	channels   []*channel // a later one overrides an earlier one
	partitions []Partition
	egress     map[string]*Queue // by host name
	replaced   chan struct{}     // closed when a newer version exists
}

func (c *conditions) setLink(link Link) {
	c.channels = slices.DeleteFunc(c.channels, func(old *channel) bool {
		return old.A == link.A && old.B == link.B || old.A == link.B && old.B == link.A
	})
	c.channels = append(c.channels, newChannel(link.A, link.B, link.Shape), newChannel(link.B, link.A, link.Shape))
}

var idealChannel, idealEgress = &channel{}, &Queue{}

// route is the effect of one version of the conditions on one direction.
type route struct {
	version *conditions
	channel *channel
	egress  *Queue
	blocked bool
}

func (r route) isIdeal() bool {
	return !r.blocked && r.channel.Shape == (Shape{}) && r.egress.BytesPerSecond == 0
}

func (c *conditions) resolveRoute(source, target Host) route {
	resolved := route{version: c, channel: idealChannel, egress: cmp.Or(c.egress[source.Name], idealEgress)}
	for _, candidate := range c.channels {
		if candidate.Connects(source, target) {
			resolved.channel = candidate
		}
	}
	resolved.blocked = slices.ContainsFunc(c.partitions, func(p Partition) bool { return p.Blocks(source, target) })
	return resolved
}
