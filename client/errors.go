package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/producer"
	"github.com/epochlog/epochlog/internal/protocol/session"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Every failed append, trim or writer fence matches exactly one of these with errors.Is.
var (
	// ErrRefused means that the request had no effect and never will.
	ErrRefused = producer.ErrRefused
	// ErrUnknown means that the request may have taken effect, or still may.
	ErrUnknown = producer.ErrUnknown
)

// Causes, to be tested with errors.Is. An error may also match the error of the
// context that ended the call.
var (
	// ErrClosed means that the Client, Pipeline or Reader was closed.
	ErrClosed = errors.New("closed by the caller")
	// ErrInvalidLogName means that no log can have the name.
	ErrInvalidLogName = errors.New("invalid log name")
	// ErrUnknownLog means that the witnesses have confirmed that no log has the name.
	ErrUnknownLog error = wire.NewError(wire.CodeUnknownLog, "the cluster has no log of that name")
	// ErrLogDeleted means that the log to which the Client is bound was deleted. Every later call fails with it too.
	ErrLogDeleted error = wire.NewError(wire.CodeLogDeleted, "the log was deleted")
	// ErrWrongLog means that a Cursor belongs to another log, which may be a deleted one of the same name.
	ErrWrongLog error = wire.NewError(wire.CodeWrongLog, "the cursor belongs to another log")
	// ErrUnknownConsumer means that the log has no consumer of that name, or that it was reset since it was resumed.
	ErrUnknownConsumer error = wire.NewError(wire.CodeUnknownConsumer, "the log has no consumer of that name")
	// ErrConflict means that the log did not end at the expected offset. The
	// error is a [*ConflictError].
	ErrConflict error = wire.NewError(wire.CodeConflict, "the log does not end at the expected offset")
	// ErrTooLarge means that a record or an append exceeds its size limit.
	ErrTooLarge error = wire.NewError(wire.CodeTooLarge, "the append is too large")
	// ErrUnavailable means that the synchronous set is not met, or that the
	// node has not confirmed its membership.
	ErrUnavailable error = wire.NewError(wire.CodeUnavailable, "the node is unavailable")
	// ErrForbidden means that the certificate's role or grants do not permit the call.
	ErrForbidden error = wire.NewError(wire.CodeForbidden, "the certificate's role or grants do not permit the request")
	// ErrWrongKind means that the log is reserved for PostgreSQL's WAL, or cannot be.
	ErrWrongKind error = wire.NewError(wire.CodeWrongKind, "the log's kind does not admit this writer")
	// ErrWriterFenced means that the append or trim lacks the log's current writer token. See [Client.FenceWriters].
	ErrWriterFenced error = wire.NewError(wire.CodeWriterFenced, "another writer has taken the log over")
	// ErrReleased means that the offset is before the first retained one.
	ErrReleased error = wire.NewError(wire.CodeReleased, "the offset is released")
	// ErrOutOfRange means that the offset is beyond the saved offset.
	ErrOutOfRange error = wire.NewError(wire.CodeOutOfRange, "the offset is beyond the saved offset")
	// ErrLagging means that no permitted node meets MaxLag or MinOffset.
	ErrLagging error = wire.NewError(wire.CodeLagging, "the node lags too far")
	// ErrRemoved means that the node is no longer a member of the cluster, or has no replica of the log.
	ErrRemoved error = wire.NewError(wire.CodeRemoved, "the node is not a member")
	// ErrDiverged means that a failover with data loss replaced records that
	// the Reader had already returned, or the one in ReadOptions.After. For a conditional
	// append, it replaced the record of the cursor, or may have reused a bare offset.
	ErrDiverged error = wire.NewError(wire.CodeDiverged, "the log diverged")
)

// ConflictError holds the ExpectedOffset of a failed conditional append, and
// the EndOffset at which the log ended instead.
type ConflictError = producer.ConflictError

// isRejection reports whether a node and this client do not accept each other,
// which no retry can change.
func isRejection(err error) bool {
	if _, ok := errors.AsType[*pki.WrongServerError](err); ok {
		return false
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return true
	}
	return transport.IsAlert(err) || session.IsRejection(err)
}

// describeEOF keeps a closed connection from matching io.EOF, which callers
// take for the end of a read.
func describeEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return errors.New("the node closed the connection")
	}
	return err
}

// getContextError returns the cause for which ctx has ended. A cause that is the result of
// another call, as under errgroup, keeps only its text: it would match as this call's result.
func getContextError(ctx context.Context) error {
	cause := context.Cause(ctx)
	_, isAnswer := errors.AsType[*wire.Error](cause)
	matchesCause := func(target error) bool { return errors.Is(cause, target) }
	if isAnswer || slices.ContainsFunc([]error{ErrRefused, ErrUnknown, ErrConflict, ErrClosed, ErrInvalidLogName, io.EOF}, matchesCause) {
		return fmt.Errorf("%w (%s)", ctx.Err(), cause.Error())
	}
	return cause
}
