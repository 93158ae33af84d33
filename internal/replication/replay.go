package replication

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/epochlog/epochlog/internal/ids"
	"github.com/epochlog/epochlog/internal/record"
	"github.com/epochlog/epochlog/internal/wal"
)

const (
	replayChunkBytes = 256 << 10
	// maxReplayBytesPerTick bounds how long a replay delays a standby's flushes.
	maxReplayBytesPerTick = 1 << 20
)

// producerReplay rebuilds the producer table from the last checkpoint and the
// batches after it. The likely successor keeps one current, so that its term does
// not begin with the replay of a whole segment.
type producerReplay struct {
	// table covers the log before position.
	table    *producerTable
	position ids.Position
	chunk    []byte
}

// advance replays about maxBytes more. It fails while the log is damaged there.
func (r *producerReplay) advance(log *wal.Log, maxBytes int64) error {
	state := log.GetState()
	r.position = max(r.position, state.LastCheckpoint.Position)
	for start := r.position; r.position < state.End.Position && measureDistance(start, r.position) < maxBytes; {
		var err error
		if r.chunk, err = log.Read(r.chunk[:0], r.position, state.End.Position, replayChunkBytes); err != nil {
			return err
		}
		for batch, err := range record.Batches(r.chunk) {
			if err == nil {
				r.table, err = replayBatch(r.table, batch)
			}
			if err != nil {
				return err
			}
			r.position = batch.End().Position
		}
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

func replayBatch(table *producerTable, batch record.Batch) (*producerTable, error) {
	if batch.Kind == record.KindCheckpoint {
		checkpoint, err := record.ParseCheckpoint(batch.Body())
		return newProducerTable(checkpoint), err
	}
	if table == nil {
		return nil, errors.New("the last segment does not start with a checkpoint")
	}
	offset := batch.Start.Offset
	for entry, err := range batch.Entries() {
		if err != nil {
			return nil, err
		}
		table.add(&entry, offset, batch.UnixNano/int64(time.Second))
		offset += ids.Offset(entry.RecordCount)
	}
	return table, nil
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
