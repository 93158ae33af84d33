// Package witness agrees on numbered configurations, and replaces a primary
// that a majority of the witnesses cannot reach.
//
// Core holds every decision, as a deterministic state machine: messages, ticks
// and the time go in, and messages and disk writes come out. Server runs a Core
// on sockets and a clock. docs/witnesses.md explains the protocols.
//
// # Logs
//
// One Raft group orders the cluster's record and those of all logs (state.go). One entry moves any number of logs to their
// next epochs (batch.go), and the leader has at most one change of each log in flight (leader.go). Polls and primaries'
// proposals are served for any log in the state (nodes.go).
//
// The detector, the rounds, operators' requests, the pushing of new epochs and the recovery of lost epochs concern
// ids.DefaultLog, through getConfiguration. That is the only log that a cluster has: no change creates another.
package witness

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// TickInterval is how often Core.Tick must be called. Ticks drive probes,
// retransmissions and timeouts; everything else happens on the causing event.
const TickInterval = 50 * time.Millisecond

// CoreOptions connects a Core to its environment.
type CoreOptions struct {
	FS        vfs.FS
	Directory string
	Cluster   ids.ClusterID
	Self      wire.Endpoint
	// Seeds are the witnesses to ask when the disk is empty or out of date.
	Seeds  []wire.Endpoint
	Boot   ids.BootID
	Random *rand.Rand
	// KeySeed must be secret. It becomes the group's key if this witness leads a group that has none.
	KeySeed [ed25519.SeedSize]byte
	Logger  *slog.Logger
	// Send must not block or call the Core. It may lose the message.
	Send func(wire.Endpoint, *wire.Control)
}

// Core is one witness. It is not safe for concurrent use. Its methods wait for
// the disk, and return an error only if the disk failed or its content is
// invalid. Such an error is permanent, and the process must exit.
type Core struct {
	options    CoreOptions
	logger     *slog.Logger
	storage    *storage
	now        time.Time
	tickCount  int
	nonceCount uint64
	fatalError error

	// replica is nil while the disk is empty.
	replica *replica
	// Exactly one of restart and group is set.
	restart *restart
	group   *group
	// leadership is set while this witness leads the Raft group.
	leadership    *leadership
	transferredAt time.Time
	authority     authority
	endorsement   endorsement

	// announced is the configuration that reactToConfiguration last handled.
	announced *topology.View
	detector  detector
	heldVote  *heldVoteRequest
	// relays holds the rounds of other witnesses for which this one probes members.
	relays      map[wire.Nonce]*heldVoteRequest
	reads       []*read
	submissions []*submission
	// storedEpochs holds the epoch on each member's disk, as of its last reply.
	storedEpochs map[ids.MemberID]ids.Epoch
	// checkingEpoch is true during the read that tests a data node's higher epoch.
	checkingEpoch bool
	// waivedTerm is the highest command.WaivedTerm that this witness knows to be due.
	waivedTerm uint64
}

// NewCore locks and reads the data directory. The witness takes part in the
// group once the restart rule allows it.
func NewCore(options CoreOptions, now time.Time) (*Core, error) {
	c := &Core{options: options, logger: options.Logger, now: now, storedEpochs: map[ids.MemberID]ids.Epoch{}, relays: map[wire.Nonce]*heldVoteRequest{}}
	if c.logger == nil {
		c.logger = slog.New(slog.DiscardHandler)
	}
	var err error
	if c.storage, err = openStorage(options.FS, options.Directory); err != nil {
		return nil, err
	}
	if c.replica, err = c.storage.loadReplica(c.logger); err != nil {
		return nil, errors.Join(err, c.storage.close())
	}
	if stored := c.GetConfiguration(); stored != nil && stored.ClusterID != options.Cluster {
		err := fmt.Errorf("data directory %s belongs to cluster %s, not %s", options.Directory, stored.ClusterID, options.Cluster)
		return nil, errors.Join(err, c.storage.close())
	}
	c.beginRestart()
	return c, nil
}

// Close releases the data directory, and fails every pending request.
func (c *Core) Close() error {
	c.recordFailure(errors.New("the witness has stopped"))
	c.abandonRequests()
	return c.storage.close()
}

