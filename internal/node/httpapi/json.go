package httpapi

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	mediaTypeJSON = "application/json"
	// maxJSONBodyBytes bounds every request body except that of an append.
	maxJSONBodyBytes = 64 << 10
)

// writeJSON sends value with status 200.
func writeJSON(writer http.ResponseWriter, value any) error {
	return writeJSONStatus(writer, http.StatusOK, value)
}

func writeJSONStatus(writer http.ResponseWriter, status int, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	writeBody(writer, status, mediaTypeJSON, append(body, '\n'))
	return nil
}

// writeBody sends a whole response. A failure to write cannot be reported to
// the client, and net/http closes the connection after one.
func writeBody(writer http.ResponseWriter, status int, mediaType string, body []byte) {
	renewWriteDeadline(writer)
	writer.Header().Set("Content-Type", mediaType)
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.WriteHeader(status)
	for piece := range slices.Chunk(body, progressBytes) {
		_, _ = writer.Write(piece)
		renewWriteDeadline(writer)
	}
}

// strictJSON refuses what encoding/json would ignore, override or replace, since a caller
// that sent it may have meant something else.
var strictJSON = jsonv2.JoinOptions(jsonv1.DefaultOptionsV1(), jsonv1.ReportErrorsWithLegacySemantics(false),
	jsonv2.RejectUnknownMembers(true), jsonv2.MatchCaseInsensitiveNames(false), jsontext.AllowDuplicateNames(false), jsontext.AllowInvalidUTF8(false))

// readJSON decodes the request body into value.
func readJSON(writer http.ResponseWriter, request *http.Request, value any) error {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxJSONBodyBytes))
	if err != nil {
		return convertBodyError(err)
	}
	if err := verifyDigest(writer, request, body); err != nil {
		return err
	}
	if err := jsonv2.Unmarshal(body, value, strictJSON); err != nil {
		return convertBodyError(err)
	}
	return nil
}

func convertBodyError(err error) error {
	if tooLarge, found := errors.AsType[*http.MaxBytesError](err); found {
		return wire.NewError(wire.CodeTooLarge, "request body exceeds the limit of %d bytes", tooLarge.Limit)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) { // The request may be valid, so its client should retry.
		return wire.NewError(wire.CodeUnavailable, "the request body moved less than %d bytes in %s", progressBytes, progressTimeout)
	}
	return wire.NewError(wire.CodeMalformed, "invalid request body: %v", err)
}
