package session

import (
	"container/list"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// QueryKind is what a Query waits for.
type QueryKind uint8

const (
	// QueryMembers waits until some node has reported the membership.
	QueryMembers QueryKind = iota
	// QueryConnection waits for a link to the primary.
	QueryConnection
	// QueryBounds waits for the answer to a GetBounds that was sent after the
	// query began. Concurrent queries share requests.
	QueryBounds

	queryKindCount
)

// Query is a call other than an append that needs the cluster.
type Query struct {
	Kind QueryKind
	// Done is called exactly once, from inside a method of the Session, so it must
	// not block. Only QueryBounds has a result.
	Done func(wire.Bounds, error)

	number uint64
	// element is nil unless the query is pending.
	element *list.Element
}

// queries holds the pending queries of each kind, oldest first.
type queries struct {
	pending    [queryKindCount]list.List
	lastNumber uint64
	// boundsRefusal is the answer to the last GetBounds, if it was a refusal. The
	// next waits until boundsRetryTime.
	boundsRefusal   error
	boundsRetryTime time.Time
}

func (q *queries) hasPending() bool {
	return q.pending[QueryMembers].Len()+q.pending[QueryConnection].Len()+q.pending[QueryBounds].Len() > 0
}

func (q *queries) complete(query *Query, bounds wire.Bounds, err error) {
	q.pending[query.Kind].Remove(query.element)
	query.element = nil
	query.Done(bounds, err)
}

// completeUpTo completes the queries of kind whose number is at most lastNumber.
func (q *queries) completeUpTo(kind QueryKind, lastNumber uint64, bounds wire.Bounds, err error) {
	for pending := &q.pending[kind]; pending.Len() > 0; {
		oldest, _ := pending.Front().Value.(*Query)
		if oldest.number > lastNumber {
			return
		}
		q.complete(oldest, bounds, err)
	}
}

func (q *queries) failAll(err error) {
	for kind := range queryKindCount {
		q.completeUpTo(kind, math.MaxUint64, wire.Bounds{}, err)
	}
}

// StartQuery begins query, which may complete at once.
func (s *Session) StartQuery(query *Query) {
	if s.closeCause != nil {
		query.Done(wire.Bounds{}, s.closeCause)
		return
	}
	s.queries.lastNumber++
	query.number, query.element = s.queries.lastNumber, s.queries.pending[query.Kind].PushBack(query)
	// A query that needs no answer must not start the stall clock.
	if s.advanceQueries(s.driver.ReadClock(), s.cluster.GetView()); query.element != nil {
		s.BeginDemand()
	}
}

// CancelQuery fails query, if it is pending, with cause and the reason for the delay.
func (s *Session) CancelQuery(query *Query, cause error) {
	if query.element == nil {
		return
	}
	err := fmt.Errorf("%w: %w", cause, s.ExplainDelay())
	if refusal := s.queries.boundsRefusal; query.Kind == QueryBounds && refusal != nil {
		err = fmt.Errorf("%w; last refusal: %w", err, refusal)
	}
	s.queries.complete(query, wire.Bounds{}, err)
}

func (s *Session) advanceQueries(now time.Time, view *View) {
	q, l := &s.queries, s.active
	if len(view.Members) > 0 {
		q.completeUpTo(QueryMembers, q.lastNumber, wire.Bounds{}, nil)
	}
	if l == nil {
		return
	}
	q.completeUpTo(QueryConnection, q.lastNumber, wire.Bounds{}, nil)
	if q.pending[QueryBounds].Len() > 0 && l.boundsQueryNumber == 0 && s.hasPassed(now, q.boundsRetryTime) {
		l.boundsQueryNumber = q.lastNumber
		l.expectAnswer(now)
		s.driver.SendMessage(l, &wire.GetBounds{Log: l.Log})
	}
}

// HandleBounds applies a Bounds frame, or an Error frame if refusal is not nil.
// It returns an error, which ends the link, if no GetBounds awaited an answer.
func (s *Session) HandleBounds(l *Link, bounds wire.Bounds, refusal error) error {
	lastNumber := l.boundsQueryNumber
	if lastNumber == 0 && refusal == nil {
		return errors.New("received a Bounds frame without a GetBounds request")
	} else if lastNumber == 0 {
		return refusal
	}
	now := s.driver.ReadClock()
	l.unansweredCount--
	l.boundsQueryNumber, l.silenceTime, s.queries.boundsRefusal = 0, now, refusal
	if refusal == nil {
		s.recordProgress(now)
	}
	if refusal == nil || IsRejection(refusal) {
		s.queries.completeUpTo(QueryBounds, lastNumber, bounds, refusal)
	} else {
		s.queries.boundsRetryTime = now.Add(redialBackoff.Min)
	}
	if l == s.active && HasCode(refusal, wire.CodeNotPrimary, wire.CodeRemoved, wire.CodeNoReplica) {
		s.deactivateLink()
	}
	if HasCode(refusal, wire.CodeLogDeleted) {
		s.HandleDeletion()
	}
	s.reconcile(now)
	return nil
}
