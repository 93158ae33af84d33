package witness

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	submitTimeout  = 10 * time.Second
	maxChangeBytes = 8 << 10
	// maxTrimDeferral covers the guards between a change's plan and its commit.
	maxTrimDeferral = 3 * time.Second
)

var (
	// ErrUnavailable reports a request that did not take effect and never will.
	ErrUnavailable = errors.New("no majority of the witnesses is available")
	// ErrOutcomeUnknown reports a change that was proposed, and may yet be
	// committed. Repeating it with the same request ID is safe.
	ErrOutcomeUnknown = errors.New("the change was proposed, but the witnesses did not confirm it in time")
)

// Request is an operator's change. The caller sets Change.Actor and
// Change.Certificate from the authenticated connection.
type Request struct {
	Change topology.Change `json:"change"`
	DryRun bool            `json:"dry_run,omitempty"`
	// DefersTrims, in a dry run, keeps trims from ending its epoch before the caller has submitted the change.
	DefersTrims bool `json:"defers_trims,omitempty"`
}

// Result is the effect that a request had or, for a dry run, would have.
type Result struct {
	Previous *topology.View `json:"previous"`
	Current  *topology.View `json:"current"`
	// AlreadyDone is true if the goal already held, or the request ID is in the
	// history. Previous and Current are then the same.
	AlreadyDone bool `json:"already_done,omitempty"`
	// Summary is the change's line in the history, if it has one.
	Summary string `json:"summary,omitempty"`
	// Evidence is set for an override, even one that is refused.
	Evidence *Evidence `json:"evidence,omitempty"`
}

// submission is a request in progress. The witness that received it decides it:
// after a linearizable read it computes the result, and sends the leader a
// change that is valid in that epoch only. If the epoch ends with another
// change, no copy of this one can be committed any more, and it starts over.
type submission struct {
	request Request
	done    func(Result, error)
	since   time.Time
	hasRead bool
	round   *round
	// forwarded is the change that was sent to the leader, and result its effect.
	forwarded *topology.Change
	result    Result
	committed bool
	finished  bool
}

// Submit starts an operator's request on any witness. It calls done once, within
// this call or a later one, unless it returns an error. done must not call the
// Core, and its error is a *topology.RefusalError, ErrUnavailable or
// ErrOutcomeUnknown. Calling cancel makes an unfinished request finish at once.
func (c *Core) Submit(now time.Time, request Request, done func(Result, error)) (cancel func(), err error) {
	pending := &submission{request: request, done: done, since: now}
	err = c.runEvent(now, func() {
		if err := c.prepareChange(&pending.request.Change); err != nil {
			pending.finish(Result{}, err)
			return
		}
		c.submissions = append(c.submissions, pending)
		c.startRead(func(err error) {
			if pending.hasRead = err == nil; err != nil {
				pending.finish(Result{}, err)
			}
		})
	})
	return func() { c.abandonSubmission(pending) }, err
}

func (c *Core) prepareChange(change *topology.Change) error {
	if change.Kind.GetOrigin() != topology.OriginOperator {
		return topology.Refuse("%.64q is not a kind of change that an operator may request", change.Kind)
	}
	if change.Log != ids.DefaultLog {
		return topology.Refuse("no log has ID %d", change.Log)
	}
	if change.Request == "" {
		nonce := c.newNonce()
		change.Request = ids.RequestID(fmt.Sprintf("%s-%d", nonce.Boot, nonce.Count))
	}
	change.Time, change.Evidence, change.Unreported, change.WitnessKey = c.now.UTC(), nil, nil, nil
	if encoded, err := json.Marshal(change); err != nil {
		return topology.Refuse("the change cannot be stored: %v", err)
	} else if len(encoded) > maxChangeBytes {
		return topology.Refuse("the change has %d bytes; the limit is %d", len(encoded), maxChangeBytes)
	}
	return nil
}

func (s *submission) finish(result Result, err error) {
	if !s.finished {
		s.finished = true
		s.done(result, err)
	}
}

func (c *Core) abandonSubmission(pending *submission) {
	if pending.forwarded != nil {
		pending.finish(Result{}, ErrOutcomeUnknown)
	} else if !pending.finished {
		pending.finish(Result{}, c.newUnavailableError())
	}
}

func (c *Core) abandonRequests() {
	for _, pending := range c.submissions {
		c.abandonSubmission(pending)
	}
	for _, pending := range c.reads {
		pending.done(ErrUnavailable)
	}
	c.submissions, c.reads = nil, nil
}

