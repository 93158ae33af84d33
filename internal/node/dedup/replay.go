package dedup

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const replayChunkBytes = 256 << 10

// Replay rebuilds the producer table from the last checkpoint and the
// batches after it. It runs in a disk request, outside the replica.
type Replay struct {
	// table covers the log before position.
	table    *Table
	position ids.Position
	chunk    []byte
}

// Advance replays the log up to its end. It fails while the log is damaged there.
func (r *Replay) Advance(log *wal.Log) (err error) {
	state := log.GetState()
	r.position = max(r.position, state.LastCheckpoint.Position)
	for r.position < state.End.Position {
		if r.chunk, err = log.Read(r.chunk[:0], r.position, state.End.Position, replayChunkBytes); err != nil {
			return err
		}
		if len(r.chunk) == 0 {
			return fmt.Errorf("the log was truncated at position %d", r.position)
		}
		for batch, err := range record.Batches(r.chunk) {
			if err == nil {
				err = r.replayBatch(batch)
			}
			if err != nil {
				return err
			}
			r.position = batch.End().Position
		}
	}
	return nil
}

func (r *Replay) replayBatch(batch record.Batch) error {
	unixSeconds := batch.UnixNano / int64(time.Second)
	if batch.Kind == record.KindCheckpoint {
		err := r.restoreCheckpoint(record.NewCheckpointReader(batch.Body()))
		r.table.unixSeconds = unixSeconds
		return err
	}
	if r.table == nil {
		return errors.New("the last segment does not start with a checkpoint")
	}
	var pieces record.ConsumerDecoder
	offset := batch.Start.Offset
	for entry, err := range batch.Entries() {
		if err != nil {
			return err
		}
		switch {
		case entry.IsConsumerPiece():
			if consumer, isComplete, err := pieces.AddPiece(&entry); err != nil {
				return err
			} else if isComplete {
				r.table.Consumers.Apply(consumer)
			}
		case entry.RecordCount == 0:
			r.table.Release(entry.Producer)
		default:
			r.table.Add(&entry, offset, unixSeconds)
		}
		offset += ids.Offset(entry.RecordCount)
	}
	return nil
}

func (r *Replay) restoreCheckpoint(checkpoint *record.CheckpointReader) error {
	if r.table == nil {
		r.table = NewTable()
	}
	r.table.reset(checkpoint.ExpiredBefore)
	for producer := new(record.Producer); checkpoint.HasProducer(); r.table.restore(producer) {
		if err := checkpoint.ReadProducer(producer); err != nil {
			return err
		}
	}
	r.table.Consumers.Reset(checkpoint.Consumers)
	return nil
}

// GetPosition returns the end of the log that GetTable covers.
func (r *Replay) GetPosition() ids.Position { return r.position }

// GetTable returns the table itself, which the next Advance changes.
func (r *Replay) GetTable() *Table { return r.table }
