package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// Log is the part of a wal.Log that retention uses. No method waits for a disk.
type Log interface {
	GetState() wal.State
	GetFreeBytes() int64
	GetDamageAfter(position ids.Position) (from, to ids.Position, found bool)
	FindSegment(position ids.Position) (bounds ids.Range, isFound bool)
	FindSegmentStart(position ids.Position) ids.Point
	FindReleaseLimit(offset ids.Offset) ids.Position
	FindAgeLimit(cutoff time.Time) ids.Position
	ListDetached() []ids.Range
	ListSuspected() []ids.Range
	ListUnstoredReleases() ids.RangeSet
	ListIntactRanges(limit ids.Position) []ids.Range
	Release(before ids.Position)
	SetHeldBytes(heldBytes int64)
}

// Replica is the node at one moment.
type Replica struct {
	Now time.Time
	// Configuration is nil until the node has heard of one, and Member unless it is a confirmed member.
	Configuration *topology.Configuration
	Member        *topology.Member
	// Saved ends the part of the local log that is known to be saved.
	Saved ids.Point
	// SavedAge is a lower bound on the time since that part was saved.
	SavedAge time.Duration
	// Progress is set for ReleaseLog only.
	Progress Progress
}

func (r *Replica) getEpoch() ids.Epoch {
	if r.Configuration == nil {
		return 0
	}
	return r.Configuration.Epoch
}

var everything = ids.NewSuffix(ids.Point{})

// Keeper is a node's part in retention: it reports what it has, and releases what the primary allows.
type Keeper struct {
	log Log
	// limits, ledger and directory are the latest from a primary, this node or another. The last two may be nil.
	limits    wire.Limits
	ledger    *wire.Ledger
	directory *wire.Directory
	// ages describes the local log, and primaryAges the log that has yet to arrive.
	ages, primaryAges ageIndex
	// windowFirst is the first offset of its windows, as of the last release of log.
	windowFirst ids.Offset
	// emptyEpoch, verificationEpoch, unusable and unverified are those of wire.Holding.
	emptyEpoch, verificationEpoch ids.Epoch
	unusable, unverified          ids.RangeSet
	// verifiedExpiring holds each read that concerns wire.Directory.Expiring.
	verifiedExpiring []ids.Range
	// verifiedArchive and released are those of wire.Holding.
	verifiedArchive ids.RangeSet
	released        wire.Release
	releases        releaseState
	catalog         Catalog
	stored          *Stored
	storedAt        time.Time
}

// SetLimits takes those of a Ship.
func (k *Keeper) SetLimits(limits wire.Limits) { k.limits = limits }

// SetLedger takes the primary's.
func (k *Keeper) SetLedger(ledger *wire.Ledger) { k.ledger = ledger }

// GetLedger returns the latest, or nil.
func (k *Keeper) GetLedger() *wire.Ledger { return k.ledger }

// SetDirectory takes the primary's.
func (k *Keeper) SetDirectory(directory *wire.Directory) { k.directory = directory }

// GetDirectory returns the latest, or nil.
func (k *Keeper) GetDirectory() *wire.Directory { return k.directory }

// DescribeLastPlan returns the part of the directory that an operator needs if the primary is lost, or nil.
func (k *Keeper) DescribeLastPlan() *wire.LastPlan {
	directory := cmp.Or(k.releases.directory, k.directory) // An override to this node would lose the commits behind a later one.
	if directory == nil {
		return nil
	}
	return &wire.LastPlan{Epoch: directory.Epoch, Absent: directory.Absent, HeldOffset: directory.HeldOffset}
}

// DropOrders is for a discard of the local log, to which the limits and the directory referred.
func (k *Keeper) DropOrders() {
	k.limits, k.directory, k.releases = wire.Limits{}, nil, releaseState{applied: k.releases.applied}
}

