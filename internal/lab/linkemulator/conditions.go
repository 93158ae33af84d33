package linkemulator

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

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
	mutex     sync.Mutex
	busyUntil time.Time
}

// sampleDelay returns a one-way propagation delay.
func (c *channel) sampleDelay() time.Duration {
	if c.Jitter <= 0 {
		return c.RoundTrip / 2
	}
	return (c.RoundTrip + rand.N(c.Jitter)) / 2
}

// reserveBandwidth returns the time at which the last of byteCount bytes,
// offered at now, has entered the link.
func (c *channel) reserveBandwidth(now time.Time, byteCount int) time.Time {
	if c.BytesPerSecond <= 0 {
		return now
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.busyUntil.Before(now) {
		c.busyUntil = now
	}
	c.busyUntil = c.busyUntil.Add(time.Duration(byteCount) * time.Second / time.Duration(c.BytesPerSecond))
	return c.busyUntil
}

// conditions is an immutable version of the network's rules.
type conditions struct {
	channels   []*channel // a later one overrides an earlier one
	partitions []Partition
	replaced   chan struct{} // closed when a newer version exists
}

func (c *conditions) setLink(link Link) {
	c.channels = slices.DeleteFunc(c.channels, func(old *channel) bool {
		return old.A == link.A && old.B == link.B || old.A == link.B && old.B == link.A
	})
	c.channels = append(c.channels, &channel{Link: link}, &channel{Link: Link{A: link.B, B: link.A, Shape: link.Shape}})
}

var idealChannel = &channel{}

// route is the effect of one version of the conditions on one direction.
type route struct {
	version *conditions
	channel *channel
	blocked bool
}

func (c *conditions) resolveRoute(source, target Host) route {
	resolved := route{version: c, channel: idealChannel}
	for _, candidate := range c.channels {
		if candidate.Connects(source, target) {
			resolved.channel = candidate
		}
	}
	resolved.blocked = slices.ContainsFunc(c.partitions, func(p Partition) bool { return p.Blocks(source, target) })
	return resolved
}
