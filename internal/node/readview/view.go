// Package readview decides what a node may serve to readers and peers, and bounds how stale that is.
// The replica publishes a View after its events, and any goroutine may use that copy.
package readview

import (
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/node/history"
	"github.com/epochlog/epochlog/internal/node/quiescence"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// View is what a node may serve at one moment: [FirstOffset, Saved.Offset).
type View struct {
	FirstOffset ids.Offset
	Saved       ids.Point
	Lag         wire.Lag
	IsPrimary   bool
	Blockage    Blockage
	history.Catalog

	TakenAt time.Time
	Name    string
	// Generation counts the times that the node discarded saved log.
	Generation uint64
	// LinkedTerm is the term that the node leads or is attached in, or 0.
	LinkedTerm    ids.Term
	Configuration *topology.Configuration
	IsMember      bool
	// HasLog is true if the node stores any log, contiguous or detached.
	HasLog bool
	// Refusal is why the node serves no ordinary read, or nil.
	Refusal *wire.Error
	// period is set on a quiescent replica, which publishes no view for a heartbeat.
	period *quiescence.Period
}

// Blockage says whether the log's primary refuses appends, as far as the node knows.
type Blockage struct {
	IsBlocked bool
	// Since is a time at which it still accepted them, or zero if the node knows none.
	Since time.Time
}

// GetDuration returns 0 unless the primary is blocked.
func (b Blockage) GetDuration(now time.Time) time.Duration {
	if !b.IsBlocked {
		return 0
	}
	return MeasureStaleness(b.Since, now)
}

// SetQuiescence makes the staleness follow the heartbeats of period, which may be nil.
func (v *View) SetQuiescence(period *quiescence.Period) {
	v.period = period
	if period != nil {
		v.applyHeartbeats()
	}
}

func (v *View) applyHeartbeats() {
	v.Lag.Staleness = min(v.Lag.Staleness, MeasureStaleness(v.period.GetFreshTime(v.TakenAt), v.TakenAt))
}

// ConcernsReaders reports whether a reader that waits at previous has reason to wake.
func (v *View) ConcernsReaders(previous *View) bool {
	return v.Saved != previous.Saved || v.Generation != previous.Generation || (v.Refusal == nil) != (previous.Refusal == nil)
}

// AgeTo returns the view for use at a later time: its staleness has grown.
func (v *View) AgeTo(now time.Time) View {
	aged := *v
	if v.Lag.Staleness != wire.UnknownStaleness && now.After(v.TakenAt) {
		aged.Lag.Staleness, aged.TakenAt = v.Lag.Staleness+now.Sub(v.TakenAt), now
	}
	if v.period != nil {
		aged.applyHeartbeats()
	}
	return aged
}

// CheckRequest returns why request cannot be served from this view, or nil.
func (v *View) CheckRequest(request *wire.ReadRequest) *wire.Error {
	switch {
	case v.Refusal != nil && (!request.AllowUnconfirmed || v.Refusal.Code != wire.CodeUnavailable):
		return v.Refusal
	case v.Refusal != nil && v.HasLog && v.Saved.Position == 0: // An empty result would pass for an empty log.
		return wire.NewError(wire.CodeUnavailable, "%s stores log, but knows no saved offset until it has heard from a primary; read from another node", v.Name)
	case request.ForcedTerm > 0 && (v.Configuration == nil || !v.Configuration.IncludesForcedTerm(request.ForcedTerm)):
		return wire.NewError(wire.CodeUnavailable, "%s has not learned of the override of term %d, and may have records that it removed", v.Name, request.ForcedTerm)
	case request.MaxLag > 0 && v.Lag.Staleness == wire.UnknownStaleness:
		return wire.NewError(wire.CodeLagging, "the lag of %s is unknown, and max_lag is %s", v.Name, request.MaxLag)
	case request.MaxLag > 0 && v.Lag.Staleness > request.MaxLag:
		return wire.NewError(wire.CodeLagging, "%s may be %s behind, and max_lag is %s",
			v.Name, v.Lag.Staleness.Round(time.Millisecond), request.MaxLag)
	case request.MinOffset != nil && v.Saved.Offset <= *request.MinOffset:
		return wire.NewError(wire.CodeLagging, "%s has saved records only before offset %d, and min_offset is %d",
			v.Name, v.Saved.Offset, *request.MinOffset)
	}
	return nil
}

// ExplainAbsence returns why the node does not have offset. It is released only if nobody claims it.
func (v *View) ExplainAbsence(offset ids.Offset) *wire.Error {
	switch forwards := v.ListForwards(offset); {
	case len(forwards) > 0:
		return wire.NewError(wire.CodeUnavailable, "%s does not store offset %d; %s does", v.Name, offset, forwards[0].Holder.Name)
	case v.IsReleased(offset):
		return wire.NewError(wire.CodeReleased, "offset %d has been released; the first retained offset of %s is %d", offset, v.Name, max(v.FirstOffset, offset+1))
	default:
		return wire.NewError(wire.CodeUnavailable, "the log of %s starts at offset %d, and it reaches no holder of offset %d, which a history window may still cover",
			v.Name, v.GetStoredFirst(), offset)
	}
}

// IncludeAllHolders returns a view at which a read may start at any earlier offset.
func (v *View) IncludeAllHolders() *View {
	widened := *v
	widened.AssumeAllStored()
	return &widened
}

// Range is what one read has yet to deliver: [Next, End).
type Range struct {
	Next, End  ids.Offset
	generation uint64
}

// IsCurrentAt reports whether the view provably has every record that was saved by moment.
func (v *View) IsCurrentAt(moment time.Time) bool { return v.Lag.Staleness <= v.TakenAt.Sub(moment) }

// CheckStart returns why the saved log does not continue at request.From, or nil. Even a primary may be behind its
// reader, so the code is CodeUnavailable unless the log itself is proof, or the view isCurrent at the request's arrival.
func (v *View) CheckStart(request *wire.ReadRequest, terms record.TermHistory, isCurrent bool) *wire.Error {
	if request.From == nil {
		return nil
	}
	from, previousTerm := *request.From, request.PreviousTerm
	isAhead := from > v.Saved.Offset || from == v.Saved.Offset && request.RequiresRecord
	lacksPrevious := previousTerm != 0 && from > 0 && (isAhead || terms.FindTerm(from-1) != previousTerm)
	switch {
	case request.PreviousCluster != "" && v.Configuration == nil:
		return wire.NewError(wire.CodeUnavailable, "%s has no configuration to compare previous_cluster with", v.Name)
	case request.PreviousCluster != "" && !v.Configuration.SharesLog(request.PreviousCluster, from):
		return wire.NewError(wire.CodeDiverged, "the record before offset %d was read from cluster %.64s, and cluster %s did not inherit it",
			from, request.PreviousCluster, v.Configuration.Cluster)
	case lacksPrevious && (isCurrent || terms.FindTermBefore(v.Saved.Position) > previousTerm):
		return wire.NewError(wire.CodeDiverged, "the record at offset %d is no longer the one of term %d: "+
			"a failover with data loss replaced it", from-1, previousTerm)
	case isAhead && isCurrent:
		refusal := wire.NewError(wire.CodeOutOfRange, "offset %d is beyond the saved offset of %s, which is %d", from, v.Name, v.Saved.Offset)
		refusal.IsConfirmed = true
		return refusal
	case isAhead:
		return wire.NewError(wire.CodeUnavailable, "%s has not reached offset %d, and cannot confirm that the log ends at its saved offset, %d", v.Name, from, v.Saved.Offset)
	case lacksPrevious:
		return wire.NewError(wire.CodeUnavailable, "%s has not reached term %d, in which the record at offset %d was read", v.Name, previousTerm, from-1)
	}
	return nil
}

// PlanRead starts a read at a view that CheckRequest accepted. terms is the term history of the log.
func (v *View) PlanRead(request *wire.ReadRequest, terms record.TermHistory) (*Range, *wire.Error) {
	r := &Range{generation: v.Generation, Next: v.FirstOffset, End: wire.AnyOffset}
	if request.From != nil {
		r.Next = *request.From
	}
	switch refusal := v.CheckStart(request, terms, false); {
	case refusal != nil:
		return nil, refusal
	case request.From == nil && v.skipsDetachedLog():
		return nil, wire.NewError(wire.CodeUnavailable, "%s stores records from offset %d, but has a gap before offset %d; give the offset to start at, or read from another node",
			v.Name, v.GetOldestDetached(), r.Next)
	case !v.IsStored(r.Next):
		return nil, v.ExplainAbsence(r.Next)
	case r.Next > v.Saved.Offset:
		return nil, wire.NewError(wire.CodeUnavailable, "%s has not reached the first retained offset, %d", v.Name, r.Next)
	}
	if !request.Follow {
		r.End = v.Saved.Offset
	}
	if request.Count > 0 && request.Count < uint64(r.End-r.Next) {
		r.End = r.Next + ids.Offset(request.Count)
	}
	return r, nil
}

// skipsDetachedLog reports whether a read from FirstOffset would omit records that the node stores, before it knows what its
// windows cover. A PostgreSQL restore finds the contiguous log by such a read, and itself refuses a backup that needs earlier WAL.
func (v *View) skipsDetachedLog() bool {
	isPostgres := v.Configuration != nil && v.Configuration.LogKind == topology.LogKindPostgres
	return v.Refusal != nil && !isPostgres && v.GetOldestDetached() < v.FirstOffset
}

// CheckUnchanged refuses a view of a log that has lost saved records since the read began.
func (r *Range) CheckUnchanged(view *View) *wire.Error {
	if view.Generation != r.generation {
		return newReplacedError(view)
	}
	return nil
}

func newReplacedError(view *View) *wire.Error {
	return wire.NewError(wire.CodeUnavailable, "%s is replacing its log", view.Name)
}

// ExplainFailure says why the log failed with err to give the record at offset.
func (v *View) ExplainFailure(offset ids.Offset, err error) *wire.Error {
	switch {
	case errors.Is(err, wal.ErrReleased):
		return v.ExplainAbsence(offset)
	case errors.Is(err, wal.ErrDamaged):
		return wire.NewError(wire.CodeDamaged, "the copy of offset %d on %s is damaged and awaits repair", offset, v.Name)
	default:
		return wire.NewError(wire.CodeInternal, "%s cannot read offset %d: %v", v.Name, offset, err)
	}
}

// CheckPeer returns why the node peerName, which claims to be member, may not have log, or nil.
// A source need not have caught up: it may be needed for that, and its peer verifies the log.
func (v *View) CheckPeer(peerName string, member ids.MemberID) *wire.Error {
	if !v.IsMember {
		return v.Refusal
	}
	if found := v.Configuration.FindMember(member); found == nil || found.Name != peerName {
		return wire.NewError(wire.CodeForbidden, "%s is not member %d in epoch %d", peerName, member, v.Configuration.Epoch)
	}
	return nil
}

// NewFetchCheck returns the Check of a transfer.Cursor that answers the request of the node peerName.
func NewFetchCheck(peerName string, request *wire.Fetch, getView func() *View) func() (ids.Position, error) {
	generation := getView().Generation
	return func() (ids.Position, error) {
		view := getView()
		switch refusal := view.CheckPeer(peerName, request.Member); {
		case refusal != nil:
			return 0, refusal
		case request.Priority >= wire.PriorityCount:
			return 0, wire.NewError(wire.CodeMalformed, "priority is %d, expected less than %d", request.Priority, wire.PriorityCount)
		case view.Generation != generation:
			return 0, newReplacedError(view)
		case request.Priority != wire.PriorityBackfill && (view.LinkedTerm == 0 || view.LinkedTerm != request.Term):
			return 0, wire.NewError(wire.CodeUnavailable, "%s is not connected to the primary of term %d", view.Name, request.Term)
		}
		return view.Saved.Position, nil
	}
}
