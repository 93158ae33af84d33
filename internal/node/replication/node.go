package replication

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"github.com/epochlog/epochlog/internal/node/admission"
	"github.com/epochlog/epochlog/internal/node/archiver"
	"github.com/epochlog/epochlog/internal/node/authority"
	"github.com/epochlog/epochlog/internal/node/backfill"
	"github.com/epochlog/epochlog/internal/node/history"
	"github.com/epochlog/epochlog/internal/node/quiescence"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const (
	// TickInterval is the shortest result of GetTickInterval, and divides the others.
	TickInterval = 10 * time.Millisecond
	// IdleTickInterval is for a node with nothing to ship. It is between
	// heartbeatInterval and localPauseThreshold.
	IdleTickInterval = 6 * TickInterval
	// dormantTickInterval is for a standby whose log does not grow, and for a quiescent node with pending work.
	dormantTickInterval = keepaliveInterval
	// maintenanceInterval is the period of retention, repair and retries.
	maintenanceInterval = 100 * time.Millisecond
	// localPauseThreshold is the gap between ticks, or the duration of a flush,
	// from which the node attributes a silent peer to its own delay.
	localPauseThreshold = 100 * time.Millisecond
	// maxTickDelay is by how much a tick may exceed GetTickInterval in a process that keeps running.
	maxTickDelay = localPauseThreshold - IdleTickInterval
)

// Options configures a Node.
type Options struct {
	Self wire.Endpoint
	Boot ids.BootID
	// Incarnation must differ from that of every earlier Node of this log with this Boot.
	Incarnation ids.Incarnation
	// Cluster is the record that the host's replica of ids.DefaultLog has stored, or nil.
	Cluster *topology.Cluster
	// Versions are those of the build. The simulator sets others than version.GetSupported, which is the default.
	Versions version.Range
	// Disk is the result of IdentityFile.GetDiskID.
	Disk ids.DiskID
	// Identity is the result of IdentityFile.GetIdentity.
	Identity Identity
	// CountContacts returns the number of voting witnesses that have lately said that they could commit a proposal.
	CountContacts func(now time.Time) int
	// IsHostCrowded may be nil. It reports whether commits of many logs wait for the host.
	IsHostCrowded func() bool
	// ArchiveSchedule is shared by the replicas of a host. It may be nil.
	ArchiveSchedule *archiver.Schedule
	// FlushMeter is shared by the replicas of a host. It may be nil.
	FlushMeter *admission.FlushMeter
	// Monitor is shared by the replicas of a host, and its stamps count from HostStartedAt. Without one, no link becomes quiescent.
	Monitor *quiescence.Monitor
	// HostStartedAt, if set, gives the time slots of all logs the same phase.
	HostStartedAt time.Time
	Log           Log
	// SavedPointInterval is the period at which the saved point is stored.
	SavedPointInterval time.Duration
	// StripeBytes is the history that one Transfer asks for, unless a segment is longer.
	StripeBytes int64
	// CreditBytes is the limit of the peers' traffic.Credit, within which a standby must flush. 0 means DefaultCreditBytes.
	CreditBytes int64
	// IsDraining is the state before the first SetDraining.
	IsDraining bool
	// DeviceID is equal for the nodes that share a disk, or empty.
	DeviceID string
	Logger   *slog.Logger
}