// DropPositions is for an override, after which positions are used again. The archive's suspected
// log stays, since it has no other record, and a range of the abandoned branch only costs a check.
func (k *Keeper) DropPositions() {
	suspected := k.ledger.GetSuspectedLog()
	k.DropOrders()
	k.ledger, k.primaryAges, k.released = nil, nil, wire.Release{}
	if len(suspected) > 0 {
		k.ledger = &wire.Ledger{Accounts: []wire.Account{{Member: topology.ArchiveHolder, IsUnknown: true, Damaged: suspected}}}
	}
}

// ReleaseLog releases what neither the node's windows nor another holder needs.
func (k *Keeper) ReleaseLog(r *Replica) {
	start, keepFrom := k.FindWindowStart(r), k.limits.KeepFrom
	if k.directory != nil { // It may precede the limits that cover its ArchiveHole.
		keepFrom = min(keepFrom, k.directory.ArchiveHole.GetFirst().Position)
	}
	if k.windowFirst = start.Offset; k.limits.Epoch == r.getEpoch() { // A newer epoch may have a further claim.
		// The last saved batch stays. A failover may truncate all that follows it, and an empty log has lost its end and its producers.
		k.log.Release(k.delayRelease(r, min(keepFrom, max(r.Saved.Position, 1)-1, start.Position)))
	}
	k.log.SetHeldBytes(measureDistance(k.log.GetState().First.Position, min(start.Position, k.log.FindSegmentStart(start.Position).Position)))
}

// FindWindowStart returns where the node's windows start, by its own measure or by the
// primary's, whichever is earlier. So a node never releases log that the primary counts on.
func (k *Keeper) FindWindowStart(r *Replica) ids.Point {
	return k.listWindows(r, func(own, primary ids.Position) ids.Position { return min(own, primary) }).GetStart()
}

// listExpectedWindows returns the log that the primary expects this node to have.
func (k *Keeper) listExpectedWindows(r *Replica) retention.Claim {
	return k.listWindows(r, func(_, primary ids.Position) ids.Position { return primary })
}

func (k *Keeper) listWindows(r *Replica, combine func(own, primary ids.Position) ids.Position) retention.Claim {
	limits := []ids.Position{k.limits.PolicyFrom, k.limits.OwnFrom}
	return retention.ListWindows(r.Configuration, r.Member, func(window topology.HistoryWindow, trimOffset ids.Offset) ids.Point {
		position := k.measureWindow(r.Configuration, r.Now, r.Saved.Position, window)
		if k.limits.Epoch >= max(1, r.Member.WindowsEpoch) {
			position = combine(position, limits[0])
		}
		limits = limits[1:]
		return k.locateStart(r, position, trimOffset)
	})
}

// newLocator measures windows at now, in a log that ends at end.
func (k *Keeper) newLocator(r *Replica, now time.Time, end ids.Position) retention.Locator {
	return func(window topology.HistoryWindow, trimOffset ids.Offset) ids.Point {
		return k.locateStart(r, k.measureWindow(r.Configuration, now, end, window), trimOffset)
	}
}

// minWALHistoryBytes of a log of WAL stay on the nodes under any window of the policy. That log's end says which database it
// follows and whether it is fenced, so it must never look empty. Two of PostgreSQL's segments let a receiver resume without the archive.
const minWALHistoryBytes = 32 << 20

// measureWindow returns a lower bound for the start of window in a log that ends at end.
func (k *Keeper) measureWindow(c *topology.Configuration, now time.Time, end ids.Position, window topology.HistoryWindow) ids.Position {
	limit := ids.UnboundedPoint.Position
	if c.LogKind == topology.LogKindPostgres && window == c.Policy.History {
		limit = end - min(end, minWALHistoryBytes)
	}
	switch {
	case window.Bytes > 0:
		return min(limit, end-min(end, ids.Position(window.Bytes)))
	case window.Age > 0:
		return min(limit, k.ages.findLimit(now.Add(-window.Age)))
	default:
		return 0
	}
}

