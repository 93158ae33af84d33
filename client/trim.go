package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const (
	// httpTimeoutStep is added to the timeout of a request in each attempt, so that
	// a slow link or nameserver delays a trim and does not prevent it.
	httpTimeoutStep = 5 * time.Second
	trimRetryDelay  = 200 * time.Millisecond
	// trimHedgeDelay is how long a witness may be silent before the next one is asked too.
	trimHedgeDelay = 250 * time.Millisecond
	// trimRejectionGrace is how long the other processes have to answer after most witnesses' addresses have rejected the Client.
	trimRejectionGrace = 1500 * time.Millisecond
)

// Trim discards the records before offset, which must not exceed the saved
// offset. They stop being readable, unless a consumer holds them, and nodes delete them once every standby
// has them. Repeating a trim is safe. It requires the admin role or, if the
// cluster's policy is history_until_trim, the writer role.
//
// Trim blocks until the witnesses have committed the change or ctx ends. An
// error matches [ErrRefused] or [ErrUnknown].
func (c *Client) Trim(ctx context.Context, offset Offset) error {
	if err := cmp.Or(c.bindLog(ctx), context.Cause(c.log.lifetime)); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	body, err := json.Marshal(struct {
		Offset  Offset        `json:"offset"`
		Request ids.RequestID `json:"request_id"`
		LogKind LogKind       `json:"log_kind,omitempty"`
	}{offset, ids.NewRequestID(), c.cluster.options.LogKind})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	call := &trimCall{
		client: c, body: body, results: make(chan trimResult),
		witnesses: make(map[Endpoint]*trimWitness), outcome: ErrRefused, lastErr: errors.New("no witness is reachable"),
	}
	switch call.askWitnesses(ctx); {
	case call.isCommitted:
		return nil
	case call.refusal != nil:
		if errors.Is(call.refusal, ErrLogDeleted) {
			c.handleDeletion()
		}
		return fmt.Errorf("%w: trim to offset %d: %w", call.outcome, offset, call.refusal)
	default:
		return fmt.Errorf("%w: trim to offset %d: %w: %w", call.outcome, offset, getContextError(ctx), call.lastErr)
	}
}

// trimCall is one call of Trim. Its requests have one ID, so they may overlap.
type trimCall struct {
	client    *Client
	body      []byte
	results   chan trimResult
	witnesses map[Endpoint]*trimWitness

	pendingCount int
	isCommitted  bool
	// rejectedAt is when the trimRejectionGrace began, or zero.
	rejectedAt time.Time
	// refusal is an answer that no retry would change.
	outcome, refusal, lastErr error
}

// trimWitness has at most one request in flight.
type trimWitness struct {
	httpClient  *http.Client
	timeout     time.Duration
	isPending   bool
	isConnected atomic.Bool
	// rejection is the last result if the certificates did not match, which may concern only this address.
	rejection error
}

type trimResult struct {
	witness      *trimWitness
	status       int
	mayBeApplied bool
	err          error
	// isCanceled is true if err may be only the end of the call's context.
	isCanceled bool
}

// askWitnesses returns once there is a final answer or ctx has ended, and no request is in flight.
func (t *trimCall) askWitnesses(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var refreshing sync.WaitGroup
	isOpen := func() bool { return ctx.Err() == nil && !t.isCommitted && t.refusal == nil }
	for round := 0; isOpen(); round++ {
		view := t.client.cluster.GetView()
		for _, endpoint := range view.Witnesses {
			if isOpen() && t.startRequest(ctx, endpoint) {
				t.awaitResult(ctx.Done(), trimHedgeDelay)
			}
		}
		if sources := slices.Concat(view.Candidates, view.Witnesses); isOpen() {
			refreshing.Go(func() { t.client.refreshWitnesses(ctx, sources[round%len(sources)]) })
			t.awaitResult(ctx.Done(), trimRetryDelay)
			t.checkRejections(round+1 >= len(sources))
		}
	}
	// Canceling a request that a witness has received would turn a refusal into an unknown outcome.
	for _, witness := range t.witnesses {
		for witness.isPending && witness.isConnected.Load() && !t.isCommitted {
			t.applyResult(<-t.results)
		}
	}
	for cancel(); t.pendingCount > 0; {
		t.applyResult(<-t.results)
	}
	refreshing.Wait()
	for _, witness := range t.witnesses {
		witness.httpClient.CloseIdleConnections()
	}
}

