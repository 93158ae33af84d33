package wire

import (
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// Code classifies the result of a request. For an append, every code except
// CodeOK and CodeDeposed means that this transmission stored nothing; it says
// nothing about an earlier transmission that went unanswered.
type Code uint8

// The numeric values are part of the protocol: add new codes at the end.
const (
	CodeOK Code = iota
	// CodeDeposed: the append was sequenced, but the node lost its term before
	// it was saved. The outcome is unknown until a retry settles it.
	CodeDeposed
	// CodeNotPrimary: the node does not lead the current term.
	CodeNotPrimary
	// CodeUnavailable: the synchronous set is not met, or the node has not
	// confirmed its membership or caught up.
	CodeUnavailable
	// CodeOverloaded: backpressure lasted too long, or a limit was reached.
	CodeOverloaded
	// CodeDiskFull: the primary's free space is down to its reserve.
	CodeDiskFull
	// CodeTooLarge: a record or an append exceeds its size limit.
	CodeTooLarge
	// CodeConflict: the log does not end at the expected offset.
	CodeConflict
	// CodeOutOfOrder: an earlier unresolved sequence must be sent first.
	CodeOutOfOrder
	// CodeExpired: the deduplication state that could recognize an earlier
	// transmission is gone. If there was none, resend with a newer NotBefore.
	CodeExpired
	// CodeStaleSequence: the producer has moved past this sequence.
	CodeStaleSequence
	// CodeOutOfRange: the offset is beyond the saved offset.
	CodeOutOfRange
	// CodeReleased: the offset is before the first retained offset.
	CodeReleased
	// CodeDamaged: this node's copy of the range awaits repair.
	CodeDamaged
	// CodeLagging: the node cannot meet the read's MaxLag or MinOffset.
	CodeLagging
	// CodeDiverged: a failover with data loss replaced records already read, or may have replaced the one before a conditional append.
	CodeDiverged
	// CodeRemoved: the node is not a member of the cluster.
	CodeRemoved
	// CodeMalformed: the request is not a valid encoding.
	CodeMalformed
	// CodeForbidden: the certificate's role or grants do not permit the request.
	CodeForbidden
	// CodeWrongCluster: the peer belongs to another cluster.
	CodeWrongCluster
	// CodeIncompatible: the peer speaks another protocol version.
	CodeIncompatible
	// CodeInternal: the server failed for a reason given in the message.
	CodeInternal
	// CodeChecksumMismatch: the payload is not what the writer checksummed.
	CodeChecksumMismatch
	// CodeUnknownLog: the cluster has no log with the request's name or ID.
	CodeUnknownLog
	// CodeWrongKind: the log's kind does not admit this writer.
	CodeWrongKind
	// CodeNoReplica: the node has no open replica of the log, which may exist on other nodes.
	CodeNoReplica
	// CodeLogDeleted: the log with the request's ID was deleted.
	CodeLogDeleted
	// CodeWrongLog: the cursor belongs to another log.
	CodeWrongLog
	// CodeWriterFenced: the append or trim lacks the token of the log's writer fence, or has one that is not valid.
	CodeWriterFenced
	// CodeUnknownConsumer: the log has no consumer with the request's name, or that has another ID.
	CodeUnknownConsumer
)

var codeNames = [...]string{
	"ok", "deposed", "not_primary", "unavailable", "overloaded", "disk_full", "too_large", "conflict",
	"out_of_order", "expired", "stale_sequence", "out_of_range", "released", "damaged", "lagging",
	"diverged", "removed", "malformed", "forbidden", "wrong_cluster", "incompatible", "internal",
	"checksum_mismatch", "unknown_log", "wrong_kind", "no_replica", "log_deleted", "wrong_log", "writer_fenced",
	"unknown_consumer",
}

// String returns the code's name, as used in HTTP replies and metric labels.
func (c Code) String() string {
	if int(c) < len(codeNames) {
		return codeNames[c]
	}
	return fmt.Sprintf("code_%d", uint8(c))
}

// ParseCode is the inverse of String, for the codes that this build knows.
func ParseCode(name string) (code Code, isKnown bool) {
	index := slices.Index(codeNames[:], name)
	return Code(index), index >= 0
}

// Error is a failure that a peer reports.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// Log is the log of the refused request, if it named one.
	Log ids.LogID `json:"log,omitempty"`
	// NextOffset, if positive, ends the range that a read has met and that no holder is known to have intact.
	NextOffset ids.Offset `json:"next_offset,omitempty"`
	// IsConfirmed marks a CodeOutOfRange that holds for the cluster. That of an earlier release holds only for its node.
	IsConfirmed bool `json:"is_confirmed,omitempty"`
	// Gap, with CodeReleased for a read by time, is the range of that time, which the node lacks.
	Gap *OffsetRange `json:"gap,omitempty"`
	// RevokedEpoch, if positive, is the sender's epoch, in which the recipient's certificate is revoked.
	RevokedEpoch ids.Epoch `json:"revoked_epoch,omitempty"`
}

// OffsetRange is the offsets from First up to, but not including, End.
type OffsetRange struct {
	First ids.Offset `json:"first"`
	End   ids.Offset `json:"end"`
}

// NewError returns an Error with a formatted message.
func NewError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// CheckLog returns the refusal of a message for a log that the cluster does not have, or nil.
func CheckLog(log ids.LogID) *Error {
	if log == ids.DefaultLog {
		return nil
	}
	refusal := NewError(CodeUnknownLog, "log ID %d is unknown: the cluster has only the log \"default\" (ID %d)", log, ids.DefaultLog)
	refusal.Log = log
	return refusal
}

func (e *Error) Error() string { return e.Message }

// AppendFrame implements Message.
func (e *Error) AppendFrame(buffer []byte) []byte { return appendJSONFrame(buffer, TypeError, e) }

// Is makes errors.Is match any two errors that have the same code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}