// locateStart returns the start of a window that begins at position, or else at trimOffset.
func (k *Keeper) locateStart(r *Replica, position ids.Position, trimOffset ids.Offset) ids.Point {
	if r.Configuration.LogKind == topology.LogKindUnknown {
		return ids.Point{} // It may be WAL, to which no window applies.
	}
	// Any point up to position bounds the offset. Inside the local log only a segment's start
	// is used, because a window keeps whole segments.
	bound := k.log.FindSegmentStart(position)
	if position < bound.Position {
		bound = k.ages.findPoint(position)
	}
	if position >= r.Saved.Position {
		bound.Offset = max(bound.Offset, r.Saved.Offset)
	}
	return ids.Point{Position: max(position, k.log.FindReleaseLimit(trimOffset)), Offset: max(bound.Offset, trimOffset)}
}

// DescribeHolding returns what the node reports of its log. The caller adds what it is copying.
func (k *Keeper) DescribeHolding(r *Replica) *wire.Holding {
	state, detached := k.log.GetState(), k.log.ListDetached() // These precede Ranges, so that a concurrent adoption does not look like damage.
	limit := min(r.Saved.Position, state.Stored.Position)
	holding := &wire.Holding{
		Epoch: r.getEpoch(), EmptyEpoch: k.updateEmptyEpoch(r), Unusable: k.unusable, Tail: k.log.FindSegmentStart(limit),
		Ranges: ids.NewRangeSet(k.log.ListIntactRanges(limit)...), Pending: ids.NewRangeSet(k.log.ListSuspected()...).Union(k.log.ListUnstoredReleases()),
		VerificationEpoch: k.verificationEpoch, Unverified: k.unverified, VerifiedArchive: k.verifiedArchive, Released: k.released,
	}
	if r.Configuration != nil {
		holding.TrimOffset = r.Configuration.TrimOffset
	}
	if r.Member != nil {
		holding.TrimPosition = k.log.FindReleaseLimit(r.Configuration.GetTrimOffset(r.Member))
		holding.VerifiesExpiring, holding.VerifiedExpiring = r.Member.History != nil, ids.NewRangeSet(k.verifiedExpiring...)
	}
	finished := append(slices.Clip(detached), ids.Range{First: state.First, End: holding.Tail})
	holding.First, holding.Damaged = finished[0].First.Position, ids.NewRangeSet(finished...).Subtract(holding.Ranges)
	_, _, holding.IsTailDamaged = k.log.GetDamageAfter(holding.Tail.Position)
	// No hold protects what a member that needs a resync has yet to acknowledge.
	if holding.IsTailDamaged || r.Member != nil && r.Member.State == topology.StateNeedsResync {
		holding.Pending = holding.Pending.Union(ids.NewRangeSet(ids.Range{First: holding.Tail, End: state.End}))
	}
	return holding
}

func (k *Keeper) updateEmptyEpoch(r *Replica) ids.Epoch {
	if k.log.GetState().End.Position == 0 && len(k.log.ListDetached()) == 0 {
		k.emptyEpoch = r.getEpoch()
	}
	return k.emptyEpoch
}

// ListStored returns the intact segments, and the log after them up to end.
func (k *Keeper) ListStored(r *Replica, end ids.Point) ids.RangeSet {
	holding := k.DescribeHolding(r)
	return holding.Ranges.Union(ids.NewRangeSet(ids.Range{First: holding.Tail, End: end}))
}

// IsAllDamageAbandoned reports whether the configuration has given up each damaged part of the finished segments.
func (k *Keeper) IsAllDamageAbandoned(r *Replica) bool {
	holding := k.DescribeHolding(r)
	return r.Configuration != nil && !holding.IsTailDamaged && len(holding.Damaged.Subtract(r.Configuration.GetAbandonedRanges())) == 0
}