// checkRejections ends the call once most of the known witnesses have rejected it, and each process was asked for others.
func (t *trimCall) checkRejections(hasAskedAll bool) {
	var rejections []error
	endpoints := t.client.cluster.GetView().Witnesses
	for _, endpoint := range endpoints {
		if witness := t.witnesses[endpoint]; witness != nil && witness.rejection != nil {
			rejections = append(rejections, witness.rejection)
		}
	}
	switch {
	case 2*len(rejections) <= len(endpoints):
		t.rejectedAt = time.Time{}
	case t.rejectedAt.IsZero():
		t.rejectedAt = time.Now()
	case hasAskedAll && t.refusal == nil && time.Since(t.rejectedAt) >= trimRejectionGrace:
		t.refusal = rejections[0]
	}
}

// startRequest returns false if the witness has a request in flight.
func (t *trimCall) startRequest(ctx context.Context, endpoint Endpoint) bool {
	witness := t.witnesses[endpoint]
	if witness == nil {
		witness = &trimWitness{httpClient: t.client.cluster.newHTTPClient(endpoint)}
		t.witnesses[endpoint] = witness
	} else if witness.isPending {
		return false
	}
	witness.isConnected.Store(false)
	witness.isPending, witness.timeout = true, witness.timeout+httpTimeoutStep
	t.pendingCount++
	url := "https://" + endpoint.Address + t.client.log.getPath("trim")
	if !t.client.log.isDefault() {
		url += fmt.Sprintf("?log_id=%d", t.client.log.getID())
	}
	go func() {
		requestCtx, cancel := context.WithTimeout(ctx, witness.timeout)
		defer cancel()
		status, mayBeApplied, err := postTrim(requestCtx, witness.httpClient, url, t.body, &witness.isConnected)
		t.results <- trimResult{witness, status, mayBeApplied, err, ctx.Err() != nil}
	}()
	return true
}

func (t *trimCall) awaitResult(canceled <-chan struct{}, timeout time.Duration) {
	select {
	case result := <-t.results:
		t.applyResult(result)
	case <-time.After(timeout):
	case <-canceled:
	}
}

func (t *trimCall) applyResult(result trimResult) {
	result.witness.isPending, result.witness.rejection = false, nil
	if t.pendingCount--; result.mayBeApplied {
		t.outcome = ErrUnknown
	}
	switch {
	case result.err == nil:
		t.isCommitted = true
	case result.status/100 == 4 && result.status != http.StatusMisdirectedRequest:
		t.refusal = result.err
	case isRejection(result.err):
		result.witness.rejection, t.lastErr = result.err, result.err
	case !result.isCanceled:
		t.lastErr = result.err
	}
}

func postTrim(ctx context.Context, httpClient *http.Client, url string, body []byte, wasConnected *atomic.Bool) (status int, mayBeApplied bool, err error) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { wasConnected.Store(true) }})
	var reply errorReply
	status, err = exchangeJSON(ctx, httpClient, http.MethodPost, url, body, &reply)
	switch {
	case status == http.StatusOK:
		return status, true, nil
	case err != nil:
		return status, wasConnected.Load(), err
	default:
		return status, status/100 == 5 && status != http.StatusServiceUnavailable, reply.convertToError(status)
	}
}

func exchangeJSON(ctx context.Context, httpClient *http.Client, method, url string, body []byte, reply any) (status int, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	return response.StatusCode, json.NewDecoder(io.LimitReader(response.Body, maxReplyBytes)).Decode(reply)
}
