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
)

const (
	// httpTimeoutStep is added to the timeout of a request in each attempt, so that
	// a slow link or nameserver delays a change and does not prevent it.
	httpTimeoutStep  = 5 * time.Second
	changeRetryDelay = 200 * time.Millisecond
	// changeHedgeDelay is how long a witness may be silent before the next one is asked too.
	changeHedgeDelay = 250 * time.Millisecond
	// changeRejectionGrace is how long the other processes have to answer after most witnesses' addresses have rejected the Client.
	changeRejectionGrace = 1500 * time.Millisecond
)

var (
	errNoWitness = errors.New("no witness is reachable")
	errNoReply   = errors.New("a witness was sent the request, and has not replied")
)

// postChange sends request, which has an ID, to a resource of the log at the witnesses, and returns the reply once one has committed it.
func (c *Client) postChange(ctx context.Context, resource, description string, request any) (json.RawMessage, error) {
	if err := cmp.Or(c.bindLog(ctx), context.Cause(c.log.lifetime)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	body, err := json.Marshal(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	call := &changeCall{
		client: c, resource: resource, body: body, results: make(chan changeResult),
		witnesses: make(map[Endpoint]*changeWitness), outcome: ErrRefused, lastErr: errNoWitness,
	}
	switch call.askWitnesses(ctx); {
	case call.isCommitted:
		return call.reply, nil
	case call.refusal != nil:
		if errors.Is(call.refusal, ErrLogDeleted) {
			c.handleDeletion()
		}
		return nil, fmt.Errorf("%w: %s: %w", call.outcome, description, call.refusal)
	default:
		return nil, fmt.Errorf("%w: %s: %w: %w", call.outcome, description, getContextError(ctx), call.lastErr)
	}
}

// changeCall is one call of postChange. Its requests have one ID, so they may overlap.
type changeCall struct {
	client    *Client
	resource  string
	body      []byte
	results   chan changeResult
	witnesses map[Endpoint]*changeWitness

	pendingCount int
	isCommitted  bool
	reply        json.RawMessage
	// rejectedAt is when the changeRejectionGrace began, or zero.
	rejectedAt time.Time
	// refusal is an answer that no retry would change.
	outcome, refusal, lastErr error
}

// changeWitness has at most one request in flight.
type changeWitness struct {
	httpClient  *http.Client
	timeout     time.Duration
	isPending   bool
	isConnected atomic.Bool
	// rejection is the last result if the certificates did not match, which may concern only this address.
	rejection error
}

type changeResult struct {
	witness      *changeWitness
	status       int
	reply        json.RawMessage
	mayBeApplied bool
	err          error
	// isCanceled is true if err may be only the end of the call's context.
	isCanceled bool
}

// askWitnesses returns once there is a final answer or ctx has ended, and no request is in flight.
func (t *changeCall) askWitnesses(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var refreshing sync.WaitGroup
	isOpen := func() bool { return ctx.Err() == nil && !t.isCommitted && t.refusal == nil }
	for round := 0; isOpen(); round++ {
		view := t.client.cluster.GetView()
		for _, endpoint := range view.Witnesses {
			if isOpen() && t.startRequest(ctx, endpoint) {
				t.awaitResult(ctx.Done(), changeHedgeDelay)
			}
		}
		if sources := slices.Concat(view.Candidates, view.Witnesses); isOpen() {
			refreshing.Go(func() { t.client.refreshWitnesses(ctx, sources[round%len(sources)]) })
			t.awaitResult(ctx.Done(), changeRetryDelay)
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
func (t *changeCall) checkRejections(hasAskedAll bool) {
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
	case hasAskedAll && t.refusal == nil && time.Since(t.rejectedAt) >= changeRejectionGrace:
		t.refusal = rejections[0]
	}
}

// startRequest returns false if the witness has a request in flight.
func (t *changeCall) startRequest(ctx context.Context, endpoint Endpoint) bool {
	witness := t.witnesses[endpoint]
	if witness == nil {
		witness = &changeWitness{httpClient: t.client.cluster.newHTTPClient(endpoint)}
		t.witnesses[endpoint] = witness
	} else if witness.isPending {
		return false
	}
	witness.isConnected.Store(false)
	witness.isPending, witness.timeout = true, witness.timeout+httpTimeoutStep
	t.pendingCount++
	url := "https://" + endpoint.Address + t.client.log.getPath(t.resource)
	if !t.client.log.isDefault() {
		url += fmt.Sprintf("?log_id=%d", t.client.log.getID())
	}
	go func() {
		requestCtx, cancel := context.WithTimeout(ctx, witness.timeout)
		defer cancel()
		result := witness.post(requestCtx, url, t.body)
		result.isCanceled = ctx.Err() != nil
		t.results <- result
	}()
	return true
}

func (t *changeCall) awaitResult(canceled <-chan struct{}, timeout time.Duration) {
	select {
	case result := <-t.results:
		t.applyResult(result)
	case <-time.After(timeout):
	case <-canceled:
	}
}

func (t *changeCall) applyResult(result changeResult) {
	result.witness.isPending, result.witness.rejection = false, nil
	if t.pendingCount--; result.mayBeApplied {
		t.outcome = ErrUnknown
	}
	switch {
	case result.err == nil:
		t.isCommitted, t.reply = true, result.reply
	case result.status/100 == 4 && result.status != http.StatusMisdirectedRequest:
		t.refusal = result.err
	case isRejection(result.err):
		result.witness.rejection, t.lastErr = result.err, result.err
	case !result.isCanceled:
		t.lastErr = result.err
	case result.mayBeApplied && errors.Is(t.lastErr, errNoWitness): // An earlier error says more.
		t.lastErr = errNoReply
	}
}

func (w *changeWitness) post(ctx context.Context, url string, body []byte) changeResult {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { w.isConnected.Store(true) }})
	result := changeResult{witness: w}
	var failure errorReply
	result.status, result.err = exchangeJSON(ctx, w.httpClient, http.MethodPost, url, body, &result.reply)
	if result.err == nil && result.status != http.StatusOK {
		result.err = json.Unmarshal(result.reply, &failure)
	}
	switch {
	case result.status == http.StatusOK: // The status proves the commit, even if the reply is cut off.
		result.mayBeApplied, result.err = true, nil
	case result.err != nil:
		result.mayBeApplied = w.isConnected.Load()
	default:
		result.mayBeApplied = result.status/100 == 5 && result.status != http.StatusServiceUnavailable
		result.err = failure.convertToError(result.status)
	}
	return result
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
