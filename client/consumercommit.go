package client

import (
	"cmp"
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Commits use the native protocol, because the garbage of an HTTP request for each would delay the primary's appends. They
// share one connection to each node, so that a stall causes no burst of handshakes. A node reads only wire.MaxLinkCommits
// unanswered ones, so beyond that each log uses a connection of its own. See journal/named-consumers.md.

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
	// resultCount includes the results that nobody has waited for.
	resultCount atomic.Uint64
}

// commitLinkKey has log only for a link that is not shared.
type commitLinkKey struct {
	node     Endpoint
	isShared bool
	log      LogID
}

// getCommitLink returns the group's link for key, which may still be connecting.
func (c *Client) getCommitLink(key commitLinkKey) *commitLink {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if link := c.commitLinks[key]; link != nil && link.lifetime.Err() == nil {
		return link
	}
	link := &commitLink{hasOutput: make(chan struct{}, 1), pending: map[uint64]chan<- wire.CommitResult{}}
	link.lifetime, link.fail = context.WithCancelCause(c.groupLifetime)
	if c.commitLinks == nil {
		c.commitLinks = map[commitLinkKey]*commitLink{}
	}
	c.commitLinks[key] = link
	go func() { link.fail(describeEOF(link.writeCommits(c.cluster, key.node))) }()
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
		l.resultCount.Add(1)
		if results := l.takePending(result.Request); results != nil {
			results <- result
		}
	}
}

// sendCommit returns the request's ID, or 0 if the link is shared and the node might not read it. results must have room for one element.
func (l *commitLink) sendCommit(message wire.Commit, results chan<- wire.CommitResult, isShared bool) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isShared && l.lastID-l.resultCount.Load() >= wire.MaxLinkCommits {
		return 0
	}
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
	link, results := a.client.getCommitLink(commitLinkKey{node: a.primary, isShared: true}), make(chan wire.CommitResult, 1)
	message.Log = a.client.log.getID()
	request := link.sendCommit(message, results, true)
	if request == 0 {
		link = a.client.getCommitLink(commitLinkKey{node: a.primary, log: message.Log})
		request = link.sendCommit(message, results, false)
	}
	resultCount, timer := link.resultCount.Load(), time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case result := <-results:
		if result.Code == wire.CodeOK {
			return nil
		}
		a.mayBeApplied.Store(result.Code == wire.CodeDeposed)
		return a.handleRefusal(a.client.log.adaptRefusal(wire.NewError(result.Code, "%s", result.Message)), result.Code)
	case <-timer.C:
		if link.resultCount.Load() == resultCount { // Otherwise only this log has stalled.
			link.fail(os.ErrDeadlineExceeded)
		}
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
