package sim

import (
	"bytes"
	"errors"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// In some runs each node's store has a second log, which is not replicated. It shares the journal's
// ring and writes with the replica, and is flushed, truncated and suspended at its own times.
const secondLogID ids.LogID = 1

// secondLogContent is what a disk's second log may hold. The first durableCount batches must survive.
type secondLogContent struct {
	batches      []record.Batch
	durableCount int
}

// openSecondLog checks the recovered log, unless a fault may have cost the disk data.
func (n *hostShell) openSecondLog() (err error) {
	if n.secondLog, err = n.storage.Store.CreateLog(secondLogID); err != nil || n.hasEnded {
		return err
	}
	d, end := n.host.disk, n.secondLog.GetState().End.Position
	if d.secondLog == nil {
		if err := n.secondLog.Truncate(ids.Point{}); err != nil || n.hasEnded {
			return err
		}
		d.secondLog, end = new(secondLogContent), 0
	}
	var expected []byte
	count := 0
	for ; count < len(d.secondLog.batches) && (count < d.secondLog.durableCount || len(expected) < int(end)); count++ {
		expected = append(expected, d.secondLog.batches[count].Bytes...)
	}
	var actual []byte
	d.inspect(func() {
		for err == nil && len(actual) < int(end) {
			actual, err = n.secondLog.Read(actual, ids.Position(len(actual)), end, 1<<20)
		}
	})
	if !bytes.Equal(actual, expected) {
		n.sim.fail(checkDurable, "%s recovered %d bytes of its second log that differ from the expected %d: %v", n.boot, len(actual), len(expected), err)
	}
	*d.secondLog = secondLogContent{d.secondLog.batches[:count], count}
	return nil
}

// startSecondLogWrite appends a batch, and returns its write, or nil.
func (n *nodeShell) startSecondLogWrite() *wal.JournalWrite {
	content := n.host.disk.secondLog
	if n.secondLog == nil || content == nil || !n.sim.drawChance(0.3) {
		return nil
	}
	state := n.secondLog.GetState()
	header := record.Header{Kind: record.KindTermStart, Term: 1, Start: state.End, PreviousChecksum: state.LastChecksum, UnixNano: int64(n.sim.now)}
	encoded := make([]byte, record.HeaderSize)
	if state.End.Position == 0 {
		header.Kind, encoded = record.KindCheckpoint, new(record.Checkpoint).AppendTo(encoded)
	}
	batch := record.Seal(encoded, header)
	if n.secondLog.Append(batch.Bytes) != nil {
		return nil // Maintain reports the failure.
	}
	content.batches = append(content.batches, batch)
	return n.secondLog.StartJournalWrite()
}

func (n *nodeShell) finishSecondLogWrite(write *wal.JournalWrite, err error) {
	if content := n.host.disk.secondLog; write.Finish(err) == nil && !n.hasEnded && content != nil {
		content.durableCount = len(content.batches)
	}
}

func (n *nodeShell) changeSecondLog() {
	content := n.host.disk.secondLog
	var err error
	if content != nil && len(content.batches) > 0 && !n.isJournaling && n.sim.drawChance(0.3) {
		count := max(0, len(content.batches)-1-n.sim.random.IntN(4))
		content.durableCount = min(content.durableCount, count)
		if err = n.secondLog.Truncate(content.batches[count].Start); err == nil {
			content.batches = slices.Clip(content.batches[:count])
		}
	} else if err = n.secondLog.Flush(); err == nil {
		err = n.secondLog.Suspend()
	}
	if err == nil && !n.isInsideFlush {
		err = n.log.Suspend()
	}
	if !errors.Is(err, wal.ErrNoSpace) {
		n.exitOnError(err)
	}
}
