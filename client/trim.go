package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// httpTimeoutStep is added to the timeout of a request in each round, so that
	// a slow link or nameserver delays a trim and does not prevent it.
	httpTimeoutStep = 5 * time.Second
	trimRetryDelay  = 200 * time.Millisecond
)

// Trim discards the records before offset, which must not exceed the saved
// offset. They stop being readable, and nodes delete them once every standby
// has them. Repeating a trim is safe. It requires the admin role or, if the
// cluster's policy is history_until_trim, the writer role.
//
// Trim blocks until the witnesses have committed the change or ctx ends. An
// error matches [ErrRefused] or [ErrUnknown].
func (c *Client) Trim(ctx context.Context, offset Offset) error {
	body, err := json.Marshal(struct {
		Offset  Offset        `json:"offset"`
		Request ids.RequestID `json:"request_id"`
		LogKind LogKind       `json:"log_kind,omitempty"`
	}{offset, ids.NewRequestID(), c.cluster.options.LogKind})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	httpClient := c.cluster.dialer.NewHTTPClient()
	defer httpClient.CloseIdleConnections()
	outcome, lastErr := ErrRefused, errors.New("no witness is reachable")
	for ; ctx.Err() == nil; c.refreshWitnesses(ctx) {
		httpClient.Timeout += httpTimeoutStep
		for _, witness := range c.cluster.GetView().Witnesses {
			status, mayBeApplied, err := postTrim(ctx, httpClient, witness, body)
			if err == nil {
				return nil
			}
			if mayBeApplied {
				outcome = ErrUnknown
			}
			if status/100 == 4 && status != http.StatusMisdirectedRequest || isRejection(err) {
				return fmt.Errorf("%w: trim to offset %d: %w", outcome, offset, err)
			}
			if ctx.Err() == nil {
				lastErr = err
			}
		}
		wait.Sleep(ctx, trimRetryDelay)
	}
	return fmt.Errorf("%w: trim to offset %d: %w: %w", outcome, offset, getContextError(ctx), lastErr)
}

// refreshWitnesses asks the known processes until one answers, since the witnesses may have been replaced.
func (c *Client) refreshWitnesses(ctx context.Context) {
	view := c.cluster.GetView()
	for _, source := range slices.Concat(view.Candidates, view.Witnesses) {
		if c.fetchConfiguration(ctx, source) {
			return
		}
	}
}

func postTrim(ctx context.Context, httpClient *http.Client, witness Endpoint, body []byte) (status int, mayBeApplied bool, err error) {
	var wasConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { wasConnected.Store(true) }})
	var reply struct {
		Message string `json:"message"`
	}
	status, err = exchangeJSON(ctx, httpClient, http.MethodPost, "https://"+witness.Address+"/v1/trim", body, &reply)
	switch {
	case status == http.StatusOK:
		return status, true, nil
	case err != nil:
		return status, wasConnected.Load(), err
	case status == http.StatusForbidden:
		return status, false, wire.NewError(wire.CodeForbidden, "%s", reply.Message)
	default:
		return status, status/100 == 5 && status != http.StatusServiceUnavailable, errors.New(reply.Message)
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
