package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// WriterToken identifies one writer fence. The zero value is no token. It marshals as the text "EPOCH-HASH", and
// a later token of the same cluster and log has a higher Epoch. It is no secret: the grants decide who may write.
type WriterToken = ids.WriterToken

// FenceWriters takes the log over. Once it has returned, every append and trim without the returned token fails with
// [ErrWriterFenced], except that the retry of an append that is already stored still succeeds. The cursor is that of the log's
// last record, which is saved, or is zero for an empty log. Pass the token to [Client.WithWriterToken].
//
// The next fence, a failover override and a restore each invalidate the token. FenceWriters needs the right `fence`, a majority
// of the witnesses and a writable log, and is refused for PostgreSQL's WAL. A log's first fence also waits for its archive.
// It retries until ctx ends. An error matches [ErrRefused] or [ErrUnknown]; after the latter the former writer may be fenced, so call it again.
func (c *Client) FenceWriters(ctx context.Context) (WriterToken, Cursor, error) {
	reply, err := c.postChange(ctx, "writer-fence", "writer fence", struct {
		Request ids.RequestID `json:"request_id"`
	}{ids.NewRequestID()})
	if errors.Is(err, ErrUnknown) {
		err = fmt.Errorf("%w; a committed fence is not confirmed until the log is writable, nor its first one until its archive is", err)
	}
	if err != nil {
		return WriterToken{}, Cursor{}, err
	}
	var result struct {
		Token  WriterToken `json:"writer_token"`
		Cursor Cursor      `json:"cursor"`
	}
	if err := json.Unmarshal(reply, &result); err != nil {
		return WriterToken{}, Cursor{}, fmt.Errorf("%w: writer fence: decode the witness's reply: %w", ErrUnknown, err)
	}
	return result.Token, result.Cursor, nil
}

// WithWriterToken returns a handle for the same log, as [Client.Log] does, whose appends and trims carry token.
// So do those of its clones. The caller closes it.
func (c *Client) WithWriterToken(token WriterToken) *Client {
	return newClient(c.cluster, c.group, c.log, c.hooks, token)
}
