package replication

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const replayChunkBytes = 256 << 10

// producerReplay rebuilds the producer table from the last checkpoint and the
// batches after it. It runs in a disk request, outside the replica.
type producerReplay struct {
	// table covers the log before position.
	table    *producerTable
	position ids.Position
	chunk    []byte
}

// advance replays the log up to its end. It fails while the log is damaged there.
func (r *producerReplay) advance(log *wal.Log) (err error) {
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

func (r *producerReplay) replayBatch(batch record.Batch) error {
	if batch.Kind == record.KindCheckpoint {
		return r.restoreCheckpoint(record.NewCheckpointReader(batch.Body()))
	}
	if r.table == nil {
		return errors.New("the last segment does not start with a checkpoint")
	}
	offset := batch.Start.Offset
	for entry, err := range batch.Entries() {
		if err != nil {
			return err
		}
		r.table.add(&entry, offset, batch.UnixNano/int64(time.Second))
		offset += ids.Offset(entry.RecordCount)
	}
	return nil
}

func (r *producerReplay) restoreCheckpoint(checkpoint *record.CheckpointReader) error {
	if r.table == nil {
		r.table = newProducerTable()
	}
	r.table.reset(checkpoint.ExpiredBefore)
	for producer := new(record.Producer); checkpoint.HasProducer(); r.table.restore(producer) {
		if err := checkpoint.ReadProducer(producer); err != nil {
			return err
		}
	}
	return nil
}

// replayState holds the replay of a node that leads or would lead next. Keeping
// it current spares a new term the replay of a whole segment.
type replayState struct {
	// current may be nil. While isRunning, it belongs to a disk request.
	current   *producerReplay
	isRunning bool
}

// advanceReplay starts replaying the log that is new since the last time.
func (n *Node) advanceReplay() {
	if n.replay.current == nil {
		n.replay = replayState{current: new(producerReplay)}
	}
	replay := n.replay.current
	if n.replay.isRunning || replay.position == n.log.GetState().End.Position {
		return
	}
	n.replay.isRunning = true
	n.startDiskRequest(&DiskRequest{
		Kind: DiskRead, IsUrgent: n.primary != nil,
		run: func(disk *Disk) error { return replay.advance(disk.Log) },
		complete: func(now time.Time, err error) {
			if replay == n.replay.current {
				n.finishReplay(now, err)
			}
		},
	})
}

func (n *Node) finishReplay(now time.Time, err error) {
	replay, p := n.replay.current, n.primary
	n.replay.isRunning = false
	switch {
	case err != nil && p != nil && !errors.Is(err, wal.ErrDamaged) && !errors.Is(err, wal.ErrReleased):
		n.halt(now, fmt.Errorf("rebuild the deduplication table: %w", err))
	case err != nil:
		n.replay = replayState{} // A new primary meets the error again, and acts on it.
	case p == nil:
	case replay.position < p.sequencer.end.Position:
		n.advanceReplay()
	default:
		p.sequencer.producers, n.replay = replay.table, replayState{}
		p.updateRefusal(now)
	}
}

func (p *primary) loadProducers() {
	if p.sequencer.producers == nil {
		p.node.advanceReplay()
	}
}
