package replication

import (
	"cmp"
	"errors"
	"io"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// ReadView is what a node may serve at one moment: [FirstOffset, Saved.Offset).
type ReadView struct {
	FirstOffset ids.Offset
	Saved       ids.Point
	Lag         wire.Lag
	IsPrimary   bool

	takenAt    time.Time
	name       string
	generation uint64
	// storedFirst starts the node's contiguous log. earlier says what precedes it.
	storedFirst   ids.Offset
	earlier       earlierLog
	configuration *topology.Configuration
	member        ids.MemberID
	isMember      bool
	// refusal is why the node serves no ordinary read, or nil.
	refusal *wire.Error
}

// GetReadView returns what the node may serve now.
func (n *Node) GetReadView(now time.Time) ReadView {
	view := ReadView{
		FirstOffset:   n.getReadableFirst(),
		storedFirst:   n.getFirstOffset(),
		earlier:       n.backfill.earlier,
		configuration: n.GetConfiguration(),
		member:        n.identity.Member,
		isMember:      n.member != nil,
		Saved:         n.saved,
		IsPrimary:     n.primary != nil,
		takenAt:       now,
		name:          n.self.Name,
		generation:    n.generation,
	}
	if n.primary != nil {
		view.Lag.Staleness = measureStaleness(n.primary.getFreshTime(), now)
	} else {
		view.Lag = measureLag(n.saved, n.follower.primarySaved, n.follower.freshness.getStaleness(now))
	}
	switch {
	case n.isRemoved():
		view.refusal = wire.NewError(wire.CodeRemoved, "%s", n.explainNonMembership())
	case n.member == nil:
		view.refusal = wire.NewError(wire.CodeUnavailable, "%s is waiting for the witnesses to confirm its membership", n.self.Name)
	case !n.caughtUp:
		view.refusal = wire.NewError(wire.CodeUnavailable, "%s has not caught up with the saved offset yet", n.self.Name)
	}
	return view
}

// ConcernsReaders reports whether a reader that waits at previous has reason to wake.
func (v *ReadView) ConcernsReaders(previous *ReadView) bool {
	return v.Saved != previous.Saved || v.generation != previous.generation || (v.refusal == nil) != (previous.refusal == nil)
}

// AgeTo returns the view for use at a later time: its staleness has grown.
func (v *ReadView) AgeTo(now time.Time) ReadView {
	aged := *v
	if v.Lag.Staleness != wire.UnknownStaleness && now.After(v.takenAt) {
		aged.Lag.Staleness, aged.takenAt = v.Lag.Staleness+now.Sub(v.takenAt), now
	}
	return aged
}

// CheckRequest returns why request cannot be served from this view, or nil.
func (v *ReadView) CheckRequest(request *wire.ReadRequest) *wire.Error {
	switch {
	case v.refusal != nil && (!request.AllowUnconfirmed || v.refusal.Code == wire.CodeRemoved):
		return v.refusal
	case request.MaxLag > 0 && v.Lag.Staleness == wire.UnknownStaleness:
		return wire.NewError(wire.CodeLagging, "the lag of %s is unknown, and max_lag is %s", v.name, request.MaxLag)
	case request.MaxLag > 0 && v.Lag.Staleness > request.MaxLag:
		return wire.NewError(wire.CodeLagging, "%s may be %s behind, and max_lag is %s",
			v.name, v.Lag.Staleness.Round(time.Millisecond), request.MaxLag)
	case request.MinOffset != nil && v.Saved.Offset <= *request.MinOffset:
		return wire.NewError(wire.CodeLagging, "%s has saved records only before offset %d, and min_offset is %d",
			v.name, v.Saved.Offset, *request.MinOffset)
	}
	return nil
}

// Cursor is the progress of one read stream. It works from ReadViews and the
// log alone, so it may be used while another goroutine uses the Node.
type Cursor struct {
	log        *wal.Log
	request    wire.ReadRequest
	generation uint64
	// next is the next offset to deliver, and the stream ends at end.
	next, end ids.Offset
	// position is the start of the batch that holds next, once isPositioned.
	position     ids.Position
	isPositioned bool
	// large is the batch at position that the last Read left out.
	large record.Header
	// IsPaced is set by a caller that shares the disk with commits. Read then reads nothing ahead.
	IsPaced bool
}

// NewCursor starts a read at a view that CheckRequest accepted.
func NewCursor(log *wal.Log, view *ReadView, request wire.ReadRequest) (*Cursor, *wire.Error) {
	if refusal := wire.CheckLog(request.Log); refusal != nil {
		return nil, refusal
	}
	c := &Cursor{log: log, request: request, generation: view.generation, next: view.FirstOffset, end: wire.AnyOffset}
	if request.From != nil {
		c.next = *request.From
	}
	switch isAhead := c.next > view.Saved.Offset; {
	case request.PreviousCluster != "" && !view.configuration.SharesLog(request.PreviousCluster, c.next):
		return nil, wire.NewError(wire.CodeDiverged, "the record before offset %d was read from cluster %.64s, and cluster %s did not inherit it",
			c.next, request.PreviousCluster, view.configuration.Cluster)
	case !view.IsStored(c.next):
		return nil, view.explainAbsence(c.next)
	case isAhead && request.From == nil:
		return nil, wire.NewError(wire.CodeLagging, "%s has not reached the first retained offset, %d", view.name, c.next)
	case isAhead && request.PreviousTerm != 0 && log.GetState().Terms.FindTermBefore(view.Saved.Position) <= request.PreviousTerm:
		// Even a primary may be behind a reader: it is new, or has been deposed.
		return nil, wire.NewError(wire.CodeLagging, "%s has not reached offset %d", view.name, c.next)
	case isAhead && request.PreviousTerm == 0:
		return nil, wire.NewError(wire.CodeOutOfRange, "offset %d is beyond the saved offset of %s, which is %d",
			c.next, view.name, view.Saved.Offset)
	case isAhead || (request.PreviousTerm != 0 && c.next > 0 && log.GetState().Terms.FindTerm(c.next-1) != request.PreviousTerm):
		return nil, wire.NewError(wire.CodeDiverged, "the record at offset %d is no longer the one of term %d: "+
			"a failover with data loss replaced it", c.next-1, request.PreviousTerm)
	}
	if !request.Follow {
		c.end = view.Saved.Offset
	}
	if request.Count > 0 && request.Count < uint64(c.end-c.next) {
		c.end = c.next + ids.Offset(request.Count)
	}
	return c, nil
}

// IsFinished reports whether the whole request has been delivered.
func (c *Cursor) IsFinished() bool { return c.next >= c.end }

// HasRecords reports whether Read would deliver records at view.
func (c *Cursor) HasRecords(view *ReadView) bool { return c.next < min(c.end, view.Saved.Offset) }

// GetPendingBytes returns the saved log that the cursor has not passed, or 0
// before its first Read.
func (c *Cursor) GetPendingBytes(view *ReadView) int64 {
	if !c.isPositioned {
		return 0
	}
	return measureDistance(c.position, view.Saved.Position)
}

// MakeHeartbeat returns a message without records, or the reason to end the
// stream.
func (c *Cursor) MakeHeartbeat(view *ReadView) (wire.ReadData, *wire.Error) {
	data := wire.ReadData{Log: c.request.Log, From: c.next, To: c.next, SavedOffset: view.Saved.Offset, Lag: view.Lag}
	return data, cmp.Or(c.CheckUnchanged(view), view.CheckRequest(&c.request))
}

// Read returns the next message, with about maxBytes of batches in the memory
// of buffer. It requires HasRecords. The result counts only if CheckUnchanged accepts
// a view that was taken after the call. If the next batch is
// longer than both maxBytes and cap(buffer), it returns that length, and the
// message without batches that TakeLargeBatch would deliver.
func (c *Cursor) Read(buffer []byte, view *ReadView, maxBytes int) (data wire.ReadData, requiredBytes int, refusal *wire.Error) {
	data, refusal = c.MakeHeartbeat(view)
	if refusal != nil {
		return data, 0, refusal
	}
	if refusal := c.Seek(view); refusal != nil {
		return data, 0, refusal
	}
	read := c.log.ReadBounded
	if c.IsPaced {
		read = c.log.ReadPaced
	}
	batches, err := read(buffer[:0], c.position, view.Saved.Position, maxBytes, cap(buffer))
	if large, isLarge := errors.AsType[*wal.LargeBatchError](err); isLarge {
		c.large, data.To = large.Header, c.findNext(large.Header)
		return data, large.Header.Length, nil
	}
	if errors.Is(err, wal.ErrReleased) && c.skipReleasedMarkers() {
		return c.Read(buffer, view, maxBytes)
	}
	if err != nil {
		return data, 0, c.explainFailure(view, err)
	}
	refusal = c.advance(&data, view, batches)
	return data, 0, refusal
}

// skipReleasedMarkers moves the cursor to the start of the log, if no record lies between the two.
func (c *Cursor) skipReleasedMarkers() bool {
	first := c.log.GetState().First
	if c.position >= first.Position || c.next != first.Offset {
		return false
	}
	c.position = first.Position
	return true
}

// Seek does the part of the first Read that finds its batch, so that IsCached can tell.
func (c *Cursor) Seek(view *ReadView) *wire.Error {
	if !c.isPositioned {
		point, err := c.log.Seek(c.next)
		if err != nil {
			return c.explainFailure(view, err)
		}
		c.position, c.isPositioned = point.Position, true
	}
	return nil
}

// IsPositioned reports whether Seek has succeeded.
func (c *Cursor) IsPositioned() bool { return c.isPositioned }

// advance passes the batches at the cursor's position, and adds them to data.
func (c *Cursor) advance(data *wire.ReadData, view *ReadView, batches []byte) *wire.Error {
	deliveredBytes := 0
	for batch, err := range record.Batches(batches) {
		if err != nil {
			return c.explainFailure(view, err)
		}
		deliveredBytes += batch.Length
		if c.next = c.findNext(batch.Header); c.IsFinished() {
			break
		}
	}
	c.position += ids.Position(deliveredBytes)
	data.To, data.Batches = c.next, batches[:deliveredBytes]
	return nil
}

func (c *Cursor) findNext(passed record.Header) ids.Offset {
	return min(max(c.next, passed.End().Offset), c.end)
}

// TakeLargeBatch passes the batch that the last Read left out, and returns its reader.
func (c *Cursor) TakeLargeBatch() *wal.BatchReader {
	c.next, c.position = c.findNext(c.large), c.large.End().Position
	return c.log.NewBatchReader(c.large)
}

// Reread fills batches with those of the last message, which had that length.
// The caller must call CheckUnchanged, as for Read.
func (c *Cursor) Reread(batches []byte) (err error) {
	for filled := batches[:0]; err == nil && len(filled) < len(batches); {
		missingBytes, filledBytes := len(batches)-len(filled), len(filled)
		filled, err = c.log.Read(filled, c.position-ids.Position(missingBytes), c.position, missingBytes)
		if err == nil && len(filled) == filledBytes {
			return io.ErrUnexpectedEOF
		}
	}
	return err
}

// CheckUnchanged refuses a view of a log that has lost saved records since the read began.
func (c *Cursor) CheckUnchanged(view *ReadView) *wire.Error {
	if view.generation != c.generation {
		return newReplacedError(view)
	}
	return nil
}

// IsCached reports whether the next Read is likely to need no disk.
func (c *Cursor) IsCached() bool { return c.isPositioned && c.log.IsCached(c.position) }

func newReplacedError(view *ReadView) *wire.Error {
	return wire.NewError(wire.CodeUnavailable, "%s is replacing its log", view.name)
}

func (c *Cursor) explainFailure(view *ReadView, err error) *wire.Error {
	switch {
	case errors.Is(err, wal.ErrReleased):
		return view.explainAbsence(c.next)
	case errors.Is(err, wal.ErrDamaged):
		return wire.NewError(wire.CodeDamaged, "the copy of offset %d on %s is damaged and awaits repair", c.next, view.name)
	default:
		return wire.NewError(wire.CodeInternal, "%s cannot read offset %d: %v", view.name, c.next, err)
	}
}

func newReleasedError(view *ReadView, offset ids.Offset) *wire.Error {
	return wire.NewError(wire.CodeReleased, "offset %d has been released; the first retained offset of %s is %d",
		offset, view.name, max(view.FirstOffset, offset+1))
}
