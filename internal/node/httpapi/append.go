package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// defaultTimeout bounds the wait for an append to be saved, or for the
	// primary to confirm its term.
	defaultTimeout = 10 * time.Second
	maxTimeout     = time.Minute
)

type appendResponse struct {
	Outcome Outcome    `json:"outcome"`
	Offset  ids.Offset `json:"offset"`
	Count   int        `json:"count"`
	// Cursor is that of the last record.
	Cursor wire.Cursor `json:"cursor"`
}

func (a *nodeAPI) handleAppend(writer http.ResponseWriter, request *http.Request) error {
	message, timeout, err := a.parseAppendQuery(request)
	if err != nil {
		return err
	}
	format, err := findBodyFormat(request)
	if err != nil {
		return err
	}
	body, release, err := a.bodies.readBody(request, format.copyCount)
	if err != nil {
		return err
	}
	release = sync.OnceFunc(release)
	defer release()
	if err := verifyDigest(writer, request, body.data); err != nil {
		return err
	}
	recordCount, err := format.fillAppend(&message, body)
	if err != nil {
		return err
	}
	if recordCount == 0 {
		return wire.NewError(wire.CodeMalformed, "batch has no records")
	}
	if err := a.cluster.checkAccessAgain(request); err != nil {
		return err
	}

	ctx, cancel := context.WithTimeout(request.Context(), timeout)
	defer cancel()
	result := a.node.Append(ctx, message, release)
	switch {
	case result.Code == wire.CodeOK:
		cursor := wire.Cursor{Offset: result.Offset + ids.Offset(recordCount) - 1, Term: result.Term, Cluster: a.process.Cluster}
		cursor = cursor.InLog(a.node.GetLogID(), a.logName)
		return writeJSON(writer, appendResponse{Outcome: OutcomeSaved, Offset: result.Offset, Count: recordCount, Cursor: cursor})
	case result.Code == wire.CodeDeposed && ctx.Err() != nil:
		return &Error{
			Status:  http.StatusGatewayTimeout,
			Code:    "timeout",
			Message: fmt.Sprintf("append was not saved within timeout %s, but may still be", timeout),
			Outcome: OutcomeUnknown,
		}
	default:
		return a.convertAppendResult(result)
	}
}

func (a *nodeAPI) parseAppendQuery(request *http.Request) (message wire.Append, timeout time.Duration, err error) {
	parameters := newQuery(request, "producer", "sequence", "after", "expected_offset", "writer_token", "timeout")
	message = wire.Append{NotBefore: wire.AnyOffset, ExpectedOffset: wire.AnyOffset}
	switch {
	case parameters.has("after") && parameters.has("expected_offset"):
		parameters.recordError("query parameter after excludes expected_offset")
	case parameters.has("after"):
		message.SetCondition(wire.RequireLast(a.checkCursor(parameters, parameters.getCursor("after"))))
	case parameters.has("expected_offset"):
		message.ExpectedOffset = ids.Offset(parameters.getUint("expected_offset"))
	}
	if parameters.has("producer") != parameters.has("sequence") {
		parameters.recordError("query parameters producer and sequence must be given together")
	}
	if parameters.has("producer") {
		token := parseParameter(parameters, "producer", "a token from POST /v1/producers", parseProducerToken)
		message.Producer, message.NotBefore = token.id, token.notBefore
		if parameters.err == nil && token.log != a.node.GetLogID() {
			return message, 0, wire.NewError(wire.CodeWrongLog, "the producer belongs to the log with ID %d, but %q has ID %d; "+
				"it was issued for another log, or for a deleted one of this name", token.log, a.logName, a.node.GetLogID())
		}
		if message.Sequence = ids.Sequence(parameters.getUint("sequence")); message.Sequence == 0 {
			parameters.recordError("query parameter sequence is 0, but sequences start at 1")
		}
	}
	message.WriterToken = parseParameter(parameters, "writer_token", "a token from POST /v1/writer-fence", ids.ParseWriterToken)
	timeout = defaultTimeout
	if parameters.has("timeout") {
		if timeout = parameters.getDuration("timeout"); timeout > maxTimeout {
			parameters.recordError("query parameter timeout is %s, above the limit of %s", timeout, maxTimeout)
		}
	}
	return message, timeout, parameters.err
}

// checkCursor returns cursor, and records an error in parameters if that belongs to another log.
func (a *nodeAPI) checkCursor(parameters *query, cursor wire.Cursor) wire.Cursor {
	if refusal := cursor.CheckLog(a.node.GetLogID(), a.logName); refusal != nil && parameters.err == nil {
		parameters.err = refusal
	}
	return cursor
}

func (a *nodeAPI) convertAppendResult(result wire.AppendResult) *Error {
	failure := a.newNodeError(result.Code, result.Message)
	failure.Outcome = OutcomeRefused
	switch result.Code {
	case wire.CodeDeposed, wire.CodeInternal:
		failure.Outcome = OutcomeUnknown
	case wire.CodeExpired:
		// This request stored nothing, but the primary cannot tell whether an
		// earlier attempt did. "refused" would invite a resend and a duplicate.
		failure.Outcome = OutcomeUnknown
		failure.Message = "the primary no longer has this producer's state and cannot tell whether an earlier attempt " +
			"of this sequence was saved; get a new producer from POST /v1/producers"
	case wire.CodeStaleSequence:
		failure.Outcome = OutcomeUnknown
	case wire.CodeConflict:
		failure.SavedOffset = &result.Offset
	default:
	}
	return failure
}
