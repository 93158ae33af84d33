package httpapi

import (
	"errors"
	"io"
	"net/http"
	"os"
	"time"
)

// A transfer may take any time, as long as it moves progressBytes within each progressTimeout.
const (
	progressTimeout = 10 * time.Second
	progressBytes   = 16 << 10
)

// Setting a deadline fails only on a closed connection, which the next read or
// write reports.

func renewReadDeadline(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(progressTimeout))
}

func renewWriteDeadline(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(progressTimeout))
}

// progressBody is a request body that renews the read deadline as it progresses.
type progressBody struct {
	io.Closer
	writer http.ResponseWriter
	// original keeps its body, whose type net/http inspects, and receives the trailer.
	original, request *http.Request
	// dueBytes must arrive before deadline, for the next renewal.
	dueBytes int
	deadline time.Time
	err      error
}

// watchBodyProgress gives request, a copy of original, a progressBody.
func watchBodyProgress(writer http.ResponseWriter, original, request *http.Request) {
	// This also covers a body that no handler reads, which net/http drains. It clears the
	// deadline at the end of the body.
	renewReadDeadline(writer)
	request.Body = &progressBody{Closer: original.Body, writer: writer, original: original, request: request}
}

func (b *progressBody) Read(buffer []byte) (byteCount int, _ error) {
	if b.err != nil {
		return 0, b.err
	}
	if b.dueBytes <= 0 {
		b.dueBytes, b.deadline = progressBytes, time.Now().Add(progressTimeout)
		renewReadDeadline(b.writer)
	}
	// A read of a chunked body does not return before it has filled the buffer or the chunk.
	byteCount, b.err = b.original.Body.Read(buffer[:min(len(buffer), b.dueBytes)])
	if b.err != nil && !errors.Is(b.err, io.EOF) && !time.Now().Before(b.deadline) {
		b.err = os.ErrDeadlineExceeded // net/http reports a timeout in the trailer as a syntax error.
	}
	b.dueBytes -= byteCount
	b.request.Trailer = b.original.Trailer
	return byteCount, b.err
}
