package access

import (
	"context"
	"errors"
	"sync"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Streams holds the requests that outlast their check. It needs no goroutine. The zero value is ready.
type Streams struct {
	// open has a *stream as each key.
	open sync.Map
}

type stream struct {
	check  func() *wire.Error
	cancel context.CancelCauseFunc
}

// Run calls serve with a context that ends once Recheck finds a refusal of check, and then returns that refusal.
// check must use the newest grants, and be safe for concurrent use.
func (s *Streams) Run(ctx context.Context, check func() *wire.Error, serve func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	opened := &stream{check, cancel}
	s.open.Store(opened, nil) // Before the check, so that no change falls between the two.
	defer s.open.Delete(opened)
	if refusal := check(); refusal != nil {
		return refusal
	}
	err := serve(ctx)
	refusal, isRefusal := errors.AsType[*wire.Error](context.Cause(ctx))
	if isRefusal && refusal.Code == wire.CodeForbidden && err != nil && !errors.Is(err, wire.ErrIncompleteMessage) {
		return refusal
	}
	return err
}

// Recheck must follow each change of the grants.
func (s *Streams) Recheck() {
	for key := range s.open.Range {
		opened := key.(*stream)
		if refusal := opened.check(); refusal != nil {
			opened.cancel(refusal)
		}
	}
}
