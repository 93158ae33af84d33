package replication

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const (
	replayChunkBytes = 256 << 10
	// maxReplayBytesPerTick bounds how long a replay delays a standby's flushes.
	maxReplayBytesPerTick = 1 << 20
	// restoreCostBytes is the amount of log that takes as long to replay as one
	// producer of a checkpoint takes to restore.
	restoreCostBytes = 256
)

// producerReplay rebuilds the producer table from the last checkpoint and the
// batches after it. The likely successor keeps one current, so that its term does
// not begin with the replay of a whole segment.
type producerReplay struct {
	// table covers the log before position, once checkpoint is nil.
	table    *producerTable
	position ids.Position
	chunk    []byte
	// checkpoint, which aliases chunk, holds the producers that table still lacks.
	checkpoint *record.CheckpointReader
}

// advance replays about maxBytes more. It fails while the log is damaged there.
func (r *producerReplay) advance(log *wal.Log, maxBytes int64) (err error) {
	state := log.GetState()
	if r.position < state.LastCheckpoint.Position {
		r.position, r.checkpoint = state.LastCheckpoint.Position, nil
	}
	for err == nil && maxBytes > 0 && (r.checkpoint != nil || r.position < state.End.Position) {
		var costBytes int64
		if r.checkpoint != nil {
			costBytes, err = r.restoreProducers(maxBytes)
		} else {
			costBytes, err = r.replayChunk(log, state.End.Position)
		}
		maxBytes -= costBytes
	}
	return err
}

func (r *producerReplay) restoreProducers(maxBytes int64) (costBytes int64, err error) {
	for producer := new(record.Producer); r.checkpoint.HasProducer(); costBytes += restoreCostBytes {
		if costBytes >= maxBytes {
			return costBytes, nil
		}
		if err := r.checkpoint.ReadProducer(producer); err != nil {
			return 0, err
		}
		r.table.restore(producer)
	}
	r.checkpoint = nil
	return costBytes, nil
}

// replayChunk stops at a checkpoint, and leaves it to restoreProducers.
func (r *producerReplay) replayChunk(log *wal.Log, end ids.Position) (costBytes int64, err error) {
	if r.chunk, err = log.Read(r.chunk[:0], r.position, end, replayChunkBytes); err != nil {
		return 0, err
	}
	for batch, err := range record.Batches(r.chunk) {
		if err == nil {
			err = r.replayBatch(batch)
		}
		if err != nil {
			return 0, err
		}
		if r.position = batch.End().Position; r.checkpoint != nil {
			break
		}
	}
	return int64(len(r.chunk)), nil
}

func (r *producerReplay) replayBatch(batch record.Batch) error {
	if batch.Kind == record.KindCheckpoint {
		if r.table == nil {
			r.table = newProducerTable()
		}
		r.checkpoint = record.NewCheckpointReader(batch.Body())
		r.table.reset(r.checkpoint.ExpiredBefore)
		return nil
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

// prepareSuccession keeps the replay current on the node that would lead next.
func (f *follower) prepareSuccession() {
	node := f.node
	if f.link == nil {
		return // A failover may be under way.
	}
	configuration := node.GetConfiguration()
	isNext := len(configuration.CommitSet) > 1 && configuration.CommitSet[1] == node.getProcess()
	isNext = (isNext || configuration.SwitchoverTarget == f.member) && !node.isDamaged()
	if !isNext || node.replay.advance(node.log, maxReplayBytesPerTick) != nil {
		node.replay = producerReplay{} // A new primary meets any error again, and acts on it.
	}
}

// isReplayUrgent reports whether the replay is behind, and either is about to be
// needed or would delay no write. At IdleTickInterval it falls behind a busy log.
func (f *follower) isReplayUrgent() bool {
	node, replay := f.node, &f.node.replay
	return f.link != nil && replay.table != nil && (replay.checkpoint != nil || replay.position < node.saved.Position) &&
		(f.savedRate.bytesPerSecond == 0 || node.GetConfiguration().SwitchoverTarget == f.member)
}

func (p *primary) loadProducers(now time.Time) {
	if p.sequencer.producers != nil {
		return
	}
	if err := p.node.replay.advance(p.node.log, math.MaxInt64); err == nil {
		p.sequencer.producers, p.node.replay = p.node.replay.table, producerReplay{}
		p.updateRefusal(now)
	} else if !errors.Is(err, wal.ErrDamaged) {
		p.node.halt(now, fmt.Errorf("rebuild the deduplication table: %w", err))
	}
}
