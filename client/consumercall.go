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
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/session"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// consumerTimeoutStep is added to the timeout of a request after each one that has timed out.
	consumerTimeoutStep = 3 * time.Second
	consumerRetryDelay  = 100 * time.Millisecond
	// maxConsumerReplyBytes exceeds the list of a log that has the most consumers.
	maxConsumerReplyBytes = 16 << 20
)

// consumerCall is a request for /consumers, or for /consumers/NAME followed by action unless its method is GET.
type consumerCall struct {
	method, name, action string
	body, reply          any
	// commit, if set, is sent instead of an HTTP request.
	commit *wire.Commit
}

// changeConsumer is callPrimary for a call that has an outcome, and whose body has cursor.
func (c *Client) changeConsumer(ctx context.Context, call consumerCall, cursor Cursor) error {
	mayBeApplied, err := false, c.checkCursor(ctx, cursor)
	if err == nil {
		mayBeApplied, err = c.callPrimary(ctx, call)
	}
	switch {
	case err == nil:
		return nil
	case mayBeApplied:
		return fmt.Errorf("%w: %w", ErrUnknown, err)
	default:
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
}

// callPrimary repeats call until it has a final answer or ctx ends.
func (c *Client) callPrimary(ctx context.Context, call consumerCall) (mayBeApplied bool, err error) {
	path := "consumers"
	if call.method != http.MethodGet {
		if err := topology.ValidateName("consumer name", call.name); err != nil {
			return false, err
		}
		path += "/" + call.name + call.action
	}
	var body []byte
	if call.body != nil {
		if body, err = json.Marshal(call.body); err != nil {
			return false, err
		}
	}
	// A change first obtains a revision, so that a copy which arrives after this call has returned changes nothing.
	revision := wire.ConsumerRevision{}.String()
	// After a failure, only a linearizable query shows that the known primary still leads.
	for search, timeout := session.QueryConnection, consumerTimeoutStep; ; {
		if _, searchErr := c.runQuery(ctx, search); searchErr != nil {
			return mayBeApplied, errors.Join(searchErr, err)
		}
		attempt := consumerAttempt{client: c, primary: c.log.GetView().Candidates[0], revision: revision}
		if call.commit != nil {
			err = attempt.exchangeCommit(ctx, timeout, *call.commit)
		} else {
			err = attempt.exchangeHTTP(ctx, timeout, call.method, path, body, call.reply)
		}
		if mayBeApplied = mayBeApplied || attempt.mayBeApplied.Load(); err == nil || attempt.isFinal {
			return mayBeApplied, err
		}
		if attempt.revision != revision {
			revision = attempt.revision
			continue
		}
		if search = session.QueryBounds; errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded) {
			timeout += consumerTimeoutStep
		}
		if wait.Sleep(ctx, consumerRetryDelay) != nil {
			return mayBeApplied, fmt.Errorf("%w: %w", getContextError(ctx), err)
		}
	}
}

// consumerAttempt is one transmission of a consumerCall.
type consumerAttempt struct {
	client       *Client
	primary      Endpoint
	mayBeApplied atomic.Bool
	// isFinal is true after a refusal that no retry would change.
	isFinal bool
	// revision is the value of wire.ConsumerRevisionHeader. A conflict replaces it.
	revision string
}

func (a *consumerAttempt) exchangeHTTP(ctx context.Context, timeout time.Duration, method, path string, body []byte, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { a.mayBeApplied.Store(true) }})
	shared, log := a.client.cluster, a.client.log
	url := "https://" + a.primary.Address + log.getPath(path)
	if !log.isDefault() {
		url += fmt.Sprintf("?log_id=%d", log.getID())
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(wire.ConsumerRevisionHeader, a.revision)
	response, err := shared.getFetchClient(a.primary).Do(request)
	if err != nil {
		a.isFinal = isRejection(err)
		return describeEOF(err)
	}
	defer response.Body.Close()
	peer, err := pki.IdentifyPeer(response.TLS)
	if err == nil {
		err = shared.revocations.checkPeer(&peer)
	}
	if err == nil {
		body, err = io.ReadAll(io.LimitReader(response.Body, maxConsumerReplyBytes))
	}
	switch {
	case err != nil:
		return err
	case response.StatusCode == http.StatusOK:
		return json.Unmarshal(body, reply)
	default:
		return a.convertRefusal(response, body)
	}
}

func (a *consumerAttempt) convertRefusal(response *http.Response, body []byte) error {
	var reply struct {
		errorReply
		Outcome string `json:"outcome"`
	}
	reply.Message = "status " + response.Status
	_ = json.Unmarshal(body, &reply) // The status remains as the message.
	a.mayBeApplied.Store(reply.Outcome != "refused")
	code, isKnown := wire.ParseCode(reply.Code)
	if !isKnown {
		a.isFinal = response.StatusCode/100 == 4
		return errors.New(reply.Message)
	}
	a.revision = cmp.Or(response.Header.Get(wire.ConsumerRevisionHeader), a.revision)
	return a.handleRefusal(wire.NewError(code, "%s", reply.Message), code)
}

// handleRefusal returns refusal. If the log is gone, the next search for its primary finds that out.
func (a *consumerAttempt) handleRefusal(refusal error, code wire.Code) error {
	a.isFinal = !slices.Contains([]wire.Code{
		wire.CodeDeposed, wire.CodeNotPrimary, wire.CodeUnavailable, wire.CodeOverloaded, wire.CodeDiskFull, wire.CodeRemoved,
		wire.CodeNoReplica, wire.CodeUnknownLog, wire.CodeLogDeleted, wire.CodeConflict,
	}, code)
	return refusal
}
