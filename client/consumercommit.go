package client

import (
	"cmp"
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Commits use the native protocol, because the garbage of an HTTP request for each would delay the primary's appends. They
// share one connection to each node, so that a stall causes no burst of handshakes. See journal/named-consumers.md.

// idleCommitLifetime is how long a connection for commits lasts without one.
const idleCommitLifetime = time.Minute

var errCommitLinkIdle = errors.New("the connection for commits was idle")

// commitLink is a connection that carries the commits of a group's consumers, in any number at once.
type commitLink struct {
	// lifetime ends, with the cause, when the connection fails.
	lifetime context.Context //nolint:containedctx // It bounds the link's goroutines.
	fail     context.CancelCauseFunc
	// hasOutput wakes the writer.
	hasOutput chan struct{}

	mutex sync.Mutex
	// output has the frames of the commits after sentID, up to lastID.
	output         []byte
	sentID, lastID uint64
	pending        map[uint64]chan<- wire.CommitResult
}

// getCommitLink returns the group's link to node, which may still be connecting.
func (c *Client) getCommitLink(node Endpoint) *commitLink {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if link := c.commitLinks[node]; link != nil && link.lifetime.Err() == nil {
		return link
	}
	link := &commitLink{hasOutput: make(chan struct{}, 1), pending: map[uint64]chan<- wire.CommitResult{}}
	link.lifetime, link.fail = context.WithCancelCause(c.groupLifetime)
	if c.commitLinks == nil {
		c.commitLinks = map[Endpoint]*commitLink{}
	}
	c.commitLinks[node] = link
	go func() { link.fail(describeEOF(link.writeCommits(c.cluster, node))) }()
	return link
}

func (l *commitLink) writeCommits(shared *cluster, node Endpoint) error {
	conn, err := shared.dialNode(l.lifetime, node, wire.ServiceClient)
	if err != nil {
		return err
	}
	context.AfterFunc(l.lifetime, func() { conn.Close() })
	go func() { l.fail(describeEOF(l.readResults(conn, shared.revocations))) }()
	idle := time.NewTimer(idleCommitLifetime)
	defer idle.Stop()
	for frames := []byte(nil); err == nil; idle.Reset(idleCommitLifetime) {
		select {
		case <-l.hasOutput:
		case <-idle.C:
			return errCommitLinkIdle
		case <-l.lifetime.Done():
			return l.lifetime.Err()
		}
		l.mutex.Lock()
		if err = l.lifetime.Err(); err == nil { // After a failure, sentID must stay as its callers have seen it.
			frames, l.output, l.sentID = l.output, frames[:0], l.lastID
		}
		l.mutex.Unlock()
		if err == nil && len(frames) > 0 {
			_, err = conn.Write(frames)
		}
	}
	return err
}

func (l *commitLink) readResults(conn *transport.Conn, revocations *revocationLoader) error {
	for {
		frameType, body, err := conn.Frames.ReadFrame(wire.MaxFrameBytes)
		if err = cmp.Or(revocations.checkConnection(conn), err); err != nil {
			return err
		} else if frameType != wire.TypeCommitResult { // A node announces locations unasked.
			continue
		}
		result, err := wire.ParseCommitResult(body)
		if err != nil {
			return err
		}
		if results := l.takePending(result.Request); results != nil {
			results <- result
		}
	}
}

// sendCommit returns the request's ID. results must have room for one element.
func (l *commitLink) sendCommit(message wire.Commit, results chan<- wire.CommitResult) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastID++
	message.Request = l.lastID
	l.output, l.pending[l.lastID] = message.AppendFrame(l.output), results
	select {
	case l.hasOutput <- struct{}{}:
	default:
	}
	return l.lastID
}

func (l *commitLink) takePending(request uint64) chan<- wire.CommitResult {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	results := l.pending[request]
	delete(l.pending, request)
	return results
}

// mayBeSent is false only if the request will never leave this process.
func (l *commitLink) mayBeSent(request uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lifetime.Err() == nil || request <= l.sentID
}

func (a *consumerAttempt) exchangeCommit(ctx context.Context, timeout time.Duration, message wire.Commit) (err error) {
	link, results := a.client.getCommitLink(a.primary), make(chan wire.CommitResult, 1)
	message.Log = a.client.log.getID()
	request, timer := link.sendCommit(message, results), time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case result := <-results:
		if result.Code == wire.CodeOK {
			return nil
		}
		a.mayBeApplied.Store(result.Code == wire.CodeDeposed)
		return a.handleRefusal(a.client.log.adaptRefusal(wire.NewError(result.Code, "%s", result.Message)), result.Code)
	case <-timer.C:
		link.fail(os.ErrDeadlineExceeded)
		err = os.ErrDeadlineExceeded
	case <-link.lifetime.Done():
		err = context.Cause(link.lifetime)
		a.isFinal = isRejection(err)
	case <-ctx.Done():
		err = getContextError(ctx)
	}
	link.takePending(request)
	a.mayBeApplied.Store(link.mayBeSent(request))
	return err
}
