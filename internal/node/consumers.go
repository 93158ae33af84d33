package node

import (
	"context"
	"time"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

// enablingPollInterval is the period at which the creation of a log's first consumer is repeated.
const enablingPollInterval = 20 * time.Millisecond

// RunConsumerRequest waits for the result of request. If ctx ends first, the outcome is unknown, and the code is wire.CodeDeposed.
func (r *Replica) RunConsumerRequest(ctx context.Context, request *replication.ConsumerRequest) replication.ConsumerResult {
	results := make(chan replication.ConsumerResult, 1)
	for {
		r.post(func(now time.Time) {
			r.core.SubmitConsumerRequest(now, request, func(result replication.ConsumerResult) { results <- result })
		})
		select {
		case result := <-results:
			if result.Refusal != replication.ErrEnablingConsumers || wait.Sleep(ctx, enablingPollInterval) != nil {
				return result
			}
		case <-ctx.Done():
			return replication.ConsumerResult{Refusal: wire.NewError(wire.CodeDeposed, "the request ended before the log was saved")}
		}
	}
}

// serveCommit starts a wire.Commit.
func (l *clientLink) serveCommit(body []byte) error {
	message, err := wire.ParseCommit(body)
	if err != nil {
		return err
	}
	c := l.session
	call := &commitCall{link: l, result: wire.CommitResult{Log: message.Log, Request: message.Request}, request: replication.ConsumerRequest{
		Operation: replication.ConsumerCommit, Name: message.Name, Commit: message.ConsumerCommit,
		Certificate: c.conn.Peer.Name, IsAdmin: c.conn.Peer.Role == pki.RoleAdmin,
	}}
	l.countRequests(1)
	if r, refusal := c.resolveLog(message.Log, topology.RightRead); refusal != nil {
		call.handleResult(replication.ConsumerResult{Refusal: refusal})
	} else {
		c.getLoop().addEvent(r, event{run: func(now time.Time) { r.core.SubmitConsumerRequest(now, &call.request, call.handleResult) }})
	}
	return nil
}

// commitCall is one wire.Commit, from its arrival to its reply.
type commitCall struct {
	link    *clientLink
	request replication.ConsumerRequest
	result  wire.CommitResult
}

func (c *commitCall) handleResult(result replication.ConsumerResult) {
	if result.Refusal != nil {
		c.result.Code, c.result.Message = result.Refusal.Code, result.Refusal.Message
	}
	c.link.session.socket.Post(func() {
		c.link.countRequests(-1)
		c.link.addReply(&c.result)
	})
}
