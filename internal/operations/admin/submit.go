package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// requestTimeout bounds one request other than for a status or a digest.
	requestTimeout = 10 * time.Second
	// submitRetryPeriod is how long Submit keeps retrying after its first
	// failure. It outlasts an election among the witnesses.
	submitRetryPeriod = 5 * time.Second
	pollInterval      = 100 * time.Millisecond
)

// The error of a failed Submit wraps one of these.
var (
	// ErrRefused means that the change was not made and never will be.
	ErrRefused = errors.New("refused")
	// ErrUnknown means that the change may have been made, or may yet be.
	ErrUnknown = errors.New("outcome unknown")
)

// BackupsCopiedHeader says that the store of a new archive_url has the database's backups, which no witness can check.
// It is a header, since 0.4.0 refuses an unknown field or parameter.
const BackupsCopiedHeader = "Epochlog-Backups-Copied"

// ChangeRequest is the body of a POST to PathChanges.
type ChangeRequest struct {
	topology.Change
	DryRun bool `json:"dry_run,omitempty"`
}

// TrimRequest is the body of a POST to PathTrim, which writers may call too.
type TrimRequest struct {
	Offset  *ids.Offset   `json:"offset"`
	Request ids.RequestID `json:"request_id,omitempty"`
	// LogKind is set by `postgres trim`, which has checked Offset against a base backup.
	LogKind     topology.LogKind `json:"log_kind,omitempty"`
	WriterToken ids.WriterToken  `json:"writer_token,omitzero"`
	IfEpoch     ids.Epoch        `json:"if_epoch,omitempty"`
	Reason      string           `json:"reason,omitempty"`
	DryRun      bool             `json:"dry_run,omitempty"`
}

// selectEndpoint returns the path that needs the lowest role, and its body.
func (r ChangeRequest) selectEndpoint() (path string, body any) {
	if r.Kind == topology.KindTrim && !r.AllowHistoryLoss {
		return PathTrim, TrimRequest{
			Offset: &r.Offset, Request: r.Request, WriterToken: r.WriterToken, IfEpoch: r.IfEpoch, Reason: r.Reason, DryRun: r.DryRun,
		}
	}
	return PathChanges, r
}

// Submit commits an operator's change, and returns without waiting for the data
// nodes to carry it out; see WaitForChange. It retries across witnesses under
// one request ID, so the change is made at most once.
func (c *Client) Submit(ctx context.Context, change topology.Change) (*Outcome, error) {
	if change.Request == "" {
		change.Request = ids.NewRequestID()
	}
	return c.submitRequest(ctx, ChangeRequest{Change: change})
}

// PlanChange returns what Submit would do now, and changes nothing.
func (c *Client) PlanChange(ctx context.Context, change topology.Change) (*Outcome, error) {
	return c.submitRequest(ctx, ChangeRequest{Change: change, DryRun: true})
}

func (c *Client) submitRequest(ctx context.Context, request ChangeRequest) (*Outcome, error) {
	if err := c.guardRevocationAtCaller(ctx, request.Change); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	if !request.Kind.IsOverride() {
		return c.retryRequest(ctx, request)
	}
	// The operator may reach a primary that a partition hides from the witnesses.
	status, statusErr := c.GetStatus(ctx)
	outcome, err := c.retryRequest(ctx, request)
	if err == nil && statusErr == nil && outcome.Evidence != nil {
		outcome.Risks = mergeLivePrimary(outcome.Risks, status)
	}
	return outcome, err
}

func (c *Client) retryRequest(ctx context.Context, request ChangeRequest) (*Outcome, error) {
	outcome := &Outcome{}
	post := witnessPost{result: outcome, isDryRun: request.DryRun, historyCommand: "epochlog history"}
	post.path, post.body = request.selectEndpoint()
	if request.Kind == topology.KindRemoveWitness {
		post.removedWitness = request.Name
	}
	var hasUnansweredAttempt bool
	post.onUnanswered = func() { hasUnansweredAttempt = true }
	err := c.retryPost(ctx, post)
	if err == nil && outcome.AlreadyDone && hasUnansweredAttempt && post.path == PathChanges {
		err = c.settleRequest(ctx, post, request.Request)
	}
	if request.Kind == topology.KindDeleteLog && WasLogDeleted(err) {
		return newRepeatedDeletion(request), nil
	} else if err != nil {
		return nil, err
	}
	return outcome.addLogFlags(c.logName), nil
}