// Step handles a message from an authenticated data node or witness. It
// ignores a message that is malformed or that the sender may not send.
func (c *Core) Step(now time.Time, from wire.Peer, control *wire.Control) error {
	return c.runEvent(now, func() {
		switch {
		case from.IsWitness:
			c.handleWitnessControl(from, control)
		case c.group != nil:
			c.handleNodeMessage(from, control)
		case control.Announce != nil:
			c.handleNodeAnswer(from.Name, control.Announce)
		}
	})
}

// Tick advances the timers. A witness that was suspended must not make up for
// the ticks that it missed.
func (c *Core) Tick(now time.Time) error {
	return c.runEvent(now, func() {
		c.tickCount++
		c.tickAuthority()
		if c.restart != nil {
			c.tickRestart()
			return
		}
		c.tickGroup()
		c.tickDetector()
		c.tickReads()
		c.tickSubmissions()
		if c.isLeader() {
			c.tickLeadership()
		}
	})
}

// HandleRefused reports that a dial of endpoint, begun no earlier than dialedAt, failed with ECONNREFUSED.
func (c *Core) HandleRefused(now time.Time, endpoint wire.Endpoint, dialedAt time.Time) error {
	return c.runEvent(now, func() {
		if c.group == nil {
			return
		}
		c.handleWitnessRefused(endpoint)
		c.handlePrimaryRefused(endpoint, dialedAt)
		for _, active := range c.listRounds() {
			active.refused[endpoint.Name] = true
		}
	})
}

// GetConfiguration returns the newest configuration that this witness knows to
// be committed, or nil if its disk is empty.
func (c *Core) GetConfiguration() *topology.View {
	if c.replica == nil {
		return nil
	}
	return c.getConfiguration()
}

// GetHistory returns the changes that this witness has applied, oldest first.
// The caller must not modify the result.
func (c *Core) GetHistory() []topology.HistoryEntry {
	if c.replica == nil {
		return nil
	}
	return slices.Clip(c.replica.getDefaultLog().History)
}

func (c *Core) getCluster() *topology.Cluster { return c.replica.Cluster }

// getConfiguration returns the view of ids.DefaultLog.
func (c *Core) getConfiguration() *topology.View { return c.replica.defaultView }

// runEvent handles one event and then all of its consequences.
func (c *Core) runEvent(now time.Time, handle func()) error {
	if c.fatalError != nil {
		return c.fatalError
	}
	c.now = now
	handle()
	for c.fatalError == nil {
		if !c.hasReady() {
			if c.runDecisions(); !c.hasReady() {
				break
			}
		}
		c.recordFailure(c.handleReady())
	}
	return c.fatalError
}

// runDecisions takes every step that the current state allows. It runs only when Raft
// has no pending work, so the applied state is the committed state.
func (c *Core) runDecisions() {
	if c.group != nil {
		c.reactToLeader()
		c.reactToConfiguration()
	}
	c.completeReads()
	c.batchReads()
	c.advanceSubmissions()
	if c.isLeader() {
		c.advanceFailover()
	}
}

func (c *Core) reactToConfiguration() {
	previous, current := c.announced, c.getConfiguration()
	if previous == current {
		return
	}
	c.announced = current
	c.announceConfiguration(previous)
	if self := current.FindWitnessByName(c.options.Self.Name); self != nil && self.ID != c.group.id {
		c.beginRestart()
		return
	}
	c.group.addPeers(&current.Cluster)
	maps.DeleteFunc(c.storedEpochs, func(id ids.MemberID, _ ids.Epoch) bool { return current.FindMember(id) == nil })
	c.retargetDetector()
	c.answerVoteRequest()
	if c.leadership != nil {
		c.leadership.beginEpoch()
		// A barrier that commits while its witness is removed is never confirmed.
		maps.DeleteFunc(c.leadership.barriers, func(name string, _ *barrier) bool { return current.FindWitnessByName(name) == nil })
	}
}

func (c *Core) recordFailure(err error) {
	if c.fatalError == nil {
		c.fatalError = err
	}
}

func (c *Core) newNonce() wire.Nonce {
	c.nonceCount++
	return wire.Nonce{Boot: c.options.Boot, Count: c.nonceCount}
}

func (c *Core) hasElapsed(since time.Time, duration time.Duration) bool {
	return c.now.Sub(since) >= duration
}
