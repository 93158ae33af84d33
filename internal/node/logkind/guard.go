// Package logkind keeps PostgreSQL's WAL and the records of other writers out of each other's logs.
package logkind

import (
	"bytes"
	"cmp"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// walRecordPrefix starts every record that a receiver wrote before logs had kinds.
const walRecordPrefix = "PGWL\x01"

// Guard is the state of one term. Its zero value is ready for use.
type Guard struct {
	pending       topology.LogKind
	isClassifying bool
}

// GetPendingKind returns the kind that the primary enforces and should propose, or LogKindUnknown.
func (g *Guard) GetPendingKind() topology.LogKind { return g.pending }

// IsClassifying reports whether appends must wait for FinishClassification.
func (g *Guard) IsClassifying() bool { return g.isClassifying }

// ReviewKind forgets a kind that is committed. If it returns true, the caller must call FinishClassification.
func (g *Guard) ReviewKind(committed topology.LogKind) (mustClassify bool) {
	if committed == g.pending || committed == topology.LogKindPostgres {
		g.pending = topology.LogKindUnknown
	}
	mustClassify = cmp.Or(committed, g.pending) == topology.LogKindUnknown && !g.isClassifying
	g.isClassifying = g.isClassifying || mustClassify
	return mustClassify
}

// DropClaim forgets a receiver's claim of the log, which the witnesses can no longer commit.
func (g *Guard) DropClaim() { g.pending = topology.LogKindUnknown }

// FinishClassification takes the kind that was found in the log.
func (g *Guard) FinishClassification(committed, found topology.LogKind) {
	if g.isClassifying = false; committed == topology.LogKindUnknown {
		g.pending = cmp.Or(g.pending, found)
	}
}

// CheckWriter returns why the log takes no append from a writer that declared writerKind, or nil.
//
// The first receiver claims an empty log. From then on other writers are refused,
// and the receiver waits until the kind is committed. The proposal is valid only
// in this epoch, so no primary ever inherits WAL without the kind.
func (g *Guard) CheckWriter(committed, writerKind topology.LogKind, mayHoldWAL func() bool) *wire.Error {
	isReceiver := writerKind == topology.LogKindPostgres
	if isReceiver && committed != topology.LogKindPostgres && mayHoldWAL() {
		g.pending = topology.LogKindPostgres
	}
	switch kind := cmp.Or(g.pending, committed); {
	case !isReceiver && kind == topology.LogKindPostgres:
		return wire.NewError(wire.CodeWrongKind, "the log holds PostgreSQL WAL, and only `epochlog postgres receive` may append to it")
	case !isReceiver || committed == topology.LogKindPostgres:
		return nil
	case kind == topology.LogKindRecords:
		return wire.NewError(wire.CodeWrongKind, "the log holds records of other writers, or has a writer fence or a consumer, and PostgreSQL WAL needs an empty log")
	default:
		return wire.NewError(wire.CodeUnavailable, "the log's kind waits for a majority of the witnesses")
	}
}

// ClassifyLog goes by the first record, since a receiver never started after
// another writer's. The kind stays unknown while that record is damaged.
func ClassifyLog(log *wal.Log, first ids.Offset, end ids.Position) topology.LogKind {
	batch, err := readBatch(log, first, end)
	if err != nil {
		return topology.LogKindUnknown
	}
	for offset, data := range batch.Records() {
		if offset == first && bytes.HasPrefix(data, []byte(walRecordPrefix)) {
			return topology.LogKindPostgres
		}
	}
	return topology.LogKindRecords
}