// settleRequest stores the ID of a change that needed no epoch. Its unanswered attempt may otherwise arrive after an opposite change, and undo that.
// A refusal means that the ID is stored already, or that the witnesses cannot store it.
func (c *Client) settleRequest(ctx context.Context, post witnessPost, id ids.RequestID) error {
	post.body, post.result = ChangeRequest{Change: topology.Change{Kind: topology.KindSettleRequest, Request: id}}, &Outcome{}
	err := c.retryPost(ctx, post)
	if failure, found := errors.AsType[*ResponseError](err); err == nil || found && failure.Outcome == "refused" && !hasErrorCode(err, wire.CodeUnavailable) {
		return nil
	}
	return fmt.Errorf("%w: the change is in effect, but an unanswered attempt may yet apply it again: %s", ErrUnknown, err.Error())
}

// witnessPost is a request that any voting witness can take, and that is safe to repeat.
type witnessPost struct {
	path         string
	body, result any
	isDryRun     bool
	// removedWitness cannot answer once the request is committed.
	removedWitness string
	// historyCommand shows whether the request was committed.
	historyCommand string
	// onUnanswered, if set, is called for each attempt that may yet be committed.
	onUnanswered func()
}

func (c *Client) retryPost(ctx context.Context, post witnessPost) error {
	var deadline time.Time
	mayBeCommitted, queueDeadline := false, time.Now().Add(queueRetryPeriod)
	for attempt := 0; ; attempt++ {
		result := c.attemptPost(ctx, post, attempt)
		if result.err == nil {
			return nil
		}
		// A queue is no failure of its witness, and a change through another one would compete with it.
		if failure, found := errors.AsType[*ResponseError](result.err); found && failure.Queued && time.Now().Before(queueDeadline) {
			attempt, deadline = attempt-1, time.Now().Add(submitRetryPeriod)
			continue
		}
		// The refusal of a retry does not settle an earlier unanswered attempt.
		if mayBeCommitted = mayBeCommitted || result.isUnknown && !post.isDryRun; mayBeCommitted && post.onUnanswered != nil {
			post.onUnanswered()
		}
		if attempt == 0 {
			deadline = time.Now().Add(submitRetryPeriod)
		}
		if !result.isFinal && time.Now().Before(deadline) && wait.Sleep(ctx, pollInterval) == nil {
			continue
		}
		if mayBeCommitted {
			return fmt.Errorf("%w: %w; '%s' shows whether the change was committed, and repeating it is safe", ErrUnknown, result.err, post.historyCommand)
		}
		return fmt.Errorf("%w: %w", ErrRefused, result.err)
	}
}

type attemptResult struct {
	err error
	// isUnknown is true if the attempt may have committed the change.
	isUnknown bool
	// isFinal is true if a retry would fail in the same way.
	isFinal bool
}

// attemptPost sends post to a witness that has just answered, since a
// request sent to a frozen one would have an unknown outcome.
func (c *Client) attemptPost(ctx context.Context, post witnessPost, attempt int) attemptResult {
	status, err := c.collectWitnessStatus(ctx)
	if err != nil {
		return attemptResult{err: err, isFinal: true}
	}
	candidates := slices.DeleteFunc(listReachableWitnesses(status), func(witness WitnessStatus) bool {
		return !witness.Voting || witness.Name == post.removedWitness && len(status.Witnesses) > 1
	})
	if len(candidates) == 0 {
		return attemptResult{err: errors.New(describeMissingMajority(status))}
	}
	witness := candidates[attempt%len(candidates)]

	var isConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }})
	err = c.callEndpoint(ctx, requestTimeout, witness.Address, c.getLogPath(post.path), post.body, post.result)
	if failure, found := errors.AsType[*ResponseError](err); found && failure.Outcome == "refused" {
		return attemptResult{err: err, isFinal: !hasErrorCode(err, wire.CodeUnavailable)}
	}
	if err != nil {
		return attemptResult{err: fmt.Errorf("witness %s: %w", witness.Name, err), isUnknown: isConnected.Load()}
	}
	return attemptResult{}
}
