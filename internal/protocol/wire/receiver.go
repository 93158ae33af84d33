package wire

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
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
	MaxReceiverStatusBytes = 256 << 10
	// MaxAsyncExceptions bounds each list of exceptions in a ReceiverStatus.
	MaxAsyncExceptions = 64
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
	// ReceiverQuery is not a receiver's. The node has the streaming receiver check its server again, and answers
	// with the result, or with the last that it has of a server that does not answer.
	// A reply in this state means that the server answers, and that the check is still running. A query with
	// the reply's CheckID continues the wait.
	ReceiverQuery ReceiverState = "query"
	// ReceiverNodeQuery is not a receiver's state either. The node answers with NodeTime and the fields after it.
	ReceiverNodeQuery ReceiverState = "node_query"
	// ReceiverFeed is the state of `postgres serve`, which reports only Replicas. No spare or fence sees it.
	ReceiverFeed ReceiverState = "feed"
)

// AsyncException is a setting that lets a COMMIT return before it is saved.
type AsyncException struct {
	// Name is what an operator passes to --accept-async.
	Name   string `json:"name"`
	Reason string `json:"reason"`
}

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
	// HasPassedLogin, in ReceiverStandby, tells a test that has passed from one that has not ended. It stays within the node.
	HasPassedLogin bool `json:"-"`
	// ListedHosts holds the addresses that the receiver tries, and in the reply to a query those of all receivers.
	ListedHosts []string `json:"listed_hosts,omitempty"`
	// Database holds the settings with which an embedded receiver runs, which may be those of an earlier epoch.
	Database *topology.Database `json:"database,omitempty"`

	// These are set while it is streaming. Server is the database's address.
	Server   string `json:"server,omitempty"`
	Timeline uint32 `json:"timeline,omitempty"`
	// AheadBytes is the WAL that the server has flushed and the log has not saved.
	AheadBytes uint64 `json:"ahead_bytes,omitempty"`
	SavedLSN   uint64 `json:"saved_lsn,omitempty"`
	// CommitLatency is how long recent commits have waited for the log, and RoundTrip the part of it on the link to the server.
	// Each is 0 until it is measured.
	CommitLatency time.Duration `json:"commit_latency_ns,omitempty"`
	RoundTrip     time.Duration `json:"round_trip_ns,omitempty"`

	// Replicas is set in the state ReceiverFeed.
	Replicas []ReplicaLag `json:"replicas,omitempty"`

	// Exceptions is the result of the last check of the server.
	Exceptions []AsyncException `json:"exceptions,omitempty"`
	// UnverifiedReason, if set, says why the server could not be checked, although it was streaming.
	UnverifiedReason string `json:"unverified_reason,omitempty"`
	// UnpinnedReason, if set, says which setting of the server can change without a restart. A fence then needs its shutdown.
	UnpinnedReason string `json:"unpinned_reason,omitempty"`
	// RefusingHosts holds those of ListedHosts that have answered a detached receiver, but could not be checked.
	RefusingHosts []string `json:"refusing_hosts,omitempty"`
	// StoppingHosts holds those that are shutting down instead, which their open connections may delay without a limit.
	StoppingHosts []string `json:"stopping_hosts,omitempty"`
	// CheckedHosts holds those that a detached receiver has logged in to, and found to be standbys or unable to continue the log.
	CheckedHosts []string `json:"checked_hosts,omitempty"`
	// CheckID identifies the latest ReceiverQuery: in a reply the node's, and in a report the one that preceded the check.
	// It is 0 in the answer to a ReceiverQuery for which no check was made.
	CheckID uint64 `json:"check_id,omitempty"`
	// KeepaliveCheckID is the CheckID that preceded the server's latest keepalive message.
	KeepaliveCheckID uint64 `json:"keepalive_check_id,omitempty"`
	// AcceptedNames lists the exceptions that the operator has accepted.
	AcceptedNames []string `json:"accepted_names,omitempty"`
	// IsAsyncAccepted is true if the operator started the receiver for a database whose commits do not wait.
	IsAsyncAccepted bool `json:"is_async_accepted,omitempty"`

	// NodeTime is the node's wall clock. From FirstStoredOffset on, it serves reads without another node.
	NodeTime          time.Time  `json:"node_time,omitzero"`
	FirstStoredOffset ids.Offset `json:"first_stored_offset,omitempty"`
	MaxRecordBytes    int64      `json:"max_record_bytes,omitempty"`
	// SavedOffset is the end of its saved log, and LastCursor identifies the record before that, also if it was trimmed.
	SavedOffset ids.Offset `json:"saved_offset,omitempty"`
	LastCursor  Cursor     `json:"last_cursor,omitzero"`
	// TermStartTime is when the node learned of its term, on its clock. Earlier records may have another node's timestamps.
	TermStartTime time.Time `json:"term_start_time,omitzero"`
	// TermStartOffset is the saved offset that it knew then.
	TermStartOffset ids.Offset `json:"term_start_offset,omitempty"`
	// InheritedEndOffset is where its log ended then, and InheritedEndTime when it had received that much.
	InheritedEndOffset ids.Offset `json:"inherited_end_offset,omitempty"`
	InheritedEndTime   time.Time  `json:"inherited_end_time,omitzero"`
}

// ListUnaccepted returns the exceptions that are not in AcceptedNames.
func (r *ReceiverStatus) ListUnaccepted() []AsyncException {
	return slices.DeleteFunc(slices.Clone(r.Exceptions), func(exception AsyncException) bool { return slices.Contains(r.AcceptedNames, exception.Name) })
}

// BoundExceptions makes exceptions fit in a report. What replaces the excess has no name, so it cannot be accepted.
func BoundExceptions(exceptions []AsyncException) []AsyncException {
	const keptCount = MaxAsyncExceptions - 1
	if len(exceptions) <= MaxAsyncExceptions {
		return exceptions
	}
	return append(exceptions[:keptCount], AsyncException{Reason: fmt.Sprintf("there are %d more exceptions", len(exceptions)-keptCount)})
}

// DescribeExceptions joins their reasons.
func DescribeExceptions(exceptions []AsyncException) string {
	var reasons []string
	for _, exception := range exceptions {
		reasons = append(reasons, exception.Reason)
	}
	return strings.Join(reasons, "; ")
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
