package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/session"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// minReadTimeout is how late a node may be before a Reader tries another.
	// It grows with each round in which no node served the read.
	minReadTimeout, maxReadTimeout = time.Second, 10 * time.Second
	// maxStallTimeout is how long a node waits for a byte of an archived object.
	maxStallTimeout = 15 * time.Second
	// minOffsetWait covers a node's wait for ReadRequest.MinOffset or From.
	minOffsetWait  = 5 * time.Second
	readRetryDelay = 100 * time.Millisecond
)

// readAttempt is a Reader's state from the loss of one working stream until
// the next. It asks the permitted nodes in rounds.
type readAttempt struct {
	deadline   time.Time
	roundCount int
	// remaining holds the nodes that this round has not asked.
	remaining []Endpoint
	// refusal is an answer of this round that a retry would not change, and
	// hasTransientFailure is true if another node may answer differently later.
	refusal             error
	hasTransientFailure bool
	// hasAnswer is true if a node has answered in this round, which explains a delay better than a failure to connect.
	hasAnswer bool
	// hasFallback is true if the Reader left a node that served it. The first round, which asks that one too, then has no deadline.
	hasFallback bool
	// isEndInDoubt is true if a node has not reached the confirmed end, which a failover with data loss may have lowered.
	isEndInDoubt bool
}

func (a *readAttempt) getTimeout() time.Duration {
	return min(time.Duration(max(a.roundCount, 1))*minReadTimeout, maxReadTimeout)
}

// getStallTimeout is how long a node may be silent after a keepalive. Once no node has served a round, it is
// a full readTimeout even if that passes the deadline, since a new request would restart the node's wait for a slow store.
func (a *readAttempt) getStallTimeout(readTimeout time.Duration) time.Duration {
	switch {
	case a.roundCount <= 1:
		return 0
	case readTimeout <= 0:
		return maxStallTimeout
	default:
		return min(readTimeout, maxStallTimeout)
	}
}

// extendDeadline keeps a node's work from counting toward Timeout in the first round, so that the others are asked too.
func (a *readAttempt) extendDeadline(workDuration time.Duration) {
	if !a.deadline.IsZero() && a.roundCount <= 1 {
		a.deadline = a.deadline.Add(workDuration)
	}
}

