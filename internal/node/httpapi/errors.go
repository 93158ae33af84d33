package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Outcome says what became of a request that changes state.
type Outcome string

// The outcomes of an append or a configuration change.
const (
	OutcomeSaved Outcome = "saved"
	// OutcomeRefused means that this request changed nothing and never will.
	// It says nothing about an earlier attempt whose outcome was unknown.
	OutcomeRefused Outcome = "refused"
	// OutcomeUnknown means that the request may have taken effect, or may yet.
	OutcomeUnknown Outcome = "unknown"
)

// Error is the body of every response whose status is not 2xx.
type Error struct {
	Status  int     `json:"-"`
	Code    string  `json:"code"`
	Message string  `json:"message"`
	Outcome Outcome `json:"outcome,omitempty"`
	// Primary is set with the codes not_primary and deposed, if it is known.
	Primary *wire.Endpoint `json:"primary,omitempty"`
	// Deleted is set with the code log_deleted unless the log was renamed, and with unknown_log if the last log of that name was deleted.
	Deleted bool `json:"deleted,omitempty"`
	// Queued is true if a change has only waited, for others or for the nodes' status, and should be repeated at the same witness.
	Queued bool `json:"queued,omitempty"`
	// Replicas is set with the code not_primary by a node that has no replica of the log.
	Replicas []wire.Endpoint `json:"replicas,omitempty"`
	// SavedOffset is the end of the log, and is set with the code conflict.
	SavedOffset *ids.Offset `json:"saved_offset,omitempty"`
}

func (e *Error) Error() string { return e.Message }

var statusByCode = map[wire.Code]int{
	wire.CodeDeposed:          http.StatusGatewayTimeout,
	wire.CodeNotPrimary:       http.StatusMisdirectedRequest,
	wire.CodeUnavailable:      http.StatusServiceUnavailable,
	wire.CodeOverloaded:       http.StatusTooManyRequests,
	wire.CodeDiskFull:         http.StatusInsufficientStorage,
	wire.CodeTooLarge:         http.StatusRequestEntityTooLarge,
	wire.CodeConflict:         http.StatusConflict,
	wire.CodeWrongKind:        http.StatusConflict,
	wire.CodeOutOfOrder:       http.StatusConflict,
	wire.CodeExpired:          http.StatusConflict,
	wire.CodeStaleSequence:    http.StatusConflict,
	wire.CodeOutOfRange:       http.StatusRequestedRangeNotSatisfiable,
	wire.CodeReleased:         http.StatusGone,
	wire.CodeDamaged:          http.StatusServiceUnavailable,
	wire.CodeLagging:          http.StatusServiceUnavailable,
	wire.CodeDiverged:         http.StatusConflict,
	wire.CodeRemoved:          http.StatusServiceUnavailable,
	wire.CodeMalformed:        http.StatusBadRequest,
	wire.CodeChecksumMismatch: http.StatusBadRequest,
	wire.CodeUnknownLog:       http.StatusNotFound,
	wire.CodeUnknownConsumer:  http.StatusNotFound,
	wire.CodeLogDeleted:       http.StatusGone,
	wire.CodeNoReplica:        http.StatusMisdirectedRequest,
	wire.CodeWrongLog:         http.StatusConflict,
	wire.CodeWriterFenced:     http.StatusConflict,
	wire.CodeForbidden:        http.StatusForbidden,
}

func newError(code wire.Code, message string) *Error {
	status, found := statusByCode[code]
	if !found {
		status = http.StatusInternalServerError
	}
	return &Error{Status: status, Code: code.String(), Message: message, Deleted: code == wire.CodeLogDeleted}
}

func convertError(err error) *Error {
	if failure, found := errors.AsType[*Error](err); found {
		return failure
	}
	if failure, found := errors.AsType[*wire.Error](err); found {
		return newError(failure.Code, failure.Message)
	}
	return newError(wire.CodeInternal, err.Error())
}

// convertReadError is convertError for a GET. It must not be used for a POST, which may take effect although it is canceled.
func convertReadError(err error) *Error {
	if errors.Is(err, context.Canceled) {
		return newError(wire.CodeUnavailable, "the request was canceled: the client closed its side of the connection, or the server is stopping")
	}
	return convertError(err)
}

func writeError(writer http.ResponseWriter, request *http.Request, err error) {
	if request.Method == http.MethodGet {
		err = convertReadError(err)
	}
	failure := *convertError(err)
	recordRefusal(request, &failure)
	if failure.Outcome == "" && (request.Method == http.MethodPost || request.Method == http.MethodDelete) {
		failure.Outcome = OutcomeRefused
		if failure.Status == http.StatusInternalServerError {
			failure.Outcome = OutcomeUnknown
		}
	}
	controller := http.NewResponseController(writer)
	_ = controller.EnableFullDuplex()                     // HTTP/1.1 supports it.
	_ = writeJSONStatus(writer, failure.Status, &failure) // An Error always marshals.

	// Many clients read the response only after they have sent the whole body.
	// Closing early would turn their refusal into an unknown outcome, so the
	// rest is discarded, as long as it progresses.
	_ = controller.Flush()
	if _, err := io.Copy(io.Discard, request.Body); err != nil {
		panic(http.ErrAbortHandler) // The rest of the body must not be parsed as a request.
	}
}
