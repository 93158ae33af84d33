package witness

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/network/access"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	submitTimeout        = 10 * time.Second
	maxChangeBytes       = 8 << 10
	maxActiveSubmissions = 256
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
	// LogName, if set, selects the log instead of Change.Log. If both are set, they must agree. topology.KindCreateLog ignores both.
	LogName string `json:"log_name,omitempty"`
	DryRun  bool   `json:"dry_run,omitempty"`
	// DefersTrims, in a dry run, keeps trims from ending its epoch before the caller has submitted the change.
	DefersTrims bool `json:"defers_trims,omitempty"`
	// PlannedLogCount, in a creation, counts against topology.MaxLogCount: the caller's earlier dry runs have planned that many logs.
	PlannedLogCount int `json:"planned_log_count,omitempty"`

	// requirement, if set, must hold under the cluster's record with which the change is committed.
	requirement *access.Requirement
}

// Result is the effect that a request had or, for a dry run, would have.
type Result struct {
	// Previous is nil for the creation of a log. After a deletion, Current has IsDeleted. Both are nil if that is a repetition.
	Previous *topology.View `json:"previous"`
	Current  *topology.View `json:"current"`
	// AlreadyDone is true if the goal already held, or the request ID is in the
	// history. Previous and Current are then the same.
	AlreadyDone bool `json:"already_done,omitempty"`
	// RepeatedEpoch is the epoch that the request ID has in the history, if it was there.
	RepeatedEpoch ids.Epoch `json:"repeated_epoch,omitempty"`
	// Summary is the change's line in the history, if it has one.
	Summary string `json:"summary,omitempty"`
	// Evidence is set for an override, even one that is refused.
	Evidence *Evidence `json:"evidence,omitempty"`
	// GivesUpEpochs is true for a recovery of the witnesses that only topology.KindAllowDataLoss permits.
	GivesUpEpochs bool `json:"gives_up_epochs,omitempty"`
}

// Outcome is the answer to one Request. Err is a *topology.RefusalError, the *wire.Error of an access.Requirement, or matches ErrUnknownLog,
// ErrUnavailable or ErrOutcomeUnknown.
type Outcome struct {
	Result Result
	Err    error
}

// submission is a request in progress. The witness that received it decides it: after a linearizable read it computes the
// result, and sends the leader a change that is valid in those epochs of the log and of the cluster only. If either
// ends with another change, no copy of this one can be committed any more, and it starts over.
type submission struct {
	request Request
	done    func(Result, error)
	group   *submissionGroup
	since   time.Time
	// isStarted is true from its first decision.
	isStarted bool
	round     *round
	// forwarded is the change that was sent to the leader under clusterEpoch, and result its effect.
	forwarded    *topology.Change
	clusterEpoch ids.ClusterEpoch
	result       Result
	committed    bool
	finished     bool
}

// submissionGroup is what the requests of one call share.
type submissionGroup struct {
	hasRead bool
	// progressAt is when one of them was last committed. Those that wait for their turn time out from then.
	progressAt time.Time
	// placedLogs are in Core.load, created or not. plannedCount of them belong to dry runs.
	placedLogs   []ids.LogID
	plannedCount int
}

// Submit is SubmitAll for one request.
func (c *Core) Submit(now time.Time, request Request, done func(Result, error)) (cancel func(), err error) {
	return c.SubmitAll(now, []Request{request}, func(outcomes []Outcome) { done(outcomes[0].Result, outcomes[0].Err) })
}

// SubmitAll starts an operator's requests on any witness. Each succeeds or fails by itself, in no particular order. It calls
// done once, within this call or a later one, unless it returns an error. done gets the outcomes in the order of requests,
// and must not call the Core. Calling cancel makes the unfinished requests finish at once.
func (c *Core) SubmitAll(now time.Time, requests []Request, done func([]Outcome)) (cancel func(), err error) {
	outcomes, remainingCount := make([]Outcome, len(requests)), len(requests)
	if remainingCount == 0 {
		done(outcomes)
		return func() {}, nil
	}
	group, members := &submissionGroup{progressAt: now}, make([]*submission, len(requests))
	for index, request := range requests {
		members[index] = &submission{request: request, group: group, since: now, done: func(result Result, err error) {
			outcomes[index] = Outcome{result, err}
			if remainingCount--; remainingCount == 0 {
				c.releasePlacements(group)
				done(outcomes)
			}
		}}
	}
	err = c.runEvent(now, func() {
		for _, pending := range members {
			if err := c.prepareChange(&pending.request.Change); err != nil {
				pending.finish(Result{}, err)
			}
		}
		c.submissions = append(c.submissions, members...)
		c.startRead(func(err error) {
			if group.hasRead = err == nil; err != nil {
				for _, pending := range members {
					pending.finish(Result{}, err)
				}
			}
		})
	})
	return func() {
		for _, pending := range members {
			c.abandonSubmission(pending)
		}
	}, err
}

