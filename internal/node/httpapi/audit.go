package httpapi

import (
	"fmt"
	"net/http"

	"github.com/epochlog/epochlog/internal/network/audit"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// recordChange writes the audit entry of a requested change. err is its result.
func recordChange(request *http.Request, logName string, kind topology.Kind, err error, details ...any) {
	details = append([]any{"kind", kind}, details...)
	if err != nil {
		details = append(details, "error", err)
	}
	audit.GetTrail(request.Context()).Record(new(getIdentity(request)), audit.ActionChange, logName, details...)
}

// recordRefusal writes an audit entry if failure, the response to request, denies access.
func recordRefusal(request *http.Request, failure *Error) {
	// Every command asks all processes for that path to find the witnesses, whatever its rights on `default`.
	if failure.Code != wire.CodeForbidden.String() || request.URL.Path == admin.PathProcess {
		return
	}
	var logName string
	if selector, err := selectLog(request); err == nil {
		logName = selector.name
	}
	audit.GetTrail(request.Context()).Record(new(getIdentity(request)), audit.ActionRefusal, logName,
		"reason", failure.Message, "request", fmt.Sprintf("%s %.200s", request.Method, request.URL.Path))
}

// describeOutcome returns the details for recordChange. outcome may be nil.
func describeOutcome(outcome *admin.Outcome) []any {
	if outcome == nil {
		return nil
	}
	return []any{"epoch", outcome.Epoch, "summary", outcome.Summary}
}
