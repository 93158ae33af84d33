package producer

import (
	"cmp"
	"container/list"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Stream groups the appends that are canceled together.
type Stream struct {
	// Ordered makes the first failure cancel every later append, so that the
	// stored appends are a prefix of the submitted ones.
	Ordered bool
	// Err is the cause for which further appends are refused, or nil.
	Err error

	pendingCount int
	// afterLastSaved is the condition that directly follows the last acknowledged conditional append of an ordered stream.
	afterLastSaved wire.Condition
	// The pending calls are in the requests numbered firstRequest to lastRequest.
	firstRequest, lastRequest uint64
	// lastFrozenRequest is the last request from which a cancellation could not
	// withdraw the stream's calls.
	lastFrozenRequest uint64
	// waiting holds the stream's elements of Producer.waiting.
	waiting []*list.Element
	flushes []Completion
	// failure and rejection are the first errors of a queued append and of one
	// that was never queued.
	failure, rejection error
}

// GetFailure returns the error of the earliest append that failed, or nil.
func (s *Stream) GetFailure() error { return cmp.Or(s.failure, s.rejection) }

// Reject records an append that was refused without being queued, and closes
// the stream.
func (s *Stream) Reject(err error) {
	s.rejection = cmp.Or(s.rejection, err)
	s.close(errEarlierFailure)
}

// close refuses later appends with cause. The queued ones continue.
func (s *Stream) close(cause error) {
	if s.Err == nil {
		s.Err = cause
	}
}

// complete records one append's outcome, and appends the flushes that it ends.
func (s *Stream) complete(completions []Completion, err error) []Completion {
	s.pendingCount--
	if s.failure == nil {
		s.failure = err
	}
	return s.takeFlushes(completions)
}

func (s *Stream) takeFlushes(completions []Completion) []Completion {
	if s.pendingCount == 0 && len(s.flushes) > 0 {
		completions, s.flushes = append(completions, s.flushes...), nil
	}
	return completions
}
