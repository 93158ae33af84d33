package wire

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Priority is what a member fetches log for, least urgent first.
type Priority uint8

// Backfill moves whole segments of saved log, and the others move batches.
const (
	PriorityBackfill Priority = iota
	PriorityCatchUp
	PriorityRepair
	PriorityCount
)

// Fetch is a request on a connection of ServiceHistory. Only a member may send it. It is answered by
// SegmentData and then by ReadEnd, after which the connection takes another. A backfill gets each segment that
// ends after From and by To, newest first. Any other gets the batches that start from From and before To, in order.
type Fetch struct {
	Log      ids.LogID    `json:"log,omitempty"`
	Member   ids.MemberID `json:"member"`
	From     ids.Position `json:"from"`
	To       ids.Position `json:"to"`
	Priority Priority     `json:"priority,omitempty"`
	// Term is the one that a source of batches must lead, or be attached in.
	Term ids.Term `json:"term,omitempty"`
	// IsCompressed allows compressed answers.
	IsCompressed bool `json:"is_compressed,omitempty"`
	// Read, if set, asks for a read stream instead, on behalf of the member's client.
	Read *ReadRequest `json:"read,omitempty"`
}

// AppendFrame implements Message.
func (f *Fetch) AppendFrame(buffer []byte) []byte { return appendJSONFrame(buffer, TypeFetch, f) }

// SegmentData carries the next batches of an answer. Only a backfill uses Previous and IsLast.
type SegmentData struct {
	Log ids.LogID
	// Previous is the start of the preceding segment.
	Previous ids.Position
	// IsLast is true if Batches ends the segment.
	IsLast bool
	// IsCompressed is true if Batches came from CompressBatches. ParseSegmentData undoes that.
	IsCompressed bool
	Batches      []byte
}

const segmentDataFixedBytes = 1 + 4*8

// AppendPrefix appends the frame up to, but not including, batches of batchBytes.
func (d *SegmentData) AppendPrefix(buffer []byte, batchBytes int) []byte {
	return appendFields(appendBinaryHeader(buffer, TypeSegmentData, segmentDataFixedBytes, batchBytes, d.Log),
		uint64(d.Previous), encodeFlag(d.IsLast), encodeFlag(d.IsCompressed))
}

// ParseSegmentData decodes a SegmentData that may alias body. It does not verify the batches.
func ParseSegmentData(body []byte) (SegmentData, error) {
	fields, batches, err := splitBinaryBody("segment data", body, segmentDataFixedBytes)
	data := SegmentData{Log: ids.LogID(fields.ReadUint64()), Previous: ids.Position(fields.ReadUint64()), IsLast: fields.ReadUint64() != 0, Batches: batches}
	if err == nil && fields.ReadUint64() != 0 {
		data.Batches, err = decompressBatches(nil, batches)
	}
	return data, err
}

// BackfillStatus is a node's progress in copying the history that it lacks.
type BackfillStatus struct {
	// IsComplete is true once it has all that its windows and the holds cover, other than recorded losses.
	IsComplete bool `json:"complete"`
	// PolicyWindow and OwnWindow are the windows for which IsComplete is true. A newer epoch may have others.
	PolicyWindow topology.HistoryWindow  `json:"policy_window,omitzero"`
	OwnWindow    *topology.HistoryWindow `json:"own_window,omitempty"`
	// Missing is what a reachable holder has and this node has yet to copy, and Unavailable what none has.
	Missing        ids.RangeSet `json:"missing,omitempty"`
	Unavailable    ids.RangeSet `json:"unavailable,omitempty"`
	RemainingBytes int64        `json:"remaining_bytes,omitempty"`
	// CopiedBytes counts since the process started.
	CopiedBytes    int64 `json:"copied_bytes,omitempty"`
	BytesPerSecond int64 `json:"bytes_per_second,omitempty"`
	// Sources names the members that it is copying from.
	Sources []string `json:"sources,omitempty"`
	// CatchUpSources names the members from which it fetches the log after its end.
	CatchUpSources []string `json:"catch_up_sources,omitempty"`
	// Obstacle says why an incomplete node is not copying. IsStuck is true unless it only waits for a peer.
	Obstacle string `json:"obstacle,omitempty"`
	IsStuck  bool   `json:"stuck,omitempty"`
}
