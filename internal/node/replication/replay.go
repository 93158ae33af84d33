package replication

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/node/dedup"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// replayState holds the replay of a node that leads or would lead next. Keeping
// it current spares a new term the replay of a whole segment.
type replayState struct {
	// current may be nil. While isRunning, it belongs to a disk request.
	current   *dedup.Replay
	isRunning bool
}

// advanceReplay starts replaying the log that is new since the last time.
func (n *Node) advanceReplay() {
	if n.replay.current == nil {
		n.replay = replayState{current: new(dedup.Replay)}
	}
	replay := n.replay.current
	if n.replay.isRunning || replay.GetPosition() == n.log.GetState().End.Position {
		return
	}
	n.replay.isRunning = true
	n.startDiskRequest(&DiskRequest{
		Kind: DiskReplay, IsUrgent: n.primary != nil,
		run: func(disk *Disk) error { return replay.Advance(disk.Log) },
		complete: func(now time.Time, err error) {
			if replay == n.replay.current {
				n.finishReplay(now, err)
			}
		},
	})
}

// countUnreplayedBytes returns 0 during a replay.
func (n *Node) countUnreplayedBytes() int64 {
	var position ids.Position
	if n.replay.isRunning {
		return 0
	} else if n.replay.current != nil {
		position = n.replay.current.GetPosition()
	}
	return measureDistance(position, n.log.GetState().End.Position)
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
	case replay.GetPosition() < p.sequencer.end.Position:
		n.advanceReplay()
	default:
		p.sequencer.producers, n.replay = replay.GetTable(), replayState{}
		p.updateRefusal(now)
	}
}

func (p *primary) loadProducers() {
	if p.sequencer.producers == nil {
		p.node.advanceReplay()
	}
}

// ReleaseProducer handles a wire.CloseProducer. A later append's batch logs it, so that closed
// producers do not displace live ones from a successor's table.
func (n *Node) ReleaseProducer(id ids.ProducerID) {
	if n.primary != nil && n.primary.sequencer.producers != nil && n.primary.sequencer.producers.Release(id) {
		n.primary.sequencer.released = append(n.primary.sequencer.released, id)
	}
}
