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

	"github.com/epochlog/epochlog/internal/ids"
)

const (
	trimAttemptTimeout = 5 * time.Second
	trimRetryDelay     = 200 * time.Millisecond
	maxErrorBodyBytes  = 64 << 10
)

// Trim lets go of the records before offset, which must not exceed the saved
// offset. They stop being readable, and nodes delete them once every standby
// has them. Repeating a trim is safe.
//
// Trim blocks until the witnesses have committed the change or ctx ends. An
// error matches [ErrRefused] or [ErrUnknown].
func (c *Client) Trim(ctx context.Context, offset Offset) error {
	body, err := json.Marshal(map[string]any{"offset": offset, "request_id": ids.NewRequestID()})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	httpClient := c.cluster.dialer.NewHTTPClient()
	defer httpClient.CloseIdleConnections()
	// A data node redirects to a witness, in case the listed ones were replaced.
	endpoints := slices.Concat(c.cluster.options.Witnesses, c.cluster.view.Load().candidates)
	outcome, lastErr := ErrRefused, errors.New("no witness was asked")
	for attempt := 0; ctx.Err() == nil; attempt++ {
		status, mayBeApplied, err := postTrim(ctx, httpClient, endpoints[attempt%len(endpoints)], body)
		if err == nil {
			return nil
		}
		if mayBeApplied {
			outcome = ErrUnknown
		}
		if status/100 == 4 || isRejection(err) {
			return fmt.Errorf("%w: trim to offset %d: %w", outcome, offset, err)
		}
		if lastErr = err; (attempt+1)%len(endpoints) == 0 {
			sleep(ctx, trimRetryDelay)
		}
	}
	return fmt.Errorf("%w: trim to offset %d: %w: %w", outcome, offset, context.Cause(ctx), lastErr)
}

func postTrim(ctx context.Context, httpClient *http.Client, endpoint Endpoint, body []byte) (status int, mayBeApplied bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, trimAttemptTimeout)
	defer cancel()
	var wasConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { wasConnected.Store(true) }})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+endpoint.Address+"/v1/trim", bytes.NewReader(body))
	if err != nil {
		return 0, false, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, wasConnected.Load(), err
	}
	defer response.Body.Close()
	status = response.StatusCode
	if status == http.StatusOK {
		return status, true, nil
	}
	failure := struct {
		Message string `json:"message"`
	}{Message: response.Status}
	// A body of another shape leaves the status as the message.
	_ = json.NewDecoder(io.LimitReader(response.Body, maxErrorBodyBytes)).Decode(&failure)
	if status == http.StatusForbidden {
		return status, false, fmt.Errorf("%w: %s", ErrForbidden, failure.Message)
	}
	return status, status/100 == 5 && status != http.StatusServiceUnavailable, fmt.Errorf("%s: %s", endpoint.Name, failure.Message)
}

// sleep returns after duration, or sooner if ctx ends.
func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}
