package client

import (
	"context"
	"net/http"
	"sync"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// ConsumerSettings says where a new consumer starts, and who owns it. The zero value starts at the first
// retained record, for the certificate that creates it. A reset with only Owner keeps the cursor.
type ConsumerSettings = wire.ConsumerSettings

// ConsumerStatus is the cursor, lag and hold of a named consumer.
type ConsumerStatus = wire.ConsumerStatus

// The values of ConsumerStatus.State.
const (
	ConsumerActive      = wire.ConsumerActive
	ConsumerHoldDropped = wire.ConsumerHoldDropped
	ConsumerDiverged    = wire.ConsumerDiverged
)

// CreateConsumer registers a named consumer. The nodes keep the records after its cursor, through trims and beyond the history
// window, up to max_hold_bytes and while their disks have space. If the name exists and settings.Reset is not set, it changes
// nothing, and isChanged is false; so it may be too after an internal retry. It requires the writer role and the right to trim.
//
// Like every call that concerns a consumer, it retries through failovers until ctx ends, and is safe to repeat.
// An error of a call that changes a consumer matches [ErrRefused] or [ErrUnknown].
func (c *Client) CreateConsumer(ctx context.Context, name string, settings ConsumerSettings) (status ConsumerStatus, isChanged bool, err error) {
	var reply wire.ConsumerReply
	err = c.changeConsumer(ctx, consumerCall{method: http.MethodPost, name: name, body: settings, reply: &reply}, settings.After)
	return reply.Consumer, reply.IsChanged, err
}

// DeleteConsumer removes a consumer and its hold. isChanged is false if there was none. It requires what CreateConsumer does.
func (c *Client) DeleteConsumer(ctx context.Context, name string) (isChanged bool, err error) {
	var reply wire.ConsumerReply
	err = c.changeConsumer(ctx, consumerCall{method: http.MethodDelete, name: name, reply: &reply}, Cursor{})
	return reply.IsChanged, err
}

// ListConsumers returns the log's consumers in the order of their names. It is linearizable.
func (c *Client) ListConsumers(ctx context.Context) ([]ConsumerStatus, error) {
	var reply wire.ConsumerList
	_, err := c.callPrimary(ctx, consumerCall{method: http.MethodGet, reply: &reply})
	return reply.Consumers, err
}

// Consumer is a resumed named consumer. It is safe for concurrent use, and needs no closing.
// Nothing keeps two processes from resuming one name; the higher cursor then counts.
type Consumer struct {
	client *Client
	name   string
	id     uint64

	mutex     sync.Mutex
	committed Cursor
}

// ResumeConsumer returns the consumer at its last committed cursor. The Client's certificate must be its owner's or an admin's.
// It fails with [ErrUnknownConsumer], or with [ErrDiverged] from an override until the consumer is reset.
func (c *Client) ResumeConsumer(ctx context.Context, name string) (*Consumer, error) {
	var reply wire.ConsumerReply
	if _, err := c.callPrimary(ctx, consumerCall{method: http.MethodPost, name: name, action: "/resume", reply: &reply}); err != nil {
		return nil, err
	}
	return &Consumer{client: c, name: name, id: reply.Consumer.ID, committed: reply.Consumer.Cursor}, nil
}

// GetCursor returns the committed cursor, as of the resumption or the last Commit. It is zero before offset 0.
func (c *Consumer) GetCursor() Cursor {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.committed
}

// NewReader returns a Reader that starts after GetCursor, whatever start options has. The caller must close it.
func (c *Consumer) NewReader(options ReadOptions) *Reader {
	options.From, options.After = new(Offset(0)), c.GetCursor()
	options.Since, options.IncludeArchive = ReadOptions{}.Since, false
	return c.client.NewReader(options)
}

// Commit records that the records up to that of cursor are processed, which ends their hold. Once it returns nil, that
// survives any failover. An earlier cursor changes nothing. It fails with [ErrDiverged] as ResumeConsumer does, and with
// [ErrUnknownConsumer] if the consumer was deleted or reset.
func (c *Consumer) Commit(ctx context.Context, cursor Cursor) error {
	call := consumerCall{name: c.name, commit: &wire.Commit{Name: c.name, ConsumerCommit: wire.ConsumerCommit{ID: c.id, Cursor: cursor}}}
	if cursor == (Cursor{}) { // It precedes every record.
		return nil
	} else if err := c.client.changeConsumer(ctx, call, cursor); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cursor.Offset >= c.committed.Offset {
		c.committed = cursor
	}
	return nil
}