// connect opens a stream on some node, and applies its first message. It may return nil
// without a stream, for the next call to set a new deadline.
func (r *Reader) connect(ctx context.Context, attempt *readAttempt) error {
	attempt.extendDeadline(r.workDuration)
	r.workDuration = 0
	if timeout := r.options.Timeout; timeout > 0 && !attempt.hasFallback {
		if attempt.deadline.IsZero() {
			attempt.deadline = time.Now().Add(timeout)
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadlineCause(ctx, attempt.deadline, fmt.Errorf("no node served the read for %s: %w", timeout, context.DeadlineExceeded))
		defer cancel()
	}
	stopSearch := func() {}
	defer func() { stopSearch() }()
	for ctx.Err() == nil {
		if len(attempt.remaining) == 0 {
			if attempt.hasFallback && attempt.roundCount > 0 {
				attempt.hasFallback = false
				return nil
			}
			if stopSearch(); attempt.roundCount > 0 {
				stopSearch = r.client.startSearch() // The known nodes may all be silent, which takes longer to find than refreshMembers waits.
			}
			if err := r.startRound(ctx, attempt); r.lifetime.Err() != nil {
				break
			} else if err != nil {
				return err
			}
		}
		endpoint := attempt.remaining[0]
		attempt.remaining = attempt.remaining[1:]
		r.client.cluster.suspects.markAsked(endpoint.Name)
		err := r.openStream(ctx, endpoint, attempt)
		if err == nil {
			r.client.cluster.suspects.setSuspected(endpoint.Name, r.isOnStaleNode())
			return nil
		}
		if r.workDuration > 0 && r.lifetime.Err() == nil {
			return r.recordFailure(attempt, endpoint.Name, err)
		}
		if ctx.Err() == nil {
			if err := r.recordFailure(attempt, endpoint.Name, err); err != nil {
				return err
			}
		}
	}
	if r.lifetime.Err() != nil {
		return r.getCloseCause()
	}
	return r.explainDelay(context.Cause(ctx))
}

// startRound lists the nodes to ask, or returns the verdict of the last round.
func (r *Reader) startRound(ctx context.Context, attempt *readAttempt) (err error) {
	if err := r.client.checkCursor(ctx, r.options.After); err != nil {
		return err
	}
	if attempt.roundCount > 0 {
		if attempt.refusal != nil && (!attempt.hasTransientFailure || errors.Is(attempt.refusal, ErrReleased)) {
			return attempt.refusal
		}
		wait.Sleep(ctx, readRetryDelay)
	}
	attempt.roundCount++
	attempt.refusal, attempt.hasTransientFailure, attempt.hasAnswer = nil, false, false
	if r.isLinearizable() && !r.hasStarted && (r.end == unbounded || attempt.isEndInDoubt) {
		bounds, err := r.getBounds(ctx)
		if err != nil {
			return fmt.Errorf("find the end of the log: %w", err)
		}
		// With a term, only a node can tell whether a shorter log has diverged.
		if from := r.options.From; from != nil && r.previousTerm == 0 && *from > bounds.SavedOffset && r.options.MinOffset == nil {
			return wire.NewError(wire.CodeOutOfRange, "offset %d is beyond the saved offset %d", *from, bounds.SavedOffset)
		}
		r.end, attempt.isEndInDoubt = bounds.SavedOffset, false
	}
	attempt.remaining, err = r.listNodes(ctx, attempt.roundCount > 1)
	return err
}

// getBounds turns to a connection of its own if the client's gives no answer. The query may be
// queued there behind a slow upload, which must not use up the reader's timeout.
func (r *Reader) getBounds(ctx context.Context) (Bounds, error) {
	sharedContext, cancel := context.WithTimeout(ctx, minReadTimeout)
	defer cancel()
	bounds, err := r.client.GetBounds(sharedContext)
	if err == nil || sharedContext.Err() == nil || ctx.Err() != nil {
		return bounds, err
	}
	r.setLastError(fmt.Errorf("find the end of the log: %w", r.client.explainDelay()))
	clone := r.client.Clone()
	defer clone.Close()
	defer context.AfterFunc(r.client.lifetime, func() { clone.Close() })()
	return clone.GetBounds(ctx)
}

// isLinearizable reports whether the read must reach the primary's saved offset.
func (r *Reader) isLinearizable() bool {
	return !r.options.Follow && r.options.Node == "" && r.options.Site == "" && !r.options.AnyNode
}

// recordFailure returns an error if no other node could do better.
func (r *Reader) recordFailure(attempt *readAttempt, node string, err error) error {
	err = fmt.Errorf("node %s: %w", node, describeEOF(r.client.log.adaptRefusal(err)))
	if errors.Is(err, ErrLogDeleted) {
		r.client.handleDeletion()
		return err
	}
	answer, isAnswer := errors.AsType[*wire.Error](err)
	isAboutRange := session.HasCode(err, wire.CodeReleased, wire.CodeOutOfRange, wire.CodeDiverged)
	r.client.cluster.suspects.setSuspected(node, !isAboutRange && !session.HasCode(err, wire.CodeNoReplica))
	if errors.Is(err, ErrDiverged) || errors.Is(err, ErrOutOfRange) && answer.IsConfirmed {
		return err
	}
	if r.isBehindReader(err) {
		err, attempt.isEndInDoubt = wire.NewError(wire.CodeUnavailable, "%v", err), true
	}
	isLost := isAnswer && answer.NextOffset > 0
	isFinal := isLost || isRejection(err) || session.HasCode(err, wire.CodeReleased, wire.CodeOutOfRange, wire.CodeLagging, wire.CodeMalformed)
	// The second round lists the members anew, and may find a removed node's replacement.
	if !isFinal && (attempt.roundCount < 2 || !session.HasCode(err, wire.CodeRemoved)) {
		attempt.hasTransientFailure = true
	} else if !errors.Is(attempt.refusal, ErrReleased) {
		attempt.refusal = err
	}
	if isAboutRange { // It is not the read's result while another node may have the range.
		err = wire.NewError(wire.CodeUnavailable, "%v", err)
	}
	if isAnswer || attempt.refusal == nil && !attempt.hasAnswer {
		attempt.hasAnswer = isAnswer
		r.setLastError(err)
	}
	return nil
}

// isBehindReader reports whether a node's refusal is for records that the Reader knows to be saved, and not for a condition of the caller.
func (r *Reader) isBehindReader(refusal error) bool {
	if !errors.Is(refusal, ErrLagging) {
		return r.hasStarted && errors.Is(refusal, ErrOutOfRange)
	}
	minOffset := r.buildRequest().MinOffset
	return r.options.MaxLag == 0 && (minOffset != r.options.MinOffset || minOffset == nil && r.previousTerm != 0)
}

// listNodes returns the permitted nodes in order of preference.
func (r *Reader) listNodes(ctx context.Context, isRetry bool) ([]Endpoint, error) {
	c, options := r.client, &r.options
	isInSite := func(member wire.MemberLocation) bool { return options.Site == "" || member.Site == options.Site }
	findNode := func(view *session.View) (Endpoint, bool) {
		endpoint, isKnown := view.FindEndpoint(options.Node)
		return endpoint, isKnown && (c.log.isDefault() || view.HasMember(options.Node))
	}
	_, isListed := findNode(c.log.GetView())
	if !isListed {
		if _, err := c.runQuery(ctx, session.QueryMembers); err != nil {
			return nil, err
		}
		isListed = options.Node == "" && slices.ContainsFunc(c.log.GetView().Members, isInSite)
	}
	if isRetry || !isListed {
		c.refreshMembers(ctx)
	}
	current := c.log.GetView()
	if options.Node != "" {
		switch endpoint, isKnown := findNode(current); {
		case isKnown:
			return []Endpoint{endpoint}, nil
		case !c.log.isDefault():
			return nil, wire.NewError(wire.CodeRemoved, "log %q has no replica on a node named %q", c.GetLogName(), options.Node)
		case isRetry || r.hasStarted: // An earlier round found it.
			return nil, wire.NewError(wire.CodeRemoved, "the cluster no longer has a node named %q", options.Node)
		default:
			return nil, fmt.Errorf("the cluster has no node named %q", options.Node)
		}
	}
	members := slices.DeleteFunc(slices.Clone(current.Members), func(member wire.MemberLocation) bool { return !isInSite(member) })
	if len(members) == 0 {
		var sites []string
		for _, member := range current.Members {
			sites = append(sites, member.Site)
		}
		if sites = slices.Compact(slices.Sorted(slices.Values(sites))); c.log.isDefault() {
			return nil, fmt.Errorf("the cluster has no node in site %q, only in %q", options.Site, sites)
		}
		return nil, fmt.Errorf("log %q has no replica in site %q, only in %q", c.GetLogName(), options.Site, sites)
	}
	if options.Site != "" || options.AnyNode {
		rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		// Among equals, the node of the last read needs no handshake.
		idleNode := c.idleStreams.getLatestNode()
		index := max(0, slices.IndexFunc(members, func(member wire.MemberLocation) bool { return member.Name == idleNode }))
		members[0], members[index] = members[index], members[0]
	}
	suspected := c.cluster.suspects.listSuspected()
	slices.SortStableFunc(members, func(a, b wire.MemberLocation) int {
		return cmp.Or(suspected[a.Name].Compare(suspected[b.Name]), r.rankMember(a)-r.rankMember(b))
	})
	endpoints := make([]Endpoint, len(members))
	for index, member := range members {
		endpoints[index] = member.Endpoint
	}
	return endpoints, nil
}

// rankMember returns a lower number for a node that should be asked sooner.
func (r *Reader) rankMember(member wire.MemberLocation) int {
	switch {
	case member.Role == topology.RoleJoining || member.Role == topology.RoleNeedsResync:
		return 2
	case member.Role == topology.RolePrimary && (r.options.AnyNode || r.options.Site != ""):
		return 1
	default:
		return 0
	}
}

func (r *Reader) openStream(ctx context.Context, endpoint Endpoint, attempt *readAttempt) error {
	timeout := attempt.getTimeout()
	if r.stream = r.client.idleStreams.take(ctx, endpoint.Name, timeout); r.stream != nil {
		err := r.sendRequest(ctx, attempt)
		if _, isAnswer := errors.AsType[*wire.Error](err); err == nil || isAnswer {
			return err
		}
	}
	dialCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := r.client.cluster.dialNode(dialCtx, endpoint, wire.ServiceRead)
	if err != nil {
		// A dial can notice the deadline before ctx does, and its error would replace the node's last answer.
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline && !time.Now().Before(deadline) {
			<-ctx.Done()
		}
		return err
	}
	r.stream = newReadStream(r.client.groupLifetime, endpoint.Name, conn, r.client.cluster.revocations)
	// The handshake shows that the node runs, so silence now is its wait for an offset.
	if request := r.buildRequest(); request.MinOffset != nil || request.From != nil {
		r.stream.offsetWait = minOffsetWait
	}
	// Once a node has refused for its lag, which explains a timeout, the others share the rest of Timeout: one may have the offset.
	if r.options.MinOffset != nil && errors.Is(attempt.refusal, ErrLagging) && !attempt.deadline.IsZero() && len(attempt.remaining) > 0 {
		share := time.Until(attempt.deadline) / time.Duration(len(attempt.remaining)+1)
		r.stream.offsetWait = min(max(share-timeout, 0), minOffsetWait)
	}
	return r.sendRequest(ctx, attempt)
}

func (r *Reader) sendRequest(ctx context.Context, attempt *readAttempt) error {
	r.stream.requestTime, r.stream.stallTimeout = time.Now(), 0
	// If this write fails, the read below reports the node's reason.
	_ = wire.WriteMessage(r.stream.conn, r.buildRequest())
	return r.receiveMessage(ctx, attempt.getTimeout(), attempt)
}

func (r *Reader) buildRequest() *wire.ReadRequest {
	options := &r.options
	request := &wire.ReadRequest{
		Log: r.client.log.getID(), From: options.From, Count: options.Count, Follow: options.Follow, MinOffset: options.MinOffset,
		MaxLag: options.MaxLag, AllowUnconfirmed: options.AllowUnconfirmed, PreviousTerm: r.previousTerm,
		Since: options.Since, IncludeArchive: options.IncludeArchive, PrefersStored: options.PrefersStored, PreviousCluster: r.previousCluster,
		AllowStale: r.hasStarted || !r.isLinearizable(), AcceptsKeepalives: true,
	}
	// A caller that names a node, and no offset that it must have, asks for that node's log.
	if forcedTerms := r.client.log.GetView().ForcedTerms; len(forcedTerms) > 0 && (options.Node == "" || options.MinOffset != nil) {
		request.ForcedTerm = forcedTerms[len(forcedTerms)-1]
	}
	if r.hasStarted {
		// The range is fixed, so following it needs no confirmation of the end.
		request.From, request.Count, request.Follow = &r.next, 0, true
		if r.end != unbounded {
			request.Count = uint64(r.end - r.next)
		}
	} else if r.end != unbounded && r.end > 0 && (options.MinOffset == nil || *options.MinOffset < r.end) {
		request.MinOffset = new(r.end - 1)
	}
	return request
}
