package producer

import (
	"errors"
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

var (
	// ErrRefused marks an append that is not in the log and never will be.
	ErrRefused = errors.New("refused")
	// ErrUnknown marks an append that may be in the log, now or later.
	ErrUnknown = errors.New("outcome unknown")

	errEarlierFailure = errors.New("an earlier append of the pipeline failed")
	errOtherAppend    = errors.New("another append of the same client failed while a request was unanswered")
)

// ConflictError is the cause of a conditional append's failure.
type ConflictError struct {
	// ExpectedOffset is where the append required the log to end.
	ExpectedOffset ids.Offset
	// EndOffset is where the log ended.
	EndOffset ids.Offset
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("the log ends at offset %d, expected %d", e.EndOffset, e.ExpectedOffset)
}

// Is makes the error match any other error with wire.CodeConflict.
func (e *ConflictError) Is(target error) bool {
	return (&wire.Error{Code: wire.CodeConflict}).Is(target)
}

// Refuse returns cause marked with ErrRefused.
func Refuse(cause error) error { return fmt.Errorf("%w: %w", ErrRefused, cause) }

// classify marks cause with the outcome that an append's transmissions prove.
func classify(cause error, mayBeStored bool) error {
	if mayBeStored {
		return fmt.Errorf("%w: %w", ErrUnknown, cause)
	}
	return Refuse(cause)
}

// getCause returns why a resolved request failed, or nil if it was saved.
func (r *request) getCause() error {
	if r.result.Code == wire.CodeOK {
		return nil
	}
	if r.result.Code == wire.CodeConflict {
		return &ConflictError{ExpectedOffset: r.condition.ExpectedOffset, EndOffset: r.result.Offset}
	}
	return newResultError(r.result)
}

func newResultError(result wire.AppendResult) error {
	if result.Message == "" {
		return &wire.Error{Code: result.Code, Message: result.Code.String()}
	}
	return &wire.Error{Code: result.Code, Message: result.Message}
}
