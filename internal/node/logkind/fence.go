package logkind

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// The header of a record of package postgres/logview, whose tests compare these with its encoders.
const (
	recordMagic         = "PGWL"
	recordKindIndex     = 5
	recordOptionalIndex = 7
	recordTimelineIndex = 16
	recordHeaderBytes   = 36
	kindSection         = 1

	kindWAL           = 2
	kindFence         = 3
	kindLift          = 4
	kindReplicaFence  = 5
	kindCompressedWAL = 6
)

// parseHeader returns the kind and the timeline of a record, or 0 for one that readers skip.
func parseHeader(data []byte) (kind byte, timeline uint32) {
	if len(data) < recordHeaderBytes || !bytes.HasPrefix(data, []byte(recordMagic)) || data[recordOptionalIndex] != 0 {
		return 0, 0
	}
	return data[recordKindIndex], binary.LittleEndian.Uint32(data[recordTimelineIndex:])
}

// FindFenceChanges reports whether payload sets or lifts a PostgreSQL fence. A fence that follows WAL in the
// same append does not count: a receiver repeats the fence in force in that way. Nor does the lift before a fence that replaces it.
func FindFenceChanges(payload record.Payload) (sets, lifts bool) {
	hasWAL := false
	for data := range payload.Records() {
		switch kind, _ := parseHeader(data); {
		case kind == kindLift:
			lifts = true
		case !hasWAL && (kind == kindFence || kind == kindReplicaFence):
			sets, lifts = true, false
		case kind == kindWAL || kind == kindCompressedWAL:
			hasWAL = hasWAL || len(data) > recordHeaderBytes
		}
	}
	return sets, lifts
}

// Tail is the end of a log of WAL, as far as it decides which timelines may be continued. Its zero value is that of no records.
type Tail struct {
	// timeline is that of the last WAL, or 0. fencedTimeline is that of the fence after it, or 0.
	timeline, fencedTimeline uint32
	// isLifted is true if no fence before these records counts.
	isLifted bool
}

// IsKnown reports whether earlier records would change nothing.
func (t Tail) IsKnown() bool { return t.timeline != 0 }

// AddRecord returns the tail after one more record.
func (t Tail) AddRecord(data []byte) Tail {
	switch kind, timeline := parseHeader(data); kind {
	case kindSection, kindWAL, kindCompressedWAL:
		return Tail{timeline: timeline, isLifted: true}
	case kindFence, kindReplicaFence:
		t.fencedTimeline = max(t.fencedTimeline, timeline)
	case kindLift:
		t.fencedTimeline, t.isLifted = 0, true
	}
	return t
}

// AddPayload is AddRecord for each record of payload.
func (t Tail) AddPayload(payload record.Payload) Tail {
	for data := range payload.Records() {
		t = t.AddRecord(data)
	}
	return t
}

// AddEarlier returns the tail of the records of earlier, and then those of t.
func (t Tail) AddEarlier(earlier Tail) Tail {
	if !t.isLifted {
		t.fencedTimeline, t.isLifted = max(t.fencedTimeline, earlier.fencedTimeline), earlier.isLifted
	}
	t.timeline = cmp.Or(t.timeline, earlier.timeline)
	return t
}

// KeepsFence reports whether payload neither starts a fence, nor lets a server continue that the log refuses. A receiver's append does neither.
func (t Tail) KeepsFence(payload record.Payload) bool {
	next := t.AddPayload(payload)
	isFenced := t.fencedTimeline != 0 && t.fencedTimeline >= t.timeline
	switch {
	case next.timeline < t.timeline:
		return false
	case !isFenced:
		return next.fencedTimeline == 0 || next == t
	}
	return max(next.fencedTimeline, next.timeline-1) >= t.fencedTimeline
}

// ReadTail reads the batches before end backward, down to first or to the last WAL.
func ReadTail(log *wal.Log, first ids.Offset, end ids.Point) (Tail, error) {
	var tail Tail
	for offset := end.Offset; offset > first && !tail.IsKnown(); {
		batch, err := readBatch(log, offset-1, end.Position)
		if err != nil {
			return Tail{}, err
		}
		var earlier Tail
		for _, data := range batch.Records() {
			earlier = earlier.AddRecord(data)
		}
		tail, offset = tail.AddEarlier(earlier), batch.Start.Offset
	}
	return tail, nil
}

// readBatch returns the batch that holds offset.
func readBatch(log *wal.Log, offset ids.Offset, end ids.Position) (record.Batch, error) {
	start, err := log.Seek(offset)
	if err != nil {
		return record.Batch{}, err
	}
	encoded, err := log.Read(nil, start.Position, end, 0)
	if err != nil {
		return record.Batch{}, err
	}
	return record.Parse(encoded)
}
