package httpapi

import (
	"encoding/base64"
	"encoding/json"
	"net/http"
	"strconv"
	"sync"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/epochlog/epochlog/internal/ids"
	"github.com/epochlog/epochlog/internal/wire"
)

const (
	mediaTypeJSONLines = "application/x-ndjson"
	// streamChunkBytes is how much of a record is encoded at once, and how much
	// output is buffered. It is a multiple of 3, so base64 adds no padding
	// inside a record.
	streamChunkBytes = 24 << 10
	// recordLineOverheadBytes estimates a record line without its content.
	recordLineOverheadBytes = 64
)

// streamBuffers lends a buffer for one delivery, so an idle tail holds none.
var streamBuffers = sync.Pool{New: func() any { return new([]byte) }}

type progressLine struct {
	Type        string     `json:"type"`
	NextOffset  ids.Offset `json:"next_offset"`
	SavedOffset ids.Offset `json:"saved_offset"`
	Lag         lagReport  `json:"lag"`
}

type finalLine struct {
	Type       string     `json:"type"`
	NextOffset ids.Offset `json:"next_offset"`
	Code       string     `json:"code,omitempty"`
	Message    string     `json:"message,omitempty"`
}

// recordStream encodes a read as JSON lines, in memory that does not depend on
// the size of a record.
type recordStream struct {
	writer      http.ResponseWriter
	prefersText bool
	started     bool
	nextOffset  ids.Offset
	buffer      []byte
	// err is the first failure to write. Later output is discarded.
	err error
}

// writeData sends the records of data, then a progress line.
func (s *recordStream) writeData(data *wire.ReadData) error {
	setWriteDeadline(s.writer, 2*int64(len(data.Batches))+recordLineOverheadBytes*int64(data.To-data.From))
	return s.sendLines(func() error {
		if err := visitRecords(data, s.writeRecord); err != nil {
			return err
		}
		s.nextOffset = data.To
		s.writeLine(progressLine{Type: "progress", NextOffset: data.To, SavedOffset: data.SavedOffset, Lag: newLagReport(data.Lag)})
		return nil
	})
}

func (s *recordStream) writeEnd() { s.writeFinalLine(finalLine{Type: "end"}) }

func (s *recordStream) writeFailure(err error) {
	failure := convertError(err)
	s.writeFinalLine(finalLine{Type: "error", Code: failure.Code, Message: failure.Message})
}

func (s *recordStream) writeFinalLine(line finalLine) {
	line.NextOffset = s.nextOffset
	setWriteDeadline(s.writer, 0)
	_ = s.sendLines(func() error { s.writeLine(line); return nil }) // A failure here cannot be reported.
}

// sendLines runs encode with a buffer, then flushes its output to the client.
func (s *recordStream) sendLines(encode func() error) error {
	if !s.started {
		s.started = true
		s.writer.Header().Set("Content-Type", mediaTypeJSONLines)
	}
	pooled := streamBuffers.Get().(*[]byte)
	s.buffer = (*pooled)[:0]
	err := encode()
	s.drainBuffer()
	*pooled, s.buffer = s.buffer, nil
	streamBuffers.Put(pooled)
	if s.err == nil {
		s.err = http.NewResponseController(s.writer).Flush()
	}
	if s.err != nil {
		return s.err
	}
	return err
}

func (s *recordStream) writeRecord(offset ids.Offset, term ids.Term, content []byte) {
	s.buffer = strconv.AppendUint(append(s.buffer, `{"type":"record","offset":`...), uint64(offset), 10)
	s.buffer = strconv.AppendUint(append(s.buffer, `,"term":`...), uint64(term), 10)
	field, appendChunk := `,"base64":"`, appendBase64Chunk
	if s.prefersText && utf8.Valid(content) {
		field, appendChunk = `,"text":"`, appendTextChunk
	}
	s.buffer = append(s.buffer, field...)
	for isFirst := true; isFirst || len(content) > 0; isFirst = false {
		if len(s.buffer) >= streamChunkBytes {
			s.drainBuffer()
		}
		s.buffer, content = appendChunk(s.buffer, content)
	}
	s.buffer = append(s.buffer, "\"}\n"...)
	s.nextOffset = offset + 1
}

func (s *recordStream) writeLine(line any) {
	encoded, _ := json.Marshal(line) // The line types always marshal.
	s.buffer = append(append(s.buffer, encoded...), '\n')
}

func (s *recordStream) drainBuffer() {
	if s.err == nil {
		_, s.err = s.writer.Write(s.buffer)
	}
	s.buffer = s.buffer[:0]
}

func appendBase64Chunk(buffer, content []byte) (extended, rest []byte) {
	size := min(len(content), streamChunkBytes)
	return base64.StdEncoding.AppendEncode(buffer, content[:size]), content[size:]
}

// appendTextChunk escapes a prefix of content, which must be valid UTF-8.
func appendTextChunk(buffer, content []byte) (extended, rest []byte) {
	size := min(len(content), streamChunkBytes)
	for size < len(content) && !utf8.RuneStart(content[size]) {
		size--
	}
	quoted, _ := jsontext.AppendQuote(buffer, content[:size]) // It fails only on invalid UTF-8.
	return append(quoted[:len(buffer)], quoted[len(buffer)+1:len(quoted)-1]...), content[size:]
}