// Node is one opening of a replica. It is not safe for concurrent use.
type Node struct {
	self          wire.Endpoint
	boot          ids.BootID
	incarnation   ids.Incarnation
	diskID        ids.DiskID
	versions      version.Range
	peers         *authority.Peers
	countContacts func(now time.Time) int
	isHostCrowded func() bool
	// exclusion is the argument of SetExclusion.
	exclusion  string
	isDraining bool
	// hasLogin is the last argument of SetLogin.
	hasLogin bool
	log      Log
	logger   *slog.Logger

	identity Identity
	// cluster is empty until one is known. view joins it to the configuration of identity, and is nil without that.
	cluster *topology.Cluster
	view    *topology.View
	// halted is set by Stop, with stopRefusal.
	halted      bool
	stopRefusal *wire.Error
	// member is this node's entry in the configuration. It is nil until the
	// node is confirmed, and whenever it is not a member.
	member   *topology.Member
	location wire.Location
	// lastLedTerm is the term from which this process last stepped down.
	lastLedTerm ids.Term

	// primary is set while this process leads the current term.
	primary  *primary
	follower follower
	replay   replayState
	disk     diskState
	backfill backfillState

	flushMeter   *admission.FlushMeter
	verification verificationState
	quiescenceState
	// ready is the output of the events since TakeReady, which also visits wokenLinks.
	ready       Ready
	wokenLinks  []*Link
	creditBytes int64
	deviceID    string

	// saved is the end of the prefix of the local log that is known to be saved.
	saved             ids.Point
	keeper            *history.Keeper
	archive           *archiver.Worker
	archiveSchedule   *archiver.Schedule
	sentArchiveReport sentState[wire.ArchiveReport]
	// caughtUp is true once saved has reached what was saved at start-up.
	caughtUp bool
	// generation counts the times that saved log was discarded.
	generation uint64

	startedAt time.Time
	tickedAt  time.Time
	// resumedAt is when this process was last itself paused. pausedAt starts the last gap between ticks that counted as a pause.
	resumedAt, pausedAt time.Time
	// lateTickAt is the last tick for which isTickLate was true.
	lateTickAt         time.Time
	savedPointInterval time.Duration
	maintenance        maintenanceState
	receiverCount      int
}

// NewNode returns a node that serves nothing until the witnesses confirm it.
func NewNode(options Options, now time.Time) *Node {
	cluster := cmp.Or(options.Cluster, &topology.Cluster{})
	view := topology.NewView(cluster, options.Identity.Configuration)
	node := &Node{
		self:               options.Self,
		boot:               options.Boot,
		diskID:             cmp.Or(options.Identity.Disk, options.Disk),
		incarnation:        options.Incarnation,
		versions:           cmp.Or(options.Versions, version.GetSupported()),
		cluster:            cluster,
		view:               view,
		peers:              authority.NewPeers(now, view),
		countContacts:      options.CountContacts,
		isHostCrowded:      options.IsHostCrowded,
		log:                options.Log,
		disk:               diskState{storedIdentity: options.Identity, savedStorage: timer{now}},
		flushMeter:         cmp.Or(options.FlushMeter, new(admission.FlushMeter)),
		savedPointInterval: options.SavedPointInterval,
		creditBytes:        cmp.Or(options.CreditBytes, DefaultCreditBytes),
		deviceID:           options.DeviceID,
		isDraining:         options.IsDraining,
		logger:             options.Logger,
		identity:           options.Identity,
		saved:              options.Log.GetSaved(),
		startedAt:          cmp.Or(options.HostStartedAt, now),
		tickedAt:           now,
		archiveSchedule:    options.ArchiveSchedule,
	}
	node.follower.node, node.archive = node, archiver.NewWorker(options.Logger)
	node.quiescenceState = quiescenceState{monitor: options.Monitor, activeAt: now}
	node.backfill = backfillState{stripeBytes: options.StripeBytes}
	node.backfill.fetcher.ReportFailure = func(source *backfill.Source, err error) {
		node.logger.Warn("a copy of log failed", "source", source.Name, "error", err)
	}
	replica := node.describeReplica(now)
	node.keeper = history.NewKeeper(&replica, node.log, node.identity.Retention)
	node.identity.Retention = node.keeper.TakeSnapshot(&replica)
	node.stopBackfill()
	for _, tail := range node.log.ListTornTails() {
		node.logger.Warn("recovery has cut invalid bytes off the log", "end_offset", tail.End.Offset, "copy", tail.Path)
	}
	if configuration := node.GetConfiguration(); configuration != nil {
		node.restoreAppliedOffsets(configuration)
		node.archive = node.archive.Reconfigure(nil, configuration)
		node.location = wire.NewLocation(view)
		node.archive.RestoreSuspects(node.identity.ArchiveSuspects)
	}
	return node
}

// Tick runs the node's timers.
func (n *Node) Tick(now time.Time) {
	if err := n.log.GetMaintenanceError(); errors.Is(err, wal.ErrFailed) {
		n.halt(now, err) // It may attempt no write that would tell it so.
	}
	if n.halted {
		return
	}
	n.startEvent(now)
	n.detectLocalPause(now)
	if n.primary != nil {
		n.primary.tick(now)
	} else {
		n.follower.tick(now)
	}
	n.recordSavedPoint(now)
	if n.member != nil && !n.follower.isDiscarding && n.maintenance.review.fire(now, maintenanceInterval) {
		if n.maintainIfDue(now); !n.halted {
			n.reviewQuiescence(now)
		}
	}
}

