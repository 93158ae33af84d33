package httpapi

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"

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
	setWriteDeadline(writer, int64(len(body)))
	writer.Header().Set("Content-Type", mediaType)
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.WriteHeader(status)
	_, _ = writer.Write(body)
}

// readJSON decodes the request body into value, and refuses unknown fields.
func readJSON(writer http.ResponseWriter, request *http.Request, value any) error {
	decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxJSONBodyBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return convertBodyError(err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return wire.NewError(wire.CodeMalformed, "request body has data after its JSON value")
	}
	return nil
}

func convertBodyError(err error) error {
	if tooLarge, found := errors.AsType[*http.MaxBytesError](err); found {
		return wire.NewError(wire.CodeTooLarge, "request body exceeds the limit of %d bytes", tooLarge.Limit)
	}
	return wire.NewError(wire.CodeMalformed, "invalid request body: %v", err)
}
