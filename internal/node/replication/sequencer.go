package replication

import (
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/node/dedup"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

const (
	// targetBatchBytes is the size at which a batch is sealed without waiting
	// for the flush in progress.
	targetBatchBytes = 256 << 10
	// batchSpacing is the least time between two smaller batches during one flush. Each costs a message to every standby.
	batchSpacing = 150 * time.Microsecond
	// minTailBytes is the payload size from which an append ends its batch, and is
	// copied only once. See journal/bulk-throughput.md.
	minTailBytes = 16 << 10
	// maxRetainedBatchBytes is the largest buffer that is kept for the next batch.
	maxRetainedBatchBytes = 8 << 20
	// minSegmentCheckpointRatio extends a small segment, so that checkpoints
	// take at most a fifth of the log.
	minSegmentCheckpointRatio = 4
)

// sequencer assigns offsets and turns entries into the batches of one term.
type sequencer struct {
	log  Log
	term ids.Term
	// producers is nil until the primary has replayed the last segment.
	producers *dedup.Table
	// released holds the producers whose release is not in the log yet.
	released []ids.ProducerID
	// open is the batch being filled: room for the header, then entries.
	open            []byte
	openRecordCount int
	// hasConsumerEntries is true if open has the state of a consumer.
	hasConsumerEntries bool
	// openChecksums holds the writer's checksum of each entry's payload.
	openChecksums []record.Checksum
	// tail is the payload of the last entry, if open lacks it. It aliases a request.
	tail         record.Payload
	tailChecksum record.Checksum
	// end and lastChecksum describe the last sealed batch.
	end          ids.Point
	lastChecksum record.Checksum
	// segmentStart is the position from which the segment's size is counted.
	segmentStart ids.Position
	// checkpointBytes is the size of the last checkpoint of this term.
	checkpointBytes int64
}

// startSequencer appends the start marker of term.
func startSequencer(now time.Time, log Log, term ids.Term) (*sequencer, error) {
	state := log.GetState()
	s := &sequencer{
		log:          log,
		term:         term,
		open:         make([]byte, record.HeaderSize),
		end:          state.End,
		lastChecksum: state.LastChecksum,
		segmentStart: state.LastCheckpoint.Position,
	}
	if state.End.Position == 0 {
		s.producers = dedup.NewTable()
		if err := s.writeCheckpoint(now); err != nil {
			return nil, err
		}
	}
	return s, s.writeBatch(now, record.KindTermStart)
}

// getNextOffset returns the offset that the next record will get.
func (s *sequencer) getNextOffset() ids.Offset { return s.end.Offset + ids.Offset(s.openRecordCount) }

// add puts entry into the open batch. If that is then full, it may alias the
// payload, and must be sealed at once.
func (s *sequencer) add(now time.Time, entry *record.Entry, checksum record.Checksum) {
	// A producer has appended before its release, so two for each append keep up with any rate.
	for count := 0; count < 2 && len(s.released) > 0; count++ {
		s.open, s.openChecksums = (&record.Entry{Producer: s.released[0]}).AppendTo(s.open), append(s.openChecksums, 0)
		s.released = s.released[1:]
	}
	s.producers.Add(entry, s.getNextOffset(), now.Unix())
	s.openRecordCount += entry.RecordCount
	if len(entry.Payload) >= minTailBytes {
		s.open, s.tail, s.tailChecksum = entry.AppendPrefix(s.open), entry.Payload, checksum
	} else {
		s.open, s.openChecksums = entry.AppendTo(s.open), append(s.openChecksums, checksum)
	}
}

// addConsumer puts the state of a consumer into the open batch.
func (s *sequencer) addConsumer(consumer record.Consumer) {
	var entryCount int
	s.open, entryCount = consumer.AppendEntries(s.open)
	s.openChecksums, s.hasConsumerEntries = append(s.openChecksums, make([]record.Checksum, entryCount)...), true
	s.producers.Consumers.Apply(consumer)
}

// getConsumersEnd returns a position that is saved only once every consumer's state is.
func (s *sequencer) getConsumersEnd() ids.Position {
	if s.hasConsumerEntries {
		return s.end.Position + ids.Position(len(s.open))
	}
	return s.end.Position
}

// isBatchEmpty reports whether the open batch has no record.
func (s *sequencer) isBatchEmpty() bool { return s.openRecordCount == 0 }

// isBatchFull also bounds a batch by segmentBytes, since a history window keeps the whole segment in which it starts.
func (s *sequencer) isBatchFull(segmentBytes int64) bool {
	return s.tail != nil || int64(len(s.open)) >= min(targetBatchBytes, segmentBytes)
}

// seal appends the open batch to the log, and starts a new segment if the
// current one has reached segmentBytes. The entries of consumers count too, so a segment may have
// no record. The first must have one, because the archive does not list a segment that ends at offset 0.
func (s *sequencer) seal(now time.Time, segmentBytes int64) error {
	if err := s.writeBatch(now, record.KindRecords); err != nil || s.end.Offset == 0 {
		return err
	}
	if measureDistance(s.segmentStart, s.end.Position) < max(segmentBytes, minSegmentCheckpointRatio*s.checkpointBytes) {
		return nil
	}
	return s.writeCheckpoint(now)
}

func (s *sequencer) writeCheckpoint(now time.Time) error {
	s.open = s.producers.AppendCheckpoint(now, s.open[:record.HeaderSize], s.log.GetState().Terms)
	s.checkpointBytes, s.released = int64(len(s.open)), nil
	err := s.writeBatch(now, record.KindCheckpoint)
	s.segmentStart = s.end.Position
	return err
}

func (s *sequencer) writeBatch(now time.Time, kind record.Kind) error {
	header := record.SealSplit(s.open, record.Header{
		PreviousChecksum: s.lastChecksum,
		RecordCount:      s.openRecordCount,
		Term:             s.term,
		Start:            s.end,
		UnixNano:         now.UnixNano(),
		Kind:             kind,
	}, len(s.tail), s.tailChecksum)
	head, tail := s.open, s.tail
	s.tail, s.tailChecksum = nil, 0
	if err := verifyPayloads(record.Batch{Header: header, Bytes: head}, s.openChecksums); err != nil {
		return err
	}
	s.end, s.lastChecksum, s.openChecksums = header.End(), header.Checksum, s.openChecksums[:0]
	s.open, s.openRecordCount, s.hasConsumerEntries = s.open[:record.HeaderSize], 0, false
	if cap(s.open) > maxRetainedBatchBytes {
		s.open = make([]byte, record.HeaderSize)
	}
	if tail != nil {
		return s.log.AppendSplit(head, tail)
	}
	return s.log.Append(head)
}

// verifyPayloads compares a sealed batch with its writers' checksums. It runs after the batch's
// own checksum is computed, so that one of the two covers each payload at every moment.
// A tail needs no comparison: the batch's checksum is derived from its writer's, and the flush verifies it.
func verifyPayloads(batch record.Batch, checksums []record.Checksum) error {
	entryCount := 0
	for entry, err := range batch.Entries() {
		if err != nil || entryCount == len(checksums) || entry.Payload.ComputeChecksum() != checksums[entryCount] {
			break
		}
		entryCount++
	}
	if entryCount < len(checksums) {
		return fmt.Errorf("%w: entry %d of the batch at position %d changed in memory after its checksum was verified",
			record.ErrCorrupt, entryCount, batch.Start.Position)
	}
	return nil
}
