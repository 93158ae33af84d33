package client

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/producer"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Term numbers the periods in which one primary leads. Terms start at 1.
type Term = ids.Term

// Cursor identifies a record by its Offset, Term and Cluster, for [ReadOptions.After] and [Client.AppendAfter]. An offset
// alone does not: a failover with data loss reuses offsets, in a new term, and so does another cluster. The zero Cursor
// identifies no record. It marshals as the text "OFFSET:TERM:CLUSTER". An empty Cluster is taken for the Client's.
type Cursor = wire.Cursor

// GetCursor returns the Cursor that resumes a read, or conditions an append, after r.
func (r Record) GetCursor() Cursor { return Cursor{Offset: r.Offset, Term: r.Term, Cluster: r.cluster} }

// getCursor returns the Cursor of an append's last record, or the zero one if it failed.
func (c *Client) getCursor(outcome producer.Outcome) Cursor {
	if outcome.Err != nil {
		return Cursor{}
	}
	return Cursor{Offset: outcome.EndOffset - 1, Term: outcome.Term, Cluster: c.cluster.options.Cluster}
}