func (c *Core) markSubmissionsCommitted(previous *topology.View, entry topology.HistoryEntry) {
	for _, pending := range c.submissions {
		if forwarded := pending.forwarded; forwarded != nil && forwarded.IfEpoch == previous.Epoch && isSameRequest(*forwarded, entry.Change) {
			pending.committed, pending.result.Current, pending.result.Summary = true, c.getConfiguration(), entry.Summary
		}
	}
}

func (c *Core) tickSubmissions() {
	for _, pending := range c.submissions {
		if pending.finished {
			continue
		}
		if pending.forwarded != nil {
			c.sendToLeader(message{Forward: []topology.Change{*pending.forwarded}})
		} else if pending.round != nil {
			c.tickRound(pending.round)
			c.requestTrimDeferral(pending, lateReplyTimeout)
		}
	}
}

func (c *Core) requestTrimDeferral(pending *submission, duration time.Duration) {
	if pending.request.Change.Kind != topology.KindTrim {
		c.sendToLeader(message{DeferTrims: &duration})
	}
}

func (c *Core) advanceSubmissions() {
	for _, pending := range c.submissions {
		switch {
		case pending.committed:
			pending.finish(pending.result, nil)
		case pending.finished:
		case c.hasElapsed(pending.since, submitTimeout):
			c.abandonSubmission(pending)
		case !pending.hasRead || c.group == nil:
		case pending.forwarded == nil || pending.forwarded.IfEpoch != c.getConfiguration().Epoch:
			pending.forwarded = nil
			c.decideSubmission(pending)
		}
	}
	c.submissions = slices.DeleteFunc(c.submissions, func(pending *submission) bool { return pending.finished })
}

func (c *Core) decideSubmission(pending *submission) {
	current, change := c.getConfiguration(), pending.request.Change
	result := Result{Previous: current, Current: current}
	if entry, isRepeat := c.replica.getDefaultLog().requests[change.Request]; isRepeat && isSameRequest(change, entry.Change) {
		result.AlreadyDone, result.Summary = true, entry.Summary
		pending.finish(result, nil)
		return
	} else if isRepeat {
		pending.finish(result, topology.Refuse("request ID %q was used for another change, in epoch %d", change.Request, entry.Epoch))
		return
	}
	if !c.surveyCluster(pending) {
		return
	}
	if change.IfEpoch == 0 {
		change.IfEpoch = current.Epoch
	}
	next, err := c.checkChange(&change, pending.round)
	if refusal, isRefusal := errors.AsType[*topology.RefusalError](err); pending.request.DefersTrims && (err == nil || isRefusal && refusal.EpochMismatch) {
		c.requestTrimDeferral(pending, maxTrimDeferral)
	}
	if change.Kind.IsOverride() {
		result.Evidence = describeEvidence(current, change)
	}
	if result.AlreadyDone = errors.Is(err, topology.ErrAlreadyDone); result.AlreadyDone {
		pending.finish(result, nil)
		return
	} else if err != nil {
		pending.finish(result, err)
		return
	}
	result.Current, result.Summary = next, topology.NewHistoryEntry(current, next, change).Summary
	if pending.request.DryRun {
		pending.finish(result, nil)
		return
	}
	pending.forwarded, pending.result, pending.round = &change, result, nil
	c.sendToLeader(message{Forward: []topology.Change{*pending.forwarded}})
}

// isSameRequest compares what an operator asked for with what was committed.
func isSameRequest(requested, committed topology.Change) bool {
	if requested.Kind.IsOverride() && committed.Kind == topology.KindAdopt {
		committed.Kind = requested.Kind
	}
	return requested.Until.Equal(committed.Until) && requested.Revocation.IssuedBefore.Equal(committed.Revocation.IssuedBefore) &&
		bytes.Equal(encodeArguments(requested), encodeArguments(committed))
}

// encodeArguments encodes change without its times, and without the fields that may differ between two attempts at one request.
func encodeArguments(change topology.Change) []byte {
	change.IfEpoch, change.Reason, change.Actor, change.Certificate, change.ByWriter = 0, "", "", "", false
	change.Time, change.Copies, change.Evidence, change.Unreported, change.WitnessKey = time.Time{}, nil, nil, nil, nil
	change.AllowHistoryLoss = change.AllowHistoryLoss && change.Kind == topology.KindTrim // In other changes it is only a permission.
	change.Until, change.Revocation.IssuedBefore = time.Time{}, time.Time{}
	return encodeJSON(change)
}
