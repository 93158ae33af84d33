package wire

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// ServiceReceiver carries the reports of a PostgreSQL receiver, and their replies.
const ServiceReceiver Service = "receiver"

// TypeReceiverStatus is the only frame of ServiceReceiver. Its number is clear of the other services' frames.
const TypeReceiverStatus Type = 96

const (
	// ReceiverReportInterval is the longest time between a receiver's reports, and the longest
	// for which a node holds its reply.
	ReceiverReportInterval = 500 * time.Millisecond
	// MaxReceiverStatusBytes bounds the frame of a ReceiverStatus.
	MaxReceiverStatusBytes = 16 << 10
)

// ReceiverState is what a receiver of PostgreSQL's WAL is doing.
type ReceiverState string

// The values of ReceiverState.
const (
	// ReceiverStreaming is attached to the database.
	ReceiverStreaming ReceiverState = "streaming"
	// ReceiverDetached is trying to attach.
	ReceiverDetached ReceiverState = "detached"
	// ReceiverSpare has found the replication slot in use.
	ReceiverSpare ReceiverState = "spare"
	// ReceiverStandby is in a node that may become the primary, and only tests its login.
	ReceiverStandby ReceiverState = "standby"
)

// ReceiverStatus is a receiver's report to a node, which answers with the report of another
// receiver that is streaming, or with an empty one. It holds the answer to a spare until no other
// is streaming, or for ReceiverReportInterval. A report counts until its connection ends.
type ReceiverStatus struct {
	Log ids.LogID `json:"log,omitempty"`
	// Name and IsEmbedded are set by the node: its own name, or that of the receiver's certificate.
	Name       string        `json:"name,omitempty"`
	IsEmbedded bool          `json:"is_embedded,omitempty"`
	State      ReceiverState `json:"state,omitempty"`
	// Problem says why the receiver is not streaming, or why the login failed.
	Problem string `json:"problem,omitempty"`

	// The remaining fields are set while it is streaming. Server is the database's address.
	Server   string `json:"server,omitempty"`
	Timeline uint32 `json:"timeline,omitempty"`
	// AheadBytes is the WAL that the server has flushed and the log has not saved.
	AheadBytes uint64 `json:"ahead_bytes,omitempty"`
	// AsyncReason is the setting that lets a COMMIT return before it is saved, or empty.
	AsyncReason string `json:"async_reason,omitempty"`
	// IsAsyncAccepted is true if the operator started the receiver for such a database.
	IsAsyncAccepted bool `json:"is_async_accepted,omitempty"`
}

// AppendFrame implements Message.
func (r *ReceiverStatus) AppendFrame(buffer []byte) []byte {
	return appendJSONFrame(buffer, TypeReceiverStatus, r)
}

// ReadReceiverStatus reads the next frame of ServiceReceiver, in either direction.
func ReadReceiverStatus(frames *Reader) (*ReceiverStatus, error) {
	frameType, body, err := frames.ReadFrame(MaxReceiverStatusBytes)
	if err != nil {
		return nil, err
	} else if frameType != TypeReceiverStatus {
		return nil, NewError(CodeMalformed, "frame type %d is not valid on a receiver connection", frameType)
	}
	return ParseJSON[ReceiverStatus](body)
}

// FindReceiver returns the first of receivers in the given state, or nil.
func FindReceiver(receivers []ReceiverStatus, state ReceiverState) *ReceiverStatus {
	if index := slices.IndexFunc(receivers, func(receiver ReceiverStatus) bool { return receiver.State == state }); index >= 0 {
		return &receivers[index]
	}
	return nil
}
