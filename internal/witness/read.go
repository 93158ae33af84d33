package witness

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// readTimeout allows for one election.
	readTimeout     = 3 * time.Second
	readRetryTicks  = 4
	maxPendingReads = 4096
)

// read is a linearizable read: it completes once this witness has applied every
// entry that was committed when the read started.
type read struct {
	context []byte
	since   time.Time
	// index is 0 until the leader has confirmed its leadership with a majority.
	index uint64
	// isRequested is true once the leader was asked for index.
	isRequested bool
	done        func(error)
}

// ReadConfiguration calls done, within this call or a later one, with a
// configuration that was the newest at some time in between, or ErrUnavailable.
// done must not call the Core.
func (c *Core) ReadConfiguration(now time.Time, done func(*topology.View, error)) error {
	return c.Read(now, func(err error) {
		if err != nil {
			done(nil, err)
		} else {
			done(c.getConfiguration(), nil)
		}
	})
}

// Read calls done, within this call or a later one, with ErrUnavailable, or with nil once this witness has applied
// everything that was committed before the call. done may call only the methods of the Core that have no parameter now.
func (c *Core) Read(now time.Time, done func(error)) error {
	return c.runEvent(now, func() { c.startRead(done) })
}

func (c *Core) startRead(done func(error)) {
	if len(c.reads) >= maxPendingReads {
		done(fmt.Errorf("%w: %s has %d reads pending", ErrUnavailable, c.options.Self.Name, maxPendingReads))
		return
	}
	nonce := c.newNonce()
	c.reads = append(c.reads, &read{context: fmt.Appendf(nil, "%s/%d", nonce.Boot, nonce.Count), since: c.now, done: done})
}

// batchReads keeps one request in flight, since each costs a message to and from every witness.
// Reads that start meanwhile share the next one, so slow witnesses get fewer requests.
func (c *Core) batchReads() {
	if !slices.ContainsFunc(c.reads, func(pending *read) bool { return pending.isRequested && pending.index == 0 }) {
		c.requestReadIndex()
	}
}

// requestReadIndex asks for the latest read only. Its answer serves the earlier ones too.
func (c *Core) requestReadIndex() {
	if count := len(c.reads); count > 0 && c.reads[count-1].index == 0 && c.findLeader() != nil {
		c.reads[count-1].isRequested = true
		c.group.node.ReadIndex(c.reads[count-1].context)
	}
}

func (c *Core) tickReads() {
	if c.tickCount%readRetryTicks == 0 {
		c.requestReadIndex()
	}
}

func (c *Core) recordReadIndexes(states []raft.ReadState) {
	for _, confirmed := range states {
		last := slices.IndexFunc(c.reads, func(pending *read) bool { return bytes.Equal(pending.context, confirmed.RequestCtx) })
		for _, pending := range c.reads[:last+1] {
			pending.index = cmp.Or(pending.index, confirmed.Index)
		}
	}
}

// completeReads relies on no done function starting another read.
func (c *Core) completeReads() {
	c.reads = slices.DeleteFunc(c.reads, func(pending *read) bool {
		switch {
		case c.group != nil && pending.index != 0 && c.replica.index >= pending.index:
			pending.done(nil)
		case c.hasElapsed(pending.since, readTimeout):
			pending.done(c.newUnavailableError())
		default:
			return false
		}
		return true
	})
}

func (c *Core) newUnavailableError() error {
	if waitingFor := c.GetStatus().WaitingFor; waitingFor != "" {
		return fmt.Errorf("%w: %s", ErrUnavailable, waitingFor)
	}
	return ErrUnavailable
}
