// Package barrier delays an answer of the primary until it is linearizable: the log that it
// reveals is saved, and the term was confirmed after the request arrived.
package barrier

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// timeout bounds the wait for a confirmation of the term.
	timeout = 2 * time.Second
	// witnessDelay is how long a barrier waits for the wait set before the witnesses are asked as well.
	witnessDelay = 100 * time.Millisecond
)

type barrier struct {
	createdAt time.Time
	endOffset ids.Offset
	done      func(*wire.Error)
}

// Queue holds the barriers of one term, in order of arrival. Its zero value is ready for use.
type Queue struct {
	barriers    []barrier
	confirmedAt time.Time
}

// Add starts a barrier for the log before endOffset. A later method calls done exactly once, with nil if it was passed.
func (q *Queue) Add(now time.Time, endOffset ids.Offset, done func(*wire.Error)) {
	q.barriers = append(q.barriers, barrier{now, endOffset, done})
}

// IsEmpty reports whether no barrier waits.
func (q *Queue) IsEmpty() bool { return len(q.barriers) == 0 }

// ConfirmTerm records that the term was current at confirmedAt.
func (q *Queue) ConfirmTerm(confirmedAt time.Time) {
	if confirmedAt.After(q.confirmedAt) {
		q.confirmedAt = confirmedAt
	}
}

// GetConfirmedTime returns the latest time at which no later term can have saved anything.
func (q *Queue) GetConfirmedTime() time.Time { return q.confirmedAt }

// PassSaved ends the confirmed barriers that need no log beyond savedOffset.
func (q *Queue) PassSaved(savedOffset ids.Offset) {
	q.finishBarriers(nil, func(b barrier) bool { return b.endOffset <= savedOffset && !q.confirmedAt.Before(b.createdAt) })
}

// NeedsWitnesses reports whether the wait set is too slow to confirm the term, or cannot because it isBlocked.
func (q *Queue) NeedsWitnesses(now time.Time, isBlocked bool) bool {
	return slices.ContainsFunc(q.barriers, func(b barrier) bool {
		return q.confirmedAt.Before(b.createdAt) && (isBlocked || now.Sub(b.createdAt) >= witnessDelay)
	})
}

// RefuseExpired ends the barriers that have timed out.
func (q *Queue) RefuseExpired(now time.Time, primaryName string, term ids.Term) {
	isExpired := func(b barrier) bool { return now.Sub(b.createdAt) >= timeout }
	if !q.IsEmpty() && isExpired(q.barriers[0]) {
		q.finishBarriers(wire.NewError(wire.CodeUnavailable, "%s cannot confirm the saved offset of term %d", primaryName, term), isExpired)
	}
}

// RefuseAll ends every barrier.
func (q *Queue) RefuseAll(refusal *wire.Error) {
	q.finishBarriers(refusal, func(barrier) bool { return true })
}

func (q *Queue) finishBarriers(refusal *wire.Error, isFinished func(barrier) bool) {
	q.barriers = slices.DeleteFunc(q.barriers, func(b barrier) bool {
		if !isFinished(b) {
			return false
		}
		b.done(refusal)
		return true
	})
}
