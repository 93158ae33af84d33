package hostcore

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/authority"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// maxUnansweredReads bounds the records that a host waits for at once.
	maxUnansweredReads = 4 * wire.MaxPollLogs
	// A read of up to maxBroadcastReads logs goes to every witness. A larger one goes to one, and to the next if that is silent.
	maxBroadcastReads = 16
)

type pollState struct {
	// reading holds each slot whose isReading is set, least recently polled first.
	reading []*slot
	// isReadDue makes TakeReady look for reads to request.
	isReadDue bool
}

// readState is a slot's need for a linearizable read.
type readState struct {
	readReason authority.ReadReason
	// isReading stays true until requestReads has seen authority.ReadNone.
	isReading          bool
	neededAt, polledAt time.Time
}

// pollWitnesses sends one message of constant size, whatever the number of logs.
func (c *Core) pollWitnesses(now time.Time) {
	node := c.defaultReplica.Node
	targets, needsNonce := c.witnesses.PlanPoll(now, node.IsFollowing(), node.HasAttachedLink())
	if len(targets) == 0 {
		return
	}
	poll := c.inventory.NewPoll(0)
	if c.exclusion != "" {
		poll = c.newClusterPoll()
	}
	if needsNonce {
		poll.Nonce = c.newNonce(now)
	}
	c.sendPoll(targets, poll)
}

// pollUnverifiedWitnesses lets an isolated host find the witnesses that have replaced all that it knows.
func (c *Core) pollUnverifiedWitnesses(cluster *topology.Cluster) {
	if c.witnesses.IsIsolated() && len(cluster.Witnesses) <= topology.MaxWitnesses {
		for _, witness := range cluster.Witnesses {
			c.send(wire.Endpoint{Name: witness.Name, Address: witness.Address}, &wire.Control{Poll: c.newClusterPoll()})
		}
	}
}

func (c *Core) newClusterPoll() *wire.Poll {
	return &wire.Poll{Epochs: wire.Epochs{ids.DefaultLog: c.defaultReplica.slot.getEpoch()}}
}

func (c *Core) newNonce(now time.Time) wire.Nonce {
	return wire.Nonce{Boot: c.options.Replica.Boot, Count: uint64(now.Sub(c.startedAt))}
}

// getReadTime returns the argument of newNonce, or the zero time if nonce is not of this process.
func (c *Core) getReadTime(nonce wire.Nonce) time.Time {
	if nonce.Boot != c.options.Replica.Boot {
		return time.Time{}
	}
	return c.startedAt.Add(time.Duration(nonce.Count))
}

func (c *Core) sendPoll(targets []wire.Endpoint, poll *wire.Poll) {
	for _, target := range targets {
		c.send(target, &wire.Control{Poll: poll})
	}
}

func (c *Core) setReadReason(now time.Time, s *slot, reason authority.ReadReason) {
	if reason == s.readReason {
		return
	}
	if reason == authority.ReadConflict || reason == authority.ReadMembership {
		s.polledAt = time.Time{} // An earlier read would not count.
	}
	s.readReason, s.neededAt, c.isReadDue = reason, now, true
	if !s.isReading {
		s.isReading, c.reading = true, append(c.reading, s)
	}
}

// requestReads polls the logs whose read is due, as many as maxUnansweredReads allows.
func (c *Core) requestReads(now time.Time) {
	if !c.isReadDue {
		return
	}
	c.isReadDue = false
	isDue := func(s *slot) bool { return now.Sub(s.polledAt) >= s.readReason.GetInterval(now.Sub(s.neededAt)) }
	unansweredCount := 0
	for _, s := range c.reading {
		if s.readReason != authority.ReadNone && !isDue(s) {
			unansweredCount++
		}
	}
	var polled []*slot
	c.reading = slices.DeleteFunc(c.reading, func(s *slot) bool {
		s.isReading = s.readReason != authority.ReadNone
		isPolled := s.isReading && isDue(s) && (unansweredCount+len(polled) < maxUnansweredReads || s.log == ids.DefaultLog)
		if isPolled {
			s.polledAt, polled = now, append(polled, s)
		}
		return isPolled || !s.isReading
	})
	c.reading = append(c.reading, polled...)
	if index := slices.Index(polled, c.defaultReplica.slot); index >= 0 && len(polled) > maxBroadcastReads {
		c.sendRead(now, polled[index:][:1]) // Its answer may name other witnesses.
		polled = slices.Delete(polled, index, index+1)
	}
	for page := range slices.Chunk(polled, wire.MaxPollLogs) {
		c.sendRead(now, page)
	}
}

func (c *Core) sendRead(now time.Time, slots []*slot) {
	poll := &wire.Poll{Epochs: wire.Epochs{}, Nonce: c.newNonce(now)}
	for _, s := range slots {
		poll.Epochs[s.log] = s.getEpoch()
	}
	if len(slots) > maxBroadcastReads {
		c.sendPoll(c.witnesses.SelectEndpoint(), poll)
	} else {
		c.sendPoll(c.witnesses.ListEndpoints(), poll)
	}
}