// GetTickInterval returns how often Tick must be called. Any event may change
// the result.
func (n *Node) GetTickInterval() time.Duration {
	switch f := &n.follower; {
	case n.period != nil:
		return n.getQuiescentTickInterval()
	case n.primary != nil && !n.hasShortSyncTimeout() && (n.isCrowded() && n.primary.hasOnlyRoutineWork() || n.primary.hasNoWork()):
		return IdleTickInterval
	case n.primary != nil:
		return TickInterval
	case (n.isCrowded() && f.link != nil && f.hasOnlyRoutineWork() || f.isDormant()) && n.peers.IsConfirmed():
		return dormantTickInterval
	default:
		return IdleTickInterval
	}
}

// HasOnlyDeferrableWork reports whether the node is a busy primary for which no request waits: it refuses
// writes, or has had none in its term. IdleTickInterval then only delays that work.
func (n *Node) HasOnlyDeferrableWork() bool {
	p := n.primary
	return p != nil && (!p.maySequence || p.sequencer.end.Offset == p.startOffset) && p.sequencer.isBatchEmpty() &&
		len(p.deferred) == 0 && p.queue.IsEmpty() && p.barriers.IsEmpty() && n.GetTickInterval() == TickInterval
}

func (n *Node) detectLocalPause(now time.Time) {
	if now.Sub(n.tickedAt) > localPauseThreshold {
		n.pausedAt, n.resumedAt = n.tickedAt, now
	}
	if n.isTickLate(now) {
		n.lateTickAt = now
	}
	n.tickedAt = now
}

// isTickLate shows pauses that are too short to excuse a peer's silence, but distort a round trip.
func (n *Node) isTickLate(now time.Time) bool {
	excess := now.Sub(n.tickedAt) - maxTickDelay
	return excess > TickInterval && excess > n.GetTickInterval()
}

// wasPausedSince includes a pause that no tick has detected yet.
func (n *Node) wasPausedSince(now, since time.Time) bool {
	return n.lateTickAt.After(since) || n.isTickLate(now)
}

// GetConfiguration returns the newest record of the log that the node knows, or nil.
func (n *Node) GetConfiguration() *topology.Configuration { return n.identity.Configuration }

// GetIdentity returns what StoreIdentity should keep on disk.
func (n *Node) GetIdentity() Identity { return n.identity }

func (n *Node) getProcess() topology.Process {
	return topology.Process{Member: n.identity.Member, Boot: n.boot, Incarnation: n.incarnation, Disk: n.diskID}
}

func (n *Node) getEpoch() ids.Epoch { return n.identity.getEpoch() }

func (n *Node) getPolicy() *topology.Policy { return &n.identity.Configuration.Policy }

func (n *Node) getStamp(now time.Time) wire.Stamp { return wire.Stamp(now.Sub(n.startedAt)) }

func (n *Node) getStampTime(stamp wire.Stamp) time.Time { return n.startedAt.Add(time.Duration(stamp)) }

// raiseSaved moves the saved point forward, never back.
func (n *Node) raiseSaved(point ids.Point) {
	if point.Position > n.saved.Position {
		n.endQuiescence()
		n.saved = point
	}
}

// halt stops the node, and tells the host why.
func (n *Node) halt(now time.Time, err error) {
	if !n.halted {
		n.ready.Halt = err
		n.Stop(now, wire.NewError(wire.CodeUnavailable, "the replica on %s has stopped: %v", n.self.Name, err))
	}
}

// Stop gives up every role permanently, so that nothing more is acknowledged or read. Readers get refusal.
// The node still answers each later event, and closes each link that has one.
func (n *Node) Stop(now time.Time, refusal *wire.Error) {
	if n.halted {
		return
	}
	n.halted, n.stopRefusal = true, refusal
	n.generation++ // The files may be deleted during a read.
	n.assumeRole(now)
	n.follower.deferAttach(nil, nil)
	closeLinks(&n.follower.idleLinks)
}