// DescribeCopy returns this member's evidence for a change. A window in bytes is measured
// from primarySaved, however far behind the node is. isStale says that even this may be old.
func (k *Keeper) DescribeCopy(r *Replica, primarySaved ids.Position, isStale, isInCommitSet bool) topology.Copy {
	state, end := k.log.GetState(), max(r.Saved.Position, primarySaved)
	windows := retention.ListWindows(r.Configuration, r.Member, k.newLocator(r, r.Now, end))
	holding := k.DescribeHolding(r)
	described := topology.Copy{
		Member: r.Member.ID, Epoch: r.getEpoch(), Ranges: holding.Ranges, Saved: r.Saved,
		PolicyStart: windows[0], OwnStart: windows[len(windows)-1], Damaged: holding.Damaged,
	}
	if tail := ids.NewRangeSet(ids.Range{First: holding.Tail, End: state.End}); holding.IsTailDamaged {
		described.Damaged = described.Damaged.Union(tail)
	} else {
		described.Ranges, described.IsCurrent = described.Ranges.Union(tail), isInCommitSet
	}
	if state.Durable.Position < r.Saved.Position { // An async standby knows log to be saved before it has flushed it.
		described.Saved = state.Durable
	}
	if described.Held = described.Ranges.Union(described.Damaged); k.limits.Epoch == described.Epoch {
		described.Held = described.Held.SelectFrom(ids.Point{Position: k.limits.KeepFrom})
	}
	end = max(end, state.End.Position) // Its last batches may be saved before it hears of that.
	described.LatestPolicyStart = k.newLocator(r, r.Now, end)(r.Configuration.Policy.History, r.Configuration.TrimOffset)
	switch start, isAge := &described.LatestPolicyStart, r.Configuration.Policy.History.Age > 0; {
	case isAge && isStale:
		*start = state.End // It may have yet to learn the age of its log.
	case (isAge || *start != ids.Point{}) && start.Position < state.First.Position:
		*start = state.First // It knows of no earlier segment, or of its age.
	}
	oldest := min(described.Ranges.GetFirst().Position, state.First.Position)
	if described.Span = (topology.HistoryWindow{Bytes: measureDistance(oldest, end), Age: k.MeasureAge(r.Now, oldest)}); isStale {
		described.Span.Bytes = int64(topology.UnboundedOffset)
	}
	return described
}

// Needs is what a node lacks, by the latest directory.
type Needs struct {
	// Missing is the log to copy, and Unavailable the rest of its windows and of the consumers' hold, which no reachable holder has.
	Missing, Unavailable ids.RangeSet
	// IsComplete is true if the primary has said that nobody has what the node lacks of its windows.
	// That the directory offers none of it proves nothing: it may predate a skip, a join or damage.
	IsComplete bool
}

// UpdateNeeds requires a directory.
func (k *Keeper) UpdateNeeds(r *Replica) Needs {
	var offered ids.RangeSet
	for _, source := range k.directory.Sources {
		offered = offered.Union(source.Ranges)
	}
	windows, lacked := k.listExpectedWindows(r), everything.Subtract(k.ListStored(r, ids.UnboundedPoint))
	k.unusable = nil
	for _, part := range offered.Intersect(lacked) {
		if segment, found := k.log.FindSegment(part.End.Position); found && segment.First.Position < part.End.Position {
			k.unusable = k.unusable.Union(ids.NewRangeSet(part).Intersect(ids.NewRangeSet(segment)))
		}
	}
	lacked = lacked.Subtract(k.unusable)
	claims := windows
	if held := k.directory.HeldOffset; held != nil {
		claims = append(slices.Clip(windows), ids.Point{Offset: *held})
	}
	needs := Needs{
		Missing:     append(windows, ids.Point{Position: k.directory.SharedFrom}).Select(offered.Intersect(lacked)),
		Unavailable: claims.Select(k.directory.Unavailable.Intersect(lacked)).SelectRecords(),
	}
	if k.directory.Epoch >= r.Configuration.GetWindowsEpoch() { // A member that was added since may have brought absent log.
		lacked = lacked.Subtract(k.directory.Absent)
	}
	needs.IsComplete = len(needs.Missing) == 0 && len(needs.Unavailable) == 0 && k.directory.Epoch >= r.Member.WindowsEpoch &&
		len(windows.Select(lacked).SelectRecords()) == 0
	needs.Missing = needs.Missing.Union(k.directory.ArchiveHole.Intersect(offered).Intersect(lacked))
	return needs
}

// measureDistance returns the bytes from one position to a later one, or 0.
func measureDistance(from, to ids.Position) int64 { return int64(to - min(from, to)) }
