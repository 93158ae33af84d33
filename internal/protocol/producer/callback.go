package producer

import "github.com/epochlog/epochlog/internal/protocol/ids"

// Outcome is how an append ended.
type Outcome struct {
	// The records are saved from Offset up to, but not including, EndOffset, in Term.
	Offset, EndOffset ids.Offset
	Term              ids.Term
	// Err, unless nil, matches ErrRefused or ErrUnknown. The other fields are then 0.
	Err error
}

// Callback receives an Outcome. It is an interface so that a caller's function of either type needs no allocation.
type Callback interface{ Complete(outcome Outcome) }

// OutcomeCallback is a Callback.
type OutcomeCallback func(outcome Outcome)

// Complete implements Callback.
func (c OutcomeCallback) Complete(outcome Outcome) { c(outcome) }

// OffsetCallback is a Callback that needs only the first offset.
type OffsetCallback func(offset ids.Offset, err error)

// Complete implements Callback.
func (c OffsetCallback) Complete(outcome Outcome) { c(outcome.Offset, outcome.Err) }

// Completion is a callback that the driver must run.
type Completion struct {
	Done Callback
	Outcome
}
