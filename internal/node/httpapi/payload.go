package httpapi

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	mediaTypeRecord = "application/octet-stream"
	// mediaTypeBatch is a sequence of records, each a big-endian u32 length
	// and that many bytes.
	mediaTypeBatch = "application/vnd.epochlog.records"

	lengthPrefixBytes = 4
)

// bodyFormat converts one kind of request body into a payload.
type bodyFormat struct {
	// copyCount bounds the memory of a request, as a multiple of its body size.
	copyCount int64
	// decode appends the records of body to output.
	decode func(output record.Payload, body []byte) (payload record.Payload, recordCount int, err error)
}

// fillAppend leaves no moment at which the records have no checksum. It decodes body twice, for the
// checksum and for the payload, which the primary compares, and verifies body after both.
func (f bodyFormat) fillAppend(message *wire.Append, body *checkedBody) (recordCount int, err error) {
	if message.Payload, _, err = f.decode(make(record.Payload, 0, len(body.data)+binary.MaxVarintLen32), body.data); err == nil {
		message.Checksum = message.Payload.ComputeChecksum()
		message.Payload, recordCount, err = f.decode(message.Payload[:0], body.data)
	}
	if record.Checksum(0).Extend(body.data) != body.checksum {
		return 0, wire.NewError(wire.CodeChecksumMismatch, "the body of %d bytes changed in the node's memory after it arrived", len(body.data))
	}
	return recordCount, err
}

var bodyFormats = map[string]bodyFormat{
	mediaTypeRecord: {copyCount: 2, decode: decodeSingleRecord},
	mediaTypeBatch:  {copyCount: 2, decode: decodeBinaryBatch},
	mediaTypeJSON:   {copyCount: 3, decode: decodeJSONBatch},
}

// findBodyFormat has no default: a batch taken for a single record, or the
// reverse, would be saved as wrong data.
func findBodyFormat(request *http.Request) (bodyFormat, error) {
	contentType := request.Header.Get("Content-Type")
	mediaType, _, err := mime.ParseMediaType(contentType) // With invalid parameters, it still returns a type.
	format, found := bodyFormats[mediaType]
	var message string
	switch encoding := request.Header.Get("Content-Encoding"); {
	case !found || err != nil:
		message = fmt.Sprintf("Content-Type is %q, expected %s (one record), %s or %s (a batch)",
			contentType, mediaTypeRecord, mediaTypeJSON, mediaTypeBatch)
	case encoding != "" && encoding != "identity":
		message = fmt.Sprintf("Content-Encoding %q is not supported", encoding)
	default:
		return format, nil
	}
	return format, &Error{Status: http.StatusUnsupportedMediaType, Code: "unsupported_media_type", Message: message}
}

func decodeSingleRecord(output record.Payload, body []byte) (record.Payload, int, error) {
	return output.AppendRecord(body), 1, nil
}

func decodeBinaryBatch(output record.Payload, body []byte) (payload record.Payload, recordCount int, err error) {
	for payload = output; len(body) > 0; recordCount++ {
		if len(body) < lengthPrefixBytes {
			return nil, 0, wire.NewError(wire.CodeMalformed, "body ends inside the length prefix of record %d", recordCount)
		}
		length, data := int(binary.BigEndian.Uint32(body)), body[lengthPrefixBytes:]
		if length > len(data) {
			return nil, 0, wire.NewError(wire.CodeMalformed, "record %d has big-endian length %d, but only %d bytes follow",
				recordCount, length, len(data))
		}
		payload, body = payload.AppendRecord(data[:length]), data[length:]
	}
	return payload, recordCount, nil
}

// decodeJSONBatch decodes {"records": [{"text": "..."}, {"base64": "..."}]}.
// It uses jsontext because encoding/json silently replaces invalid UTF-8 and
// drops all but the last of repeated fields, and either would alter records.
func decodeJSONBatch(output record.Payload, body []byte) (payload record.Payload, recordCount int, err error) {
	body = bytes.TrimPrefix(body, []byte("\uFEFF"))
	parser := jsonParser{decoder: jsontext.NewDecoder(bytes.NewBuffer(body))}
	payload = output
	parser.expectToken('{')
	if name := parser.readString(); parser.err == nil && string(name) != "records" {
		parser.err = fmt.Errorf("unknown field %.40q", name)
	}
	parser.expectToken('[')
	for ; parser.err == nil && parser.decoder.PeekKind() != ']'; recordCount++ {
		payload = parser.appendRecord(payload)
	}
	parser.expectToken(']')
	parser.expectToken('}')
	if parser.err == nil {
		if _, err := parser.decoder.ReadToken(); !errors.Is(err, io.EOF) {
			parser.err = errors.New("data after the JSON value")
		}
	}
	if parser.err != nil {
		return nil, 0, wire.NewError(wire.CodeMalformed,
			`invalid body near byte %d: %.200s; the format is {"records": [{"text": "..."}, {"base64": "..."}]}`,
			parser.decoder.InputOffset(), parser.err)
	}
	return payload, recordCount, nil
}

// jsonParser does nothing after its first error, which it keeps in err.
type jsonParser struct {
	decoder *jsontext.Decoder
	err     error
}

func (p *jsonParser) expectToken(expected jsontext.Kind) {
	if p.err != nil {
		return
	}
	var token jsontext.Token
	if token, p.err = p.decoder.ReadToken(); p.err == nil && token.Kind() != expected {
		p.err = fmt.Errorf("found %v, expected %v", token.Kind(), expected)
	}
}

// readString returns the next string, which is valid until the next read.
func (p *jsonParser) readString() []byte {
	if p.err != nil || p.decoder.PeekKind() != '"' {
		p.expectToken('"')
		return nil
	}
	var quoted, text []byte
	if quoted, p.err = p.decoder.ReadValue(); p.err != nil {
		return nil
	}
	if !bytes.ContainsRune(quoted, '\\') {
		return quoted[1 : len(quoted)-1]
	}
	text, p.err = jsontext.AppendUnquote(make([]byte, 0, len(quoted)), quoted)
	return text
}

func (p *jsonParser) appendRecord(payload record.Payload) record.Payload {
	p.expectToken('{')
	switch name := p.readString(); {
	case p.err != nil:
	case string(name) == "text":
		payload = payload.AppendRecord(p.readString())
	case string(name) == "base64":
		if encoded := p.readString(); p.err == nil {
			payload, p.err = appendBase64Record(payload, encoded)
		}
	default:
		p.err = fmt.Errorf("unknown field %.40q", name)
	}
	p.expectToken('}')
	return payload
}

// appendBase64Record decodes into the payload's spare capacity, then moves the
// record down to follow its length, which is known only after decoding.
func appendBase64Record(payload record.Payload, encoded []byte) (record.Payload, error) {
	extended := append(payload, make([]byte, binary.MaxVarintLen32)...) //nolint:gocritic // Sharing the array is the purpose.
	decoded, err := base64.StdEncoding.AppendDecode(extended, encoded)
	return payload.AppendRecord(decoded[len(extended):]), err
}
