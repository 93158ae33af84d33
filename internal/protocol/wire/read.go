package wire

import (
	"errors"
	"io"
	"math"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// ReadHeartbeatInterval is the longest silence on a healthy read stream.
const ReadHeartbeatInterval = 500 * time.Millisecond

// ReadRequest starts a stream of ReadData that ends with ReadEnd or an Error.
// Unless it follows, it ends at the saved offset of the moment when it began;
// on the primary that offset is linearizable.
type ReadRequest struct {
	Log ids.LogID `json:"log,omitempty"`
	// From is the first offset to read. Nil means the first retained one.
	From *ids.Offset `json:"from,omitempty"`
	// Since, in place of From, starts at the first record of that time or later.
	Since time.Time `json:"since,omitzero"`
	// IncludeArchive makes a read without From or Since start at the oldest offset of the archive or of any member.
	IncludeArchive bool `json:"include_archive,omitempty"`
	// PrefersStored makes any other read without From or Since start at the node's own records, if it has any.
	PrefersStored bool `json:"prefers_stored,omitempty"`
	// Count, if positive, ends the stream after that many records.
	Count  uint64 `json:"count,omitempty"`
	Follow bool   `json:"follow,omitempty"`
	// MinOffset makes the node wait until the record at that offset is
	// readable. It gives up with CodeLagging after a few seconds.
	MinOffset *ids.Offset `json:"min_offset,omitempty"`
	// MaxLag, if positive, ends the stream with CodeLagging whenever the node
	// cannot prove that it is at most that stale.
	MaxLag time.Duration `json:"max_lag_ns,omitempty"`
	// AllowUnconfirmed permits reading the known-saved prefix of a node that
	// has not confirmed its membership and caught up since it started.
	AllowUnconfirmed bool `json:"allow_unconfirmed,omitempty"`
	// PreviousTerm, if positive, is the term of the record before From, as a
	// resuming reader saw it. A mismatch gives CodeDiverged.
	PreviousTerm ids.Term `json:"previous_term,omitempty"`
	// PreviousCluster, if set, is the cluster from which the reader got that record. Another
	// than this one gives CodeDiverged, unless this one inherited the record from it.
	PreviousCluster ids.ClusterID `json:"previous_cluster,omitempty"`
	// ForcedTerm, if positive, is that of the latest override that the reader knows. A node that has not learned of it
	// may have other records at the same offsets, and gives CodeUnavailable.
	ForcedTerm ids.Term `json:"forced_term,omitempty"`
	// AllowStale lets a primary that cannot confirm its term serve the read, as a standby would.
	AllowStale bool `json:"allow_stale,omitempty"`
	// AcceptsKeepalives asks for Keepalive frames while the node works on the next message.
	AcceptsKeepalives bool `json:"accepts_keepalives,omitempty"`
	// RequiresRecord makes a From at the saved offset CodeOutOfRange, instead of an empty read.
	RequiresRecord bool `json:"-"`
}

// AppendFrame implements Message.
func (r *ReadRequest) AppendFrame(buffer []byte) []byte {
	return appendJSONFrame(buffer, TypeReadRequest, r)
}

// UnknownStaleness is the staleness of a node that has not caught up with a
// confirmed primary since it started.
const UnknownStaleness time.Duration = math.MaxInt64

// Lag is how far a node is behind the primary's saved offset.
type Lag struct {
	Records uint64 `json:"records"`
	Bytes   uint64 `json:"bytes"`
	// Staleness is an upper bound: the node has every record that was saved
	// longer ago than this. It may be UnknownStaleness.
	Staleness time.Duration `json:"staleness_ns"`
}

// GetSeconds returns Staleness in seconds, or nil if it is unknown.
func (l Lag) GetSeconds() *float64 {
	if l.Staleness == UnknownStaleness {
		return nil
	}
	return new(l.Staleness.Seconds())
}

// ReadData delivers the records in [From, To). The first message of a stream,
// and each heartbeat, has From equal to To and no batches.
type ReadData struct {
	Log      ids.LogID
	From, To ids.Offset
	// SavedOffset is the end of what the node can serve at this moment.
	SavedOffset ids.Offset
	Lag         Lag
	// Batches holds whole encoded batches. They may include control batches
	// and records outside [From, To), which the receiver skips.
	Batches []byte
}

// ReadSink is where a node delivers a read stream. Encoding is separate from
// sending, so that the node can free a message while its reader takes no data.
type ReadSink interface {
	// Encode writes data to output, and returns the first error of output. It
	// must not block or keep data. If the node calls it again with the same
	// message, it must write the same bytes.
	Encode(data *ReadData, output io.Writer) error
	// Send passes a piece of that output to the reader, within a timeout. It may
	// overlap an Encode whose output has failed.
	Send(piece []byte) error
}

// ErrIncompleteMessage ends a read stream inside a message, so that nothing
// more may be sent to its reader.
var ErrIncompleteMessage = errors.New("a message of the read was not sent completely")

const readDataFixedBytes = 1 + 7*8

// AppendFrame implements Message.
func (d *ReadData) AppendFrame(buffer []byte) []byte {
	return append(d.AppendPrefix(buffer, len(d.Batches)), d.Batches...)
}

// AppendPrefix appends the frame up to, but not including, batches of batchBytes.
func (d *ReadData) AppendPrefix(buffer []byte, batchBytes int) []byte {
	return appendFields(appendBinaryHeader(buffer, TypeReadData, readDataFixedBytes, batchBytes, d.Log),
		uint64(d.From), uint64(d.To), uint64(d.SavedOffset), d.Lag.Records, d.Lag.Bytes, uint64(d.Lag.Staleness))
}

// ParseReadData decodes a ReadData that aliases body.
func ParseReadData(body []byte) (ReadData, error) {
	fields, batches, err := splitBinaryBody("read data", body, readDataFixedBytes)
	return ReadData{
		Log:         ids.LogID(fields.ReadUint64()),
		From:        ids.Offset(fields.ReadUint64()),
		To:          ids.Offset(fields.ReadUint64()),
		SavedOffset: ids.Offset(fields.ReadUint64()),
		Lag:         Lag{Records: fields.ReadUint64(), Bytes: fields.ReadUint64(), Staleness: time.Duration(fields.ReadUint64())},
		Batches:     batches,
	}, err
}
