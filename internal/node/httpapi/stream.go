package httpapi

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	mediaTypeJSONLines = "application/x-ndjson"
	continuedField     = `,"continued":true`
	// streamChunkBytes is how much of a record is encoded at once. It is a
	// multiple of 3, so base64 adds no padding inside a record.
	streamChunkBytes = 24 << 10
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

// responseSender is the sending half of a wire.ReadSink.
type responseSender struct{ writer http.ResponseWriter }

// Send renews the deadline, because a slow reader holds no memory that another needs.
func (r responseSender) Send(piece []byte) error {
	renewWriteDeadline(r.writer)
	if _, err := r.writer.Write(piece); err != nil {
		return err
	}
	return http.NewResponseController(r.writer).Flush()
}

// recordStream is the wire.ReadSink that encodes a read as JSON lines or binary frames, in memory
// that does not depend on the size of a record.
type recordStream struct {
	responseSender
	prefersText, isBinary bool
	// cursorSuffix is the result of formatCursorSuffix.
	cursorSuffix string
	started      bool
	nextOffset   ids.Offset
}

// Encode writes the records of data, then a progress line.
func (s *recordStream) Encode(data *wire.ReadData, output io.Writer) error {
	s.startResponse()
	writeRecords := s.writeRecordLines
	if s.isBinary {
		writeRecords = s.writeBinaryRecords
	}
	if err := writeRecords(data, output); err != nil {
		return err
	}
	s.nextOffset = data.To
	_, err := output.Write(s.encodeControl(progressLine{Type: "progress", NextOffset: data.To, SavedOffset: data.SavedOffset, Lag: newLagReport(data.Lag)}))
	return err
}

func (s *recordStream) encodeControl(line any) []byte {
	if s.isBinary {
		return encodeControlFrame(line)
	}
	return encodeLine(line)
}

func (s *recordStream) writeRecordLines(data *wire.ReadData, output io.Writer) error {
	buffer := streamBuffers.Get().(*[]byte)
	defer streamBuffers.Put(buffer)
	var batchFields []byte
	var batchStart ids.Point
	return visitRecords(data, func(offset ids.Offset, batch *visitedBatch, content []byte, checksum uint32) (err error) {
		if batchFields == nil || batch.Start != batchStart {
			batchStart, batchFields = batch.Start, fmt.Appendf(batchFields[:0], `:%d:%s","term":%[1]d,"time":"%[3]s"`,
				batch.Term, s.cursorSuffix, record.FormatTime(batch.UnixNano))
		}
		fields := batchFields
		if batch.isContinued {
			batchFields = slices.Grow(batchFields, len(continuedField))
			fields = append(batchFields, continuedField...) //nolint:gocritic // It uses the spare capacity, and leaves batchFields as it is.
		}
		*buffer, err = s.writeRecord(output, (*buffer)[:0], offset, checksum, fields, content)
		return err
	})
}

func (s *recordStream) startResponse() {
	if !s.started {
		s.started = true
		mediaType := mediaTypeJSONLines
		if s.isBinary {
			mediaType = mediaTypeBinaryStream
		}
		s.writer.Header().Set("Content-Type", mediaType)
	}
}

func (s *recordStream) writeEnd() { s.writeFinalLine(finalLine{Type: "end"}) }

func (s *recordStream) writeFailure(err error) {
	failure := convertReadError(err)
	s.writeFinalLine(finalLine{Type: "error", Code: failure.Code, Message: failure.Message})
}

func (s *recordStream) writeFinalLine(line finalLine) {
	s.startResponse()
	line.NextOffset = s.nextOffset
	_ = s.Send(s.encodeControl(line)) // A failure here cannot be reported.
}

// writeRecord returns buffer, which may have grown. batchFields continues the line after the offset of its cursor.
func (s *recordStream) writeRecord(output io.Writer, buffer []byte, offset ids.Offset, checksum uint32, batchFields, content []byte) ([]byte, error) {
	buffer = strconv.AppendUint(append(buffer, `{"type":"record","offset":`...), uint64(offset), 10)
	buffer = strconv.AppendUint(append(buffer, `,"cursor":"`...), uint64(offset), 10)
	buffer = strconv.AppendUint(append(append(buffer, batchFields...), `,"crc32":`...), uint64(checksum), 10)
	field, appendChunk := `,"base64":"`, appendBase64Chunk
	if s.prefersText && utf8.Valid(content) {
		field, appendChunk = `,"text":"`, appendTextChunk
	}
	for buffer = append(buffer, field...); ; buffer = buffer[:0] {
		if buffer, content = appendChunk(buffer, content); len(content) == 0 {
			buffer = append(buffer, "\"}\n"...)
		}
		if _, err := output.Write(buffer); err != nil || len(content) == 0 {
			return buffer, err
		}
	}
}

func encodeLine(line any) []byte {
	encoded, _ := json.Marshal(line) // The line types always marshal.
	return append(encoded, '\n')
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
