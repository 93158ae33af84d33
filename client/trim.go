package client

import (
	"context"
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// Trim discards the records before offset, which must not exceed the saved
// offset. They stop being readable, unless a consumer holds them, and nodes delete them once every standby
// has them. Repeating a trim is safe. It requires the admin role or, if the
// cluster's policy is history_until_trim, the writer role.
// A log with a writer fence also requires its token; see [Client.WithWriterToken].
//
// Trim blocks until the witnesses have committed the change or ctx ends. An
// error matches [ErrRefused] or [ErrUnknown].
func (c *Client) Trim(ctx context.Context, offset Offset) error {
	_, err := c.postChange(ctx, "trim", fmt.Sprintf("trim to offset %d", offset), struct {
		Offset      Offset        `json:"offset"`
		Request     ids.RequestID `json:"request_id"`
		LogKind     LogKind       `json:"log_kind,omitempty"`
		WriterToken WriterToken   `json:"writer_token,omitzero"`
	}{offset, ids.NewRequestID(), c.cluster.options.LogKind, c.writerToken})
	return err
}
