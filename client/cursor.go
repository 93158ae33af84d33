package client

import (
	"context"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/producer"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Term numbers the periods in which one primary leads. Terms start at 1.
type Term = ids.Term

// Cursor identifies a record by its Offset, Term, Cluster and Log, for [ReadOptions.After] and [Client.AppendAfter]. An offset
// alone does not: a failover with data loss reuses offsets, in a new term, and so does another log. The zero Cursor
// identifies no record. It marshals as the text "OFFSET:TERM:CLUSTER", followed by ":LOG_NAME:LOG_ID" unless the
// log is `default`. An empty Cluster is taken for the Client's.
type Cursor = wire.Cursor

// GetCursor returns the Cursor that resumes a read, or conditions an append, after r.
func (r Record) GetCursor() Cursor {
	if r.source == nil {
		return Cursor{Offset: r.Offset, Term: r.Term}
	}
	return r.source.newCursor(r.Offset, r.Term)
}

// getCursor returns the Cursor of an append's last record, or the zero one if it failed.
func (c *Client) getCursor(outcome producer.Outcome) Cursor {
	if outcome.Err != nil {
		return Cursor{}
	}
	return c.newCursor(outcome.EndOffset-1, outcome.Term)
}

func (c *Client) newCursor(offset Offset, term Term) Cursor {
	return Cursor{Offset: offset, Term: term, Cluster: c.cluster.options.Cluster}.InLog(c.log.getID(), c.GetLogName())
}

// checkCursor binds the Client, and refuses a cursor that identifies no record of its log.
func (c *Client) checkCursor(ctx context.Context, cursor Cursor) error {
	if err := cursor.Validate(); err != nil {
		return err
	}
	if err := c.bindLog(ctx); err != nil {
		return err
	}
	if refusal := cursor.CheckLog(c.log.getID(), c.GetLogName()); refusal != nil {
		return refusal
	}
	return nil
}
