package wire

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// Holding is the history that one member has, and lacks.
type Holding struct {
	Member ids.MemberID `json:"member"`
	// First is the start of the range that follows the end of the log.
	First ids.Point `json:"first"`
	// Ranges holds the intact and saved segments that a peer can copy, in order.
	Ranges []ids.Range `json:"ranges,omitempty"`
	// IsProvisional is true if it has further segments, and has yet to hear whether they are saved.
	IsProvisional bool `json:"is_provisional,omitempty"`
	// HasDamage is true if Ranges leaves out damaged segments, which may never be repaired.
	HasDamage bool `json:"has_damage,omitempty"`
	// LacksSharedHistory is true until the member has the log that every member should keep.
	LacksSharedHistory bool `json:"lacks_shared_history,omitempty"`
	// NeedsHoldings is true if its windows or the holds reach before First.
	NeedsHoldings bool `json:"needs_holdings,omitempty"`
	// Backfill is the range that it is copying, or is ready to.
	Backfill ids.Range `json:"backfill,omitzero"`
	// IsImporting is true while it copies from another site.
	IsImporting bool `json:"is_importing,omitempty"`
}

// Holdings says who has which history. A standby sends its own whenever that changes. While it
// needs them, the primary sends it those of the connected members, up to the standby's First.
type Holdings struct {
	Log      ids.LogID `json:"log,omitempty"`
	Holdings []Holding `json:"holdings"`
	// IsSettled is false while a member that was connected lately is not, and may soon return.
	IsSettled bool `json:"is_settled,omitempty"`
	// IsExhaustive is true if every member is connected.
	IsExhaustive bool `json:"is_exhaustive,omitempty"`
}

// AppendFrame implements Message.
func (h *Holdings) AppendFrame(buffer []byte) []byte { return appendJSONFrame(buffer, TypeHoldings, h) }

func (h *Holdings) getLog() ids.LogID { return h.Log }

// Fetch opens a connection of ServiceHistory. Only a member may send it. It is answered by the
// SegmentData of each segment that ends after From and by To, newest first, and then by ReadEnd.
type Fetch struct {
	Log    ids.LogID    `json:"log,omitempty"`
	Member ids.MemberID `json:"member"`
	From   ids.Position `json:"from"`
	To     ids.Position `json:"to"`
	// IsCompressed allows compressed answers.
	IsCompressed bool `json:"is_compressed,omitempty"`
	// Read, if set, asks for a read stream instead, on behalf of the member's client.
	Read *ReadRequest `json:"read,omitempty"`
}

// AppendFrame implements Message.
func (f *Fetch) AppendFrame(buffer []byte) []byte { return appendJSONFrame(buffer, TypeFetch, f) }

// SegmentData carries the next batches of a segment.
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
		data.Batches, err = decompressBatches(batches)
	}
	return data, err
}

// BackfillStatus is a node's progress in copying the history that it lacks.
type BackfillStatus struct {
	// IsComplete is true once it has all that its windows and the holds cover, as far as a connected member has it.
	IsComplete bool `json:"complete"`
	// Missing is what connected members have and this node has yet to copy.
	Missing        []ids.Range `json:"missing,omitempty"`
	RemainingBytes int64       `json:"remaining_bytes,omitempty"`
	// CopiedBytes counts since the process started.
	CopiedBytes    int64 `json:"copied_bytes,omitempty"`
	BytesPerSecond int64 `json:"bytes_per_second,omitempty"`
	// Sources names the members that it is copying from.
	Sources []string `json:"sources,omitempty"`
	// Obstacle says why an incomplete node is not copying. IsStuck is true unless it only waits for a peer.
	Obstacle string `json:"obstacle,omitempty"`
	IsStuck  bool   `json:"stuck,omitempty"`
}
