package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// PathWriterFence is served by the witnesses.
	PathWriterFence = "/v1/writer-fence"
	// PathWriterFenceCursor is served by the primary, to the witnesses.
	PathWriterFenceCursor = "/v1/writer-fence/cursor"
)

// WriterFenceRequest is the body of a POST to PathWriterFence.
type WriterFenceRequest struct {
	Request ids.RequestID `json:"request_id,omitempty"`
	Reason  string        `json:"reason,omitempty"`
}

// WriterFenceResult is the response of PathWriterFence and, without Token, of PathWriterFenceCursor.
type WriterFenceResult struct {
	Token ids.WriterToken `json:"writer_token,omitzero"`
	// Cursor is that of the log's last record. It is zero if the log has never had one.
	Cursor wire.Cursor `json:"cursor,omitzero"`
}

// AwaitWriterFence returns the end of the log once a primary enforces the fence of epoch, and has saved the appends before it.
// findLog returns the log's newest configuration, or nil after its deletion.
func (c *Client) AwaitWriterFence(ctx context.Context, epoch ids.Epoch, findLog func() *topology.View) (wire.Cursor, error) {
	path := c.getLogPath(fmt.Sprintf("%s?epoch=%d", PathWriterFenceCursor, epoch))
	for startedAt, delay := time.Now(), time.Millisecond; ; delay = min(2*delay, pollInterval) {
		current := findLog()
		if current == nil {
			return wire.Cursor{}, wire.NewError(wire.CodeLogDeleted, "the log %q was deleted", c.GetLogName())
		}
		var result WriterFenceResult
		primary := current.FindMember(current.Primary().Member)
		// The timeout grows, so that a silent primary is soon given up for its successor, and a slow one is heard in the end.
		timeout := max(c.ReplyTimeout, time.Since(startedAt))
		err := c.callProcess(ctx, timeout, wire.Endpoint{Name: primary.Name, Address: primary.Address}, path, nil, &result)
		if err == nil {
			return result.Cursor, nil
		}
		if wait.Sleep(ctx, delay) != nil {
			return wire.Cursor{}, fmt.Errorf("the writer fence of epoch %d is committed, but the primary %s has not confirmed it: %w",
				epoch, primary.Name, err)
		}
	}
}