func (c *Core) prepareChange(change *topology.Change) error {
	if change.Kind.GetOrigin() != topology.OriginOperator {
		return topology.Refuse("%.64q is not a kind of change that an operator may request", change.Kind)
	}
	if change.Request == "" {
		nonce := c.newNonce()
		change.Request = ids.RequestID(fmt.Sprintf("%s-%d", nonce.Boot, nonce.Count))
	}
	if change.Kind == topology.KindCreateLog {
		change.Log, change.IfEpoch = ids.NewLogID(c.options.Random), 0
	}
	change.Time, change.Evidence, change.Unreported, change.WitnessKey, change.Replicas = c.now.UTC(), nil, nil, nil, nil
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

func (c *Core) markSubmissionsCommitted(applied []transition) {
	if len(c.submissions) == 0 {
		return
	}
	byLog := map[ids.LogID]transition{}
	for _, next := range applied {
		byLog[next.Configuration.Log] = next
	}
	for _, pending := range c.submissions {
		if pending.forwarded == nil {
			continue
		}
		next, isApplied := byLog[pending.forwarded.Log]
		if isApplied && pending.forwarded.IfEpoch == next.Entry.Change.IfEpoch && isSameRequest(*pending.forwarded, next.Entry.Change) {
			pending.committed, pending.group.progressAt = true, c.now
			pending.result.Current, pending.result.Summary = topology.NewView(c.getCluster(), next.Configuration), next.Entry.Summary
		}
	}
}

func (c *Core) tickSubmissions() {
	for _, pending := range c.submissions {
		if pending.finished {
			continue
		}
		if pending.forwarded != nil && c.isForwardValid(pending) {
			c.outbox.forwards = append(c.outbox.forwards, *pending.forwarded)
		} else if pending.round != nil {
			c.tickRound(pending.round)
			c.requestTrimDeferral(pending, lateReplyTimeout)
		}
	}
}

func (c *Core) requestTrimDeferral(pending *submission, duration time.Duration) {
	if change := &pending.request.Change; !change.Kind.IsRoutine() {
		c.sendToLeader(message{DeferTrims: &trimDeferral{change.Log, duration}})
	}
}

// isForwardValid reports whether the forwarded change can still be committed.
func (c *Core) isForwardValid(pending *submission) bool {
	change := pending.forwarded
	if change.Kind == topology.KindCreateLog {
		return pending.clusterEpoch == c.getCluster().ClusterEpoch && c.replica.canCreateLog(change)
	}
	return c.replica.hasEpochs(change.Log, epochPair{pending.clusterEpoch, change.IfEpoch})
}

// advanceSubmissions starts at most maxActiveSubmissions of each call, so that no event takes long, and a large call delays no other.
func (c *Core) advanceSubmissions() {
	clear(c.operatorRounds)
	var group *submissionGroup
	activeCount := 0
	for _, pending := range c.submissions {
		if pending.group != group {
			group, activeCount = pending.group, 0
		}
		if !pending.isStarted {
			pending.since = group.progressAt
		}
		switch {
		case pending.committed:
			pending.finish(pending.result, nil)
			continue
		case pending.finished:
			continue
		case c.hasElapsed(pending.since, submitTimeout):
			c.abandonSubmission(pending)
		case !group.hasRead || c.group == nil || !pending.isStarted && activeCount >= maxActiveSubmissions:
		case pending.forwarded == nil || !c.isForwardValid(pending):
			pending.forwarded, pending.isStarted = nil, true
			c.decideSubmission(pending)
		}
		activeCount++
		if pending.round != nil && !pending.finished {
			appendToGroup(&c.operatorRounds, pending.round.log, pending.round)
		}
	}
	c.submissions = slices.DeleteFunc(c.submissions, func(pending *submission) bool { return pending.finished })
}

func (c *Core) decideSubmission(pending *submission) {
	if pending.request.Change.Kind == topology.KindCreateLog {
		c.decideCreation(pending)
		return
	}
	current := c.resolveLog(pending)
	if current == nil {
		return
	}
	change, result := pending.request.Change, Result{Previous: current, Current: current}
	if entry := c.replica.Logs[change.Log].findRequest(change.Request); entry != nil {
		pending.finishRepeat(result, entry)
		return
	}
	if !c.surveyCluster(pending, current) {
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
	result.GivesUpEpochs = change.Kind.IsRecovery() && c.needsDataLoss(change.Kind, pending.round)
	c.forwardSubmission(pending, change, result)
}

// forwardSubmission finishes a dry run instead. The change is void in any other epoch of the cluster than the one that permits it here.
func (c *Core) forwardSubmission(pending *submission, change topology.Change, result Result) {
	if err := pending.request.requirement.Check(c.getCluster()); err != nil {
		pending.finish(Result{}, err)
		return
	}
	if pending.request.DryRun {
		pending.finish(result, nil)
		return
	}
	pending.forwarded, pending.clusterEpoch, pending.result, pending.round = &change, c.getCluster().ClusterEpoch, result, nil
	c.outbox.forwards = append(c.outbox.forwards, change)
}

// finishRepeat answers a request whose ID is that of entry.
func (s *submission) finishRepeat(result Result, entry *topology.HistoryEntry) {
	change := s.request.Change
	if !isSameRequest(change, entry.Change) {
		s.finish(result, topology.Refuse("request ID %q was used for another change, in epoch %d", change.Request, entry.Epoch))
		return
	}
	result.AlreadyDone, result.RepeatedEpoch, result.Summary = true, entry.Epoch, entry.Summary
	s.finish(result, nil)
}

// isSameRequest compares what an operator asked for with what was committed.
func isSameRequest(requested, committed topology.Change) bool {
	if requested.Kind.IsOverride() && committed.Kind.IsRecovery() {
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
	change.Log, change.Replicas, change.HasOtherLogs, change.Boot = 0, nil, false, ""
	return encodeJSON(change)
}
