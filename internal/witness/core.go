// Package witness agrees on numbered configurations, and replaces a primary
// that a majority of the witnesses cannot reach.
//
// Core holds every decision, as a deterministic state machine: messages, ticks
// and the time go in, and messages and disk writes come out. Server runs a Core
// on sockets and a clock. docs/internals/witnesses.md explains the protocols.
//
// # Logs
//
// One Raft group orders the cluster's record and those of all logs (state.go, catalog.go). One entry moves any number of logs to
// their next epochs (batch.go), and the leader gathers the changes of all senders into such entries (proposals.go).
//
// Nothing periodic costs more with more logs. The detector probes hosts (detector.go), and a host polls with digests (nodes.go).
// Only a log whose primary is suspected has a round (failover.go), and rounds share their messages (outbox.go).
package witness

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/placement"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/minversion"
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
	// Versions are those of the build. The simulator sets others than version.GetSupported, which is the default.
	Versions version.Range
	// KeySeed must be secret. It becomes the group's key if this witness leads a group that has none.
	KeySeed [ed25519.SeedSize]byte
	Logger  *slog.Logger
	// Send must not block or call the Core. It may lose the message.
	Send func(wire.Endpoint, *wire.Control)
	// RunInBackground must call work on another goroutine, and then finish like a method of the Core. It must not block.
	// If it is nil, the Core does such work itself.
	RunInBackground func(work func(), finish func(now time.Time) error)
	// OnTransition, if set, is told of each transition that an entry applies, also again at a start, with the records after it.
	// It must not call the Core.
	OnTransition func(*topology.View, topology.HistoryEntry)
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

	minVersionWriter minversion.Writer
	// storedMinVersion is durable.
	storedMinVersion version.Cluster

	// replica is nil while the disk is empty.
	replica *replica
	// Exactly one of restart and group is set.
	restart *restart
	group   *group
	// leadership is set while this witness leads the Raft group.
	leadership    *leadership
	transferredAt time.Time
	resignation   *resignation
	authority     authority
	endorsement   endorsement

	// followedState and followedView are the state and its view of ids.DefaultLog that reactToChanges last handled.
	followedState *state
	followedView  *topology.View
	// load has the logs of followedState, and those that submissions have placed.
	load     *placement.Load
	detector detector
	outbox   outbox
	// heldVotes holds the latest request of another witness for each log.
	heldVotes map[ids.LogID]heldVoteRequest
	// relays holds the rounds of other witnesses for which this one probes members.
	relays      map[relayKey]heldVoteRequest
	reads       []*read
	submissions []*submission
	// operatorRounds holds the rounds of submissions, by log.
	operatorRounds map[ids.LogID][]*round
	// storedEpochs holds the epoch on each member's disk, as of its last reply.
	storedEpochs map[ids.MemberID]ids.Epoch
	// checkingEpoch is true during the read that tests a data node's higher epoch.
	checkingEpoch bool
	// waivedTerm is the highest command.WaivedTerm that this witness knows to be due.
	waivedTerm uint64
	// restartTerm is the same for command.RestartTerm.
	restartTerm     uint64
	recoverySummary recoverySummary
}

// NewCore locks and reads the data directory. The witness takes part in the
// group once the restart rule allows it.
func NewCore(options CoreOptions, now time.Time) (*Core, error) {
	c := &Core{
		options: options, logger: options.Logger, now: now, storedEpochs: map[ids.MemberID]ids.Epoch{},
		heldVotes: map[ids.LogID]heldVoteRequest{}, relays: map[relayKey]heldVoteRequest{},
	}
	if c.logger == nil {
		c.logger = slog.New(slog.DiscardHandler)
	}
	c.options.Versions = cmp.Or(options.Versions, version.GetSupported())
	err := minversion.CheckDirectory(options.FS, options.Directory, c.options.Versions)
	if err != nil {
		return nil, err
	}
	if c.storage, err = openStorage(options.FS, options.Directory); err != nil {
		return nil, err
	}
	if c.replica, err = c.storage.loadReplica(c.logger, options.OnTransition); err != nil {
		return nil, errors.Join(err, c.storage.close())
	}
	if stored := c.GetConfiguration(); stored != nil && stored.ClusterID != options.Cluster {
		err := fmt.Errorf("data directory %s belongs to cluster %s, not %s", options.Directory, stored.ClusterID, options.Cluster)
		return nil, errors.Join(err, c.storage.close())
	}
	if c.replica != nil {
		if err := c.acceptCluster(c.getCluster()); err != nil {
			return nil, errors.Join(err, c.storage.close())
		}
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
		c.expireVoteRequests()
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
		c.handleHostRefused(endpoint, dialedAt)
		c.recordRoundRefusal(endpoint.Name)
		if c.resignation != nil {
			c.resignation.refused[endpoint.Name] = true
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

// GetHistory is GetLogHistory for ids.DefaultLog.
func (c *Core) GetHistory() []topology.HistoryEntry { return c.GetLogHistory(ids.DefaultLog) }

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
	c.flushOutbox()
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
		c.reactToChanges()
		c.updateLoadBytes()
	}
	c.completeReads()
	c.batchReads()
	c.advanceSubmissions()
	if c.isLeader() {
		c.reviewProposals()
		c.advanceFailover()
	}
	c.flushOutbox()
	if c.isLeader() {
		c.flushProposals()
	}
}

// reactToChanges handles the records that were applied since its last call. After a snapshot, that may be any of them.
func (c *Core) reactToChanges() {
	changes, previous, current := c.replica.takeChanges(), c.followedView, c.getConfiguration()
	if c.followedState != c.replica.state {
		changes = map[ids.LogID]*topology.Configuration{ids.DefaultLog: nil}
		c.retargetDetector()
		c.load = c.replica.captureLoad()()
	}
	c.followedState, c.followedView = c.replica.state, current
	if len(changes) == 0 {
		return
	}
	c.announceChanges(changes)
	if self := current.FindWitnessByName(c.options.Self.Name); self != nil && self.ID != c.group.id {
		c.beginRestart()
		return
	}
	for _, log := range slices.Sorted(maps.Keys(changes)) {
		c.reactToLog(log)
	}
	if previous != current {
		c.reactToDefaultLog(previous)
	}
}

func (c *Core) reactToLog(log ids.LogID) {
	if current := c.replica.findConfiguration(log); current != nil {
		c.load.SetLog(current)
	} else {
		c.load.RemoveLog(log)
	}
	c.retargetPrimary(log)
	c.answerVoteRequest(log)
	if c.leadership != nil {
		c.endRound(log)
		c.leadership.placer.queueLogs(log)
	}
}

// reactToDefaultLog handles a new epoch of ids.DefaultLog, which may be one of the cluster too. previous may be nil.
func (c *Core) reactToDefaultLog(previous *topology.View) {
	current := c.getConfiguration()
	isNewCluster := previous == nil || previous.ClusterEpoch != current.ClusterEpoch
	c.group.addPeers(&current.Cluster)
	maps.DeleteFunc(c.storedEpochs, func(id ids.MemberID, _ ids.Epoch) bool { return current.FindMember(id) == nil })
	if isNewCluster {
		c.retargetHosts()
		for log := range c.heldVotes {
			c.answerVoteRequest(log)
		}
	}
	if c.leadership == nil {
		return
	}
	// A barrier that commits while its witness is removed is never confirmed.
	maps.DeleteFunc(c.leadership.barriers, func(name string, _ *barrier) bool { return current.FindWitnessByName(name) == nil })
	if isNewCluster {
		for log := range c.leadership.suspects {
			c.endRound(log)
		}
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
