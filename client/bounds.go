package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

// Bounds is the readable range of the log: from FirstOffset up to, but not
// including, SavedOffset.
type Bounds = wire.Bounds

// boundsCall is one GetBounds request. A link has at most one unanswered, so
// that no caller receives an answer computed before it asked.
type boundsCall struct {
	isDone bool
	bounds *Bounds
	err    error
}

// GetBounds returns the readable range of the log. SavedOffset is
// linearizable: it covers every append that was saved before the call began.
// GetBounds retries until a confirmed primary answers or ctx ends.
func (c *Client) GetBounds(ctx context.Context) (Bounds, error) {
	for refusal := error(nil); ; {
		call, err := c.requestBounds(ctx)
		switch {
		case err != nil && refusal != nil:
			return Bounds{}, fmt.Errorf("%w; last refusal: %w", err, refusal)
		case err != nil:
			return Bounds{}, err
		case call.bounds != nil:
			return *call.bounds, nil
		case isRejection(call.err):
			return Bounds{}, call.err
		case call.err != nil:
			refusal = call.err
			wait.Sleep(ctx, minRedialDelay)
		}
	}
}

// requestBounds asks the active link once. The result is empty if the Client
// left that link first.
func (c *Client) requestBounds(ctx context.Context) (boundsCall, error) {
	c.mutex.Lock()
	defer c.unlock()
	var call boundsCall
	var asked *link
	err := c.waitUntil(ctx, func() bool {
		if asked == nil && ctx.Err() == nil && c.active != nil && c.active.bounds == nil {
			asked, c.active.bounds = c.active, &call
			asked.expectAnswers(1)
			c.sendMessage(asked, &wire.GetBounds{})
		}
		return asked != nil && (call.isDone || asked != c.active)
	})
	return call, err
}

// handleBounds handles a Bounds frame, or an Error frame if nodeErr is not nil.
func (c *Client) handleBounds(l *link, body []byte, nodeErr error) error {
	call := l.bounds
	if call == nil && nodeErr == nil {
		return errors.New("unexpected bounds frame")
	}
	if _, isAnswer := errors.AsType[*wire.Error](nodeErr); call == nil || nodeErr != nil && !isAnswer {
		return nodeErr
	}
	l.unansweredCount--
	l.bounds, call.isDone, call.err = nil, true, nodeErr
	c.notifyWaiters()
	if nodeErr == nil {
		c.recordProgress(l)
		call.bounds, call.err = wire.ParseJSON[Bounds](body)
		return call.err
	}
	if l == c.active && hasCode(nodeErr, wire.CodeNotPrimary, wire.CodeRemoved) {
		c.deactivateLink()
		c.reconcileLinks()
	}
	return nil
}
